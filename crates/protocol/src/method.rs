//! The association of a request type with its response type and its permissions.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The role that a certificate grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A mount, or a program that uses the client library.
    Client,
    /// A storage server, or a member of the map service or the metadata service.
    Server,
    /// An operator.
    Administrator,
    /// An operator who has the authority's key. No file has this role: each command issues its own certificate.
    Authority,
}

impl Role {
    /// Returns whether this role may call a method that requires `required_role`. Every role includes `Client`.
    pub fn includes(self, required_role: Role) -> bool {
        required_role == Role::Client
            || required_role == self
            || (self, required_role) == (Role::Authority, Role::Administrator)
    }
}

/// A request type.
pub trait Method: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Identifies the method on the wire. It is never reused.
    const ID: u16;
    /// Role that the caller must have.
    const ROLE: Role;
    /// Type of each reply.
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Implements [`Method`] for each `ID, ROLE: Request => Response;`.
#[macro_export]
macro_rules! define_methods {
    ($($id:literal, $role:ident: $request:ty => $response:ty;)*) => {$(
        impl $crate::Method for $request {
            const ID: u16 = $id;
            const ROLE: $crate::Role = $crate::Role::$role;
            type Response = $response;
        }
    )*};
}

/// A member of a Raft service cannot answer. The request may or may not have taken effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the member is not the leader; leader_address is {leader_address:?}")]
pub struct NotLeader {
    /// Address of the leader, if the member knows one.
    pub leader_address: Option<String>,
    /// Addresses of the service's current members.
    pub member_addresses: Vec<String>,
}

/// The response of a method of a Raft service.
pub type LeaderResponse<T> = Result<T, NotLeader>;
