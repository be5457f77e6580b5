//! The requests that determine the size of a file that has writers without a lease.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::RoutingMap;
use epochfs_protocol::relay::Relayable;
use epochfs_protocol::storage::{Fence, GetEndOffset, GetEndOffsets, Refusal, WriteSummary};
use epochfs_runtime::{Batcher, record_coverage};
use epochfs_types::{DataId, Epoch, ServerId};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::client::{ATTEMPT_TIMEOUT, Destination, create_backoff};
use crate::{DataError, StorageClient};

/// Number of queries that can each have their own request to every server. Further ones wait for a batch.
const MAX_UNBATCHED_QUERY_COUNT: usize = 4;

/// The state that the size queries of one client share.
pub(crate) struct SizeQueries {
    /// The servers that are a member of any group, as of an epoch.
    member_ids: Mutex<(Epoch, Arc<[ServerId]>)>,
    unbatched_permits: Semaphore,
    batcher: Batcher<(DataId, bool), Result<WriteSummary, DataError>>,
}

impl Default for SizeQueries {
    fn default() -> Self {
        let unbatched_permits = Semaphore::new(MAX_UNBATCHED_QUERY_COUNT);
        Self { member_ids: Mutex::default(), unbatched_permits, batcher: Batcher::default() }
    }
}

impl StorageClient {
    /// Returns a summary that includes every shared write that was acknowledged before the call.
    ///
    /// With `should_save`, all shared writes that have a version are also saved when it returns.
    pub async fn get_end_offset(&self, data_id: DataId, should_save: bool) -> Result<WriteSummary, DataError> {
        let queries = &self.shared.size_queries;
        let permit = queries.unbatched_permits.try_acquire();
        if permit.is_ok() {
            return self.get_end_offset_unbatched(data_id, should_save).await;
        }
        let client = self.clone();
        let receiver = queries.batcher.submit((data_id, should_save), move |files| client.clone().query_batch(files));
        // The batch's task ends early only with its runtime.
        receiver.await.unwrap_or_else(|error| Err(DataError::Rejected(error.to_string())))
    }

    /// Like [`Self::get_end_offset`], with requests that a client's credential also permits.
    pub async fn get_end_offset_unbatched(
        &self,
        data_id: DataId,
        should_save: bool,
    ) -> Result<WriteSummary, DataError> {
        let summaries = self.call_all_members(|fence| GetEndOffset { fence, data_id, should_save }).await?;
        Ok(summaries.into_iter().fold(WriteSummary::default(), WriteSummary::merge))
    }

    async fn query_batch(self, files: Vec<(DataId, bool)>) -> Vec<Result<WriteSummary, DataError>> {
        record_coverage("size: queries batched");
        let mut results = Vec::new();
        for files in files.chunks(GetEndOffsets::MAX_FILE_COUNT) {
            let replies = self.call_all_members(|fence| GetEndOffsets { fence, files: files.to_vec() }).await;
            results.extend((0..files.len()).map(|index| {
                let summaries = replies.as_ref().map_err(Clone::clone)?.iter().filter_map(|reply| reply.get(index));
                Ok(summaries.copied().fold(WriteSummary::default(), WriteSummary::merge))
            }));
        }
        results
    }

    /// Returns the replies of the members of all groups at one epoch.
    pub(crate) async fn call_all_members<T, M: Relayable<Response = Result<T, Refusal>>>(
        &self,
        build_request: impl Fn(Fence) -> M,
    ) -> Result<Vec<T>, DataError> {
        let mut backoff = create_backoff();
        loop {
            let (map, member_ids) = self.wait_for_members().await;
            let attempts = FuturesUnordered::from_iter(member_ids.iter().map(|server_id| {
                let destination = Destination { map: &map, server_id: *server_id };
                let request = build_request(destination.build_fence(None));
                async move { self.call_server(destination, &request, ATTEMPT_TIMEOUT).await }
            }));
            match attempts.try_collect().await {
                Ok(replies) => return Ok(replies),
                Err(failure) => failure.check_retryable()?,
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }

    /// Returns a map in which every group has a route, and the members of all groups.
    ///
    /// With an earlier map, no server would be asked about a group without a route, so none could refuse the old epoch.
    async fn wait_for_members(&self) -> (Arc<RoutingMap>, Arc<[ServerId]>) {
        let (map, member_ids) = (self.shared.routing.get_map(), &self.shared.size_queries.member_ids);
        let (cached_epoch, cached_ids) = member_ids.lock().clone();
        if cached_epoch == map.epoch && !cached_ids.is_empty() {
            return (map, cached_ids);
        }
        let has_all_routes = |map: &RoutingMap| !map.routes.is_empty() && map.routes.iter().all(Option::is_some);
        let map = self.shared.routing.wait_until(Duration::ZERO, has_all_routes).await;
        let new_ids = BTreeSet::from_iter(map.routes.iter().flatten().flat_map(|route| route.members));
        let new_ids = Arc::from_iter(new_ids);
        *member_ids.lock() = (map.epoch, new_ids.clone());
        (map, new_ids)
    }
}
