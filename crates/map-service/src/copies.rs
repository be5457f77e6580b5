//! Which copies and fragments count. Every report and approval uses these definitions.
//!
//! Data is *lost* only if no server is recorded as its holder. A holder that cannot be asked, or that has a disk which
//! may return, leaves the answer *unknown*: its copy counts neither as redundancy nor as a loss.

use std::collections::BTreeSet;

use epochfs_map::{Group, Server, ServerState};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::ServerId;

use crate::state::{MapState, ServerRecord};

/// The condition of one holder's copy of a group, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyCondition {
    Intact,
    /// Its server has corrupt data or an unrepaired disk, which may or may not concern the group.
    Suspect,
    /// It covers every version, but lacks some payloads.
    Partial,
    /// Its server is down, hangs or is cut off.
    Unreachable,
}

impl ServerRecord {
    /// Returns whether some of the server's payloads or fragments are only on a disk that has failed.
    pub fn has_unrepaired_disk(&self) -> bool {
        self.statistics.failed_disk_bytes > 0 || self.statistics.retired_disk_bytes > 0
    }

    /// Returns whether the server may lack a valid payload of a version that it covers.
    pub fn may_lack_payloads(&self) -> bool {
        self.has_corrupt_data() || self.has_unrepaired_disk()
    }
}

/// Returns whether `server` counts as a source of data.
pub(crate) fn is_reachable(server: &Server) -> bool {
    match is_safeguard_enabled(Safeguard::UnreachableCopies) {
        true => server.is_reachable(),
        false => server.down_since.is_none(),
    }
}

impl MapState {
    pub(crate) fn is_reachable(&self, server_id: ServerId) -> bool {
        self.map.servers.get(&server_id).is_some_and(is_reachable)
    }

    /// Returns whether the server may have data that it cannot provide now. An operator gives up a failed disk by
    /// retiring it.
    pub(crate) fn has_unknown_data(&self, server_id: ServerId) -> bool {
        let record = self.server_records.get(&server_id);
        record.is_some_and(|record| !self.is_reachable(server_id) || record.statistics.failed_disk_bytes > 0)
    }

    /// Returns the condition of the copy of `server_id`, which is in one of the `holder_sets` of `group`.
    pub(crate) fn get_copy_condition(
        &self,
        group: &Group,
        holder_sets: &[BTreeSet<ServerId>],
        server_id: ServerId,
    ) -> CopyCondition {
        let is_incomplete = (group.configuration.as_ref())
            .is_some_and(|active| active.find_member(server_id).is_some_and(|index| !active.is_complete[index]));
        if !self.is_reachable(server_id) {
            CopyCondition::Unreachable
        } else if is_incomplete && holder_sets.iter().all(|set| set.contains(&server_id)) {
            CopyCondition::Partial
        } else if self.server_records[&server_id].may_lack_payloads() {
            CopyCondition::Suspect
        } else {
            CopyCondition::Intact
        }
    }

    /// Returns the servers that may hold fragments, and that are known to be unable to provide some of them.
    pub(crate) fn count_failed_holders(&self) -> usize {
        self.count_holders(has_failed_fragments)
    }

    /// Like [`Self::count_failed_holders`], with the servers whose fragments are unconfirmed since a restart.
    pub(crate) fn count_unconfirmed_holders(&self) -> usize {
        self.count_holders(|server, record| record.is_unconfirmed_holder || has_failed_fragments(server, record))
    }

    fn count_holders(&self, is_counted: impl Fn(&Server, &ServerRecord) -> bool) -> usize {
        let holders = self.iter_servers().filter(|(server_id, ..)| self.may_hold_fragments(*server_id));
        holders.filter(|(_, server, record)| is_counted(server, record)).count()
    }

    /// Returns whether a live descriptor may name the server.
    pub(crate) fn may_hold_fragments(&self, server_id: ServerId) -> bool {
        self.map.servers[&server_id].state == ServerState::Active
            || self.server_records[&server_id].departure_epoch.is_some()
    }
}

fn has_failed_fragments(server: &Server, record: &ServerRecord) -> bool {
    let has_had_old_disk = server.old_disk_incarnation.0 > 0 || server.copied_disk_incarnation.0 > 0;
    !server.is_reachable()
        || record.statistics.coding.corrupt_fragment_count > 0
        || record.has_unrepaired_disk()
        || (record.is_unconfirmed_holder && has_had_old_disk)
}
