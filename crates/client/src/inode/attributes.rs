//! Changes of owner, mode and times that an exclusive holder sends with its next commit.
//!
//! `tar`, `cp -p` and `rsync` make up to three such changes between a file's last write and its close. Other clients see
//! them at once, because `stat` asks the holder, and their own changes first recall the lease.

use std::sync::Arc;

use epochfs_protocol::metadata::{AttributeChanges, Attributes, DeferredChanges, MetadataError, Timestamp};
use epochfs_runtime::start_task;

use super::Inode;
use crate::Error;
use crate::call_token::begin_change;

impl Inode {
    /// Records `changes` and returns the new attributes, if a commit is due anyway and no other client has the file open.
    /// Otherwise the caller must send them.
    ///
    /// A new owner is committed at once, because the service needs it for the sticky bit.
    pub async fn defer_changes(
        self: &Arc<Self>,
        changes: AttributeChanges,
        required_owner_id: Option<u32>,
    ) -> Result<Option<Attributes>, Error> {
        let previous_user_id = self.state.lock().size.get_user_id();
        let attributes = self.record_changes(changes, required_owner_id).await?;
        if attributes.is_some_and(|attributes| Some(attributes.user_id) != previous_user_id) {
            // The descriptors report a lost write.
            self.sync(u64::MAX).await?;
        }
        Ok(attributes)
    }

    async fn record_changes(
        &self,
        changes: AttributeChanges,
        required_owner_id: Option<u32>,
    ) -> Result<Option<Attributes>, Error> {
        // A returned lease holds the lease lock until its commit is applied, so the caller's request cannot overtake
        // that.
        let _lease_guard = self.lease_lock.read().await;
        self.session.wait_valid().await?;
        let (_change_guard, time) = (begin_change()?, self.session.estimate_service_time());
        let mut state = self.state.lock();
        if state.is_unshared && !state.size.is_committed(state.size.get_cursor()) {
            if required_owner_id.is_some() && required_owner_id != state.size.get_user_id() {
                return Err(MetadataError::NotPermitted.into());
            }
            return Ok(state.size.defer_changes(changes, time));
        }
        Ok(None)
    }

    /// Waits until the return of a lease has committed the deferred changes.
    ///
    /// Another client can replace them as soon as the service has applied that commit, and a reply that shows this can
    /// overtake the reply to the commit.
    pub async fn wait_for_deferred_changes(self: Arc<Self>) {
        let is_commit_running = {
            let state = self.state.lock();
            !state.is_unshared && state.size.get_uncommitted_changes().is_some()
        };
        if is_commit_running {
            start_task(async move { drop(self.lease_lock.read().await) }).await;
        }
    }

    /// Returns the newest attributes that this client has seen.
    pub fn get_known_attributes(&self) -> Option<Attributes> {
        self.state.lock().size.get_attributes()
    }

    /// Commits the deferred changes, which would otherwise replace the mode that a request is about to set.
    pub async fn commit_deferred_changes(self: &Arc<Self>) -> Result<(), Error> {
        let has_changes = self.state.lock().size.get_uncommitted_changes().is_some();
        // The descriptors report a lost write.
        if has_changes { self.sync(u64::MAX).await } else { Ok(()) }
    }

    /// Returns the timestamp of this client's last write.
    pub fn get_last_timestamp(&self) -> Timestamp {
        self.state.lock().size.get_last_change_time()
    }

    /// Keeps the timestamps of later writes from being below `timestamp`.
    pub fn raise_minimum_timestamp(&self, timestamp: Timestamp) {
        let size = &mut self.state.lock().size;
        size.minimum_timestamp = size.minimum_timestamp.max(timestamp);
    }

    pub fn record_attribute_change(&self) {
        self.state.lock().attribute_change_count += 1;
    }

    pub fn get_attribute_change_count(&self) -> u64 {
        self.state.lock().attribute_change_count
    }
}

pub(super) fn apply_changes(attributes: Attributes, changes: &DeferredChanges) -> Attributes {
    Attributes {
        mode: changes.mode.unwrap_or(attributes.mode),
        user_id: changes.user_id.unwrap_or(attributes.user_id),
        group_id: changes.group_id.unwrap_or(attributes.group_id),
        access_time: changes.access_time.unwrap_or(attributes.access_time),
        modification_time: changes.modification_time.unwrap_or(attributes.modification_time),
        change_time: attributes.change_time.max(changes.change_time),
        ..attributes
    }
}
