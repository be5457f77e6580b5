//! Keeps a file immutable while an external cache serves its reads. See `journal/design/cached-reads.md`.
//!
//! The service knows one pin for each handle, which ends with that handle. The files that share a handle share its pin.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_protocol::metadata::{MetadataError, Operation};
use epochfs_runtime::{record_coverage, spawn};
use epochfs_types::RequestId;
use tokio::sync::{Mutex, watch};

use super::Inode;
use crate::Error;

/// The handle is usually closed within this time after its last [`FlagPin`] is dropped, which saves a commit.
const UNPIN_DELAY: Duration = Duration::from_millis(50);

/// No client can clear the file's immutable flag until this is dropped, its file is closed, or the session ends.
#[derive(Debug)]
pub struct FlagPin {
    _receiver: watch::Receiver<()>,
}

/// The handles that the service has pinned. Each [`FlagPin`] has a receiver. It is locked during each request.
#[derive(Default)]
pub(super) struct PinnedHandles(Mutex<BTreeMap<RequestId, watch::Sender<()>>>);

impl Inode {
    /// Returns `None` if the file does not have the flag. It is not cancel-safe.
    pub async fn pin_immutable_flag(self: &Arc<Self>, handle_id: RequestId) -> Result<Option<FlagPin>, Error> {
        let mut handles = self.pinned_handles.0.lock().await;
        if let Some(sender) = handles.get(&handle_id) {
            return Ok(Some(FlagPin { _receiver: sender.subscribe() }));
        }
        let operation = Operation::SetFlagPin { inode_id: self.id, handle_id, is_pinned: true };
        match self.session.mutate_attributes(operation).await {
            Err(Error::Metadata(MetadataError::NotPermitted)) => return Ok(None),
            result => result?,
        };
        let (sender, _receiver) = watch::channel(());
        handles.insert(handle_id, sender.clone());
        spawn(unpin_when_unused(Arc::downgrade(self), handle_id, sender));
        Ok(Some(FlagPin { _receiver }))
    }
}

async fn unpin_when_unused(inode: Weak<Inode>, handle_id: RequestId, sender: watch::Sender<()>) {
    loop {
        sender.closed().await;
        tokio::time::sleep(UNPIN_DELAY).await;
        let Some(inode) = inode.upgrade() else { return };
        let mut handles = inode.pinned_handles.0.lock().await;
        if sender.is_closed() {
            handles.remove(&handle_id);
            if inode.state.lock().handles.contains_key(&handle_id) {
                record_coverage("immutable flag: unpinned before the close");
                let operation = Operation::SetFlagPin { inode_id: inode.id, handle_id, is_pinned: false };
                // After a failure, the pin ends with its handle.
                let _ = inode.session.mutate_attributes(operation).await;
            }
            return;
        }
    }
}
