//! Announces this client's saves, and applies those of other clients to its [`crate::ExternalCache`].

use std::sync::Arc;

use epochfs_protocol::metadata::{AnnounceChanges, AnnounceSave, Growth, Lease, StableSize, WatchFile};
use epochfs_runtime::{Safeguard, get_random_u64, is_safeguard_enabled};
use epochfs_types::FeatureVersion;

use super::Inode;
use super::size::ChangeCursor;
use super::size_watch::SizeWatch;
use crate::Error;
use crate::session::run_to_completion;

#[derive(Default)]
pub(super) struct InvalidationState {
    /// No other client's cache lacks the changes up to this point.
    pub announced: ChangeCursor,
    /// A size that is committed, and that all other clients' caches have.
    pub announced_size: Option<StableSize>,
    /// Whether another client can have changed the file before this one got its current lease.
    pub was_shared: bool,
    /// The growth that waits for the next announcement.
    pub growth: Option<Growth>,
    pub is_announcing_growth: bool,
    pub size_watch: SizeWatch,
}

impl Inode {
    /// Like [`Self::announce_save`], unless all committed changes are announced.
    pub async fn announce_commits(self: &Arc<Self>) -> Result<(), Error> {
        let (cursor, is_unshared) = {
            let state = self.state.lock();
            (state.size.get_committed_cursor(), state.is_unshared)
        };
        let is_announced = move |inode: &Self| inode.state.lock().invalidation.announced >= cursor;
        if is_announced(self) {
            return Ok(());
        } else if is_unshared {
            return self.announce_save().await;
        }
        let inode = self.clone();
        run_to_completion(async move {
            let _announcement_guard = inode.announcement_mutex.lock().await;
            if is_announced(&inode) { Ok(()) } else { inode.announce_save().await }
        })
        .await
    }

    /// Waits until the other clients' external caches include the committed changes.
    ///
    /// The lease lock must not be held: they wait for their reads, which can wait for this client's lease.
    pub async fn announce_save(&self) -> Result<(), Error> {
        let cursor = self.state.lock().size.get_committed_cursor();
        let is_unshared = self.state.lock().is_unshared;
        if !is_unshared && is_safeguard_enabled(Safeguard::SaveAnnouncement) {
            let request = AnnounceChanges {
                session_id: self.session.id,
                inode_id: self.id,
                growth: None,
                save_id: Some(get_random_u64()),
            };
            // The changes are saved, so the end of the session is no error.
            if *self.session.feature_version.lock() >= FeatureVersion::V5 {
                let size = self.session.resources.call_metadata(&AnnounceSave(request)).await?;
                let known_size = &mut self.state.lock().invalidation.announced_size;
                *known_size = size.map(|size| size.merge(*known_size)).or(*known_size);
            } else {
                self.session.resources.call_metadata(&request).await?;
            }
        }
        let announced = &mut self.state.lock().invalidation.announced;
        *announced = cursor.max(*announced);
        Ok(())
    }

    /// Fences the external cache's copy of the file. The session must have ended.
    pub async fn discard_external_cache(&self) {
        if let Some(cache) = self.session.resources.external_cache.get() {
            cache.discard_file(self.id).await;
        }
    }

    /// Makes the next save of another client notify this one.
    pub(super) async fn send_watch(&self) -> Result<StableSize, Error> {
        self.session.call_metadata(&WatchFile { session_id: self.session.id, inode_id: self.id }).await
    }

    /// Applies another client's changes, after which the file has at least `size`.
    pub async fn invalidate_external_cache(&self, size: StableSize, growth: Option<Growth>) {
        let Some(cache) = self.session.resources.external_cache.get() else { return };
        {
            let mut state = self.state.lock();
            state.invalidation.was_shared = true;
            state.size.bounds.record_announcement(size);
            if let Some(Growth { contents, epoch, end_offset }) = growth {
                state.size.bounds.record_query(contents, end_offset, epoch);
            }
        }
        self.session.recall_watches(Some(self.id)).await;
        cache.invalidate_file(self.id, self.get_latest_size()).await;
    }

    /// Returns whether another client can have changed the file since this one opened it.
    pub fn may_have_remote_changes(&self) -> bool {
        let state = self.state.lock();
        !state.handles.is_empty() && (state.lease < Lease::Read || state.invalidation.was_shared)
    }

    /// Replaces a notification that a former leader may have failed to deliver.
    pub async fn repeat_invalidation(&self) -> Result<(), Error> {
        self.invalidate_external_cache(self.send_watch().await?, None).await;
        Ok(())
    }

    /// Returns the end of this client's changes, without those that can be lost within the same contents.
    pub fn get_written_size(&self) -> StableSize {
        let bounds = &self.state.lock().size.bounds;
        StableSize { contents: bounds.contents, size: bounds.get_commit_limit() }
    }
}
