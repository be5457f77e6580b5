//! Lowers the kernel's size of a file that has shrunk on another mount.
//!
//! The kernel ignores a lower size in a reply, and a short read, if anything has updated the inode since the request.
//! `SEEK_END` would then return the old size, and `sendfile` would return zeros up to it. No notification lowers a size,
//! so the mount calls `statx` on the file until the kernel has adopted one of its replies.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::get_total_length;
use epochfs_client::metadata::InodeId;
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::AtFlags;

use crate::kernel_calls::{run_kernel_call, start_kernel_call};
use crate::kernel_size::BLOCKED_CHECK_INTERVAL;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::path_descriptors::query_attributes;
use crate::thread_progress::is_waiting_for_page;

const MAX_ATTEMPT_COUNT: usize = 1000;
/// Number of consecutive attempts beside a blocked truncation after which that call is assumed to wait for the read.
const MAX_BLOCKED_ATTEMPT_COUNT: usize = 10;
/// The lookup of an alias needs the root directory's lock, whose holder can wait for the page read that started it.
const ALIAS_OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// Longest wait of a request for a step that may need the request's own lock of a directory or a page.
const REPLY_DELAY_LIMIT: Duration = Duration::from_millis(250);

/// The mount's own threads that are calling `statx`. Their requests must not wait for a page read.
#[derive(Default)]
pub struct ReducingThreads(Mutex<FxHashSet<u32>>);

impl ReducingThreads {
    pub fn contains_thread(&self, thread_id: u32) -> bool {
        self.0.lock().contains(&thread_id)
    }

    /// Returns whether the kernel has adopted the current size of `inode`, or `None` if `statx` fails.
    fn adopt_current_size(&self, inode: &OwnedFd) -> Option<bool> {
        let thread_id = nix::unistd::gettid().as_raw() as u32;
        self.0.lock().insert(thread_id);
        let is_adopted = query_size(inode, AtFlags::STATX_FORCE_SYNC).map(|size| has_size_at_most(inode, size));
        self.0.lock().remove(&thread_id);
        is_adopted
    }
}

impl MountState {
    /// Reads pages. The kernel fills the rest of a short read with zeros, so its size must first exclude them.
    pub async fn read_within_kernel_size(
        self: &Arc<Self>,
        open_file: &OpenFile,
        offset: u64,
        length: u64,
        thread_id: u32,
    ) -> Result<Vec<Bytes>, Errno> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let access_guard = open_file.get_inode().page_order.begin_page_read(offset..offset + length).await;
            let chunks = open_file.get_file().read_pages(offset, length).await.map_err(crate::convert_error)?;
            drop(access_guard);
            let end_offset = offset + get_total_length(&chunks);
            if end_offset == offset + length || !open_file.get_inode().kernel_size.may_exceed(end_offset) {
                return Ok(chunks);
            }
            if !self.try_lower_kernel_size(open_file, thread_id, true).await? {
                // The other mount's truncation has not returned, and may clear the rest of its last page at any time.
                // After a failed read of several pages, the kernel reads the one that it needs.
                let has_empty_page = offset + length - end_offset >= rustix::param::page_size() as u64;
                return if has_empty_page { Err(Errno::EIO) } else { Ok(chunks) };
            }
        }
        Err(Errno::EIO)
    }

    /// Like [`Self::lower_kernel_size`], but it does not wait for this mount's change of the size, which may wait for
    /// other mounts. After a failure, or until it ends, each read that depends on the size lowers it too.
    ///
    /// It returns false after a failure.
    pub async fn lower_size_unless_changing(self: &Arc<Self>, open_file: &Arc<OpenFile>) -> bool {
        let file = open_file.get_file();
        if file.get_known_size() < open_file.get_inode().kernel_size.get_upper_bound() {
            let (state, open_file) = (self.clone(), open_file.clone());
            tokio::select! {
                result = epochfs_runtime::spawn(async move { state.lower_kernel_size(&open_file, 0).await }) => {
                    return matches!(result, Ok(Ok(())));
                }
                () = self.size_changes.wait_for_state(file.get_inode(), true) => {}
            }
        }
        true
    }

    /// Call it before a reply with attributes, whose lower `size` would make the kernel clear a part of a cached page.
    pub async fn lower_size_of_cached_file(self: &Arc<Self>, inode_id: InodeId, size: u64) {
        let file = self.files.find_active_file(inode_id);
        if let Some(file) = file.filter(|file| file.get_inode().kernel_size.has_cached_pages()) {
            let result = tokio::time::timeout(REPLY_DELAY_LIMIT, self.lower_size_unless_changing(&file)).await;
            // The kernel then ignores the reply. Only the end of the mount's own `statx` is known.
            if result != Ok(false) && size < file.get_inode().kernel_size.get_upper_bound() {
                self.page_cache.invalidate_attributes(inode_id);
            }
        }
    }

    /// Drops the page in which the file now ends. The kernel would clear its rest, also in a pipe that refers to it.
    ///
    /// The page read that has called this function may have locked that page, so the wait is limited.
    async fn drop_last_page(&self, open_file: &OpenFile) {
        let (inode, size) = (open_file.get_inode(), open_file.get_file().get_known_size());
        if inode.kernel_size.has_cached_pages() && !inode.page_reads.contains_offset(size) {
            let invalidation = self.page_cache.invalidate_range(open_file.get_file().get_inode(), size..size + 1);
            tokio::time::timeout(REPLY_DELAY_LIMIT, invalidation).await.ok();
        }
    }

    /// Makes the kernel's size of `open_file` at most its known size.
    ///
    /// `thread_id` is the caller of the request, or 0.
    pub async fn lower_kernel_size(self: &Arc<Self>, open_file: &OpenFile, thread_id: u32) -> Result<(), Errno> {
        self.try_lower_kernel_size(open_file, thread_id, false).await.map(drop)
    }

    /// Returns whether the last local truncation waits for a page. It has its reply then, and drops all pages. Until it
    /// returns, the kernel adopts no size.
    async fn is_truncation_blocked(self: &Arc<Self>, open_file: &OpenFile) -> bool {
        let last_truncation = *open_file.get_inode().kernel_size.last_truncation.lock();
        let (state, Some((thread_id, call_number))) = (self.clone(), last_truncation) else { return false };
        is_waiting_for_page(thread_id).await
            && run_kernel_call(move || state.inspector.is_blocked_in(thread_id, call_number)).await
    }

    /// Like [`Self::lower_kernel_size`]. If `is_page_read`, it returns false when a local truncation waits for that read.
    async fn try_lower_kernel_size(
        self: &Arc<Self>,
        open_file: &OpenFile,
        thread_id: u32,
        is_page_read: bool,
    ) -> Result<bool, Errno> {
        let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
        let generation = self.generations.find_generation(file.get_inode()).filter(|_| file.is_active());
        let (state, inode_id, generation) = (self.clone(), file.get_inode(), generation.ok_or(Errno::EIO)?);
        let upper_bound = {
            // A size that is being sent can predate the truncation.
            let _raise_guard = kernel_size.raise_lock.write().await;
            kernel_size.get_upper_bound()
        };
        let open_inode = move || state.path_descriptors.open_inode(inode_id, generation, &state.inspector, thread_id);
        let inode = Arc::new(match run_kernel_call(open_inode).await {
            Some(inode) => inode,
            None if !kernel_size.may_exceed(file.get_known_size()) => return Ok(true),
            None => self.open_without_handle(inode_id, thread_id).await.ok_or_else(|| {
                tracing::warn!(%inode_id, "cannot lower the kernel's size: the mount cannot search its mount point");
                Errno::EIO
            })?,
        });
        // The known size is read last, because both can grow.
        let is_lowered =
            || query_size(&inode, AtFlags::STATX_DONT_SYNC).is_some_and(|size| size <= file.get_known_size());
        let (mut attempt_count, mut blocked_attempt_count) = (0, 0);
        'attempts: while !is_lowered() {
            // The kernel ignores all replies during a change of the size.
            let is_idle = self.size_changes.wait_for_state(inode_id, false);
            if tokio::time::timeout(BLOCKED_CHECK_INTERVAL, is_idle).await.is_err() {
                continue;
            }
            attempt_count += 1;
            if attempt_count == 1 {
                self.drop_last_page(open_file).await;
            } else if is_page_read && self.is_truncation_blocked(open_file).await {
                blocked_attempt_count += 1;
                if blocked_attempt_count == MAX_BLOCKED_ATTEMPT_COUNT {
                    return Ok(false);
                }
            } else {
                blocked_attempt_count = 0;
            }
            let (state, inode) = (self.clone(), inode.clone());
            let reduction_guard = open_file.get_inode().begin_reduction(file.get_known_size(), false);
            let mut adoption = start_kernel_call(move || {
                let _reduction_guard = reduction_guard;
                state.reducing_threads.adopt_current_size(&inode)
            });
            // The `statx` that lowers the size then waits for the pages beyond it, which a read may have locked.
            while !is_lowered() {
                match tokio::time::timeout(BLOCKED_CHECK_INTERVAL, &mut adoption).await {
                    Err(_) => {}
                    Ok(Ok(Some(true))) => break 'attempts,
                    // After the reply to a change, the kernel can still wait for the page whose read has called this.
                    Ok(Ok(Some(false))) if attempt_count < MAX_ATTEMPT_COUNT => break,
                    Ok(_) => {
                        tracing::warn!(%inode_id, "the kernel keeps a size from before a truncation");
                        return Err(Errno::EIO);
                    }
                }
            }
        }
        kernel_size.record_reduction(upper_bound, file.get_known_size());
        Ok(true)
    }

    /// Opens `inode_id` through `thread_id`, or else by its alias, which needs the mount point and the root's lock.
    async fn open_without_handle(self: &Arc<Self>, inode_id: InodeId, thread_id: u32) -> Option<OwnedFd> {
        let state = self.clone();
        match run_kernel_call(move || state.path_descriptors.search_process(inode_id, thread_id)).await {
            None => self.open_alias(inode_id).await,
            inode => inode,
        }
    }

    async fn open_alias(self: &Arc<Self>, inode_id: InodeId) -> Option<OwnedFd> {
        let state = self.clone();
        let open = move || state.path_descriptors.open_inode_by_path(inode_id, &state.inode_aliases.get_path(inode_id));
        tokio::time::timeout(ALIAS_OPEN_TIMEOUT, run_kernel_call(open)).await.ok()?
    }
}

fn has_size_at_most(inode: &OwnedFd, size: u64) -> bool {
    query_size(inode, AtFlags::STATX_DONT_SYNC).is_some_and(|kernel_size| kernel_size <= size)
}

fn query_size(inode: &OwnedFd, flags: AtFlags) -> Option<u64> {
    query_attributes(inode, flags).ok().map(|attributes| attributes.stx_size)
}
