//! Sessions, and the notifications that the service sends to them.

use std::time::Duration;

use epochfs_types::{Epoch, FeatureVersion, RequestId, SessionId};
use serde::{Deserialize, Serialize};

use super::{Growth, InodeId, LeaderTime, LockKind, RecallCursor, SizeCommit, StableSize, Timestamp};

/// Starts a session. The reply counts as its first renewal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSession {
    /// Random number. A retry has the same value, and gets the same session.
    pub nonce: u64,
    /// Tells operators which client this is, for example `host:mount_point`. At most 1,024 bytes.
    pub client_name: String,
}

/// A new session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionGrant {
    /// The session.
    pub session_id: SessionId,
    /// Time without a renewal after which the service evicts the session.
    pub timeout: Duration,
    /// The service's clock.
    pub service_time: Timestamp,
    /// The cluster's feature version.
    pub feature_version: FeatureVersion,
    /// The cursor for the first poll.
    pub cursor: NotificationCursor,
    /// The base of the first deadlines.
    pub leader_time: LeaderTime,
}

/// Renews a session. It returns when there are notifications after `cursor`, or after `MAX_WAIT`; never `Pending`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollSession {
    /// The session.
    pub session_id: SessionId,
    /// `cursor` of the previous reply, or the default.
    pub cursor: NotificationCursor,
    /// Whether the client's leases have run out, so that it needs the reply at once.
    pub is_urgent: bool,
    /// The highest feature version that the client supports.
    #[serde(serialize_with = "FeatureVersion::serialize_supported")]
    pub supported_version: FeatureVersion,
    /// The client's recent rates, for operators.
    pub rates: Option<TransferRates>,
    /// A mount's load by job and user, unless an earlier renewal has had the same report.
    #[serde(with = "epochfs_types::since_v4")]
    pub load_report: Option<super::LoadReport>,
}

/// The file data that a client has transferred in the last 1 to 3 s, without parity or copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferRates {
    /// Bytes that were saved.
    pub written_bytes_per_second: u64,
    /// Bytes that storage servers returned.
    pub read_bytes_per_second: u64,
}

/// Acknowledges the receipt of notifications.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotificationCursor {
    /// Random number of the leader that sent them.
    pub leader_id: u64,
    /// Number of notifications that this leader has sent to the session.
    pub sequence: u64,
}

/// The reply to a [`PollSession`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRenewal {
    /// The client handles these concurrently with its next poll. One can be repeated or out of date.
    pub notifications: Vec<Notification>,
    /// The cursor for the next poll.
    pub cursor: NotificationCursor,
    /// The service's clock.
    pub service_time: Timestamp,
    /// For how long the leader had held the request when it read its clock.
    pub wait_time: Duration,
    /// Epoch of the latest eviction or size commit.
    pub minimum_epoch: Epoch,
    /// The cluster's feature version.
    pub feature_version: FeatureVersion,
    /// The client's cache is valid for this much less than usual, so that it expires before any restore finishes.
    pub lease_reduction: Duration,
}

/// A request of the service to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notification {
    /// The client must send `ReturnLease` or `Close` for the handle.
    ///
    /// The recall can overtake the grant. If the request `granted_by` is still in flight, the client first processes
    /// its reply. If the handle is then closed or `Uncached`, it does nothing.
    Recall {
        /// The file.
        inode_id: InodeId,
        /// The handle.
        handle_id: RequestId,
        /// The open, `UpgradeLease` or `ReturnLease` that granted the lease.
        granted_by: RequestId,
    },
    /// The client must send [`ReportSize`], without waiting for its writes, also if it does not know the file.
    QuerySize {
        /// The file.
        inode_id: InodeId,
        /// Identifies the query.
        query_id: u64,
    },
    /// The client must keep the timestamps of later writes from being below `minimum_timestamp`, and then send
    /// [`ReportSize`].
    ExchangeTimestamps {
        /// The file.
        inode_id: InodeId,
        /// An open of the file. If it is still in flight, the client first processes its reply.
        handle_id: RequestId,
        /// The file's `minimum_write_timestamp`.
        minimum_timestamp: Timestamp,
        /// Identifies the query.
        query_id: u64,
    },
    /// The client must save the file's writes, drop its claims on it and its grantors, and then send [`ReportSize`].
    RecallRanges {
        /// The file.
        inode_id: InodeId,
        /// Identifies the recall.
        query_id: u64,
    },
    /// A hint that `UpgradeLease` or `DemandLease` would now replace an `Uncached` lease. The client may ignore it.
    LeaseAvailable {
        /// The file.
        inode_id: InodeId,
        /// The `Uncached` handle, or any handle of an `Uncached` session.
        handle_id: RequestId,
    },
    /// The file is being shrunk. The client must start no more writes of an older generation than that of `contents`,
    /// also after an open that is in flight. It then sends [`ReportSize`] with the highest end offset of its writes that
    /// are not acknowledged, without waiting for them.
    FenceWrites {
        /// The file.
        inode_id: InodeId,
        /// Its contents after the truncation.
        contents: super::Contents,
        /// Identifies the query.
        query_id: u64,
    },
    /// The client must update its external cache of the file, and then send [`super::ConfirmInvalidation`].
    Invalidate {
        /// The file.
        inode_id: InodeId,
        /// An open of the file. If it is still in flight, the client first processes its reply.
        handle_id: RequestId,
        /// It includes the committed size.
        size: StableSize,
        /// The latest growth that was announced.
        growth: Option<Growth>,
        /// Identifies the notification.
        query_id: u64,
        /// Whether another session holds [`super::LockKind::SizeWatch`].
        is_size_watched: bool,
        /// Whether the session watches the size, and `growth` can omit a write. See [`Growth::conflicts_with`].
        needs_size_query: bool,
    },
    /// The client must stop using its read lease on a directory, and then send [`super::ConfirmRecalls`].
    RecallDirectory {
        /// The directory.
        inode_id: InodeId,
        /// The position after this recall.
        cursor: RecallCursor,
    },
    /// Unused. It keeps the indexes of the later variants.
    RecallRemovalLease {
        /// The directory.
        inode_id: InodeId,
    },
    /// Like `QuerySize`. The client must first give up the attempts of its writes that are not acknowledged, because a
    /// lost server may have acknowledged one whose end offset the report omits.
    QuerySizeAfterLoss {
        /// The file.
        inode_id: InodeId,
        /// Identifies the query.
        query_id: u64,
    },
    /// The client must finish an unlock of this owner that is due, and then send [`ReportSize`].
    FinishUnlock {
        /// The file.
        inode_id: InodeId,
        /// The kind of the lock.
        kind: LockKind,
        /// The owner of the lock.
        owner: u64,
        /// Identifies the query.
        query_id: u64,
    },
    /// The client must record that its external cache may lack a returned write, and then send [`ReportSize`].
    LateGrowth {
        /// The file.
        inode_id: InodeId,
        /// The end of that write.
        growth: Growth,
        /// Identifies the notification.
        query_id: u64,
    },
    /// The client must send `ReleaseLease` or `DemandLease`, or close all of its handles of the file.
    ///
    /// If the request `granted_by` is still in flight, the client first processes its reply. It does nothing if it then
    /// has a [`super::Grant`] of another request.
    RecallLease {
        /// The file.
        inode_id: InodeId,
        /// The open or `DemandLease` that granted the lease.
        granted_by: RequestId,
    },
    /// The client must drop its claims in a range, save its writes there, and then send [`ReportSize`].
    RecallClaims {
        /// The file.
        inode_id: InodeId,
        /// The start of the range.
        offset: u64,
        /// The end of the range, and of its region.
        end_offset: u64,
        /// Identifies the recall.
        query_id: u64,
    },
    /// The client sends [`ReportSize`] only if it has recently neither read the file nor appended to it.
    ConfirmOnlyWriting {
        /// The file.
        inode_id: InodeId,
        /// Identifies the query.
        query_id: u64,
    },
    /// The client should send [`super::ReportWaits`].
    QueryWaits {
        /// The period, on the service's clock.
        period: (Timestamp, Timestamp),
        /// Identifies the query.
        query_id: u64,
    },
    /// The client must send `ReleaseQuotaCredits`, and then get the quota of each open file again before it writes there.
    RecallQuotaCredits,
    /// The client must report its reads so far, and its files that are open without a handle, and then send [`ReportSize`].
    ReportAccesses {
        /// Identifies the query.
        query_id: u64,
    },
}

/// Answers a [`Notification`] that has a `query_id`. It changes no stored state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSize {
    /// From the notification.
    pub query_id: u64,
    /// The effect of all returned writes whose commit has not been confirmed yet, or `None` if there are none.
    pub uncommitted: Option<SizeCommit>,
}

/// Ends a session, and releases its handles and locks. It also succeeds if the session has already ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseSession {
    /// The session.
    pub session_id: SessionId,
    /// Whether a write is unsaved or uncommitted. The service then evicts the session.
    pub has_unsaved_writes: bool,
}
