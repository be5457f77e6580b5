//! What a client knows about a file's size, and which of its changes the metadata service has yet to learn.

use epochfs_protocol::metadata::{AttributeChanges, Attributes, Contents, DeferredChanges, SizeCommit, Timestamp};
use epochfs_types::Epoch;

use super::attributes::apply_changes;

/// A point in the sequence of a client's changes to a file.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ChangeCursor {
    change_count: u64,
    written_bytes: u64,
}

#[derive(Debug)]
pub(super) struct SizeState {
    /// The newest contents that the client has seen.
    pub contents: Contents,
    /// The size of `contents` under a lease, and otherwise a lower bound.
    pub size: u64,
    /// Highest end offset of this client's changes to `contents`.
    end_offset: u64,
    last_change_time: Timestamp,
    /// Whether the application has set the modification time after the last change.
    is_time_overridden: bool,
    changed: ChangeCursor,
    committed: ChangeCursor,
    /// The newest attributes that the client has seen, with its own changes.
    attributes: Option<Attributes>,
    /// The latest changes of owner, mode and times, and the point from which a commit includes them.
    deferred: Option<(DeferredChanges, ChangeCursor)>,
}

impl SizeState {
    pub fn new(contents: Contents) -> Self {
        let (last_change_time, changed, committed, attributes, deferred) = Default::default();
        Self {
            contents,
            size: 0,
            end_offset: 0,
            last_change_time,
            is_time_overridden: false,
            changed,
            committed,
            attributes,
            deferred,
        }
    }

    /// Records a change to `contents` that extends them to at least `end_offset`.
    pub fn record_change(&mut self, contents: Contents, end_offset: u64, written_bytes: u64, time: Timestamp) {
        self.record_end_offset(contents, end_offset);
        self.last_change_time = self.last_change_time.max(time);
        self.is_time_overridden = false;
        if let Some((changes, _)) = &mut self.deferred {
            changes.modification_time = None;
        }
        self.changed.change_count += 1;
        self.changed.written_bytes += written_bytes;
    }

    /// Records that this client has extended `contents` to at least `end_offset`.
    pub fn record_end_offset(&mut self, contents: Contents, end_offset: u64) {
        if contents == self.contents && end_offset > self.end_offset {
            self.end_offset = end_offset;
            self.size = self.size.max(end_offset);
            self.changed.change_count += 1;
        }
    }

    pub fn override_modification_time(&mut self) {
        self.is_time_overridden = true;
    }

    /// Adds `changes` to the next commit, and returns the resulting attributes.
    pub fn defer_changes(&mut self, changes: AttributeChanges, time: Timestamp) -> Option<Attributes> {
        let attributes = self.merge_attributes(self.attributes?);
        let change_time = time.max(Timestamp(attributes.change_time.0.saturating_add(1)));
        let combined = self.get_uncommitted_changes().unwrap_or_default().add_changes(changes, change_time);
        self.changed.change_count += 1;
        self.deferred = Some((combined, self.changed));
        Some(self.merge_attributes(attributes))
    }

    fn get_uncommitted_changes(&self) -> Option<DeferredChanges> {
        self.deferred.filter(|(_, cursor)| !self.is_committed(*cursor)).map(|(changes, _)| changes)
    }

    pub fn get_cursor(&self) -> ChangeCursor {
        self.changed
    }

    pub fn is_committed(&self, cursor: ChangeCursor) -> bool {
        self.committed.change_count >= cursor.change_count
    }

    /// Returns the commit of all changes so far, unless they are committed.
    pub fn build_commit(&self, epoch: Epoch) -> Option<SizeCommit> {
        (!self.is_committed(self.changed)).then_some(SizeCommit {
            contents: self.contents,
            end_offset: self.end_offset,
            written_bytes: self.changed.written_bytes - self.committed.written_bytes,
            modification_time: self.last_change_time,
            epoch,
            deferred_changes: self.get_uncommitted_changes(),
        })
    }

    pub fn record_commit(&mut self, cursor: ChangeCursor) {
        if !self.is_committed(cursor) {
            self.committed = cursor;
        }
    }

    /// Learns from `attributes`, which may be older than earlier ones, and returns them with this client's changes.
    pub fn merge_attributes(&mut self, mut attributes: Attributes) -> Attributes {
        let Some(contents) = attributes.contents else { return attributes };
        if contents.get_order_key() > self.contents.get_order_key() {
            (self.contents, self.size, self.end_offset) = (contents, 0, 0);
        }
        if contents == self.contents {
            self.size = self.size.max(attributes.size);
        }
        let uncommitted_bytes = self.changed.written_bytes - self.committed.written_bytes;
        let reply_time = attributes.change_time;
        let predates_last_change = reply_time < self.last_change_time;
        // A reply that predates the last change may also predate commits that have been confirmed since.
        let missing_bytes = if predates_last_change { self.changed.written_bytes } else { uncommitted_bytes };
        if predates_last_change || (!self.is_committed(self.changed) && !self.is_time_overridden) {
            attributes.modification_time = self.last_change_time;
            attributes.change_time = attributes.change_time.max(self.last_change_time);
        }
        let allocated_bytes = attributes.allocated_bytes.saturating_add(missing_bytes).min(self.size);
        attributes = Attributes { contents: Some(self.contents), size: self.size, allocated_bytes, ..attributes };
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
    use epochfs_map::Layout;
    use epochfs_protocol::metadata::{FileType, InodeId, NewTime};
    use epochfs_types::{DataId, Generation};

    use super::*;

    fn build_contents(generation: u64) -> Contents {
        Contents {
            layout: Layout { data_id: DataId(1), stripe_size_bytes: 1 << 20 },
            generation: Generation(generation),
        }
    }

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
            allocated_bytes: size,
            access_time: Timestamp(0),
            modification_time: Timestamp(1),
            change_time: Timestamp(change_time),
            contents: Some(build_contents(generation)),
            has_writers: true,
        }
    }

    #[test]
    fn reply_from_before_a_commit_is_corrected() {
        let mut state = SizeState::new(build_contents(0));
        state.record_change(build_contents(0), 100, 100, Timestamp(50));
        state.record_commit(state.get_cursor());
        let merged = state.merge_attributes(build_attributes(0, 0, 10));
        assert_eq!((merged.size, merged.allocated_bytes, merged.modification_time), (100, 100, Timestamp(50)));
        assert_eq!(state.build_commit(Epoch(1)), None);
    }

    #[test]
    fn truncation_discards_the_sizes_of_older_contents() {
        let mut state = SizeState::new(build_contents(0));
        state.record_change(build_contents(0), 100, 100, Timestamp(50));
        assert_eq!(state.merge_attributes(build_attributes(1, 7, 60)).size, 7);
        state.record_change(build_contents(0), 200, 100, Timestamp(55));
        assert_eq!(state.merge_attributes(build_attributes(0, 300, 60)).size, 7);
        assert_eq!(state.build_commit(Epoch(1)).map(|commit| commit.end_offset), Some(0));
    }

    #[test]
    fn deferred_changes_accumulate_and_apply_until_a_reply_includes_their_commit() {
        let mut state = SizeState::new(build_contents(0));
        state.merge_attributes(build_attributes(0, 0, 10));
        state.record_change(build_contents(0), 1, 1, Timestamp(50));
        let time_change = AttributeChanges { modification_time: Some(NewTime::At(Timestamp(7))), ..Default::default() };
        state.defer_changes(time_change, Timestamp(60));
        let result = state.defer_changes(AttributeChanges { mode: Some(0o600), ..Default::default() }, Timestamp(60));
        let summarize = |result: Attributes| (result.mode, result.modification_time.0, result.change_time.0);
        assert_eq!(result.map(summarize), Some((0o600, 7, 61)));

        state.record_change(build_contents(0), 2, 1, Timestamp(70));
        let changes = state.build_commit(Epoch(1)).unwrap().deferred_changes.unwrap();
        assert_eq!((changes.mode, changes.modification_time), (Some(0o600), None));
        state.record_commit(state.get_cursor());
        assert_eq!(summarize(state.merge_attributes(build_attributes(0, 0, 10))), (0o600, 70, 70));
        assert_eq!(summarize(state.merge_attributes(build_attributes(0, 2, 80))), (0o644, 1, 80));
    }

    #[test]
    fn explicit_modification_time_holds_until_the_next_change() {
        let mut state = SizeState::new(build_contents(0));
        state.record_change(build_contents(0), 1, 1, Timestamp(50));
        assert_eq!(state.merge_attributes(build_attributes(0, 0, 60)).modification_time, Timestamp(50));
        state.override_modification_time();
        assert_eq!(state.merge_attributes(build_attributes(0, 0, 60)).modification_time, Timestamp(1));
        state.record_change(build_contents(0), 1, 1, Timestamp(70));
        assert_eq!(state.merge_attributes(build_attributes(0, 0, 60)).modification_time, Timestamp(70));
    }
}
