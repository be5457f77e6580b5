//! The deadlines with which a write can be withdrawn although its request is on its way.
//!
//! Invariant: a primary orders no attempt after the local time that the write's caller has permitted for it.

use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_protocol::storage::ServerTime;
use epochfs_runtime::get_boot_time;
use epochfs_types::ServerId;
use parking_lot::Mutex;

const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// A server's timeout doubles when an attempt expires, and falls by this part with each acknowledgement.
const DECAY_DIVISOR: u32 = 64;

/// Gets the `CLOCK_BOOTTIME` until which an attempt could take effect, and returns false if the write is withdrawn.
pub type AttemptCheck = Box<dyn FnMut(Duration) -> bool + Send + Sync>;

#[derive(Clone, Copy)]
struct ServerClock {
    time: ServerTime,
    received_at: Duration,
    timeout: Duration,
}

impl ServerClock {
    /// Returns a time that the server reaches before the local clock reaches `local_time`.
    fn convert_time(self, local_time: Duration) -> ServerTime {
        // The margin allows for a server's clock that runs up to 1% slower.
        let elapsed_time = local_time.saturating_sub(self.received_at);
        ServerTime { boot_time: self.time.boot_time + elapsed_time - elapsed_time / 100, ..self.time }
    }
}

/// The last time that each primary has reported.
#[derive(Default)]
pub(super) struct ServerClocks(Mutex<BTreeMap<ServerId, ServerClock>>);

impl ServerClocks {
    pub fn record_acknowledgement(&self, server_id: ServerId) {
        if let Some(clock) = self.0.lock().get_mut(&server_id) {
            clock.timeout = MIN_TIMEOUT.max(clock.timeout - clock.timeout / DECAY_DIVISOR);
        }
    }
}

/// The state of one write that can be withdrawn.
pub(super) struct Withdrawal {
    check_attempt: AttemptCheck,
    /// The latest local deadline of all attempts.
    last_deadline: Duration,
    /// The clock with which the last attempt has got its deadline.
    last_clock: Option<ServerClock>,
    is_withdrawn: bool,
}

impl Withdrawal {
    pub fn new(check_attempt: AttemptCheck) -> Self {
        Self { check_attempt, last_deadline: Duration::ZERO, last_clock: None, is_withdrawn: false }
    }

    /// Returns the deadline of the next attempt. After the withdrawal it has passed, so the attempt only finds out
    /// whether an earlier one has taken effect.
    pub async fn choose_deadline(&mut self, clocks: &ServerClocks, server_id: ServerId) -> ServerTime {
        self.last_clock = clocks.0.lock().get(&server_id).copied();
        let deadline = get_boot_time() + self.last_clock.map_or(Duration::ZERO, |clock| clock.timeout);
        if !self.is_withdrawn && (self.check_attempt)(deadline) {
            self.last_deadline = self.last_deadline.max(deadline);
            return self.last_clock.map(|clock| clock.convert_time(deadline)).unwrap_or_default();
        }
        while let Some(delay) = self.last_deadline.checked_sub(get_boot_time()).filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay).await;
        }
        self.is_withdrawn = true;
        ServerTime::default()
    }

    /// Records that `server_id` has refused the last attempt at `time`. Returns true if none can take effect any more.
    pub fn record_expiry(&self, clocks: &ServerClocks, server_id: ServerId, time: ServerTime) -> bool {
        let (mut clocks, now) = (clocks.0.lock(), get_boot_time());
        // An attempt that is refused before its local deadline has only used an old time of the server.
        let is_late = !self.is_withdrawn && now >= self.last_deadline;
        let needed_timeout = self.last_clock.filter(|_| is_late).map_or(MIN_TIMEOUT, |clock| clock.timeout * 2);
        let timeout = clocks.get(&server_id).map_or(needed_timeout, |clock| clock.timeout.max(needed_timeout));
        clocks.insert(server_id, ServerClock { time, received_at: now, timeout });
        self.is_withdrawn
    }
}
