//! The confirmation of a read: its result includes every write that was ordered before it, and only replicated ones.

use epochfs_instrumentation::record_coverage;
use epochfs_types::{Generation, Version};

/// The next step of a member that answers a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmationStep {
    /// Ask the two other members whether they serve the configuration, and call [`ReadConfirmation::record_log_ends`].
    QueryMembers {
        /// Whether a query after the selection has already found a member behind, so that this one should be delayed.
        is_retry: bool,
    },
    /// Select the extents once this log has the version, and call [`ReadConfirmation::record_selection`].
    SelectAfter(Version),
    /// Return the selection.
    Reply,
}

/// One read in a configuration that its member serves. It starts after the read has arrived.
#[derive(Debug, Default)]
pub struct ReadConfirmation {
    log_ends: Option<[Version; 2]>,
    highest_version: Option<Version>,
    has_queried_after_selection: bool,
}

impl ReadConfirmation {
    /// Records that both other members serve the configuration, and have these last versions.
    pub fn record_log_ends(&mut self, log_ends: [Version; 2]) {
        (self.log_ends, self.has_queried_after_selection) = (Some(log_ends), self.highest_version.is_some());
    }

    /// Records the highest version among the selected extents.
    pub fn record_selection(&mut self, highest_version: Version) {
        assert!(self.log_ends.is_some() && self.highest_version.is_none(), "unexpected selection in {self:?}");
        self.highest_version = Some(highest_version);
    }

    /// Returns the next step.
    pub fn get_step(&self) -> ConfirmationStep {
        match (self.log_ends, self.highest_version) {
            (None, _) => ConfirmationStep::QueryMembers { is_retry: false },
            // The primary's log is the longest, so this waits for its last assigned version.
            (Some([first, second]), None) => ConfirmationStep::SelectAfter(first.max(second)),
            (Some([first, second]), Some(version)) if version <= first.min(second) => ConfirmationStep::Reply,
            (Some(_), Some(_)) => {
                record_coverage("read: waited for replication");
                ConfirmationStep::QueryMembers { is_retry: self.has_queried_after_selection }
            }
        }
    }
}

/// What decides whether a selection of a serving member needs a confirmation.
#[derive(Clone, Copy, Debug)]
pub struct SelectionSummary {
    /// The file's generation in the group.
    pub generation: Generation,
    /// Whether a byte of the range has no extent.
    pub has_hole: bool,
    /// Whether every selected extent is durable.
    pub is_durable: bool,
}

impl SelectionSummary {
    /// Returns whether this is the file's content even if the group's configuration has been replaced.
    ///
    /// A reader that sends `saved_generation` has a configuration at least as new as every saved write, so it has them
    /// all. It can lack a later truncation, which the generation shows, and a hole can be a deletion that followed the
    /// reader's eviction.
    pub fn is_current(&self, saved_generation: Option<Generation>) -> bool {
        saved_generation == Some(self.generation) && !self.has_hole && self.is_durable
    }
}

#[cfg(test)]
mod tests {
    use epochfs_types::Epoch;

    use super::ConfirmationStep::{QueryMembers, Reply, SelectAfter};
    use super::*;

    fn create_version(sequence: u64) -> Version {
        Version { epoch: Epoch(1), sequence }
    }

    #[test]
    fn read_selects_after_the_longest_log_and_replies_when_the_shortest_has_the_selection() {
        let mut confirmation = ReadConfirmation::default();
        assert_eq!(confirmation.get_step(), QueryMembers { is_retry: false });
        confirmation.record_log_ends([3, 7].map(create_version));
        assert_eq!(confirmation.get_step(), SelectAfter(create_version(7)));
        confirmation.record_selection(create_version(5));
        assert_eq!(confirmation.get_step(), QueryMembers { is_retry: false });
        confirmation.record_log_ends([4, 8].map(create_version));
        assert_eq!(confirmation.get_step(), QueryMembers { is_retry: true });
        confirmation.record_log_ends([5, 9].map(create_version));
        assert_eq!(confirmation.get_step(), Reply);
    }

    #[test]
    #[should_panic(expected = "unexpected selection")]
    fn selection_cannot_precede_the_query() {
        ReadConfirmation::default().record_selection(Version::ZERO);
    }

    #[test]
    fn only_a_durable_selection_without_holes_of_the_saved_generation_needs_no_confirmation() {
        let summary = SelectionSummary { generation: Generation(2), has_hole: false, is_durable: true };
        assert_eq!(
            [Some(2), Some(3), None].map(|saved| summary.is_current(saved.map(Generation))),
            [true, false, false]
        );
        for summary in
            [SelectionSummary { has_hole: true, ..summary }, SelectionSummary { is_durable: false, ..summary }]
        {
            assert!(!summary.is_current(Some(Generation(2))));
        }
    }
}
