//! Writes that fail after their calls have returned. See `journal/design/lost-writes.md`.
//!
//! Invariant: when a call reports the loss of a write under a lease, the file's size does not cover that write, unless
//! a commit or another client's write does.

use std::sync::Arc;

use epochfs_data_client::DataError;
use epochfs_protocol::metadata::{LeaseDemand, Operation, Outcome, SizeCommit};
use epochfs_runtime::{record_coverage, spawn};

use super::lease_requests::ignore_closed_file;
use super::{Inode, State};
use crate::Error;
use crate::session::run_to_completion;

impl Inode {
    pub fn get_error_count(&self) -> u64 {
        self.state.lock().error_count
    }

    /// Fails if more than `known_error_count` writes have failed in the background.
    pub fn check_errors(&self, known_error_count: u64) -> Result<(), Error> {
        let state = self.state.lock();
        state.last_error.as_ref().filter(|_| state.error_count > known_error_count).cloned().map_or(Ok(()), Err)
    }

    /// Fails if a hole up to `offset` could take the position of a lost write. The lease lock must be held.
    ///
    /// A caller that has missed an error continues at its own offset, which lies beyond the end of the trimmed file.
    pub(super) async fn check_hole(&self, offset: u64, known_error_count: u64) -> Result<(), Error> {
        match self.check_errors(known_error_count) {
            Err(error) if offset > self.get_known_size().1 && offset > self.resolve_size().await?.1 => Err(error),
            _ => Ok(()),
        }
    }

    /// Records the loss of a write at `offset`. `is_shared` says that no lease or claim covered it.
    pub(super) fn record_loss(self: &Arc<Self>, state: &mut State, offset: u64, is_shared: bool, error: DataError) {
        if state.last_error.is_none() {
            tracing::warn!(inode_id = %self.id, %error, "a write failed after it had returned");
        }
        state.error_count += 1;
        state.size.record_lost_write();
        state.last_error = Some(error.into());
        if is_shared {
            state.size.bounds.discard_volatile_writes();
        } else if state.size.record_lost_leased_write(offset) {
            let inode = self.clone();
            // It fails only if the session has ended, and then the eviction trims the file.
            spawn(async move { inode.trim_lost_writes().await });
        }
    }

    /// Makes the next commit report a write that has not reached this client.
    pub fn record_external_loss(&self) {
        self.state.lock().size.record_lost_write();
    }

    /// Reports a lost write at once. It takes no lock, because a call that waits for another client can have them.
    pub async fn report_interrupted_writer(&self) -> Result<(), Error> {
        let commit = self.state.lock().size.build_empty_commit(self.session.resources.storage.get_epoch());
        let Some(commit) = commit.map(|commit| SizeCommit { has_lost_write: true, ..commit }) else { return Ok(()) };
        let result = self.session.send_mutation(Operation::Commit { inode_id: self.id, commit }).await;
        ignore_closed_file(result.map(drop))
    }

    /// Makes the next commit report a write that the caller could not make. As on Linux, the attempt sets the times.
    pub fn record_refused_write(&self) {
        let (time, size) = (self.session.estimate_service_time(), &mut self.state.lock().size);
        size.record_change(0, time);
        size.record_lost_write();
    }

    /// Returns when the file is trimmed below the writes that were lost so far. The lease lock must not be held.
    pub async fn trim_lost_writes(self: &Arc<Self>) -> Result<(), Error> {
        if !self.state.lock().size.bounds.needs_trim() {
            return Ok(());
        }
        let inode = self.clone();
        run_to_completion(async move {
            {
                let _lease_guard = inode.lease_lock.write().await;
                inode.save_or_discard_writes().await?;
            }
            // The trim waits for the end of all `Range` leases.
            ignore_closed_file(inode.lock_lease_shared(LeaseDemand::UnclaimedWrite).await.map(drop))
        })
        .await
    }

    /// Waits for all writes, and has the service trim the file if one is lost. The lease lock must be held exclusively.
    pub(super) async fn save_or_discard_writes(self: &Arc<Self>) -> Result<(), Error> {
        self.save_writes().await;
        if !self.state.lock().size.bounds.has_uncommitted_loss() {
            return Ok(());
        }
        record_coverage("write: lost write trimmed");
        let (commit, cursor) = self.save_writes().await;
        let commit = commit.expect("a loss is an uncommitted change");
        let (outcome, _request_guard) =
            self.session.send_mutation(Operation::DiscardWrites { inode_id: self.id, commit }).await?;
        let Outcome::Attributes(attributes) = outcome else { return Err(Error::from_unexpected_reply(outcome)) };
        {
            let mut state = self.state.lock();
            state.size.record_commit(cursor);
            state.size.bounds.record_discard(commit.contents);
            state.size.merge_attributes(attributes);
            state.claims.drop_all();
        }
        self.discard_cached_data();
        Ok(())
    }
}
