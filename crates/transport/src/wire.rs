//! The encoding of frames on a socket.
//!
//! Headers and bodies form one plaintext stream, which is sent in segments: a 32-bit length, then that many bytes of
//! TLS records. A payload is part of that stream, or directly follows the segment in which its body ends; see
//! [`PayloadEncoding`].

use std::collections::VecDeque;
use std::io::{self, BufRead, Write};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, Bytes};
use epochfs_runtime::{Buffer, NetworkPath, Stream};
use epochfs_types::{CredentialId, FeatureVersion};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use zerocopy::{FromZeros, IntoBytes};

use crate::TransportError;
use crate::credentials::get_peer_credential_id;
use crate::frame::{Frame, FrameKind, HEADER_BYTES, Header};
use crate::liveness::Activity;
use crate::payload_cipher::{MAX_RECORD_BYTES, PayloadCipher, RecordHeader};
use crate::socket::{Part, Socket};

const LENGTH_PREFIX_BYTES: usize = 4;
const MAX_SEGMENT_PLAINTEXT_BYTES: usize = 64 << 10;
/// Covers the headers and tags of a segment's records, and a key update.
const MAX_SEGMENT_OVERHEAD_BYTES: usize = 256;
const MAX_SEGMENT_BYTES: usize = MAX_SEGMENT_PLAINTEXT_BYTES + MAX_SEGMENT_OVERHEAD_BYTES;
/// Every connection keeps this buffer. Larger reads bypass it.
const READ_BUFFER_BYTES: usize = 4096;
/// The writer collects frames up to this size for one system call.
const FLUSH_THRESHOLD_BYTES: usize = 256 << 10;
/// Smaller payloads are cheaper to copy than to send by reference.
const MIN_LENT_PAYLOAD_BYTES: usize = 128 << 10;
/// Smaller encrypted payloads share TLS records with their neighbors. Both sides must have the same value.
const MIN_RECORD_PAYLOAD_BYTES: usize = 16 << 10;
/// A read of at least this length wakes up only when it can be filled, or can get [`MAX_WATERMARK_BYTES`].
const MIN_WATERMARK_BYTES: usize = 32 << 10;
const MAX_WATERMARK_BYTES: usize = 256 << 10;
/// After this time, it takes what has arrived, so that a slow transfer does not count as stalled.
const WATERMARK_TIMEOUT: Duration = Duration::from_millis(200);

/// How one payload is transferred.
enum PayloadEncoding<'a> {
    /// After its segment, and without a copy on either side.
    Unencrypted,
    /// In the stream of headers and bodies.
    Inline,
    /// After its segment, as payload records.
    Records(&'a mut PayloadCipher),
}

/// The encryption of the payloads in one direction.
struct PayloadEncryption {
    is_enabled: bool,
    /// `None` in a simulation.
    cipher: Option<PayloadCipher>,
}

impl PayloadEncryption {
    fn select_encoding(&mut self, payload_length: usize) -> PayloadEncoding<'_> {
        match &mut self.cipher {
            _ if !self.is_enabled => PayloadEncoding::Unencrypted,
            Some(cipher) if payload_length >= MIN_RECORD_PAYLOAD_BYTES => PayloadEncoding::Records(cipher),
            _ => PayloadEncoding::Inline,
        }
    }
}

/// The TLS state of a connection; `None` in a simulation. One task uses both directions, so the lock is uncontended.
#[derive(Clone)]
struct Cipher(Option<Arc<Mutex<rustls::Connection>>>);

impl Cipher {
    fn encrypt(&self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let Some(tls) = &self.0 else { return Write::write_all(output, plaintext) };
        let mut tls = tls.lock();
        tls.writer().write_all(plaintext)?;
        while tls.wants_write() {
            tls.write_tls(output)?;
        }
        Ok(())
    }

    fn decrypt(&self, mut records: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let Some(tls) = &self.0 else { return Write::write_all(output, records) };
        let mut tls = tls.lock();
        while !records.is_empty() {
            if tls.read_tls(&mut records)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let plaintext_length = tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            let end = output.len() + plaintext_length;
            let mut reader = tls.reader();
            while output.len() < end {
                let chunk_length = Write::write(output, reader.fill_buf()?)?;
                reader.consume(chunk_length);
            }
        }
        Ok(())
    }
}

/// An authenticated connection.
pub(crate) struct Wire {
    /// `None` only in a simulation.
    pub peer_credential_id: Option<CredentialId>,
    pub reader: FrameReader,
    pub writer: FrameWriter,
    /// That of an outgoing connection to a host with several addresses.
    pub path: Option<Box<NetworkPath>>,
}

impl Wire {
    pub fn new(
        stream: Box<dyn Stream>,
        mut tls: Option<rustls::Connection>,
        encrypts_payloads: bool,
        version: FeatureVersion,
    ) -> Self {
        let peer_credential_id = tls.as_ref().and_then(|tls| get_peer_credential_id(tls));
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(None);
        }
        let cipher = Cipher(tls.map(|tls| Arc::new(Mutex::new(tls))));
        let (send_cipher, receive_cipher) = cipher.0.as_ref().map(PayloadCipher::create_pair).unzip();
        let socket = Socket::new(stream);
        let reader = FrameReader {
            stream: BufReader::with_capacity(READ_BUFFER_BYTES, socket.clone()),
            cipher: cipher.clone(),
            payload_encryption: PayloadEncryption { is_enabled: encrypts_payloads, cipher: receive_cipher },
            plaintext: Bytes::new(),
            activity: Arc::default(),
        };
        let writer = FrameWriter {
            socket,
            version,
            lends_payloads: false,
            has_lent_payload: false,
            last_call_id: 0,
            cipher,
            payload_encryption: PayloadEncryption { is_enabled: encrypts_payloads, cipher: send_cipher },
            plaintext: Vec::new(),
            unsent_parts: VecDeque::new(),
            unsent_bytes: 0,
            activity: Arc::default(),
        };
        Self { peer_credential_id, reader, writer, path: None }
    }
}

/// Decodes frames. For each one, call `wait_for_frame`, `read_header`, `read_body` and `read_payload`, in this order.
pub(crate) struct FrameReader {
    stream: BufReader<Socket>,
    cipher: Cipher,
    payload_encryption: PayloadEncryption,
    /// The unread part of the last segment.
    plaintext: Bytes,
    pub activity: Arc<Activity>,
}

impl FrameReader {
    pub fn get_socket(&self) -> &Socket {
        self.stream.get_ref()
    }

    /// Waits for the first byte of the next frame.
    pub async fn wait_for_frame(&mut self) -> Result<(), TransportError> {
        if self.plaintext.is_empty() {
            self.plaintext = Bytes::new();
            if self.stream.fill_buf().await?.is_empty() {
                return Err(TransportError::Disconnected);
            }
        }
        Ok(())
    }

    pub async fn read_header(&mut self) -> Result<Header, TransportError> {
        let mut bytes = [0; HEADER_BYTES];
        self.read_plaintext(&mut bytes).await?;
        Header::parse(&bytes)
    }

    pub async fn read_body(&mut self, header: &Header) -> Result<Bytes, TransportError> {
        if header.get_body_length() <= self.plaintext.len() {
            return Ok(self.plaintext.split_to(header.get_body_length()));
        }
        let mut body = Buffer::allocate(header.get_body_length());
        self.read_plaintext(&mut body).await?;
        Ok(body.into_bytes())
    }

    pub async fn read_payload(&mut self, header: &Header) -> Result<Buffer, TransportError> {
        let mut payload = Buffer::allocate(header.get_payload_length());
        match self.payload_encryption.select_encoding(payload.len()) {
            PayloadEncoding::Unencrypted => read_exact(&mut self.stream, &self.activity, &mut payload).await?,
            PayloadEncoding::Inline => self.read_plaintext(&mut payload).await?,
            PayloadEncoding::Records(cipher) => {
                let (mut record_header, mut remainder) = (RecordHeader::new_zeroed(), &mut payload[..]);
                while !remainder.is_empty() {
                    read_exact(&mut self.stream, &self.activity, record_header.as_mut_bytes()).await?;
                    let record;
                    (record, remainder) = remainder.split_at_mut(record_header.validate_length(remainder.len())?);
                    read_exact(&mut self.stream, &self.activity, record).await?;
                    cipher.decrypt_record(&record_header, record)?;
                }
            }
        }
        Ok(payload)
    }

    async fn read_plaintext(&mut self, mut destination: &mut [u8]) -> Result<(), TransportError> {
        while !destination.is_empty() {
            if self.plaintext.is_empty() {
                self.read_segment().await?;
            }
            let length = destination.write(&self.plaintext)?;
            self.plaintext.advance(length);
        }
        Ok(())
    }

    async fn read_segment(&mut self) -> Result<(), TransportError> {
        let mut prefix = [0; LENGTH_PREFIX_BYTES];
        read_exact(&mut self.stream, &self.activity, &mut prefix).await?;
        let length = u32::from_le_bytes(prefix) as usize;
        if !(1..=MAX_SEGMENT_BYTES).contains(&length) {
            // The prefix is not authenticated, so this is a broken connection and not a permanent error.
            return Err(io::Error::other(format!("segment length {length} is not in 1..={MAX_SEGMENT_BYTES}")).into());
        }
        let mut records = Buffer::allocate(length);
        read_exact(&mut self.stream, &self.activity, &mut records).await?;
        let mut plaintext = Vec::with_capacity(length);
        self.cipher.decrypt(&records, &mut plaintext)?;
        self.plaintext = plaintext.into();
        Ok(())
    }
}

/// Like `read`, but if it has to wait, it does not wake up for each packet.
async fn read_with_watermark(stream: &mut BufReader<Socket>, destination: &mut [u8]) -> io::Result<usize> {
    if let Poll::Ready(result) = futures::poll!(std::pin::pin!(stream.read(destination))) {
        return result;
    }
    stream.get_ref().access_stream(|stream| stream.set_low_watermark(destination.len().min(MAX_WATERMARK_BYTES)));
    let result = tokio::time::timeout(WATERMARK_TIMEOUT, stream.read(destination)).await;
    stream.get_ref().access_stream(|stream| stream.set_low_watermark(1));
    match result {
        Ok(result) => result,
        Err(_) => stream.read(destination).await,
    }
}

/// Fills `destination` with the next bytes of the socket, and counts them as `activity`.
async fn read_exact(
    stream: &mut BufReader<Socket>,
    activity: &Activity,
    mut destination: &mut [u8],
) -> Result<(), TransportError> {
    while !destination.is_empty() {
        let length = match destination.len() {
            ..MIN_WATERMARK_BYTES => stream.read(destination).await?,
            _ => read_with_watermark(stream, destination).await?,
        };
        if length == 0 {
            return Err(TransportError::Disconnected);
        }
        activity.add_bytes(length);
        destination = &mut destination[length..];
    }
    Ok(())
}

/// Encodes frames, and sends many of them in one system call.
pub(crate) struct FrameWriter {
    socket: Socket,
    /// The highest version that both sides support.
    pub version: FeatureVersion,
    /// Whether large payloads are sent by reference. Only a caller can, because replies show what the peer has read.
    pub lends_payloads: bool,
    /// Whether `unsent_parts` includes such a payload.
    has_lent_payload: bool,
    last_call_id: u64,
    cipher: Cipher,
    payload_encryption: PayloadEncryption,
    /// The content of the next segment.
    plaintext: Vec<u8>,
    unsent_parts: VecDeque<Part>,
    unsent_bytes: usize,
    pub activity: Arc<Activity>,
}

impl FrameWriter {
    /// Encodes `frame`. Its last bytes may remain buffered until `flush`.
    pub async fn write_frame(&mut self, mut frame: Frame) -> io::Result<()> {
        frame.select_encoding(self.version);
        self.last_call_id = match frame.header.kind {
            // Only the reply to a later request shows that the peer has read this frame.
            FrameKind::GrantRequest | FrameKind::Cancellation => self.last_call_id + 1,
            _ => frame.header.call_id.get(),
        };
        self.plaintext.reserve((HEADER_BYTES + frame.body.len()).min(MAX_SEGMENT_PLAINTEXT_BYTES));
        self.write_plaintext(frame.header.as_bytes()).await?;
        self.write_plaintext(&frame.body).await?;
        let payload_length = frame.header.get_payload_length();
        for part in frame.payload.parts {
            self.write_payload_part(part, payload_length).await?;
        }
        self.send_above_threshold().await
    }

    async fn write_payload_part(&mut self, mut part: Bytes, payload_length: usize) -> io::Result<()> {
        while !part.is_empty() {
            match self.payload_encryption.select_encoding(payload_length) {
                PayloadEncoding::Unencrypted => {
                    self.finish_segment()?;
                    self.has_lent_payload |= self.lends_payloads && part.len() >= MIN_LENT_PAYLOAD_BYTES;
                    self.push_part(std::mem::take(&mut part));
                }
                PayloadEncoding::Inline => self.write_plaintext(&std::mem::take(&mut part)).await?,
                PayloadEncoding::Records(cipher) => {
                    let mut ciphertext = Buffer::allocate(part.len().min(MAX_RECORD_BYTES));
                    let record_header = cipher.encrypt_record(&part.split_to(ciphertext.len()), &mut ciphertext)?;
                    self.finish_segment()?;
                    self.push_part(Bytes::copy_from_slice(record_header.as_bytes()));
                    self.push_part(ciphertext.into_bytes());
                    self.send_above_threshold().await?;
                }
            }
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.finish_segment()?;
        self.send_parts().await
    }

    async fn write_plaintext(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (part, remainder) = bytes.split_at(bytes.len().min(MAX_SEGMENT_PLAINTEXT_BYTES - self.plaintext.len()));
            self.plaintext.extend_from_slice(part);
            bytes = remainder;
            if self.plaintext.len() == MAX_SEGMENT_PLAINTEXT_BYTES {
                self.finish_segment()?;
                self.send_above_threshold().await?;
            }
        }
        Ok(())
    }

    fn finish_segment(&mut self) -> io::Result<()> {
        if self.plaintext.is_empty() {
            return Ok(());
        }
        let plaintext = std::mem::take(&mut self.plaintext);
        let mut segment = Vec::with_capacity(LENGTH_PREFIX_BYTES + plaintext.len() + MAX_SEGMENT_OVERHEAD_BYTES);
        segment.extend_from_slice(&[0; LENGTH_PREFIX_BYTES]);
        self.cipher.encrypt(&plaintext, &mut segment)?;
        let length = (segment.len() - LENGTH_PREFIX_BYTES) as u32;
        segment[..LENGTH_PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        self.push_part(segment.into());
        Ok(())
    }

    fn push_part(&mut self, part: Bytes) {
        self.unsent_bytes += part.len();
        self.unsent_parts.push_back(Part { call_id: self.last_call_id, bytes: part });
    }

    async fn send_above_threshold(&mut self) -> io::Result<()> {
        if self.unsent_bytes >= FLUSH_THRESHOLD_BYTES {
            self.send_parts().await?;
        }
        Ok(())
    }

    async fn send_parts(&mut self) -> io::Result<()> {
        self.activity.start_transfer();
        let is_by_reference = std::mem::take(&mut self.has_lent_payload);
        while !self.unsent_parts.is_empty() {
            let length = self.socket.send_parts(&mut self.unsent_parts, is_by_reference).await?;
            self.activity.add_bytes(length);
            self.unsent_bytes -= length;
        }
        self.activity.end_transfer();
        Ok(())
    }
}

/// Lets the connection's writer and the tasks that were just woken run, after a large frame was read.
pub(crate) async fn yield_after_large_frame(header: &Header) {
    if header.get_body_length() + header.get_payload_length() >= FLUSH_THRESHOLD_BYTES {
        tokio::task::yield_now().await;
    }
}
