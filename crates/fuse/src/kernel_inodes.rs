//! Directories, links and special files that are deleted while the kernel still uses them.
//!
//! Only a regular file has handles that keep it in the metadata service. The kernel opens the other types without a
//! request, so the mount keeps their last attributes until the kernel has forgotten the inode.

use std::collections::hash_map::Entry;
use std::time::SystemTime;

use epochfs_client::Error;
use epochfs_client::metadata::MetadataError;
use fuser::{FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::handover::TrackedTable;
use crate::kernel_nodes::NodeEntry;

#[derive(Clone, Serialize, Deserialize)]
pub struct KernelInode {
    /// The entry replies that the kernel has not forgotten.
    lookup_count: u64,
    #[serde(with = "crate::handover::encodings::FileAttrEncoding")]
    attributes: FileAttr,
    /// The name in the last entry reply that had one.
    entry: Option<NodeEntry>,
}

pub type KernelInodeTable = TrackedTable<INodeNo, KernelInode>;

/// The kernel's inodes, except regular files.
#[derive(Default)]
pub struct KernelInodes(Mutex<KernelInodeTable>);

impl KernelInodes {
    pub fn lock_table(&self) -> MutexGuard<'_, KernelInodeTable> {
        self.0.lock()
    }

    /// Call it before each entry reply. Returns the former entry of a directory that had another parent.
    pub fn record_entry(&self, entry: Option<&NodeEntry>, attributes: FileAttr) -> Option<NodeEntry> {
        let mut inodes = (attributes.kind != FileType::RegularFile).then(|| self.0.lock())?;
        let inode = inodes.entry(attributes.ino).or_insert(KernelInode { lookup_count: 0, attributes, entry: None });
        inode.lookup_count += 1;
        let entry = entry.filter(|_| attributes.kind == FileType::Directory)?;
        inode.entry.replace(entry.clone()).filter(|former_entry| former_entry.parent != entry.parent)
    }

    pub fn find_attributes(&self, inode: INodeNo) -> Option<FileAttr> {
        self.0.lock().get(&inode).map(|inode| inode.attributes)
    }

    pub fn record_attributes(&self, attributes: FileAttr) {
        if attributes.kind != FileType::RegularFile
            && let Some(inode) = self.0.lock().get_mut(&attributes.ino)
            // Replies can be reordered.
            && inode.attributes.ctime <= attributes.ctime
        {
            inode.attributes = attributes;
        }
    }

    pub fn forget_lookups(&self, inode: INodeNo, lookup_count: u64) {
        if let Entry::Occupied(mut entry) = self.0.lock().entry(inode) {
            entry.get_mut().lookup_count = entry.get().lookup_count.saturating_sub(lookup_count);
            if entry.get().lookup_count == 0 {
                entry.remove();
            }
        }
    }

    /// Applies `changes` to an inode that the metadata service has deleted, and returns its attributes.
    pub fn change_deleted_inode(&self, inode: INodeNo, changes: &SetAttr) -> Option<FileAttr> {
        let convert_time = |time| match time {
            TimeOrNow::Now => SystemTime::now(),
            TimeOrNow::SpecificTime(time) => time,
        };
        let mut inodes = self.0.lock();
        let attributes = &mut inodes.get_mut(&inode)?.attributes;
        *attributes = FileAttr {
            nlink: 0,
            perm: changes.mode.map_or(attributes.perm, |mode| mode.bits()),
            uid: changes.uid.unwrap_or(attributes.uid),
            gid: changes.gid.unwrap_or(attributes.gid),
            atime: changes.atime.map_or(attributes.atime, convert_time),
            mtime: changes.mtime.map_or(attributes.mtime, convert_time),
            ..*attributes
        };
        Some(*attributes)
    }
}

/// Converts the error of a call on a directory's entries. A deleted directory has none, and accepts none.
pub fn convert_deleted_directory(error: Error) -> Error {
    if error == Error::Metadata(MetadataError::StaleInode) { MetadataError::NotFound.into() } else { error }
}
