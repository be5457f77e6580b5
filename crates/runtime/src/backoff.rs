//! Delays between retries.

use std::time::Duration;

use crate::get_random_u64;

/// Exponential backoff: each delay is twice the previous one, up to a maximum.
#[derive(Debug)]
pub struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Creates a backoff whose delays grow from `initial_delay` to `max_delay`.
    pub fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { delay: initial_delay, max_delay }
    }

    /// Sleeps for the next delay.
    pub async fn wait_for_retry(&mut self) {
        tokio::time::sleep(self.take_delay()).await;
    }

    /// Returns between half and all of the next delay, so that clients that failed together do not retry together.
    pub fn take_jittered_delay(&mut self) -> Duration {
        let delay = self.take_delay();
        delay / 2 + delay * (get_random_u64() % 512) as u32 / 1024
    }

    fn take_delay(&mut self) -> Duration {
        let delay = self.delay;
        self.delay = (delay * 2).min(self.max_delay);
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jittered_delays_double_up_to_the_maximum() {
        let mut backoff = Backoff::new(Duration::from_millis(4), Duration::from_millis(20));
        for upper_bound in [4, 8, 16, 20, 20].map(Duration::from_millis) {
            let delay = backoff.take_jittered_delay();
            assert!((upper_bound / 2..upper_bound).contains(&delay), "delay {delay:?}, upper_bound {upper_bound:?}");
        }
    }
}
