//! Logs the causes of failures that can recur in thousands of groups, and at every retry.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Shortest time between two messages about one operation.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// For each operation, the time of its last message and the number of its failures since.
#[derive(Default)]
pub struct FailureLog(Mutex<BTreeMap<&'static str, (Instant, u64)>>);

impl FailureLog {
    /// Logs that this server cannot do `operation`, unless it has logged that within [`LOG_INTERVAL`].
    pub fn log_failure(&self, operation: &'static str, cause: impl Display) {
        if let Some(omitted_count) = self.count_failure(operation) {
            tracing::warn!(%cause, omitted_count, "cannot {operation}");
        }
    }

    /// Returns the number of failures without a message, if a message is due.
    fn count_failure(&self, operation: &'static str) -> Option<u64> {
        let mut operations = self.0.lock();
        if let Some((_, count)) = operations.get_mut(operation).filter(|(time, _)| time.elapsed() < LOG_INTERVAL) {
            *count += 1;
            return None;
        }
        Some(operations.insert(operation, (Instant::now(), 0)).map_or(0, |(_, count)| count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_operation_has_one_message_per_interval() {
        let log = FailureLog::default();
        let results = ["fetch", "fetch", "commit", "fetch"].map(|operation| log.count_failure(operation));
        assert_eq!(results, [Some(0), None, Some(0), None]);
        tokio::time::advance(LOG_INTERVAL).await;
        assert_eq!(log.count_failure("fetch"), Some(2));
    }
}
