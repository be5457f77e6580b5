//! The running truncations and `fallocate` calls of this mount, which wait for the confirmations of other mounts.
//!
//! Until their replies, the kernel adopts no lower size, and during a truncation it writes no dirty page. Another mount
//! can be in the same state, so this mount's confirmation of that mount's save must not wait for these replies.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_client::metadata::{Attributes, InodeId};
use epochfs_client::{ChangeGuard, Error, File, prevent_withdrawal};
use fuser::{Errno, FallocateFlags};
use tokio::sync::{Notify, watch};

use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::remote_saves::STALL_TIME;

/// Replaces [`STALL_TIME`] for a file that no other mount writes.
const LEASED_STALL_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
struct ChangeState {
    interrupt: Notify,
    /// Whether a truncation has been applied, and waits only for the other mounts.
    is_applied: AtomicBool,
    /// Whether pages that the truncation has removed can still be cached.
    has_removed_pages: AtomicBool,
    /// Whether no page may be cached, because the kernel can get an error for a truncation that takes effect.
    blocks_page_reads: bool,
}

#[derive(Default)]
pub struct SizeChanges(watch::Sender<Vec<(InodeId, Arc<ChangeState>)>>);

pub struct SizeChange<'a> {
    changes: &'a SizeChanges,
    state: Arc<ChangeState>,
    _withdrawal_guard: Option<ChangeGuard>,
}

impl SizeChange<'_> {
    /// Truncates `file`. After [`SizeChanges::interrupt_change`], it fails with `EINTR` although the change has been
    /// applied. The announcement then continues.
    pub async fn truncate_file(&self, state: &MountState, file: &File, size: u64) -> Result<(), Error> {
        file.set_size_unannounced(size).await?;
        let Some(open_file) = state.files.find_active_file(file.get_inode()).filter(|_| !self.state.blocks_page_reads)
        else {
            return self.announce_size(file).await;
        };
        // Both steps can wait for a dirty page, which the kernel writes only after the reply.
        let timeout = if file.is_cacheable() { LEASED_STALL_TIME } else { STALL_TIME };
        tokio::time::timeout(timeout, open_file.get_inode().kernel_size.clearing.prepare_locked_growth(size))
            .await
            .ok();
        // The kernel discards only the pages beyond the size in the reply, which includes other mounts' later growth.
        let is_stalled = tokio::time::timeout(timeout, state.discard_truncated_pages(&open_file, size)).await.is_err();
        self.state.has_removed_pages.store(is_stalled, Ordering::SeqCst);
        self.announce_size(file).await
    }

    /// Drops the remaining pages that the truncation to `size` has removed, if the kernel keeps them at a reply with `attributes`.
    pub async fn finish_truncation(&self, state: &MountState, size: u64, attributes: &Attributes) {
        if self.state.has_removed_pages.load(Ordering::SeqCst)
            && let Some(open_file) = state.files.find_active_file(attributes.inode_id)
            && attributes.size.max(open_file.get_file().get_known_size()) > size
        {
            state.drop_clean_pages(&open_file, size).await;
        }
    }

    /// Like [`Self::truncate_file`], but it never shrinks `file`.
    pub async fn extend_file(&self, file: &File, size: u64) -> Result<(), Error> {
        file.allocate_unannounced(0, size).await?;
        self.announce_size(file).await
    }

    async fn announce_size(&self, file: &File) -> Result<(), Error> {
        self.changes.0.send_modify(|_| self.state.is_applied.store(true, Ordering::SeqCst));
        tokio::select! {
            biased;
            result = file.announce_changes() => result,
            () = self.state.interrupt.notified() => Err(Error::Interrupted),
        }
    }
}

impl Drop for SizeChange<'_> {
    fn drop(&mut self) {
        self.changes.0.send_modify(|changes| changes.retain(|(_, other)| !Arc::ptr_eq(other, &self.state)));
    }
}

impl SizeChanges {
    pub fn begin_change(&self, inode_id: InodeId) -> SizeChange<'_> {
        let state = Arc::new(ChangeState::default());
        self.0.send_modify(|changes| changes.push((inode_id, state.clone())));
        SizeChange { changes: self, state, _withdrawal_guard: None }
    }

    /// The kernel drops the truncated pages only at a successful reply. The truncation of a killed caller therefore either
    /// runs to its end, or no page is cached until it has been applied.
    pub fn begin_truncation(&self, inode_id: InodeId, has_cached_pages: impl FnOnce() -> bool) -> SizeChange<'_> {
        let mut state = Arc::default();
        self.0.send_modify(|changes| {
            state = Arc::new(ChangeState { blocks_page_reads: !has_cached_pages(), ..ChangeState::default() });
            changes.push((inode_id, state.clone()));
        });
        SizeChange { changes: self, _withdrawal_guard: (!state.blocks_page_reads).then(prevent_withdrawal), state }
    }

    /// Call it before a page read, after recording that `inode_id` has cached pages.
    pub async fn wait_until_readable(&self, inode_id: InodeId) {
        let mut receiver = self.0.subscribe();
        let is_blocking = |(id, state): &(InodeId, Arc<ChangeState>)| {
            *id == inode_id && state.blocks_page_reads && !state.is_applied.load(Ordering::SeqCst)
        };
        receiver.wait_for(|changes| !changes.iter().any(is_blocking)).await.map(drop).expect("self is the sender");
    }

    /// Waits until the presence of a change of `inode_id` equals `is_running`.
    pub async fn wait_for_state(&self, inode_id: InodeId, is_running: bool) {
        let mut receiver = self.0.subscribe();
        let result = receiver.wait_for(|changes| changes.iter().any(|(id, _)| *id == inode_id) == is_running).await;
        result.map(drop).expect("self is the sender");
    }

    pub fn interrupt_change(&self, inode_id: InodeId) {
        let changes = self.0.borrow();
        changes.iter().filter(|(id, _)| *id == inode_id).for_each(|(_, state)| state.interrupt.notify_waiters());
    }
}

impl MountState {
    /// `fallocate`. No space is reserved, so a call that would do nothing else fails.
    pub async fn allocate_range(
        &self,
        open_file: &OpenFile,
        range: Range<u64>,
        mode: FallocateFlags,
    ) -> Result<(), Errno> {
        let clears_range = mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        let keeps_size = mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        if keeps_size && !clears_range {
            return Err(Errno::EOPNOTSUPP);
        }
        let (file, Range { start, end }) = (open_file.get_file(), range);
        let _size_change = self.size_changes.begin_change(file.get_inode());
        // Another mount's append must not start in the range after that has been cleared.
        if clears_range && !keeps_size && !file.is_cacheable() {
            file.allocate_unannounced(start, end - start).await.map_err(convert_error)?;
        }
        if clears_range {
            let punch =
                async { file.punch_hole_unannounced(start, end - start).await.map(|()| end).map_err(convert_error) };
            self.run_direct_change(open_file, start..end, false, punch).await?;
            file.announce_changes().await.map_err(convert_error)?;
        }
        if !keeps_size {
            file.allocate(start, end - start).await.map_err(convert_error)?;
            open_file.get_inode().kernel_size.clearing.prepare_locked_growth(end).await;
            open_file.get_inode().kernel_size.record_growth(end);
            open_file.sync_size_change().await.map_err(convert_error)?;
        }
        Ok(())
    }
}
