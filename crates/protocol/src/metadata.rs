//! Requests of clients and operators to the metadata service.
//!
//! Every method goes to the leader and is linearizable. The service does not check permissions: the kernel of each
//! mount does, from the attributes.
//!
//! # Retries
//!
//! Every request may be sent again, unchanged, after a timeout or a leader change. The leader holds a request for at
//! most [`MAX_WAIT`], and then answers [`MetadataError::Pending`]; the client sends the same request again at once.
//!
//! A [`Mutate`] takes effect exactly once. Each session has [`SLOT_COUNT`] slots, and the service stores the request ID
//! and the result of each slot's last request. The client takes its lowest free slot and a new, higher request ID, and
//! frees the slot only after a reply other than `Pending`.
//!
//! A change of names, attributes or sizes is a [`MutateBefore`]. If its caller has gone, the client stops renewing the
//! deadline, and sends a request without effect with the same slot and ID. The reply says which of the two was applied.
//!
//! # Sessions
//!
//! A client keeps one [`PollSession`] in flight at all times. Each reply extends the session's validity to `timeout`
//! after the moment at which the client first *sent* that request, on `CLOCK_BOOTTIME`. The client uses its leases only
//! while the session is valid. A new leader restarts all timeouts. Polls have a connection of their own. The arrival of
//! a mutation or a [`WithLeases`] also restarts the leader's timeout, but does not extend the validity.
//!
//! After the timeout the service refuses the session's requests, evicts it through the map service, and only then
//! releases its handles and locks. Every later grant has a `minimum_epoch` at which storage servers refuse the evicted
//! session; the receiver reaches that epoch before its next read or write.
//!
//! # Handles and leases
//!
//! Each open creates a handle, whose ID is the request ID of the open. A handle keeps its file alive after the last
//! unlink.
//!
//! A session has one [`Lease`] on an open file. Its first open can have a [`Grant`]; otherwise it is `Suspended`, and
//! sends `DemandLease` for each access that its lease does not allow. It answers [`Notification::RecallLease`] with
//! `ReleaseLease`. A session under a `Range` lease buffers the writes that lie in its [claims](crate::claims), and demands
//! another lease for any other access.
//!
//! Until the first demand on an open file, which needs feature version 4, each handle has a lease instead, and the client
//! uses the strongest. That demand recalls those leases.
//!
//! | Open | Lease | Condition |
//! |---|---|---|
//! | For writing | `Exclusive` | All handles belong to this session |
//! | For writing | `Range` | All handles are for writing, and none is `Uncached` |
//! | For reading | `Read` | No other session is `Exclusive`, and no handle for writing is `Uncached` or `Range` |
//! | Any other | `Uncached` | |
//!
//! Another session's handle recalls an `Exclusive` lease. An `Uncached` handle for writing recalls every `Read` lease,
//! in its own session too. The open returns when those are gone, so concurrent opens share one recall. A client must
//! therefore be able to answer a [`Notification::Recall`] while one of its own opens of that file is in flight.
//!
//! A `Range` handle recalls `Exclusive` leases, and an `Uncached` one also recalls `Range` leases. For an access without
//! a claim, a session returns the lease, which recalls all others, and then waits for them with `UpgradeLease`.
//!
//! # Size and times
//!
//! A writer sends a [`SizeCommit`] once its writes are saved: at `fsync`, at `close`, and when it returns a lease.
//! Under a `Range` lease, an `fsync` may delay it if the result of an [`AnnounceSave`] covers the writes.
//! Except in directory listings, the service returns current [`Attributes`]. It asks another session's `Exclusive`
//! holder or the sessions that have had claims with [`Notification::QuerySize`], and the storage servers about `Uncached`
//! writers. A client that is itself `Exclusive` merges its own uncommitted state into them.
//!
//! Writes under a lease are sent concurrently, so a later one can be stored although an earlier one is lost. After such
//! a loss, or the writer's eviction, the service *trims* the file: it truncates it at the committed size.
//!
//! All times come from the service's clock. A client estimates that clock as the latest `service_time` or `change_time`
//! that it has received plus the `CLOCK_BOOTTIME` since, and timestamps each write with the estimate. The modification
//! time is the timestamp of the last write, so it is the same before and after `close`, and on every client. Its order
//! with a time that a client sets does not depend on the estimates: see [`Notification::ExchangeTimestamps`].
//!
//! # Appends
//!
//! Under an `Exclusive` lease the client knows the size. Otherwise it gets the attributes, and sends a conditional write
//! at their size. An append of several pieces needs the `Exclusive` lease. Before feature version 4, a client instead
//! either holds the [`LockKind::Append`] lock, or sends [`GetAppendStatus`] between the two.

mod access_times;
mod acl;
mod administration;
mod allocation;
mod attributes;
mod checkpoints;
mod directory_leases;
mod error;
mod invalidation;
mod leases;
mod links;
mod load;
mod locks;
mod mutation;
mod policies;
mod purge;
mod query;
mod quotas;
mod ranges;
mod session;
mod trees;
mod user;

use std::time::Duration;

pub use access_times::*;
pub use acl::*;
pub use administration::*;
pub use allocation::*;
pub use attributes::*;
pub use checkpoints::*;
pub use directory_leases::*;
pub use error::MetadataError;
pub use invalidation::*;
pub use leases::*;
pub use links::*;
pub use load::*;
pub use locks::*;
pub use mutation::*;
pub use policies::*;
pub use purge::*;
pub use query::*;
pub use quotas::*;
pub use ranges::*;
pub use session::*;
pub use trees::*;
pub use user::*;

use crate::LeaderResponse;

/// The response of a metadata method.
pub type MetadataResponse<T> = LeaderResponse<Result<T, MetadataError>>;

/// The response to a [`WithLeases`]. The lookup of a missing name can get leases too.
pub type LeasedResponse<T> = MetadataResponse<(Result<T, MetadataError>, LeaseGrant)>;

crate::define_methods! {
    500, Client: OpenSession => MetadataResponse<SessionGrant>;
    501, Client: PollSession => MetadataResponse<SessionRenewal>;
    502, Client: CloseSession => MetadataResponse<()>;
    503, Client: ReportSize => MetadataResponse<()>;
    504, Client: ClaimRanges => MetadataResponse<Option<RangeGrant>>;
    508, Client: CheckFollowers => MetadataResponse<bool>;
    510, Client: Mutate => MetadataResponse<Outcome>;
    511, Client: MutateBefore => MetadataResponse<Outcome>;
    512, Client: MutateBatch => MetadataResponse<Vec<Result<Outcome, MetadataError>>>;
    513, Client: WithLeases<LookupBatch> => LeasedResponse<Vec<Result<Attributes, MetadataError>>>;
    515, Client: RecordAccesses => MetadataResponse<()>;
    520, Client: Lookup => MetadataResponse<Attributes>;
    521, Client: ResolvePath => MetadataResponse<ResolvedPath>;
    522, Client: GetAttributes => MetadataResponse<Attributes>;
    523, Client: ReadDirectory => MetadataResponse<DirectoryPage>;
    524, Client: ReadLink => MetadataResponse<Vec<u8>>;
    525, Client: GetExtendedAttribute => MetadataResponse<Vec<u8>>;
    526, Client: ListExtendedAttributes => MetadataResponse<Vec<Name>>;
    527, Client: GetStatistics => MetadataResponse<Statistics>;
    528, Client: LookupPath => MetadataResponse<Vec<Option<Attributes>>>;
    529, Client: GetAcls => MetadataResponse<InodeAcls>;
    530, Client: FindConflictingLock => MetadataResponse<Option<HeldLock>>;
    531, Client: WaitForLock => MetadataResponse<LockStatus>;
    532, Client: GetAppendStatus => MetadataResponse<AppendStatus>;
    539, Client: WaitForUnlocks => MetadataResponse<()>;
    545, Client: ReportLinks => MetadataResponse<()>;
    546, Administrator: GetConnectivity => MetadataResponse<Connectivity>;
    547, Client: LookupPromptly => MetadataResponse<PromptAttributes>;
    548, Client: CheckLinks => MetadataResponse<Vec<bool>>;
    550, Administrator: ListClients => MetadataResponse<Vec<ClientStatus>>;
    551, Administrator: EvictClient => MetadataResponse<()>;
    552, Administrator: ListFiles => MetadataResponse<FilePage>;
    553, Administrator: ReadBackup => MetadataResponse<BackupPart>;
    554, Administrator: RestoreBackup => MetadataResponse<bool>;
    555, Administrator: ReleaseUnreferencedData => MetadataResponse<()>;
    556, Administrator: AdjustRestoredFiles => MetadataResponse<Name>;
    557, Administrator: PrepareDataLoss => MetadataResponse<epochfs_map::ExistingFiles>;
    590, Administrator: WriteRestoreReport => MetadataResponse<()>;
    591, Administrator: ReadRestoreReport => MetadataResponse<Option<RestoreReportPage>>;
    592, Administrator: RestoreEmptyNamespace => MetadataResponse<()>;
    593, Administrator: CheckNamespace => MetadataResponse<()>;
    575, Administrator: RaiseMetadataVersion => MetadataResponse<()>;
    560, Client: AnnounceChanges => MetadataResponse<()>;
    561, Client: WatchFile => MetadataResponse<StableSize>;
    562, Client: ConfirmInvalidation => MetadataResponse<()>;
    563, Client: AnnounceLateGrowth => MetadataResponse<()>;
    564, Client: AnnounceSave => MetadataResponse<Option<StableSize>>;
    580, Client: WithLeases<Lookup> => LeasedResponse<Attributes>;
    581, Client: WithLeases<LookupPromptly> => LeasedResponse<PromptAttributes>;
    582, Client: WithLeases<LookupPath> => LeasedResponse<Vec<Option<Attributes>>>;
    583, Client: WithLeases<GetAttributes> => LeasedResponse<Attributes>;
    584, Client: WithLeases<ReadDirectory> => LeasedResponse<DirectoryPage>;
    585, Client: ConfirmRecalls => MetadataResponse<()>;
    670, Client: CheckTreeRemoval => MetadataResponse<TreeCheck>;
    671, Client: RecallDetachedTrees => MetadataResponse<()>;
    672, Administrator: GetRemovalBacklog => MetadataResponse<RemovalBacklog>;
    673, Client: GetPolicy => MetadataResponse<EffectivePolicy>;
    680, Client: IsImmutable => MetadataResponse<bool>;
    674, Server: GetRedundancies => LeaderResponse<Redundancies>;
}

/// Longest time for which the leader holds a request that waits for an event.
pub const MAX_WAIT: Duration = Duration::from_secs(2);

/// Longest time after a renewal for which a client uses its leases. An operator's eviction has to wait for this long.
pub const MAX_LEASE_TIME: Duration = Duration::from_secs(20);

/// Timeout for one attempt of any metadata method.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

/// Number of mutations that a session may have in flight.
pub const SLOT_COUNT: u16 = 1024;

/// Number of inode IDs in one reservation.
pub const RESERVED_ID_COUNT: u64 = 4096;

/// Upper limit of the name of a directory entry or an extended attribute.
pub const MAX_NAME_BYTES: usize = 255;

/// Upper limit of a symbolic link's target.
pub const MAX_LINK_TARGET_BYTES: usize = 4095;

/// Upper limit of one extended attribute's value.
pub const MAX_EXTENDED_ATTRIBUTE_BYTES: usize = 64 * 1024;

/// Upper limit of the entries in one [`DirectoryPage`] or [`FilePage`].
pub const MAX_PAGE_ENTRY_COUNT: u32 = 1024;
