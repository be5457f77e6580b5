//! Hooks for the simulator. Without the `simulation` feature they compile to nothing.

use std::sync::OnceLock;

/// A protocol rule that the simulator can disable, to show that its checks detect the resulting violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Safeguard {
    /// A server refuses a request with an old epoch.
    EpochCheck,
    /// An allocation is granted only once the members of its groups withhold its space.
    AllocationCheck,
    /// A server keeps other writes out of the space that it withholds, also after its restart.
    WithheldSpace,
    /// A commit releases the reserved space that its writes occupy.
    ReservationRelease,
    /// The span of a commit's scattered writes releases only the bytes that the storage servers have.
    ExactReservationRelease,
    /// While coded data reserves no copies, writes leave the space for the repair of two servers.
    RepairReserve,
    /// A server that is fuller than the others borrows from its repair reserve.
    ReserveLoan,
    /// While coded data reserves no copies, a write waits for the release of uncommitted fragments before it fails.
    GarbageBeforeNoSpace,
    /// While coded data reserves no copies, its age converts it only in a pool with ample space.
    ConversionRoom,
    /// While coded data reserves no copies, writes leave the space for the conversions of a drain.
    DrainReservation,
    /// A store that an empty one has replaced reserves no copies, because its fragments are rebuilt.
    RebuildWithoutCopies,
    /// A server reserves the copies of its coded data only if they fit.
    CopyReservationCheck,
    /// The move of intact fragments waits for a spare that is down.
    MoveWaitsForSpare,
    /// A degraded extent is rebuilt although an operator has requested its conversion.
    RebuildBeforeConversion,
    /// A write in flight moves each fragment whose holder drains or fails, and stays coded.
    HolderReplacement,
    /// A write without a spare moves the fragment of an unreachable holder to another failure domain, and stays coded.
    UnreachableHolderMove,
    /// Conversions that are not urgent wait while any server's backfill makes progress.
    BackfillBeforeConversion,
    /// Background work stops waiting for client writes that do not pause.
    YieldLimit,
    /// Reads and writes of normal priority wait for those of high priority.
    PriorityGate,
    /// A server refuses a request from an ended session.
    SessionFence,
    /// A coordinator stops the active configuration before it transfers the tail.
    Seal,
    /// A member confirms its configuration with the others before it answers a read.
    ReadConfirmation,
    /// A client adopts the epoch of the latest save before it uses a lease.
    LeaseEpoch,
    /// A write is saved only when all three members have synced it.
    ThirdSync,
    /// Two restarted members wait for the third, unless one of them stopped cleanly.
    ThirdLog,
    /// A read error at a server's start is no evidence that its directory is a copy.
    CopyEvidence,
    /// A copy of a crashed server's files does not count as its current disk.
    CopyDetection,
    /// `discard-lost-data` does not erase a member that is only suspected of having an old disk.
    SuspectedCopyRetention,
    /// A group continues without an awaited log only with a flag that names the possible loss.
    LogSkipConsent,
    /// A skipped member keeps the saved records that its group lacks until `discard-lost-data`.
    DivergedCopyRetention,
    /// A store verifies the payloads that the watermarks of its directories do not confirm.
    DirectoryWatermark,
    /// A store keeps its journal and its snapshot in two directories.
    IndexMirror,
    /// The payloads that a failed directory has not synced are written to another one before their commits count.
    PayloadRelocation,
    /// A store never writes to a sector that has a payload which may be saved.
    SectorPadding,
    /// A member of a service keeps a second copy of each database's header.
    HeaderCopy,
    /// A group applies each request ID at most once.
    Deduplication,
    /// A primary commits a coded write only if its holders are active, up, not restarted and in distinct domains.
    HolderCheck,
    /// A primary refuses a receipt that is older than its configuration.
    ReceiptEpoch,
    /// A primary refuses the commit of a request whose fragments it may have released.
    CommitFence,
    /// A client waits for a server that reports its queue, and opens no other connection to it.
    QueueReport,
    /// A large payload waits in its sender until the server's link has room for it.
    LinkScheduling,
    /// A server keeps sending heartbeats while the reply to one is late.
    PipelinedHeartbeats,
    /// The map leader waits longer for activations after each epoch that has left proposals open.
    ActivationBackoff,
    /// A server's saturation and delays postpone verdicts on it.
    LoadReport,
    /// A server that is saturated, or whose pings fail, pings further peers.
    FurtherPings,
    /// A client sends new fragments to spares instead of a holder that is far behind the others.
    SlowHolderRelief,
    /// A primary copies the descriptors of its gaps before it releases, converts or reports.
    PrimaryReadiness,
    /// A descriptor is live until the records that supersede it are durable.
    DurableLiveness,
    /// A descriptor that a lost record may supersede is not live.
    LostDescriptor,
    /// A primary catches up to an inventory's epoch before it answers.
    InventoryEpoch,
    /// A holder keeps a fragment that was put or renewed since it began the inventory.
    InventoryMark,
    /// A holder lists a corrupt fragment until it is released.
    CorruptFragmentListing,
    /// A conversion first pulls the extent's range from the gaps.
    ConversionPull,
    /// A conversion copies only the ranges in which its extent is the newest.
    ConversionSelection,
    /// An inventory releases no fragment that a rebuild has stored and not committed yet.
    RebuildPin,
    /// A rebuild names only a spare that is eligible, alone in its domain, and has not restarted since its receipt.
    SpareCheck,
    /// No rebuild replaces a holder whose drain has promised three copies.
    DrainConversion,
    /// A file with the policy `coded` keeps its fragments.
    CodedPolicy,
    /// A primary asks for a file's policy before it converts or moves the file's data.
    PolicyConfirmation,
    /// A fragment is unusable until its restarted holder has listed it.
    RestartedHolder,
    /// The map shows that a restarted holder has confirmed its fragments, so that a new primary does not ask again.
    ConfirmedHolder,
    /// A report has the epoch of the server table with which its group was scanned.
    ReportEpoch,
    /// A write waits for the release of fragments before it is refused for lack of space.
    ConversionBeforeNoSpace,
    /// The replicated write that replaces a coded one keeps its request ID.
    FallbackRequestId,
    /// A write is not encoded again when the width changes.
    SingleEncoding,
    /// A holder's refusal never fails a write.
    HolderRefusalFallback,
    /// A read that cannot decode an extent discards all bytes of its selection.
    WholeReadRetry,
    /// The repetition of such a read is confirmed, also under a lease.
    ConfirmedReadRetry,
    /// A client discards its cached descriptors whenever it discards the cached data of their range.
    DescriptorCacheScope,
    /// A client uses the data from an earlier lease only if the file's change time is the same.
    CachedVersion,
    /// A primary that lacks versions lets no search for data skip its group.
    CompleteHoleSearch,
    /// A former member is released only when three members are complete.
    ReleaseRule,
    /// The status counts the copies of data that was written before a group's last release.
    IdleGroupCopies,
    /// The status reports copies that share a failure domain.
    SharedDomainReport,
    /// `locate --damaged` lists the files of the groups that have no copy on a server that is up.
    DamagedGroupList,
    /// `ok-to-stop` fails if a group would become unavailable.
    StopAvailability,
    /// `ok-to-stop` fails while a server is catching up.
    StopAfterRecovery,
    /// The failure of a server ends the maintenance of all others.
    MaintenanceAbort,
    /// `remove --lost` keeps the last copy of any data.
    LastCopyCheck,
    /// The copies of a server that hangs or is cut off do not count.
    UnreachableCopies,
    /// A member that lacks only payloads stays a holder of its group's versions.
    PartialHolders,
    /// An empty map service serves only its creation, the storage servers' offers and its restore.
    EmptyMapFilter,
    /// A server reports the data that it cannot repair.
    UnrepairableReport,
    /// A dry run does not count a copy that its server already has.
    ExistingCopyForecast,
    /// A server is drained or forgotten only when no live descriptor names it.
    HolderRetirement,
    /// Only reports from the latest start of a drain or later can finish it.
    DrainReportEpoch,
    /// The health, `migration wait` and `ok-to-stop` count the degraded coded extents.
    DegradedExtentReport,
    /// They need each group's report from the last failure or restart or later.
    HealthReportEpoch,
    /// The health is not `ok` while a holder has a corrupt fragment.
    CorruptFragmentReport,
    /// With coded data, `ok-to-stop` approves servers of at most two failure domains.
    StopDomainLimit,
    /// The status and `locate --damaged` show the extents that have too few fragments.
    DamagedExtentReport,
    /// `remove --lost` keeps the fragments that an extent needs.
    LastFragmentCheck,
    /// A map restore requires new reports, for the health and for every drain.
    RestoreReportEpoch,
    /// A namespace restore is refused while the old members and a majority of their servers may be cut off together.
    RestoreFenceQuorum,
    /// A namespace restore finds the files whose fragments were deleted.
    RestoreFragmentCheck,
    /// `verify` reads every fragment, and recomputes the parity.
    FragmentVerification,
    /// The space of fragments counts as available, because conversion frees it.
    FragmentSpace,
    /// A write does not wait for fragments whose conversions lack space themselves.
    BlockedConversionReport,
    /// All copies of a write share one deadline for space.
    SharedSpaceDeadline,
    /// A member copies a group only if all of its missing bytes fit, and otherwise refuses it.
    BackfillReservation,
    /// A repair takes the write reserve only if the groups that are not listed yet would fit too.
    UnlistedGroupEstimate,
    /// The map service replaces a member that has refused a group.
    RefusedGroupReturn,
    /// A group refuses a write from before a truncation.
    TruncateGeneration,
    /// A client that has been told of a truncation starts no write of an older generation.
    WriteFence,
    /// The `Range` leases of waiting opens end when an `Exclusive` holder becomes `Uncached`.
    RangeRevocation,
    /// A client answers the recall of a claim only after it has saved its writes there.
    ClaimRecall,
    /// A client discards a grant that a recall may have overtaken.
    ClaimTicket,
    /// A recall voids only the grant of a request that was sent before it.
    ClaimTicketRenewal,
    /// A server grants no claim in a table that it has forgotten.
    ClaimTableIdentity,
    /// A file gets other grantors only after all sessions have saved their writes and dropped their claims.
    GrantorReplacement,
    /// A demand is granted only after the conflicting leases have been released.
    LeaseRecall,
    /// A client releases a lease only after all of its guards have been dropped.
    LeaseGuardWait,
    /// A write that extends a file checks its predecessor before it enters a later configuration.
    PredecessorCheck,
    /// A write that extends a file to the end of a stripe returns only when it is saved.
    StripeEndSave,
    /// A primary refuses an append if another call has seen a larger file since the append's size query.
    AppendToken,
    /// A change of a shared file's size holds the append lock, and fences the appends that are on their way.
    ResizeLock,
    /// A primary refuses a shared write after its deadline, until which the drop of its future blocks.
    WriteDeadline,
    /// A truncation whose future can be dropped holds the exclusive lease.
    DroppedTruncationLease,
    /// A restarted member of a service waits for missing members that may have the only current log.
    MemberWait,
    /// A leader notices without a new entry that its commits no longer need the witness.
    ExposureUpdate,
    /// A leader keeps the entries that follow a snapshot until its receiver has them.
    LogRetention,
    /// The shutdown record of a member of a service is invalid if another member has seen a later incarnation.
    MemberIncarnation,
    /// A save of a shared file waits until the other clients have updated their external caches.
    SaveAnnouncement,
    /// A save under a `Range` lease delays its commit only if a committed and announced size covers it.
    AnnouncedSizeCheck,
    /// The size query for an open asks the sessions that have had claims at earlier grantors.
    FormerClaimQuery,
    /// It also asks those with lower claims, if the highest ones are unused.
    LowerClaimQuery,
    /// The leader keeps the grantors of a widely shared file if it can reach the one that a client cannot.
    GrantorProbe,
    /// A session that blocks others is evicted if its renewals arrive, but none of its requests.
    StallEviction,
    /// A metadata leader continues the timeouts of the sessions that were silent under earlier leaders.
    InheritedSilence,
    /// A renewal is answered only after the end of its session's recorded silence is committed.
    SilenceEnd,
    /// The files for which a request waits are released and trimmed before the other files of evicted sessions.
    AwaitedFilesFirst,
    /// A save does not wait for a session that has known a size that covers it since its open.
    OpenedSize,
    /// The calls that drop a kernel's pages omit the pages of held reads.
    HeldReadExclusion,
    /// A truncation is answered during a recall, because the kernel writes no dirty page until then.
    TruncationDuringRecall,
    /// A direct change starts after the kernel's pages of its range are dropped.
    DropBeforeChange,
    /// A reply with attributes has the kernel's size, or the kernel discards it.
    UnchangedKernelSize,
    /// The kernel's size does not change until it shows the stamp of the last forced reply.
    ReplyStamp,
    /// The kernel's size rises before the reply to a growing `fallocate` or truncation, so that it clears no pages.
    RaiseBeforeGrowth,
    /// The last page and `SEEK_END` wait until the size of the page guard's fence is lowered.
    SizeFence,
    /// On a kernel whose invalidation does not wait for the writes of pages, a null read does.
    NullRead,
    /// Before feature version 4, another client's save waits until the watched pages are dropped.
    WatchRecall,
    /// Only the changed bytes of a watched page are written.
    PageComparison,
    /// A mutation waits until the read leases on its directories are returned or have expired.
    DirectoryRecall,
    /// The removal of a tree returns only after the leases on its directories have ended.
    DetachedTreeRecall,
    /// Requests find the directories of a detached tree deleted.
    DetachedTreeCheck,
    /// The sweep of a detached tree leaves the entries that its user may not remove.
    SweepPermissionCheck,
    /// Each change of a tree cancels the check of its checkpoint.
    CheckCancellation,
    /// The check of a checkpoint refuses a file whose writer was evicted, or has lost a write.
    LostWriteRecord,
    /// Requests cannot change a committed checkpoint.
    CheckpointSeal,
    /// A purge counts the files that were opened without a handle as used, and waits for their retention leases.
    DeferredOpenUse,
    /// A purge also measures ages in the service's elapsed time.
    ElapsedTimeAge,
    /// The credits of uncommitted writes count against the limits of a quota.
    HeldQuotaCredit,
    /// The servers withhold the unused part of a tree's reservation.
    TreeReservation,
    /// A client stops using its read leases on directories when they expire.
    DirectoryLeaseExpiry,
    /// A new metadata leader changes no directory until its predecessor's read leases have expired.
    LeaderGracePeriod,
    /// The metadata leader grants no lease on what a mutation in flight changes.
    MutationPin,
    /// A client does not use its lease on a directory during its own mutation of it.
    CacheSuspension,
    /// A client ignores a grant that can predate its own change.
    OutdatedGrantCheck,
    /// Callers share only a query that starts after their calls.
    SharedQueryStart,
    /// A file that leaves a directory is not deleted until the retention leases of that have ended.
    FileRetention,
    /// A client gets the handles of its open files before it confirms the recall of a directory.
    DeferredOpenRecall,
    /// A new metadata leader takes every file for an entry of a retained directory that it has not read.
    UnreadDirectoryWait,
}

/// The simulation's implementations of this crate's functions.
pub struct Hooks {
    /// See [`is_safeguard_enabled`].
    pub is_safeguard_enabled: fn(Safeguard) -> bool,
    /// See [`record_coverage`].
    pub record_coverage: fn(&'static str),
    /// See [`record_measurement`].
    pub record_measurement: fn(&'static str, u64),
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();

/// Sets the hooks of this process. Only the first call has an effect.
pub fn install_hooks(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
}

/// Returns `true`, except in a simulation that disables `safeguard`.
#[inline]
pub fn is_safeguard_enabled(safeguard: Safeguard) -> bool {
    !cfg!(feature = "simulation") || HOOKS.get().is_none_or(|hooks| (hooks.is_safeguard_enabled)(safeguard))
}

/// Counts, in a simulation, that the rare code path `name` was reached.
#[inline]
pub fn record_coverage(name: &'static str) {
    if cfg!(feature = "simulation")
        && let Some(hooks) = HOOKS.get()
    {
        (hooks.record_coverage)(name);
    }
}

/// Reports, in a simulation, a `value` of the quantity `name` for the simulator's checks.
#[inline]
pub fn record_measurement(name: &'static str, value: u64) {
    if cfg!(feature = "simulation")
        && let Some(hooks) = HOOKS.get()
    {
        (hooks.record_measurement)(name, value);
    }
}
