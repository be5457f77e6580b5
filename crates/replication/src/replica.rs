//! One server's view of one group: its durable history, and the group's row of the map.

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use epochfs_map::{Configuration, Group, Member, Proposal};
use epochfs_protocol::peer::FileState;
use epochfs_types::{DataId, Epoch, RequestId, Revision, SessionId, Version, VersionRange};
use serde::{Deserialize, Serialize};

use crate::coded::CodedState;
use crate::history::History;
use crate::{Update, VersionSet};

/// A group's active configuration and its proposal. Work that started in one phase is abandoned in the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Phase {
    /// Epoch of the active configuration, or 0 if there is none.
    pub epoch: Epoch,
    /// Revision of the unfinished proposal.
    pub proposal_revision: Option<Revision>,
}

/// One server's view of one group. Only the history is stored; a restarted server reads the rest from the map.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Replica {
    pub(crate) history: History,
    /// The group's row, as of the last map that this server has applied to the history.
    #[serde(skip)]
    pub(crate) row: Group,
    /// This server's process. `None` until it has applied a map.
    #[serde(skip)]
    pub(crate) identity: Option<Member>,
    /// On the primary: all members have received the records up to this version.
    #[serde(skip)]
    pub(crate) replicated_version: Version,
    /// Revision of the proposal whose coordinator this server is.
    #[serde(skip)]
    pub(crate) coordinated_revision: Option<Revision>,
    #[serde(skip)]
    pub(crate) coded: CodedState,
}

impl Replica {
    /// Applies an update that the caller has logged, or is replaying.
    pub fn apply_update(&mut self, update: &Update) {
        self.history.apply_update(update);
    }

    /// Returns the group's row of the map.
    pub fn get_row(&self) -> &Group {
        &self.row
    }

    /// Returns the current phase.
    pub fn get_phase(&self) -> Phase {
        Phase {
            epoch: self.row.configuration.as_ref().map_or(Epoch(0), |configuration| configuration.epoch),
            proposal_revision: self.row.proposal.as_ref().map(|proposal| proposal.revision),
        }
    }

    /// Returns the epoch of the last configuration that this copy has installed, unless it has since left the group.
    pub fn get_installed_epoch(&self) -> Option<Epoch> {
        self.history.installed_epoch
    }

    /// Returns whether this copy is old, given that `version` was durable when this server left the group.
    ///
    /// Every member of the configuration that ordered `version` has then synced it.
    pub fn lacks_durable_version(&self, version: Version) -> bool {
        self.history.installed_epoch.is_some() && self.history.log_end < version
    }

    /// Returns the active configuration, if this copy has installed it.
    pub fn get_installed_configuration(&self) -> Option<&Configuration> {
        self.row.configuration.as_ref().filter(|active| Some(active.epoch) == self.history.installed_epoch)
    }

    /// Returns the active configuration, if this process accepts records and confirms reads in it.
    ///
    /// A proposal seals the configuration. So does a restart, because the configuration names incarnations; the seal
    /// therefore needs no log entry.
    pub fn get_serving_configuration(&self) -> Option<&Configuration> {
        let is_sealed = self.row.proposal.is_some() && is_safeguard_enabled(Safeguard::Seal);
        let identity = self.identity?;
        self.get_installed_configuration().filter(|active| !is_sealed && active.members.contains(&identity))
    }

    /// Returns whether this process serves the configuration that became active at `epoch`.
    pub fn is_serving(&self, epoch: Epoch) -> bool {
        self.get_serving_configuration().is_some_and(|configuration| configuration.epoch == epoch)
    }

    /// Returns the configuration in which this process assigns versions.
    pub fn get_primary_configuration(&self) -> Option<&Configuration> {
        self.get_serving_configuration().filter(|configuration| Some(configuration.members[0]) == self.identity)
    }

    /// Returns the unfinished proposal, if it has this revision.
    pub fn get_proposal(&self, revision: Revision) -> Option<&Proposal> {
        self.row.proposal.as_deref().filter(|proposal| proposal.revision == revision)
    }

    /// Returns the last version of this copy.
    pub fn get_log_end(&self) -> Version {
        self.history.log_end
    }

    /// Returns the highest version that this copy knows to be synced on all members.
    pub fn get_durable_version(&self) -> Version {
        self.history.durable_version
    }

    /// Returns the versions that backfill has yet to copy.
    pub fn get_gaps(&self) -> &VersionSet {
        &self.history.gaps
    }

    /// Returns the part of `ranges` that this copy covers.
    pub fn intersect_coverage(&self, ranges: impl IntoIterator<Item = VersionRange>) -> VersionSet {
        let mut covered = VersionSet::from_iter(ranges);
        covered.remove(VersionRange { after: self.get_coverage_end(), until: Version::MAX });
        self.history.gaps.iter().for_each(|gap| covered.remove(gap));
        covered
    }

    /// Returns whether this copy covers `version`.
    pub fn covers(&self, version: Version) -> bool {
        version <= self.get_coverage_end() && !self.history.gaps.iter().any(|gap| gap.contains(version))
    }

    /// Returns the generation and end offset of a file.
    pub fn get_file_state(&self, data_id: DataId) -> FileState {
        self.history.tables.files.get(&data_id).copied().unwrap_or_default()
    }

    /// Returns the files that have a state.
    pub fn list_files(&self) -> impl Iterator<Item = DataId> + '_ {
        self.history.tables.files.keys().copied()
    }

    /// Forgets deleted files.
    pub fn remove_files(&mut self, sorted_data_ids: &[DataId]) {
        let files = &mut self.history.tables.files;
        if files.len() < sorted_data_ids.len() {
            files.retain(|data_id, _| sorted_data_ids.binary_search(data_id).is_err());
        } else {
            for data_id in sorted_data_ids {
                files.remove(data_id);
            }
        }
    }

    /// Removes the deduplication entries of requests that will be refused anyway. This need not be logged.
    pub fn prune_requests(&mut self, is_refused: impl Fn(SessionId, RequestId) -> bool) {
        self.history.tables.requests.retain(|(session_id, request_id), _| !is_refused(*session_id, *request_id));
    }
}
