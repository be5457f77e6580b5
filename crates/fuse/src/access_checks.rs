//! Repeats the kernel's permission checks with an inode's current owner and mode.
//!
//! The kernel checks its own copy. It does not refresh that before a change of attributes, and it discards a reply with
//! newer attributes if a write or an invalidation of the inode overlaps the request. Its result stands if it has used the
//! current owner and mode, because only the kernel knows every caller's credentials.

use epochfs_client::metadata::{
    AttributeChanges, Attributes, InodeId, MetadataError, NewTime, Permissions, READ_ACCESS, User, WRITE_ACCESS,
};
use epochfs_client::{Client, Error};
use fuser::{OpenAccMode, OpenFlags};

use crate::caller::Caller;
use crate::credentials::{
    CAP_CHOWN_MASK, CAP_DAC_READ_SEARCH_MASK, CAP_FOWNER_MASK, CAP_FSETID_MASK, has_capability, read_user,
};

const EXECUTE_ACCESS: u16 = 0o1;
pub const SET_GROUP_ID_BIT: u16 = 0o2000;
/// The kernel's `__FMODE_EXEC`, which marks the open of an `execve`.
const EXECUTE_FLAG: i32 = 0x20;

/// Returns the mode bits that an open with `flags` needs.
pub fn get_access_bits(flags: OpenFlags) -> u16 {
    match flags.acc_mode() {
        _ if flags.0 & EXECUTE_FLAG != 0 => EXECUTE_ACCESS,
        OpenAccMode::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => READ_ACCESS,
        OpenAccMode::O_WRONLY => WRITE_ACCESS,
        _ => READ_ACCESS | WRITE_ACCESS,
    }
}

impl Caller {
    fn find_unprivileged_user_id(self) -> Option<u32> {
        self.user_id.filter(|user_id| *user_id != 0)
    }

    fn is_permitted_by_kernel(self, current: Permissions) -> bool {
        self.checked_permissions.is_some_and(|checked| checked.for_access == Some(current))
    }

    fn has_kernel_checked_owner(self, current: Permissions) -> bool {
        self.checked_permissions.is_some_and(|checked| checked.owner_ids == Some((current.user_id, current.group_id)))
    }

    pub fn read_identity(self, user_id: u32) -> User {
        read_user(self.thread_id, user_id).unwrap_or(User::new(user_id))
    }

    /// Fails with `EACCES` unless `permissions` or a capability grant all of `access_bits`.
    pub fn check_mode(self, permissions: Permissions, access_bits: u16) -> Result<(), Error> {
        let Some(user_id) = self.find_unprivileged_user_id() else { return Ok(()) };
        // Most calls need no read of `/proc`.
        let is_granted_with_any_groups = [Vec::new(), vec![permissions.group_id]]
            .into_iter()
            .all(|ids| User { group_ids: Some(ids), ..User::new(user_id) }.may_access(permissions, access_bits));
        let is_granted = is_granted_with_any_groups
            || self.is_permitted_by_kernel(permissions)
            || self.read_identity(user_id).may_access(permissions, access_bits)
            || (access_bits == READ_ACCESS
                && has_capability(self.thread_id, user_id, CAP_DAC_READ_SEARCH_MASK, permissions.user_id));
        if is_granted { Ok(()) } else { Err(MetadataError::AccessDenied.into()) }
    }

    /// Like [`Self::check_mode`], with the current attributes of `inode_id`.
    pub async fn check_access(self, client: &Client, inode_id: InodeId, access_bits: u16) -> Result<(), Error> {
        if self.find_unprivileged_user_id().is_none() {
            return Ok(());
        }
        self.check_mode(client.get_attributes(inode_id).await?.get_permissions(), access_bits)
    }

    /// Applies `changes`, if the caller may make them. The service checks the owner together with the change.
    pub async fn set_attributes(
        self,
        client: &Client,
        inode_id: InodeId,
        mut changes: AttributeChanges,
    ) -> Result<Attributes, Error> {
        let Some(user_id) = self.find_unprivileged_user_id().filter(|_| changes != AttributeChanges::default()) else {
            return client.set_attributes(inode_id, changes).await;
        };
        if changes.group_id.is_some() || changes.mode.is_some_and(|mode| mode & SET_GROUP_ID_BIT != 0) {
            self.check_group(user_id, client.get_attributes(inode_id).await?.get_permissions(), &mut changes)?;
        }
        match client.set_attributes_as(Some(user_id), inode_id, changes).await {
            Err(Error::Metadata(MetadataError::NotPermitted)) => {}
            result => return result,
        }
        let permissions = client.get_attributes(inode_id).await?.get_permissions();
        let changes_owner = changes.user_id.is_some() || changes.group_id.is_some();
        let capability_mask = if changes_owner { CAP_CHOWN_MASK } else { CAP_FOWNER_MASK };
        let now = Some(NewTime::Now);
        let is_touch = changes == AttributeChanges { access_time: now, modification_time: now, ..Default::default() };
        let is_permitted_by_kernel =
            self.has_kernel_checked_owner(permissions) && (!is_touch || self.is_permitted_by_kernel(permissions));
        if !is_permitted_by_kernel && !has_capability(self.thread_id, user_id, capability_mask, permissions.user_id) {
            if !is_touch {
                return Err(MetadataError::NotPermitted.into());
            }
            // The kernel does not check the mode for a former owner.
            Self { checked_permissions: None, ..self }.check_mode(permissions, WRITE_ACCESS)?;
        }
        client.set_attributes(inode_id, changes).await
    }

    /// Refuses a new group of which the caller is no member, and removes the setgid bit for such a group.
    fn check_group(self, user_id: u32, current: Permissions, changes: &mut AttributeChanges) -> Result<(), Error> {
        let group_id = changes.group_id.unwrap_or(current.group_id);
        if self.has_kernel_checked_owner(current)
            || self.read_identity(user_id).group_ids.is_none_or(|group_ids| group_ids.contains(&group_id))
        {
            return Ok(());
        }
        if group_id != current.group_id && !has_capability(self.thread_id, user_id, CAP_CHOWN_MASK, current.user_id) {
            return Err(MetadataError::NotPermitted.into());
        }
        if !has_capability(self.thread_id, user_id, CAP_FSETID_MASK, current.user_id) {
            changes.mode = changes.mode.map(|mode| mode & !SET_GROUP_ID_BIT);
        }
        Ok(())
    }
}
