//! The calls that concern whole directory trees: their removal and their policies.

use std::sync::Arc;

use epochfs_protocol::metadata::{
    CheckTreeRemoval, EffectivePolicy, GetPolicy, InodeId, MetadataError, Operation, Policy, ProtectedEntry,
    RecallDetachedTrees, TreeCheck, User,
};
use epochfs_types::FeatureVersion;

use crate::namespace::build_entry;
use crate::session::Session;
use crate::{Client, Error};

impl Client {
    /// Returns the session, unless the cluster's feature version lacks `feature_name`.
    pub(crate) async fn get_upgraded_session(&self, feature_name: &'static str) -> Result<Arc<Session>, Error> {
        let session = self.get_session().await?.session;
        let is_upgraded = *session.feature_version.lock() >= FeatureVersion::V4;
        is_upgraded.then_some(session).ok_or(Error::UpgradeUnfinished(feature_name))
    }

    /// Removes the directory `name` with everything in it, in one commit. The service then frees its space.
    ///
    /// Its open files stay usable, and its directories count as deleted.
    pub async fn remove_tree(&self, parent_id: InodeId, name: &[u8]) -> Result<(), Error> {
        loop {
            let directory_id = self.lookup(parent_id, name).await?.inode_id;
            match self.remove_tree_as(None, (parent_id, name), directory_id).await {
                Err(Error::Metadata(MetadataError::StaleInode)) => {}
                result => return result,
            }
        }
    }

    /// Returns an entry of the tree `directory_id` that `user` could not remove with `rm -r`, if it has one.
    pub async fn find_protected_entry(
        &self,
        user: Option<User>,
        directory_id: InodeId,
    ) -> Result<Option<ProtectedEntry>, Error> {
        let session = self.get_upgraded_session("the removal of a tree").await?;
        let mut request = CheckTreeRemoval { directory_id, user, cursor: None };
        loop {
            match session.call_metadata(&request).await? {
                TreeCheck::Unfinished(cursor) => request.cursor = Some(cursor),
                TreeCheck::Finished(entry) => return Ok(entry),
            }
        }
    }

    /// Like [`Self::remove_tree`]. It fails with `ESTALE` if the entry does not refer to `directory_id`.
    ///
    /// The entries below it that `user` may not remove reappear later, so call [`Self::find_protected_entry`] first.
    pub async fn remove_tree_as(
        &self,
        user: Option<User>,
        (parent_id, name): (InodeId, &[u8]),
        directory_id: InodeId,
    ) -> Result<(), Error> {
        let session = self.get_upgraded_session("the removal of a tree").await?;
        self.mutate(Operation::RemoveTree { entry: build_entry(parent_id, name)?, directory_id, user }).await?;
        // The tree is removed, so the end of the session is no error.
        session.resources.call_metadata(&RecallDetachedTrees).await
    }

    /// Gives a directory the settings that `changes` has. They apply to everything below it that has no own setting.
    pub async fn set_policy(&self, directory_id: InodeId, changes: Policy) -> Result<(), Error> {
        self.get_upgraded_session("a policy").await?;
        self.mutate(Operation::SetPolicy { directory_id, changes }).await
    }

    /// Returns the policy that applies to a directory or a file.
    pub async fn get_policy(&self, inode_id: InodeId) -> Result<EffectivePolicy, Error> {
        self.get_upgraded_session("a policy").await?.call_metadata(&GetPolicy { inode_id }).await
    }
}
