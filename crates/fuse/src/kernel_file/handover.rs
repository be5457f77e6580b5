//! The part of a [snapshot](crate::handover) that describes the kernel's regular files.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::{CallerId, IdleState, InodeCache, Request};
use fuser::FileAttr;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::table::Entry;
use super::{DriverState, KernelFile, KernelFiles};
use crate::handover::Obstacle;
use crate::handover::encodings::FileAttrEncoding;
use crate::mount_state::MountState;

#[derive(Serialize, Deserialize)]
pub struct KernelFilesSnapshot {
    /// Each inode with its lookup count.
    entries: Vec<(InodeId, u64, Option<KernelFileSnapshot>)>,
    refuses_page_reads: bool,
    may_splice_padding: bool,
}

/// It has the fields of [`IdleState`].
#[derive(Serialize, Deserialize)]
struct KernelFileSnapshot {
    #[serde(with = "FileAttrEncoding")]
    attributes: FileAttr,
    thread_ids: [u32; 2],
    appender_id: Option<u32>,
    file_size: u64,
    kernel_sizes: RangeInclusive<u64>,
    former_sizes: Vec<RangeInclusive<u64>>,
    open_count: usize,
    writable_count: usize,
}

impl KernelFile {
    fn take_snapshot(&self) -> Result<KernelFileSnapshot, Obstacle> {
        let Self {
            state,
            inode_id,
            mount: _,
            gate: _,
            page_exclusion: _,
            // The successor assumes that it is true.
            may_have_fence_size: _,
            // The pause waits for them.
            descriptor_users: _,
            padding: _,
            seek_replies: _,
            resizing_replies: _,
        } = self;
        let DriverState {
            cache,
            attributes,
            thread_ids,
            fence,
            is_detached,
            // They belong to requests and to the lease, which an idle state does not have.
            last_request_id: _,
            waiters: _,
            lease_task: _,
            lease_index: _,
            lease_guard: _,
            unsent_reply_count: _,
            direct_raise: _,
        } = &*state.lock();
        let IdleState { file_size, kernel_sizes, former_sizes, open_count, writable_count } = (cache.find_idle_state())
            .filter(|_| !is_detached)
            .ok_or_else(|| format!("the kernel's pages or size of the inode {inode_id} are changing"))?;
        Ok(KernelFileSnapshot {
            attributes: *attributes,
            thread_ids: *thread_ids,
            appender_id: fence.appender_id,
            file_size,
            kernel_sizes,
            former_sizes,
            open_count,
            writable_count,
        })
    }

    fn restore_snapshot(mount: &Arc<MountState>, snapshot: KernelFileSnapshot) -> Arc<Self> {
        let KernelFileSnapshot {
            attributes,
            thread_ids,
            appender_id,
            file_size,
            kernel_sizes,
            former_sizes,
            open_count,
            writable_count,
        } = snapshot;
        let file = Self::new(mount, attributes);
        file.may_have_fence_size.store(true, Ordering::SeqCst);
        let idle_state = IdleState { file_size, kernel_sizes, former_sizes, open_count, writable_count };
        let mut state = file.state.lock();
        state.cache = InodeCache::from_idle_state(mount.kernel_files.get_properties(), idle_state);
        (state.thread_ids, state.fence.appender_id) = (thread_ids, appender_id);
        drop(state);
        file
    }

    /// Returns the threads whose last reply the kernel may not have applied. An unknown one has the ID 0.
    pub fn list_unconfirmed_callers(&self) -> Vec<u32> {
        let callers = self.state.lock().cache.list_unconfirmed_callers();
        callers.into_iter().map(|caller| caller.map_or(0, |CallerId(thread_id)| thread_id)).collect()
    }

    /// Waits until no caller can still use a size or a page that it has got.
    pub async fn wait_for_reply_users(&self) {
        self.seek_replies.wait_until_applied().await;
        self.resizing_replies.wait_until_applied().await;
        self.padding.wait_for_readers(u64::MAX, || self.has_page_reads()).await;
    }

    /// Starts [`Self::update_size`], if the file is open.
    pub fn start_size_update(self: &Arc<Self>) -> Option<impl Future<Output = ()> + use<>> {
        let is_open = self.state.lock().cache.is_open();
        let ticket = is_open.then(|| self.submit_request(Request::SizeUpdate, 0))?;
        Some(async { _ = ticket.finish().await })
    }
}

impl KernelFiles {
    pub fn take_snapshot(&self) -> Result<KernelFilesSnapshot, Obstacle> {
        let Self {
            entries,
            refuses_page_reads,
            may_splice_padding,
            // The handshake gives it.
            has_late_page_writes: _,
            runtime: _,
            own_threads: _,
            page_read_count: _,
        } = self;
        let entries = entries.lock().clone().into_iter().map(|(inode_id, Entry { lookup_count, file })| {
            Ok((inode_id, lookup_count, file.map(|file| file.take_snapshot()).transpose()?))
        });
        Ok(KernelFilesSnapshot {
            entries: entries.collect::<Result<_, Obstacle>>()?,
            refuses_page_reads: refuses_page_reads.load(Ordering::SeqCst),
            may_splice_padding: may_splice_padding.load(Ordering::SeqCst),
        })
    }
}

impl MountState {
    pub fn restore_kernel_files(self: &Arc<Self>, snapshot: KernelFilesSnapshot) {
        let (KernelFilesSnapshot { entries, refuses_page_reads, may_splice_padding }, files) =
            (snapshot, &self.kernel_files);
        files.refuses_page_reads.store(refuses_page_reads, Ordering::SeqCst);
        files.may_splice_padding.store(may_splice_padding, Ordering::SeqCst);
        for (inode_id, lookup_count, file) in entries {
            let file = file.map(|snapshot| KernelFile::restore_snapshot(self, snapshot));
            files.entries.lock().insert(inode_id, Entry { lookup_count, file });
        }
    }

    /// Writes and drops all pages, and releases their leases.
    pub async fn release_page_leases(&self) {
        let files = self.kernel_files.list_files().into_iter();
        join_all(files.filter(|file| file.state.lock().cache.get_lease().is_some()).map(KernelFile::release_lease))
            .await;
    }
}
