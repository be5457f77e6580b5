//! Lets one client continue the work of another, its *peer*, which has the same files open.
//!
//! The new client copies the peer's locks, so both hold them until one of the sessions is ended. A failure of either
//! client at any moment thus loses no lock.

use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::metadata::{CloseSession, Lock};
use epochfs_runtime::spawn;
use epochfs_types::{FeatureVersion, SessionId};

use crate::resources::Resources;
use crate::session::run_to_completion;
use crate::{Client, Error, File};

impl Client {
    /// Returns the cluster's feature version, as of the last renewal.
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.find_session().map(|session| *session.feature_version.lock()).unwrap_or_default()
    }

    /// Returns the current session, if it is valid and all of its changes are saved.
    pub fn find_clean_session(&self) -> Option<SessionId> {
        self.find_session().filter(|session| session.is_valid() && session.is_clean()).map(|session| session.id)
    }

    /// Reports the reads so far for their access times, which otherwise happens within seconds.
    pub async fn send_accesses(&self) {
        if let Some(session) = self.find_session() {
            session.send_accesses().await;
        }
    }

    /// Ends the session of a peer in the background, once `precondition` has completed.
    ///
    /// The peer must have saved its changes, and must make no more. Lock requests wait from now on until that session has
    /// ended, because its copies of this client's locks would conflict with them.
    pub fn end_peer_session(&self, session_id: SessionId, precondition: impl Future<Output = ()> + Send + 'static) {
        let resources = self.get_resources().clone();
        resources.peer_count.send_modify(|count| *count += 1);
        spawn(async move {
            precondition.await;
            if let Err(error) = resources.call_metadata(&CloseSession { session_id, has_unsaved_writes: false }).await {
                tracing::warn!(%session_id, %error, "cannot end a peer's session, which keeps its locks until its eviction");
            }
            resources.peer_count.send_modify(|count| *count -= 1);
        });
    }

    /// Waits until the sessions of [`Self::end_peer_session`] have ended.
    pub async fn wait_for_peers(&self) {
        self.get_resources().wait_for_peers().await;
    }

    /// Like [`Self::close`], but once all changes are saved it waits at most `timeout` for the metadata service, and for other
    /// clients' caches.
    ///
    /// It returns false if the session then has to time out, as after a crash.
    pub async fn close_within(&self, timeout: Duration) -> Result<bool, Error> {
        let Some(session) = self.find_session() else { return self.close().await.map(|()| true) };
        let give_up = async {
            loop {
                let was_clean = session.is_clean() && !session.has_lost_writes();
                tokio::time::sleep(timeout + session.resources.cancelled_calls.get_max_close_delay()).await;
                if was_clean && session.is_clean() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.close() => result.map(|()| true),
            () = give_up => Ok(session.is_closed.load(Ordering::Relaxed)),
        }
    }
}

impl Resources {
    pub async fn wait_for_peers(&self) {
        self.peer_count.subscribe().wait_for(|count| *count == 0).await.map(drop).expect("self is the sender");
    }
}

impl File {
    /// Like [`Self::sync`], and leaves no commit for later, as [`Client::find_clean_session`] requires.
    pub async fn commit_writes(&self) -> Result<(), Error> {
        self.sync().await?;
        self.inode.sync(u64::MAX).await
    }

    /// Waits until the cancelled lock requests are undone, and the running unlocks have ended.
    pub async fn wait_for_lock_changes(&self) {
        self.inode.wait_for_lock_changes().await;
    }

    /// Returns the locks that this client holds on the file.
    pub fn list_locks(&self) -> Vec<Lock> {
        self.inode.list_locks()
    }

    /// Gives this client the locks and the size watch of the session `peer_id`, whose [`Self::list_locks`] are `locks`.
    ///
    /// The peer must change no lock until one of the two has called [`Client::end_peer_session`]. It needs feature version 4.
    pub async fn copy_locks(&self, peer_id: SessionId, locks: &[Lock]) -> Result<(), Error> {
        let (inode, locks) = (self.acquire_handle().await?.clone(), locks.to_vec());
        run_to_completion(async move { inode.copy_locks(peer_id, locks).await }).await
    }
}
