//! The requests for the extended attributes that present ACLs.

use std::sync::Arc;

use epochfs_client::metadata::{Acl, AclChange, AclKind, InodeId, MetadataError};
use fuser::{Errno, INodeNo, ReplyEmpty, ReplyXattr, Request};

use super::FileSystem;
use crate::dispatcher::send_ok;
use crate::extended_attributes::send_value;
use crate::kernel_nodes::is_secondary_node;
use crate::mount_state::MountState;

impl FileSystem {
    pub(super) fn send_acl(
        &self,
        request: &Request,
        inode: INodeNo,
        kind: AclKind,
        buffer_bytes: u32,
        reply: ReplyXattr,
    ) {
        // The kernel asks during most permission checks of a user other than the owner.
        let acls = self.state.kernel_permissions.find_acls(inode);
        if acls.is_none_or(|(_, ids)| ids.select_kind(kind).is_none()) && !is_secondary_node(inode) {
            return reply.error(Errno::ENODATA);
        }
        let call = async move |state: Arc<MountState>| {
            Ok(state.get_kernel_acl(inode, kind).await?.ok_or(MetadataError::NoAttribute)?)
        };
        self.call_client(request, reply, call, move |reply, acl| send_value(reply, buffer_bytes, &acl.encode_xattr()));
    }

    /// An empty `value` removes the ACL.
    pub(super) fn set_acl(
        &self,
        request: &Request,
        inode: INodeNo,
        kind: AclKind,
        value: &[u8],
        clears_set_group_id: bool,
        reply: ReplyEmpty,
    ) {
        let (caller, acl) = (self.state.kernel_permissions.build_caller(request, inode), Acl::decode_xattr(value));
        let inode = self.state.resolve_node(inode);
        let call = async move |state: Arc<MountState>| {
            state.change_acl(caller, InodeId(inode.0), AclChange { kind, acl: acl?, clears_set_group_id }).await
        };
        self.call_client(request, reply, call, send_ok);
    }
}
