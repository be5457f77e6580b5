//! Decides when backfill and conversion may use this server's disk.
//!
//! | Clients | Migration on schedule | Repair, or migration behind its schedule |
//! |---|---|---|
//! | None | Full speed | Full speed |
//! | Reading | Keeps the disk's queue very short | The same, plus a share of the clients' bytes |
//! | Writing a burst | Waits | A share of the clients' bytes |
//! | Writing for longer | Keeps the queue short, plus a share of the clients' bytes | The same |
//!
//! A window always admits one operation, so work stops only in a burst, whose duration [`LoadTracker`] limits.

use std::sync::Arc;
use std::time::Duration;

use epochfs_map::MigrationSettings;
use epochfs_protocol::map::Load;
use epochfs_protocol::peer::FetchPurpose;
use epochfs_runtime::spawn;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

use crate::migration::load_tracker::LoadTracker;
use crate::write::fair_queue::Origin;
use crate::write::window::{Window, WindowPermit};

/// Time for which a member counts a conversion's record that it has admitted, and that is on its way.
const ADMISSION_LIFETIME: Duration = Duration::from_millis(5);
/// Time after a client's read during which backfill expects more of them.
const READ_INTERVAL: Duration = Duration::from_secs(2);
/// Delay that backfill may add to the disk's queue, with and without recent reads.
const QUEUE_DELAY_DURING_READS: Duration = Duration::from_millis(4);
const QUEUE_DELAY_WHILE_IDLE: Duration = Duration::from_millis(20);
/// Time after which waiting backfill looks at the load and the settings again.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The schedule is a straight line between these parts of the deadline. Before the first, no idle time was seen yet.
/// After the second is slack for restarts and estimation errors.
const SCHEDULE_FRACTIONS: (f64, f64) = (0.1, 0.8);
/// Limit on the client bytes whose share backfill can claim later.
const MAX_CREDIT_BYTES: i64 = 8 << 20;
/// A job's restart reads from the holders of a failed server's extents. Their repair would read as much again.
const READ_SHARE_DIVISOR: u64 = 16;
/// The client bytes for which a repair, or a migration under sustained load, may move one byte.
const MIN_SHARE_DIVISOR: u64 = 10;

/// Why a group needs backfill. Lower values go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// At most one complete copy is up.
    LastCopy,
    /// Two complete copies are up.
    Repair,
    /// Three complete copies are up: the backfill is part of a drain or a rebalance.
    Migration,
    /// A conversion without a deadline.
    Idle,
}

/// The kinds of paced work. Each has its own schedule and its own window.
#[derive(Clone, Copy)]
pub enum Activity {
    Backfill,
    Conversion,
}

/// One batch of extents that is about to be copied.
pub struct Fetch {
    pub activity: Activity,
    pub priority: Priority,
    pub bytes: u64,
    /// Bytes that this server has yet to fetch, in all groups.
    pub remaining_bytes: u64,
}

#[derive(Debug, PartialEq)]
enum Admission {
    /// Joins the disk's queue at once.
    Compete,
    /// Goes through the window.
    UseIdleCapacity,
    Wait,
}

#[derive(Default)]
struct State {
    load: LoadTracker,
    /// Bytes of all client writes that have ended.
    written_bytes: u64,
    last_read_time: Option<Instant>,
    /// Client bytes against which backfill has not yet claimed its share.
    credit_bytes: i64,
    /// For each [`Activity`], when it started, and the bytes that it has fetched since.
    progress: [Option<(Instant, u64)>; 2],
    /// The time and bytes of the last fetch under a maximum rate. The delay after it follows the current rate.
    last_fetch: Option<(Instant, u64)>,
}

impl State {
    fn is_busy(&self, now: Instant) -> bool {
        self.load.is_busy(now)
    }

    fn add_credit(&mut self, bytes: u64) {
        self.credit_bytes = (self.credit_bytes + bytes as i64).min(MAX_CREDIT_BYTES);
    }

    fn is_behind_schedule(&self, fetch: &Fetch, deadline: Duration, now: Instant) -> bool {
        self.progress[fetch.activity as usize].is_some_and(|(start_time, fetched_bytes)| {
            let (first, last) = SCHEDULE_FRACTIONS;
            let scheduled_fraction = ((now - start_time).div_duration_f64(deadline) - first) / (last - first);
            // Descriptors and tombstones have no payload bytes, but must also be copied while clients never pause.
            (fetched_bytes as f64) < scheduled_fraction * (fetched_bytes + fetch.remaining_bytes).max(1) as f64
        })
    }

    /// Returns the client bytes for which `fetch` may move one byte, or `None` if it may use only idle capacity.
    fn get_share_divisor(&self, fetch: &Fetch, settings: &MigrationSettings, now: Instant) -> Option<u64> {
        let has_min_share = fetch.priority == Priority::Migration && self.load.is_sustained();
        self.get_urgent_share_divisor(fetch, settings, now).or(has_min_share.then_some(MIN_SHARE_DIVISOR))
    }

    /// Like [`Self::get_share_divisor`], for a burst of writes.
    fn get_urgent_share_divisor(&self, fetch: &Fetch, settings: &MigrationSettings, now: Instant) -> Option<u64> {
        match fetch.priority {
            _ if settings.ignores_clients => Some(0),
            Priority::LastCopy => Some(1),
            Priority::Idle => None,
            _ if self.is_behind_schedule(fetch, settings.deadline, now) => Some(2),
            Priority::Repair => Some(MIN_SHARE_DIVISOR),
            Priority::Migration => None,
        }
    }

    fn admit_fetch(&mut self, fetch: &Fetch, settings: &MigrationSettings, now: Instant) -> Admission {
        self.admit_bytes(fetch.bytes, self.get_share_divisor(fetch, settings, now), now)
    }

    fn admit_peer_bytes(&mut self, bytes: u64, purpose: FetchPurpose, now: Instant) -> Admission {
        let share_divisor = match purpose {
            FetchPurpose::Foreground | FetchPurpose::UrgentBackfill => Some(0),
            FetchPurpose::PacedBackfill => None,
            FetchPurpose::SharedBackfill { share_divisor, .. } if self.load.has_writes(now) => Some(share_divisor),
            FetchPurpose::SharedBackfill { read_share_divisor, .. } => Some(read_share_divisor),
        };
        self.admit_bytes(bytes, share_divisor.map(|divisor| divisor.min(MAX_CREDIT_BYTES as u64)), now)
    }

    fn admit_bytes(&mut self, bytes: u64, share_divisor: Option<u64>, now: Instant) -> Admission {
        match share_divisor {
            Some(divisor) if divisor == 0 || self.credit_bytes > 0 => {
                self.credit_bytes -= (bytes * divisor) as i64;
                Admission::Compete
            }
            _ if self.is_busy(now) => Admission::Wait,
            _ => Admission::UseIdleCapacity,
        }
    }

    /// Returns the time until which a pause or the maximum rate delays `fetch`, or else counts it against the rate.
    fn delay_fetch(&mut self, fetch: &Fetch, settings: &MigrationSettings, now: Instant) -> Option<Instant> {
        if fetch.priority < Priority::Migration {
            return None;
        }
        if settings.is_paused {
            return Some(now + 10 * POLL_INTERVAL);
        }
        let rate = settings.max_bytes_per_second?;
        let get_duration = |bytes: u64| Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        let next_fetch_time = self.last_fetch.map(|(time, bytes)| time + get_duration(bytes));
        // A timer fires late, so a fetch may make up for a short delay.
        let start_time = next_fetch_time.filter(|time| *time + POLL_INTERVAL > now).unwrap_or(now);
        if start_time > now {
            return Some(start_time.min(now + 10 * POLL_INTERVAL));
        }
        self.last_fetch = Some((start_time, fetch.bytes));
        None
    }
}

/// The client load of one server, and its backfill in flight.
pub struct Pacer {
    state: Mutex<State>,
    /// Bytes that were fetched and wait for a [`DiskPermit`].
    buffer_budget: Arc<Semaphore>,
    buffer_bytes: usize,
    /// By [`Activity`].
    write_windows: [Window; 2],
    read_window: Window,
    /// The records of other primaries' conversions.
    member_window: Window,
    start_time: Instant,
}

/// A client's write, until it is synced.
pub struct ClientWrite<'a> {
    pacer: &'a Pacer,
    bytes: u64,
}

impl Drop for ClientWrite<'_> {
    fn drop(&mut self) {
        let state = &mut *self.pacer.state.lock();
        state.load.finish_write(self.bytes, Instant::now());
        state.written_bytes += self.bytes;
    }
}

/// Permission for backfill to read from or write to the disk.
pub struct DiskPermit<'a> {
    pacer: &'a Pacer,
    permit: Option<WindowPermit>,
}

impl DiskPermit<'_> {
    /// Releases the permit after its operation has succeeded.
    pub fn finish(self) {
        let has_reads = self.pacer.state.lock().last_read_time.is_some_and(|time| time.elapsed() < READ_INTERVAL);
        if let Some(permit) = self.permit {
            permit.finish(if has_reads { QUEUE_DELAY_DURING_READS } else { QUEUE_DELAY_WHILE_IDLE });
        }
    }
}

impl Pacer {
    /// `buffer_bytes` is at least the largest fetch.
    pub fn new(buffer_bytes: usize) -> Self {
        let buffer_budget = Arc::new(Semaphore::new(buffer_bytes));
        let write_windows = [2, 1].map(|min_count| Window::new(min_count, Duration::MAX));
        let read_window = Window::new(1, Duration::MAX);
        let member_window = Window::new(2, Duration::MAX);
        Self {
            state: Mutex::default(),
            buffer_budget,
            buffer_bytes,
            write_windows,
            read_window,
            member_window,
            start_time: Instant::now(),
        }
    }

    pub fn start_client_write(&self, bytes: u64) -> ClientWrite<'_> {
        let state = &mut *self.state.lock();
        state.load.start_write(bytes, Instant::now());
        state.add_credit(bytes);
        ClientWrite { pacer: self, bytes }
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.state.lock().written_bytes
    }

    /// `backfill_bytes` is what backfill has yet to receive. Descriptors and reports load no disk, and delay nothing.
    pub fn get_own_load(&self, backfill_bytes: u64) -> Load {
        let state = &mut *self.state.lock();
        let has_missing_data = backfill_bytes > 0 && state.progress[Activity::Backfill as usize].is_some();
        state.load.sample_own_load(has_missing_data, Instant::now())
    }

    pub fn set_pool_load(&self, load: Load) {
        self.state.lock().load.set_pool_load(load, Instant::now());
    }

    pub fn record_client_read(&self, bytes: u64) {
        let state = &mut *self.state.lock();
        state.last_read_time = Some(Instant::now());
        state.add_credit(bytes);
    }

    /// Starts the schedule if `has_work` and it is not running, and otherwise ends it.
    pub fn update_schedule(&self, activity: Activity, has_work: bool) {
        let progress = &mut self.state.lock().progress[activity as usize];
        *progress = has_work.then(|| progress.unwrap_or((Instant::now(), 0)));
    }

    pub fn record_fetched_bytes(&self, activity: Activity, bytes: u64) {
        let state = &mut *self.state.lock();
        if matches!(activity, Activity::Backfill) {
            state.load.record_backfill_progress(Instant::now());
        }
        if let Some((_, fetched_bytes)) = &mut state.progress[activity as usize] {
            *fetched_bytes += bytes;
        }
    }

    /// All waiting work polls at the same times, so that it wakes the process once.
    pub async fn wait_for_next_poll(&self) {
        let poll_count = self.start_time.elapsed().as_nanos() / POLL_INTERVAL.as_nanos() + 1;
        sleep_until(self.start_time + Duration::from_nanos((poll_count * POLL_INTERVAL.as_nanos()) as u64)).await;
    }

    /// Returns whether clients write a burst to this server.
    pub fn is_busy(&self) -> bool {
        self.state.lock().is_busy(Instant::now())
    }

    /// Waits for the end of a burst of client writes.
    pub async fn wait_until_idle(&self) {
        while self.is_busy() {
            self.wait_for_next_poll().await;
        }
    }

    /// Returns whether `fetch` proceeds even in a burst of client writes, and beside backfill.
    pub fn is_urgent(&self, fetch: &Fetch, settings: &MigrationSettings) -> bool {
        self.state.lock().get_urgent_share_divisor(fetch, settings, Instant::now()).is_some()
    }

    /// Returns the client bytes for which `fetch` may move one byte, or `None` if it may use only idle capacity.
    pub fn get_share_divisor(&self, fetch: &Fetch, settings: &MigrationSettings) -> Option<u64> {
        self.state.lock().get_share_divisor(fetch, settings, Instant::now())
    }

    /// Returns the divisor of a repair's share while a holder's clients only read, unless the repair is behind its schedule.
    pub fn get_read_share_divisor(&self, fetch: &Fetch, settings: &MigrationSettings) -> Option<u64> {
        let is_late = self.state.lock().is_behind_schedule(fetch, settings.deadline, Instant::now());
        (!is_late).then_some(READ_SHARE_DIVISOR)
    }

    /// Returns whether clients write a burst to this server, or a backfill is running on any server.
    ///
    /// A drain needs that backfill anyway, and coded data that is deleted meanwhile needs no conversion.
    pub fn has_writes_or_backfill(&self) -> bool {
        let (state, now) = (self.state.lock(), Instant::now());
        state.is_busy(now)
            || state.load.has_pool_backfill(now)
            || self.buffer_budget.available_permits() < self.buffer_bytes
    }

    /// Returns whether `fetch` may start now. If not, it first waits until that may have changed.
    pub async fn request_start(&self, fetch: &Fetch, settings: &MigrationSettings) -> bool {
        let end_time = self.state.lock().delay_fetch(fetch, settings, Instant::now());
        if let Some(end_time) = end_time {
            sleep_until(end_time).await;
        }
        end_time.is_none()
    }

    /// Like [`Self::request_start`], and returns a buffer for backfill.
    pub async fn request_fetch(&self, fetch: &Fetch, settings: &MigrationSettings) -> Option<OwnedSemaphorePermit> {
        if !self.request_start(fetch, settings).await {
            return None;
        }
        self.buffer_budget.clone().acquire_many_owned(fetch.bytes as u32).await.ok()
    }

    /// Returns a permit if the fetched extents may be stored now. Otherwise it waits a little, and returns `None`.
    pub async fn request_write_permit(&self, fetch: &Fetch, settings: &MigrationSettings) -> Option<DiskPermit<'_>> {
        let admission = self.state.lock().admit_fetch(fetch, settings, Instant::now());
        match admission {
            Admission::Compete => Some(DiskPermit { pacer: self, permit: None }),
            Admission::UseIdleCapacity => {
                self.enter_window(&self.write_windows[fetch.activity as usize], fetch.bytes).await
            }
            Admission::Wait => {
                self.wait_for_next_poll().await;
                None
            }
        }
    }

    /// Waits until another primary may send a record of `bytes` for a conversion that is not urgent.
    ///
    /// The primary keeps no permit, because it also waits for another member, and such waits could form a cycle.
    pub async fn admit_conversion_record(&self, bytes: u64) {
        let permit = loop {
            self.wait_until_idle().await;
            if let Some(disk_permit) = self.enter_window(&self.member_window, bytes).await {
                break disk_permit.permit;
            }
        };
        spawn(async move {
            sleep(ADMISSION_LIFETIME).await;
            drop(permit);
        });
    }

    /// Counts a record of another primary's conversion until it is synced.
    pub fn start_conversion_record(&self, bytes: u64) -> DiskPermit<'_> {
        DiskPermit { pacer: self, permit: Some(self.member_window.force_permit(bytes)) }
    }

    /// Waits until this server may use its disk for `bytes` of another server's work. `None` if that is not paced.
    pub async fn wait_for_peer_permit(&self, bytes: u64, purpose: FetchPurpose) -> Option<DiskPermit<'_>> {
        loop {
            let admission = self.state.lock().admit_peer_bytes(bytes, purpose, Instant::now());
            match admission {
                Admission::Compete => return None,
                Admission::UseIdleCapacity => {
                    if let Some(disk_permit) = self.enter_window(&self.read_window, bytes).await {
                        return Some(disk_permit);
                    }
                }
                Admission::Wait => self.wait_for_next_poll().await,
            }
        }
    }

    /// Returns `None` if clients have started to write meanwhile.
    async fn enter_window<'a>(&'a self, window: &'a Window, bytes: u64) -> Option<DiskPermit<'a>> {
        let permit = window.acquire_permit(bytes, Origin::default).await;
        (!self.is_busy()).then_some(DiskPermit { pacer: self, permit: Some(permit) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::migration::load_tracker::{BUSY_INTERVAL, BUSY_WRITE_BYTES};

    const MIGRATION: Fetch =
        Fetch { activity: Activity::Backfill, priority: Priority::Migration, bytes: 100, remaining_bytes: 1000 };

    /// Returns the fetches that compete while clients write 2,000 bytes, `elapsed_time` after the backfill started.
    fn count_competing_fetches(priority: Priority, elapsed_time: Duration) -> usize {
        let start_time = Instant::now();
        let mut state = State { progress: [Some((start_time, 0)), None], ..State::default() };
        state.load.start_write(BUSY_WRITE_BYTES, start_time);
        state.add_credit(2000);
        let (fetch, settings) = (Fetch { priority, ..MIGRATION }, MigrationSettings::default());
        let admissions = (0..100).map(|_| state.admit_fetch(&fetch, &settings, start_time + elapsed_time));
        admissions.filter(|admission| *admission != Admission::Wait).count()
    }

    #[test]
    fn share_of_the_clients_bytes_depends_on_priority_and_schedule() {
        let (early, late) = (Duration::from_secs(120), Duration::from_secs(3600));
        assert_eq!(count_competing_fetches(Priority::Migration, early), 0);
        assert_eq!(count_competing_fetches(Priority::Repair, early), 2);
        assert_eq!(count_competing_fetches(Priority::Migration, late), 10);
        assert_eq!(count_competing_fetches(Priority::Idle, late), 0);
        assert_eq!(count_competing_fetches(Priority::LastCopy, early), 20);
    }

    #[test]
    fn migration_without_payload_bytes_falls_behind_its_schedule() {
        let (start_time, settings) = (Instant::now(), MigrationSettings::default());
        let mut state = State { progress: [Some((start_time, 0)), None], ..State::default() };
        state.load.start_write(BUSY_WRITE_BYTES, start_time);
        state.add_credit(2000);
        let fetch = Fetch { bytes: 0, remaining_bytes: 0, ..MIGRATION };
        assert_eq!(state.admit_fetch(&fetch, &settings, start_time), Admission::Wait);
        assert_eq!(state.admit_fetch(&fetch, &settings, start_time + settings.deadline / 2), Admission::Compete);
    }

    #[tokio::test(start_paused = true)]
    async fn migration_resumes_shortly_after_the_last_write_is_synced() {
        let (pacer, settings) = (Pacer::new(1000), MigrationSettings::default());
        let write = pacer.start_client_write(BUSY_WRITE_BYTES);
        sleep(Duration::from_secs(10)).await;
        assert!(pacer.request_write_permit(&MIGRATION, &settings).await.is_none());
        drop(write);
        assert!(pacer.request_write_permit(&MIGRATION, &settings).await.is_none());
        sleep(BUSY_INTERVAL).await;
        assert!(pacer.request_write_permit(&MIGRATION, &settings).await.is_some());
    }

    #[test]
    fn holder_gives_a_repair_its_own_share_of_writes_and_a_smaller_one_of_reads() {
        let purpose = FetchPurpose::SharedBackfill { share_divisor: 2, read_share_divisor: 10 };
        let counts = [BUSY_WRITE_BYTES, 0].map(|write_bytes| {
            let (pacer, now) = (Pacer::new(1000), Instant::now());
            let _write = pacer.start_client_write(write_bytes);
            let state = &mut *pacer.state.lock();
            state.credit_bytes = 2000;
            (0..100).filter(|_| state.admit_peer_bytes(100, purpose, now) == Admission::Compete).count()
        });
        assert_eq!(counts, [10, 2]);
    }

    #[test]
    fn pause_stops_migration_but_not_repair() {
        let (mut state, now) = (State::default(), Instant::now());
        let settings = MigrationSettings { is_paused: true, ..MigrationSettings::default() };
        assert!(state.delay_fetch(&MIGRATION, &settings, now).is_some());
        assert_eq!(state.delay_fetch(&Fetch { priority: Priority::Repair, ..MIGRATION }, &settings, now), None);
    }

    #[test]
    fn maximum_rate_spaces_the_fetches() {
        let (mut state, now) = (State::default(), Instant::now());
        let settings = MigrationSettings { max_bytes_per_second: Some(800), ..MigrationSettings::default() };
        assert_eq!(state.delay_fetch(&MIGRATION, &settings, now), None);
        assert_eq!(state.delay_fetch(&MIGRATION, &settings, now), Some(now + Duration::from_millis(125)));
    }

    #[test]
    fn raised_rate_shortens_the_current_delay() {
        let (mut state, now) = (State::default(), Instant::now());
        let [low, high] = [1, 1000]
            .map(|rate| MigrationSettings { max_bytes_per_second: Some(rate), ..MigrationSettings::default() });
        assert_eq!(state.delay_fetch(&MIGRATION, &low, now), None);
        assert!(state.delay_fetch(&MIGRATION, &low, now + Duration::from_secs(1)).is_some());
        assert_eq!(state.delay_fetch(&MIGRATION, &high, now + Duration::from_secs(1)), None);
    }
}
