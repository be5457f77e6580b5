//! The steps of the system calls, in the order in which Linux takes its locks and sends its requests.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochfs_kernel_cache::{CallerId, ChangeKind, Event, FENCE_SIZE_BYTES, ReplyPlan};
use epochfs_runtime::spawn;

use super::{Descriptor, Kernel, WORD_BYTES, get_page_indexes};

const WHOLE_FILE: Range<u64> = 0..u64::MAX;

impl Kernel {
    /// `open`, after the lookup of the name. The reply has `FOPEN_KEEP_CACHE`.
    pub async fn open_file(self: &Arc<Self>, is_writable: bool, caller: Option<CallerId>) -> Arc<Descriptor> {
        self.get_size(caller).await;
        let descriptor = self.driver.open_file(is_writable, caller).await;
        if is_writable {
            self.writable_descriptors.lock().push(Arc::downgrade(&descriptor));
        }
        descriptor
    }

    /// `munmap` and `close`. The `RELEASE` follows the descriptor's last read or write of pages.
    pub async fn close_file(self: &Arc<Self>, descriptor: Arc<Descriptor>) -> impl Future<Output = ()> + use<> {
        if descriptor.is_writable {
            self.sync_file(&descriptor).await;
        }
        let kernel = self.clone();
        let release = spawn(async move {
            let mut descriptor = descriptor;
            loop {
                kernel.pause_thread().await;
                match Arc::try_unwrap(descriptor) {
                    Ok(descriptor) => break kernel.driver.release_file(descriptor).await,
                    Err(shared_descriptor) => descriptor = shared_descriptor,
                }
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
        async { release.await.expect("the client does not crash") }
    }

    /// `fsync`.
    pub async fn sync_file(self: &Arc<Self>, descriptor: &Descriptor) {
        let _inode_guard = self.inode_lock.lock().await;
        self.write_dirty_pages(&WHOLE_FILE).await;
        self.wait_for_all_page_writes().await;
        self.pause_thread().await;
        self.driver.sync_file(descriptor).await;
    }

    /// Writes the dirty pages as the flusher thread does, without the inode lock.
    pub async fn flush_pages(self: &Arc<Self>) {
        self.write_dirty_pages(&WHOLE_FILE).await;
    }

    /// Evicts the clean pages, as memory pressure does.
    pub fn reclaim_pages(&self) {
        self.update_state(|state| {
            let written_indexes = &state.written_indexes;
            state.pages.retain(|index, page| page.is_locked || page.is_dirty || written_indexes.contains(index));
        });
    }

    /// `fuse_change_attributes` with the result of `request`. Returns the reply's size.
    pub(super) async fn query_attributes(&self, request: impl Future<Output = ReplyPlan>) -> u64 {
        let version = self.state.lock().attribute_version;
        self.pause_thread().await;
        let plan = request.await;
        self.pause_thread().await;
        let old_size = self.update_state(|state| {
            (version == state.attribute_version && !state.is_size_unstable).then(|| state.adopt_reply(plan))
        });
        if old_size.is_some_and(|size| size != plan.size) {
            self.truncate_pages(plan.size..u64::MAX).await;
        }
        plan.size
    }

    /// `fstat`, which returns the size of its reply.
    pub async fn get_size(&self, caller: Option<CallerId>) -> u64 {
        self.query_attributes(self.driver.get_attributes(false, caller)).await
    }

    /// `SEEK_END`, which returns the kernel's size.
    pub async fn seek_to_end(&self, caller: Option<CallerId>) -> u64 {
        let _inode_guard = self.inode_lock.lock().await;
        self.query_attributes(self.driver.get_attributes(true, caller)).await;
        self.pause_thread().await;
        self.state.lock().size
    }

    /// Clears the pages of `range`, by which a `fallocate` or a `SETATTR` extends the kernel's size.
    async fn clear_growth(&self, range: Range<u64>) {
        if self.clears_growth && !range.is_empty() {
            self.truncate_pages(range).await;
        }
    }

    /// The end of `fuse_do_setattr`. The kernel adopts the reply however late.
    async fn adopt_forced_reply(self: &Arc<Self>, plan: ReplyPlan) {
        self.pause_thread().await;
        let old_size = self.update_state(|state| {
            state.blocks_page_writes = false;
            state.adopt_reply(plan)
        });
        if old_size != plan.size {
            self.clear_growth(old_size..plan.size).await;
            self.truncate_pages(plan.size..u64::MAX).await;
            self.invalidate_pages(&WHOLE_FILE).await;
        }
        self.pause_thread().await;
        self.update_state(|state| state.is_size_unstable = false);
    }

    /// `fchmod`.
    pub async fn change_mode(self: &Arc<Self>, caller: Option<CallerId>) {
        let _inode_guard = self.inode_lock.lock().await;
        self.pause_thread().await;
        self.adopt_forced_reply(self.driver.change_mode(caller).await).await;
    }

    /// The `GETXATTR` of `security.capability`. The kernel omits it if an earlier one has found nothing.
    async fn query_capabilities(&self, caller: Option<CallerId>) {
        if self.world.draw_bool(0.8) {
            self.driver.query_capabilities(caller).await;
            self.pause_thread().await;
        }
    }

    /// `ftruncate`.
    pub async fn truncate_file(self: &Arc<Self>, descriptor: &Descriptor, size: u64, caller: Option<CallerId>) {
        self.query_capabilities(caller).await;
        let _inode_guard = self.inode_lock.lock().await;
        self.block_page_writes().await;
        self.update_state(|state| state.is_size_unstable = true);
        self.pause_thread().await;
        self.adopt_forced_reply(self.driver.truncate_file(descriptor, size, caller).await).await;
    }

    /// `fallocate` that extends the file to `size`.
    pub async fn allocate_file(&self, descriptor: &Descriptor, size: u64, caller: Option<CallerId>) {
        let _inode_guard = self.inode_lock.lock().await;
        self.query_capabilities(caller).await;
        self.update_state(|state| state.is_size_unstable = true);
        self.pause_thread().await;
        self.driver.change_file(descriptor, (ChangeKind::Allocation, size..size), Vec::new(), caller).await;
        self.pause_thread().await;
        let old_size = self.state.lock().size;
        self.clear_growth(old_size..size).await;
        self.update_state(|state| state.raise_size(size));
        self.pause_thread().await;
        self.update_state(|state| state.is_size_unstable = false);
    }

    /// `fallocate` with `FALLOC_FL_PUNCH_HOLE`.
    pub async fn punch_hole(self: &Arc<Self>, descriptor: &Descriptor, range: Range<u64>, caller: Option<CallerId>) {
        let _inode_guard = self.inode_lock.lock().await;
        self.write_dirty_pages(&(range.start..u64::MAX)).await;
        self.wait_for_all_page_writes().await;
        self.query_capabilities(caller).await;
        self.pause_thread().await;
        self.driver.change_file(descriptor, (ChangeKind::HolePunch, range.clone()), Vec::new(), caller).await;
        self.truncate_pages(range).await;
    }

    /// `pwrite` of `data` at `offset`, or an append. Returns the offset that the data has in the file.
    pub async fn write_file(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        offset: Option<u64>,
        data: Vec<u8>,
        caller: Option<CallerId>,
    ) -> u64 {
        let _inode_guard = self.inode_lock.lock().await;
        let kind = if offset.is_some() { ChangeKind::Write } else { ChangeKind::Append };
        // The mount refuses such an append, and its caller repeats it.
        while offset.is_none() && self.state.lock().size == FENCE_SIZE_BYTES && self.driver.is_fenced() {
            self.driver.send_event(Event::InodeLocked);
            self.driver.wait_for_fence_removal().await;
            self.pause_thread().await;
        }
        let offset = offset.unwrap_or_else(|| self.state.lock().size);
        let range = offset..offset + data.len() as u64;
        self.write_dirty_pages(&range).await;
        if self.state.lock().has_page_writes(get_page_indexes(&range)) {
            self.wait_for_all_page_writes().await;
        }
        self.invalidate_pages(&range).await;
        self.pause_thread().await;
        let file_offset = self.driver.change_file(descriptor, (kind, range.clone()), data, caller).await;
        self.pause_thread().await;
        self.update_state(|state| state.raise_size(range.end));
        file_offset
    }

    /// The steps of a direct read before its request. They take the inode lock only for an unanswered write of a page.
    pub(super) async fn prepare_direct_read(self: &Arc<Self>, range: &Range<u64>) {
        self.write_dirty_pages(range).await;
        if self.state.lock().has_page_writes(get_page_indexes(range)) {
            let _inode_guard = self.inode_lock.lock().await;
            self.wait_for_all_page_writes().await;
        }
    }

    /// `pread`.
    pub async fn read_file(self: &Arc<Self>, descriptor: &Descriptor, range: Range<u64>) -> Vec<u8> {
        self.prepare_direct_read(&range).await;
        self.pause_thread().await;
        self.driver.read_file(descriptor, range).await
    }

    /// `sendfile` from `offset` to the end of its page.
    pub async fn send_file(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        offset: u64,
        caller: Option<CallerId>,
    ) -> Vec<u8> {
        self.splice_page(descriptor, offset, caller).await
    }

    /// Replaces the word at `offset` of a shared mapping with `new_value`, if any. Returns its old value, or `None` for
    /// `SIGBUS`.
    pub async fn exchange_word(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        offset: u64,
        new_value: Option<u64>,
        caller: Option<CallerId>,
    ) -> Option<u64> {
        let exchange = |data: &mut [u8]| {
            let word: &mut [u8; WORD_BYTES as usize] = data.first_chunk_mut().expect("a word lies within its page");
            u64::from_le_bytes(std::mem::replace(word, new_value.map_or(*word, u64::to_le_bytes)))
        };
        self.access_mapping(descriptor, (offset, new_value.is_some(), caller), exchange).await
    }
}
