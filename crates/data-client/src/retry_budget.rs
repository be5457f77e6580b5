//! Limits the load that a client adds because requests are late: trials, spares, hedges and new connections.

use tokio::time::Instant;

/// The budget grows by one in this many of the answered payload bytes.
const ANSWERED_BYTES_DIVISOR: u64 = 64;
/// It also grows with time, so that a client without any reply can still try another way.
const BYTES_PER_SECOND: f64 = (32 << 10) as f64;
const MAX_BYTES: u64 = 1 << 20;

pub(crate) struct RetryBudget {
    available_bytes: u64,
    update_time: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { available_bytes: MAX_BYTES, update_time: now }
    }

    pub fn record_answer(&mut self, answered_bytes: u64) {
        self.available_bytes = MAX_BYTES.min(self.available_bytes + answered_bytes / ANSWERED_BYTES_DIVISOR);
    }

    pub fn get_available_bytes(&mut self, now: Instant) -> u64 {
        let elapsed_time = now.saturating_duration_since(std::mem::replace(&mut self.update_time, now));
        self.available_bytes =
            MAX_BYTES.min(self.available_bytes + (BYTES_PER_SECOND * elapsed_time.as_secs_f64()) as u64);
        self.available_bytes
    }

    /// Takes `byte_count` bytes, and returns whether it had them.
    pub fn try_spend(&mut self, byte_count: u64, now: Instant) -> bool {
        let remaining_bytes = self.get_available_bytes(now).checked_sub(byte_count);
        remaining_bytes.inspect(|remaining_bytes| self.available_bytes = *remaining_bytes).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn budget_is_refilled_by_answers_and_by_time() {
        let start_time = Instant::now();
        let mut budget = RetryBudget::new(start_time);
        assert_eq!([(); 2].map(|()| budget.try_spend(MAX_BYTES, start_time)), [true, false]);
        budget.record_answer(64_000);
        assert_eq!([1001, 1000].map(|byte_count| budget.try_spend(byte_count, start_time)), [false, true]);
        assert_eq!(budget.get_available_bytes(start_time + Duration::from_secs(2)), 64 << 10);
    }
}
