//! A process's identity and its outgoing connections.

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use epochfs_protocol::Role;
use epochfs_runtime::{Disk, Executor, Listener, Task, spawn_owned};
use epochfs_types::{CredentialId, FeatureVersion};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use rustc_hash::FxHashMap;

use crate::accept_backlog::AcceptBacklog;
use crate::handshake::Hello;
use crate::link::Link;
use crate::revocation::Revocations;
use crate::{Channel, Credentials, Router, ServerOptions};

/// Options of all connections of an [`Endpoint`].
#[derive(Clone, Debug, Default)]
pub struct EndpointOptions {
    /// Whether payloads are encrypted. A connection encrypts them if either side sets this option.
    ///
    /// It protects file data from an attacker on the network. The configuration files of a new cluster set it.
    /// `journal/design/transport.md` has its cost in processor time.
    pub encrypt_file_data: bool,
}

#[derive(Clone)]
pub(crate) struct Settings {
    pub credentials: Credentials,
    pub revocations: Arc<Revocations>,
    hello: Hello,
    /// Peers that do not support this version are refused. Isolated endpoints share it.
    required_version: Arc<AtomicU16>,
    /// Each incoming connection of a client that lacks the latest feature version holds a receiver.
    pub outdated_clients: tokio::sync::watch::Sender<()>,
    /// Runs the outgoing connections. Without it, each runs on the runtime of its first call.
    pub executor: Option<Arc<Executor>>,
    /// For the address of each leader, that of the follower that has named it last.
    pub tunnel_routes: Arc<Mutex<FxHashMap<String, String>>>,
    pub accept_backlog: Arc<AcceptBacklog>,
    pub link: Arc<Link>,
}

impl Settings {
    pub fn get_required_version(&self) -> FeatureVersion {
        FeatureVersion::from_number(self.required_version.load(Relaxed)).max(FeatureVersion::OLDEST_RUNNING)
    }

    pub fn create_hello(&self) -> Hello {
        let mut hello = self.hello.clone();
        hello.min_version = (self.get_required_version() as u16).into();
        hello
    }
}

/// The channels of each address, with their indexes.
type ChannelTable = FxHashMap<String, Vec<(u8, Channel)>>;

/// Opens and accepts connections with one set of credentials. Clones share their connections.
#[derive(Clone)]
pub struct Endpoint {
    settings: Arc<Settings>,
    channels: Arc<RwLock<ChannelTable>>,
}

impl Endpoint {
    /// Creates an endpoint without connections.
    pub fn new(credentials: Credentials, options: EndpointOptions) -> Self {
        let hello = Hello::new(&credentials, &options);
        let settings = Settings {
            credentials,
            revocations: Arc::default(),
            hello,
            required_version: Arc::default(),
            outdated_clients: Default::default(),
            executor: None,
            tunnel_routes: Arc::default(),
            accept_backlog: Arc::default(),
            link: Arc::default(),
        };
        Self { settings: Arc::new(settings), channels: Arc::default() }
    }

    /// Returns an endpoint with the same credentials and options, but its own connections.
    pub fn new_isolated(&self) -> Self {
        Self { settings: self.settings.clone(), channels: Arc::default() }
    }

    /// Like [`Self::new_isolated`], but it starts without peers and revocations. See [`Self::list_peer_credentials`].
    pub fn new_without_peers(&self) -> Self {
        let settings = Settings { revocations: Arc::default(), ..Settings::clone(&self.settings) };
        Self { settings: Arc::new(settings), channels: Arc::default() }
    }

    /// Like [`Self::new_isolated`], with connections that run on `executor`.
    pub fn new_on_executor(&self, executor: Arc<Executor>) -> Self {
        let settings = Settings { executor: Some(executor), ..Settings::clone(&self.settings) };
        Self { settings: Arc::new(settings), channels: Arc::default() }
    }

    /// Refuses the peers that do not support the cluster's `version`, also on the connections that they have opened.
    pub fn require_feature_version(&self, version: FeatureVersion) {
        self.settings.required_version.store(version as u16, Relaxed);
    }

    /// Returns the number of open connections of clients that do not support the latest feature version.
    pub fn count_outdated_clients(&self) -> usize {
        self.settings.outdated_clients.receiver_count()
    }

    /// Returns whether new connections wait or are refused, for lack of processor time or file descriptors.
    pub fn has_accept_backlog(&self) -> bool {
        self.settings.accept_backlog.is_present()
    }

    /// Returns whether payloads have recently waited for the network link of this server, in either direction.
    pub fn is_link_saturated(&self) -> bool {
        self.settings.link.is_saturated()
    }

    /// Closes the incoming and outgoing connections of the peers that hold one of `ids`, and refuses new ones.
    pub fn revoke_credentials(&self, ids: impl IntoIterator<Item = CredentialId>) {
        self.settings.revocations.revoke_credentials(ids);
    }

    /// Returns the arguments of all calls of [`Self::revoke_credentials`].
    pub(crate) fn list_revoked_ids(&self) -> Vec<CredentialId> {
        self.settings.revocations.list_revoked_ids()
    }

    /// Lets an administrator's connections to `leader_address` use a tunnel through `follower_address`.
    pub(crate) fn add_tunnel_route(&self, leader_address: &str, follower_address: &str) {
        self.settings.tunnel_routes.lock().insert(leader_address.to_owned(), follower_address.to_owned());
    }

    pub(crate) fn is_revoked(&self, id: Option<CredentialId>) -> bool {
        self.settings.revocations.is_revoked(id)
    }

    /// Returns the valid credentials of all present and past peers.
    pub fn list_peer_credentials(&self) -> Vec<(CredentialId, Role)> {
        self.settings.revocations.list_peer_credentials()
    }

    /// Returns the endpoint's credentials.
    pub fn get_credentials(&self) -> &Credentials {
        &self.settings.credentials
    }

    /// Returns the channel to `address`. Each `channel_index` has its own connection, so that channels do not delay each other.
    pub fn get_channel(&self, address: &str, channel_index: u8) -> Channel {
        let find_channel =
            |channels: &Vec<(u8, Channel)>| Some(channels.iter().find(|entry| entry.0 == channel_index)?.1.clone());
        if let Some(channel) = self.channels.read().get(address).and_then(find_channel) {
            return channel;
        }
        let mut channels = self.channels.write();
        let channels = channels.entry(address.to_owned()).or_default();
        find_channel(channels).unwrap_or_else(|| {
            let channel = Channel::new(address, self.settings.clone());
            channels.push((channel_index, channel.clone()));
            channel
        })
    }

    /// Answers requests on `listener`. Dropping the task closes the listener and its connections.
    pub fn serve(&self, listener: Box<dyn Listener>, router: Router, options: ServerOptions) -> Task {
        spawn_owned(crate::server::accept_connections(listener, self.settings.clone(), router, options))
    }
}

/// What a node gets from the program that runs it.
pub struct NodeResources {
    /// Has credentials with the server role.
    pub endpoint: Endpoint,
    /// Accepts the connections to the node's address.
    pub listener: Box<dyn Listener>,
    /// The node's data directories.
    pub disks: Vec<Arc<dyn Disk>>,
    /// Receives the node's metrics.
    pub registry: Arc<Mutex<Registry>>,
}
