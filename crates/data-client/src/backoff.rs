//! Delays between retries.

use std::time::Duration;

const INITIAL_DELAY: Duration = Duration::from_millis(4);
const MAX_DELAY: Duration = Duration::from_millis(500);

/// Exponential backoff with jitter, so that clients that failed together do not retry together.
#[derive(Debug)]
pub(crate) struct Backoff {
    delay: Duration,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { delay: INITIAL_DELAY }
    }
}

impl Backoff {
    /// Returns a random delay between half and all of the current one, which it then doubles.
    pub fn take_delay(&mut self) -> Duration {
        let delay = self.delay;
        self.delay = (delay * 2).min(MAX_DELAY);
        delay / 2 + delay * (epochfs_runtime::get_random_u64() % 512) as u32 / 1024
    }
}
