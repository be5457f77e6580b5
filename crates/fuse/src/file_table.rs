//! The mount's open files, by FUSE file handle and by inode.

use std::sync::Arc;

use epochfs_client::File;
use epochfs_client::metadata::InodeId;
use fuser::{Errno, FileHandle};
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::open_file::OpenFile;
use crate::open_inode::OpenInode;

#[derive(Default)]
pub struct FileTable(RwLock<Entries>);

#[derive(Default)]
struct Entries {
    last_handle: u64,
    files: FxHashMap<FileHandle, Arc<OpenFile>>,
    /// Each inode with its entries in `files`.
    inodes: FxHashMap<InodeId, (Arc<OpenInode>, FxHashSet<FileHandle>)>,
}

impl FileTable {
    pub fn allocate_handle(&self) -> FileHandle {
        let mut entries = self.0.write();
        entries.last_handle += 1;
        FileHandle(entries.last_handle)
    }

    pub fn insert_file(&self, handle: FileHandle, file: File, is_writable: bool, kernel_size: u64) -> Arc<OpenFile> {
        let mut entries = self.0.write();
        let (inode, handles) = entries.inodes.entry(file.get_inode()).or_default();
        if handles.is_empty() && !file.is_cacheable() {
            inode.kernel_size.record_unknown_initial_size();
        }
        handles.insert(handle);
        inode.kernel_size.record_applied_growth(kernel_size);
        let open_file = Arc::new(OpenFile::new(handle, file, inode.clone(), is_writable));
        entries.files.insert(handle, open_file.clone());
        open_file
    }

    pub fn remove_file(&self, handle: FileHandle) -> Option<Arc<OpenFile>> {
        let mut entries = self.0.write();
        let file = entries.files.remove(&handle)?;
        let inode_id = file.get_file().get_inode();
        if let Some((_, handles)) = entries.inodes.get_mut(&inode_id)
            && handles.remove(&handle)
            && handles.is_empty()
        {
            entries.inodes.remove(&inode_id);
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
        self.0.write().inodes.remove(&inode_id);
    }

    pub fn get_file(&self, handle: FileHandle) -> Result<Arc<OpenFile>, Errno> {
        self.0.read().files.get(&handle).cloned().ok_or(Errno::EBADF)
    }

    pub fn find_inode(&self, inode_id: InodeId) -> Option<Arc<OpenInode>> {
        self.0.read().inodes.get(&inode_id).map(|(inode, _)| inode.clone())
    }

    pub fn count_files(&self, inode_id: InodeId) -> usize {
        self.0.read().inodes.get(&inode_id).map_or(0, |(_, handles)| handles.len())
    }

    /// Returns an open file of `inode_id` that `is_suitable` accepts.
    pub fn find_file(&self, inode_id: InodeId, is_suitable: impl Fn(&OpenFile) -> bool) -> Option<Arc<OpenFile>> {
        let entries = self.0.read();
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
        self.0.read().inodes.keys().copied().collect()
    }

    pub fn list_files(&self) -> Vec<Arc<OpenFile>> {
        self.0.read().files.values().cloned().collect()
    }
}
