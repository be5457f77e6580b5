//! The mount's open files, by FUSE file handle and by inode.

use std::sync::Arc;

use epochfs_client::File;
use epochfs_client::metadata::InodeId;
use fuser::{Errno, FileHandle};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::open_file::OpenFile;
use crate::open_inode::OpenInode;

#[derive(Default)]
pub struct FileTable {
    entries: RwLock<Entries>,
    /// The highest size that the kernel was given for each regular file that it has not forgotten. An open file's
    /// [`crate::kernel_size::KernelSize`] can have a higher one. Its lock follows that of `entries`.
    max_kernel_sizes: Mutex<FxHashMap<InodeId, u64>>,
}

#[derive(Default)]
struct Entries {
    last_handle: u64,
    files: FxHashMap<FileHandle, Arc<OpenFile>>,
    /// Each inode with its entries in `files`.
    inodes: FxHashMap<InodeId, (Arc<OpenInode>, FxHashSet<FileHandle>)>,
    /// Those of `inodes` that have had cached pages beside a writable file.
    mapped_inode_ids: FxHashSet<InodeId>,
}

impl FileTable {
    pub fn allocate_handle(&self) -> FileHandle {
        let mut entries = self.entries.write();
        entries.last_handle += 1;
        FileHandle(entries.last_handle)
    }

    pub fn insert_file(&self, handle: FileHandle, file: File, is_writable: bool, kernel_size: u64) -> Arc<OpenFile> {
        let entries = &mut *self.entries.write();
        let (inode, handles) = entries.inodes.entry(file.get_inode()).or_default();
        if handles.is_empty() && !file.is_cacheable() {
            match self.max_kernel_sizes.lock().get(&file.get_inode()) {
                Some(size) => inode.kernel_size.record_pending_growth(*size),
                None => inode.kernel_size.record_unknown_initial_size(),
            }
        }
        if is_writable && inode.kernel_size.has_cached_pages() {
            entries.mapped_inode_ids.insert(file.get_inode());
        }
        handles.insert(handle);
        inode.kernel_size.record_applied_growth(kernel_size);
        inode.record_open(&file);
        let open_file = Arc::new(OpenFile::new(handle, file, inode.clone(), is_writable));
        entries.files.insert(handle, open_file.clone());
        open_file
    }

    pub fn remove_file(&self, handle: FileHandle) -> Option<Arc<OpenFile>> {
        let mut entries = self.entries.write();
        let file = entries.files.remove(&handle)?;
        let inode_id = file.get_file().get_inode();
        if let Some((_, handles)) = entries.inodes.get_mut(&inode_id)
            && handles.remove(&handle)
            && handles.is_empty()
        {
            entries.inodes.remove(&inode_id);
            entries.mapped_inode_ids.remove(&inode_id);
            self.raise_kernel_size(inode_id, file.get_inode().kernel_size.get_upper_bound());
        }
        Some(file)
    }

    /// Returns whether `inode_id` has open files, and all of them belong to an ended session.
    pub fn has_only_evicted_files(&self, inode_id: InodeId) -> bool {
        self.find_active_file(inode_id).is_none()
            && self.find_file(inode_id, |file| !file.get_file().is_active()).is_some()
    }

    /// Makes the present files of `inode_id` reachable only by their handles. Later ones get a new [`OpenInode`].
    pub fn detach_files(&self, inode_id: InodeId) {
        let mut entries = self.entries.write();
        entries.inodes.remove(&inode_id);
        entries.mapped_inode_ids.remove(&inode_id);
    }

    /// Records a size that the kernel gets for a regular file. Call it before [`Self::find_inode`].
    pub fn record_kernel_size(&self, inode_id: InodeId, size: u64) {
        self.max_kernel_sizes
            .lock()
            .entry(inode_id)
            .and_modify(|old_size| *old_size = size.max(*old_size))
            .or_insert(size);
    }

    /// Like [`Self::record_kernel_size`], for a file that the kernel may have forgotten.
    pub fn raise_kernel_size(&self, inode_id: InodeId, size: u64) {
        self.max_kernel_sizes.lock().entry(inode_id).and_modify(|old_size| *old_size = size.max(*old_size));
    }

    pub fn forget_kernel_size(&self, inode_id: InodeId) {
        self.max_kernel_sizes.lock().remove(&inode_id);
    }

    /// Call it after the first page read of `inode_id` has been recorded in its [`OpenInode`].
    pub fn record_first_page_read(&self, inode_id: InodeId) {
        let entries = &mut *self.entries.write();
        let is_writable = |handle| entries.files[handle].is_writable();
        if entries.inodes.get(&inode_id).is_some_and(|(_, handles)| handles.iter().any(is_writable)) {
            entries.mapped_inode_ids.insert(inode_id);
        }
    }

    /// Returns the inodes of which a process can have a page in a shared, writable mapping.
    pub fn list_mapped_inodes(&self) -> Vec<InodeId> {
        let inode_ids = Vec::from_iter(self.entries.read().mapped_inode_ids.iter().copied());
        inode_ids.into_iter().filter(|inode_id| self.find_file(*inode_id, OpenFile::is_writable).is_some()).collect()
    }

    /// Returns false if no process can have a page of a shared, writable mapping.
    pub fn may_have_writable_pages(&self) -> bool {
        !self.entries.read().mapped_inode_ids.is_empty()
    }

    pub fn get_file(&self, handle: FileHandle) -> Result<Arc<OpenFile>, Errno> {
        self.entries.read().files.get(&handle).cloned().ok_or(Errno::EBADF)
    }

    pub fn find_inode(&self, inode_id: InodeId) -> Option<Arc<OpenInode>> {
        self.entries.read().inodes.get(&inode_id).map(|(inode, _)| inode.clone())
    }

    pub fn count_files(&self, inode_id: InodeId) -> usize {
        self.entries.read().inodes.get(&inode_id).map_or(0, |(_, handles)| handles.len())
    }

    /// Returns an open file of `inode_id` that `is_suitable` accepts.
    pub fn find_file(&self, inode_id: InodeId, is_suitable: impl Fn(&OpenFile) -> bool) -> Option<Arc<OpenFile>> {
        let entries = self.entries.read();
        entries
            .inodes
            .get(&inode_id)?
            .1
            .iter()
            .map(|handle| &entries.files[handle])
            .find(|file| is_suitable(file))
            .cloned()
    }

    /// Returns an open file of `inode_id` whose session has not ended.
    pub fn find_active_file(&self, inode_id: InodeId) -> Option<Arc<OpenFile>> {
        self.find_file(inode_id, |file| file.get_file().is_active())
    }

    pub fn list_inodes(&self) -> Vec<InodeId> {
        self.entries.read().inodes.keys().copied().collect()
    }

    pub fn list_files(&self) -> Vec<Arc<OpenFile>> {
        self.entries.read().files.values().cloned().collect()
    }
}
