//! Owner, mode, times and extended attributes.

use std::collections::BTreeMap;

use epochfs_protocol::metadata::{
    AclChange, AclKind, AttributeChanges, Attributes, DeferredChanges, InodeId, MetadataError, Name, Timestamp,
};
use epochfs_types::SessionId;

use epochfs_raft::StateError;

use super::inode::Inode;
use super::keys::get_extended_attributes_key;
use super::namespace::MODE_MASK;
use super::{State, StateResult, require};
use crate::rows::Rows;

/// Upper limit of an inode's names with their terminators, which is the most that `listxattr` can return.
const MAX_NAME_LIST_BYTES: usize = 64 * 1024;

/// Upper limit of an inode's values.
const MAX_TOTAL_VALUE_BYTES: usize = 256 * 1024;

pub type ExtendedAttributes = BTreeMap<Name, Vec<u8>>;

pub(super) fn apply_changes(inode: &mut Inode, changes: &DeferredChanges) {
    let permissions = &mut inode.permissions;
    permissions.mode = changes.mode.unwrap_or(permissions.mode) & MODE_MASK;
    permissions.user_id = changes.user_id.unwrap_or(permissions.user_id);
    permissions.group_id = changes.group_id.unwrap_or(permissions.group_id);
    if let Some(access_time) = changes.access_time {
        (inode.access_time, inode.access_time_set_at) = (access_time, changes.change_time);
    }
    inode.modification_time = changes.modification_time.unwrap_or(inode.modification_time);
    inode.change_time = inode.change_time.max(changes.change_time);
}

pub fn load_extended_attributes(
    rows: &Rows,
    inode_id: InodeId,
    inode: &Inode,
) -> Result<ExtendedAttributes, StateError> {
    let attributes =
        if inode.has_extended_attributes { rows.get(get_extended_attributes_key(inode_id))? } else { None };
    Ok(attributes.unwrap_or_default())
}

impl State {
    pub(super) fn set_attributes(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        changes: AttributeChanges,
        last_timestamp: Option<Timestamp>,
        acl_change: Option<Box<AclChange>>,
    ) -> StateResult<Attributes> {
        let mut inode = self.get_inode(inode_id)?;
        self.begin_inode_change(inode_id, &inode)?;
        require(!self.may_defer_changes_elsewhere(inode_id, session_id), MetadataError::LeaseHeld)?;
        inode.mark_changed(last_timestamp.map_or(self.now, |timestamp| timestamp.get_next().max(self.now)));
        let changes = DeferredChanges::default().add_changes(changes, inode.change_time);
        if changes.user_id.is_some_and(|user_id| user_id != inode.permissions.user_id) {
            self.record_protection_change(&mut inode);
        }
        apply_changes(&mut inode, &changes);
        if let Some(change) = acl_change {
            self.change_acl(&mut inode, *change)?;
        }
        if changes.modification_time.is_some() {
            self.supersede_write_timestamps(inode_id, &inode);
        }
        self.put_inode(inode_id, &inode);
        Ok(self.build_attributes(inode_id, &inode))
    }

    /// Returns the inode's extended attributes.
    pub fn get_extended_attributes(&self, inode_id: InodeId) -> StateResult<ExtendedAttributes> {
        self.read_extended_attributes(inode_id).map(|(_, attributes)| attributes)
    }

    /// Returns the names of the inode's extended attributes, with those that present its ACLs.
    pub fn list_extended_attributes(&self, inode_id: InodeId) -> StateResult<Vec<Name>> {
        let (inode, mut attributes) = self.read_extended_attributes(inode_id)?;
        // The library of feature version 3 could store any value under these names.
        attributes.retain(|name, _| AclKind::from_xattr_name(name).is_none());
        let acl_kinds = AclKind::ALL.into_iter().filter(|kind| inode.acls.get_ids().select_kind(*kind).is_some());
        Ok(acl_kinds.map(|kind| kind.get_xattr_name().to_vec()).chain(attributes.into_keys()).collect())
    }

    pub(super) fn set_extended_attribute(
        &mut self,
        inode_id: InodeId,
        name: Name,
        value: Vec<u8>,
        must_exist: Option<bool>,
    ) -> StateResult<()> {
        let (inode, mut attributes) = self.read_extended_attributes(inode_id)?;
        self.begin_inode_change(inode_id, &inode)?;
        match (must_exist, attributes.insert(name, value).is_some()) {
            (Some(true), false) => return Err(MetadataError::NoAttribute.into()),
            (Some(false), true) => return Err(MetadataError::AlreadyExists.into()),
            _ => {}
        }
        let name_list_bytes: usize = attributes.keys().map(|name| name.len() + 1).sum();
        let value_bytes: usize = attributes.values().map(Vec::len).sum();
        require(
            !self.is_full && name_list_bytes <= MAX_NAME_LIST_BYTES && value_bytes <= MAX_TOTAL_VALUE_BYTES,
            MetadataError::NoSpace,
        )?;
        self.write_extended_attributes(inode_id, inode, &attributes);
        Ok(())
    }

    pub(super) fn remove_extended_attribute(&mut self, inode_id: InodeId, name: &[u8]) -> StateResult<()> {
        let (inode, mut attributes) = self.read_extended_attributes(inode_id)?;
        self.begin_inode_change(inode_id, &inode)?;
        attributes.remove(name).ok_or(MetadataError::NoAttribute)?;
        self.write_extended_attributes(inode_id, inode, &attributes);
        Ok(())
    }

    fn read_extended_attributes(&self, inode_id: InodeId) -> StateResult<(Inode, ExtendedAttributes)> {
        let inode = self.get_inode(inode_id)?;
        let attributes = load_extended_attributes(&self.rows, inode_id, &inode)?;
        Ok((inode, attributes))
    }

    fn write_extended_attributes(&mut self, inode_id: InodeId, mut inode: Inode, attributes: &ExtendedAttributes) {
        inode.has_extended_attributes = !attributes.is_empty();
        inode.mark_changed(self.now);
        self.put_inode(inode_id, &inode);
        match attributes.is_empty() {
            true => self.rows.remove(get_extended_attributes_key(inode_id)),
            false => self.rows.put(get_extended_attributes_key(inode_id), attributes),
        }
    }
}
