//! Requests that change nothing.

use epochfs_types::SessionId;
use serde::{Deserialize, Serialize};

use super::{Attributes, EntryName, InodeId, Name};
use crate::map::Capacity;

/// Returns the attributes of a directory entry. `.` and `..` are valid names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// The caller, which is never asked for a size. `None` for operators.
    pub session_id: Option<SessionId>,
    /// The directory.
    pub parent_id: InodeId,
    /// The entry.
    pub name: Name,
    /// See [`GetAttributes::needs_only_size`]. Only a [`LookupPromptly`] uses it.
    #[serde(with = "epochfs_types::since_v5")]
    pub needs_only_size: bool,
}

/// Like [`Lookup`], but waits only briefly for the size of a file that has writers. A mount's kernel locks the directory
/// during a lookup, so waiting for a dead writer would block all changes of that directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupPromptly(pub Lookup);

/// The reply to a [`LookupPromptly`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PromptAttributes {
    /// The result of a [`Lookup`].
    Current(Attributes),
    /// The attributes without the writers' uncommitted changes. [`GetAttributes`] waits for those.
    Committed(Attributes),
}

impl PromptAttributes {
    /// Returns the attributes of either kind.
    pub fn get_attributes(self) -> Attributes {
        let (Self::Current(attributes) | Self::Committed(attributes)) = self;
        attributes
    }
}

/// Returns whether each of `entries` refers to `inode_id`, all in one state. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLinks {
    /// The inode.
    pub inode_id: InodeId,
    /// At most 2,048 entries.
    pub entries: Vec<EntryName>,
}

/// Looks up each of `names` in turn, and stops early at a symbolic link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolvePath {
    /// The caller, which is never asked for a size. `None` for operators.
    pub session_id: Option<SessionId>,
    /// The directory that contains the first name.
    pub start_id: InodeId,
    /// At most 2,048 path components.
    pub names: Vec<Name>,
}

/// Like [`ResolvePath`], but returns the result of each [`Lookup`], with `None` for a missing entry.
///
/// The results end after an entry that is not a directory, and before a file whose size would need a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupPath(pub ResolvePath);

/// Upper limit of the steps in a [`LookupBatch`].
pub const MAX_LOOKUP_STEP_COUNT: usize = 2048;

/// Returns the attributes that each step finds, all in one state. It needs feature version 4.
///
/// It waits for no other client. A step that finds a file whose size would need a query has the result `Pending`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupBatch(pub Vec<LookupStep>);

/// A part of a [`LookupBatch`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LookupStep {
    /// An inode itself.
    Inode(InodeId),
    /// A name in a directory.
    Entry(InodeId, Name),
    /// A name in the directory that the earlier step with this index has found.
    NextEntry(usize, Name),
}

/// The reply to a [`ResolvePath`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolvedPath {
    /// Number of names that were looked up.
    pub resolved_count: u32,
    /// The directory in which the last of them was looked up, or `start_id` if there is none.
    pub parent_id: InodeId,
    /// The inode that was reached.
    pub attributes: Attributes,
}

/// Returns an inode's attributes. It waits for a running truncation, so it also gets a writer its new generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAttributes {
    /// The caller, which is never asked for a size. `None` for operators.
    pub session_id: Option<SessionId>,
    /// The inode.
    pub inode_id: InodeId,
    /// Whether the times and the allocated bytes may omit uncommitted writes under claims, as for an open. The service
    /// then asks only the sessions whose claims can determine the size.
    #[serde(with = "epochfs_types::since_v5")]
    pub needs_only_size: bool,
}

/// Returns a directory's entries in cookie order, without `.` and `..`.
///
/// An entry keeps its cookie for as long as it exists, so a listing returns each such entry exactly once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDirectory {
    /// The directory.
    pub inode_id: InodeId,
    /// Returns entries with higher cookies. Cookies are from 3 to `i64::MAX`, so 0, 1 and 2 start a listing.
    pub after_cookie: u64,
    /// Clamped to the range from 1 to `MAX_PAGE_ENTRY_COUNT`.
    pub max_entry_count: u32,
}

/// The reply to a [`ReadDirectory`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// The inode of `..`.
    pub parent_id: InodeId,
    /// The entries.
    pub entries: Vec<DirectoryEntry>,
    /// Whether no entry follows these.
    pub is_last: bool,
}

/// One entry of a [`DirectoryPage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// The position after this entry.
    pub cookie: u64,
    /// The name.
    pub name: Name,
    /// The committed attributes.
    pub attributes: Attributes,
}

/// Returns a symbolic link's target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLink {
    /// The link.
    pub inode_id: InodeId,
}

/// Returns an extended attribute's value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetExtendedAttribute {
    /// The inode.
    pub inode_id: InodeId,
    /// The attribute, with its namespace prefix.
    pub name: Name,
}

/// Returns the names of an inode's extended attributes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListExtendedAttributes {
    /// The inode.
    pub inode_id: InodeId,
}

/// Returns the figures for `statfs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatistics;

/// The reply to a [`GetStatistics`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// The pool's capacity, about a second old.
    pub capacity: Capacity,
    /// Number of inodes.
    pub inode_count: u64,
    /// Number of inodes at which creation fails.
    pub max_inode_count: u64,
    /// Stripe size of new files.
    pub stripe_size_bytes: u32,
    /// Whether any directory has a quota.
    #[serde(with = "epochfs_types::since_v4")]
    pub has_quotas: bool,
}

/// Returns the current [`Attributes::is_immutable`]. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsImmutable {
    /// The inode.
    pub inode_id: InodeId,
    /// Whether only the flag counts, and not a committed checkpoint.
    #[serde(with = "epochfs_types::since_v5")]
    pub ignores_seal: bool,
}
