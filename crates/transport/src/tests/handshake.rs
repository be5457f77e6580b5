//! The kernel's probes of a server that has not accepted a connection yet.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use epochfs_protocol::Role;
use epochfs_runtime::Stream;
use epochfs_types::ClusterId;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};

use crate::handshake::{Hello, accept, connect};
use crate::revocation::Revocations;
use crate::{Credentials, EndpointOptions};

struct ProbedStream {
    stream: DuplexStream,
    has_frequent_probes: Arc<AtomicBool>,
}

impl Stream for ProbedStream {
    fn set_frequent_probes(&self, is_enabled: bool) {
        self.has_frequent_probes.store(is_enabled, Relaxed);
    }
}

impl AsyncRead for ProbedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for ProbedStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[tokio::test(start_paused = true)]
async fn server_is_probed_until_the_handshake_ends() {
    let (credentials, revocations) = (Credentials::simulated(ClusterId(7), Role::Server), Revocations::default());
    let hello = Hello::new(&credentials, &EndpointOptions::default());
    let ((stream, server_stream), has_frequent_probes) = (tokio::io::duplex(1024), Arc::new(AtomicBool::new(false)));
    let stream = Box::new(ProbedStream { stream, has_frequent_probes: has_frequent_probes.clone() });
    let mut connection = pin!(connect(stream, &credentials, &hello, &revocations));
    assert!(futures::poll!(&mut connection).is_pending() && has_frequent_probes.load(Relaxed));
    let _server_wire = accept(Box::new(server_stream), &credentials, &hello, &revocations).await.unwrap();
    let _wire = connection.await.unwrap();
    assert!(!has_frequent_probes.load(Relaxed));
}
