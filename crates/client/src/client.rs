//! The client, which replaces its session after an eviction.

use std::sync::{Arc, Weak};

use epochfs_data_client::{Statistics, StorageClient};
use epochfs_protocol::metadata::InodeId;
use epochfs_runtime::record_coverage;
use epochfs_transport::Endpoint;
use epochfs_types::Epoch;
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::inode::Inode;
use crate::resources::Resources;
use crate::session::{Session, SessionHandle, run_to_completion};
use crate::{ClientOptions, Error, ExternalCache, File};

/// A connection to a cluster. Clones share one session, its caches and its write buffer.
///
/// If the session is evicted, the files that were open fail with [`Error::SessionEnded`], and other calls continue in a
/// new session. Dropping the last clone and its files closes the session in the background.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
}

struct Shared {
    resources: Arc<Resources>,
    /// `None` after `close`.
    session_handle: Mutex<Option<SessionHandle>>,
    /// Held while the session is replaced or closed. It has the error of the close.
    replacement_mutex: tokio::sync::Mutex<Option<Error>>,
    /// The replaced sessions, which may still have open files.
    evicted_sessions: Mutex<Vec<Weak<Session>>>,
    /// See [`Client::interrupt_writer`].
    interrupted_inodes: Mutex<Vec<Weak<Inode>>>,
}

impl Shared {
    async fn close_session(&self, session: &Session) -> Result<(), Error> {
        self.resources.cancelled_calls.refuse_file_changes(session.sync_inodes()).await;
        self.resources.cancelled_calls.wait_for_calls(None).await;
        let inodes = Vec::from_iter(self.interrupted_inodes.lock().iter().filter_map(Weak::upgrade));
        let report_result = try_join_all(inodes.iter().map(|inode| inode.report_interrupted_writer())).await;
        session.close().await.and(report_result)?;
        let evicted_sessions = Vec::from_iter(self.evicted_sessions.lock().iter().filter_map(Weak::upgrade));
        if evicted_sessions.iter().any(|session| session.has_lost_writes()) { Err(Error::SessionEnded) } else { Ok(()) }
    }
}

impl Client {
    /// Opens a session. It waits until the map service and the metadata service answer.
    pub async fn connect(endpoint: Endpoint, options: ClientOptions) -> Result<Self, Error> {
        options.check_values()?;
        let resources = Arc::new(Resources::new(endpoint, options));
        let session_handle = Mutex::new(Some(Session::open(resources.clone()).await?));
        let (replacement_mutex, evicted_sessions, interrupted_inodes) = Default::default();
        Ok(Self {
            shared: Arc::new(Shared {
                resources,
                session_handle,
                replacement_mutex,
                evicted_sessions,
                interrupted_inodes,
            }),
        })
    }

    /// Saves the writes of all files, and ends the session. Later calls fail with [`Error::SessionEnded`].
    ///
    /// A write that is still running 5 s after the others are saved fails, and may have taken effect. The close fails if
    /// a file that is still open has lost a write. A repeated call has the same result.
    pub async fn close(&self) -> Result<(), Error> {
        let shared = self.shared.clone();
        run_to_completion(async move {
            let mut close_error = shared.replacement_mutex.lock().await;
            let session_handle = shared.session_handle.lock().take();
            if let Some(session_handle) = session_handle {
                *close_error = shared.close_session(&session_handle.session).await.err();
            }
            close_error.clone().map_or(Ok(()), Err)
        })
        .await
    }

    /// Makes [`Self::close`] keep `file` out of checkpoints, as an eviction does, unless it is closed before.
    pub fn interrupt_writer(&self, file: &File) {
        if file.is_active() {
            self.shared.interrupted_inodes.lock().push(Arc::downgrade(&file.inode));
        }
    }

    /// `fsync` of a directory. Changes of names are durable when they return, so it fails only if the client is closed.
    pub async fn sync_directory(&self, _directory_id: InodeId) -> Result<(), Error> {
        self.find_session().map(drop).ok_or(Error::SessionEnded)
    }

    /// Returns the current session, which may have ended.
    pub(crate) fn find_session(&self) -> Option<Arc<Session>> {
        self.shared.session_handle.lock().as_ref().map(|handle| handle.session.clone())
    }

    /// Frees the cached data of a file, so that its next reads go to the storage servers.
    pub fn discard_cached_data(&self, inode_id: InodeId) {
        self.shared.resources.read_cache.forget_file(inode_id);
    }

    /// Like [`Self::discard_cached_data`], for each file that is not open.
    pub fn discard_data_of_closed_files(&self) {
        let (session, cache) = (self.find_session(), &self.shared.resources.read_cache);
        for inode_id in cache.list_files() {
            if session
                .as_ref()
                .and_then(|session| session.find_inode(inode_id))
                .is_none_or(|inode| inode.count_handles() == 0)
            {
                cache.forget_file(inode_id);
            }
        }
    }

    /// Returns the epoch of the cached map. It never decreases.
    pub fn get_epoch(&self) -> Epoch {
        self.get_storage_client().get_epoch()
    }

    /// Returns the counters of the requests to storage servers.
    pub fn get_statistics(&self) -> Statistics {
        self.get_storage_client().get_statistics()
    }

    /// Returns the client of the storage servers, which has the routing map.
    pub fn get_storage_client(&self) -> &StorageClient {
        &self.shared.resources.storage
    }

    /// Returns the value of `CLOCK_BOOTTIME` until which the current session cannot be evicted without its knowledge.
    ///
    /// After an eviction, saves no longer wait for the [`ExternalCache`], so it must be unused from then until a renewal.
    pub fn get_lease_deadline(&self) -> std::time::Duration {
        let session_handle = self.shared.session_handle.lock();
        session_handle.as_ref().map(|handle| handle.session.get_lease_deadline()).unwrap_or_default()
    }

    /// Makes other clients' saves update `cache`, for the files that are opened afterwards. It fails if one is set.
    pub fn set_external_cache(&self, cache: Arc<dyn ExternalCache>) -> Result<(), Error> {
        let result = self.shared.resources.external_cache.set(cache);
        result.map_err(|_| Error::InvalidArgument("the client already has an external cache".to_owned()))
    }

    pub(crate) fn get_resources(&self) -> &Arc<Resources> {
        &self.shared.resources
    }

    /// Returns a valid session, which is a new one if the current one has been evicted.
    pub(crate) async fn get_session(&self) -> Result<SessionHandle, Error> {
        self.shared.resources.cancelled_calls.wait_for_calls(None).await;
        loop {
            let session_handle = self.shared.session_handle.lock().clone().ok_or(Error::SessionEnded)?;
            if session_handle.session.wait_valid().await.is_ok() {
                return Ok(session_handle);
            }
            // The mutex must not depend on a caller that polls this future.
            Box::pin(run_to_completion(self.shared.clone().replace_session(session_handle.session))).await?;
        }
    }
}

impl Shared {
    async fn replace_session(self: Arc<Self>, session: Arc<Session>) -> Result<(), Error> {
        let _replacement_guard = self.replacement_mutex.lock().await;
        if self.session_handle.lock().as_ref().is_some_and(|current| Arc::ptr_eq(&current.session, &session)) {
            record_coverage("session: replaced after an eviction");
            tracing::warn!(session_id = %session.id, "the session was evicted; opening a new one");
            let new_handle = Session::open(self.resources.clone()).await?;
            *self.session_handle.lock() = Some(new_handle);
            let mut evicted_sessions = self.evicted_sessions.lock();
            evicted_sessions.retain(|session| session.strong_count() > 0);
            evicted_sessions.push(Arc::downgrade(&session));
        }
        Ok(())
    }
}
