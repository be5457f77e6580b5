//! Requests to a storage server that another storage server cannot reach itself.

use epochfs_types::ServerId;
use serde::{Deserialize, Serialize};

use crate::{Method, Role};

/// The receiver sends `request` unchanged to `server_id`, and returns the reply. To the protocol, it is a part of the
/// network: it can delay or lose the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerRelayed<M> {
    /// The final receiver.
    pub server_id: ServerId,
    /// A request that has one reply and no payload.
    pub request: M,
}

impl<M: Method> Method for PeerRelayed<M> {
    const ID: u16 = 10_000 + M::ID;
    const ROLE: Role = Role::Server;
    type Response = M::Response;
}
