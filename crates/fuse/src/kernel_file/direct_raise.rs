//! Raises the kernel's size on the calling thread, which spares an extending parallel write three thread switches.
//!
//! The null store blocks only if a read has locked the new last page. The arrival of that read starts the same observation of
//! the thread as [`MountState::notify_size`] makes.

use std::sync::Arc;

use epochfs_kernel_cache::{CallId, CallResult, Event, Request};
use futures::FutureExt;

use super::{DriverState, KernelFile};
use crate::caller::get_procfs_thread_id;
use crate::mount_state::MountState;
use crate::thread_progress::BLOCKED_CHECK_INTERVAL;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DirectRaise {
    None,
    /// The thread that holds the driver's lock takes a raise that the state machine starts now.
    Offered {
        thread_id: u32,
    },
    Running {
        thread_id: u32,
        id: CallId,
        size: u64,
    },
}

impl DirectRaise {
    /// Returns false if the call `id` needs a task.
    pub(super) fn take_call(&mut self, id: CallId, size: u64) -> bool {
        let Self::Offered { thread_id } = *self else { return false };
        *self = Self::Running { thread_id, id, size };
        true
    }
}

impl KernelFile {
    /// Like [`Self::update_size`]. The calling thread must be free to block until a page read has been answered.
    pub fn start_direct_raise(self: &Arc<Self>, mount: &MountState) -> super::Ticket {
        thread_local!(static THREAD_ID: u32 = get_procfs_thread_id());
        let has_no_padding = self.padding.wait_for_readers(u64::MAX, || false).now_or_never().is_some();
        let mut state = self.state.lock();
        let has_no_pages = state.cache.get_lease().is_none() && !state.cache.has_page_reads();
        if !(has_no_padding && has_no_pages && state.direct_raise == DirectRaise::None && !state.is_detached) {
            return self.submit_locked(&mut state, Request::SizeUpdate, 0);
        }
        state.direct_raise = DirectRaise::Offered { thread_id: THREAD_ID.with(|id| *id) };
        let ticket = self.submit_locked(&mut state, Request::SizeUpdate, 0);
        let raise @ DirectRaise::Running { size, .. } = state.direct_raise else {
            state.direct_raise = DirectRaise::None;
            return ticket;
        };
        drop(state);
        mount.notifier.invalidate_attributes(self.inode_id);
        let is_raised = mount.notifier.raise_size(self.inode_id, size);
        self.finish_direct_raise(raise, if is_raised { CallResult::Done } else { CallResult::Failed });
        ticket
    }

    fn finish_direct_raise(self: &Arc<Self>, raise: DirectRaise, result: CallResult) {
        let state = &mut *self.state.lock();
        if let DirectRaise::Running { id, .. } = raise
            && state.direct_raise == raise
        {
            state.direct_raise = DirectRaise::None;
            self.apply_event(state, Event::CallFinished(id, result));
        }
    }

    /// Call it when a page read arrives. The size has been raised once the storing thread has blocked.
    pub(super) fn observe_direct_raise(self: &Arc<Self>, state: &DriverState) {
        let (raise @ DirectRaise::Running { thread_id, .. }, Some(mount)) = (state.direct_raise, self.mount.upgrade())
        else {
            return;
        };
        let file = self.clone();
        mount.kernel_files.runtime.clone().spawn(async move {
            while file.state.lock().direct_raise == raise {
                tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
                if mount.inspector.is_blocked_in(thread_id, libc::SYS_writev) {
                    file.finish_direct_raise(raise, CallResult::Done);
                }
            }
        });
    }
}
