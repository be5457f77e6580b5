//! An administrator's connection to a leader through a follower, which copies its bytes without being able to read them.
//!
//! Forwarding its requests instead would let any holder of a server's credential act as an administrator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use epochfs_protocol::service::{OpenTunnel, ReadTunnel, WriteTunnel};
use epochfs_protocol::{Method, NotLeader};
use epochfs_runtime::{Stream, spawn};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{sleep, timeout};

use crate::endpoint::Settings;
use crate::wire::Wire;
use crate::{Channel, Payload, Request, Responder, Router, TransportError, handshake};

/// Time for which a direct connection is awaited before each attempt to open a tunnel.
const TUNNEL_DELAY: Duration = Duration::from_millis(500);
/// It covers the handshakes with the follower and with the leader.
const TUNNEL_TIMEOUT: Duration = Duration::from_secs(3);
const BUFFER_BYTES: usize = 256 << 10;

/// Returns the result of `direct_connection`, unless that is slow or fails, and a tunnel to `address` can be opened.
pub(crate) async fn connect_with_fallback(
    address: &str,
    settings: &Settings,
    direct_connection: impl Future<Output = Result<Wire, TransportError>>,
) -> Result<Wire, TransportError> {
    // A follower can name its leader while the direct connection is pending.
    let wait_for_tunnel = async {
        loop {
            sleep(TUNNEL_DELAY).await;
            if let Some(wire) = connect_through_follower(address, settings).await {
                return Ok(wire);
            }
        }
    };
    let result = tokio::select! {
        biased;
        result = direct_connection => result,
        result = wait_for_tunnel => result,
    };
    match result {
        Err(error) if !error.is_permanent() => connect_through_follower(address, settings).await.ok_or(error),
        result => result,
    }
}

/// After a failure, the follower is not used again until it has answered another request.
async fn connect_through_follower(address: &str, settings: &Settings) -> Option<Wire> {
    let follower_address = settings.tunnel_routes.lock().get(address)?.clone();
    let connection = async {
        // The connection to the follower is always direct.
        let mut direct_settings = settings.clone();
        direct_settings.tunnel_routes = Arc::default();
        let stream = open_tunnel(Channel::new(&follower_address, direct_settings.into()), address).await?;
        handshake::connect(stream, &settings.credentials, &settings.create_hello(), &settings.revocations).await.ok()
    };
    let wire = timeout(TUNNEL_TIMEOUT, connection).await.ok().flatten();
    if wire.is_none() {
        settings.tunnel_routes.lock().remove(address);
    }
    wire
}

/// Returns a stream to `address`. Dropping it closes `channel`, and with that the tunnel.
async fn open_tunnel(channel: Channel, address: &str) -> Option<Box<dyn Stream>> {
    let mut call = channel.start_call(&OpenTunnel { address: address.to_owned() }, Payload::default());
    let tunnel_id = call.receive_reply().await.ok()?.response;
    let (stream, remote_end) = tokio::io::duplex(BUFFER_BYTES);
    drop(spawn(async move {
        let (mut reader, mut writer) = tokio::io::split(remote_end);
        let send_bytes = async {
            loop {
                let request = WriteTunnel { tunnel_id, bytes: read_bytes(&mut reader).await? };
                channel.start_call(&request, Payload::default()).receive_reply().await.ok()?.response?;
            }
        };
        let receive_bytes = async {
            loop {
                let reply = channel.start_call(&ReadTunnel { tunnel_id }, Payload::default()).receive_reply().await;
                writer.write_all(&reply.ok()?.response?).await.ok()?;
            }
        };
        tokio::select! {
            biased;
            // The call ends with its connection, after which `tunnel_id` can name another tunnel.
            _ = call.receive_reply() => None::<()>,
            result = send_bytes => result,
            result = receive_bytes => result,
        }
    }));
    Some(Box::new(stream))
}

/// Returns `None` once the stream has ended or failed.
async fn read_bytes(reader: &mut (impl AsyncRead + Unpin)) -> Option<Bytes> {
    let mut buffer = BytesMut::with_capacity(BUFFER_BYTES);
    (reader.read_buf(&mut buffer).await.ok()? > 0).then(|| buffer.freeze())
}

/// A follower's stream to its leader.
struct Tunnel {
    reader: tokio::sync::Mutex<ReadHalf<Box<dyn Stream>>>,
    writer: tokio::sync::Mutex<WriteHalf<Box<dyn Stream>>>,
}

/// The open tunnels of a follower.
#[derive(Default)]
struct TunnelTable {
    tunnels: Mutex<BTreeMap<u64, Arc<Tunnel>>>,
    next_tunnel_id: AtomicU64,
}

impl TunnelTable {
    fn get_tunnel(&self, tunnel_id: u64) -> Option<Arc<Tunnel>> {
        self.tunnels.lock().get(&tunnel_id).cloned()
    }

    /// Keeps a tunnel to `address` for as long as the caller's connection is open.
    async fn serve_tunnel(&self, address: &str, responder: Responder<OpenTunnel>) {
        let Ok((reader, writer)) = handshake::open_stream(address).await.map(|(stream, _)| tokio::io::split(stream))
        else {
            return;
        };
        let tunnel = Arc::new(Tunnel { reader: reader.into(), writer: writer.into() });
        let tunnel_id = self.next_tunnel_id.fetch_add(1, Ordering::Relaxed);
        self.tunnels.lock().insert(tunnel_id, tunnel);
        responder.send_progress(&tunnel_id);
        responder.wait_closed().await;
        self.tunnels.lock().remove(&tunnel_id);
    }
}

/// Sends the result of `operation`, or cancels it when the caller's connection is closed.
async fn respond_unless_closed<M: Method>(responder: Responder<M>, operation: impl Future<Output = M::Response>) {
    let response = tokio::select! {
        biased;
        () = responder.wait_closed() => return,
        response = operation => response,
    };
    responder.send(&response);
}

impl Router {
    /// Adds the methods of tunnels, which lead only to the leader that `get_members` names.
    pub(crate) fn add_tunnel_handlers(&mut self, get_members: Arc<dyn Fn() -> NotLeader + Send + Sync>) {
        let table = Arc::new(TunnelTable::default());
        let (read_table, write_table) = (table.clone(), table.clone());
        self.add_handler(move |Request { message: OpenTunnel { address }, .. }, responder| {
            let (table, is_leader) = (table.clone(), get_members().leader_address.as_ref() == Some(&address));
            async move {
                if is_leader {
                    table.serve_tunnel(&address, responder).await;
                }
            }
        });
        self.add_handler(move |Request { message: ReadTunnel { tunnel_id }, .. }, responder| {
            let tunnel = read_table.get_tunnel(tunnel_id);
            respond_unless_closed(responder, async move { read_bytes(&mut *tunnel?.reader.lock().await).await })
        });
        self.add_handler(move |Request { message: WriteTunnel { tunnel_id, bytes }, .. }, responder| {
            let tunnel = write_table.get_tunnel(tunnel_id);
            respond_unless_closed(responder, async move { tunnel?.writer.lock().await.write_all(&bytes).await.ok() })
        });
    }
}
