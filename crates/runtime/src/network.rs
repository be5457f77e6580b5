//! Byte streams: TCP in production, and the host's network in a simulation.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::disk::get_descriptor_limit;
use crate::host::get_host;
use crate::network_path::NetworkPath;
use crate::resolver::resolve_address;
use crate::zero_copy::send_by_reference;

/// The kernel reduces it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Time after which the kernel probes an idle connection, to free it if the peer's machine is gone.
///
/// It is random for each connection. Connections fall idle together after a checkpoint, and the simultaneous probes
/// of millions of them delay heartbeats.
const KEEPALIVE_IDLE_SECONDS: std::ops::Range<u64> = 300..1000;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBE_COUNT: u32 = 9;
const FREQUENT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel ends the connection after the same time as with the usual probes.
const FREQUENT_PROBE_COUNT: u32 = 90;
/// Time after which a host's next address is tried too, as in RFC 8305.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// Incoming connections leave this fraction of the file descriptor limit to files and outgoing connections.
const RESERVED_DESCRIPTOR_DIVISOR: u64 = 8;

/// The written bytes that a stream's kernel still holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendQueue {
    /// Includes the unsent bytes.
    pub unacknowledged_bytes: u64,
    /// They wait for the peer's window or for congestion control.
    pub unsent_bytes: u64,
}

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

    /// Makes a waiting read wake up only once `length` bytes have arrived, or the kernel cannot buffer more.
    fn set_low_watermark(&self, _length: usize) {}

    /// Sets whether the kernel probes the peer every second while it receives nothing.
    fn set_frequent_probes(&self, _is_enabled: bool) {}

    /// Returns the written bytes that have not reached the peer's kernel.
    fn get_send_queue(&self) -> SendQueue {
        SendQueue::default()
    }

    /// Returns the kernel's upper estimate of the round trip. A peer that is busy or paused does not raise it.
    fn estimate_round_trip(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns whether the peer's kernel has not acknowledged a retransmission or a probe.
    fn has_unanswered_retry(&self) -> bool {
        false
    }
}

impl Stream for DuplexStream {}

impl Stream for TcpStream {
    #[allow(unsafe_code)]
    fn set_low_watermark(&self, length: usize) {
        let value = length as libc::c_int;
        let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the kernel reads `size` bytes of `value`.
        unsafe { libc::setsockopt(self.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, size) };
    }

    fn set_frequent_probes(&self, is_enabled: bool) {
        // It fails only for a broken connection, which its next read reports.
        SockRef::from(self).set_tcp_keepalive(&build_keepalive(is_enabled)).ok();
    }

    #[allow(unsafe_code)]
    fn get_send_queue(&self) -> SendQueue {
        let [unacknowledged_bytes, unsent_bytes] = [libc::TIOCOUTQ, libc::SIOCOUTQNSD as _].map(|request| {
            let mut byte_count: libc::c_int = 0;
            // SAFETY: the kernel writes one `c_int`.
            unsafe { libc::ioctl(self.as_raw_fd(), request, &raw mut byte_count) };
            byte_count as u64
        });
        SendQueue { unacknowledged_bytes, unsent_bytes }
    }

    fn estimate_round_trip(&self) -> Duration {
        let info = read_tcp_info(self);
        Duration::from_micros(u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar))
    }

    fn has_unanswered_retry(&self) -> bool {
        let info = read_tcp_info(self);
        info.tcpi_retransmits > 0 || info.tcpi_probes > 0
    }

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

#[allow(unsafe_code)]
fn read_tcp_info(stream: &TcpStream) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure consists of integers, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut length,
        );
        info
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
        Box::pin(async {
            let (stream, _) = TcpListener::accept(self).await?;
            check_descriptor_reserve(&stream)?;
            configure_stream(stream)
        })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

/// The kernel assigns the lowest free descriptor, so all below that of `stream` are in use.
fn check_descriptor_reserve(stream: &TcpStream) -> io::Result<()> {
    let (used_count, limit) = (stream.as_raw_fd() as u64, get_descriptor_limit());
    if used_count >= limit - limit / RESERVED_DESCRIPTOR_DIVISOR {
        return Err(io::Error::other(format!(
            "{used_count} of {limit} file descriptors are in use; raise RLIMIT_NOFILE"
        )));
    }
    Ok(())
}

fn build_keepalive(is_frequent: bool) -> TcpKeepalive {
    let (idle_time, interval, probe_count) = match is_frequent {
        true => (FREQUENT_PROBE_INTERVAL, FREQUENT_PROBE_INTERVAL, FREQUENT_PROBE_COUNT),
        false => {
            (Duration::from_secs(rand::random_range(KEEPALIVE_IDLE_SECONDS)), KEEPALIVE_INTERVAL, KEEPALIVE_PROBE_COUNT)
        }
    };
    TcpKeepalive::new().with_time(idle_time).with_interval(interval).with_retries(probe_count)
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&build_keepalive(false))?;
    Ok(Box::new(stream))
}

/// Opens a stream to `address`, which has the form `host:port`.
///
/// `attempt_timeout` applies to each of the host's IP addresses, and not to the resolution of its name.
pub async fn connect(address: &str, attempt_timeout: Duration) -> io::Result<Box<dyn Stream>> {
    Ok(connect_on_path(address, attempt_timeout).await?.0)
}

/// Like [`connect`], and returns the stream's path if the host has several IP addresses.
pub async fn connect_on_path(
    address: &str,
    attempt_timeout: Duration,
) -> io::Result<(Box<dyn Stream>, Option<NetworkPath>)> {
    if let Some(host) = get_host() {
        return Ok((timeout(attempt_timeout, host.connect(address)).await??, None));
    }
    let addresses = resolve_address(address).await?;
    if addresses.len() == 1 {
        return Ok((configure_stream(connect_to_any(addresses, attempt_timeout).await?)?, None));
    }
    let (stream, path) = NetworkPath::open_stream(addresses, attempt_timeout).await?;
    Ok((configure_stream(stream)?, Some(path)))
}

/// Returns the first stream that opens. An attempt starts when an earlier one fails, or after [`NEXT_ADDRESS_DELAY`].
pub(crate) async fn connect_to_any(addresses: Vec<SocketAddr>, attempt_timeout: Duration) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts, mut errors) = (addresses.into_iter(), FuturesUnordered::new(), Vec::new());
    loop {
        if let Some(address) = addresses.next() {
            attempts.push(async move { timeout(attempt_timeout, TcpStream::connect(address)).await? });
        }
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => errors.push(error),
                None => break,
            },
            () = sleep(NEXT_ADDRESS_DELAY), if addresses.len() > 0 => {}
        }
    }
    // Callers conclude from a refusal that the process has ended, but it may listen on an address that timed out.
    let get_priority =
        |error: &io::Error| (error.kind() == io::ErrorKind::TimedOut, error.kind() == io::ErrorKind::ConnectionRefused);
    Err(errors.into_iter().max_by_key(get_priority).unwrap_or_else(|| io::ErrorKind::AddrNotAvailable.into()))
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

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    fn bind_socket() -> (SocketAddr, TcpSocket) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        (socket.local_addr().unwrap(), socket)
    }

    #[tokio::test]
    async fn silent_or_refusing_address_does_not_block_the_next() {
        let [(silent_address, silent_socket), (refusing_address, _refusing_socket), (open_address, open_socket)] =
            [(); 3].map(|()| bind_socket());
        let _listeners = [silent_socket.listen(0).unwrap(), open_socket.listen(1).unwrap()];
        // With this stream in the backlog, the kernel drops further SYN packets.
        let _queued_stream = TcpStream::connect(silent_address).await.unwrap();

        let connection = connect_to_any(vec![silent_address, refusing_address, open_address], Duration::MAX);
        let stream = timeout(Duration::from_secs(60), connection).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), open_address);
        let error = connect_to_any(vec![silent_address, refusing_address], 2 * NEXT_ADDRESS_DELAY).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        let error = connect_to_any(vec![refusing_address; 2], Duration::MAX).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
