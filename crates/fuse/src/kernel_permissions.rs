//! The owner, mode and ACL with which the kernel checks each inode's permissions.
//!
//! The kernel sends a `GETATTR` before each check of a mode, but can discard the reply. It checks the owner for a
//! `SETATTR` without any request, and never discards that reply.

mod adoption;

use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use epochfs_client::metadata::{AclId, AclIds, Attributes, Permissions};
use fuser::{FileAttr, INodeNo, Request};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::access_checks::SET_GROUP_ID_BIT;
use crate::caller::Caller;
use crate::handover::TrackedTable;
use crate::replies::KernelAttributes;

/// What is known of the permissions with which the kernel has permitted a request of a user other than 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckedPermissions {
    /// Those of a check of the mode, with the access ACL.
    pub for_access: Option<(Permissions, Option<AclId>)>,
    /// The user ID and the group ID of a check of the owner.
    pub owner_ids: Option<(u32, u32)>,
}

/// Whether the kernel has the permissions of the last reply.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Adoption {
    Confirmed,
    /// It may have older ones, but no `GETATTR` of a user other than 0 has been answered since the change.
    Pending,
    /// It may have checked such a user against older ones. That user's next request can arrive at any time.
    Failed,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct InodePermissions {
    /// The entry replies that the kernel has not forgotten.
    lookup_count: u64,
    /// Those of the last reply.
    permissions: Permissions,
    acl_ids: AclIds,
    /// The highest `st_ctime` of all replies.
    #[serde(with = "crate::handover::encodings::signed_time")]
    change_time: SystemTime,
    /// Number of changes of `permissions`.
    change_count: u64,
    /// The highest link count of all replies, or 0 for a directory.
    max_link_count: u32,
    adoption: Adoption,
    /// Whether all replies have had one user and group, apart from this mount's `chown`.
    is_owner_known: bool,
}

/// The permissions of an inode before the kernel's first reply for it.
const INITIAL_PERMISSIONS: Permissions = Permissions { mode: u16::MAX, user_id: 0, group_id: 0 };

impl InodePermissions {
    fn new(permissions: Permissions, adoption: Adoption) -> Self {
        let (change_time, is_owner_known) = (SystemTime::UNIX_EPOCH, adoption != Adoption::Failed);
        Self {
            lookup_count: 0,
            permissions,
            acl_ids: AclIds::default(),
            change_time,
            change_count: 0,
            max_link_count: 0,
            adoption,
            is_owner_known,
        }
    }

    /// Returns whether the permissions have changed.
    fn record_reply(
        &mut self,
        KernelAttributes { attributes, acl_ids, .. }: &KernelAttributes,
        sets_permissions: bool,
    ) -> bool {
        let (previous, permissions) = (self.permissions, get_permissions(attributes));
        let acl_ids = acl_ids.unwrap_or(self.acl_ids);
        let has_changed = (permissions, acl_ids.access) != (previous, self.acl_ids.access);
        self.acl_ids = acl_ids;
        if has_changed && !sets_permissions {
            self.is_owner_known &= (previous.user_id, previous.group_id) == (attributes.uid, attributes.gid);
            if self.adoption == Adoption::Confirmed {
                // A delayed reply can replace the confirmed permissions during a check.
                self.adoption = if attributes.ctime < self.change_time { Adoption::Failed } else { Adoption::Pending };
            }
        }
        if attributes.kind != fuser::FileType::Directory {
            self.max_link_count = self.max_link_count.max(attributes.nlink);
        }
        self.change_count += u64::from(has_changed);
        (self.permissions, self.change_time) = (permissions, self.change_time.max(attributes.ctime));
        has_changed
    }
}

pub type PermissionTable = TrackedTable<INodeNo, InodePermissions>;

/// Each `record_` method must be called before its reply is sent.
///
/// The counter rises with each change of any inode's permissions, while the table is locked.
pub struct KernelPermissions(Mutex<PermissionTable>, AtomicU64);

impl Default for KernelPermissions {
    fn default() -> Self {
        let root =
            InodePermissions { lookup_count: 1, ..InodePermissions::new(INITIAL_PERMISSIONS, Adoption::Pending) };
        let mut table = PermissionTable::default();
        table.entry(INodeNo::ROOT).insert_entry(root);
        Self(Mutex::new(table), AtomicU64::new(0))
    }
}

fn get_permissions(attributes: &FileAttr) -> Permissions {
    Permissions { mode: attributes.perm, user_id: attributes.uid, group_id: attributes.gid }
}

impl KernelPermissions {
    pub fn lock_table(&self) -> MutexGuard<'_, PermissionTable> {
        self.0.lock()
    }

    /// Records the reply to a lookup or a create.
    pub fn record_entry(&self, reply: &KernelAttributes) {
        let mut inodes = self.0.lock();
        let first_reply = InodePermissions::new(get_permissions(&reply.attributes), Adoption::Confirmed);
        let first_reply = InodePermissions { acl_ids: reply.acl_ids.unwrap_or_default(), ..first_reply };
        let inode = inodes.entry(reply.attributes.ino).or_insert(first_reply);
        inode.lookup_count += 1;
        self.1.fetch_add(inode.record_reply(reply, false).into(), Ordering::Relaxed);
    }

    /// Records the reply to the lookup of an alias, whose attributes the kernel ignores.
    pub fn record_alias(&self, inode: INodeNo) {
        let unknown = InodePermissions::new(INITIAL_PERMISSIONS, Adoption::Failed);
        self.0.lock().entry(inode).or_insert(unknown).lookup_count += 1;
    }

    /// Records the reply to a `GETATTR` or a `SETATTR`. `sets_permissions` is true if the latter sets the owner or mode.
    pub fn record_attributes(&self, reply: &KernelAttributes, sets_permissions: bool) {
        if let Some(inode) = self.0.lock().get_mut(&reply.attributes.ino) {
            self.1.fetch_add(inode.record_reply(reply, sets_permissions).into(), Ordering::Relaxed);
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

    pub fn get_change_count(&self) -> u64 {
        self.1.load(Ordering::Relaxed)
    }

    /// Returns whether `attributes`, whose query has started at `change_count`, can replace no newer permissions.
    ///
    /// The kernel orders replies by the times of its requests, so it takes the result of an earlier query for the newest.
    /// That also makes it discard a concurrent reply with a new mode, which the mount repeats only until an adoption fails.
    pub fn may_repeat_reply(&self, attributes: &Attributes, change_count: u64) -> bool {
        let inodes = self.0.lock();
        let is_same = |inode: &InodePermissions| {
            (inode.permissions, inode.acl_ids) == (attributes.get_permissions(), attributes.acl_ids)
                && inode.adoption != Adoption::Failed
        };
        self.get_change_count() == change_count && inodes.get(&INodeNo(attributes.inode_id.0)).is_none_or(is_same)
    }

    pub fn find_permissions(&self, inode: INodeNo) -> Option<Permissions> {
        self.0.lock().get(&inode).map(|inode| inode.permissions).filter(|found| *found != INITIAL_PERMISSIONS)
    }

    /// Returns the mode and the ACLs of the last reply.
    pub fn find_acls(&self, inode: INodeNo) -> Option<(u16, AclIds)> {
        self.0.lock().get(&inode).map(|inode| (inode.permissions.mode, inode.acl_ids))
    }

    pub fn get_max_link_count(&self, inode: INodeNo) -> u32 {
        self.0.lock().get(&inode).map_or(0, |inode| inode.max_link_count)
    }

    /// Returns the group of `directory`, if its last reply had the setgid bit.
    pub fn find_inherited_group(&self, directory: INodeNo) -> Option<u32> {
        let permissions = self.0.lock().get(&directory)?.permissions;
        (permissions != INITIAL_PERMISSIONS && permissions.mode & SET_GROUP_ID_BIT != 0).then_some(permissions.group_id)
    }

    /// Returns the sender of `request`, with the permissions of `inode` that the kernel has checked for it.
    pub fn build_caller(&self, request: &Request, inode: INodeNo) -> Caller {
        let checked_permissions = self.0.lock().get(&inode).map(|inode| CheckedPermissions {
            for_access: (inode.adoption == Adoption::Confirmed).then_some((inode.permissions, inode.acl_ids.access)),
            owner_ids: inode.is_owner_known.then_some((inode.permissions.user_id, inode.permissions.group_id)),
        });
        Caller { checked_permissions, ..request.into() }
    }
}
