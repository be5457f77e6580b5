//! The leases of open files, and the demands that move them.

use std::cmp::Ordering;

use epochfs_types::{Epoch, RequestId, SessionId};
use serde::{Deserialize, Serialize};

use super::{Attributes, Contents, InodeId};

/// What a client may do with a file's data. The order is `Suspended`, `Uncached`, `Range`, `Read`, `Exclusive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lease {
    /// It caches nothing. Each write has a `shared_write_time`, and returns when it is acknowledged.
    Uncached,
    /// Other sessions only write, and not within this session's claims, so writes within those may be buffered.
    Range,
    /// No session writes, so data and size may be cached.
    Read,
    /// No other session reads or writes, so writes may be buffered too.
    Exclusive,
    /// It neither reads nor writes, and has no uncommitted write. It needs feature version 4.
    Suspended,
}

impl Lease {
    fn get_rank(self) -> u8 {
        match self {
            Self::Suspended => 0,
            Self::Uncached => 1,
            Self::Range => 2,
            Self::Read => 3,
            Self::Exclusive => 4,
        }
    }

    /// Returns whether this lease allows what `demand` asks for.
    pub fn satisfies(self, demand: LeaseDemand) -> bool {
        use LeaseDemand::*;
        match self {
            Self::Suspended => false,
            Self::Uncached => matches!(demand, Read | Write | UnclaimedWrite),
            Self::Range => matches!(demand, Write | Growth),
            Self::Read => matches!(demand, Read | CachedRead),
            Self::Exclusive => true,
        }
    }
}

impl Ord for Lease {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_rank().cmp(&other.get_rank())
    }
}

impl PartialOrd for Lease {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The access for which a client needs a lease. The service selects one that [`Lease::satisfies`] it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseDemand {
    /// A read whose result need not stay valid.
    Read,
    /// A write, for which the client claims a range if it must.
    Write,
    /// A write without a claim, or both reads and writes.
    UnclaimedWrite,
    /// A larger size. No other session reads or appends meanwhile.
    Growth,
    /// A read whose result stays valid until the recall.
    CachedRead,
    /// Any access, while no other session has any.
    Exclusive,
    /// A lower size than these contents have. If another session shrinks them first, it is answered like `Growth`, so
    /// that clients which all set the same size need no handover each.
    Shrink(Contents),
}

/// Who else can have a file open during a lease. An open that exceeds it recalls the lease, and waits for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sharing {
    /// No other session. The holder announces nothing, and may defer changes of attributes.
    None,
    /// Sessions without a read-only handle. The holder announces its saves.
    Writers,
    /// Any session. The holder also announces unsaved growth.
    Any,
}

/// The lease of a session, which applies to all of its handles of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// It is not `Suspended`.
    pub lease: Lease,
    /// Who else can have the file open.
    pub sharing: Sharing,
    /// The open or `DemandLease` that it answers. A recall names this request.
    pub granted_by: RequestId,
}

/// The reply to a `DemandLease`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DemandResult {
    /// The request ID of the demand.
    pub demand_id: RequestId,
    /// `None` if the demand or its lease has ended with the session's last handle.
    pub grant: Option<Grant>,
    /// The file's attributes, which have `contents`. Without a `Read` or `Exclusive` lease, the size is a lower bound.
    pub attributes: Attributes,
    /// The client reaches this epoch before its next read or write.
    pub minimum_epoch: Epoch,
}

/// Returns whether the caller is the file's only writer, and the few other sessions with a lease have just answered.
///
/// It is a hint that a demand for the `Exclusive` lease would be granted soon. It needs feature version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckFollowers {
    /// The caller.
    pub session_id: SessionId,
    /// The file.
    pub inode_id: InodeId,
}
