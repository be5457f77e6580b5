//! The durable state of one copy of a group, and the logged updates that change it.
//!
//! Both are part of the store's format: fields and variants may only be appended under a new format version.

use epochfs_protocol::peer::{FileState, GroupTables, Record, RecordOrigin, Tail};
use epochfs_types::{Epoch, RequestId, Revision, Version, VersionRange};
use serde::{Deserialize, Serialize};

use crate::VersionSet;

/// A logged change of a replica. Each variant says what the store does with its extents in the same commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    /// Stores the record that follows the last one.
    Append(Record),
    /// Allows the reclamation of what records up to this version supersede.
    AdvanceDurable(Version),
    /// Counts these versions as covered. Their extents were stored by earlier commits.
    Cover(Vec<VersionRange>),
    /// Stages extents for the proposal with this revision.
    StageExtents(Revision),
    /// Completes the staging of a tail.
    StageTail {
        /// The coordinator's tail.
        tail: Tail,
        /// The replica's own records up to this version are part of the tail, and were not staged.
        kept_version: Version,
    },
    /// Discards what is staged.
    DiscardStaged,
    /// Discards the extents above `kept_version`, and installs the staged ones.
    Install {
        /// Epoch of the configuration that has become active.
        epoch: Epoch,
        /// The new durable version.
        base_version: Version,
        /// See [`Update::StageTail`].
        kept_version: Version,
    },
    /// Ends the membership, and discards the extents above this version.
    Leave(Version),
}

/// What is staged for one proposal.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Staging {
    pub proposal_revision: Revision,
    /// The tail's tables and the kept version, once every record of the tail is stored.
    pub tail: Option<(GroupTables, Version)>,
}

/// The durable state of one copy of a group.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// Epoch of the configuration that this copy has installed as a member. `None` for any other copy.
    pub installed_epoch: Option<Epoch>,
    /// The copy covers every version up to this one, except for `gaps`.
    pub log_end: Version,
    /// All members have synced the records up to this version.
    pub durable_version: Version,
    /// Versions that backfill has yet to copy. They are at most the configuration's base version.
    pub gaps: VersionSet,
    pub tables: GroupTables,
    pub staging: Option<Box<Staging>>,
}

impl History {
    pub fn apply_update(&mut self, update: &Update) {
        match update {
            Update::Append(record) => self.append_record(record),
            Update::AdvanceDurable(version) => self.durable_version = *version,
            Update::Cover(ranges) => ranges.iter().for_each(|range| self.gaps.remove(*range)),
            Update::StageExtents(proposal_revision) => {
                self.staging.get_or_insert(Box::new(Staging { proposal_revision: *proposal_revision, tail: None }));
            }
            Update::StageTail { tail, kept_version } => {
                let (proposal_revision, tail) = (tail.proposal_revision, Some((tail.tables.clone(), *kept_version)));
                self.staging = Some(Box::new(Staging { proposal_revision, tail }));
            }
            Update::DiscardStaged => self.staging = None,
            Update::Install { epoch, base_version, .. } => {
                self.leave_configuration(*base_version);
                self.gaps.insert(VersionRange { after: self.log_end, until: *base_version });
                self.tables = self.staging.take().and_then(|staging| staging.tail).unwrap_or_default().0;
                self.installed_epoch = Some(*epoch);
                self.log_end = Version { epoch: *epoch, sequence: 0 };
                self.durable_version = *base_version;
            }
            Update::Leave(last_version) => self.leave_configuration(*last_version),
        }
    }

    fn leave_configuration(&mut self, last_version: Version) {
        self.installed_epoch = None;
        self.log_end = self.log_end.min(last_version);
        self.durable_version = self.durable_version.min(last_version);
        self.gaps.remove(VersionRange { after: last_version, until: Version::MAX });
        self.tables = GroupTables::default();
    }

    fn append_record(&mut self, Record { extent, origin }: &Record) {
        self.log_end = extent.version;
        match *origin {
            RecordOrigin::Write { session_id, request_id, lowest_unsaved_request_id, shared_write_time } => {
                let saved_requests = (session_id, RequestId(0))..(session_id, lowest_unsaved_request_id);
                self.tables.requests.extract_if(saved_requests, |_, _| true).for_each(drop);
                self.tables.requests.insert((session_id, request_id), extent.version);
                if shared_write_time.is_some() {
                    let FileState { shared_writes, version, .. } = self.tables.files.entry(extent.data_id).or_default();
                    shared_writes.last_write_time = shared_writes.last_write_time.max(shared_write_time);
                    if extent.kind.has_data() && extent.get_range().end > shared_writes.end_offset {
                        (shared_writes.end_offset, *version) = (extent.get_range().end, extent.version);
                    }
                }
            }
            RecordOrigin::Conversion => {}
            RecordOrigin::Truncate { generation } => {
                let file = self.tables.files.entry(extent.data_id).or_default();
                file.generation = generation;
                // The truncation commits the size. A remainder would outlive a later one that skips this group.
                file.shared_writes.end_offset = 0;
                file.version = extent.version;
            }
        }
    }
}
