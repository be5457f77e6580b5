//! The mount's side of the page guard's size fence. See `journal/design/size-fence.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochfs_kernel_cache::{Event, FENCE_SIZE_BYTES, Request};
use fuser::{Errno, OpenAccMode, OpenFlags};

use super::{DriverState, KernelFile};
use crate::mount_state::MountState;
use crate::page_guard::{FenceConditions, GuardSlot, GuardTable};

pub(super) struct FenceState {
    /// It exists from the first open for reading until the last close, with the conditions that the table has.
    slot: Option<(GuardSlot, FenceConditions)>,
    pub(super) appender_id: Option<u32>,
    is_answering_seek: bool,
    /// The guard's last fence that this inode has taken into account.
    fence_id: u64,
    /// Whether the guard can have read a slot of this inode that has been removed since.
    has_former_slot: bool,
    /// Whether the state machine has had the start of a fence, and not its end.
    is_required: bool,
}

impl FenceState {
    pub(super) fn new(table: &GuardTable) -> Self {
        let (fence_id, is_required) = table.get_fence_status();
        // The kernel can have forgotten the inode since the guard read its slot.
        let has_former_slot = is_required && table.is_guard_raising();
        let fence_id = if has_former_slot { 0 } else { fence_id };
        Self { slot: None, appender_id: None, is_answering_seek: false, fence_id, has_former_slot, is_required: false }
    }
}

impl KernelFile {
    /// Passes the start and the end of a fence to the state machine.
    pub(super) fn read_fence_status(self: &Arc<Self>, mount: &Arc<MountState>, state: &mut DriverState) {
        let ((fence_id, is_required), fence) = (mount.guard_table.get_fence_status(), &mut state.fence);
        let is_listed = fence.slot.is_some() | std::mem::take(&mut fence.has_former_slot);
        let is_new = std::mem::replace(&mut fence.fence_id, fence_id) != fence_id;
        if is_listed && (is_new || is_required) && !fence.is_required && !state.is_detached {
            fence.is_required = true;
            self.may_have_fence_size.store(true, Ordering::SeqCst);
            self.run_state_machine(mount, state, Event::FenceStarted);
        }
        // The inode of an ended session keeps its size. It makes no calls once it is detached.
        let awaits_detachment = || state.cache.is_open() && mount.files.has_only_evicted_files(self.inode_id);
        if state.fence.is_required && (state.is_detached || !(is_required || awaits_detachment())) {
            state.fence.is_required = false;
            self.run_state_machine(mount, state, Event::FenceEnded);
        }
    }

    /// Updates the slot after a change of the state.
    pub(super) fn publish_fence_conditions(self: &Arc<Self>, mount: &Arc<MountState>, state: &mut DriverState) {
        let FenceState { slot, appender_id, is_answering_seek, has_former_slot, .. } = &mut state.fence;
        if !state.cache.is_open() {
            *appender_id = None;
            *has_former_slot |= slot.take().is_some();
        } else if let Some((slot, published_conditions)) = slot {
            let (appender_id, is_answering_seek) = (*appender_id, *is_answering_seek);
            let conditions =
                FenceConditions { appender_id, is_answering_seek, tail_offset: state.cache.find_tail_offset() };
            if std::mem::replace(published_conditions, conditions) != conditions {
                slot.set_conditions(conditions);
            }
        }
        self.read_fence_status(mount, state);
    }

    /// Applies `change`, and returns whether the kernel can have the size of a fence. If not, the guard sees the change.
    fn update_fence_state(self: &Arc<Self>, change: impl FnOnce(&mut FenceState)) -> bool {
        let state = &mut *self.state.lock();
        change(&mut state.fence);
        self.mount.upgrade().inspect(|mount| self.publish_fence_conditions(mount, state));
        state.cache.is_fenced()
    }

    /// Call it after the [`Request::Open`] of a descriptor with `flags` has been submitted.
    pub fn list_for_fence(self: &Arc<Self>, table: &Arc<GuardTable>, flags: OpenFlags, thread_id: u32) {
        let state = &mut *self.state.lock();
        if flags.0 & libc::O_APPEND != 0 {
            state.fence.appender_id = Some(thread_id);
        }
        if flags.acc_mode() != OpenAccMode::O_WRONLY && state.fence.slot.is_none() && !state.is_detached {
            let FenceState { appender_id, is_answering_seek, .. } = state.fence;
            let conditions =
                FenceConditions { appender_id, is_answering_seek, tail_offset: state.cache.find_tail_offset() };
            let slot = table.allocate_slot(self.inode_id);
            slot.set_conditions(conditions);
            state.fence.slot = Some((slot, conditions));
        }
        self.mount.upgrade().inspect(|mount| self.publish_fence_conditions(mount, state));
    }

    /// Keeps the guard from raising the size of the kernel's next inode with this ID.
    pub fn unlist_from_fence(self: &Arc<Self>) {
        self.update_fence_state(|fence| fence.slot = None);
    }

    /// Returns whether the reply to a `SEEK_END` may be sent now. [`Self::end_seek`] must then follow it.
    pub(super) fn try_begin_seek(self: &Arc<Self>) -> bool {
        let is_fenced = self.update_fence_state(|fence| fence.is_answering_seek = true);
        if is_fenced {
            self.end_seek();
        }
        !is_fenced
    }

    pub fn end_seek(self: &Arc<Self>) {
        self.update_fence_state(|fence| fence.is_answering_seek = false);
    }

    /// Call it under the inode lock. No append can then take its offset from the fence.
    pub async fn wait_for_fence_removal(self: &Arc<Self>) {
        self.submit_request(Request::FenceRemoval, 0).finish().await.ok();
    }

    /// Call it at the start of a write or a truncation. It fails if the kernel can have taken `offset` from a fence.
    pub async fn refuse_fence_offset(self: &Arc<Self>, offset: u64) -> Result<(), Errno> {
        if !self.may_have_fence_size.load(Ordering::SeqCst) && offset != FENCE_SIZE_BYTES {
            return Ok(());
        }
        self.update_fence_state(|_| ());
        let may_be_fence_size = {
            let state = self.state.lock();
            self.may_have_fence_size.swap(state.cache.is_fenced(), Ordering::SeqCst) && !state.is_detached
        };
        if may_be_fence_size && offset == FENCE_SIZE_BYTES {
            self.record_inode_lock();
            self.wait_for_fence_removal().await;
            return Err(Errno::EINTR);
        }
        Ok(())
    }

    /// Call it before the reply to a write with `flags`. The next append would otherwise precede the guard's barrier.
    pub async fn finish_write(self: &Arc<Self>, flags: OpenFlags, thread_id: u32) {
        if flags.0 & libc::O_APPEND != 0 && self.update_fence_state(|fence| fence.appender_id = Some(thread_id)) {
            self.wait_for_fence_removal().await;
        }
    }
}

impl MountState {
    /// Publishes the end of the session's lease, and removes a fence that is no longer required.
    pub fn renew_guard_table(&self) {
        self.guard_table.extend_deadline(self.client.get_lease_deadline());
        if self.guard_table.get_fence_status().1 {
            self.guard_table.try_release_fence();
            if !self.guard_table.get_fence_status().1 {
                self.kernel_files.list_files().iter().for_each(|file| _ = file.update_fence_state(|_| ()));
            }
        }
    }
}
