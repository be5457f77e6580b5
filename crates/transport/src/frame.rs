//! The unit of transmission: a fixed header, a postcard body and a payload.

use bytes::Bytes;
use epochfs_types::FeatureVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::TransportError;
use crate::link_scheduler::Demand;
use crate::queue_report::ReportBody;

/// Upper limit of an encoded request or response.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// Upper limit of a payload.
pub const MAX_PAYLOAD_BYTES: usize = 64 << 20;

pub(crate) const HEADER_BYTES: usize = size_of::<Header>();

/// File data that travels beside a message. The receiver gets the concatenation of the parts.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    pub(crate) parts: SmallVec<[Bytes; 1]>,
    pub(crate) is_high_priority: bool,
}

impl Payload {
    /// Sets `Request::is_high_priority` of its request, also if it is empty. `true` needs feature version 4.
    pub fn with_priority(self, is_high_priority: bool) -> Self {
        Self { is_high_priority, ..self }
    }

    /// Returns the number of bytes.
    pub fn len(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    /// Returns whether the payload has no bytes.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Appends `part` without copying it.
    pub fn push(&mut self, part: Bytes) {
        if !part.is_empty() {
            self.parts.push(part);
        }
    }
}

impl From<Bytes> for Payload {
    fn from(part: Bytes) -> Self {
        Self::from_iter([part])
    }
}

impl FromIterator<Bytes> for Payload {
    fn from_iter<I: IntoIterator<Item = Bytes>>(parts: I) -> Self {
        let mut payload = Self::default();
        parts.into_iter().for_each(|part| payload.push(part));
        payload
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(u8)]
pub(crate) enum FrameKind {
    Request = 1,
    /// A reply that is not the last of its call.
    Progress = 2,
    Reply = 3,
    /// Ends a call. The body is a [`TransportError`].
    Failure = 4,
    /// Tells the caller that the server is alive and has not finished all requests. The body is a [`ReportBody`].
    KeepAlive = 5,
    /// A request whose payload does not wait for the memory of the others.
    HighPriorityRequest = 6,
    /// Asks to send the next payloads. It has the method ID of the first. This and the later kinds need version 5.
    GrantRequest = 7,
    /// `call_id` is the total of the scheduled payload bytes that the caller may have sent.
    Grant = 8,
    /// The caller does not need the reply to `call_id` any more. It still gets a final frame.
    Cancellation = 9,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GrantRequestBody {
    pub demand: Demand,
    pub is_high_priority: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    pub kind: FrameKind,
    /// Zero except in a request.
    pub method_id: U16,
    pub call_id: U64,
    body_length: U32,
    payload_length: U32,
}

fn check_lengths(body_length: usize, payload_length: usize) -> Result<(), TransportError> {
    if body_length > MAX_BODY_BYTES || payload_length > MAX_PAYLOAD_BYTES {
        return Err(TransportError::InvalidMessage(format!(
            "body_length is {body_length} and payload_length is {payload_length}, but the limits are {MAX_BODY_BYTES} and {MAX_PAYLOAD_BYTES}"
        )));
    }
    Ok(())
}

impl Header {
    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> Result<Self, TransportError> {
        let header = Self::try_read_from_bytes(bytes)
            .map_err(|_| TransportError::InvalidMessage(format!("frame kind {} is unknown", bytes[0])))?;
        check_lengths(header.get_body_length(), header.get_payload_length())?;
        Ok(header)
    }

    pub fn get_body_length(&self) -> usize {
        self.body_length.get() as usize
    }

    pub fn get_payload_length(&self) -> usize {
        self.payload_length.get() as usize
    }

    pub fn create_unexpected_kind_error(&self) -> TransportError {
        TransportError::InvalidMessage(format!("frame kind {:?} is not valid in this direction", self.kind))
    }
}

/// An outgoing frame.
pub(crate) struct Frame {
    pub header: Header,
    /// In the encoding of the latest version.
    pub body: Vec<u8>,
    /// The encodings of the earlier versions that the connection may have.
    older_bodies: Vec<(FeatureVersion, Vec<u8>)>,
    pub payload: Payload,
}

impl Frame {
    pub fn encode(
        kind: FrameKind,
        call_id: u64,
        message: &impl Serialize,
        payload: Payload,
    ) -> Result<Self, TransportError> {
        Self::from_body(kind, call_id, encode_body(message)?, payload)
    }

    pub fn from_body(kind: FrameKind, call_id: u64, body: Vec<u8>, payload: Payload) -> Result<Self, TransportError> {
        check_lengths(body.len(), payload.len())?;
        let (body_length, payload_length) = (U32::new(body.len() as u32), U32::new(payload.len() as u32));
        let header = Header { kind, method_id: U16::ZERO, call_id: call_id.into(), body_length, payload_length };
        Ok(Self { header, body, older_bodies: Vec::new(), payload })
    }

    /// Adds the encoding of the frame's `message` in the connection's `version`, or in every version if it is unknown.
    pub fn add_older_encoding(&mut self, message: &impl Serialize, version: Option<FeatureVersion>) {
        self.older_bodies = FeatureVersion::ALL
            .into_iter()
            .filter(|older| (FeatureVersion::OLDEST_RUNNING..FeatureVersion::LATEST).contains(older))
            .filter(|older| version.is_none_or(|version| version == *older))
            .filter_map(|older| Some((older, older.run_with_encoding(|| encode_body(message)).ok()?)))
            .collect();
    }

    /// Makes `body` the encoding of `version`.
    pub fn select_encoding(&mut self, version: FeatureVersion) {
        if let Some((_, body)) = self.older_bodies.drain(..).find(|(older, _)| *older == version) {
            (self.header.body_length, self.body) = (U32::new(body.len() as u32), body);
        }
    }

    pub fn create_failure(call_id: u64, error: &TransportError) -> Self {
        Self::encode(FrameKind::Failure, call_id, error, Payload::default()).expect("an error is a small message")
    }

    /// Returns a frame without a body.
    pub fn create_control(kind: FrameKind, call_id: u64) -> Self {
        Self::from_body(kind, call_id, Vec::new(), Payload::default()).expect("the frame is empty")
    }

    pub fn create_grant_request(body: &GrantRequestBody) -> Self {
        Self::encode(FrameKind::GrantRequest, 0, body, Payload::default()).expect("a demand is a small message")
    }

    pub fn create_keepalive(report: &ReportBody, version: FeatureVersion) -> Self {
        let encode_report = || Self::encode(FrameKind::KeepAlive, 0, report, Payload::default());
        version.run_with_encoding(encode_report).expect("a report is a small message")
    }

    /// Returns the memory that the frame holds while it is queued.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.body.capacity() + self.header.get_payload_length()
    }
}

fn encode_body(message: &impl Serialize) -> Result<Vec<u8>, TransportError> {
    let mut body = Vec::with_capacity(128);
    postcard::to_extend(message, &mut body)
        .map_err(|error| TransportError::InvalidMessage(format!("cannot encode the body: {error}")))?;
    Ok(body)
}

pub(crate) fn decode_body<T: DeserializeOwned>(body: &[u8], version: FeatureVersion) -> Result<T, TransportError> {
    version.run_with_encoding(|| postcard::from_bytes_exact(body)).map_err(|error| {
        TransportError::InvalidMessage(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
    })
}
