//! Keeps an `RWF_APPEND` that the mount cannot see from replacing other mounts' data.
//!
//! FUSE passes such a call on as a plain write at the kernel's size. The mount watches the file's size, so that includes
//! their returned writes. A request at that offset replaces no data of their running ones, and its call can be repeated.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use epochfs_runtime::run_blocking;
use fuser::Errno;

use super::CallRequest;
use crate::caller::SystemCall;
use crate::caller::data_call::may_submit_append;
use crate::caller::submissions::{find_append_flag, has_append_entry};
use crate::convert_error;

impl CallRequest {
    /// Returns whether the kernel may have taken the request's offset from its size of a shared file.
    ///
    /// It fails with `EINTR` if the caller has submitted an append, and the file ends beyond that offset.
    pub(super) async fn may_be_hidden_append(&self, system_call: Option<SystemCall>) -> Result<bool, Errno> {
        if !self.is_at_kernel_size || !self.can_hide_append() {
            return Ok(false);
        }
        let (file, append_flag) = (self.file.get_file(), self.find_io_uring_append_flag(system_call).await);
        if append_flag == Some(false) {
            return Ok(false);
        }
        if !file.is_watching_size() {
            let open_file = self.file.clone();
            epochfs_runtime::spawn(async move { open_file.get_file().watch_size().await });
            // No barrier has ruled out the former sizes, so they would include those of all saves since the open.
            if append_flag.is_none()
                && self.position.offset < self.file.get_inode().kernel_file.get_lower_bound()
                && !self.may_have_submitted_append(system_call).await
            {
                return Ok(false);
            }
        }
        if append_flag == Some(true) && file.get_size().await.map_err(convert_error)? > self.position.offset {
            // The repetition takes its offset from the kernel's size.
            self.file.get_inode().kernel_file.update_size().await;
            return Err(Errno::EINTR);
        }
        Ok(true)
    }

    /// Returns false only if the caller can be inspected, and has no asynchronous operation with `RWF_APPEND`.
    async fn may_have_submitted_append(&self, system_call: Option<SystemCall>) -> bool {
        let thread_id = self.position.thread_id;
        let (state, inode_id) = (self.state.clone(), self.file.get_file().get_inode());
        run_blocking(move || {
            !state.inspector.can_inspect(thread_id)
                || system_call.is_some_and(|call| may_submit_append(thread_id, call))
                || has_append_entry(thread_id, inode_id)
        })
        .await
    }

    fn can_hide_append(&self) -> bool {
        !self.file.get_file().is_cacheable() || self.file.get_inode().parallel_writes.is_enabled()
    }

    /// Rules out that the next request is an append, if it continues a protected block whose rest is within the file.
    ///
    /// The data there would make it fail, and leave half a block.
    pub(super) async fn prepare_continuation(&self) {
        let (file, inode) = (self.file.get_file(), self.file.get_inode());
        if self.is_at_kernel_size || !file.is_watching_size() || file.is_cacheable() {
            return;
        }
        let mut size = inode.kernel_file.get_lower_bound();
        if size <= self.end_offset
            && let Ok(current_size) = file.get_size().await
        {
            size = current_size;
            inode.kernel_file.update_size().await;
        }
        if size > self.end_offset {
            inode.append_offsets.exclude_offset(self.end_offset);
        }
    }

    /// Writes `data` of this request at `offset`, and returns the end offset of the request's written bytes.
    ///
    /// With `may_append`, it ends before data that it would replace, or fails with `EINTR` if that leaves no bytes.
    pub(super) async fn write_part(&self, offset: u64, data: Bytes, may_append: bool) -> Result<u64, Errno> {
        let (file, end_offset) = (self.file.get_file(), offset + data.len() as u64);
        self.file.check_lost_pages()?;
        let mut written_end_offset = offset;
        if may_append {
            written_end_offset = file.write_into_hole(offset, vec![data.clone()]).await.map_err(convert_error)?;
            self.stored_end_offset.fetch_max(written_end_offset, Ordering::Relaxed);
            if written_end_offset == end_offset {
                return Ok(end_offset);
            }
            // Stored bytes beyond the size are remnants of lost writes.
            if file.get_size().await.map_err(convert_error)? > written_end_offset {
                return Some(written_end_offset).filter(|end| *end > self.position.offset).ok_or(Errno::EINTR);
            }
        }
        let data = data.slice((written_end_offset - offset) as usize..);
        let end_offset = file.write_until_full(written_end_offset, vec![data]).await.map_err(convert_error)?;
        self.stored_end_offset.fetch_max(end_offset, Ordering::Relaxed);
        Ok(end_offset)
    }

    async fn find_io_uring_append_flag(&self, system_call: Option<SystemCall>) -> Option<bool> {
        let (thread_id, inode_id) = (self.position.thread_id, self.file.get_file().get_inode());
        system_call.filter(|call| call.number == libc::SYS_io_uring_enter)?;
        run_blocking(move || find_append_flag(thread_id, inode_id)).await
    }
}
