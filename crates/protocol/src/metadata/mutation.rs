//! Requests that change the namespace, handles or locks.

use std::time::Duration;

use epochfs_types::{Epoch, RequestId, SessionId};
use serde::{Deserialize, Serialize};

use super::{
    AclChange, Attributes, DemandResult, FileType, Grant, InodeId, Lease, LeaseDemand, Lock, LockStatus, Name,
    NewPermissions, Removal, SizeCommit, Timestamp, User,
};

/// Number of slots. Those beyond [`super::SLOT_COUNT`] replace the slots of requests that wait.
///
/// It is half of the unanswered requests that a connection can have.
pub const EXTENDED_SLOT_COUNT: u16 = 8192;

/// Applies `operation` exactly once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutate {
    /// The caller.
    pub session_id: SessionId,
    /// A slot below [`EXTENDED_SLOT_COUNT`] that no other request of the session is using.
    pub slot: u16,
    /// Unique in the session, and higher than the ID of the slot's previous request.
    pub request_id: RequestId,
    /// What to do.
    pub operation: Operation,
}

/// A [`Mutate`] that the leader proposes only before `deadline`, and otherwise answers with `Expired`. It needs feature
/// version 3.
///
/// After the deadline, the mutation is either ordered before every request that any client sends, or has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MutateBefore {
    /// The mutation.
    pub request: Mutate,
    /// It has passed for the leader of every other term.
    pub deadline: LeaderTime,
}

/// Upper limit of the mutations in a [`MutateBatch`].
pub const MAX_BATCH_MUTATION_COUNT: usize = 256;

/// Independent mutations, each with the deadline of a [`MutateBefore`] or with none. It needs feature version 4.
///
/// The leader holds a batch only for its commit. A mutation that must wait for anything else gets `Pending`, and the
/// client repeats it by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MutateBatch(pub Vec<(Mutate, Option<LeaderTime>)>);

/// A moment on the clock of one leader. No leader has the default term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTime {
    /// The leader's term.
    pub term: u64,
    /// Its `CLOCK_BOOTTIME`.
    pub boot_time: Duration,
}

/// A mutation. Each variant names its [`Outcome`], unless that is `Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates an inode. Returns `Attributes`.
    Create {
        /// The new entry.
        entry: EntryName,
        /// The type.
        node: NewNode,
        /// Owner and mode.
        permissions: NewPermissions,
    },
    /// Opens a regular file by name, and creates it if requested. Returns `Opened`.
    ///
    /// From feature version 4, an open for writing fails with `LeaseHeld` if another session can have the file open
    /// without a handle, through another name. The client then sends `Open`.
    OpenEntry {
        /// The entry.
        entry: EntryName,
        /// `O_CREAT`, with the owner and mode of a new file.
        create: Option<NewPermissions>,
        /// `O_EXCL`.
        is_exclusive: bool,
        /// The access mode.
        access: Access,
    },
    /// Creates and opens a regular file whose ID the caller has reserved. It fails if the name exists. Returns `Opened`.
    CreateReserved {
        /// The new entry.
        entry: EntryName,
        /// An ID from `ReserveInodeIds` that no other request has used.
        inode_id: InodeId,
        /// Owner and mode.
        permissions: NewPermissions,
        /// The access mode.
        access: Access,
    },
    /// Issues [`super::RESERVED_ID_COUNT`] consecutive IDs for `CreateReserved`. Returns `ReservedIds`.
    ReserveInodeIds,
    /// Opens a regular file. Returns `Opened`.
    Open {
        /// The file.
        inode_id: InodeId,
        /// The access mode.
        access: Access,
    },
    /// Commits saved writes. It needs a handle for writing.
    Commit {
        /// The file.
        inode_id: InodeId,
        /// The writes.
        commit: SizeCommit,
    },
    /// Commits the size below a lost write, and trims the file. It needs an `Exclusive` or `Range` handle.
    ///
    /// The client has no write in flight, and buffers none for the same `Contents` again. An `Exclusive` holder gets
    /// the new contents with the reply. Otherwise all `Range` leases are recalled first, so that the trim keeps what
    /// the other sessions have written. Returns `Attributes`.
    DiscardWrites {
        /// The file.
        inode_id: InodeId,
        /// The uncommitted writes. Its `end_offset` is at most the offset of the first lost byte.
        commit: SizeCommit,
    },
    /// Commits, and closes a handle. Before its last `Exclusive` or writing handle closes, a client saves all writes.
    ///
    /// From feature version 4, one without a commit leaves its slot unchanged, and succeeds if the handle is closed.
    Close {
        /// The file.
        inode_id: InodeId,
        /// The handle.
        handle_id: RequestId,
        /// Uncommitted writes.
        commit: Option<SizeCommit>,
    },
    /// Commits, and makes a handle `Uncached`, or an `Exclusive` one `Range` if it can be. Returns `Lease`.
    ///
    /// The client has stopped using the lease, and has saved its writes.
    ReturnLease {
        /// The file.
        inode_id: InodeId,
        /// The handle.
        handle_id: RequestId,
        /// Uncommitted writes.
        commit: Option<SizeCommit>,
    },
    /// Gives an `Uncached` handle the lease that it would get if it were opened now. Returns `Opened`.
    ///
    /// It is never in flight together with a `ReturnLease` or `Close` of the same handle.
    UpgradeLease {
        /// The file.
        inode_id: InodeId,
        /// The handle.
        handle_id: RequestId,
    },
    /// Sets a file's size. It needs a handle for writing, so `truncate` by path opens the file. Returns `Attributes`.
    ///
    /// The client first waits until its writes are saved, and starts no read or write until the reply. Keeping or
    /// growing the size changes no storage server, and an `Exclusive` holder may instead grow the file by a commit.
    /// Shrinking changes the file's `Contents`. A writer that a storage server then refuses with `StaleGeneration` gets
    /// the attributes and retries. It fails with `LeaseHeld` while a trim waits for the `Range` leases.
    Resize {
        /// The file.
        inode_id: InodeId,
        /// The new size.
        size: u64,
        /// Whether to keep a larger size, as `fallocate` does.
        is_grow_only: bool,
        /// Uncommitted writes, which are committed first.
        commit: Option<SizeCommit>,
    },
    /// Changes owner, mode, times or an ACL. Returns `Attributes`.
    ///
    /// A new modification time replaces that of every earlier write, and every later write replaces it. For that, the
    /// request waits for the other sessions that have the file open for writing.
    ///
    /// It fails with `LeaseHeld` while another session has the only handles and an `Exclusive` lease, because that one
    /// may have deferred changes.
    SetAttributes {
        /// The inode.
        inode_id: InodeId,
        /// The changes.
        changes: AttributeChanges,
        /// The timestamp of the client's last write, if it has the file open. The new change time is later.
        last_timestamp: Option<Timestamp>,
        /// The request fails with `NotPermitted` if the inode has another owner.
        #[serde(with = "epochfs_types::since_v3")]
        required_owner_id: Option<u32>,
        /// Applied after `changes`. The client first commits its deferred changes.
        #[serde(with = "epochfs_types::since_v4")]
        acl_change: Option<Box<AclChange>>,
    },
    /// Adds a hard link. Returns `Attributes`.
    Link {
        /// An inode that has a name and is not a directory.
        inode_id: InodeId,
        /// The new entry.
        entry: EntryName,
    },
    /// Removes an entry that is not a directory. The sticky bit applies if there is a user. Returns `Unlinked` from feature
    /// version 4.
    Unlink(EntryName, Option<User>),
    /// Removes an empty directory. The sticky bit applies if there is a user. The ID is like `replaced_id` of `Rename`.
    RemoveDirectory(EntryName, Option<User>, #[serde(with = "epochfs_types::since_v3")] Option<InodeId>),
    /// `renameat2`.
    Rename {
        /// The existing entry.
        source: EntryName,
        /// The new entry.
        target: EntryName,
        /// What to do if `target` exists.
        mode: RenameMode,
        /// The user to whom the sticky bit applies, and who must be able to write a directory that changes its parent.
        user: Option<User>,
        /// The directory that the caller takes for deleted afterwards. If it has another name, the request fails with
        /// `StaleInode`.
        #[serde(with = "epochfs_types::since_v3")]
        replaced_id: Option<InodeId>,
    },
    /// `setxattr`.
    SetExtendedAttribute {
        /// The inode.
        inode_id: InodeId,
        /// The attribute.
        name: Name,
        /// The value.
        value: Vec<u8>,
        /// `Some(false)` for `XATTR_CREATE`, `Some(true)` for `XATTR_REPLACE`.
        must_exist: Option<bool>,
    },
    /// `removexattr`.
    RemoveExtendedAttribute {
        /// The inode.
        inode_id: InodeId,
        /// The attribute.
        name: Name,
    },
    /// Acquires, converts or releases a lock. Returns `Lock`, with `Granted` or `Queued`.
    SetLock {
        /// The file.
        inode_id: InodeId,
        /// The request.
        lock: Lock,
        /// Whether a conflicting request is queued. Otherwise it fails with `WouldBlock`.
        is_blocking: bool,
    },
    /// Removes a `Queued` request. Returns `Lock`, with `Cancelled`, or with `Granted` if the owner already has the lock.
    CancelLock {
        /// The file.
        inode_id: InodeId,
        /// Request ID of the `SetLock`.
        lock_request_id: RequestId,
    },
    /// Gives the session a directory's removal lease. Only the logs of earlier releases have this operation and the next two.
    AcquireRemovalLease(InodeId),
    /// Applies removals in their order. The session has the removal leases of their directories.
    CommitRemovals(Vec<Removal>),
    /// Ends a removal lease. The removals in its directory are committed.
    ReturnRemovalLease(InodeId),
    /// Gives the session a retention lease of a directory, until it returns it or ends.
    AcquireRetentionLease(InodeId),
    /// Ends a retention lease, and names the files that were opened under it. With `None`, each file counts as used.
    ReturnRetentionLease(InodeId, #[serde(with = "epochfs_types::since_v5")] Option<Vec<InodeId>>),
    /// Commits, and makes the session and its handles `Suspended`. It needs feature version 4.
    ///
    /// The client has stopped using the lease, and has saved its writes. It is never in flight together with another
    /// `ReleaseLease` or a `DemandLease` of the same file.
    ReleaseLease {
        /// The file.
        inode_id: InodeId,
        /// Uncommitted writes.
        commit: Option<SizeCommit>,
    },
    /// Like `ReleaseLease` without a commit, and then waits in the file's queue for a new lease. Returns `Demanded`.
    DemandLease {
        /// The file.
        inode_id: InodeId,
        /// What the lease must allow.
        demand: LeaseDemand,
    },
    /// Reserves space. It needs feature version 4.
    Allocate(Box<super::Allocate>),
    /// Releases the reserved space of a range. It needs a handle for writing, and feature version 4.
    Deallocate {
        /// The file.
        inode_id: InodeId,
        /// The file offsets.
        range: std::ops::Range<u64>,
    },
    /// Detaches a directory with everything in it. The leader then empties it. It needs feature version 4.
    RemoveTree {
        /// The directory's entry.
        entry: EntryName,
        /// If the entry refers to another inode, the request fails with `StaleInode`.
        directory_id: InodeId,
        /// What this user could not remove with `rm -r` is returned to the namespace.
        user: Option<User>,
    },
    /// Changes the policy of a directory. It needs feature version 4.
    SetPolicy {
        /// The directory.
        directory_id: InodeId,
        /// The directory keeps the settings that it lacks.
        changes: super::Policy,
    },
    /// Sets or clears the flag of `chattr +i`. Returns `Attributes`. It needs feature version 4.
    SetImmutable {
        /// A regular file or a directory.
        inode_id: InodeId,
        /// With `true`, the request fails with `OpenForWriting` while the file has a handle for writing.
        is_immutable: bool,
    },
    /// Starts the check of a tree, unless one is running. It needs feature version 4, like the next two.
    BeginCheckpointCheck(InodeId),
    /// Records that the client has scanned the whole tree, or fails with `CheckCancelled`.
    PassCheckpointCheck {
        /// The root of the tree.
        directory_id: InodeId,
        /// The ID in the pages of the scan.
        check_id: u64,
        /// The user of the scan.
        user: Option<User>,
        /// Its result.
        summary: Box<super::CheckpointSummary>,
    },
    /// Seals a tree whose check has passed, points `latest` at it, and detaches older checkpoints. It has no effect on a
    /// committed one. The client then sends [`super::RecallDetachedTrees`].
    CommitCheckpoint {
        /// The directory's entry.
        entry: EntryName,
        /// If the entry refers to another inode, the request fails with `CheckCancelled`.
        directory_id: InodeId,
        /// The user of the check.
        user: Option<User>,
        /// Of the committed checkpoints in that directory which `user` may remove, this many stay.
        keep_count: Option<std::num::NonZeroU32>,
    },
    /// Gives the session a copy of another one's locks on a file that both have open. It needs feature version 4.
    ///
    /// The copies conflict with their originals, so the clients change no lock until they have closed one of the sessions.
    CopyLocks {
        /// The file.
        inode_id: InodeId,
        /// The session that has the locks. If it has ended, the request fails with `BadHandle`.
        source_id: SessionId,
    },
    /// Changes the quota of a directory. It needs feature version 4, like the next two.
    SetQuota {
        /// The directory.
        directory_id: InodeId,
        /// The changes.
        changes: Box<super::QuotaChanges>,
        /// Set by the leader: whether the servers withhold the space that the reservation adds.
        has_space: bool,
    },
    /// Adds to the session's credit in an account. Returns `Credit`.
    AcquireQuotaCredit(Box<super::CreditRequest>),
    /// Ends all credits of the session. The client has stopped spending them, and has committed the writes that used them.
    ReleaseQuotaCredits,
    /// Sets a rule of a directory. It needs feature version 4, like the next one.
    SetPurgeRule {
        /// The directory.
        directory_id: InodeId,
        /// `None` for root's rule. The request fails with `NotPermitted` if the directory has another owner.
        owner_id: Option<u32>,
        /// At least [`super::MIN_PURGE_PERIOD`], or `None` to turn the rule off.
        period: Option<Duration>,
    },
    /// Waits until the sessions have reported their reads, and removes unused files.
    PurgeFiles(Box<super::PurgeBatch>),
}

impl Operation {
    /// Returns the file and the handle, if the operation only closes that handle. No caller on a mount waits for it.
    pub fn get_released_handle(&self) -> Option<(InodeId, RequestId)> {
        if let Self::Close { inode_id, handle_id, commit: None } = *self { Some((inode_id, handle_id)) } else { None }
    }
}

/// The result of an [`Operation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The operation returns no value.
    Done,
    /// The inode's attributes, from the operation or later.
    Attributes(Attributes),
    /// A handle.
    Opened(Opened),
    /// The state of a lock request.
    Lock(LockStatus),
    /// The lease that a handle has now.
    Lease(Lease),
    /// The first of the reserved IDs.
    ReservedIds(InodeId),
    /// The lease that the session has now.
    Demanded(DemandResult),
    /// The directory's new modification time and change time.
    Unlinked(Timestamp),
    /// The bytes that were added to the credit.
    Credit(u64),
}

/// A handle and its lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The request ID of the open.
    pub handle_id: RequestId,
    /// The lease of the handle. It is `Suspended` if the file's leases belong to sessions.
    pub lease: Lease,
    /// The file's attributes, which have `contents`. Without a `Read` or `Exclusive` lease, the size is only a lower bound.
    pub attributes: Attributes,
    /// Whether the request created the file. Otherwise the kernel has not checked permissions for a FUSE `CREATE`.
    pub is_created: bool,
    /// Whether [`Access::Truncate`] was left undone because the file was open. The client then sends `Resize`.
    pub needs_truncation: bool,
    /// The client reaches this epoch before its next read or write.
    pub minimum_epoch: Epoch,
    /// Whether another session holds [`super::LockKind::SizeWatch`].
    #[serde(with = "epochfs_types::since_v3")]
    pub is_size_watched: bool,
    /// The session's lease, if this open has granted it.
    #[serde(with = "epochfs_types::since_v4")]
    pub grant: Option<Grant>,
}

impl Opened {
    /// Returns the lease that the open has granted to its handle or to the session.
    pub fn get_granted_lease(&self) -> Lease {
        self.grant.map_or(self.lease, |grant| grant.lease)
    }
}

/// The access mode of an open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// `O_RDONLY`.
    Read,
    /// `O_WRONLY` or `O_RDWR`.
    Write,
    /// Like `Write`, with `O_TRUNC`.
    Truncate,
}

/// A name in a directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryName {
    /// The directory.
    pub parent_id: InodeId,
    /// The name, which is not `.` or `..` and contains no `/` or NUL.
    pub name: Name,
}

/// The type of a new inode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewNode {
    /// An empty regular file.
    Regular,
    /// An empty directory.
    Directory,
    /// A symbolic link with this target.
    SymbolicLink(Vec<u8>),
    /// A FIFO, socket or device.
    Special {
        /// The type.
        file_type: FileType,
        /// `st_rdev`.
        device: u32,
    },
}

/// Owner and mode of a new inode. A setgid parent overrides the group, and passes that bit on to a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permissions {
    /// The low 12 bits of `st_mode`.
    pub mode: u16,
    /// Owner.
    pub user_id: u32,
    /// Group.
    pub group_id: u32,
}

/// The attributes to set. The change time is always set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    /// The low 12 bits of `st_mode`.
    pub mode: Option<u16>,
    /// Owner.
    pub user_id: Option<u32>,
    /// Group.
    pub group_id: Option<u32>,
    /// `st_atime`.
    pub access_time: Option<NewTime>,
    /// `st_mtime`.
    pub modification_time: Option<NewTime>,
}

impl AttributeChanges {
    /// Returns whether the file's writers must learn of the changes, because their next write replaces the modification
    /// time and clears the setuid and setgid bits.
    pub fn concerns_writers(self) -> bool {
        self.modification_time.is_some() || self.mode.is_some_and(|mode| mode & 0o6000 != 0)
    }
}

/// A time for `utimensat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewTime {
    /// The service's current time.
    Now,
    /// This time.
    At(Timestamp),
}

/// The flags of `renameat2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    /// Replaces the target.
    Replace,
    /// `RENAME_NOREPLACE`.
    NoReplace,
    /// `RENAME_EXCHANGE`.
    Exchange,
}
