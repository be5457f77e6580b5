//! The events that the state machine takes, and the actions that it returns.

use std::ops::Range;
use std::time::Duration;

/// Identifies a [`Request`]. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Identifies a [`KernelCall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Identifies a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimerId(pub u64);

/// The thread of an application. It makes one system call at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallerId(pub u32);

/// The number of different stamps. One fits into the nanoseconds of a time.
pub const STAMP_COUNT: u64 = 1_000_000_000;

/// With this size, no read ends at the kernel's size without a request. An append still has room to send its request.
pub const FENCE_SIZE_BYTES: u64 = epochfs_types::MAX_FILE_SIZE_BYTES - (1 << 32);

/// A number below [`STAMP_COUNT`] in a reply's access time. The kernel shows it once it has adopted that reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(pub u64);

/// A lease under which the kernel may have pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageLease {
    /// For a file without a writable descriptor on this mount. No other mount changes it.
    Read,
    /// Any cached page can become dirty without a request. No other mount uses the file.
    Exclusive,
}

/// A change that does not pass through the kernel's pages. The kernel holds the inode lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// One request of a write call.
    Write,
    /// Like `Write`, but the bytes go to the end of the file. The range is the kernel's.
    Append,
    /// `fallocate` that keeps the data. Its range is empty, and lies at the new end.
    Allocation,
    /// `fallocate` that clears its range, or `copy_file_range`. After the reply, the kernel clears or discards that range
    /// in its pages.
    HolePunch,
    /// A new modification time, which must follow the writes of the earlier stores. Its range is ignored.
    ModificationTime,
}

/// Something that must wait for an [`Action::Admit`] or an [`Action::Refuse`].
///
/// A page read, a change and a truncation last until their [`Event::Finished`]. The others end at their admission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// A `READ` of whole pages into the cache. It gets [`Permit::ReadPages`].
    PageRead(Range<u64>),
    /// A direct change of a range. It gets [`Permit::Proceed`], and [`Event::ChangeApplied`] precedes its reply.
    Change(ChangeKind, Range<u64>),
    /// A `SETATTR` with a size. It gets [`Permit::Proceed`], and [`Permit::Reply`] after [`Event::TruncationApplied`],
    /// which ends it.
    Truncation,
    /// The `GETXATTR` that precedes a truncation. It waits for a recall, which a series of truncations could delay.
    ///
    /// The same request precedes `fallocate` and `chown`, under the inode lock.
    TruncationNotice,
    /// Waits until a lease that is to be released has been.
    LeaseEnd,
    /// The reply to an `OPEN` or a `CREATE`. The client library has opened the file.
    Open {
        /// Whether the descriptor permits a writable mapping.
        is_writable: bool,
    },
    /// A `RELEASE`, before the client library closes the file.
    Close {
        /// The value of the [`Request::Open`].
        is_writable: bool,
    },
    /// The reply to an application's `GETATTR` or `LOOKUP`. It gets [`Permit::Reply`].
    Attributes {
        /// The result of the query.
        size: u64,
        /// Whether the call is `SEEK_END`, which returns the kernel's size instead of the reply's.
        is_seek: bool,
    },
    /// The reply to a `LINK`, to a `SETATTR` without a size, or to a `CREATE` of an inode that the kernel has. The kernel
    /// adopts it however late. It gets [`Permit::Reply`].
    ForcedReply {
        /// False for a `CREATE`.
        holds_inode_lock: bool,
    },
    /// The `GETATTR` of a [`KernelCall::Refresh`]. It gets [`Permit::Reply`] at once.
    OwnAttributes,
    /// Gives the kernel the file's size, for another mount's announcement. It waits for no lease.
    SizeUpdate,
    /// Waits until the kernel has at least this size. A running change sends it if its reply raises the size to that,
    /// because Linux 7.3 otherwise clears the pages beyond its former size, also those with other mounts' data.
    Growth(u64),
    /// Waits until the kernel no longer has [`FENCE_SIZE_BYTES`]. Its caller holds the inode lock.
    FenceRemoval,
}

/// What an admitted request may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// The request continues.
    Proceed,
    /// The reply has the file's bytes below `size_limit`.
    ReadPages {
        /// At most the file's size.
        size_limit: u64,
    },
    /// The reply must be sent.
    Reply(ReplyPlan),
}

/// The parts of a reply with attributes that the state machine chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyPlan {
    /// The reply's size.
    pub size: u64,
    /// Replaces the reply's access time.
    pub stamp: Option<Stamp>,
    /// Whether the driver must invalidate the attributes first, so that only the caller sees the reply.
    pub is_discarded: bool,
}

/// The reason why a request fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// See [`Event::LeaseRefused`].
    LeaseUnavailable,
    /// The kernel's size is too high, and the calls that would lower it have failed.
    KernelUnreachable,
}

/// A call of the mount to its own kernel. Each runs on its own thread, and ends with an [`Event::CallFinished`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KernelCall {
    /// Writes and drops the pages of a range. It waits for their locks.
    Invalidate(Range<u64>),
    /// A direct read of a range into a null buffer, which waits for the writes of its pages. It can need the inode lock.
    NullRead(Range<u64>),
    /// Invalidates the attributes, and raises the size with a null store. It is finished once the size has risen, even
    /// if the store still waits for a page. It fails if the kernel has no such inode.
    RaiseSize(u64),
    /// Invalidates the attributes, and returns [`CallResult::Size`] without a request.
    ReadSize,
    /// Returns [`CallResult::Stamp`] without a request.
    ReadStamp,
    /// A `statx` that sends a [`Request::OwnAttributes`]. After it has returned, it continues as `ReadStamp`.
    Refresh,
    /// Takes and releases the inode lock, and returns [`CallResult::CallerReturned`].
    Barrier,
}

/// The result of a [`KernelCall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallResult {
    /// The call has had its effect.
    Done,
    /// The kernel's size.
    Size(u64),
    /// The stamp in the kernel's attributes.
    Stamp(Option<Stamp>),
    /// The system call that had the last reply when the call started has returned.
    CallerReturned,
    /// The mount cannot reach the kernel's inode.
    Failed,
}

/// An input of the state machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A request has arrived.
    Requested {
        /// Unique among the requests of this inode.
        id: RequestId,
        /// Its kind.
        request: Request,
        /// Its thread, if that is known.
        caller: Option<CallerId>,
    },
    /// A request with attributes or a truncation may not wait any longer, because its caller holds a lock that a kernel
    /// call can need. No page and no rise of the size is permitted because of this.
    Expired(RequestId),
    /// A change has succeeded. It ends the request, like [`Event::Finished`].
    ChangeApplied {
        /// The change.
        id: RequestId,
        /// The size to which the reply raises the kernel's, or 0.
        end_offset: u64,
        /// False if the caller is being killed, so that it may get an error instead.
        is_delivered: bool,
    },
    /// A truncation has taken effect, and needs no lease any more. Pages can be read while it waits for other mounts.
    AnnouncementStarted(RequestId),
    /// A truncation has succeeded, and waits for its reply.
    TruncationApplied(RequestId),
    /// A page read has its reply, or any request has failed or is withdrawn. An unknown ID is ignored.
    Finished(RequestId),
    /// Another request has arrived for which the kernel holds the inode lock, other than a write.
    InodeLocked,
    /// A request of another system call has arrived from this thread. Page reads and writes do not count.
    CallerSeen(CallerId),
    /// The client library's size of the file. It is exact under a lease. The driver reports it before each other event.
    SizeLearned(u64),
    /// The lease of the last [`Action::DemandLease`] is held.
    LeaseGranted,
    /// Like `LeaseGranted`, but other mounts can still use the file, and their saves wait for the recall.
    WatchGranted,
    /// That demand has failed, because the session has ended. The held reads fail.
    LeaseRefused,
    /// Another client waits for the lease.
    LeaseRecalled,
    /// From now on, the page guard can raise the kernel's size to [`FENCE_SIZE_BYTES`], because the session can end.
    FenceStarted,
    /// The guard has finished and the session is renewed, so that size may be lowered.
    FenceEnded,
    /// An admitted page read has its data. If it is short and [`crate::InodeCache::is_fenced`], it must be requested again.
    PagesFetched(RequestId),
    /// A kernel call has ended.
    CallFinished(CallId, CallResult),
    /// A timer has expired.
    TimerExpired(TimerId),
}

/// An output of the state machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Lets a request continue.
    Admit(RequestId, Permit),
    /// Fails a request, which ends it.
    Refuse(RequestId, Refusal),
    /// Starts a kernel call. The state machine can abandon it, and then ignores its result.
    StartCall {
        /// The ID for its [`Event::CallFinished`].
        id: CallId,
        /// Its kind.
        call: KernelCall,
        /// The thread that had the last reply, if the call is to confirm that reply.
        caller: Option<CallerId>,
    },
    /// Asks for a lease. No other demand is outstanding, and no lease is held.
    DemandLease(PageLease),
    /// Withdraws the outstanding demand. No event may follow from it.
    WithdrawDemand,
    /// The kernel has no pages, so the client library may return the lease.
    ReleaseLease,
    /// Starts a timer.
    StartTimer(TimerId, Duration),
}
