//! Byte streams: TCP in production, and the host's network in a simulation.

use std::io;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use crate::host::get_host;

/// A reliable, ordered, bidirectional byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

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
        None => Ok(Box::new(TcpListener::bind(address).await?)),
    }
}
