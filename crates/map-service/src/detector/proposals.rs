//! Measures the age of proposals, whose groups are sealed until their activation.

use std::collections::VecDeque;
use std::time::Duration;

use epochfs_types::Revision;

/// Age from which a proposal counts as making no progress.
pub const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(30);

/// The times at which the detector first saw the recent revisions of the map.
#[derive(Default)]
pub(super) struct RevisionTimes {
    recent_revisions: VecDeque<(Revision, Duration)>,
    /// The highest revision that is older than [`PROPOSAL_TIMEOUT`].
    pub overdue_revision: Option<Revision>,
}

impl RevisionTimes {
    /// Returns whether the detector had seen `revision`, or a later one, at `time`, which is not overdue.
    pub fn was_known_at(&self, revision: Revision, time: Duration) -> bool {
        self.overdue_revision >= Some(revision)
            || self
                .recent_revisions
                .iter()
                .any(|(seen_revision, seen_time)| *seen_revision >= revision && *seen_time <= time)
    }

    pub fn record_revision(&mut self, revision: Revision, now: Duration) {
        if self.recent_revisions.back().is_none_or(|(last_revision, _)| *last_revision != revision) {
            self.recent_revisions.push_back((revision, now));
        }
        while let Some(&(revision, time)) = self.recent_revisions.front()
            && now - time >= PROPOSAL_TIMEOUT
        {
            self.overdue_revision = Some(revision);
            self.recent_revisions.pop_front();
        }
    }
}
