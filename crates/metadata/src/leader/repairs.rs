//! Runs truncations and size recoveries on the storage servers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochfs_data_client::{DataError, Truncation};
use epochfs_protocol::metadata::{Contents, InodeId, Notification};
use epochfs_protocol::storage::FindStoredFiles;
use epochfs_runtime::record_coverage;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;

use super::{Leader, RequestResult};
use crate::state::{Change, EndOffset, Repair, Topic};

const MAX_CONCURRENT_REPAIR_COUNT: usize = 64;
/// If a writer has not answered a `FenceWrites` within this time, all groups are truncated.
const FENCE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A file, and the contents and the size of its [`Repair::TruncateStoredGroups`].
type BatchedFile = (InodeId, Contents, u64);

fn build_truncation(Contents { layout, generation }: Contents, size: u64) -> Truncation {
    Truncation { layout, generation, size }
}

impl Leader {
    pub(super) async fn run_repairs(&self) -> RequestResult<()> {
        let (mut running_ids, mut repairs) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let next_file = self.wait_for_state(&[Topic::Repairs], |state| {
                Ok(state.list_files_to_repair().find(|inode_id| !running_ids.contains(inode_id)))
            });
            tokio::select! {
                biased;
                Some(result) = repairs.next() => drop(running_ids.remove(&result?)),
                result = next_file, if running_ids.len() < MAX_CONCURRENT_REPAIR_COUNT => {
                    let inode_id = result?;
                    running_ids.insert(inode_id);
                    repairs.push(self.repair_file(inode_id));
                }
            }
        }
    }

    /// Runs each [`Repair::TruncateStoredGroups`]. The files of a batch share one search of the storage servers.
    ///
    /// The files of a refused batch are repeated one at a time, in turn with the batches of the other files.
    pub(super) async fn run_batched_truncations(&self) -> RequestResult<()> {
        let mut refused_files = VecDeque::<BatchedFile>::new();
        loop {
            let files = self.wait_for_state(&[Topic::Repairs], |state| {
                let is_refused = |file: &BatchedFile| refused_files.iter().any(|refused| refused.0 == file.0);
                let files = state.list_batched_truncations().filter(|file| !is_refused(file));
                let files = Vec::from_iter(files.take(FindStoredFiles::MAX_FILE_COUNT));
                Ok((!files.is_empty() || !refused_files.is_empty()).then_some(files))
            });
            let files = files.await?;
            if !files.is_empty() && self.truncate_batch(&files).await?.is_err() {
                refused_files.extend(files);
            }
            let Some(file) = refused_files.pop_front() else { continue };
            if self.read_state(|state| Ok(state.list_batched_truncations().any(|pending| pending == file)))?
                && let Err(error) = self.truncate_batch(&[file]).await?
            {
                tracing::warn!(inode_id = %file.0, %error, "a storage server refused a truncation; retrying");
                refused_files.push_back(file);
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Finishes the truncations of `files`, unless the leadership cannot be confirmed or a storage server refuses one.
    async fn truncate_batch(&self, files: &[BatchedFile]) -> RequestResult<Result<(), DataError>> {
        let truncations = Vec::from_iter(files.iter().map(|&(_, contents, size)| build_truncation(contents, size)));
        // Only a later leader can have finished them.
        let confirm_pending = || async { self.confirm_leadership().await.is_ok() };
        self.wait_for_minimum_epoch().await?;
        self.service.raft.record_applied_state().await;
        self.service.record_follower.wait_until_current().await;
        match self.service.storage.truncate_stored_groups(truncations, confirm_pending).await {
            Ok(true) => {}
            Ok(false) => {
                tokio::time::sleep(RETRY_DELAY).await;
                return Ok(Ok(()));
            }
            Err(error) => return Ok(Err(error)),
        }
        self.service.metrics.truncations.inc_by(files.len() as u64);
        let finish = |&(inode_id, contents, _)| self.propose_small(Change::FinishTruncation { inode_id, contents });
        try_join_all(files.iter().map(finish)).await.map(|_| Ok(()))
    }

    /// Runs the file's next repair, and returns `inode_id`.
    async fn repair_file(&self, inode_id: InodeId) -> RequestResult<InodeId> {
        let change = match self.read_state(|state| state.get_repair(inode_id))? {
            None | Some(Repair::TruncateStoredGroups { .. }) => return Ok(inode_id),
            Some(Repair::FindUsedSize { contents, minimum_used_size }) => {
                let used_size = self.fence_writers(inode_id, contents).await?.max(minimum_used_size);
                Change::SetUsedSize { inode_id, contents, used_size }
            }
            Some(Repair::Truncate { contents, size, used_size }) => {
                self.service.metrics.truncations.inc();
                let truncation = build_truncation(contents, size);
                self.service.raft.record_applied_state().await;
                self.service.record_follower.wait_until_current().await;
                self.call_storage(|| self.service.storage.truncate(truncation, used_size)).await?;
                Change::FinishTruncation { inode_id, contents }
            }
            Some(Repair::RecoverSize { contents, eviction_epoch }) => Change::FinishSizeRecovery {
                inode_id,
                eviction_epoch,
                // Nobody would notice the loss of an evicted session's write, so it is saved before its size.
                end_offset: self.query_end_offset(contents, true).await?,
                save_epoch: self.service.storage.get_epoch(),
            },
        };
        self.propose_small(change).await?;
        Ok(inode_id)
    }

    /// Returns an offset that no shared write of a generation below that of `contents` has exceeded, or will.
    async fn fence_writers(&self, inode_id: InodeId, contents: Contents) -> RequestResult<u64> {
        let build_fence = |query_id| Notification::FenceWrites { inode_id, contents, query_id };
        let writers = self.read_state(|state| Ok(state.list_writers(inode_id)))?.into_iter();
        let reports = writers.map(|(id, _)| self.request_report(id, build_fence, self.wait_for_session_end(id)));
        let Ok(reports) = tokio::time::timeout(FENCE_TIMEOUT, try_join_all(reports)).await else {
            record_coverage("truncate: a writer did not answer");
            return Ok(u64::MAX);
        };
        let unsettled_end_offset = reports?.into_iter().flatten().flatten().map(|report| report.end_offset).max();
        // This query starts after the reports, so it includes every write that they omit.
        let stored_end_offset = self.query_end_offset(contents, false).await?.writes.end_offset;
        Ok(stored_end_offset.max(unsettled_end_offset.unwrap_or(0)))
    }

    pub(super) async fn query_end_offset(&self, contents: Contents, should_save: bool) -> RequestResult<EndOffset> {
        let writes =
            self.call_storage(|| self.service.storage.get_end_offset(contents.layout.data_id, should_save)).await?;
        Ok(EndOffset { contents, writes })
    }

    /// Waits for a map at which evicted sessions are refused.
    async fn wait_for_minimum_epoch(&self) -> RequestResult<()> {
        self.service.storage.get_routing(self.read_state(|state| Ok(state.get_minimum_epoch()))?).await;
        Ok(())
    }

    /// Repeats `call` until it succeeds.
    async fn call_storage<T, F: Future<Output = Result<T, DataError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> RequestResult<T> {
        self.wait_for_minimum_epoch().await?;
        loop {
            match call().await {
                Ok(value) => return Ok(value),
                Err(error) => tracing::warn!(%error, "a storage server refused a truncation or size query; retrying"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
