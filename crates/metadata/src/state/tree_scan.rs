//! Lists the entries of a tree in pages, in the order of `rm -r` and with its permission checks.

use epochfs_protocol::metadata::{
    EntryName, FileCursor, InodeId, MetadataError, ProtectedEntry, Protection, READ_ACCESS, TreeCheck, User,
    WRITE_ACCESS,
};

use super::inode::{Body, Inode};
use super::{State, StateResult};

const SEARCH_ACCESS: u16 = 0o1;
const STICKY: u16 = 0o1000;
/// Entries of one page of a check. The state is locked for a few milliseconds.
const CHECKED_ENTRY_COUNT: usize = 4096;
/// A scan discards the rest of its batch at each subdirectory, so its batches start at this length, and then double.
const FIRST_BATCH_ENTRY_COUNT: usize = 4;
const MAX_REPORTED_NAME_COUNT: usize = 64;

/// An entry of a tree. A directory follows its own entries.
pub struct TreeEntry {
    pub name: EntryName,
    pub inode_id: InodeId,
    pub is_directory: bool,
    pub protection: Option<Protection>,
    /// The bytes that its removal frees.
    pub allocated_bytes: u64,
}

/// What to list.
#[derive(Clone, Copy)]
pub struct TreeScan<'a> {
    pub root_id: InodeId,
    /// The scan enters only the directories that this user can list.
    pub user: Option<&'a User>,
    /// Whether to omit the files of a directory from which the user may remove any entry.
    pub skips_removable_files: bool,
}

/// Returns whether `user` has `access_bits`. If the groups are unknown, that must hold for any set of them.
fn may_access(user: &User, inode: &Inode, access_bits: u16) -> bool {
    let acl = inode.acls.access.as_ref().map(|(_, acl)| acl);
    if user.group_ids.is_some() {
        return user.may_access(inode.permissions, acl, access_bits);
    }
    let named_ids = acl.and_then(|acl| acl.extended.as_ref()).into_iter().flat_map(|entries| entries.groups.keys());
    named_ids.chain([&inode.permissions.group_id]).map(|id| vec![*id]).chain([Vec::new()]).all(|group_ids| {
        User { group_ids: Some(group_ids), ..user.clone() }.may_access(inode.permissions, acl, access_bits)
    })
}

pub fn may_list(user: &User, directory: &Inode) -> bool {
    may_access(user, directory, READ_ACCESS | SEARCH_ACCESS)
}

/// Returns whether the sticky bit of `directory` can protect an entry from `user`.
fn is_sticky_for(user: &User, directory: &Inode) -> bool {
    directory.permissions.mode & STICKY != 0 && directory.permissions.user_id != user.user_id
}

/// Returns whether `user` owns `inode`, or has the capability of its owner.
pub fn is_owner(user: Option<&User>, inode: &Inode) -> bool {
    let owner_id = inode.permissions.user_id;
    user.is_none_or(|user| {
        owner_id == user.user_id || user.owner_override_ids.iter().any(|ids| ids.contains(&owner_id))
    })
}

/// Returns what keeps `user` from removing `inode` from `parent`, apart from the protection of its own entries.
///
/// A committed checkpoint is removed as a whole, so it has the protection of its immutable entries, and they need no other.
pub fn find_protection(user: Option<&User>, parent: &Inode, inode: &Inode) -> Option<Protection> {
    if parent.is_immutable || inode.is_immutable || inode.seal.as_ref().is_some_and(|seal| seal.immutable_count > 0) {
        return Some(Protection::Immutable);
    }
    let (user, is_owner) = (user?, is_owner(user, inode));
    if !may_access(user, parent, WRITE_ACCESS | SEARCH_ACCESS) {
        Some(Protection::UnwritableParent)
    } else if is_sticky_for(user, parent) && !is_owner {
        Some(Protection::StickyParent)
    } else if inode.seal.is_some() {
        (!is_owner).then_some(Protection::ForeignCheckpoint)
    } else {
        (inode.is_directory() && inode.size > 0 && !may_list(user, inode)).then_some(Protection::UnreadableDirectory)
    }
}

impl TreeScan<'_> {
    fn should_skip_files(self, directory: &Inode) -> bool {
        let may_remove_any =
            |user| may_access(user, directory, WRITE_ACCESS | SEARCH_ACCESS) && !is_sticky_for(user, directory);
        self.skips_removable_files && self.user.is_none_or(may_remove_any)
    }

    fn should_enter(self, directory: &Inode) -> bool {
        let is_skipped = directory.size == 0 || (directory.link_count == 2 && self.should_skip_files(directory));
        !is_skipped && self.user.map_or(!self.skips_removable_files, |user| may_list(user, directory))
    }

    fn build_entry(self, name: EntryName, parent: &Inode, inode_id: InodeId, inode: &Inode) -> TreeEntry {
        let allocated_bytes =
            inode.get_data().ok().filter(|_| inode.link_count == 1).map_or(0, |data| data.allocated_bytes);
        let protection = find_protection(self.user, parent, inode);
        TreeEntry { name, inode_id, is_directory: inode.is_directory(), protection, allocated_bytes }
    }
}

/// Returns the only entry of `directory`.
pub fn get_directory_entry(directory: &Inode) -> Result<EntryName, MetadataError> {
    match &directory.body {
        Body::Directory { parent_id, name } => Ok(EntryName { parent_id: *parent_id, name: name.clone() }),
        _ => Err(MetadataError::NotDirectory),
    }
}

impl State {
    /// Returns `scan` for the entries of `directory_id`, which need no permission if it belongs to a checkpoint.
    fn adapt_scan<'a>(&self, scan: TreeScan<'a>, directory_id: InodeId) -> StateResult<TreeScan<'a>> {
        let is_sealed = self.get_tree_marks(directory_id)?.sealed_id.is_some();
        Ok(TreeScan { user: scan.user.filter(|_| !is_sealed), ..scan })
    }

    /// Examines up to `max_step_count` entries after `cursor`. Returns the next cursor, unless the scan has ended.
    pub fn scan_tree(
        &self,
        scan: TreeScan,
        mut cursor: FileCursor,
        max_step_count: usize,
    ) -> StateResult<(Vec<TreeEntry>, Option<FileCursor>)> {
        let (mut entries, mut remaining_count) = (Vec::new(), max_step_count);
        let (mut directory, mut batch_count) = (self.read_inode(cursor.directory_id)?, FIRST_BATCH_ENTRY_COUNT);
        while remaining_count > 0 {
            let (directory_id, tree_scan) = (cursor.directory_id, scan);
            let scan = self.adapt_scan(tree_scan, directory_id)?;
            let skips_files = scan.should_skip_files(&directory);
            let limit = batch_count.min(remaining_count);
            let batch = match scan.should_enter(&directory) {
                true => self.scan_entries(directory_id, cursor.cookie, directory_id, limit)?,
                false => Vec::new(),
            };
            batch_count = if batch.len() < limit { FIRST_BATCH_ENTRY_COUNT } else { 2 * limit };
            if batch.is_empty() {
                if directory_id == scan.root_id {
                    return Ok((entries, None));
                }
                let name = get_directory_entry(&directory)?;
                let parent = self.read_inode(name.parent_id)?;
                let cookie =
                    self.get_bucket(name.parent_id, &name.name)?.get_cookie().ok_or(MetadataError::NotFound)?;
                cursor = FileCursor { directory_id: name.parent_id, cookie };
                entries.push(self.adapt_scan(tree_scan, name.parent_id)?.build_entry(
                    name,
                    &parent,
                    directory_id,
                    &directory,
                ));
                (directory, remaining_count) = (parent, remaining_count - 1);
            }
            for scanned in batch {
                (cursor.cookie, remaining_count) = (scanned.cookie, remaining_count - 1);
                if skips_files && scanned.entry.is_file {
                    continue;
                }
                let inode = self.read_inode(scanned.entry.inode_id)?;
                let is_protected_checkpoint =
                    inode.seal.is_some() && find_protection(scan.user, &directory, &inode).is_some();
                if inode.is_directory() && !is_protected_checkpoint {
                    (cursor, directory) = (FileCursor { directory_id: scanned.entry.inode_id, cookie: 0 }, inode);
                    batch_count = FIRST_BATCH_ENTRY_COUNT;
                    break;
                }
                let name = EntryName { parent_id: directory_id, name: scanned.entry.name };
                entries.push(scan.build_entry(name, &directory, scanned.entry.inode_id, &inode));
            }
        }
        Ok((entries, Some(cursor)))
    }

    /// Returns the entries from `directory_id` up to `root_id`, without that of the root, if the tree contains it.
    fn list_ancestry(&self, mut directory_id: InodeId, root_id: InodeId) -> StateResult<Option<Vec<EntryName>>> {
        let mut entries = Vec::new();
        while directory_id != root_id {
            let Some(directory) = self.find_inode(directory_id)?.filter(|_| directory_id != InodeId::ROOT) else {
                return Ok(None);
            };
            let entry = get_directory_entry(&directory)?;
            directory_id = entry.parent_id;
            entries.push(entry);
        }
        Ok(Some(entries))
    }

    /// Returns the reply to a `CheckTreeRemoval`.
    pub fn check_tree_removal(
        &self,
        root_id: InodeId,
        user: Option<&User>,
        cursor: Option<FileCursor>,
    ) -> StateResult<TreeCheck> {
        let root = self.get_directory(root_id)?;
        if root_id == InodeId::ROOT {
            return Err(MetadataError::Invalid("the root directory cannot be removed".to_owned()).into());
        }
        let protection = find_protection(user, &self.get_inode(get_directory_entry(&root)?.parent_id)?, &root);
        let protection = self.find_enclosing_seal(root_id)?.or(protection);
        if protection.is_some() || root.seal.is_some() {
            return Ok(TreeCheck::Finished(
                protection.map(|protection| ProtectedEntry { path: Vec::new(), protection }),
            ));
        }
        // The check starts again if the directory of its cursor has left the tree.
        let cursor = match cursor {
            Some(cursor) if self.is_listed_in_tree(cursor.directory_id, root_id)? => cursor,
            _ => FileCursor { directory_id: root_id, cookie: 0 },
        };
        // No directory shows whether one of its files is immutable.
        let scan = TreeScan { root_id, user, skips_removable_files: self.header.immutable_count == 0 };
        let (entries, next_cursor) = self.scan_tree(scan, cursor, CHECKED_ENTRY_COUNT)?;
        let Some((entry, protection)) = entries.into_iter().find_map(|entry| Some((entry.name, entry.protection?)))
        else {
            return Ok(next_cursor.map_or(TreeCheck::Finished(None), TreeCheck::Unfinished));
        };
        Ok(TreeCheck::Finished(Some(ProtectedEntry { path: self.build_relative_path(root_id, entry)?, protection })))
    }

    /// Returns the path of `entry` from `root_id`, for a message.
    pub(super) fn build_relative_path(&self, root_id: InodeId, entry: EntryName) -> StateResult<Vec<u8>> {
        let ancestry = self.list_ancestry(entry.parent_id, root_id)?.unwrap_or_default();
        let names = ancestry.into_iter().rev().chain([entry]).take(MAX_REPORTED_NAME_COUNT).map(|entry| entry.name);
        Ok(Vec::from_iter(names).join(&b'/'))
    }

    pub(super) fn is_listed_in_tree(&self, directory_id: InodeId, root_id: InodeId) -> StateResult<bool> {
        Ok(!self.is_detached(directory_id)? && self.list_ancestry(directory_id, root_id)?.is_some())
    }
}
