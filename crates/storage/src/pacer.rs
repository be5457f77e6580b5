//! Decides when backfill may use this server's disk and network.
//!
//! Backfill runs at full speed while no client writes, and stops within one fetch when one does. It competes with
//! clients, one fetch at a time, only for repair and while it is behind the schedule that meets the deadline.

use std::time::Duration;

use epochfs_map::MigrationSettings;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Time after a client's request during which the server counts as busy.
const BUSY_INTERVAL: Duration = Duration::from_millis(50);
/// Bytes of client writes, within [`BUSY_INTERVAL`] of each other, that make the server busy. A log file does not.
const BUSY_WRITE_BYTES: u64 = 256 * 1024;
/// Longest time for which backfill sleeps before it looks at the settings and the load again.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Part of the deadline in which the schedule finishes. The rest is slack for restarts and estimation errors.
const SCHEDULE_FRACTION: f64 = 0.8;
/// Fetches in flight on an idle server.
pub const MAX_CONCURRENT_FETCHES: usize = 16;
/// Fetches in flight while clients read.
const FETCHES_DURING_READS: usize = 2;
/// Fetches in flight while clients write, for repair and for a migration that is behind its schedule.
const FETCHES_DURING_WRITES: usize = 1;

/// Why a group needs backfill. Lower values go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// At most one complete copy is up.
    LastCopy,
    /// Two complete copies are up.
    Repair,
    /// Three complete copies are up: the backfill is part of a drain or a rebalance.
    Migration,
}

#[derive(Debug, PartialEq)]
enum Decision {
    Start { is_urgent: bool },
    WaitUntil(Instant),
    WaitForFetch,
}

#[derive(Default)]
struct State {
    last_write_time: Option<Instant>,
    /// Bytes of client writes since the last pause of [`BUSY_INTERVAL`].
    burst_bytes: u64,
    last_read_time: Option<Instant>,
    /// When the current backfill started, and the bytes that it has fetched since.
    progress: Option<(Instant, u64)>,
    /// Time at which the maximum rate allows the next fetch.
    next_fetch_time: Option<Instant>,
    fetch_count: usize,
}

impl State {
    /// Returns the time until which client writes keep the server busy, if that is in the future.
    fn get_busy_end(&self, now: Instant) -> Option<Instant> {
        let busy_end = self.last_write_time? + BUSY_INTERVAL;
        (self.burst_bytes >= BUSY_WRITE_BYTES && busy_end > now).then_some(busy_end)
    }

    fn is_behind_schedule(&self, remaining_bytes: u64, deadline: Duration, now: Instant) -> bool {
        self.progress.is_some_and(|(start_time, fetched_bytes)| {
            let scheduled_fraction = (now - start_time).as_secs_f64() / (deadline.as_secs_f64() * SCHEDULE_FRACTION);
            (fetched_bytes as f64) < scheduled_fraction * (fetched_bytes + remaining_bytes) as f64
        })
    }

    fn try_start_fetch(&mut self, fetch: &Fetch, settings: &MigrationSettings, now: Instant) -> Decision {
        let is_migration = fetch.priority == Priority::Migration;
        let is_urgent = !is_migration
            || settings.ignores_clients
            || self.is_behind_schedule(fetch.remaining_bytes, settings.deadline, now);
        let rate_limit = settings.max_bytes_per_second.filter(|_| is_migration);
        let busy_end = self.get_busy_end(now);
        let wait_end = [
            (is_migration && settings.is_paused).then_some(now + POLL_INTERVAL),
            self.next_fetch_time.filter(|time| rate_limit.is_some() && *time > now),
            busy_end.filter(|_| !is_urgent),
        ];
        if let Some(wait_end) = wait_end.into_iter().flatten().max() {
            return Decision::WaitUntil(wait_end.min(now + POLL_INTERVAL));
        }
        let max_fetch_count = match fetch.priority {
            Priority::LastCopy => MAX_CONCURRENT_FETCHES,
            _ if settings.ignores_clients => MAX_CONCURRENT_FETCHES,
            _ if busy_end.is_some() => FETCHES_DURING_WRITES,
            _ if self.last_read_time.is_some_and(|time| now < time + BUSY_INTERVAL) => FETCHES_DURING_READS,
            _ => MAX_CONCURRENT_FETCHES,
        };
        if self.fetch_count >= max_fetch_count {
            return Decision::WaitForFetch;
        }
        self.fetch_count += 1;
        self.next_fetch_time =
            rate_limit.map(|rate| now + Duration::from_secs_f64(fetch.bytes as f64 / rate.max(1) as f64));
        Decision::Start { is_urgent }
    }
}

/// A fetch that backfill wants to start.
pub struct Fetch {
    pub priority: Priority,
    pub bytes: u64,
    /// Bytes that this server has yet to fetch, in all groups.
    pub remaining_bytes: u64,
}

/// The load of one server, and its fetches in flight.
#[derive(Default)]
pub struct Pacer {
    state: Mutex<State>,
    fetch_ended: tokio::sync::Notify,
}

/// Permission for one fetch.
pub struct FetchPermit<'a> {
    pacer: &'a Pacer,
    /// Whether the source must serve the fetch even while its clients write.
    pub is_urgent: bool,
}

impl Drop for FetchPermit<'_> {
    fn drop(&mut self) {
        self.pacer.state.lock().fetch_count -= 1;
        self.pacer.fetch_ended.notify_waiters();
    }
}

impl Pacer {
    pub fn record_client_write(&self, bytes: u64) {
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let is_same_burst = state.last_write_time.is_some_and(|time| now < time + BUSY_INTERVAL);
        state.burst_bytes = if is_same_burst { state.burst_bytes + bytes } else { bytes };
        state.last_write_time = Some(now);
    }

    pub fn record_client_read(&self) {
        self.state.lock().last_read_time = Some(Instant::now());
    }

    /// Starts the schedule if `has_work` and it is not running, and otherwise ends it.
    pub fn update_schedule(&self, has_work: bool) {
        let progress = &mut self.state.lock().progress;
        *progress = has_work.then(|| progress.unwrap_or((Instant::now(), 0)));
    }

    pub fn record_fetched_bytes(&self, bytes: u64) {
        if let Some((_, fetched_bytes)) = &mut self.state.lock().progress {
            *fetched_bytes += bytes;
        }
    }

    /// Waits until no client writes to this server.
    pub async fn wait_until_idle(&self) {
        loop {
            let Some(busy_end) = self.state.lock().get_busy_end(Instant::now()) else { return };
            sleep_until(busy_end).await;
        }
    }

    /// Returns a permit if `fetch` may start now. Otherwise it waits until that may have changed, and returns `None`.
    pub async fn request_permit(&self, fetch: &Fetch, settings: &MigrationSettings) -> Option<FetchPermit<'_>> {
        let fetch_ended = self.fetch_ended.notified();
        let decision = self.state.lock().try_start_fetch(fetch, settings, Instant::now());
        match decision {
            Decision::Start { is_urgent } => return Some(FetchPermit { pacer: self, is_urgent }),
            Decision::WaitUntil(time) => sleep_until(time).await,
            Decision::WaitForFetch => fetch_ended.await,
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIGRATION: Fetch = Fetch { priority: Priority::Migration, bytes: 100, remaining_bytes: 900 };

    /// A server that has fetched a tenth of its backfill in `elapsed_time`, and is receiving a checkpoint.
    fn create_busy_state(elapsed_time: Duration) -> (State, Instant) {
        let start_time = Instant::now();
        let (now, progress) = (start_time + elapsed_time, Some((start_time, 100)));
        (State { last_write_time: Some(now), burst_bytes: BUSY_WRITE_BYTES, progress, ..State::default() }, now)
    }

    #[test]
    fn migration_on_schedule_yields_to_writes_and_then_uses_the_idle_time() {
        let ((mut state, now), settings) = (create_busy_state(Duration::from_secs(60)), MigrationSettings::default());
        assert_eq!(state.try_start_fetch(&MIGRATION, &settings, now), Decision::WaitUntil(now + BUSY_INTERVAL));
        for _ in 0..MAX_CONCURRENT_FETCHES {
            let decision = state.try_start_fetch(&MIGRATION, &settings, now + BUSY_INTERVAL);
            assert_eq!(decision, Decision::Start { is_urgent: false });
        }
    }

    #[test]
    fn migration_behind_schedule_competes_with_one_fetch() {
        let ((mut state, now), settings) = (create_busy_state(Duration::from_secs(3600)), MigrationSettings::default());
        assert_eq!(state.try_start_fetch(&MIGRATION, &settings, now), Decision::Start { is_urgent: true });
        assert_eq!(state.try_start_fetch(&MIGRATION, &settings, now), Decision::WaitForFetch);
    }

    #[test]
    fn pause_stops_migration_but_not_repair() {
        let (mut state, now) = (State::default(), Instant::now());
        let settings = MigrationSettings { is_paused: true, ..MigrationSettings::default() };
        assert_eq!(state.try_start_fetch(&MIGRATION, &settings, now), Decision::WaitUntil(now + POLL_INTERVAL));
        let repair = Fetch { priority: Priority::Repair, ..MIGRATION };
        assert_eq!(state.try_start_fetch(&repair, &settings, now), Decision::Start { is_urgent: true });
    }

    #[test]
    fn maximum_rate_spaces_the_fetches() {
        let (mut state, now) = (State::default(), Instant::now());
        let settings = MigrationSettings { max_bytes_per_second: Some(800), ..MigrationSettings::default() };
        assert_eq!(state.try_start_fetch(&MIGRATION, &settings, now), Decision::Start { is_urgent: false });
        let expected_decision = Decision::WaitUntil(now + Duration::from_millis(125));
        assert_eq!(state.try_start_fetch(&MIGRATION, &settings, now), expected_decision);
    }
}
