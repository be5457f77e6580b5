//! The rules that the protocol's safety depends on.

/// A rule of the protocol. Without any one of them, some walk reaches a violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A primary refuses a queued request whose epoch is below that of the group's configuration.
    EpochCheck,
    /// A primary refuses the writes of an evicted session.
    EvictionCheck,
    /// A primary does not order a request that the group's table has.
    Deduplication,
    /// A primary refuses request IDs below the session's bound, which it keeps only in memory.
    SessionBound,
    /// A client never again sends the payload of an acknowledged write.
    AcknowledgedWithoutPayload,
    /// A primary refuses a write from before a truncation.
    TruncateGeneration,
    /// A write is saved only when all three members have synced it.
    ThirdSync,
    /// A member that has seen a proposal accepts no record and confirms no read.
    Seal,
    /// A restarted server does not serve in a configuration that names its earlier incarnation.
    IncarnationBinding,
    /// Restarted members compare their logs with every member that is not known to be lost or to have an old disk.
    ThirdLog,
    /// The candidate with the longest log coordinates.
    LongestLog,
    /// A server whose disk missed a configuration that became durable discards its copy.
    OldCopyDiscard,
    /// A proposed member syncs its staged tail before it replies.
    StagingSync,
    /// Only the current proposal is activated.
    CurrentProposal,
    /// A member replaces its deduplication entries and generation with the coordinator's.
    TableReplacement,
    /// A member that leaves discards its records above the next configuration's base version.
    FormerDiscard,
    /// An activation carries the completeness that each member reported with its staged tail.
    StagedCompleteness,
    /// The map service ignores a completeness report that names another configuration.
    ReportConfiguration,
    /// Only a durable record allows reclaiming, or not copying, what it supersedes.
    DurableReclamation,
    /// A former member is released only when all three members are complete.
    ReleaseRule,
    /// A drain finishes only when the server is not a former member either.
    DrainCompletion,
    /// A member confirms its configuration with the other members before it answers a read.
    ReadConfirmation,
    /// A confirmation makes the other members catch up to the reader's epoch.
    ConfirmationEpoch,
    /// A read returns a record only when all members have received it.
    ReadReplication,
    /// A server that answers alone returns a file with unsaved writes only from durable records, and not after a restart.
    DegradedSelection,
    /// After an eviction that follows the activation, only the primary returns such a file alone.
    DegradedEviction,
    /// A client that reads without confirmation has at least the epoch of every save of the file.
    LeaseEpoch,
    /// An incomplete member pulls its gaps before it answers a read.
    PullBeforeRead,
}

/// All rules, or all but one.
#[derive(Clone, Copy)]
pub struct Rules<R = Rule> {
    pub removed_rule: Option<R>,
}

impl<R> Default for Rules<R> {
    fn default() -> Self {
        Self { removed_rule: None }
    }
}

impl<R: PartialEq> Rules<R> {
    pub fn contains(self, rule: R) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns `None` if `rule` applies and `is_satisfied` is false, which disables the calling action.
    pub fn enforce_rule(self, rule: R, is_satisfied: bool) -> Option<()> {
        require_condition(is_satisfied || !self.contains(rule))
    }
}

/// Returns `None` unless `is_satisfied`, which disables the calling action.
pub(crate) fn require_condition(is_satisfied: bool) -> Option<()> {
    is_satisfied.then_some(())
}
