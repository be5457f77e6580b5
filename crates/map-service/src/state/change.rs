//! The accumulated effect of one command.

use std::time::SystemTime;

use epochfs_types::{Epoch, GroupIndex, Revision};

use super::MapState;
use crate::text::join_names;

/// One change increments the revision at most once, and the epoch at most once.
pub(super) struct Change {
    pub time: SystemTime,
    /// The revision after the command, if it changes the map.
    pub revision: Revision,
    /// The epoch after the command, if it has a cause.
    pub epoch: Epoch,
    pub is_revision_used: bool,
    /// Whether the server table changed, so that every group must be reconciled.
    pub has_server_change: bool,
    /// Groups that must be reconciled in any case.
    pub groups: Vec<GroupIndex>,
    /// Whether the epoch only activates groups.
    pub is_activation: bool,
    epoch_causes: Vec<String>,
}

impl Change {
    pub fn new(state: &MapState, time: SystemTime) -> Self {
        Self {
            time,
            revision: Revision(state.map.revision.0 + 1),
            epoch: Epoch(state.map.epoch.0 + 1),
            is_revision_used: false,
            has_server_change: false,
            groups: Vec::new(),
            is_activation: false,
            epoch_causes: Vec::new(),
        }
    }

    /// Returns the revision to record in a changed part of the map.
    pub fn use_revision(&mut self) -> Revision {
        self.is_revision_used = true;
        self.revision
    }

    /// Makes the command increment the epoch.
    pub fn start_epoch(&mut self, cause: String) {
        self.use_revision();
        self.epoch_causes.push(cause);
    }

    pub fn describe_epoch(&self) -> Option<String> {
        (!self.epoch_causes.is_empty()).then(|| join_names(&self.epoch_causes))
    }
}

impl MapState {
    pub(super) fn mark_servers_changed(&mut self, change: &mut Change) {
        change.has_server_change = true;
        self.map.servers_revision = change.use_revision();
    }
}
