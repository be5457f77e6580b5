//! Locks that keep other sessions out of a range between two writes.

use std::ops::Range;
use std::time::Duration;

use epochfs_map::{Layout, Route};
use epochfs_protocol::storage::{LockRange, RANGE_LOCK_TIMEOUT, UnlockRange};
use epochfs_runtime::spawn;
use epochfs_types::GroupIndex;
use tokio::time::Instant;

use super::Writer;
use crate::DataError;
use crate::client::{ATTEMPT_TIMEOUT, Destination, REPLY_TIMEOUT, create_backoff};
use crate::routing::get_route;

/// The time that a write needs to reach the primary before the lock expires there.
const EXPIRY_MARGIN: Duration = Duration::from_secs(2);

/// A lock on all members of a group. Dropping it unlocks the range in the background.
pub struct RangeLock {
    writer: Writer,
    lock_id: u64,
    group: GroupIndex,
    route: Route,
    /// When the first member granted the lock.
    grant_time: Option<Instant>,
}

impl RangeLock {
    /// Returns false if the lock is about to expire, or the group has changed its members.
    pub fn is_valid(&self) -> bool {
        self.grant_time.is_some_and(|time| time.elapsed() + EXPIRY_MARGIN < RANGE_LOCK_TIMEOUT)
            && get_route(&self.writer.shared.client.shared.routing.get_map(), self.group) == Some(self.route)
    }
}

impl Drop for RangeLock {
    fn drop(&mut self) {
        for server_id in self.route.members {
            let (shared, lock_id) = (self.writer.shared.clone(), self.lock_id);
            spawn(async move {
                let map = shared.client.shared.routing.get_map();
                let destination = Destination { map: &map, server_id };
                let request = UnlockRange { fence: destination.build_fence(Some(shared.session_id)), lock_id };
                // After a failure, the lock expires.
                shared.client.call_server(destination, &request, ATTEMPT_TIMEOUT).await.ok();
            });
        }
    }
}

impl Writer {
    /// Makes the reads and shared writes of `range` by other sessions wait.
    ///
    /// `range` lies within one range of [`crate::split_into_requests`].
    pub async fn lock_range(&self, layout: Layout, range: Range<u64>) -> Result<RangeLock, DataError> {
        let (client, group) = (&self.shared.client, layout.get_group(range.start, self.shared.group_count));
        let (offset, length, mut backoff) = (range.start, range.end - range.start, create_backoff());
        loop {
            let (map, route) = client.wait_for_route(group).await;
            let lock_id = self.shared.order.lock().allocate_request_id().0;
            let mut lock = RangeLock { writer: self.clone(), lock_id, group, route, grant_time: None };
            // All sessions lock the members in the same order, so they cannot deadlock.
            let lock_members = async {
                for server_id in route.members {
                    let destination = Destination { map: &map, server_id };
                    let fence = destination.build_fence(Some(self.shared.session_id));
                    let request = LockRange { fence, lock_id, layout, offset, length };
                    client.call_server(destination, &request, REPLY_TIMEOUT).await?;
                    lock.grant_time.get_or_insert_with(Instant::now);
                }
                Ok(())
            };
            let result: Result<(), crate::error::Failure> = tokio::select! {
                biased;
                () = self.wait_evicted() => return Err(DataError::Evicted),
                result = lock_members => result,
                () = client.wait_for_route_change(group, route) => continue,
            };
            match result {
                Ok(()) if lock.is_valid() => return Ok(lock),
                Ok(()) => {}
                Err(failure) => failure.check_retryable()?,
            }
            drop(lock);
            client.wait_before_retry(map.epoch, &mut backoff).await;
        }
    }
}
