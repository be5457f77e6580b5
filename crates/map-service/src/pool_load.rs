//! Combines the loads in the servers' heartbeats, so that migration yields to a checkpoint on all of them.

use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_map::{Server, ServerState};
use epochfs_protocol::map::{HEARTBEAT_INTERVAL, Load};
use epochfs_types::ServerId;
use tokio::time::Instant;

/// The pool has client writes if at least one in this many servers has.
const BUSY_SERVER_DIVISOR: usize = 4;
/// After such a period, a single busy server suffices for this part of its duration. The last writes of a checkpoint
/// decide its time, but a small job that continues must not stop the migration.
const TAIL_DIVISOR: u32 = 2;
/// Limit on that tail.
const MAX_TAIL_DURATION: Duration = Duration::from_secs(10);
/// Shortest time between two passes over all reports.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(25);
/// Age at which the report of a silent server no longer counts.
const REPORT_LIFETIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);

#[derive(Default)]
pub struct PoolLoad {
    reports: BTreeMap<ServerId, (Load, Instant)>,
    last_result: Option<(Load, Instant)>,
    /// The first and the last time at which enough servers were busy, while the pool has had client writes.
    busy_times: Option<(Instant, Instant)>,
}

impl PoolLoad {
    /// Records the `load` of `server_id`, and returns that of the pool.
    pub fn record_load(&mut self, servers: &BTreeMap<ServerId, Server>, server_id: ServerId, load: Load) -> Load {
        let now = Instant::now();
        if servers.get(&server_id).is_some_and(|server| server.state == ServerState::Active) {
            self.reports.insert(server_id, (load, now));
        }
        let result = self.last_result.filter(|(_, time)| now - *time < EVALUATION_INTERVAL);
        let result = result.unwrap_or_else(|| (self.combine_reports(now), now));
        self.last_result.insert(result).0
    }

    fn combine_reports(&mut self, now: Instant) -> Load {
        self.reports.retain(|_, (_, time)| now - *time < REPORT_LIFETIME);
        let busy_count = self.reports.values().filter(|(load, _)| load.has_client_writes).count();
        if busy_count * BUSY_SERVER_DIVISOR >= self.reports.len() {
            self.busy_times = Some((self.busy_times.map_or(now, |(first_time, _)| first_time), now));
        }
        self.busy_times = self.busy_times.filter(|&(first_time, last_time)| {
            busy_count > 0 && now - last_time <= ((last_time - first_time) / TAIL_DIVISOR).min(MAX_TAIL_DURATION)
        });
        Load {
            has_client_writes: self.busy_times.is_some(),
            has_backfill: self.reports.values().any(|(load, _)| load.has_backfill),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pool_is_busy_from_a_quarter_of_its_servers_until_the_end_of_a_bounded_tail() {
        let (mut pool, start_time) = (PoolLoad::default(), Instant::now());
        let steps = [(2, false), (3, true), (9, true), (9, true), (1, true), (1, false), (3, true), (0, false)];
        for (seconds, (busy_count, has_client_writes)) in (0..).zip(steps) {
            let now = start_time + Duration::from_secs(seconds);
            let create_load = |index| Load { has_client_writes: index < busy_count, has_backfill: index == 11 };
            pool.reports = (0..12).map(|index| (ServerId(index), (create_load(index), now))).collect();
            assert_eq!(pool.combine_reports(now), Load { has_client_writes, has_backfill: true }, "after {seconds} s");
        }
        assert_eq!(pool.combine_reports(start_time + Duration::from_secs(9)), Load::default());
    }
}
