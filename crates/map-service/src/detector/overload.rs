//! Tells overload from failure. Excluding an overloaded server would only add load to the others.
//!
//! Each server reports its own queues, because its peers cannot tell them from a failure. See
//! `journal/design/damped-verdicts.md`.

use std::time::Duration;

use epochfs_protocol::map::Congestion;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};

use super::JITTER_FACTOR;
use super::jitter::Jitter;

/// A shorter delay is no overload.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_millis(100);
/// A delay of this length counts as saturation. New connections, which take several round trips, can then time out.
const MIN_SATURATION_DELAY: Duration = Duration::from_secs(1);
/// Time for which a server counts as overloaded after its report.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(3);
/// The pool is overloaded if one in this many servers is, and at least [`MIN_OVERLOADED_COUNT`].
const SERVERS_PER_OVERLOADED_SERVER: usize = 4;
const MIN_OVERLOADED_COUNT: usize = 3;

/// What an overloaded server waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bottleneck {
    Network,
    /// Its connections then stall too, so this outranks the network.
    Processors,
}

/// One server's recent reports of [`Congestion`].
#[derive(Default)]
pub struct Overload {
    /// The time of the last report of saturation.
    pub saturation_time: Option<Duration>,
    /// The times of the last report of saturation or of any delay, and of a wait for a thread.
    report_time: Option<Duration>,
    starvation_time: Option<Duration>,
    scheduling_delays: Jitter,
    reply_delays: Jitter,
}

impl Overload {
    pub fn record_congestion(&mut self, congestion: Congestion, now: Duration) {
        let Congestion { is_saturated, scheduling_delay, reply_delay } = congestion;
        if !is_safeguard_enabled(Safeguard::LoadReport) {
            return;
        }
        let delay = scheduling_delay.max(reply_delay);
        if is_saturated || delay >= MIN_SATURATION_DELAY {
            self.saturation_time = Some(now);
        }
        if is_saturated || delay >= MIN_OVERLOAD_DELAY {
            self.report_time = Some(now);
        }
        if scheduling_delay >= MIN_OVERLOAD_DELAY {
            self.starvation_time = Some(now);
        }
        self.scheduling_delays.record_lateness(scheduling_delay, now);
        self.reply_delays.record_lateness(reply_delay, now);
    }

    /// Returns `None` unless the server is overloaded.
    pub fn find_bottleneck(&self, now: Duration) -> Option<Bottleneck> {
        let is_recent = |time: Option<Duration>| time.is_some_and(|time| now - time < OVERLOAD_MEMORY);
        let bottleneck = if is_recent(self.starvation_time) { Bottleneck::Processors } else { Bottleneck::Network };
        is_recent(self.report_time).then_some(bottleneck)
    }

    /// Returns the time for which a lack of processor time can explain that local work does not complete.
    pub fn get_work_timeout(&self, now: Duration) -> Duration {
        self.scheduling_delays.get_lateness(now) * JITTER_FACTOR
    }

    /// Returns the time for which the server's delays can explain that a ping has no answer.
    pub fn get_ping_timeout(&self, now: Duration) -> Duration {
        self.get_work_timeout(now).max(self.reply_delays.get_lateness(now) * JITTER_FACTOR)
    }
}

pub fn is_pool_overloaded(overloaded_count: usize, server_count: usize) -> bool {
    overloaded_count >= (server_count / SERVERS_PER_OVERLOADED_SERVER).max(MIN_OVERLOADED_COUNT)
}
