//! The rates of file data that a session reports with its renewals.

use std::time::Duration;

use epochfs_data_client::Statistics;
use epochfs_protocol::metadata::TransferRates;

/// Renewals can follow each other within milliseconds, when notifications answer them.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// Turns a client's byte counters into the rates of the last interval.
pub(super) struct RateMeter {
    start_time: Duration,
    start_statistics: Statistics,
    rates: TransferRates,
}

impl RateMeter {
    pub fn new(start_time: Duration, start_statistics: Statistics) -> Self {
        Self { start_time, start_statistics, rates: TransferRates::default() }
    }

    /// Ends the current interval at `time` unless it is too short, and returns the rates of the last one.
    pub fn measure_rates(&mut self, time: Duration, statistics: Statistics) -> TransferRates {
        let interval = time.saturating_sub(self.start_time);
        if interval >= MIN_INTERVAL {
            let compute_rate = |byte_count: u64| (byte_count as f64 / interval.as_secs_f64()) as u64;
            let rates = TransferRates {
                written_bytes_per_second: compute_rate(statistics.written_bytes - self.start_statistics.written_bytes),
                read_bytes_per_second: compute_rate(statistics.read_bytes - self.start_statistics.read_bytes),
            };
            *self = Self { rates, ..Self::new(time, statistics) };
        }
        self.rates
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_cover_the_last_interval_of_at_least_one_second() {
        let mut meter = RateMeter::new(Duration::ZERO, Statistics { written_bytes: 1000, ..Statistics::default() });
        let mut measure_rates = |milliseconds, written_bytes, read_bytes| {
            let statistics = Statistics { written_bytes, read_bytes, ..Statistics::default() };
            let rates = meter.measure_rates(Duration::from_millis(milliseconds), statistics);
            (rates.written_bytes_per_second, rates.read_bytes_per_second)
        };
        assert_eq!(measure_rates(2000, 1600, 100), (300, 50));
        assert_eq!(measure_rates(2001, 2000, 100), (300, 50));
        assert_eq!(measure_rates(6000, 2000, 100), (100, 0));
        assert_eq!(measure_rates(8000, 2000, 100), (0, 0));
    }
}
