//! Settings of a directory that apply to everything below it.

use epochfs_types::DataId;
use serde::{Deserialize, Serialize};

use super::InodeId;

/// How the data of a coded write is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Redundancy {
    /// It is converted to three copies when it is old, or when a server with a fragment is drained.
    #[default]
    Copies,
    /// It keeps its fragments for life.
    Coded,
}

/// The rank of a file's reads, writes and metadata calls on the servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// Each client gets an equal share of what the files with `High` leave.
    #[default]
    Normal,
    /// They go first.
    High,
}

/// What one directory sets. Each setting that it lacks is that of its parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// A file is coded only while this is `Coded` for the directories of all of its names.
    pub redundancy: Option<Redundancy>,
    /// A file has `High` if that applies to the directory of any of its names.
    pub priority: Option<Priority>,
}

impl Policy {
    /// Returns this policy, with the settings of `fallback` for those that it lacks.
    pub fn merge(self, fallback: Self) -> Self {
        Self { redundancy: self.redundancy.or(fallback.redundancy), priority: self.priority.or(fallback.priority) }
    }
}

/// Returns the policy that applies to an inode. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPolicy {
    /// A directory or a file.
    pub inode_id: InodeId,
}

/// The reply to a [`GetPolicy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectivePolicy {
    /// The redundancy that applies.
    pub redundancy: Redundancy,
    /// The reason for it.
    pub redundancy_source: PolicySource,
    /// The priority that applies.
    pub priority: Priority,
}

/// The reason why a setting applies to an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PolicySource {
    /// No directory above it has the setting.
    Default,
    /// The directory itself has it.
    Own,
    /// A directory above it has it.
    Inherited,
    /// The names of the file are under different settings, so the safest applies.
    MixedNames,
    /// The service cannot find all directories of the file from its contents, so the safest setting applies.
    Unrecorded,
}

/// Returns which of some file contents stay coded. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRedundancies {
    /// The contents.
    pub data_ids: Vec<DataId>,
}

/// The reply to a [`GetRedundancies`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redundancies {
    /// The contents whose files have [`Redundancy::Coded`], and those without a file that a restore has not released, in
    /// the order of the request.
    pub coded_data_ids: Vec<DataId>,
    /// It is 0 until a policy is set or a backup is restored. It rises with each commit that changes the answer for a file
    /// that keeps a name, and is not newer than `coded_data_ids`.
    pub policy_revision: u64,
    /// Whether any directory has had [`Priority::High`].
    pub has_priority_policy: bool,
}
