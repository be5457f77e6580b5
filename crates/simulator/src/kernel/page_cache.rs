//! The kernel's reads, writes, invalidations and truncations of cached pages.

use std::ops::Range;
use std::sync::{Arc, Weak};

use epochfs_kernel_cache::CallerId;
use epochfs_runtime::spawn;

use super::{Descriptor, Kernel, PAGE_BYTES, Page, State, get_page_indexes};

const MAX_READ_AHEAD_PAGE_COUNT: u64 = 4;

impl State {
    fn get_locked_page(&mut self, index: u64) -> &mut Page {
        self.pages.get_mut(&index).filter(|page| page.is_locked).expect("only its holder removes a locked page")
    }

    pub(super) fn has_page_writes(&self, indexes: Range<u64>) -> bool {
        self.written_indexes.range(indexes).next().is_some()
    }
}

impl Kernel {
    /// Returns false if the page is absent.
    async fn lock_page(&self, index: u64) -> bool {
        self.wait_for(|state| match state.pages.get_mut(&index) {
            Some(page) => (!std::mem::replace(&mut page.is_locked, true)).then_some(true),
            None => Some(false),
        })
        .await
    }

    /// Locks the first page of `indexes` that `is_selected`, and removes the indexes up to it.
    async fn lock_next_page(&self, indexes: &mut Range<u64>, is_selected: fn(&Page) -> bool) -> Option<u64> {
        loop {
            self.pause_thread().await;
            let index = *self.state.lock().pages.range(indexes.clone()).find(|(_, page)| is_selected(page))?.0;
            indexes.start = index + 1;
            if self.lock_page(index).await {
                return Some(index);
            }
        }
    }

    fn unlock_page(&self, index: u64) {
        self.update_state(|state| state.get_locked_page(index).is_locked = false);
    }

    async fn wait_for_page_write(&self, index: u64) {
        self.wait_until(|state| !state.written_indexes.contains(&index)).await;
    }

    /// Waits for the page's writeback flag. A kernel with late writes clears it once it has copied the page.
    async fn wait_for_writeback_flag(&self, index: u64) {
        if !self.properties.has_late_page_writes {
            self.wait_for_page_write(index).await;
        }
    }

    /// Cleans the locked page `index` and queues its `WRITE`. Returns false if it was clean.
    fn start_page_write(self: &Arc<Self>, index: u64) -> bool {
        let data = self.update_state(|state| {
            let page = state.get_locked_page(index);
            let data = page.data.clone().filter(|_| std::mem::take(&mut page.is_dirty))?;
            assert!(state.written_indexes.insert(index), "a page becomes dirty only after its last write");
            Some(data)
        });
        let Some(mut data) = data else { return false };
        let descriptor = self.writable_descriptors.lock().iter().find_map(Weak::upgrade);
        let (kernel, descriptor) = (self.clone(), descriptor.expect("a mapping writes its pages when it ends"));
        spawn(async move {
            let send_request = |state: &mut State| {
                state.sent_write_count += usize::from(!state.blocks_page_writes);
                (!state.blocks_page_writes).then_some(state.size)
            };
            data.truncate(kernel.wait_for(send_request).await.saturating_sub(index * PAGE_BYTES) as usize);
            if !data.is_empty() {
                kernel.pause_thread().await;
                kernel.driver.write_page(&descriptor, index * PAGE_BYTES, data).await;
                kernel.pause_thread().await;
            }
            kernel.update_state(|state| {
                state.sent_write_count -= 1;
                state.written_indexes.remove(&index);
            });
        });
        true
    }

    /// `filemap_write_and_wait_range`.
    pub(super) async fn write_dirty_pages(self: &Arc<Self>, range: &Range<u64>) {
        let mut indexes = get_page_indexes(range);
        while let Some(index) = self.lock_next_page(&mut indexes, |page| page.is_dirty).await {
            self.start_page_write(index);
            self.unlock_page(index);
        }
        let indexes = Vec::from_iter(self.state.lock().written_indexes.range(get_page_indexes(range)).copied());
        for index in indexes {
            self.wait_for_writeback_flag(index).await;
        }
    }

    /// `fuse_set_nowrite`. The inode lock must be held.
    pub(super) async fn block_page_writes(&self) {
        self.update_state(|state| state.blocks_page_writes = true);
        self.wait_until(|state| state.sent_write_count == 0).await;
    }

    /// `fuse_sync_writes`. The inode lock must be held.
    pub(super) async fn wait_for_all_page_writes(&self) {
        // Linux sends a write as it is queued, so none is left unsent here.
        self.wait_until(|state| state.sent_write_count == state.written_indexes.len()).await;
        self.block_page_writes().await;
        self.update_state(|state| state.blocks_page_writes = false);
    }

    /// `invalidate_inode_pages2_range`. It writes dirty pages, and waits at each locked one.
    pub(super) async fn invalidate_pages(self: &Arc<Self>, range: &Range<u64>) {
        let mut indexes = get_page_indexes(range);
        while let Some(index) = self.lock_next_page(&mut indexes, |_| true).await {
            self.wait_for_writeback_flag(index).await;
            self.update_state(|state| state.get_locked_page(index).is_mapped = false);
            if self.start_page_write(index) {
                self.wait_for_page_write(index).await;
            }
            self.update_state(|state| state.pages.remove(&index));
        }
    }

    /// `truncate_pagecache_range`. It discards whole pages, also dirty ones, and clears the other bytes of `range`.
    pub(super) async fn truncate_pages(&self, range: Range<u64>) {
        let mut indexes = get_page_indexes(&range);
        while let Some(index) = self.lock_next_page(&mut indexes, |_| true).await {
            self.wait_for_writeback_flag(index).await;
            let [start, end] =
                [range.start, range.end].map(|offset| offset.saturating_sub(index * PAGE_BYTES).min(PAGE_BYTES));
            self.update_state(|state| {
                let page = state.get_locked_page(index);
                page.data.iter_mut().for_each(|data| data[start as usize..end as usize].fill(0));
                page.is_locked = false;
                if end - start == PAGE_BYTES {
                    state.pages.remove(&index);
                }
            });
        }
    }

    /// Sends the `READ` of the locked, empty pages `indexes`, and unlocks them.
    async fn read_pages(&self, descriptor: &Descriptor, indexes: Range<u64>, caller: Option<CallerId>) {
        self.wait_until(|state| !state.has_page_writes(indexes.clone())).await;
        let (range, version) =
            (indexes.start * PAGE_BYTES..indexes.end * PAGE_BYTES, self.state.lock().attribute_version);
        self.pause_thread().await;
        let mut data = self.driver.read_pages(descriptor, range.clone(), caller).await;
        self.state.lock().answered_read_count += 1;
        self.pause_thread().await;
        self.update_state(|state| {
            state.answered_read_count -= 1;
            let end_offset = range.start + data.len() as u64;
            // `fuse_short_read`.
            if end_offset < range.end.min(state.size) && version == state.attribute_version && !state.is_size_unstable {
                (state.size, state.attribute_version) = (end_offset, version + 1);
            }
            data.resize((range.end - range.start) as usize, 0);
            for (index, data) in indexes.zip(data.chunks(PAGE_BYTES as usize)) {
                let page = state.get_locked_page(index);
                (page.data, page.is_locked) = (Some(data.to_vec()), false);
            }
        });
    }

    /// Starts to read the page `index` and some of its neighbours, unless it is present.
    async fn start_read_ahead(self: &Arc<Self>, descriptor: &Arc<Descriptor>, index: u64, caller: Option<CallerId>) {
        let start_index = index.saturating_sub(self.world.draw_value(0..MAX_READ_AHEAD_PAGE_COUNT) / 2);
        let end_index = index + self.world.draw_value(1..MAX_READ_AHEAD_PAGE_COUNT);
        let end_index = end_index.min(self.state.lock().size.div_ceil(PAGE_BYTES)).max(index + 1);
        self.pause_thread().await;
        let indexes = self.update_state(|state| {
            let is_absent = |index: &u64| !state.pages.contains_key(index);
            let last_index = (index..end_index).take_while(is_absent).last()?;
            let indexes = (start_index..=index).rev().take_while(is_absent).last()?..last_index + 1;
            state.pages.extend(indexes.clone().map(|index| (index, Page { is_locked: true, ..Page::default() })));
            Some(indexes)
        });
        if let Some(indexes) = indexes {
            let (kernel, descriptor) = (self.clone(), descriptor.clone());
            spawn(async move { kernel.read_pages(&descriptor, indexes, caller).await });
        }
    }

    /// Runs `access` on the page at `offset` through a shared mapping, or returns `None` for `SIGBUS`.
    pub(super) async fn access_mapping<T>(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        (offset, is_store, caller): (u64, bool, Option<CallerId>),
        access: impl FnOnce(&mut [u8]) -> T,
    ) -> Option<T> {
        let index = offset / PAGE_BYTES;
        let is_beyond_size = || index * PAGE_BYTES >= self.state.lock().size;
        loop {
            if let Some(page) = self.state.lock().pages.get_mut(&index)
                && page.is_mapped
                && (page.is_dirty || !is_store)
            {
                let data = page.data.as_mut().expect("a mapped page has data");
                return Some(access(&mut data[(offset % PAGE_BYTES) as usize..]));
            }
            if is_beyond_size() {
                return None;
            }
            self.start_read_ahead(descriptor, index, caller).await;
            if !self.lock_page(index).await {
                continue;
            }
            if is_store {
                self.wait_for_page_write(index).await;
            }
            let is_within_size = !is_beyond_size();
            self.update_state(|state| {
                let page = state.get_locked_page(index);
                page.is_mapped |= is_within_size;
                page.is_dirty |= is_within_size && is_store;
                page.is_locked = false;
            });
            // A pause here at every attempt would only repeat the fault.
            if self.world.draw_bool(0.2) {
                self.pause_thread().await;
            }
        }
    }

    /// `filemap_splice_read` of one page: returns its bytes from `offset` on, up to the kernel's size.
    pub(super) async fn splice_page(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        offset: u64,
        caller: Option<CallerId>,
    ) -> Vec<u8> {
        let (index, initial_size) = (offset / PAGE_BYTES, self.state.lock().size);
        while offset < initial_size.min(self.state.lock().size) {
            self.start_read_ahead(descriptor, index, caller).await;
            let copy_page = |state: &mut State| match state.pages.get(&index) {
                Some(page) => page.data.clone().map(|data| Some((data, state.size))),
                None => Some(None),
            };
            if let Some((mut data, size)) = self.wait_for(copy_page).await {
                data.truncate(size.min(initial_size).saturating_sub(index * PAGE_BYTES) as usize);
                return data.split_off(data.len().min((offset % PAGE_BYTES) as usize));
            }
        }
        Vec::new()
    }
}
