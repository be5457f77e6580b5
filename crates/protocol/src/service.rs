//! Requests that every member of the map service or the metadata service answers, whether or not it leads.

use epochfs_types::{CredentialId, FeatureVersion};
use serde::{Deserialize, Serialize};

use crate::{NotLeader, Role};

crate::define_methods! {
    730, Client: GetMemberAddresses => NotLeader;
    731, Server: DispatchForwarded => ();
    732, Administrator: ListForwardedCallers => Vec<Option<CredentialId>>;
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
