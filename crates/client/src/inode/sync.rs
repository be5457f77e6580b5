//! Saving a file's writes, and committing its size.

use std::sync::Arc;

use epochfs_protocol::metadata::{Lease, Operation, Outcome, SizeCommit};
use epochfs_types::RequestId;

use super::Inode;
use super::size::ChangeCursor;
use crate::Error;
use crate::session::run_to_completion;

impl Inode {
    /// Saves, commits and announces all returned writes. It fails if more than `known_error_count` writes have failed.
    pub async fn sync(self: &Arc<Self>, known_error_count: u64) -> Result<(), Error> {
        let result = self.sync_without_trim(known_error_count).await;
        self.trim_lost_writes().await?;
        result.and(self.announce_commits().await)
    }

    /// Like [`Self::sync`], but it waits for no `Range` lease to end, and the size may still cover a lost write.
    pub(super) async fn sync_without_trim(self: &Arc<Self>, known_error_count: u64) -> Result<(), Error> {
        if !self.is_clean() {
            let inode = self.clone();
            run_to_completion(async move { inode.commit_changes().await }).await?;
        }
        self.check_errors(known_error_count)
    }

    async fn commit_changes(self: &Arc<Self>) -> Result<(), Error> {
        // The end offset of a buffered shared write is final only when it is acknowledged.
        self.publish_shared_writes().await;
        let required_cursor = self.state.lock().size.get_cursor();
        // Sending now overlaps the transfer with an earlier sync's commit.
        self.flush_dirty(&mut self.state.lock());
        let _lease_guard = self.lease_lock.read().await;
        let _commit_guard = self.commit_mutex.lock().await;
        if self.state.lock().size.is_committed(required_cursor) {
            return Ok(());
        }

        let (commit, cursor) = self.save_writes().await;
        // After a loss, the trim makes the commit.
        let Some(commit) = commit.filter(|_| !self.state.lock().size.bounds.has_uncommitted_loss()) else {
            return Ok(());
        };
        self.session.send_mutation(Operation::Commit { inode_id: self.id, commit }).await?;
        self.state.lock().size.record_commit(cursor);
        Ok(())
    }

    /// Makes the writes that `buffer_shared_writes` has deferred visible to uncached reads and to other clients.
    pub(super) async fn publish_shared_writes(self: &Arc<Self>) {
        if self.session.resources.options.buffer_shared_writes && self.get_lease() != Lease::Exclusive {
            self.save_writes().await;
        }
    }

    /// Waits until the writes so far are saved or have failed, and returns the commit of those that had returned.
    pub(super) async fn save_writes(self: &Arc<Self>) -> (Option<SizeCommit>, ChangeCursor) {
        let storage = &self.session.resources.storage;
        let (commit, cursor, end_index) = {
            let mut state = self.state.lock();
            self.flush_dirty(&mut state);
            (state.size.build_commit(storage.get_epoch()), state.size.get_cursor(), state.buffer.get_next_write_index())
        };
        self.wait_for_writes(end_index).await;
        let (limit, epoch) = (self.state.lock().size.bounds.get_commit_limit(), storage.get_epoch());
        (commit.map(|commit| SizeCommit { end_offset: commit.end_offset.min(limit), epoch, ..commit }), cursor)
    }

    /// Waits until the writes with an index below `end_index` are saved or have failed.
    pub(super) async fn wait_for_writes(&self, end_index: u64) {
        let _wait = self.session.resources.write_budget.waits.begin_wait();
        let mut receiver = self.unfinished_write_index.subscribe();
        receiver.wait_for(|index| *index >= end_index).await.map(drop).expect("self is the sender");
    }

    /// Saves all writes, and sends an operation that carries their commit. The lease lock must be held exclusively.
    pub(super) async fn save_and_commit(
        self: &Arc<Self>,
        build_operation: impl FnOnce(Option<SizeCommit>) -> Operation,
    ) -> Result<(Outcome, RequestId), Error> {
        // A shared write whose caller was cancelled changes the size when it is acknowledged, so after the first wait.
        self.save_or_discard_writes().await?;
        let (commit, cursor) = self.save_writes().await;
        let (outcome, request_guard) = self.session.send_mutation(build_operation(commit)).await?;
        self.state.lock().size.record_commit(cursor);
        if let Outcome::Attributes(attributes) = outcome {
            self.session.merge_attributes(attributes);
        }
        Ok((outcome, request_guard.get_request_id()))
    }
}
