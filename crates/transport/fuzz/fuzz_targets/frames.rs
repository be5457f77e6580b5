//! Sends arbitrary bytes to a server, as the plaintext of an authenticated connection.
//!
//! Usage, in `crates/transport`: `cargo +nightly fuzz run frames -- -max_total_time=120 -malloc_limit_mb=65`

#![no_main]

use std::io;
use std::sync::Mutex;
use std::time::Duration;

use epochfs_protocol::storage::{Read, Truncate, Write};
use epochfs_protocol::{Method, Role};
use epochfs_runtime::{Listener, Stream};
use epochfs_transport::{Credentials, Endpoint, EndpointOptions, Request, Router, ServerOptions};
use epochfs_types::ClusterId;
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

/// Versions 1 to 1, cluster 7 and the server role. The input supplies the last byte, which selects encryption.
const HELLO_PREFIX: [u8; 13] = [1, 0, 1, 0, 7, 0, 0, 0, 0, 0, 0, 0, 1];

struct SingleStreamListener(Mutex<Option<DuplexStream>>);

impl Listener for SingleStreamListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        match self.0.lock().unwrap().take() {
            Some(stream) => Box::pin(async { Ok(Box::new(stream) as _) }),
            None => Box::pin(std::future::pending()),
        }
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok("server:1".to_owned())
    }
}

fn add_discarding_handler<M: Method>(router: &mut Router) {
    router.add_synchronous_handler(|_: Request<M>, _| {});
}

async fn send_input(input: &[u8]) {
    let mut router = Router::default();
    add_discarding_handler::<Write>(&mut router);
    add_discarding_handler::<Read>(&mut router);
    add_discarding_handler::<Truncate>(&mut router);
    let (mut stream, server_stream) = tokio::io::duplex(1 << 20);
    let endpoint = Endpoint::new(Credentials::simulated(ClusterId(7), Role::Server), EndpointOptions::default());
    let listener = Box::new(SingleStreamListener(Mutex::new(Some(server_stream))));
    let _server = endpoint.serve(listener, router, ServerOptions::default());
    stream.write_all(&[&HELLO_PREFIX, input].concat()).await.unwrap();
    stream.shutdown().await.unwrap();
    let closed = tokio::time::timeout(Duration::from_secs(1), stream.read_to_end(&mut Vec::new())).await;
    closed.expect("the server did not close the connection").unwrap();
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(send_input(input));
});
