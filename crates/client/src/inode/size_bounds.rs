//! What a client knows about a file's size. See `journal/design/lost-writes.md`.
//!
//! Within one [`Contents`], the size falls only if all members of a group lose a shared write that is not saved. That
//! takes a new configuration, and so a new epoch. A size that can include such a write is therefore valid for one epoch.

use epochfs_protocol::metadata::{Contents, StableSize};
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
    /// The highest size of an invalidation.
    announced_size: u64,
    /// The highest size that a query has returned, among the queries that were sent at the highest epoch.
    queried_size: (Epoch, u64),
    /// The highest size that any query has returned.
    max_queried_size: u64,
    /// Highest end offset of this client's [`Durability::Stable`] changes.
    stable_end_offset: u64,
    /// Highest end offset of its [`Durability::Volatile`] writes since the last loss of one.
    volatile_end_offset: u64,
    /// Lowest offset of its writes under a lease that are lost, until the service has been told.
    lost_offset: Option<u64>,
    /// Whether the service has been told, and `contents` is still the one that it trims.
    awaits_trim: bool,
}

impl SizeBounds {
    pub fn new(contents: Contents) -> Self {
        Self {
            contents,
            committed_size: 0,
            announced_size: 0,
            queried_size: (Epoch(0), 0),
            max_queried_size: 0,
            stable_end_offset: 0,
            volatile_end_offset: 0,
            lost_offset: None,
            awaits_trim: false,
        }
    }

    /// Returns the size under a `Read` or `Exclusive` lease, and otherwise a lower bound until a loss is reported.
    pub fn get_size(&self) -> u64 {
        self.committed_size.max(self.get_end_offset())
    }

    /// Returns the latest size that the client has learned in any way. It can include a lost write.
    pub fn get_latest_size(&self) -> u64 {
        self.get_size().max(self.queried_size.1).max(self.announced_size)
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

    /// If only other clients' unsaved writes have given the file `size`, returns an epoch up to which it has kept them.
    pub fn find_volatile_size_epoch(&self, size: u64) -> Option<Epoch> {
        let is_volatile = self.get_size().max(self.announced_size) < size && size <= self.max_queried_size;
        is_volatile.then_some(if size <= self.queried_size.1 { self.queried_size.0 } else { Epoch(0) })
    }

    pub fn get_committed_size(&self) -> u64 {
        self.committed_size
    }

    pub fn get_stable_size(&self) -> u64 {
        self.committed_size.max(self.announced_size)
    }

    pub fn get_volatile_end_offset(&self) -> u64 {
        self.volatile_end_offset
    }

    /// Learns from a reply, which may be older than earlier ones.
    pub fn record_reply(&mut self, contents: Contents, committed_size: u64) {
        if contents.get_order_key() > self.contents.get_order_key() {
            *self = Self { lost_offset: self.lost_offset, ..Self::new(contents) };
        }
        if contents == self.contents {
            self.committed_size = self.committed_size.max(committed_size);
        }
    }

    /// Learns from an invalidation, which may be older than earlier replies.
    pub fn record_announcement(&mut self, StableSize { contents, size }: StableSize) {
        self.record_reply(contents, 0);
        if contents == self.contents {
            self.announced_size = self.announced_size.max(size);
        }
    }

    /// Returns the `size` of a recorded reply with this client's changes, and with the announced size, which the
    /// service does not repeat.
    ///
    /// It is not raised to that of an earlier reply, which can have included writes that have been lost since.
    pub fn correct_size(&self, contents: Contents, size: u64) -> u64 {
        if contents == self.contents {
            size.max(self.get_end_offset()).max(self.announced_size)
        } else {
            self.get_latest_size()
        }
    }

    /// Records the reply to a size query that the client has sent while its map had `epoch`.
    pub fn record_query(&mut self, contents: Contents, size: u64, epoch: Epoch) {
        if contents == self.contents {
            self.queried_size = self.queried_size.max((epoch, size));
            self.max_queried_size = self.max_queried_size.max(size);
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

    /// Records the loss of a write under a lease, and returns whether it is the first that the service must be told of.
    pub fn record_lost_leased_write(&mut self, offset: u64) -> bool {
        self.lost_offset.replace(self.lost_offset.map_or(offset, |lost_offset| lost_offset.min(offset))).is_none()
    }

    pub fn has_uncommitted_loss(&self) -> bool {
        self.lost_offset.is_some()
    }

    /// Returns whether the size may still cover a lost write.
    pub fn needs_trim(&self) -> bool {
        self.has_uncommitted_loss() || self.awaits_trim
    }

    /// Returns the highest end offset for a commit. It covers no volatile write, and no lost one.
    pub fn get_commit_limit(&self) -> u64 {
        self.stable_end_offset.min(self.lost_offset.unwrap_or(u64::MAX))
    }

    /// Records that the service trims `contents`. Another reply may already have shown the result.
    pub fn record_discard(&mut self, contents: Contents) {
        self.stable_end_offset = self.get_commit_limit();
        (self.volatile_end_offset, self.lost_offset, self.awaits_trim) = (0, None, contents == self.contents);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use epochfs_map::Layout;
    use epochfs_types::{DataId, Generation};

    use super::*;

    pub fn build_contents(generation: u64) -> Contents {
        Contents {
            layout: Layout { data_id: DataId(1), stripe_size_bytes: 1 << 20 },
            generation: Generation(generation),
        }
    }

    #[test]
    fn queried_size_expires_with_its_epoch_and_does_not_apply_under_a_lease() {
        let (mut bounds, contents) = (SizeBounds::new(build_contents(0)), build_contents(0));
        bounds.record_reply(contents, 10);
        bounds.record_query(contents, 300, Epoch(5));
        bounds.record_query(contents, 200, Epoch(5));
        assert_eq!([5, 6].map(|epoch| bounds.get_confirmed_size(Epoch(epoch))), [300, 10]);
        assert_eq!(bounds.get_size(), 10);
        bounds.record_query(contents, 100, Epoch(6));
        bounds.record_query(contents, 300, Epoch(5));
        assert_eq!((bounds.get_confirmed_size(Epoch(6)), bounds.get_latest_size()), (100, 100));
    }

    #[test]
    fn reply_includes_the_announced_size_until_the_contents_change() {
        let mut bounds = SizeBounds::new(build_contents(0));
        bounds.record_announcement(StableSize { contents: build_contents(0), size: 300 });
        for (generation, expected_size) in [(0, 300), (1, 100)] {
            bounds.record_reply(build_contents(generation), 100);
            assert_eq!(bounds.correct_size(build_contents(generation), 100), expected_size);
        }
    }

    #[test]
    fn commit_covers_only_the_shared_writes_that_are_saved() {
        let (mut bounds, contents) = (SizeBounds::new(build_contents(0)), build_contents(0));
        bounds.record_end_offset(contents, 300, Durability::Volatile);
        bounds.record_end_offset(contents, 100, Durability::Stable);
        bounds.discard_volatile_writes();
        assert_eq!((bounds.get_commit_limit(), bounds.get_size()), (100, 100));
        bounds.record_end_offset(contents, 200, Durability::Stable);
        assert_eq!((bounds.get_commit_limit(), bounds.get_size()), (200, 200));
        bounds.record_end_offset(contents, 400, Durability::Volatile);
        assert_eq!((bounds.get_commit_limit(), bounds.get_size()), (200, 400));
    }

    #[test]
    fn trim_is_awaited_until_any_reply_has_the_new_contents() {
        for is_reply_first in [false, true] {
            let mut bounds = SizeBounds::new(build_contents(0));
            bounds.record_lost_leased_write(100);
            bounds.record_reply(build_contents(is_reply_first.into()), 100);
            assert!(bounds.has_uncommitted_loss());
            bounds.record_discard(build_contents(0));
            assert_eq!(bounds.needs_trim(), !is_reply_first);
            bounds.record_reply(build_contents(1), 100);
            assert!(!bounds.needs_trim());
        }
    }
}
