//! Changes and inheritance of ACLs. The inode's mode holds the owner, mask and other entries of its access ACL.

use std::num::NonZeroU64;

use epochfs_protocol::metadata::{
    ACCESS_MODE_MASK, AclChange, AclId, AclKind, InodeAcls, InodeId, MetadataError, NewNode, NewPermissions,
    Permissions,
};

use super::inode::{Body, Inode};
use super::namespace::SET_GROUP_ID;
use super::{State, StateResult, require};

/// Returns the permissions and the ACLs of a new `node` in `parent`.
pub fn inherit_acls(parent: &Inode, node: &NewNode, requested: NewPermissions) -> (Permissions, InodeAcls) {
    let inherited = parent.acls.default.as_ref().filter(|_| !matches!(node, NewNode::SymbolicLink(_)));
    let acls = InodeAcls {
        access: inherited.filter(|(_, acl)| acl.extended.is_some()).cloned(),
        default: inherited.filter(|_| *node == NewNode::Directory).cloned(),
    };
    (requested.apply_default_acl(inherited.map(|(_, acl)| acl)), acls)
}

impl State {
    /// Returns the inode's ACLs, with its committed mode.
    pub fn get_acls(&self, inode_id: InodeId) -> StateResult<InodeAcls> {
        let Inode { acls, permissions, .. } = self.get_inode(inode_id)?;
        Ok(InodeAcls { access: acls.access.map(|(id, acl)| (id, acl.with_mode(permissions.mode))), ..acls })
    }

    pub(super) fn change_acl(&mut self, inode: &mut Inode, change: AclChange) -> StateResult<()> {
        let AclChange { kind, acl, clears_set_group_id } = change;
        require(!matches!(inode.body, Body::SymbolicLink(_)), MetadataError::NotPermitted)?;
        require(kind == AclKind::Access || acl.is_none() || inode.is_directory(), MetadataError::AccessDenied)?;
        if let Some(acl) = acl.as_ref().filter(|_| kind == AclKind::Access) {
            let cleared_bits = ACCESS_MODE_MASK | if clears_set_group_id { SET_GROUP_ID } else { 0 };
            inode.permissions.mode = inode.permissions.mode & !cleared_bits | acl.mode;
        }
        let stored_acl = match kind {
            AclKind::Access => &mut inode.acls.access,
            AclKind::Default => &mut inode.acls.default,
        };
        let acl = acl.filter(|acl| kind == AclKind::Default || acl.extended.is_some());
        // A full service still lets an owner change or remove an ACL.
        require(!self.is_full || acl.is_none() || stored_acl.is_some(), MetadataError::NoSpace)?;
        *stored_acl = acl.map(|acl| (AclId(NonZeroU64::new(self.allocate_id()).expect("IDs exceed the root's")), acl));
        Ok(())
    }
}
