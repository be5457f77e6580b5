//! The owner and mode with which the kernel checks each inode's permissions.
//!
//! The kernel can discard any reply with attributes, except that to a `SETATTR`. Its copy is therefore known only while
//! all replies agree.

use std::collections::hash_map::Entry;

use epochfs_client::metadata::Permissions;
use fuser::{FileAttr, INodeNo, Request};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::Caller;

#[derive(Default)]
struct InodePermissions {
    /// The entry replies that the kernel has not forgotten.
    lookup_count: u64,
    /// `None` once two replies have differed.
    permissions: Option<Permissions>,
}

/// Each `record_` method must be called before its reply is sent.
#[derive(Default)]
pub struct KernelPermissions(Mutex<FxHashMap<INodeNo, InodePermissions>>);

fn get_permissions(attributes: &FileAttr) -> Permissions {
    Permissions { mode: attributes.perm, user_id: attributes.uid, group_id: attributes.gid }
}

impl KernelPermissions {
    /// Records the reply to a lookup or a create.
    pub fn record_entry(&self, attributes: &FileAttr) {
        let (mut inodes, permissions) = (self.0.lock(), Some(get_permissions(attributes)));
        let inode = inodes.entry(attributes.ino).or_insert(InodePermissions { lookup_count: 0, permissions });
        inode.lookup_count += 1;
        inode.permissions.take_if(|known| Some(*known) != permissions);
    }

    /// Records the reply to the lookup of an alias, whose attributes the kernel ignores.
    pub fn record_alias(&self, inode: INodeNo) {
        self.0.lock().entry(inode).or_default().lookup_count += 1;
    }

    /// Records the reply to a `GETATTR` or a `SETATTR`. `sets_permissions` is true if the latter sets the owner or mode.
    pub fn record_attributes(&self, attributes: &FileAttr, sets_permissions: bool) {
        let permissions = get_permissions(attributes);
        if let Some(inode) = self.0.lock().get_mut(&attributes.ino) {
            let known = inode.permissions.filter(|known| sets_permissions || *known == permissions);
            inode.permissions = known.and(Some(permissions));
        }
    }

    /// Returns whether the kernel has dropped its copy of `inode`.
    pub fn forget_lookups(&self, inode: INodeNo, lookup_count: u64) -> bool {
        if let Entry::Occupied(mut entry) = self.0.lock().entry(inode) {
            entry.get_mut().lookup_count = entry.get().lookup_count.saturating_sub(lookup_count);
            if entry.get().lookup_count == 0 {
                entry.remove();
                return true;
            }
        }
        false
    }

    /// Returns the sender of `request`, with the permissions of `inode` that the kernel has checked for it.
    pub fn build_caller(&self, request: &Request, inode: INodeNo) -> Caller {
        let checked_permissions = self.0.lock().get(&inode).and_then(|inode| inode.permissions);
        Caller { checked_permissions, ..request.into() }
    }
}
