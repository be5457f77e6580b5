//! Reads and writes of the kernel's pages, and the direct changes that are ordered with them.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use epochfs_client::metadata::InodeId;
use epochfs_client::{Error, ExternalCache, get_total_length, is_call_withdrawn};
use epochfs_kernel_cache::{ChangeKind, Event, PageLease, Permit, Request};
use fuser::Errno;
use futures::future::{BoxFuture, join_all};

use super::{KernelFile, Ticket};
use crate::convert_error;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_gate::WorkClass;

/// Held reads count against the kernel's limit of background requests, which the writes of a recall need too. Beyond this
/// number, a read of several pages fails, and the kernel reads the one that it needs without that limit.
const MAX_PAGE_READ_COUNT: usize = 512;
/// Upper limit of the attempts of one page read, each of which another mount's truncation has cut short.
const MAX_WATCHED_READ_COUNT: usize = 100;

/// Lasts until the reply to a page read is sent.
pub struct PageReadGuard {
    mount: Arc<MountState>,
    ticket: Ticket,
}

impl Drop for PageReadGuard {
    fn drop(&mut self) {
        self.mount.kernel_files.page_read_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl KernelFile {
    /// Runs `change` while the kernel has no pages of `range`. It returns the size to which the reply raises the kernel's.
    pub async fn run_change(
        self: &Arc<Self>,
        (kind, range): (ChangeKind, Range<u64>),
        thread_id: u32,
        change: impl Future<Output = Result<u64, Errno>>,
    ) -> Result<u64, Errno> {
        let mut ticket = self.submit_request(Request::Change(kind, range.clone()), thread_id);
        ticket.wait_for_permit().await?;
        self.padding.wait_for_readers(range.end, || self.has_page_reads()).await;
        let end_offset = change.await?;
        if matches!(kind, ChangeKind::Allocation | ChangeKind::HolePunch) {
            self.submit_request(Request::Growth(end_offset), 0).finish().await.ok();
        }
        let id = ticket.id.take().expect("the change is running");
        self.send_event(Event::ChangeApplied { id, end_offset, is_delivered: !is_call_withdrawn() });
        Ok(end_offset)
    }

    /// Writes and drops all pages, and releases their lease.
    pub(super) async fn release_lease(self: Arc<Self>) {
        self.send_event(Event::LeaseRecalled);
        self.submit_request(Request::LeaseEnd, 0).finish().await.ok();
    }

    /// Returns whether the kernel can have dirty pages.
    pub fn has_exclusive_lease(&self) -> bool {
        self.state.lock().cache.get_lease() == Some(PageLease::Exclusive)
    }
}

impl MountState {
    /// Writes and drops the pages of every file that can have dirty ones.
    pub async fn write_dirty_pages(&self) {
        let files = Vec::from_iter(self.files.list_files().iter().map(|file| file.get_inode().kernel_file.clone()));
        join_all(files.into_iter().filter(|file| file.has_exclusive_lease()).map(KernelFile::release_lease)).await;
    }

    /// Reads pages for a mapping or for `sendfile`.
    pub async fn read_pages(
        self: &Arc<Self>,
        open_file: &OpenFile,
        range: Range<u64>,
        thread_id: u32,
    ) -> Result<(Vec<Bytes>, PageReadGuard), Errno> {
        loop {
            let (chunks, guard) = self.fetch_pages(open_file, range.clone(), thread_id).await?;
            let file = &open_file.get_inode().kernel_file;
            file.send_event(Event::PagesFetched(guard.ticket.id.expect("the read is running")));
            if get_total_length(&chunks) == range.end - range.start || !file.state.lock().cache.is_fenced() {
                return Ok((chunks, guard));
            }
        }
    }

    async fn fetch_pages(
        self: &Arc<Self>,
        open_file: &OpenFile,
        range: Range<u64>,
        thread_id: u32,
    ) -> Result<(Vec<Bytes>, PageReadGuard), Errno> {
        let (file, inode) = (open_file.get_file(), open_file.get_inode());
        let read_count = self.kernel_files.page_read_count.fetch_add(1, Ordering::Relaxed);
        let ticket = inode.kernel_file.submit_request(Request::PageRead(range.clone()), thread_id);
        let mut guard = PageReadGuard { mount: self.clone(), ticket };
        if read_count >= MAX_PAGE_READ_COUNT && range.end - range.start > rustix::param::page_size() as u64 {
            return Err(Errno::EIO);
        }
        let mut attempt_count = 1;
        let (chunks, length) = loop {
            let Permit::ReadPages { size_limit } = guard.ticket.wait_for_permit().await? else {
                unreachable!("a page read gets no other permit");
            };
            let guard_slot = inode.guard_slot.get_or_init(|| {
                self.files.record_first_page_read(file.get_inode());
                self.guard_table.allocate_slot(file.get_inode())
            });
            guard_slot.record_read(range.clone());
            let length = size_limit.min(range.end).saturating_sub(range.start);
            let chunks = file.read(range.start, length).await.map_err(convert_error)?;
            open_file.check_lost_stores()?;
            if get_total_length(&chunks) == length {
                break (chunks, length);
            }
            // A lost write, or another mount during a watch, has cut the file. The kernel would show zeros up to its size.
            if !inode.kernel_file.has_watch() || attempt_count == MAX_WATCHED_READ_COUNT {
                return Err(Errno::EIO);
            }
            attempt_count += 1;
            guard.ticket = inode.kernel_file.submit_request(Request::PageRead(range.clone()), thread_id);
        };
        inode.kernel_file.find_writable_guard().inspect(|guard| guard.record_pages(range.clone(), &chunks));
        if range.start + length < range.end {
            self.record_short_page_read(&inode.kernel_file, range.start + length, thread_id).await;
        }
        // The service can give the lease to another mount once the session's own has expired.
        self.guard_table.extend_deadline(file.wait_for_valid_session().await.map_err(convert_error)?);
        if self.kernel_files.refuses_page_reads.load(Ordering::SeqCst) {
            return Err(Errno::ENOTCONN);
        }
        Ok((chunks, guard))
    }

    /// Writes and drops all pages, and fails later reads of pages.
    pub async fn close_page_cache(&self) {
        self.kernel_files.refuses_page_reads.store(true, Ordering::SeqCst);
        join_all(
            self.kernel_files.list_files().into_iter().filter(|file| file.has_pages()).map(KernelFile::release_lease),
        )
        .await;
    }
}

impl OpenFile {
    /// Writes the dirty `pages` at `offset`. The kernel reports an error only once, and any read can consume that report.
    pub async fn write_pages(&self, offset: u64, pages: Bytes) -> Result<(), Errno> {
        let (file, inode) = (self.get_file(), self.get_inode());
        inode.page_losses.record_write();
        let write = async {
            self.check_lost_pages()?;
            let Some(guard) = inode.kernel_file.find_writable_guard() else {
                if !file.is_active() {
                    return Err(convert_error(Error::SessionEnded));
                }
                tracing::error!(inode_id = %file.get_inode(), offset, "the kernel writes a page without the exclusive lease");
                return Err(Errno::EIO);
            };
            file.write_pages(&guard, offset, pages).await.map_err(convert_error)
        };
        write.await.inspect_err(|errno| {
            inode.page_losses.record_loss(*errno);
            file.record_lost_write();
        })
    }

    /// Fails if a page could lack a store that a mapping of this descriptor has seen.
    fn check_lost_stores(&self) -> Result<(), Errno> {
        let losses = &self.get_inode().page_losses;
        let is_lost = self.check_lost_pages().is_err() || (losses.has_writes() && self.get_file().has_lost_writes());
        if is_lost { Err(Errno::EIO) } else { Ok(()) }
    }
}

/// Applies other mounts' saves, and evictions, to the kernel.
pub struct KernelCache(pub Weak<MountState>);

impl ExternalCache for KernelCache {
    /// The kernel has no older pages: the other mount has had a lease, or the library has recalled the watch. A file that is being opened gets its size then.
    fn invalidate_file(&self, inode_id: InodeId, _: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let Some(state) = self.0.upgrade() else { return };
            let _permit = state.gate.enter(WorkClass::KernelUpdate).await;
            if let Some(file) = state.files.find_active_file(inode_id) {
                file.get_inode().kernel_file.update_size().await;
                state.wait_for_started_appends(&file).await;
            }
        })
    }

    fn discard_file(&self, inode_id: InodeId) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if let Some(state) = self.0.upgrade() {
                let _permit = state.gate.enter(WorkClass::KernelUpdate).await;
                state.fence_evicted_files(inode_id).await;
            }
        })
    }
}
