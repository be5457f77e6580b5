//! The callers whose links to this leader have failed, as the forwarded requests show.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochfs_types::CredentialId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A running node sends requests more often, so a longer gap means that it calls directly again.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(5);
/// One late reply of the leader causes forwarding for a shorter time.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(15);

/// For each credential, the times of the first and the last request of its latest series.
#[derive(Default)]
pub(crate) struct ForwardedCallers(Mutex<BTreeMap<Option<CredentialId>, Range<Instant>>>);

impl ForwardedCallers {
    pub fn record_request(&self, credential_id: Option<CredentialId>) {
        let (mut periods, now) = (self.0.lock(), Instant::now());
        match periods.get_mut(&credential_id).filter(|period| is_current(period)) {
            Some(period) => period.end = now,
            None => {
                periods.retain(|_, period| is_current(period));
                periods.insert(credential_id, now..now);
            }
        }
    }

    pub fn list_credentials(&self) -> Vec<Option<CredentialId>> {
        let has_failed =
            |period: &Range<Instant>| is_current(period) && period.end - period.start >= MIN_FAILURE_DURATION;
        self.0.lock().iter().filter(|(_, period)| has_failed(period)).map(|(id, _)| *id).collect()
    }
}

fn is_current(period: &Range<Instant>) -> bool {
    period.end.elapsed() < MAX_REQUEST_GAP
}
