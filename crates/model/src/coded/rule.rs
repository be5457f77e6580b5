//! The rules that the safety of coded writes depends on.

/// A rule of `docs/developers/coded-writes.md`. Without any one of them, some walk reaches a violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A holder syncs a fragment before it returns the receipt.
    SyncBeforeReceipt,
    /// A request has one encoding.
    SingleEncoding,
    /// The replicated write that replaces a coded one keeps its request ID.
    SameRequestId,
    /// A holder's refusal never fails a write.
    HolderRefusalFallback,
    /// A client never releases the fragments that its last attempt did not name.
    NoClientRelease,
    /// A commit names each holder once.
    DistinctHolders,
    /// A commit names only active holders.
    HolderActive,
    /// A commit names only holders that are up.
    HolderUp,
    /// A commit has no receipt of an earlier incarnation.
    HolderIncarnation,
    /// A commit has no receipt from before the group's configuration.
    ReceiptEpoch,
    /// A primary refuses the commit of a request whose fragments it has released.
    CommitFence,
    /// A primary catches up to an inventory's epoch before it answers.
    InventoryEpoch,
    /// A holder keeps a fragment that was put since it began the inventory.
    InventoryMark,
    /// A holder ignores the answers to an earlier incarnation.
    AnswerIncarnation,
    /// A primary copies the descriptors of its gaps before it releases.
    ReadyForRelease,
    /// A primary copies the descriptors of its gaps before it reports.
    ReadyForReport,
    /// A descriptor in the tail is live.
    TailIsLive,
    /// Only durable records end a descriptor's liveness.
    DurableLiveness,
    /// A conversion first pulls the extent's range from the gaps.
    ConversionPull,
    /// A conversion selects its ranges when it appends the record.
    ConversionSelection,
    /// A rebuild first pulls the extent's range from the gaps.
    RebuildPull,
    /// A rebuild selects its ranges when it appends the record.
    RebuildSelection,
    /// A primary does not release a fragment that it is rebuilding on that holder.
    RebuildPin,
    /// A spare catches up to the primary's epoch before it stores a rebuilt fragment.
    RebuildEpoch,
    /// A rebuild names only an active spare.
    SpareActive,
    /// A rebuild names only a spare that is up.
    SpareUp,
    /// The spare has not restarted since its receipt.
    SpareIncarnation,
    /// The spare holds no other fragment of the extent.
    DistinctSpare,
    /// A rebuild keeps the incarnations of the other receipts.
    RetainedReceipts,
    /// A drain waits for a report that does not name the holder.
    HolderRetirement,
    /// That report is from the start of the drain or later.
    DrainReportEpoch,
    /// A drain that starts again gets a new epoch.
    LatestDrainEpoch,
    /// The health needs a report from the last failure or restart or later.
    HealthReportEpoch,
    /// A fragment is unusable until its restarted holder has listed it.
    RestartedHolder,
    /// Only an inventory of the holder's current incarnation confirms a fragment.
    InventoryIncarnation,
    /// The health is not `ok` while a holder has a corrupt fragment.
    CorruptFragmentReport,
    /// A holder keeps a corrupt fragment until it is released.
    CorruptFragmentListing,
    /// A read that cannot decode an extent discards all bytes of its selection.
    WholeReadRetry,
    /// The repetition of such a read is confirmed.
    ConfirmedReadRetry,
    /// A descriptor is cached only as long as its data could be.
    DescriptorCacheScope,
}
