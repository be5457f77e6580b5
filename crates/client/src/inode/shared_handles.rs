//! The [`crate::File`]s of an inode share one handle for each access mode, so only the first open and the last close
//! send a request.

use std::sync::Arc;

use epochfs_runtime::record_coverage;
use epochfs_types::RequestId;
use parking_lot::Mutex;

use super::Inode;
use crate::Error;
use crate::call_token::is_call_droppable;

struct SharedHandle {
    handle_id: RequestId,
    /// The inode's error count at the first open. A later file gets its own handle, which has lost no write.
    error_count: u64,
    file_count: usize,
}

/// The handle for reading, and the one for writing.
#[derive(Default)]
pub(super) struct SharedHandles(Mutex<[Option<SharedHandle>; 2]>);

enum Removal {
    LastFile,
    OtherFilesRemain,
    /// The file still counts, because the commit of its writes needs the handle.
    NeedsSync,
}

impl Inode {
    /// Lets later opens use `handle_id`, whose open has finished, unless they already have such a handle.
    pub fn offer_handle(&self, handle_id: RequestId, is_writable: bool, error_count: u64) {
        let mut handles = self.shared_handles.0.lock();
        handles[usize::from(is_writable)].get_or_insert(SharedHandle { handle_id, error_count, file_count: 1 });
    }

    /// Returns a handle for a further file, which must pass it to [`Self::release_file`].
    pub fn share_handle(&self, is_writable: bool) -> Option<RequestId> {
        let (error_count, mut handles) = (self.get_error_count(), self.shared_handles.0.lock());
        // A new handle can wait for the recall of a guard, whose holder may be the caller.
        let is_writable = is_writable || (handles[0].is_none() && self.has_guards() && is_call_droppable());
        let handle = handles[usize::from(is_writable)].as_mut().filter(|handle| handle.error_count == error_count)?;
        record_coverage("handle: shared");
        handle.file_count += 1;
        Some(handle.handle_id)
    }

    pub(super) fn has_several_files(&self) -> bool {
        self.count_handles() > 1 || self.shared_handles.0.lock().iter().flatten().any(|handle| handle.file_count > 1)
    }

    /// Like [`Self::release_handle`], but the handle stays open if another file uses it.
    pub async fn release_file(self: &Arc<Self>, handle_id: RequestId, known_error_count: u64) -> Result<(), Error> {
        let mut sync_result = None;
        loop {
            match self.remove_file(handle_id, sync_result.is_some()) {
                Removal::LastFile => return self.release_handle(handle_id, known_error_count).await,
                Removal::OtherFilesRemain => return sync_result.unwrap_or(Ok(())),
                Removal::NeedsSync => {
                    self.session.resources.cancelled_calls.wait_for_calls(Some(self.id)).await;
                    sync_result = Some(self.save(known_error_count).await);
                }
            }
        }
    }

    fn remove_file(&self, handle_id: RequestId, is_synced: bool) -> Removal {
        for (is_writable, slot) in [false, true].into_iter().zip(&mut *self.shared_handles.0.lock()) {
            match slot.as_mut().filter(|handle| handle.handle_id == handle_id) {
                Some(SharedHandle { file_count: 1, .. }) => *slot = None,
                Some(_) if is_writable && !is_synced => return Removal::NeedsSync,
                Some(handle) => {
                    handle.file_count -= 1;
                    return Removal::OtherFilesRemain;
                }
                None => {}
            }
        }
        Removal::LastFile
    }
}
