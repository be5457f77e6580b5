//! Byte streams: TCP in production, and the host's network in a simulation.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, Interest};
use tokio::net::{TcpListener, TcpStream};

use crate::host::get_host;
use crate::zero_copy::send_by_reference;

/// The kernel reduces it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Time after which the kernel probes an idle connection, to free it if the peer's machine is gone.
///
/// It is random for each connection. Connections fall idle together after a checkpoint, and the simultaneous probes
/// of millions of them delay heartbeats.
const KEEPALIVE_IDLE_SECONDS: std::ops::Range<u64> = 300..1000;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// A reliable, ordered, bidirectional byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// Like `poll_write_vectored`, but may send the memory without copying it.
    ///
    /// The caller must keep the written bytes unchanged until the peer has read them, or until it has dropped the
    /// stream. A peer on the same machine can still read them after that, so it must verify their checksums.
    fn poll_write_by_reference(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self).poll_write_vectored(context, slices)
    }

    /// Makes the calling task's runtime wait for the stream's events, instead of the one that opened it.
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Stream for DuplexStream {}

impl Stream for TcpStream {
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        *self = TcpStream::from_std(self.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn poll_write_by_reference(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // Closing the socket then discards its queue, instead of sending memory that may have been reused.
        SockRef::from(&*self).set_linger(Some(Duration::ZERO))?;
        loop {
            ready!(self.poll_write_ready(context))?;
            match self.try_io(Interest::WRITABLE, || send_by_reference(self.as_fd(), slices)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

/// Accepts incoming streams.
pub trait Listener: Send + Sync {
    /// Waits for the next stream.
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>>;
    /// Returns the bound address as `host:port`.
    fn get_local_address(&self) -> io::Result<String>;
}

impl Listener for TcpListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { configure_stream(TcpListener::accept(self).await?.0) })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    let idle_time = Duration::from_secs(rand::random_range(KEEPALIVE_IDLE_SECONDS));
    let keepalive = TcpKeepalive::new().with_time(idle_time).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(Box::new(stream))
}

/// Opens a stream to `address`, which has the form `host:port`.
pub async fn connect(address: &str) -> io::Result<Box<dyn Stream>> {
    match get_host() {
        Some(host) => host.connect(address).await,
        None => configure_stream(TcpStream::connect(address).await?),
    }
}

/// Listens on `address`, which has the form `host:port`.
pub async fn listen(address: &str) -> io::Result<Box<dyn Listener>> {
    match get_host() {
        Some(host) => host.listen(address),
        None => {
            let listener = TcpListener::bind(address).await?;
            SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
            Ok(Box::new(listener))
        }
    }
}
