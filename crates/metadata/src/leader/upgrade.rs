//! Raises the feature version, once every client supports it.

use std::collections::BTreeMap;

use epochfs_protocol::metadata::MetadataError;
use epochfs_types::{FeatureVersion, SessionId};
use parking_lot::Mutex;

use super::{Leader, RequestResult};
use crate::state::Change;

/// The sessions that have shown this leader that they support a higher feature version than the cluster's.
#[derive(Default)]
pub struct UpgradedSessions(Mutex<BTreeMap<SessionId, FeatureVersion>>);

impl Leader {
    pub fn get_feature_version(&self) -> FeatureVersion {
        *self.service.raft.get_state().feature_version.borrow()
    }

    pub(super) fn record_supported_version(&self, session_id: SessionId, supported_version: FeatureVersion) {
        if supported_version > self.get_feature_version() {
            self.upgraded_sessions.0.lock().insert(session_id, supported_version);
        }
    }

    /// Returns the highest feature version that the session is known to support.
    pub(super) fn get_supported_version(&self, session_id: SessionId) -> FeatureVersion {
        let reported_version = self.upgraded_sessions.0.lock().get(&session_id).copied();
        reported_version.unwrap_or_default().max(self.get_feature_version())
    }

    /// Raises a new namespace, or that of an earlier release, to the version that every connected program supports.
    pub(super) async fn raise_stored_version(&self) -> RequestResult<()> {
        let oldest_version = epochfs_runtime::get_oldest_running_version();
        if self.get_feature_version() < oldest_version {
            self.propose_small(Change::RaiseFeatureVersion(oldest_version)).await?;
        }
        Ok(())
    }

    pub async fn raise_feature_version(&self, version: FeatureVersion) -> RequestResult<()> {
        let clients = self.list_clients().await?;
        if let Some(client) = clients.iter().find(|client| client.supported_version < version) {
            let message =
                format!("client {:?} does not support feature version {version}; remount it", client.client_name);
            return Err(MetadataError::Invalid(message).into());
        }
        self.propose_small(Change::RaiseFeatureVersion(version)).await.map(drop)
    }
}
