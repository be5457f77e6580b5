//! Saving a file's writes, and committing its size.

use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_protocol::metadata::{Lease, Operation, Outcome, SizeCommit};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage, spawn};
use epochfs_types::RequestId;

use super::size::ChangeCursor;
use super::{Inode, State};
use crate::Error;
use crate::session::run_to_completion;

/// A commit that no sync has needed follows after this time, for the file's reserved space.
const DELAYED_COMMIT_TIME: Duration = Duration::from_secs(5);

impl State {
    /// Returns whether the saved writes of `commit` are durable and visible in all caches without it.
    ///
    /// An eviction cuts the file at the committed size, sets its modification time, and counts all of it as allocated.
    /// Beside a `Range` lease no cache has data, and `stat` asks this client. See `journal/design/shared-saves.md`.
    fn may_delay_commit(&self, commit: &SizeCommit) -> bool {
        let is_covered = self.invalidation.announced_size.is_some_and(|announced| {
            announced.contents == commit.contents
                && (commit.end_offset <= announced.size || !is_safeguard_enabled(Safeguard::AnnouncedSizeCheck))
        });
        is_covered && self.holds_range_lease() && !self.size.has_unreported_loss() && commit.deferred_changes.is_none()
    }
}

impl Inode {
    /// Saves, commits and announces all returned writes. It fails if more than `known_error_count` writes have failed.
    pub async fn sync(self: &Arc<Self>, known_error_count: u64) -> Result<(), Error> {
        let result = self.sync_without_trim(known_error_count).await;
        self.finish_sync(result).await
    }

    /// Like [`Self::sync`], but shared writes within the committed and announced size need no request to the service.
    pub async fn save(self: &Arc<Self>, known_error_count: u64) -> Result<(), Error> {
        let result = async {
            if !self.is_saved() {
                let inode = self.clone();
                run_to_completion(async move { inode.commit_changes(true).await }).await?;
            }
            self.check_errors(known_error_count)
        };
        self.finish_sync(result.await).await
    }

    /// Like [`Self::sync`], but it does not wait for the other clients' caches.
    pub async fn sync_without_announcement(self: &Arc<Self>, known_error_count: u64) -> Result<(), Error> {
        let result = self.sync_without_trim(known_error_count).await;
        self.trim_lost_writes().await.and(result)
    }

    async fn finish_sync(self: &Arc<Self>, result: Result<(), Error>) -> Result<(), Error> {
        self.trim_lost_writes().await?;
        result.and(self.announce_commits().await)
    }

    /// Returns whether an eviction would lose no change.
    pub fn is_saved(&self) -> bool {
        let state = self.state.lock();
        state.buffer.is_empty() && state.size.is_saved()
    }

    /// Like [`Self::sync`], but it waits for no `Range` lease to end, and the size may still cover a lost write.
    pub(super) async fn sync_without_trim(self: &Arc<Self>, known_error_count: u64) -> Result<(), Error> {
        if !self.is_clean() {
            let inode = self.clone();
            run_to_completion(async move { inode.commit_changes(false).await }).await?;
        }
        self.check_errors(known_error_count)
    }

    async fn commit_changes(self: &Arc<Self>, may_delay: bool) -> Result<(), Error> {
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
        // A write counts toward its quota at its sync.
        if may_delay && !self.has_quota() && self.try_delay_commit(&commit, cursor) {
            return Ok(());
        }
        self.session.send_mutation(Operation::Commit { inode_id: self.id, commit }).await?;
        self.state.lock().size.record_commit(cursor);
        Ok(())
    }

    fn try_delay_commit(self: &Arc<Self>, commit: &SizeCommit, cursor: ChangeCursor) -> bool {
        let state = &mut *self.state.lock();
        if !state.may_delay_commit(commit) {
            return false;
        }
        record_coverage("sync: commit delayed");
        state.size.record_covered_writes(cursor);
        if !std::mem::replace(&mut state.has_delayed_commit, true) {
            spawn(Self::send_delayed_commit(Arc::downgrade(self)));
        }
        true
    }

    async fn send_delayed_commit(inode: Weak<Self>) {
        tokio::time::sleep(DELAYED_COMMIT_TIME).await;
        let Some(inode) = inode.upgrade() else { return };
        inode.state.lock().has_delayed_commit = false;
        // The descriptors report a lost write, and the end of the session.
        inode.sync_without_trim(u64::MAX).await.ok();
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
