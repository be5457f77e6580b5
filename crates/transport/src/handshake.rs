//! The start of a connection: mutual TLS, then one `Hello` in each direction.
//!
//! The caller sends its `Hello` first, and neither side sends more before the exchange ends. The TLS stream has
//! therefore buffered nothing when the socket is taken from it.

use std::io;
use std::time::Duration;

use epochfs_protocol::Role;
use epochfs_runtime::{NetworkPath, Stream};
use epochfs_types::FeatureVersion;
use rustls::CertificateError;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::credentials::{ROLES, get_peer_credential_id, parse_identity};
use crate::revocation::Revocations;
use crate::wire::Wire;
use crate::{Credentials, EndpointOptions, TransportError};

/// It is short so that a connection opens soon after a partition heals, not at the kernel's next SYN retransmission.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A server sends this instead of its role if the caller's credential is revoked, and then closes the connection.
const REVOKED_ROLE_INDEX: u8 = u8::MAX;

/// The layout is the same in all protocol versions.
#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Hello {
    pub min_version: U16,
    pub max_version: U16,
    cluster_id: U64,
    /// Index into `ROLES`. It must agree with the certificate.
    role_index: u8,
    encrypt_file_data: u8,
}

impl Hello {
    pub fn new(credentials: &Credentials, options: &EndpointOptions) -> Self {
        Self {
            min_version: U16::new(FeatureVersion::OLDEST_RUNNING as u16),
            max_version: U16::new(FeatureVersion::LATEST as u16),
            cluster_id: credentials.get_cluster_id().0.into(),
            role_index: credentials.get_role() as u8,
            encrypt_file_data: options.encrypt_file_data.into(),
        }
    }

    async fn send(&self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<()> {
        stream.write_all(self.as_bytes()).await?;
        stream.flush().await
    }

    async fn receive(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Self> {
        let mut hello = Self::new_zeroed();
        stream.read_exact(hello.as_mut_bytes()).await?;
        Ok(hello)
    }

    async fn send_then_receive(&self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Self> {
        self.send(stream).await?;
        Self::receive(stream).await
    }

    async fn receive_then_send(&self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Self> {
        let peer = Self::receive(stream).await?;
        self.send(stream).await?;
        Ok(peer)
    }

    /// Checks the `peer`'s message, and returns the connection and the peer's role.
    fn negotiate(
        &self,
        peer: &Self,
        stream: Box<dyn Stream>,
        tls: Option<rustls::Connection>,
    ) -> Result<(Wire, Role), TransportError> {
        if peer.role_index == REVOKED_ROLE_INDEX {
            return Err(TransportError::Revoked);
        }
        let role = *ROLES.get(usize::from(peer.role_index)).ok_or(TransportError::Unauthorized)?;
        let matches_certificate = tls.as_ref().is_none_or(|tls| {
            let identity = tls.peer_certificates().and_then(<[_]>::first).and_then(parse_identity);
            identity.is_some_and(|identity| identity.0 == role && identity.1.0 == peer.cluster_id.get())
        });
        if !matches_certificate || peer.cluster_id != self.cluster_id {
            return Err(TransportError::Unauthorized);
        }
        let version = self.max_version.min(peer.max_version);
        FeatureVersion::from_number(peer.max_version.get())
            .check_rolling_upgrade(FeatureVersion::OLDEST_RUNNING)
            .map_err(TransportError::Incompatible)?;
        if version < self.min_version.max(peer.min_version) {
            return Err(TransportError::Incompatible(format!(
                "it supports protocol versions {} to {}, and this program supports {} to {}; upgrade the older one",
                peer.min_version, peer.max_version, self.min_version, self.max_version
            )));
        }
        let encrypts_payloads = self.encrypt_file_data != 0 || peer.encrypt_file_data != 0;
        Ok((Wire::new(stream, tls, encrypts_payloads, FeatureVersion::from_number(version.get())), role))
    }
}

fn convert_tls_error(error: io::Error) -> TransportError {
    use rustls::AlertDescription::BadRecordMac;
    use rustls::Error::{AlertReceived, DecryptError, InvalidCertificate, NoCertificatesPresented};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        // The error is not permanent, because a node with a valid credential can take over the address.
        Some(InvalidCertificate(CertificateError::Revoked)) => {
            TransportError::Unreachable("the node at the address has a revoked credential".to_owned())
        }
        // The network has changed a record.
        Some(DecryptError | AlertReceived(BadRecordMac)) => TransportError::Disconnected,
        Some(InvalidCertificate(_) | NoCertificatesPresented | AlertReceived(_)) => TransportError::Unauthorized,
        Some(cause) => TransportError::Incompatible(format!("it is not an epochfs program: {cause}")),
        None => error.into(),
    }
}

/// Opens a stream to `address`.
pub(crate) async fn open_stream(address: &str) -> Result<(Box<dyn Stream>, Option<NetworkPath>), TransportError> {
    epochfs_runtime::connect_on_path(address, CONNECT_TIMEOUT).await.map_err(|error| match error.kind() {
        io::ErrorKind::TimedOut => TransportError::TimedOut,
        io::ErrorKind::ConnectionRefused => TransportError::ConnectionRefused,
        _ => TransportError::Unreachable(format!("{address}: {error}")),
    })
}

/// Authenticates the server on `stream`.
///
/// The kernel probes the server meanwhile. One that loses power with the first message in its listen queue, as during a
/// start, would otherwise leave the caller waiting for [`HANDSHAKE_TIMEOUT`].
pub(crate) async fn connect(
    mut stream: Box<dyn Stream>,
    credentials: &Credentials,
    hello: &Hello,
    revocations: &Revocations,
) -> Result<Wire, TransportError> {
    stream.set_frequent_probes(true);
    let handshake = async {
        let Some(tls) = &credentials.tls else {
            return Ok((hello.send_then_receive(&mut stream).await?, stream, None));
        };
        let mut stream = TlsConnector::from(tls.client.clone()).connect(tls.server_name.clone(), stream).await?;
        if revocations.is_revoked(get_peer_credential_id(stream.get_ref().1)) {
            return Err(io::Error::other(rustls::Error::InvalidCertificate(CertificateError::Revoked)));
        }
        let peer = hello.send_then_receive(&mut stream).await?;
        let (stream, tls) = stream.into_inner();
        Ok((peer, stream, Some(tls.into())))
    };
    let (wire, _) = finish_handshake(hello, handshake).await?;
    wire.reader.get_socket().access_stream(|stream| stream.set_frequent_probes(false));
    Ok(wire)
}

/// Authenticates the caller on `stream`, and returns its role.
pub(crate) async fn accept(
    mut stream: Box<dyn Stream>,
    credentials: &Credentials,
    hello: &Hello,
    revocations: &Revocations,
) -> Result<(Wire, Role), TransportError> {
    let handshake = async {
        let Some(tls) = &credentials.tls else {
            return Ok((hello.receive_then_send(&mut stream).await?, stream, None));
        };
        let mut stream = TlsAcceptor::from(tls.server.clone()).accept(stream).await?;
        if revocations.is_revoked(get_peer_credential_id(stream.get_ref().1)) {
            Hello { role_index: REVOKED_ROLE_INDEX, ..hello.clone() }.receive_then_send(&mut stream).await?;
            return Err(io::Error::other("the caller's credential is revoked"));
        }
        let peer = hello.receive_then_send(&mut stream).await?;
        let (stream, tls) = stream.into_inner();
        Ok((peer, stream, Some(tls.into())))
    };
    finish_handshake(hello, handshake).await
}

async fn finish_handshake(
    hello: &Hello,
    handshake: impl Future<Output = io::Result<(Hello, Box<dyn Stream>, Option<rustls::Connection>)>>,
) -> Result<(Wire, Role), TransportError> {
    let result = timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| TransportError::TimedOut)?;
    let (peer, stream, tls) = result.map_err(convert_tls_error)?;
    hello.negotiate(&peer, stream, tls)
}
