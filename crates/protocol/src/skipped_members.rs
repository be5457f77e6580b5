//! Requests about the copies of [`epochfs_map::SkippedMember`]s.

use epochfs_map::Member;
use epochfs_types::{DataId, GroupIndex};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::storage::{Fence, Refusal};

crate::define_methods! {
    158, Administrator: ListAbandonedFiles => Result<Vec<DataId>, Refusal>;
    338, Server: ReportSkippedCopies => LeaderResponse<()>;
}

/// Tells the map service whether the copies of a skipped member have saved records that their groups lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSkippedCopies {
    /// The sender.
    pub member: Member,
    /// Each group, with the value for [`epochfs_map::SkippedMember::is_diverged`].
    pub groups: Vec<(GroupIndex, bool)>,
}

/// Returns the files that have an abandoned record in the receiver's copy of `group`, in ascending order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListAbandonedFiles {
    /// The sender's map.
    pub fence: Fence,
    /// The group.
    pub group: GroupIndex,
}
