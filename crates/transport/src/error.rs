//! The reasons why a call fails.

use std::io;

use serde::{Deserialize, Serialize};

/// The reason why a call has no reply. A server sends it in a failure frame, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TransportError {
    /// The machine is reachable, but no process listens on the port. The request was not sent.
    #[error("the connection was refused: no node listens on the address")]
    ConnectionRefused,
    /// No connection could be opened for another reason. The request was not sent.
    #[error("cannot connect: {0}")]
    Unreachable(String),
    /// The connection broke.
    #[error("the connection was closed before the reply arrived")]
    Disconnected,
    /// The caller's timeout expired, or the peer stopped responding.
    #[error("the peer did not answer within the timeout")]
    TimedOut,
    /// One side refused the other's certificate, or the caller's role does not include the method's role.
    #[error("not authorized: the credentials belong to another cluster, or their role does not permit the request")]
    Unauthorized,
    /// The two sides have no common protocol version, or the peer does not serve the method.
    #[error("incompatible peer: {0}")]
    Incompatible(String),
    /// A message cannot be encoded or decoded, or exceeds a size limit.
    #[error("invalid message: {0}")]
    InvalidMessage(String),
    /// The handler dropped its `Responder` without a final reply.
    #[error("the server abandoned the request")]
    Abandoned,
    /// The peer refused the caller's credential in the handshake. The request was not sent.
    #[error(
        "the credential of this configuration file is revoked; an operator can replace it with `epochfs credential issue`"
    )]
    Revoked,
    /// The leader of the map service has no map, and has not executed the request.
    #[error("the map service is empty. {}", epochfs_protocol::admin::CREATION_REMEDY)]
    NotCreated,
    /// The server has executed the request, and cannot send its reply. The text has the lengths and their limits.
    #[error("the reply is too large: {0}")]
    OversizedReply(String),
}

impl TransportError {
    /// Returns whether a retry with the same peer would fail in the same way.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::Unauthorized
                | Self::Revoked
                | Self::Incompatible(_)
                | Self::InvalidMessage(_)
                | Self::OversizedReply(_)
        )
    }

    /// Returns whether a program answers at the address, and is not the expected kind of node of this cluster.
    pub fn is_wrong_peer(&self) -> bool {
        matches!(self, Self::Unauthorized | Self::Incompatible(_))
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        tracing::debug!(%error, "connection failed");
        Self::Disconnected
    }
}
