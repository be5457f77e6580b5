//! The durations of the ranks' calls, in a form that the reports of several machines can add up.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// A kind of call of a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Call {
    Open,
    Read,
    Write,
    SyncAndClose,
    Rename,
}

/// The calls of one kind, of one or more ranks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CallTimes {
    /// Sum of the durations.
    pub total_seconds: f64,
    /// Number of calls for each duration in microseconds, rounded down to two significant digits.
    pub counts_by_microseconds: BTreeMap<u64, u64>,
    /// The end of the last call, since 1970.
    pub end_unix_seconds: f64,
}

/// The calls of one or more ranks, by kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CallLog(pub BTreeMap<Call, CallTimes>);

impl CallLog {
    /// Runs `future`, and records its duration as one `call`.
    pub(crate) async fn time_call<T>(&mut self, call: Call, future: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let output = future.await;
        self.record_call(call, start_time.elapsed(), SystemTime::now());
        output
    }

    pub(crate) fn record_call(&mut self, call: Call, duration: Duration, end_time: SystemTime) {
        let microseconds = duration.as_micros() as u64;
        let precision = 10_u64.pow(microseconds.max(10).ilog10() - 1);
        let times = self.0.entry(call).or_default();
        times.total_seconds += duration.as_secs_f64();
        *times.counts_by_microseconds.entry(microseconds / precision * precision).or_default() += 1;
        times.end_unix_seconds = end_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    }

    pub(crate) fn add_log(&mut self, other: &Self) {
        for (call, other_times) in &other.0 {
            let times = self.0.entry(*call).or_default();
            times.total_seconds += other_times.total_seconds;
            times.end_unix_seconds = times.end_unix_seconds.max(other_times.end_unix_seconds);
            for (microseconds, count) in &other_times.counts_by_microseconds {
                *times.counts_by_microseconds.entry(*microseconds).or_default() += count;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_add_up_with_two_significant_digits_and_the_latest_end() {
        let mut total = CallLog::default();
        for (microseconds, end_seconds) in [(0, 5), (99, 9), (125_000, 7), (125_999, 6)] {
            let (mut log, end_time) = (CallLog::default(), UNIX_EPOCH + Duration::from_secs(end_seconds));
            log.record_call(Call::Write, Duration::from_micros(microseconds), end_time);
            total.add_log(&log);
        }
        let times = &total.0[&Call::Write];
        assert_eq!(times.counts_by_microseconds, BTreeMap::from([(0, 1), (99, 1), (120_000, 2)]));
        assert_eq!(times.end_unix_seconds, 9.0);
        assert!((times.total_seconds - 0.251_098).abs() < 1e-9, "total_seconds is {}", times.total_seconds);
    }
}
