//! Reads whose buffer is a shared mapping of a file of this mount. See `journal/bugs/kernel-pages.md`.
//!
//! The kernel pins the buffer's pages before the request, and fills them at the reply. An invalidation in between removes
//! them from the page cache, so the bytes would be lost. The mount therefore also stores them through the caller's mapping.

use std::fs::File;
use std::io::IoSlice;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_client::metadata::InodeId;
use fuser::Errno;
use nix::sys::uio::{RemoteIoVec, process_vm_writev};
use nix::unistd::Pid;

use super::CallInspector;
use crate::caller::data_call::{DataCall, Direction};
use crate::caller::read_memory;
use crate::caller::submissions::find_read_address;
use crate::caller::thread_paths::find_thread_path;
use crate::kernel_calls::run_kernel_call;
use crate::mount_state::MountState;
use crate::split_read::ReadRequest;

/// Length of one store. A shorter one is less likely to overlap an invalidation itself.
const STORE_BYTES: usize = 64 * 1024;
const MAX_ATTEMPT_COUNT: usize = 100;
/// The bits of an entry of `/proc/TID/pagemap` for a page that is in memory, and for one that is not private.
const PRESENT_FLAG: u64 = 1 << 63;
const SHARED_FLAG: u64 = 1 << 61;

impl CallInspector {
    /// Returns true only if `buffers` are private memory of `thread_id`. Unlike its `maps`, that is quick to read.
    pub(super) fn has_private_pages(&self, thread_id: u32, buffers: &[RemoteIoVec]) -> Option<bool> {
        let files = self.files_by_thread_id.lock().get(&thread_id)?.clone();
        let pagemap =
            files.pagemap.get_or_init(|| File::open(find_thread_path(thread_id, "pagemap")?).ok()).as_ref()?;
        let (_permit, page_bytes) = (self.memory_read_permits.try_acquire().ok()?, rustix::param::page_size());
        for buffer in buffers {
            let pages = buffer.base / page_bytes..buffer.base.checked_add(buffer.len)?.div_ceil(page_bytes);
            let mut entries = vec![[0; 8]; pages.len()];
            if pagemap.read_exact_at(entries.as_flattened_mut(), 8 * pages.start as u64).is_err() {
                // The file belongs to the address space from before an `execve`.
                self.files_by_thread_id.lock().remove(&thread_id);
                return None;
            }
            if entries.iter().any(|entry| u64::from_ne_bytes(*entry) & (PRESENT_FLAG | SHARED_FLAG) != PRESENT_FLAG) {
                return Some(false);
            }
        }
        Some(true)
    }
}

impl ReadRequest {
    /// Stores `chunks`, which are the reply, in the parts of the caller's buffer that map a file of this mount.
    pub async fn fill_mapped_buffers(
        self,
        state: &Arc<MountState>,
        inode_id: InodeId,
        chunks: &[Bytes],
    ) -> Result<(), Errno> {
        if !state.files.may_have_writable_pages() || !self.may_have_shared_buffer(&state.inspector, inode_id).await {
            return Ok(());
        }
        let (state, chunks) = (state.clone(), chunks.to_vec());
        run_kernel_call(move || self.store_chunks(&state, inode_id, &chunks).unwrap_or(Ok(()))).await
    }

    /// Returns false if the caller cannot be inspected, or the request's buffer is private memory.
    async fn may_have_shared_buffer(self, inspector: &CallInspector, inode_id: InodeId) -> bool {
        let Some(system_call) = inspector.find_system_call(self.thread_id) else { return false };
        let Some(call) = inspector.decode_call(self.thread_id, system_call, Direction::Read, self.offset, false).await
        else {
            return system_call.number == libc::SYS_io_uring_enter;
        };
        let index = if call.get_byte_count() == self.length { Some(0) } else { call.find_index(inode_id, self.offset) };
        index.is_some_and(|index| {
            inspector.has_private_pages(self.thread_id, &call.list_buffers(index, self.length as usize)) != Some(true)
        })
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
            let buffer = buffer.base..buffer.base.saturating_add(buffer.len);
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
