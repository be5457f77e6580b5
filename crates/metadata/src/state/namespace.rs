//! Creation and removal of inodes and their names.

use epochfs_protocol::metadata::{
    Attributes, EntryName, FileType, InodeId, MAX_LINK_COUNT, MetadataError, NewNode, NewPermissions, Permissions,
    RESERVED_ID_COUNT, User,
};
use epochfs_types::{DataId, FeatureVersion};

use super::acls::inherit_acls;
use super::directory::Bucket;
use super::inode::{Body, Inode};
use super::keys::{get_extended_attributes_key, get_inode_key};
use super::permissions::check_sticky_bit;
use super::{State, StateResult, require};

pub const MODE_MASK: u16 = 0o7777;
pub const SET_GROUP_ID: u16 = 0o2000;

fn check_new_node(node: &NewNode) -> StateResult<()> {
    match node {
        NewNode::SymbolicLink(target) => require(!target.is_empty(), MetadataError::NotFound),
        NewNode::Special {
            file_type: file_type @ (FileType::Regular | FileType::Directory | FileType::SymbolicLink),
            ..
        } => Err(MetadataError::Invalid(format!("file_type {file_type:?} is not a special file")).into()),
        _ => Ok(()),
    }
}

/// Updates `directory` for an entry that referred to `old_target` and now refers to `new_target`.
fn count_entry_change(directory: &mut Inode, old_target: Option<&Inode>, new_target: Option<&Inode>) {
    directory.size = directory.size + u64::from(new_target.is_some()) - u64::from(old_target.is_some());
    let count_links = |target: Option<&Inode>| u32::from(target.is_some_and(Inode::is_directory));
    directory.link_count = directory.link_count + count_links(new_target) - count_links(old_target);
}

/// Returns an error unless `inode` can be removed as a directory if `is_directory`, or else as a file.
pub fn check_removable(inode: &Inode, is_directory: bool) -> StateResult<()> {
    match (is_directory, inode.is_directory()) {
        (true, true) => require(inode.size == 0, MetadataError::NotEmpty),
        (true, false) => Err(MetadataError::NotDirectory.into()),
        (false, true) => Err(MetadataError::IsDirectory.into()),
        (false, false) => Ok(()),
    }
}

impl State {
    pub(super) fn create_root(&mut self) {
        let root_id = InodeId::ROOT;
        let body = Body::Directory { parent_id: root_id, name: Vec::new() };
        // Like /tmp, so that a new file system is usable by everybody until an administrator restricts it.
        let permissions = Permissions { mode: 0o1777, user_id: 0, group_id: 0 };
        self.put_inode(root_id, &Inode::new(body, permissions, self.now));
        self.header.inode_count = 1;
    }

    pub(super) fn create(
        &mut self,
        entry: &EntryName,
        node: NewNode,
        permissions: NewPermissions,
    ) -> StateResult<Attributes> {
        let location = self.locate_entry(entry)?;
        let (inode_id, inode) = self.create_inode(entry, location, None, node, permissions)?;
        Ok(self.build_attributes(inode_id, &inode))
    }

    /// Creates an inode with the name `entry`, whose parent and bucket the caller has read.
    pub(super) fn create_inode(
        &mut self,
        entry: &EntryName,
        (parent, bucket): (Inode, Bucket),
        reserved_id: Option<InodeId>,
        node: NewNode,
        permissions: NewPermissions,
    ) -> StateResult<(InodeId, Inode)> {
        check_new_node(&node)?;
        bucket.check_vacant()?;
        self.begin_inode_change(entry.parent_id, &parent)?;
        require(
            !self.is_full && self.header.inode_count < self.header.settings.max_inode_count,
            MetadataError::NoSpace,
        )?;
        let (mut permissions, acls) = inherit_acls(&parent, &node, permissions);
        permissions.mode &= MODE_MASK;
        if parent.permissions.mode & SET_GROUP_ID != 0 {
            permissions.group_id = parent.permissions.group_id;
            permissions.mode |= if node == NewNode::Directory { SET_GROUP_ID } else { 0 };
        }
        let quota_id = self.get_entry_quota(entry.parent_id, &parent);
        self.check_new_inode(quota_id, permissions.user_id)?;
        let inode_id = reserved_id.unwrap_or_else(|| InodeId(self.allocate_id()));
        let body = match node {
            NewNode::Regular => Body::Regular(self.create_first_data(inode_id)),
            NewNode::Directory => Body::Directory { parent_id: entry.parent_id, name: entry.name.clone() },
            NewNode::SymbolicLink(target) => Body::SymbolicLink(target),
            NewNode::Special { file_type, device } => Body::Special { file_type, device },
        };
        let mut inode = Inode { acls, quota_id, ..Inode::new(body, permissions, self.now) };
        self.record_first_name(&mut inode, entry.parent_id);
        self.header.inode_count += 1;
        self.put_new_inode(inode_id, &inode);
        self.change_entry(entry.parent_id, (parent, bucket), None, Some((inode_id, &inode)));
        Ok((inode_id, inode))
    }

    /// Returns the first ID.
    pub(super) fn reserve_inode_ids(&mut self) -> InodeId {
        self.header.last_id += RESERVED_ID_COUNT;
        InodeId(self.header.last_id - RESERVED_ID_COUNT + 1)
    }

    /// Refuses an ID that would replace a file, or that a later one could get.
    pub(super) fn check_reserved_id(&self, inode_id: InodeId) -> StateResult<()> {
        if inode_id.0 > self.header.last_id
            || self.rows.get::<()>(get_inode_key(inode_id))?.is_some()
            || self.has_deleted_pieces(DataId(inode_id.0))?
        {
            return Err(MetadataError::Invalid(format!("inode_id {inode_id} is not reserved, or is in use")).into());
        }
        Ok(())
    }

    pub(super) fn link(&mut self, inode_id: InodeId, entry: &EntryName) -> StateResult<Attributes> {
        let mut inode = self.get_inode(inode_id)?;
        let (parent, bucket) = self.locate_entry(entry)?;
        bucket.check_vacant()?;
        require(!inode.is_directory(), MetadataError::NotPermitted)?;
        require(inode.link_count > 0, MetadataError::NotFound)?;
        self.begin_inode_change(entry.parent_id, &parent)?;
        self.begin_inode_change(inode_id, &inode)?;
        require(inode.link_count < MAX_LINK_COUNT, MetadataError::TooManyLinks)?;
        require(!self.is_full, MetadataError::NoSpace)?;
        self.check_new_link(&inode, entry.parent_id)?;
        self.record_name_change(&mut inode, None, Some(entry.parent_id))?;
        inode.link_count += 1;
        inode.mark_changed(self.now);
        self.put_inode(inode_id, &inode);
        self.change_entry(entry.parent_id, (parent, bucket), None, Some((inode_id, &inode)));
        Ok(self.build_attributes(inode_id, &inode))
    }

    /// Implements `rmdir` if `is_directory`, and otherwise `unlink`.
    pub(super) fn remove_entry(
        &mut self,
        entry: &EntryName,
        is_directory: bool,
        user: Option<&User>,
    ) -> StateResult<()> {
        let (parent, bucket) = self.locate_entry(entry)?;
        let inode_id = bucket.get_target().ok_or(MetadataError::NotFound)?;
        let inode = self.get_inode(inode_id)?;
        check_sticky_bit(user, &parent, &inode)?;
        self.begin_inode_change(entry.parent_id, &parent)?;
        self.begin_inode_change(inode_id, &inode)?;
        check_removable(&inode, is_directory)?;
        self.change_entry(entry.parent_id, (parent, bucket), Some(&inode), None);
        self.drop_link(inode_id, inode, entry.parent_id)
    }

    /// Changes one entry from `old_target` to `new_target`, and updates its directory.
    pub(super) fn change_entry(
        &mut self,
        parent_id: InodeId,
        (mut parent, bucket): (Inode, Bucket),
        old_target: Option<&Inode>,
        new_target: Option<(InodeId, &Inode)>,
    ) {
        if old_target.is_some_and(|inode| inode.get_data().is_ok())
            && let Some(file_id) = bucket.get_target()
        {
            self.retain_file(parent_id, file_id);
        }
        count_entry_change(&mut parent, old_target, new_target.map(|(_, inode)| inode));
        parent.mark_modified(self.now);
        self.changed_directories.insert(parent_id, parent);
        self.put_entry(bucket, new_target);
    }

    /// Returns whether a client can have the file open, with or without a handle.
    pub(super) fn is_in_use(&self, inode_id: InodeId) -> bool {
        self.open_files.contains_key(&inode_id) || self.is_retained(inode_id)
    }

    /// Accounts for a name of `inode` that was removed from `parent_id`, and deletes it unless it has another name or is open.
    pub(super) fn drop_link(&mut self, inode_id: InodeId, mut inode: Inode, parent_id: InodeId) -> StateResult<()> {
        self.record_name_change(&mut inode, Some(parent_id), None)?;
        inode.link_count = if inode.is_directory() { 0 } else { inode.link_count - 1 };
        inode.mark_changed(self.now);
        if inode.link_count > 0 || self.is_in_use(inode_id) {
            self.preserve_seal(&mut inode, parent_id)?;
            self.follow_remaining_names(inode_id, &mut inode)?;
            inode.is_uncharged = self.should_uncharge_inode(inode_id, &inode);
            self.put_inode(inode_id, &inode);
            // Contents that are deleted need no repair.
            let is_open = inode.link_count == 0 && self.open_files.contains_key(&inode_id);
            if is_open && self.get_feature_version() >= FeatureVersion::V5 {
                self.release_unused_file(inode_id)?;
            }
        } else {
            self.delete_inode(inode_id, &inode)?;
        }
        Ok(())
    }

    pub(super) fn delete_inode(&mut self, inode_id: InodeId, inode: &Inode) -> StateResult<()> {
        self.uncharge_deleted_inode(inode_id, inode)?;
        self.changed_directories.remove(&inode_id);
        self.rows.remove(get_inode_key(inode_id));
        self.header.inode_count -= 1;
        self.forget_protection(inode_id, inode);
        self.index_purge_root(inode_id, inode.purge_policy.as_deref(), None)?;
        if inode.has_extended_attributes {
            self.rows.remove(get_extended_attributes_key(inode_id));
        }
        if let Body::Regular(data) = &inode.body {
            self.delete_data(inode_id, data)?;
        }
        Ok(())
    }
}
