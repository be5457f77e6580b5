//! Integer identifiers and counters, each with its own type.

use serde::{Deserialize, Serialize};

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier! {
    /// Random number that `epochfs init` assigns to a cluster.
    ClusterId(u64)
}
define_identifier! {
    /// Version of the part of the map that clients use. The empty map has epoch 0.
    Epoch(u64)
}
define_identifier! {
    /// Version of the whole map. Every epoch increment is also a revision increment.
    Revision(u64)
}
define_identifier! {
    /// Identifies one formatted store. It is never reused: a server with an empty disk gets a new one.
    ServerId(u32)
}
define_identifier! {
    /// Number of times that a storage server has registered. The first registration is 1.
    Incarnation(u64)
}
define_identifier! {
    /// Index of a placement group, below the map's group count.
    GroupIndex(u32)
}
define_identifier! {
    /// Identifies the contents of one file on the storage servers. It is never reused.
    DataId(u64)
}
define_identifier! {
    /// Number of times that the contents with one [`DataId`] were shrunk.
    Generation(u64)
}
define_identifier! {
    /// Identifies one client session. The metadata service assigns increasing values.
    SessionId(u64)
}
define_identifier! {
    /// Identifies a request within its session. A retry has the ID of the original request.
    RequestId(u64)
}

impl GroupIndex {
    /// Returns the index for use with a slice.
    pub fn to_usize(self) -> usize {
        self.0 as usize
    }
}

/// Identifies an entry of a service's log. A log that ends at or after a committed entry's position contains that entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the leader that has created the entry.
    pub term: u64,
    /// That leader's member ID.
    pub leader_id: u64,
    /// The entry's index.
    pub index: u64,
}
