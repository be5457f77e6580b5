//! Inodes and their attributes.

use std::time::{Duration, SystemTime};

use epochfs_map::Layout;
use epochfs_types::{DataId, Epoch, Generation};
use serde::{Deserialize, Serialize};

use super::{AclIds, Allocation, AttributeChanges, NewTime, Permissions, WrittenRanges};

/// Upper limit of the hard links to one file, as on ext4.
pub const MAX_LINK_COUNT: u32 = 65_000;

/// The name of a directory entry or an extended attribute. It need not be UTF-8.
pub type Name = Vec<u8>;

/// Identifies an inode. It is never reused. Bits 56 to 62 are reserved for a metadata shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeId(pub u64);

impl InodeId {
    /// The root directory.
    pub const ROOT: Self = Self(1);
}

impl std::fmt::Display for InodeId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Nanoseconds since 1970, which covers the years 1678 to 2261. Conversions clamp to that range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// Returns the time one nanosecond later.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        let convert_duration = |duration: Duration| i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX);
        match time.duration_since(SystemTime::UNIX_EPOCH) {
            Ok(duration) => Self(convert_duration(duration)),
            Err(error) => Self(-convert_duration(error.duration())),
        }
    }
}

impl From<Timestamp> for SystemTime {
    fn from(timestamp: Timestamp) -> Self {
        let duration = Duration::from_nanos(timestamp.0.unsigned_abs());
        if timestamp.0 >= 0 { Self::UNIX_EPOCH + duration } else { Self::UNIX_EPOCH - duration }
    }
}

/// The type of an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileType {
    /// `S_IFREG`.
    Regular,
    /// `S_IFDIR`.
    Directory,
    /// `S_IFLNK`.
    SymbolicLink,
    /// `S_IFIFO`.
    Fifo,
    /// `S_IFSOCK`.
    Socket,
    /// `S_IFCHR`.
    CharacterDevice,
    /// `S_IFBLK`.
    BlockDevice,
}

/// Identifies the current contents of a regular file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The placement. A truncation to zero can assign a new, higher `data_id`.
    pub layout: Layout,
    /// The generation for writes. Every other shrinking truncation increments it.
    pub generation: Generation,
}

impl Contents {
    /// Returns a key that increases with each shrinking truncation. Within one key, the file's size only grows.
    ///
    /// Replies can be reordered, so a client keeps the highest key, and the highest size for that key.
    pub fn get_order_key(&self) -> (DataId, Generation) {
        (self.layout.data_id, self.generation)
    }
}

/// The result of `stat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The inode.
    pub inode_id: InodeId,
    /// The inode's type.
    pub file_type: FileType,
    /// The low 12 bits of `st_mode`.
    pub mode: u16,
    /// Owner.
    pub user_id: u32,
    /// Group.
    pub group_id: u32,
    /// `st_nlink`. It is 0 for an open file that has no name.
    pub link_count: u32,
    /// `st_rdev` of a device, otherwise 0.
    pub device: u32,
    /// Bytes of a regular file or of a link's target; number of entries of a directory.
    pub size: u64,
    /// `size` without the writes that are not committed. It falls only with a change of `contents`.
    pub committed_size: u64,
    /// An upper bound of the bytes outside holes, at most `size`. See [`Self::get_occupied_bytes`].
    pub allocated_bytes: u64,
    /// `st_atime`. See [`super::RecordAccesses`].
    pub access_time: Timestamp,
    /// `st_mtime`.
    pub modification_time: Timestamp,
    /// `st_ctime`.
    pub change_time: Timestamp,
    /// An uncommitted write sets the modification time only if its timestamp is at least this.
    pub minimum_write_timestamp: Timestamp,
    /// Present for a regular file.
    pub contents: Option<Contents>,
    /// Whether a handle for writing exists. In a directory listing, the size and times may then be out of date.
    pub has_writers: bool,
    /// The inode's ACLs. With an access ACL, the group bits of `mode` are its mask.
    #[serde(with = "epochfs_types::since_v4")]
    pub acl_ids: AclIds,
    /// The space that `fallocate` has reserved.
    #[serde(with = "epochfs_types::since_v4")]
    pub allocation: Allocation,
    /// Whether it is a regular file with [`super::Priority::High`]. No lease covers it.
    #[serde(with = "epochfs_types::since_v4")]
    pub is_high_priority: bool,
    /// Whether the inode has the flag of `chattr +i`, or belongs to a committed checkpoint. Cached attributes can still have `false`.
    #[serde(with = "epochfs_types::since_v4")]
    pub is_immutable: bool,
    /// The directory whose quota counts the inode. Cached attributes can have an earlier one.
    #[serde(with = "epochfs_types::since_v4")]
    pub quota_id: Option<InodeId>,
}

impl Attributes {
    /// Returns the owner and the mode.
    pub fn get_permissions(&self) -> Permissions {
        Permissions { mode: self.mode, user_id: self.user_id, group_id: self.group_id }
    }
}

/// The effect of a client's writes, hole punches and allocations since its previous commit.
///
/// A client that has sent any write to a storage server commits before its last handle closes, even if the write failed
/// or the file has no name: the service deletes contents promptly only if it knows of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeCommit {
    /// The contents that `end_offset` refers to. If the file has been shrunk since, the truncation is ordered after
    /// those writes, and `end_offset` is ignored.
    pub contents: Contents,
    /// The size becomes at least this. In a commit, it covers no write that is known to be lost.
    pub end_offset: u64,
    /// Bytes written. The client may omit those that it knows to have overwritten data.
    pub written_bytes: u64,
    /// Timestamp of the last write. It is ignored if the modification time was set later.
    pub modification_time: Timestamp,
    /// The writer's epoch, which becomes the `minimum_epoch` of later grants.
    pub epoch: Epoch,
    /// Applied after the writes. Only an `Exclusive` holder defers changes.
    pub deferred_changes: Option<DeferredChanges>,
    /// Bytes that a hole punch has freed after the writes. Only an `Exclusive` holder knows them.
    #[serde(with = "epochfs_types::since_v2")]
    pub freed_bytes: u64,
    /// The offsets of the writes.
    #[serde(with = "epochfs_types::since_v4")]
    pub written_ranges: WrittenRanges,
    /// Whether a write has failed after its call had returned.
    #[serde(with = "epochfs_types::since_v4")]
    pub has_lost_write: bool,
}

/// Changes of owner, mode and times whose calls have returned. Each field that is present replaces the inode's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredChanges {
    /// The low 12 bits of `st_mode`.
    pub mode: Option<u16>,
    /// Owner.
    pub user_id: Option<u32>,
    /// Group.
    pub group_id: Option<u32>,
    /// `st_atime`.
    pub access_time: Option<Timestamp>,
    /// `st_mtime`. It is absent if a write followed the change.
    pub modification_time: Option<Timestamp>,
    /// Timestamp of the last change.
    pub change_time: Timestamp,
}

impl DeferredChanges {
    /// Returns the effect of these changes followed by `changes` at `change_time`.
    pub fn add_changes(self, changes: AttributeChanges, change_time: Timestamp) -> Self {
        let resolve_time = |time| match time {
            NewTime::Now => change_time,
            NewTime::At(timestamp) => timestamp,
        };
        Self {
            mode: changes.mode.map(|mode| mode & 0o7777).or(self.mode),
            user_id: changes.user_id.or(self.user_id),
            group_id: changes.group_id.or(self.group_id),
            access_time: changes.access_time.map(resolve_time).or(self.access_time),
            modification_time: changes.modification_time.map(resolve_time).or(self.modification_time),
            change_time,
        }
    }
}
