//! `O_CREAT` for a name that the kernel has just failed to look up. Another client can have created it since.

use std::sync::Arc;

use epochfs_client::metadata::{
    AclKind, Attributes, EntryName, FileType, InodeId, Name, NewPermissions, PromptAttributes,
};
use epochfs_client::{Client, OpenOptions};
use fuser::{Errno, FopenFlags, OpenFlags};

use crate::access_checks::get_access_bits;
use crate::attributes::remove_set_id_bits;
use crate::convert_error;
use crate::credentials::read_user;
use crate::mount_state::{MountState, NewFile, convert_open_flags};

/// A `CREATE` request.
pub struct CreateRequest {
    pub parent_id: InodeId,
    pub name: Name,
    pub permissions: NewPermissions,
    pub flags: OpenFlags,
    pub reply_flags: FopenFlags,
    pub thread_id: u32,
    /// Whether the call may have got `ESTALE` before. The kernel does not repeat a repetition.
    pub is_repetition: bool,
}

impl CreateRequest {
    /// Returns an error unless the request may open the `existing` inode. The kernel checks no permission after a
    /// create, so `ESTALE` makes it repeat the lookup and open normally, where that is possible.
    async fn check_access(&self, client: &Client, existing: &Attributes) -> Result<(), Errno> {
        let user_id = self.permissions.permissions.user_id;
        let is_plain_own_file = existing.user_id == user_id && existing.mode & 0o6600 == 0o600;
        match existing.file_type {
            FileType::Regular if is_plain_own_file => Ok(()),
            FileType::Regular if self.is_repetition => {
                let user = read_user(self.thread_id, user_id).ok_or(Errno::ESTALE)?;
                let acl = client.resolve_acl(existing.inode_id, existing.mode, existing.acl_ids, AclKind::Access).await;
                user.may_access(
                    existing.get_permissions(),
                    acl.map_err(convert_error)?.as_ref(),
                    get_access_bits(self.flags),
                )
                .then_some(())
                .ok_or(Errno::EACCES)
            }
            FileType::Directory => Err(Errno::EISDIR),
            _ => Err(Errno::ESTALE),
        }
    }
}

impl MountState {
    /// Creates and opens the file, or without `O_EXCL` opens the one that another client has created.
    pub async fn create_file(self: &Arc<Self>, request: CreateRequest) -> Result<(NewFile, Attributes), Errno> {
        let CreateRequest { parent_id, ref name, permissions, flags, .. } = request;
        let options = OpenOptions { create: true, exclusive: true, ..convert_open_flags(flags) };
        loop {
            match self
                .change_entries(&[(parent_id, name)], self.client.create_file(parent_id, name, permissions, options))
                .await
            {
                Ok((file, attributes)) => {
                    return Ok((NewFile { file, is_writable: options.write }, attributes));
                }
                Err(error) if error.get_errno() == libc::EEXIST && flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(convert_error(error)),
            }
            // The other client may delete the name again.
            let result = match self.lookup_for_opens(&EntryName { parent_id, name: name.clone() }).await {
                Ok((_, PromptAttributes::Committed(file))) => self.client.get_attributes_for_open(file.inode_id).await,
                result => result.map(|(_, reply)| reply.get_attributes()),
            };
            let attributes = match result {
                Err(error) if matches!(error.get_errno(), libc::ENOENT | libc::ESTALE) => continue,
                result => result.map_err(convert_error)?,
            };
            request.check_access(&self.client, &attributes).await?;
            let has_set_id_bits = remove_set_id_bits(attributes.mode) != attributes.mode;
            let should_clear_set_id_bits = has_set_id_bits && options.truncate && permissions.permissions.user_id != 0;
            match self.open_file(attributes.inode_id, flags, should_clear_set_id_bits).await {
                Err(errno) if errno == Errno::ESTALE => {}
                // The kernel may have no copy of the inode before this reply.
                result => {
                    let file = result?;
                    let size = file.file.get_known_size();
                    return Ok((file, Attributes { size, ..attributes }));
                }
            }
        }
    }
}
