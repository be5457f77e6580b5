//! The credentials that a cluster knows, and which of them are revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use epochfs_types::{CredentialId, Epoch, Revision, ServerId};
use serde::{Deserialize, Serialize};

/// The kind of process that holds a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CredentialKind {
    /// An operator's commands.
    Administrator,
    /// Mounts, and programs that use the client library.
    Client,
    /// A member of the map service.
    Map,
    /// A member of the metadata service.
    Metadata,
    /// A storage server.
    Storage,
}

impl CredentialKind {
    /// Returns whether the credential may accept connections.
    pub fn is_node(self) -> bool {
        !matches!(self, Self::Administrator | Self::Client)
    }
}

/// The end of a credential. It is permanent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The map service's wall time.
    pub time: SystemTime,
    /// For a node's credential, the epoch with which clients learn of the revocation.
    pub epoch: Option<Epoch>,
}

/// One row of a [`CredentialTable`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// Name that operators use. It is not unique, and is empty if the cluster has only seen the credential connect.
    pub name: String,
    /// The kind of its holder.
    pub kind: CredentialKind,
    /// The storage servers that last connected with it.
    pub server_ids: BTreeSet<ServerId>,
    /// `None` while it is valid.
    pub revocation: Option<Revocation>,
    /// Revision of the last change to this row.
    pub changed_revision: Revision,
}

/// Credentials by ID, or the changes to such a table. Rows are never removed. A credential without a row is valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialTable(Arc<BTreeMap<CredentialId, Credential>>);

impl CredentialTable {
    /// Returns the row of `id`.
    pub fn get(&self, id: CredentialId) -> Option<&Credential> {
        self.0.get(&id)
    }

    /// Returns all rows.
    pub fn iter(&self) -> impl Iterator<Item = (CredentialId, &Credential)> {
        self.0.iter().map(|(id, row)| (*id, row))
    }

    /// Adds or replaces the row of `id`.
    pub fn insert(&mut self, id: CredentialId, row: Credential) {
        Arc::make_mut(&mut self.0).insert(id, row);
    }

    /// Returns the IDs of the revoked credentials.
    pub fn iter_revoked_ids(&self) -> impl Iterator<Item = CredentialId> {
        self.iter().filter(|(_, row)| row.revocation.is_some()).map(|(id, _)| id)
    }

    /// Returns the IDs of the nodes' credentials that were revoked after `base_epoch`.
    pub fn list_revoked_node_ids(&self, base_epoch: Epoch) -> Vec<CredentialId> {
        let get_epoch = |row: &Credential| row.revocation.and_then(|revocation| revocation.epoch);
        self.iter().filter(|(_, row)| get_epoch(row) > Some(base_epoch)).map(|(id, _)| id).collect()
    }

    /// Returns the revision of the last change.
    pub fn get_revision(&self) -> Revision {
        self.0.values().map(|row| row.changed_revision).max().unwrap_or_default()
    }

    /// Returns the rows that changed after `base_revision`.
    pub fn compute_changes(&self, base_revision: Revision) -> Self {
        let rows = self.iter().filter(|(_, row)| row.changed_revision > base_revision);
        Self(Arc::new(rows.map(|(id, row)| (id, row.clone())).collect()))
    }

    /// Applies a result of [`Self::compute_changes`].
    pub fn apply_changes(&mut self, changes: &Self) {
        changes.iter().for_each(|(id, row)| self.insert(id, row.clone()));
    }
}
