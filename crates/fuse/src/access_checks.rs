//! Repeats the kernel's permission checks with an inode's current owner, mode and ACL.
//!
//! The kernel checks its own copy. It does not refresh that before a change of attributes, and it discards a reply with
//! newer attributes if a write or an invalidation of the inode overlaps the request. Its result stands if it has used the
//! current owner and mode, because only the kernel knows every caller's credentials.

use epochfs_client::metadata::{
    Acl, AclChange, AclKind, AttributeChanges, Attributes, InodeId, MetadataError, NewTime, Permissions, READ_ACCESS,
    User, WRITE_ACCESS,
};
use epochfs_client::{Client, Error};
use fuser::{OpenAccMode, OpenFlags};

use crate::caller::Caller;
use crate::credentials::{
    CAP_CHOWN_MASK, CAP_DAC_READ_SEARCH_MASK, CAP_FOWNER_MASK, CAP_FSETID_MASK, has_capability, read_user,
};

pub const EXECUTE_ACCESS: u16 = 0o1;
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

/// Returns whether `user_id` gets `access_bits`, whichever groups it has.
pub fn is_granted_with_any_groups(user_id: u32, permissions: Permissions, acl: Option<&Acl>, access_bits: u16) -> bool {
    let named_group_ids =
        acl.and_then(|acl| acl.extended.as_ref()).into_iter().flat_map(|entries| entries.groups.keys());
    // A further group can only add permissions to those of a first one.
    let mut group_ids = named_group_ids.copied().map(Some).chain([Some(permissions.group_id), None]);
    group_ids.all(|id| {
        User { group_ids: Some(Vec::from_iter(id)), ..User::new(user_id) }.may_access(permissions, acl, access_bits)
    })
}

impl Caller {
    fn find_unprivileged_user_id(self) -> Option<u32> {
        self.user_id.filter(|user_id| *user_id != 0)
    }

    fn is_permitted_by_kernel(self, current: &Attributes) -> bool {
        let current = (current.get_permissions(), current.acl_ids.access);
        self.checked_permissions.is_some_and(|checked| checked.for_access == Some(current))
    }

    fn has_kernel_checked_owner(self, current: Permissions) -> bool {
        self.checked_permissions.is_some_and(|checked| checked.owner_ids == Some((current.user_id, current.group_id)))
    }

    pub fn read_identity(self, user_id: u32) -> User {
        read_user(self.thread_id, user_id).unwrap_or(User::new(user_id))
    }

    /// Fails with `EACCES` unless the mode, the ACL or a capability grant all of `access_bits`.
    pub async fn check_mode(self, client: &Client, attributes: &Attributes, access_bits: u16) -> Result<(), Error> {
        let Some(user_id) = self.find_unprivileged_user_id().filter(|_| !self.is_permitted_by_kernel(attributes))
        else {
            return Ok(());
        };
        let Attributes { inode_id, mode, acl_ids, .. } = *attributes;
        let acl = client.resolve_acl(inode_id, mode, acl_ids, AclKind::Access).await?;
        let permissions = attributes.get_permissions();
        // Most calls need no read of `/proc`.
        let is_granted = is_granted_with_any_groups(user_id, permissions, acl.as_ref(), access_bits)
            || self.read_identity(user_id).may_access(permissions, acl.as_ref(), access_bits)
            || (access_bits == READ_ACCESS
                && has_capability(self.thread_id, user_id, CAP_DAC_READ_SEARCH_MASK, permissions.user_id));
        if is_granted { Ok(()) } else { Err(MetadataError::AccessDenied.into()) }
    }

    /// Like [`Self::check_mode`], with the current attributes of `inode_id`.
    pub async fn check_access(self, client: &Client, inode_id: InodeId, access_bits: u16) -> Result<(), Error> {
        if self.find_unprivileged_user_id().is_none() {
            return Ok(());
        }
        self.check_mode(client, &client.get_attributes(inode_id).await?, access_bits).await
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
        let attributes = client.get_attributes(inode_id).await?;
        let permissions = attributes.get_permissions();
        let changes_owner = changes.user_id.is_some() || changes.group_id.is_some();
        let capability_mask = if changes_owner { CAP_CHOWN_MASK } else { CAP_FOWNER_MASK };
        let now = Some(NewTime::Now);
        let is_touch = changes == AttributeChanges { access_time: now, modification_time: now, ..Default::default() };
        let is_permitted_by_kernel =
            self.has_kernel_checked_owner(permissions) && (!is_touch || self.is_permitted_by_kernel(&attributes));
        if !is_permitted_by_kernel && !has_capability(self.thread_id, user_id, capability_mask, permissions.user_id) {
            if !is_touch {
                return Err(MetadataError::NotPermitted.into());
            }
            // The kernel does not check the mode for a former owner.
            Self { checked_permissions: None, ..self }.check_mode(client, &attributes, WRITE_ACCESS).await?;
        }
        client.set_attributes(inode_id, changes).await
    }

    /// Like [`Self::set_attributes`], for an ACL.
    pub async fn change_acl(
        self,
        client: &Client,
        inode_id: InodeId,
        mut change: AclChange,
    ) -> Result<Attributes, Error> {
        let Some(user_id) = self.find_unprivileged_user_id() else {
            return client.change_acl_as(None, inode_id, change).await;
        };
        // The kernel has decided about the setgid bit with its copy of the group, and before Linux 5.13 not at all.
        let checked = self.checked_permissions.and_then(|checked| checked.for_access);
        if !change.clears_set_group_id && checked.is_none_or(|(checked, _)| checked.mode & SET_GROUP_ID_BIT != 0) {
            let current = client.get_attributes(inode_id).await?.get_permissions();
            let mut changes = AttributeChanges { mode: Some(current.mode), ..AttributeChanges::default() };
            if current.mode & SET_GROUP_ID_BIT != 0 {
                Self { checked_permissions: None, ..self }.check_group(user_id, current, &mut changes)?;
            }
            change.clears_set_group_id = changes.mode != Some(current.mode);
        }
        match client.change_acl_as(Some(user_id), inode_id, change.clone()).await {
            Err(Error::Metadata(MetadataError::NotPermitted)) => {}
            result => return result,
        }
        let permissions = client.get_attributes(inode_id).await?.get_permissions();
        if self.has_kernel_checked_owner(permissions)
            || has_capability(self.thread_id, user_id, CAP_FOWNER_MASK, permissions.user_id)
        {
            return client.change_acl_as(None, inode_id, change).await;
        }
        Err(MetadataError::NotPermitted.into())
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
