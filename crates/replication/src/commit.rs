//! The commit rule: a version is acknowledged when all members have received it, and saved when all have synced it.

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use epochfs_types::REPLICA_COUNT;

/// What the primary knows about one member's copy of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemberProgress {
    /// The member has not replied.
    Sent,
    /// The version is in the member's log.
    Received,
    /// The version is on the member's disk.
    Synced,
}

/// The primary's next step for one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitStep {
    /// Wait until each member has this progress, and call [`Commit::record_progress`]. The primary is the first.
    Await([MemberProgress; REPLICA_COUNT]),
    /// Advance the replicated version, and acknowledge the request.
    Acknowledge,
    /// Advance the durable version, and report the request as saved.
    Save,
}

/// One version, from its append on the primary until it is saved.
#[derive(Debug)]
pub struct Commit {
    members: [MemberProgress; REPLICA_COUNT],
    is_acknowledged: bool,
}

impl Default for Commit {
    fn default() -> Self {
        Self { members: [MemberProgress::Received, MemberProgress::Sent, MemberProgress::Sent], is_acknowledged: false }
    }
}

impl Commit {
    /// Records the progress of the members, which never decreases.
    pub fn record_progress(&mut self, members: [MemberProgress; REPLICA_COUNT]) {
        assert!(has_reached(members, self.members), "progress fell from {:?} to {members:?}", self.members);
        self.members = members;
    }

    /// Returns the next step. [`CommitStep::Acknowledge`] is returned once, and before [`CommitStep::Save`].
    pub fn take_step(&mut self) -> CommitStep {
        let mut required =
            [if self.is_acknowledged { MemberProgress::Synced } else { MemberProgress::Received }; REPLICA_COUNT];
        if !is_safeguard_enabled(Safeguard::ThirdSync) {
            required[2] = MemberProgress::Received;
        }
        if !has_reached(self.members, required) {
            CommitStep::Await(required)
        } else if std::mem::replace(&mut self.is_acknowledged, true) {
            CommitStep::Save
        } else {
            CommitStep::Acknowledge
        }
    }
}

fn has_reached(actual: [MemberProgress; REPLICA_COUNT], required: [MemberProgress; REPLICA_COUNT]) -> bool {
    actual.into_iter().zip(required).all(|(actual, required)| actual >= required)
}

#[cfg(test)]
mod tests {
    use super::CommitStep::{Acknowledge, Await, Save};
    use super::MemberProgress::{Received, Sent, Synced};
    use super::*;

    fn take_two_steps(members: [MemberProgress; REPLICA_COUNT]) -> [CommitStep; 2] {
        let mut commit = Commit::default();
        commit.record_progress(members);
        [commit.take_step(), commit.take_step()]
    }

    #[test]
    fn acknowledgement_needs_every_member() {
        for members in [[Synced, Sent, Synced], [Synced, Synced, Sent]] {
            assert_eq!(take_two_steps(members), [Await([Received; 3]); 2]);
        }
    }

    #[test]
    fn save_needs_the_sync_of_every_member() {
        for members in [[Received, Synced, Synced], [Synced, Received, Synced], [Synced, Synced, Received]] {
            assert_eq!(take_two_steps(members), [Acknowledge, Await([Synced; 3])]);
        }
        assert_eq!(take_two_steps([Synced; 3]), [Acknowledge, Save]);
    }

    #[test]
    #[should_panic(expected = "progress fell")]
    fn progress_cannot_decrease() {
        take_two_steps([Sent; 3]);
    }
}
