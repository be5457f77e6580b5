//! POSIX ACLs. The kernel enforces them, and asks for an inode's ACL again after each refresh of its attributes.
//!
//! The mount answers with the ACL of its last reply, so an inode without an ACL needs no request to the service.

use std::collections::VecDeque;
use std::time::Duration;

use epochfs_client::Error;
use epochfs_client::metadata::{ACCESS_MODE_MASK, Acl, AclChange, AclKind, AttributeChanges, Attributes, InodeId};
use fuser::INodeNo;
use parking_lot::Mutex;

use crate::access_checks::{EXECUTE_ACCESS, is_granted_with_any_groups};
use crate::attribute_cache::get_kernel_lifetime;
use crate::caller::Caller;
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;

/// Number of threads whose last refused ACL is remembered.
const MAX_REFUSAL_COUNT: usize = 1024;

/// Each thread's last access ACL that could not be stored before `upgrade finish`.
///
/// Copying programs ignore that error, and then set the source's mode, whose group bits are the ACL's mask.
#[derive(Default)]
pub struct RefusedAcls(Mutex<VecDeque<Refusal>>);

struct Refusal {
    thread_id: u32,
    inode_id: InodeId,
    mode: u16,
    safe_mode: u16,
}

impl RefusedAcls {
    fn record_refusal(&self, refusal: Refusal) {
        let mut refusals = self.0.lock();
        refusals.retain(|earlier| earlier.thread_id != refusal.thread_id);
        refusals.push_front(refusal);
        refusals.truncate(MAX_REFUSAL_COUNT);
    }

    /// Returns the mode for a `chmod` to `mode`. It is narrower if the call completes the copy of a refused ACL.
    pub fn limit_mode(&self, thread_id: u32, inode_id: InodeId, mode: u16) -> u16 {
        let mut refusals = self.0.lock();
        let index = refusals.iter().position(|refusal| (refusal.thread_id, refusal.inode_id) == (thread_id, inode_id));
        match index.and_then(|index| refusals.remove(index)) {
            Some(refusal) if refusal.mode == mode & ACCESS_MODE_MASK => mode & (refusal.safe_mode | !ACCESS_MODE_MASK),
            _ => mode,
        }
    }
}

impl MountState {
    /// Returns the ACL that belongs to the attributes in the last reply for `inode`, or a later one.
    pub async fn get_kernel_acl(&self, inode: INodeNo, kind: AclKind) -> Result<Option<Acl>, Error> {
        if let (inode_id, Some(_)) = self.nodes.resolve_node(inode) {
            let Attributes { mode, acl_ids, .. } = self.client.get_attributes(inode_id).await?;
            return self.client.resolve_acl(inode_id, mode, acl_ids, kind).await;
        }
        let (mode, acl_ids) = self.kernel_permissions.find_acls(inode).unwrap_or_default();
        self.client.resolve_acl(InodeId(inode.0), mode, acl_ids, kind).await
    }

    /// Returns for how long the kernel may use `attributes`.
    ///
    /// The lookup of a new name refreshes an inode's attributes, but keeps its cached ACL. Expired attributes make the
    /// kernel drop that before its next check.
    pub fn get_attribute_lifetime(&self, attributes: &Attributes) -> Duration {
        let lifetime = get_kernel_lifetime(attributes);
        let has_other_acl = |(mode, acl_ids)| {
            acl_ids != attributes.acl_ids || attributes.acl_ids.access.is_some() && mode != attributes.mode
        };
        let inode = INodeNo(attributes.inode_id.0);
        if lifetime.is_zero() || self.kernel_permissions.find_acls(inode).is_some_and(has_other_acl) {
            return Duration::ZERO;
        }
        lifetime
    }

    /// Returns whether the kernel will let `user_id` search `directory`, whichever groups it has.
    pub async fn is_search_certain(&self, directory: &Attributes, user_id: Option<u32>) -> bool {
        let Some(user_id) = user_id.filter(|user_id| *user_id != 0) else { return user_id.is_some() };
        let acl = self.client.resolve_acl(directory.inode_id, directory.mode, directory.acl_ids, AclKind::Access).await;
        acl.is_ok_and(|acl| {
            is_granted_with_any_groups(user_id, directory.get_permissions(), acl.as_ref(), EXECUTE_ACCESS)
        })
    }

    pub async fn change_acl(&self, caller: Caller, inode_id: InodeId, change: AclChange) -> Result<(), Error> {
        let result = caller.change_acl(&self.client, inode_id, change.clone()).await;
        if let (Err(Error::UpgradeUnfinished(_)), AclKind::Access, Some(acl)) = (&result, change.kind, &change.acl) {
            self.narrow_mode(caller, inode_id, acl).await?;
        }
        // The kernel has dropped its ACLs, and can ask for them before it asks for the attributes.
        self.record_permission_change(&result?);
        Ok(())
    }

    /// Removes the mode bits that would grant anybody more than the refused `acl`.
    async fn narrow_mode(&self, caller: Caller, inode_id: InodeId, acl: &Acl) -> Result<(), Error> {
        let safe_mode = acl.get_safe_mode();
        self.refused_acls.record_refusal(Refusal { thread_id: caller.thread_id, inode_id, mode: acl.mode, safe_mode });
        let current_mode = self.client.get_attributes(inode_id).await?.mode;
        let mode = current_mode & (safe_mode | !0o077);
        if mode != current_mode {
            let changes = AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
            self.record_permission_change(&caller.set_attributes(&self.client, inode_id, changes).await?);
        }
        Ok(())
    }

    fn record_permission_change(&self, attributes: &Attributes) {
        self.attribute_cache.record_directory(attributes);
        self.kernel_permissions.record_attributes(&KernelAttributes::without_lifetime(attributes), false);
    }
}
