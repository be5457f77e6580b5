//! A stream that a connection's reader and writer share, with the buffers that the kernel may still read.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use epochfs_runtime::Stream;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const MAX_WRITE_SLICE_COUNT: usize = 256;
/// A shorter round trip is no sign of congestion, and needs no longer timeout.
const MAX_ORDINARY_ROUND_TRIP: Duration = Duration::from_millis(250);
const MAX_PATH_DELAY: Duration = Duration::from_secs(5);

/// Outgoing bytes.
pub(crate) struct Part {
    /// The last frame with bytes in this part.
    pub call_id: u64,
    pub bytes: Bytes,
}

/// The stream is declared first, so that it is closed before the parts are freed.
struct SocketState {
    stream: Box<dyn Stream>,
    /// The parts that were sent by reference, and that the peer may not have read.
    lent_parts: VecDeque<Part>,
}

/// One task uses all clones, so the lock is uncontended.
#[derive(Clone)]
pub(crate) struct Socket(Arc<Mutex<SocketState>>);

/// It does not keep the stream open.
pub(crate) struct WeakSocket(Weak<Mutex<SocketState>>);

impl WeakSocket {
    pub fn upgrade(&self) -> Option<Socket> {
        self.0.upgrade().map(Socket)
    }
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self(Arc::new(Mutex::new(SocketState { stream, lent_parts: VecDeque::new() })))
    }

    /// Sends and removes a prefix of `parts`, and returns its length.
    pub async fn send_parts(&self, parts: &mut VecDeque<Part>, is_by_reference: bool) -> io::Result<usize> {
        poll_fn(|context| self.0.lock().poll_send_parts(context, parts, is_by_reference)).await
    }

    /// See [`Stream::move_to_current_runtime`].
    pub fn move_to_current_runtime(&self) -> io::Result<()> {
        self.0.lock().stream.move_to_current_runtime()
    }

    pub fn downgrade(&self) -> WeakSocket {
        WeakSocket(Arc::downgrade(&self.0))
    }

    /// Returns the time that a round trip spends in the network's queues.
    pub fn get_path_delay(&self) -> Duration {
        self.0.lock().stream.estimate_round_trip().saturating_sub(MAX_ORDINARY_ROUND_TRIP).min(MAX_PATH_DELAY)
    }

    /// Returns the result of `operation` on the stream.
    pub fn access_stream<T>(&self, operation: impl FnOnce(&dyn Stream) -> T) -> T {
        operation(&*self.0.lock().stream)
    }

    /// Records a reply to `call_id`, which shows that the peer has read that request and all earlier ones.
    pub fn release_lent_parts(&self, call_id: u64) {
        let lent_parts = &mut self.0.lock().lent_parts;
        while lent_parts.pop_front_if(|part| part.call_id <= call_id).is_some() {}
    }
}

impl SocketState {
    fn poll_send_parts(
        &mut self,
        context: &mut Context<'_>,
        parts: &mut VecDeque<Part>,
        is_by_reference: bool,
    ) -> Poll<io::Result<usize>> {
        let slices: SmallVec<[IoSlice<'_>; 8]> =
            parts.iter().take(MAX_WRITE_SLICE_COUNT).map(|part| IoSlice::new(&part.bytes)).collect();
        let length = ready!(match is_by_reference {
            true => self.stream.poll_write_by_reference(context, &slices),
            false => Pin::new(&mut self.stream).poll_write_vectored(context, &slices),
        })?;
        drop(slices);
        if length == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        let mut remaining_length = length;
        while let Some(part) = parts.front_mut().filter(|_| remaining_length > 0) {
            let sent_length = remaining_length.min(part.bytes.len());
            if is_by_reference {
                self.lent_parts.push_back(Part { call_id: part.call_id, bytes: part.bytes.clone() });
            }
            part.bytes.advance(sent_length);
            remaining_length -= sent_length;
            parts.pop_front_if(|part| part.bytes.is_empty());
        }
        Poll::Ready(Ok(length))
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}
