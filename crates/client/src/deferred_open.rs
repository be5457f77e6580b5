//! A read-only open of a small file that returns without a request. See `docs/developers/metadata.md`.
//!
//! The directory's read lease keeps the file unchanged, and its retention lease keeps it from being deleted. The file
//! gets a handle if it stays open, or if a call needs one.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{Access, Attributes, Operation};
use epochfs_runtime::{record_coverage, spawn};
use epochfs_types::RequestId;
use futures::FutureExt;
use futures::future::Shared;
use tokio::sync::{OwnedRwLockReadGuard, oneshot, watch};

use crate::Error;
use crate::inode::Inode;
use crate::read_cache::FileVersion;
use crate::session::SessionHandle;

/// Time after which a file that is still open gets its handle.
const HANDLE_DELAY: Duration = Duration::from_millis(20);

/// What the owner of a [`DeferredOpen`] has told its task.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HandleUse {
    Unneeded,
    Needed,
    /// The owner closes the handle itself.
    Taken,
}

/// Dropping it closes the handle in the background, if one was requested.
pub(crate) struct DeferredOpen {
    handle_use: watch::Sender<HandleUse>,
    handle_id: Shared<oneshot::Receiver<Result<RequestId, Error>>>,
}

impl DeferredOpen {
    /// `lease_guard` is held until the file has its handle or is closed.
    pub fn start(
        session_handle: SessionHandle,
        inode: Arc<Inode>,
        attributes: Attributes,
        lease_guard: OwnedRwLockReadGuard<bool>,
    ) -> Self {
        record_coverage("lease: open deferred");
        let ((handle_use, mut use_receiver), (id_sender, id_receiver)) =
            (watch::channel(HandleUse::Unneeded), oneshot::channel());
        spawn(async move {
            if let Ok(Err(_)) = tokio::time::timeout(HANDLE_DELAY, use_receiver.changed()).await {
                return;
            }
            let operation = Operation::Open { inode_id: inode.id, access: Access::Read };
            let result = Box::pin(Inode::open_handle(&session_handle.session, operation, false)).await;
            drop(lease_guard);
            // The file may have been dropped.
            let _ = id_sender.send(result.clone().map(|(_, opened)| opened.handle_id));
            let Ok((_, opened)) = result else { return };
            if FileVersion::from(opened.attributes) != FileVersion::from(attributes) {
                // The read lease has expired, and a save has not notified this client. A failure ends the session.
                let _ = inode.repeat_invalidation().await;
            }
            if use_receiver.wait_for(|handle_use| *handle_use == HandleUse::Taken).await.is_err() {
                session_handle.release_in_background(inode, opened.handle_id);
            }
        });
        Self { handle_use, handle_id: id_receiver.shared() }
    }

    /// Returns when the file has its handle.
    pub async fn acquire_handle(&self) -> Result<RequestId, Error> {
        if self.handle_id.peek().is_none() {
            self.handle_use.send_replace(HandleUse::Needed);
        }
        self.handle_id.clone().await.unwrap_or(Err(Error::SessionEnded))
    }

    /// Returns the handle for the caller to close, if a call has needed it.
    pub async fn into_used_handle(self) -> Option<RequestId> {
        if *self.handle_use.borrow() == HandleUse::Unneeded {
            return None;
        }
        self.acquire_handle().await.ok().inspect(|_| _ = self.handle_use.send_replace(HandleUse::Taken))
    }
}
