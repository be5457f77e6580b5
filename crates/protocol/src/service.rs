//! Requests that every member of the map service or the metadata service answers, whether or not it leads.

use bytes::Bytes;
use epochfs_types::{CredentialId, FeatureVersion};
use serde::{Deserialize, Serialize};

use crate::{NotLeader, Role};

crate::define_methods! {
    730, Client: GetMemberAddresses => NotLeader;
    731, Server: DispatchForwarded => ();
    732, Administrator: ListForwardedCallers => Vec<Option<CredentialId>>;
    733, Administrator: OpenTunnel => u64;
    734, Administrator: ReadTunnel => Option<Bytes>;
    735, Administrator: WriteTunnel => Option<()>;
    736, Server: ListRevokedCredentials => Vec<CredentialId>;
}

/// Added to a method ID, it asks a follower to forward the request to its leader.
///
/// To the protocol, the follower is a part of the network. If it gets no reply, it answers like a follower.
pub const FORWARDING_FLAG: u16 = 0x8000;

/// Returns the members that the receiver knows. `leader_address` is `None` if the receiver itself leads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMemberAddresses;

/// Returns the credentials whose requests have kept reaching the receiver through a follower.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListForwardedCallers;

/// Returns the credentials that the receiver refuses. Members of feature version 4 lack the method.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListRevokedCredentials;

/// Makes the receiver handle a request as if its caller had sent it directly. The reply is that of the inner request.
///
/// The receiver does not forward it again, so a path has at most one follower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DispatchForwarded {
    /// The inner request's method, without [`FORWARDING_FLAG`].
    pub method_id: u16,
    /// The caller's role. The sender cannot confer one that its own does not include.
    pub role: Role,
    /// The caller's credential. The receiver refuses a revoked one.
    pub credential_id: Option<CredentialId>,
    /// The encoding of `body` and of the reply.
    pub version: FeatureVersion,
    /// The encoded inner request.
    pub body: Vec<u8>,
}

/// Makes a follower open a stream to its leader, on which the caller then authenticates itself.
///
/// A progress reply has the tunnel's ID. The call and the tunnel end with the caller's connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTunnel {
    /// The receiver abandons the request unless this is its leader's address.
    pub address: String,
}

/// Returns the next bytes from the leader, or `None` if the tunnel is closed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadTunnel {
    /// The reply to [`OpenTunnel`].
    pub tunnel_id: u64,
}

/// Sends bytes to the leader. It returns `None` if the tunnel is closed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteTunnel {
    /// The reply to [`OpenTunnel`].
    pub tunnel_id: u64,
    /// The next bytes of the stream.
    pub bytes: Bytes,
}
