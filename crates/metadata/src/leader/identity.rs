//! Keeps a namespace that is not the cluster's from serving clients and from deleting or truncating data.
//!
//! An unused namespace needs the map service's consent. A used one has had it, and so does not depend on that service.

use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::metadata::{MetadataError, REPLACED_NAMESPACE_MESSAGE};
use epochfs_protocol::namespace::{GetNamespaceRecord, NamespaceIdentity, NamespaceRecord, RegisterNamespace};
use epochfs_protocol::{LeaderResponse, Method};

use super::{Leader, RequestResult};
use crate::state::Change;

/// Time between two queries while the first client of a new cluster waits for a storage server's registration.
const SERVER_POLL_INTERVAL: Duration = Duration::from_millis(100);

const EMPTIED_MESSAGE: &str = "the metadata service is empty, but the cluster has had a namespace; start the members \
    that have it, or run `epochfs restore namespace`, or give up all files with `epochfs restore empty-namespace`";

impl Leader {
    pub(super) fn get_identity(&self) -> NamespaceIdentity {
        self.service.raft.get_state().read_state().get_identity()
    }

    /// Returns whether the namespace is the cluster's, or `None` until the map service has answered this process.
    pub(super) fn is_current_namespace(&self) -> Option<bool> {
        // The record is read first, because a restore changes the identity before the record.
        let record = *self.service.record_follower.record.borrow();
        record.map(|record| !record.excludes(&self.get_identity()))
    }

    pub(super) async fn request_record(
        &self,
        request: &impl Method<Response = LeaderResponse<NamespaceRecord>>,
    ) -> RequestResult<NamespaceRecord> {
        self.service.record_follower.call_map_service(request).await.map_err(|error| {
            let message = format!("cannot use the map service: {error}");
            MetadataError::Invalid(message).into()
        })
    }

    /// Returns an error unless clients may see the namespace.
    pub async fn check_namespace(&self) -> RequestResult<()> {
        let identity = self.read_state(|state| {
            state.check_not_restoring()?;
            Ok(state.get_identity())
        })?;
        if identity.is_unused {
            return self.register_unused_namespace(identity).await;
        }
        if self.is_current_namespace() == Some(false) {
            // The record may precede a restore that another member has led.
            self.request_record(&GetNamespaceRecord).await?;
            if self.is_current_namespace() == Some(false) {
                return Err(MetadataError::Invalid(REPLACED_NAMESPACE_MESSAGE.to_owned()).into());
            }
        }
        Ok(())
    }

    /// Ends a session's requests if its namespace has been replaced.
    pub fn check_not_suspended(&self) -> Result<(), MetadataError> {
        let may_be_replaced = self.is_suspended.load(Ordering::SeqCst) || self.service.record_follower.has_exclusion();
        let is_replaced = may_be_replaced && self.is_current_namespace() == Some(false);
        if is_replaced { Err(MetadataError::SessionEnded) } else { Ok(()) }
    }

    async fn register_unused_namespace(&self, identity: NamespaceIdentity) -> RequestResult<()> {
        let mut record = self.request_record(&GetNamespaceRecord).await?;
        while !record.has_servers {
            tokio::time::sleep(SERVER_POLL_INTERVAL).await;
            record = self.request_record(&GetNamespaceRecord).await?;
        }
        if record.namespace_id.is_none() {
            record = self.request_record(&RegisterNamespace(identity)).await?;
        }
        if record.excludes(&self.get_identity()) {
            return Err(MetadataError::Invalid(EMPTIED_MESSAGE.to_owned()).into());
        }
        self.adopt_feature_version(&record).await
    }

    /// A new namespace starts at the previous release's version, because its cluster may not have finished an upgrade.
    pub(super) async fn adopt_feature_version(&self, record: &NamespaceRecord) -> RequestResult<()> {
        if record.feature_version > self.get_feature_version() {
            self.propose_small(Change::RaiseFeatureVersion(record.feature_version)).await?;
        }
        Ok(())
    }

    /// Returns when the namespace is not known to be replaced.
    pub(super) async fn wait_while_replaced(&self) {
        let mut records = self.service.record_follower.record.subscribe();
        while self.is_current_namespace() == Some(false) {
            records.changed().await.expect("the service holds the sender");
        }
        self.is_suspended.store(false, Ordering::SeqCst);
    }

    /// Returns when the namespace has been replaced. Until then, it registers the namespace with a map that lacks it.
    pub(super) async fn wait_for_replacement(&self) {
        let mut records = self.service.record_follower.record.subscribe();
        while self.is_current_namespace() != Some(false) {
            let is_unregistered =
                records.borrow().is_some_and(|record| record.has_servers && record.namespace_id.is_none());
            let identity = self.get_identity();
            if is_unregistered && !identity.is_unused {
                // The next record causes another attempt.
                drop(self.request_record(&RegisterNamespace(identity)).await);
                records.mark_unchanged();
            }
            records.changed().await.expect("the service holds the sender");
        }
    }
}
