//! An in-memory network with one server, and a peer that writes the wire format itself.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use epochfs_protocol::{LeaderResponse, Method, NotLeader, Role, define_methods};
use epochfs_runtime::{Host, Listener, Safeguard, Stream, Task, spawn, spawn_on_host};
use epochfs_types::ClusterId;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{Mutex, mpsc, watch};

use crate::{Channel, Credentials, Endpoint, EndpointOptions, Request, Responder, Router, ServerOptions};

const STREAM_BUFFER_BYTES: usize = 64 << 10;
/// Versions 4 to 4, cluster 7, client role, no encryption of file data.
pub const CLIENT_HELLO: [u8; 14] = [4, 0, 4, 0, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The test receives the request and its responder.
#[derive(Serialize, Deserialize)]
pub struct Hold(pub Vec<u8>);

/// Every member answers that it knows no leader.
#[derive(Serialize, Deserialize)]
pub struct FindLeader;

/// Only servers may call it. It is answered at once.
#[derive(Serialize, Deserialize)]
pub struct Replicate;

/// Like [`Hold`], with reports of the queue.
#[derive(Serialize, Deserialize)]
pub struct Queue;

define_methods! {
    1, Client: Hold => ();
    2, Client: FindLeader => LeaderResponse<()>;
    3, Server: Replicate => ();
    4, Client: Queue => ();
}

struct MemoryListener(Mutex<mpsc::UnboundedReceiver<DuplexStream>>);

impl Listener for MemoryListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { Ok(Box::new(self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?) as _) })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok("server:1".to_owned())
    }
}

#[derive(Clone)]
pub struct Network {
    incoming_streams: mpsc::UnboundedSender<DuplexStream>,
    /// While it is `true`, connections stop forever, without an error.
    pub is_partitioned: watch::Sender<bool>,
    /// The address of each connection that was opened. They all reach the one server.
    pub connected_addresses: Arc<parking_lot::Mutex<Vec<String>>>,
}

impl Network {
    pub fn open_stream(&self) -> DuplexStream {
        let (client_stream, server_stream) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        self.incoming_streams.send(server_stream).unwrap();
        client_stream
    }

    pub async fn open_authenticated_stream(&self) -> DuplexStream {
        let mut stream = self.open_stream();
        stream.write_all(&CLIENT_HELLO).await.unwrap();
        stream.read_exact(&mut [0; CLIENT_HELLO.len()]).await.unwrap();
        stream
    }
}

impl Host for Network {
    fn register_task(&self, _: tokio::task::AbortHandle) {}
    fn poll_runnable(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
    fn get_blocking_delay(&self) -> Duration {
        Duration::ZERO
    }
    fn get_random_u64(&self) -> u64 {
        0
    }
    fn get_wall_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }
    fn get_boot_time(&self) -> Duration {
        Duration::ZERO
    }
    fn is_safeguard_enabled(&self, _: Safeguard) -> bool {
        true
    }
    fn record_coverage(&self, _: &'static str) {}
    fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.connected_addresses.lock().push(address.to_owned());
        let mut server_side = self.open_stream();
        let (stream, mut client_side) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        let mut is_partitioned = self.is_partitioned.subscribe();
        spawn(async move {
            tokio::select! {
                biased;
                _ = is_partitioned.wait_for(|value| *value) => {}
                _ = tokio::io::copy_bidirectional(&mut client_side, &mut server_side) => return,
            }
            std::future::pending().await
        });
        Box::pin(async { Ok(Box::new(stream) as _) })
    }
}

pub struct Server {
    pub network: Network,
    pub requests: mpsc::UnboundedReceiver<(Request<Hold>, Responder<Hold>)>,
    pub queued_requests: mpsc::UnboundedReceiver<(Request<Queue>, Responder<Queue>)>,
    _task: Task,
}

pub fn create_endpoint(role: Role) -> Endpoint {
    Endpoint::new(Credentials::simulated(ClusterId(7), role), EndpointOptions::default())
}

pub fn create_channel(role: Role) -> Channel {
    create_endpoint(role).get_channel("server:1", 0)
}

/// Runs `test` with a paused clock, which advances whenever all tasks wait.
pub fn run_with_server<F: Future<Output = ()> + Send + 'static>(
    options: ServerOptions,
    test: impl FnOnce(Server) -> F,
) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let (incoming_streams, accepted_streams) = mpsc::unbounded_channel();
        let (request_sender, requests) = mpsc::unbounded_channel();
        let mut router = Router::default();
        router.add_synchronous_handler(move |request, responder| drop(request_sender.send((request, responder))));
        router.add_method(|FindLeader| std::future::ready(Err(NotLeader::default())));
        router.add_method(async |Replicate| ());
        let (queue_sender, queued_requests) = mpsc::unbounded_channel();
        router.add_synchronous_handler(move |request, responder| drop(queue_sender.send((request, responder))));
        router.enable_queue_reports::<Queue>();
        router.enable_cancellation::<Queue>();
        let task =
            create_endpoint(Role::Server).serve(Box::new(MemoryListener(accepted_streams.into())), router, options);
        let network = Network {
            incoming_streams,
            is_partitioned: watch::Sender::new(false),
            connected_addresses: Arc::default(),
        };
        let test =
            spawn_on_host(Arc::new(network.clone()), test(Server { network, requests, queued_requests, _task: task }));
        tokio::time::timeout(Duration::from_secs(3600), test).await.expect("the test is blocked").unwrap();
    });
}

pub fn encode_request_header(body_length: usize, payload_length: usize) -> Vec<u8> {
    let lengths = [body_length as u32, payload_length as u32].map(u32::to_le_bytes);
    [&[1][..], &Hold::ID.to_le_bytes(), &9u64.to_le_bytes(), lengths.as_flattened()].concat()
}

pub fn encode_segment(plaintext: &[u8]) -> Vec<u8> {
    [&(plaintext.len() as u32).to_le_bytes(), plaintext].concat()
}

/// Returns a request with an empty message, up to the start of its payload.
pub fn encode_request(payload_length: usize) -> Vec<u8> {
    encode_segment(&[encode_request_header(1, payload_length), vec![0]].concat())
}

/// Returns the simulated time until the server closes `stream`.
pub async fn wait_until_closed(stream: &mut DuplexStream) -> Duration {
    let start_time = tokio::time::Instant::now();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    start_time.elapsed()
}
