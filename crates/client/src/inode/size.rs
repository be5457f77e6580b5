//! The changes of a file that the metadata service has yet to learn, and their effect on its replies.

use epochfs_protocol::metadata::{AttributeChanges, Attributes, Contents, DeferredChanges, SizeCommit, Timestamp};
use epochfs_types::Epoch;

use super::allocation::WriteTracker;
use super::attributes::apply_changes;
use super::size_bounds::{Durability, SizeBounds};

/// A point in the sequence of a client's changes to a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ChangeCursor {
    change_count: u64,
    written_bytes: u64,
}

impl ChangeCursor {
    pub fn count_changes_since(self, earlier: Self) -> u64 {
        self.change_count - earlier.change_count
    }
}

#[derive(Debug)]
pub(super) struct SizeState {
    pub bounds: SizeBounds,
    last_change_time: Timestamp,
    /// The timestamp that a write needs to replace a modification time that another client has set.
    pub minimum_timestamp: Timestamp,
    changed: ChangeCursor,
    committed: ChangeCursor,
    /// The changes up to this point survive an eviction without a commit, because the committed size covers them.
    covered: ChangeCursor,
    /// The newest attributes that the client has seen, with its own changes.
    attributes: Option<Attributes>,
    /// The latest changes of owner, mode and times, and the point from which a commit includes them.
    deferred: Option<(DeferredChanges, ChangeCursor)>,
    pub writes: WriteTracker,
    /// Whether this client has reserved space, which `attributes` may not show.
    pub has_allocated: bool,
    /// The point from which a commit reports the last lost write.
    last_loss: ChangeCursor,
}

impl SizeState {
    pub fn new(contents: Contents) -> Self {
        let (last_change_time, changed, committed, attributes, deferred) = Default::default();
        Self {
            bounds: SizeBounds::new(contents),
            last_change_time,
            minimum_timestamp: Timestamp::default(),
            changed,
            committed,
            covered: ChangeCursor::default(),
            attributes,
            deferred,
            writes: WriteTracker::default(),
            has_allocated: false,
            last_loss: ChangeCursor::default(),
        }
    }

    pub fn get_last_change_time(&self) -> Timestamp {
        self.last_change_time
    }

    /// Records a change of the file, and returns its timestamp.
    pub fn record_change(&mut self, written_bytes: u64, time: Timestamp) -> Timestamp {
        self.record_written_bytes(written_bytes);
        self.last_change_time = self.choose_timestamp(time);
        if let Some((changes, _)) = &mut self.deferred {
            changes.modification_time = None;
        }
        self.last_change_time
    }

    /// Records the effect of a change that has its timestamp already.
    pub fn record_written_bytes(&mut self, written_bytes: u64) {
        self.changed.change_count += 1;
        self.changed.written_bytes += written_bytes;
    }

    /// Returns `time`, or a later one if that is needed to follow every change of the file that this client knows.
    fn choose_timestamp(&self, time: Timestamp) -> Timestamp {
        let known_time = self.attributes.map_or(self.last_change_time, |known| known.change_time);
        time.max(self.minimum_timestamp).max(known_time.max(self.last_change_time).get_next())
    }

    /// Records that this client has extended `contents` to at least `end_offset`.
    pub fn record_end_offset(&mut self, contents: Contents, end_offset: u64, durability: Durability) {
        if self.bounds.record_end_offset(contents, end_offset, durability) {
            self.changed.change_count += 1;
        }
    }

    /// Records the loss of a write under a lease, and returns whether it is the first that the service must be told of.
    pub fn record_lost_leased_write(&mut self, offset: u64) -> bool {
        self.changed.change_count += 1;
        self.bounds.record_lost_leased_write(offset)
    }

    /// Makes the next commit report a lost write.
    pub fn record_lost_write(&mut self) {
        self.changed.change_count += 1;
        self.last_loss = self.changed;
    }

    pub fn has_unreported_loss(&self) -> bool {
        !self.is_committed(self.last_loss)
    }

    /// Adds `changes` to the next commit, and returns the resulting attributes.
    pub fn defer_changes(&mut self, changes: AttributeChanges, time: Timestamp) -> Option<Attributes> {
        let attributes = self.merge_attributes(Attributes { size: self.bounds.get_size(), ..self.attributes? });
        let change_time = self.choose_timestamp(time);
        let combined = self.get_uncommitted_changes().unwrap_or_default().add_changes(changes, change_time);
        self.changed.change_count += 1;
        self.deferred = Some((combined, self.changed));
        Some(self.merge_attributes(attributes))
    }

    /// Returns the file's owner, as of the last attributes.
    pub fn get_user_id(&self) -> Option<u32> {
        self.attributes.map(|attributes| attributes.user_id)
    }

    pub fn get_attributes(&self) -> Option<Attributes> {
        self.attributes
    }

    pub fn is_high_priority(&self) -> bool {
        self.attributes.is_some_and(|attributes| attributes.is_high_priority)
    }

    pub fn get_uncommitted_changes(&self) -> Option<DeferredChanges> {
        self.deferred.filter(|(_, cursor)| !self.is_committed(*cursor)).map(|(changes, _)| changes)
    }

    pub fn has_written(&self) -> bool {
        self.changed.written_bytes > 0
    }

    pub fn get_cursor(&self) -> ChangeCursor {
        self.changed
    }

    pub fn get_committed_cursor(&self) -> ChangeCursor {
        self.committed
    }

    pub fn is_committed(&self, cursor: ChangeCursor) -> bool {
        self.committed.change_count >= cursor.change_count
    }

    /// Returns whether an eviction would lose none of the changes so far.
    pub fn is_saved(&self) -> bool {
        self.is_committed(self.changed) || self.covered == self.changed
    }

    /// Records that the saved writes up to `cursor` lie within the committed size.
    pub fn record_covered_writes(&mut self, cursor: ChangeCursor) {
        self.covered = self.covered.max(cursor);
    }

    /// Returns the commit of all changes so far, unless they are committed.
    pub fn build_commit(&self, epoch: Epoch) -> Option<SizeCommit> {
        let written_bytes = self.changed.written_bytes - self.committed.written_bytes;
        (!self.is_committed(self.changed)).then(|| SizeCommit {
            contents: self.bounds.contents,
            end_offset: self.bounds.get_end_offset(),
            written_bytes,
            modification_time: self.last_change_time,
            epoch,
            deferred_changes: self.get_uncommitted_changes(),
            freed_bytes: 0,
            has_lost_write: self.has_unreported_loss(),
            written_ranges: self.writes.summarize_writes(self.bounds.contents),
        })
    }

    /// Returns a report that changes neither the size nor the times.
    pub fn build_empty_commit(&self, epoch: Epoch) -> Option<SizeCommit> {
        self.attributes.map(|known| SizeCommit {
            contents: self.bounds.contents,
            end_offset: 0,
            written_bytes: 0,
            modification_time: known.modification_time.min(known.change_time),
            epoch,
            deferred_changes: None,
            freed_bytes: 0,
            has_lost_write: false,
            written_ranges: Default::default(),
        })
    }

    pub fn record_commit(&mut self, cursor: ChangeCursor) {
        if !self.is_committed(cursor) {
            self.committed = cursor;
        }
        if self.is_committed(self.changed) {
            self.writes = WriteTracker::default();
        }
    }

    /// Learns from `attributes`, which may be older than earlier ones, and returns them with this client's changes.
    pub fn merge_attributes(&mut self, mut attributes: Attributes) -> Attributes {
        let Some(contents) = attributes.contents else { return attributes };
        self.bounds.record_reply(contents, attributes.committed_size);
        let uncommitted_bytes = self.changed.written_bytes - self.committed.written_bytes;
        let reply_time = attributes.change_time;
        let predates_last_change = reply_time < self.last_change_time;
        // A reply that predates the last change may also predate commits that have been confirmed since.
        let missing_bytes = if predates_last_change { self.changed.written_bytes } else { uncommitted_bytes };
        let is_last_write =
            !self.is_committed(self.changed) && self.last_change_time >= attributes.minimum_write_timestamp;
        if predates_last_change || is_last_write {
            attributes.modification_time = self.last_change_time;
            attributes.change_time = attributes.change_time.max(self.last_change_time);
        }
        let size = self.bounds.correct_size(contents, attributes.size);
        let allocated_bytes = attributes.allocated_bytes.saturating_add(missing_bytes).min(size);
        if contents != self.bounds.contents {
            attributes.committed_size = self.bounds.get_committed_size();
        }
        attributes = Attributes { contents: Some(self.bounds.contents), size, allocated_bytes, ..attributes };
        if let Some((changes, cursor)) = &self.deferred
            && (!self.is_committed(*cursor) || reply_time < changes.change_time)
        {
            attributes = apply_changes(attributes, changes);
        }
        if self.attributes.is_none_or(|known| known.change_time <= attributes.change_time) {
            self.attributes = Some(attributes);
        }
        attributes
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::{FileType, InodeId, NewTime};

    use super::*;
    use crate::inode::size_bounds::tests::build_contents;

    fn build_attributes(generation: u64, size: u64, change_time: i64) -> Attributes {
        Attributes {
            inode_id: InodeId(2),
            file_type: FileType::Regular,
            mode: 0o644,
            user_id: 0,
            group_id: 0,
            link_count: 1,
            device: 0,
            size,
            committed_size: size,
            allocated_bytes: size,
            access_time: Timestamp(0),
            modification_time: Timestamp(1),
            change_time: Timestamp(change_time),
            contents: Some(build_contents(generation)),
            minimum_write_timestamp: Timestamp(1),
            has_writers: true,
            acl_ids: Default::default(),
            allocation: Default::default(),
            is_high_priority: false,
            is_immutable: false,
            quota_id: None,
        }
    }

    fn record_leased_write(state: &mut SizeState, generation: u64, end_offset: u64, written_bytes: u64, time: i64) {
        state.record_end_offset(build_contents(generation), end_offset, Durability::Stable);
        state.record_change(written_bytes, Timestamp(time));
    }

    #[test]
    fn reply_from_before_a_commit_is_corrected() {
        let mut state = SizeState::new(build_contents(0));
        record_leased_write(&mut state, 0, 100, 100, 50);
        state.record_commit(state.get_cursor());
        let merged = state.merge_attributes(build_attributes(0, 0, 10));
        assert_eq!((merged.size, merged.allocated_bytes, merged.modification_time), (100, 100, Timestamp(50)));
        assert_eq!(state.build_commit(Epoch(1)), None);
    }

    #[test]
    fn truncation_discards_the_sizes_of_older_contents() {
        let mut state = SizeState::new(build_contents(0));
        record_leased_write(&mut state, 0, 100, 100, 50);
        assert_eq!(state.merge_attributes(build_attributes(1, 7, 60)).size, 7);
        record_leased_write(&mut state, 0, 200, 100, 55);
        assert_eq!(state.merge_attributes(build_attributes(0, 300, 60)).size, 7);
        assert_eq!(state.build_commit(Epoch(1)).map(|commit| commit.end_offset), Some(0));
    }

    #[test]
    fn deferred_changes_accumulate_and_apply_until_a_reply_includes_their_commit() {
        let mut state = SizeState::new(build_contents(0));
        state.merge_attributes(build_attributes(0, 0, 10));
        record_leased_write(&mut state, 0, 1, 1, 50);
        let time_change = AttributeChanges { modification_time: Some(NewTime::At(Timestamp(7))), ..Default::default() };
        state.defer_changes(time_change, Timestamp(60));
        let result = state.defer_changes(AttributeChanges { mode: Some(0o600), ..Default::default() }, Timestamp(60));
        let summarize = |result: Attributes| (result.mode, result.modification_time.0, result.change_time.0);
        assert_eq!(result.map(summarize), Some((0o600, 7, 61)));

        record_leased_write(&mut state, 0, 2, 1, 70);
        let changes = state.build_commit(Epoch(1)).unwrap().deferred_changes.unwrap();
        assert_eq!((changes.mode, changes.modification_time), (Some(0o600), None));
        state.record_commit(state.get_cursor());
        assert_eq!(summarize(state.merge_attributes(build_attributes(0, 0, 10))), (0o600, 70, 70));
        assert_eq!(summarize(state.merge_attributes(build_attributes(0, 2, 80))), (0o644, 1, 80));
    }

    #[test]
    fn explicit_modification_time_holds_until_the_next_change() {
        let mut state = SizeState::new(build_contents(0));
        record_leased_write(&mut state, 0, 1, 1, 50);
        assert_eq!(state.merge_attributes(build_attributes(0, 0, 60)).modification_time, Timestamp(50));
        let explicit_attributes = Attributes { minimum_write_timestamp: Timestamp(60), ..build_attributes(0, 0, 60) };
        assert_eq!(state.merge_attributes(explicit_attributes).modification_time, Timestamp(1));
        record_leased_write(&mut state, 0, 1, 1, 70);
        assert_eq!(state.merge_attributes(explicit_attributes).modification_time, Timestamp(70));
    }

    #[test]
    fn reply_is_not_raised_to_the_size_of_an_earlier_one() {
        let mut state = SizeState::new(build_contents(0));
        record_leased_write(&mut state, 0, 100, 100, 50);
        let sizes = [300, 200, 0].map(|size| state.merge_attributes(build_attributes(0, size, 60)).size);
        assert_eq!(sizes, [300, 200, 100]);
    }
}
