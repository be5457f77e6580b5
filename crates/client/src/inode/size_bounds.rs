//! What a client knows about a file's size. See `journal/lost-writes.md`.
//!
//! Within one [`Contents`], the size falls only if all members of a group lose a shared write that is not saved. That
//! takes a new configuration, and so a new epoch. A size that can include such a write is therefore valid for one epoch.

use epochfs_protocol::metadata::{Attributes, Contents};
use epochfs_types::Epoch;

/// Whether a write can be lost without a change of the file's [`Contents`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Durability {
    /// It is saved, or a lease or claim covers it.
    Stable,
    /// It is shared, and not saved.
    Volatile,
}

/// The sizes of the newest contents that the client has seen.
#[derive(Clone, Copy, Debug)]
pub(super) struct SizeBounds {
    pub contents: Contents,
    committed_size: u64,
    /// The highest size that a query has returned, among the queries that were sent at the highest epoch.
    queried_size: (Epoch, u64),
    /// Highest end offset of this client's [`Durability::Stable`] changes.
    stable_end_offset: u64,
    /// Highest end offset of its [`Durability::Volatile`] writes since the last loss of one.
    volatile_end_offset: u64,
}

impl SizeBounds {
    pub fn new(contents: Contents) -> Self {
        Self { contents, committed_size: 0, queried_size: (Epoch(0), 0), stable_end_offset: 0, volatile_end_offset: 0 }
    }

    /// Returns the size under a `Read` or `Exclusive` lease, and otherwise a lower bound until a loss is reported.
    pub fn get_size(&self) -> u64 {
        self.committed_size.max(self.get_end_offset())
    }

    /// Returns the latest size that the client has learned in any way. It can include a lost write.
    pub fn get_latest_size(&self) -> u64 {
        self.get_size().max(self.queried_size.1)
    }

    /// Returns a lower bound of the size that holds in every map up to `epoch`.
    pub fn get_confirmed_size(&self, epoch: Epoch) -> u64 {
        let (query_epoch, size) = self.queried_size;
        self.committed_size.max(self.stable_end_offset).max(if query_epoch >= epoch { size } else { 0 })
    }

    /// Returns the highest end offset of this client's changes that are not known to be lost.
    pub fn get_end_offset(&self) -> u64 {
        self.stable_end_offset.max(self.volatile_end_offset)
    }

    pub fn get_committed_size(&self) -> u64 {
        self.committed_size
    }

    pub fn get_stable_end_offset(&self) -> u64 {
        self.stable_end_offset
    }

    pub fn get_volatile_end_offset(&self) -> u64 {
        self.volatile_end_offset
    }

    /// Learns from a reply, which may be older than earlier ones, and returns whether it has newer contents.
    pub fn record_reply(&mut self, contents: Contents, committed_size: u64) -> bool {
        let is_newer = contents.get_order_key() > self.contents.get_order_key();
        if is_newer {
            *self = Self::new(contents);
        }
        if contents == self.contents {
            self.committed_size = self.committed_size.max(committed_size);
        }
        is_newer
    }

    /// Records the reply to a size query that the client has sent while its map had `epoch`.
    pub fn record_query(&mut self, attributes: &Attributes, epoch: Epoch) {
        if attributes.contents == Some(self.contents) {
            self.queried_size = self.queried_size.max((epoch, attributes.size));
        }
    }

    /// Records a change of `contents` by this client, and returns whether it has raised [`Self::get_end_offset`].
    pub fn record_end_offset(&mut self, contents: Contents, end_offset: u64, durability: Durability) -> bool {
        if contents != self.contents {
            return false;
        }
        let is_extension = end_offset > self.get_end_offset();
        let bound = match durability {
            Durability::Stable => &mut self.stable_end_offset,
            Durability::Volatile => &mut self.volatile_end_offset,
        };
        *bound = end_offset.max(*bound);
        is_extension
    }

    /// Forgets the volatile writes. Those that will be saved record their end offsets again.
    pub fn discard_volatile_writes(&mut self) {
        self.volatile_end_offset = 0;
    }

    /// Forgets this client's changes from `offset` on, which the service will trim.
    pub fn discard_writes_from(&mut self, offset: u64) {
        self.stable_end_offset = self.stable_end_offset.min(offset);
        self.volatile_end_offset = self.volatile_end_offset.min(offset);
    }
}
