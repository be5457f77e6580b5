//! Settings of one member.

use std::time::Duration;

use epochfs_types::BLOCK_SIZE_BYTES;

use crate::Error;

const MIN_SESSION_TIMEOUT: Duration = Duration::from_secs(1);

/// Settings of one member of the metadata service. Except for `raft`, all members should have the same.
#[derive(Clone, Debug)]
pub struct Options {
    /// The member's identity and its peers.
    pub raft: epochfs_raft::Options,
    /// Addresses of the map service.
    pub map_addresses: Vec<String>,
    /// Stripe size of new files: a positive multiple of the block size.
    pub stripe_size_bytes: u32,
    /// Time without a renewal after which a new session is evicted.
    pub session_timeout: Duration,
    /// Number of inodes at which creation fails with `ENOSPC`. It bounds the disk space of each member.
    pub max_inode_count: u64,
    /// Entries that the deletion log retains. A storage server that is further behind checks all of its data instead.
    pub max_deletion_count: u64,
    /// Entries of directories with retention leases that a new leader reads before it serves requests. Beyond them, each
    /// open of a small file for writing waits until the holders of the remaining directories have answered.
    pub max_inherited_entry_count: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            raft: epochfs_raft::Options::default(),
            map_addresses: Vec::new(),
            stripe_size_bytes: 4 << 20,
            session_timeout: Duration::from_secs(60),
            max_inode_count: 1_000_000_000,
            max_deletion_count: 4 << 20,
            max_inherited_entry_count: 1 << 18,
        }
    }
}

impl Options {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let Self { stripe_size_bytes, session_timeout, .. } = *self;
        let message = if stripe_size_bytes == 0 || !u64::from(stripe_size_bytes).is_multiple_of(BLOCK_SIZE_BYTES) {
            format!("stripe_size_bytes is {stripe_size_bytes}; set it to a positive multiple of {BLOCK_SIZE_BYTES}")
        } else if session_timeout < MIN_SESSION_TIMEOUT {
            format!("session_timeout is {session_timeout:?}; set it to at least {MIN_SESSION_TIMEOUT:?}")
        } else if self.map_addresses.is_empty() {
            "map_addresses is empty; list the members of the map service".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::InvalidOption(message))
    }
}
