//! The request by which a namespace restore compares the copies of a group.

use epochfs_types::{GroupIndex, Version};
use serde::{Deserialize, Serialize};

use crate::peer::ExtentList;
use crate::storage::{Fence, Refusal};

crate::define_methods! {
    151, Administrator: SurveyExtents => Result<ExtentList, Refusal>;
}

/// Lists the lowest extents of the receiver's copy of `group`, also if it is incomplete or a former member's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SurveyExtents {
    /// The sender's map.
    pub fence: Fence,
    /// The group.
    pub group: GroupIndex,
    /// The list has only higher versions.
    pub after_version: Version,
}
