//! The credentials that a process refuses, and the connections that a revocation closes.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::Role;
use epochfs_types::CredentialId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Default)]
struct State {
    /// It never shrinks.
    revoked_ids: BTreeSet<CredentialId>,
    /// The valid credentials that peers have used, with one sender per connection. Dropping a sender closes it.
    ///
    /// A shared channel would be simpler, but every poll of every connection would take its lock.
    peers: BTreeMap<CredentialId, (Role, Vec<oneshot::Sender<()>>)>,
}

/// Shared by all connections of an endpoint and of its isolated endpoints.
#[derive(Default)]
pub(crate) struct Revocations(Mutex<State>);

impl Revocations {
    pub fn revoke_credentials(&self, ids: impl IntoIterator<Item = CredentialId>) {
        let mut state = self.0.lock();
        for id in ids {
            state.revoked_ids.insert(id);
            state.peers.remove(&id);
        }
    }

    pub fn is_revoked(&self, id: Option<CredentialId>) -> bool {
        id.is_some_and(|id| self.0.lock().revoked_ids.contains(&id))
    }

    pub fn list_revoked_ids(&self) -> Vec<CredentialId> {
        self.0.lock().revoked_ids.iter().copied().collect()
    }

    pub fn list_peer_credentials(&self) -> Vec<(CredentialId, Role)> {
        self.0.lock().peers.iter().map(|(id, (role, _))| (*id, *role)).collect()
    }

    /// Returns once the credential `id` of a peer is revoked. A simulated peer has none.
    pub async fn wait_until_revoked(&self, id: Option<CredentialId>, role: Role) {
        match id {
            Some(id) => _ = self.register_connection(id, role).await,
            None => std::future::pending().await,
        }
    }

    fn register_connection(&self, id: CredentialId, role: Role) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.0.lock());
        if !state.revoked_ids.contains(&id) {
            let (_, senders) = state.peers.entry(id).or_insert((role, Vec::new()));
            if senders.len() == senders.capacity() {
                senders.retain(|sender| !sender.is_closed());
                senders.reserve(senders.len());
            }
            senders.push(sender);
        }
        receiver
    }
}
