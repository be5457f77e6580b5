//! Reads and changes POSIX ACLs.

use epochfs_protocol::metadata::{
    ACCESS_MODE_MASK, Acl, AclChange, AclId, AclIds, AclKind, AttributeChanges, Attributes, GetAcls, InodeId, Lease,
    MetadataError,
};
use epochfs_types::FeatureVersion;
use rustc_hash::FxHashMap;

use crate::{Client, Error};

/// The cache is emptied when its ACLs have this many entries, which take about 10 MiB.
const MAX_CACHED_ENTRY_COUNT: usize = 1 << 18;

/// An ACL never changes under its ID, so the cache needs no lease.
///
/// The kind is part of the key, because the mode of an inherited access ACL differs from that of its default ACL.
#[derive(Default)]
pub(crate) struct AclCache {
    acls: FxHashMap<(AclKind, AclId), Acl>,
    entry_count: usize,
}

impl AclCache {
    fn insert_acl(&mut self, key: (AclKind, AclId), acl: Acl) {
        if self.entry_count >= MAX_CACHED_ENTRY_COUNT {
            *self = Self::default();
        }
        self.entry_count += 4 + acl.extended.as_ref().map_or(0, |entries| entries.users.len() + entries.groups.len());
        self.acls.insert(key, acl);
    }
}

impl Client {
    /// Returns an ACL of an inode. There is no access ACL if the mode says everything.
    pub async fn get_acl(&self, inode_id: InodeId, kind: AclKind) -> Result<Option<Acl>, Error> {
        let Attributes { mode, acl_ids, .. } = self.get_attributes(inode_id).await?;
        self.resolve_acl(inode_id, mode, acl_ids, kind).await
    }

    /// Returns the ACL that belongs to `mode` and `acl_ids` of an inode's attributes, or a later one.
    ///
    /// Only the first use of an ID sends a request, and inherited ACLs share their ID.
    pub async fn resolve_acl(
        &self,
        inode_id: InodeId,
        mode: u16,
        acl_ids: AclIds,
        kind: AclKind,
    ) -> Result<Option<Acl>, Error> {
        let Some(id) = acl_ids.select_kind(kind) else { return Ok(None) };
        let session = self.get_session().await?.session;
        let cached_acl = session.acls.lock().acls.get(&(kind, id)).cloned();
        if let Some(acl) = cached_acl {
            return Ok(Some(if kind == AclKind::Access { acl.with_mode(mode) } else { acl }));
        }
        let acls = session.call_metadata(&GetAcls { inode_id }).await?;
        let Some((current_id, acl)) = acls.select_kind(kind) else { return Ok(None) };
        session.acls.lock().insert_acl((kind, current_id), acl.clone());
        Ok(Some(if kind == AclKind::Access && current_id == id { acl.with_mode(mode) } else { acl }))
    }

    /// Replaces an ACL, or removes it with `None`. A new access ACL also sets the mode.
    ///
    /// Before feature version 4, it fails with `EOPNOTSUPP` for an ACL that a mode cannot express.
    pub async fn set_acl(&self, inode_id: InodeId, kind: AclKind, acl: Option<Acl>) -> Result<Attributes, Error> {
        self.change_acl_as(None, inode_id, AclChange { kind, acl, clears_set_group_id: false }).await
    }

    /// Like [`Self::set_acl`], but it fails with `EPERM` if the inode has another owner than `required_owner_id`.
    pub async fn change_acl_as(
        &self,
        required_owner_id: Option<u32>,
        inode_id: InodeId,
        change: AclChange,
    ) -> Result<Attributes, Error> {
        change.acl.as_ref().map_or(Ok(()), Acl::check_entries)?;
        let session = self.get_session().await?.session;
        let has_acls = *session.feature_version.lock() >= FeatureVersion::V4;
        let inode = session.find_inode(inode_id);
        // `cp -p` and `tar` remove absent ACLs, and set modes as ACLs. A mode can be sent with the file's close.
        let exclusive_inode = inode.as_ref().filter(|inode| inode.get_lease() == Lease::Exclusive);
        let attributes = match exclusive_inode.and_then(|inode| inode.get_known_attributes()) {
            None if !has_acls || change.acl.is_none() => Some(self.get_attributes(inode_id).await?),
            attributes => attributes,
        };
        match (attributes.filter(|attributes| attributes.acl_ids.select_kind(change.kind).is_none()), &change.acl) {
            (Some(attributes), None) if required_owner_id.is_none_or(|id| id == attributes.user_id) => {
                return Ok(attributes);
            }
            (Some(_), None) => return Err(MetadataError::NotPermitted.into()),
            (Some(Attributes { mode, .. }), Some(acl)) if change.kind == AclKind::Access && acl.extended.is_none() => {
                let cleared_bits = ACCESS_MODE_MASK | if change.clears_set_group_id { libc::S_ISGID as u16 } else { 0 };
                let changes = AttributeChanges { mode: Some(mode & !cleared_bits | acl.mode), ..Default::default() };
                return self.set_attributes_as(required_owner_id, inode_id, changes).await;
            }
            _ if !has_acls => return Err(Error::UpgradeUnfinished("ACLs")),
            _ => {}
        }
        if let Some(inode) = inode {
            let commit = async move { inode.commit_deferred_changes().await };
            self.get_resources().cancelled_calls.run_change(Some(inode_id), commit).await?;
        }
        self.send_attributes(required_owner_id, inode_id, AttributeChanges::default(), Some(Box::new(change))).await
    }
}
