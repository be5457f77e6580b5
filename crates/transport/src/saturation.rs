//! Whether payloads wait for a server's network link. Its other packets are then late or lost, although nothing has failed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A link counts as saturated for this time after the last evidence.
const SATURATION_MEMORY: Duration = Duration::from_secs(2);

/// The time of the last evidence, in either direction.
#[derive(Default)]
pub(crate) struct Saturation(pub Mutex<Option<Instant>>);

impl Saturation {
    pub fn is_present(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < SATURATION_MEMORY)
    }
}
