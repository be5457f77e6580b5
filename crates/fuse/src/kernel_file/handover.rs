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
use crate::handover::encodings::FileAttrEncoding;
use crate::handover::{Obstacle, TableChanges, TrackedTable};
use crate::mount_state::MountState;

#[derive(Serialize, Deserialize)]
pub struct KernelFilesSnapshot {
    refuses_page_reads: bool,
    may_splice_padding: bool,
}

#[derive(Serialize, Deserialize)]
pub struct KernelFileEntry {
    lookup_count: u64,
    file: Option<KernelFileSnapshot>,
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

impl Entry {
    fn take_snapshot(&self) -> Result<KernelFileEntry, Obstacle> {
        let Self { lookup_count, file } = self;
        Ok(KernelFileEntry {
            lookup_count: *lookup_count,
            file: file.as_deref().map(KernelFile::take_snapshot).transpose()?,
        })
    }

    /// Returns the snapshot if the file is closed and idle, and only the table refers to it. Its next user then marks it as changed.
    fn take_snapshot_if_unused(&self) -> Option<KernelFileEntry> {
        let is_unreferenced = self.file.as_ref().is_none_or(|file| Arc::strong_count(file) == 1);
        let entry = is_unreferenced.then(|| self.take_snapshot())?.ok()?;
        entry.file.as_ref().is_none_or(|file| file.open_count == 0).then_some(entry)
    }
}

impl KernelFiles {
    pub fn take_snapshot(&self) -> KernelFilesSnapshot {
        let Self {
            refuses_page_reads,
            may_splice_padding,
            // They are sent as changes.
            entries: _,
            // The handshake gives it.
            has_late_page_writes: _,
            runtime: _,
            own_threads: _,
            page_read_count: _,
        } = self;
        KernelFilesSnapshot {
            refuses_page_reads: refuses_page_reads.load(Ordering::SeqCst),
            may_splice_padding: may_splice_padding.load(Ordering::SeqCst),
        }
    }

    pub fn restore_snapshot(
        &self,
        KernelFilesSnapshot { refuses_page_reads, may_splice_padding }: KernelFilesSnapshot,
    ) {
        self.refuses_page_reads.store(refuses_page_reads, Ordering::SeqCst);
        self.may_splice_padding.store(may_splice_padding, Ordering::SeqCst);
    }

    pub fn set_tracking(&self, is_enabled: bool) {
        self.entries.lock().set_tracking(is_enabled);
    }

    /// The caller must pass each ID to [`Self::copy_unused_entries`].
    pub fn take_changed_ids(&self) -> Vec<InodeId> {
        self.entries.lock().take_changed_keys()
    }

    /// Copies those of `inode_ids` that are unused, and adds their files to `copied_files`. The others stay changed.
    pub fn copy_unused_entries(
        &self,
        inode_ids: &[InodeId],
        copied_files: &mut Vec<Arc<KernelFile>>,
    ) -> TableChanges<InodeId, KernelFileEntry> {
        let (mut entries, mut changes) = (self.entries.lock(), Vec::new());
        for &inode_id in inode_ids {
            match entries.get(&inode_id).map(|entry| (entry, entry.take_snapshot_if_unused())) {
                None => changes.push((inode_id, None)),
                Some((_, None)) => entries.mark_changed(inode_id),
                Some((entry, snapshot)) => {
                    copied_files.extend(entry.file.clone());
                    changes.push((inode_id, snapshot));
                }
            }
        }
        TableChanges::from_iter(changes)
    }

    fn list_changed_entries(&self) -> TableChanges<InodeId, Entry> {
        let entries = self.entries.lock();
        entries.copy_entries(&entries.list_changed_keys())
    }

    /// Returns the files of which the successor has no current copy. They include all that are in use.
    pub fn list_changed_files(&self) -> Vec<Arc<KernelFile>> {
        self.list_changed_entries().entries.into_iter().filter_map(|(_, entry)| entry.file).collect()
    }

    pub fn copy_changed_entries(&self) -> Result<TableChanges<InodeId, KernelFileEntry>, Obstacle> {
        let TableChanges { entries, removed_keys } = self.list_changed_entries();
        let entries = entries.into_iter().map(|(inode_id, entry)| Ok((inode_id, entry.take_snapshot()?)));
        Ok(TableChanges { entries: entries.collect::<Result<_, Obstacle>>()?, removed_keys })
    }

    pub fn install_files(&self, files: ReceivedFiles) {
        *self.entries.lock() = files.0;
    }
}

/// The entries that a successor has received.
#[derive(Default)]
pub struct ReceivedFiles(TrackedTable<InodeId, Entry>);

impl ReceivedFiles {
    /// Returns the files that it has created.
    pub fn apply_changes(
        &mut self,
        mount: &Arc<MountState>,
        changes: TableChanges<InodeId, KernelFileEntry>,
    ) -> Vec<Arc<KernelFile>> {
        let restore_entry = |KernelFileEntry { lookup_count, file }| Entry {
            lookup_count,
            file: file.map(|snapshot| KernelFile::restore_snapshot(mount, snapshot)),
        };
        let TableChanges { entries, removed_keys } = changes;
        let entries = Vec::from_iter(entries.into_iter().map(|(inode_id, entry)| (inode_id, restore_entry(entry))));
        let files = entries.iter().filter_map(|(_, entry)| entry.file.clone()).collect();
        self.0.apply_changes(TableChanges { entries, removed_keys });
        files
    }
}

impl MountState {
    /// Writes and drops all pages, and releases their leases. A handover must be running.
    pub async fn release_page_leases(&self) {
        let files = self.kernel_files.list_changed_files().into_iter();
        join_all(files.filter(|file| file.state.lock().cache.get_lease().is_some()).map(KernelFile::release_lease))
            .await;
    }
}
