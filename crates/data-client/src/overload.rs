//! Tells a late server from a busy pool. Avoiding the former helps, and in the latter it only adds load.
//!
//! | The wait for the server is | Its queue advances | A spare, hedge or new connection |
//! |---|---|---|
//! | Far above that for the others | Either | Is permitted |
//! | Like that for the others | No, or unknown | Needs the [`crate::retry_budget::RetryBudget`] |
//! | Like that for the others | Yes | Is not used |

use std::time::Duration;

use epochfs_runtime::record_coverage;
use epochfs_types::{PARITY_COUNT, ServerId};
use tokio::time::Instant;

use crate::channel_monitor::ChannelMonitor;
use crate::load::ChannelKind;

/// A server is an outlier if the client waits this many times as long for it as for the pool.
const OUTLIER_FACTOR: u32 = 4;
/// The pool's wait is reached by one in this many of the servers in use, and by more than [`PARITY_COUNT`].
const BUSY_SERVER_DIVISOR: usize = 3;
/// Time for which the pool's wait is reused. Each late request needs it.
const POOL_WAIT_LIFETIME: Duration = Duration::from_millis(100);
/// Without waits for other servers to compare, a server that works gets this time.
const FIRST_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A reported queue that has made no progress for this time may belong to a hung disk.
const QUEUE_STALL_TIMEOUT: Duration = Duration::from_secs(8);

/// For each [`ChannelKind`]: the time of the last computation, and its result.
pub(crate) type PoolWaits = [Option<(Instant, Option<Duration>)>; 3];

fn select_pool_wait(mut waits: Vec<Duration>) -> Option<Duration> {
    waits.sort_unstable();
    waits.iter().nth_back(PARITY_COUNT.max(waits.len() / BUSY_SERVER_DIVISOR)).copied()
}

impl ChannelMonitor {
    /// Returns how long requests of `kind` wait at the busier servers, unless too few servers have had any.
    fn get_pool_wait(&self, kind: ChannelKind) -> Option<Duration> {
        let (now, entry) = (Instant::now(), &mut self.pool_waits.lock()[kind as usize]);
        entry.take_if(|(time, _)| now >= *time + POOL_WAIT_LIFETIME);
        let compute_wait =
            || select_pool_wait(self.list_loads().iter().filter_map(|(_, load)| load.get_wait(kind, now)).collect());
        entry.get_or_insert_with(|| (now, compute_wait())).1
    }

    /// Returns whether the load of the pool explains a `wait` of a request of `kind` for `server_id`.
    pub fn is_explained_by_load(&self, (server_id, kind): (ServerId, ChannelKind), wait: Duration) -> bool {
        match self.get_pool_wait(kind) {
            Some(pool_wait) => wait < OUTLIER_FACTOR * pool_wait,
            None => {
                self.routing.is_saturated(server_id)
                    || (wait < FIRST_REPLY_TIMEOUT && self.is_serving_requests((server_id, kind)))
            }
        }
    }

    /// Returns whether the server sends a reply or advances its queue, or all handshakes are slow.
    fn is_serving_requests(&self, (server_id, kind): (ServerId, ChannelKind)) -> bool {
        let Some(channel) = self.routing.find_channel(server_id, kind.get_channels().start) else { return false };
        channel.is_receiving_payload()
            || channel.find_queue_report().is_some_and(|report| report.is_advancing)
            || (self.routing.has_handshake(server_id) && self.routing.are_handshakes_slow())
    }

    /// Returns whether the client may send about `cost_bytes` elsewhere, because `server_id` is late with a request.
    pub fn try_bypass_server(&self, (server_id, kind): (ServerId, ChannelKind), cost_bytes: u64) -> bool {
        let (now, channel_index) = (Instant::now(), kind.get_channels().start);
        let wait = self.get_load(server_id).get_present_wait(kind, now).unwrap_or_default();
        if !self.is_explained_by_load((server_id, kind), wait) {
            return true;
        }
        let is_advancing = self.routing.is_channel_queued(server_id, channel_index)
            && self
                .routing
                .get_progress_time(server_id, channel_index)
                .is_some_and(|time| now < time + QUEUE_STALL_TIMEOUT);
        let is_permitted = !is_advancing && self.retry_budget.lock().try_spend(cost_bytes, now);
        if !is_permitted {
            record_coverage("overload: bypass withheld");
        }
        is_permitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pool_wait_ignores_a_few_late_servers() {
        for (fast_count, slow_count, expected_seconds) in
            [(1, 1, None), (1, 2, Some(1)), (0, 3, Some(9)), (8, 4, Some(1)), (7, 5, Some(9)), (200, 100, Some(1))]
        {
            let waits = [vec![Duration::from_secs(9); slow_count], vec![Duration::from_secs(1); fast_count]].concat();
            assert_eq!(select_pool_wait(waits).map(|wait| wait.as_secs()), expected_seconds);
        }
    }
}
