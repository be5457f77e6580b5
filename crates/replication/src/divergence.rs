//! The copy of a member that an operator has skipped, which may have saved records that the group lacks.

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use epochfs_map::Group;
use epochfs_types::{ServerId, Version, VersionRange};

use crate::Replica;

impl Replica {
    /// Returns the abandoned versions of this copy, if it must keep them because one is known or suspected to be saved.
    ///
    /// After a power loss, a member often has records that the others lack. They are saved only if they are durable, or
    /// if the others have old disks.
    pub fn find_diverged_versions(&self, server_id: ServerId, row: &Group) -> Option<VersionRange> {
        let (skipped, history) = (row.find_skipped_member(server_id)?, &self.history);
        let last_saved_version = if skipped.is_coordinator_stale { history.log_end } else { history.durable_version };
        (last_saved_version > skipped.coordinator_log_end && is_safeguard_enabled(Safeguard::DivergedCopyRetention))
            .then_some(VersionRange { after: skipped.coordinator_log_end, until: history.log_end })
    }

    /// Returns the last version that this copy may supply to others.
    ///
    /// A diverged copy has reclaimed what its abandoned records supersede, so it is a source only if no member is complete.
    pub fn get_coverage_end(&self) -> Version {
        let server_id = self.identity.map(|identity| identity.server_id);
        let Some(server_id) = server_id.filter(|id| self.find_diverged_versions(*id, &self.row).is_some()) else {
            return self.history.log_end;
        };
        let is_needed = self.row.configuration.as_ref().is_some_and(|active| !active.is_complete.contains(&true));
        let former = self.row.former_members.iter().find(|former| former.server_id == server_id && is_needed);
        former.map_or(Version::ZERO, |former| former.last_version)
    }
}
