//! Reads whose buffer is a shared mapping of a file of this mount. See `journal/reads-into-mappings.md`.
//!
//! The kernel pins the buffer's pages before the request, and fills them at the reply. An invalidation in between removes
//! them from the page cache, so the bytes would be lost. The mount therefore also stores them through the caller's mapping.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_client::metadata::InodeId;
use fuser::Errno;
use nix::sys::uio::{RemoteIoVec, process_vm_writev};
use nix::unistd::Pid;

use super::ReadRequest;
use crate::caller::read_memory;
use crate::data_call::{DataCall, Direction};
use crate::io_uring::submissions::find_read_address;
use crate::kernel_calls::run_kernel_call;
use crate::mount_state::MountState;
use crate::thread_paths::find_thread_path;

/// Length of one store. A shorter one is less likely to overlap an invalidation itself.
const STORE_BYTES: usize = 64 * 1024;
const MAX_ATTEMPT_COUNT: usize = 100;

impl ReadRequest {
    /// Stores `chunks`, which are the reply, in the parts of the caller's buffer that map a file of this mount.
    pub(super) async fn fill_mapped_buffers(
        self,
        state: &Arc<MountState>,
        inode_id: InodeId,
        chunks: &[Bytes],
    ) -> Result<(), Errno> {
        if !state.files.may_have_writable_pages() {
            return Ok(());
        }
        let (state, chunks) = (state.clone(), chunks.to_vec());
        run_kernel_call(move || self.store_chunks(&state, inode_id, &chunks).unwrap_or(Ok(()))).await
    }

    /// Returns `None` if the call cannot be inspected, or has no such buffer.
    fn store_chunks(self, state: &MountState, inode_id: InodeId, chunks: &[Bytes]) -> Option<Result<(), Errno>> {
        let maps = std::fs::read(find_thread_path(self.thread_id, "maps")?).ok()?;
        let mappings = list_writable_mappings(&String::from_utf8_lossy(&maps), state.path_descriptors.get_device()?);
        mappings.first()?;
        let system_call = state.inspector.find_system_call(self.thread_id)?;
        let (data, mut index) = (chunks.concat(), 0);
        let buffers = if system_call.number == libc::SYS_io_uring_enter {
            let address = find_read_address(self.thread_id, inode_id, self.offset..self.offset + self.length)?;
            vec![RemoteIoVec { base: address as usize, len: data.len() }]
        } else {
            let call = DataCall::decode(self.thread_id, system_call, Direction::Read, self.offset, false)?;
            call.list_buffers(call.find_index(inode_id, self.offset)?, data.len())
        };
        for buffer in buffers {
            let buffer = buffer.base..buffer.base.saturating_add(buffer.len.min(data.len() - index));
            for mapping in &mappings {
                let end_address = buffer.end.min(mapping.end);
                for address in (buffer.start.max(mapping.start)..end_address).step_by(STORE_BYTES) {
                    // A killed caller gets its reply early, and another process can then have its ID.
                    state.inspector.find_system_call(self.thread_id).filter(|current| *current == system_call)?;
                    let part = &data[index + address - buffer.start..][..STORE_BYTES.min(end_address - address)];
                    if !store_bytes(self.thread_id, address, part) {
                        return Some(Err(Errno::EFAULT));
                    }
                }
            }
            index += buffer.len();
        }
        Some(Ok(()))
    }
}

/// Returns whether `data` is at `address` afterwards. The store pins its pages too, so it is checked.
fn store_bytes(thread_id: u32, address: usize, data: &[u8]) -> bool {
    let (target, mut stored_data) = ([RemoteIoVec { base: address, len: data.len() }], vec![0; data.len()]);
    (0..MAX_ATTEMPT_COUNT).any(|_| {
        process_vm_writev(Pid::from_raw(thread_id as i32), &[IoSlice::new(data)], &target).is_ok()
            && read_memory(thread_id, address as u64, &mut stored_data).is_some()
            && stored_data == data
    })
}

/// Returns the addresses of the shared, writable mappings of files on `device`, from the text of `/proc/TID/maps`.
fn list_writable_mappings(text: &str, (major, minor): (u32, u32)) -> Vec<Range<usize>> {
    let device = format!("{major:02x}:{minor:02x}");
    let parse_line = |line: &str| {
        let mut fields = line.split(' ');
        let ((start, end), permissions) = (fields.next()?.split_once('-')?, fields.next()?);
        let is_selected = permissions.contains('w') && permissions.ends_with('s') && fields.nth(1)? == device;
        is_selected.then_some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    text.lines().filter_map(parse_line).collect()
}
