//! Prints how many of 3,000 new clients a slow server connects, once all of them are waiting.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use epochfs_protocol::{Role, define_methods};
use epochfs_runtime::{Listener, Stream, get_random_u64, spawn_owned};
use epochfs_transport::{Authority, Channel, Endpoint, Router, ServerOptions};
use epochfs_types::ClusterId;
use futures::future::BoxFuture;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

const CLIENT_COUNT: u64 = 3000;
/// Time for which a handshake blocks the server's only thread. It sleeps, and uses no CPU time.
const HANDSHAKE_TIME: Duration = Duration::from_millis(100);
/// It exceeds the timeout of a handshake.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
struct Ping;

define_methods! {
    1, Client: Ping => ();
}

struct SlowListener(Box<dyn Listener>);

impl Listener for SlowListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { Ok(Box::new(SlowStream { stream: self.0.accept().await?, delay: HANDSHAKE_TIME }) as _) })
    }

    fn get_local_address(&self) -> io::Result<String> {
        self.0.get_local_address()
    }
}

/// Its first write blocks the thread for `delay`.
struct SlowStream {
    stream: Box<dyn Stream>,
    delay: Duration,
}

impl Stream for SlowStream {}

impl AsyncRead for SlowStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for SlowStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        std::thread::sleep(std::mem::take(&mut self.delay));
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

fn create_runtime(thread_count: usize) -> Runtime {
    Builder::new_multi_thread().worker_threads(thread_count).enable_all().build().unwrap()
}

async fn call_until_answered(channel: Channel) {
    while channel.call(&Ping, Duration::from_secs(60)).await.is_err() {
        sleep(Duration::from_millis(get_random_u64() % 1000)).await;
    }
}

fn main() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let authority = Authority::generate(ClusterId(1)).unwrap();
    let create_endpoint = |role| Endpoint::new(authority.issue_credentials(role).unwrap(), Default::default());
    let (server_runtime, server_endpoint) = (create_runtime(1), create_endpoint(Role::Server));
    let (address, _server) = server_runtime.block_on(async {
        let (listener, mut router) =
            (SlowListener(epochfs_runtime::listen("127.0.0.1:0").await.unwrap()), Router::default());
        router.add_method(async |Ping| ());
        (
            listener.get_local_address().unwrap(),
            server_endpoint.serve(Box::new(listener), router, ServerOptions::default()),
        )
    });
    create_runtime(2).block_on(async {
        let call = call_until_answered(create_endpoint(Role::Client).get_channel(&address, 0));
        timeout(Duration::from_secs(600), call).await.expect("a single client connects");

        let endpoints = Vec::from_iter((0..CLIENT_COUNT).map(|_| create_endpoint(Role::Client)));
        let connected_count = Arc::new(AtomicU32::new(0));
        let _clients = Vec::from_iter(endpoints.iter().map(|endpoint| {
            let (channel, connected_count) = (endpoint.get_channel(&address, 0), connected_count.clone());
            spawn_owned(async move {
                call_until_answered(channel).await;
                connected_count.fetch_add(1, Relaxed);
            })
        }));
        sleep(MEASUREMENT_INTERVAL).await;
        connected_count.store(0, Relaxed);
        sleep(MEASUREMENT_INTERVAL).await;
        let (count, capacity) = (connected_count.load(Relaxed), MEASUREMENT_INTERVAL.div_duration_f64(HANDSHAKE_TIME));
        println!("{count} clients connected in the time for {capacity:.0}");
    });
}
