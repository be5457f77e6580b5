//! Encrypted payloads on in-memory connections, whose bytes the tests read and change in transit.

use bytes::Bytes;
use epochfs_protocol::Role;
use epochfs_types::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy_bidirectional, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::frame::{Frame, FrameKind};
use crate::handshake::{self, Hello};
use crate::wire::Wire;
use crate::{Authority, Credentials, EndpointOptions, TransportError};

const RECORD_COUNT: usize = 3;
const ENCODED_RECORD_BYTES: usize = size_of::<RecordHeader>() + MAX_RECORD_BYTES;
static PAYLOAD: [u8; RECORD_COUNT * MAX_RECORD_BYTES] = [0; _];

/// One side of a connection, and the network's end of its socket.
struct Side {
    wire: Wire,
    network: DuplexStream,
}

impl Side {
    /// Sends a frame with `PAYLOAD`, and returns its bytes on the network.
    async fn send_frame(&mut self) -> Vec<u8> {
        let frame = Frame::encode(FrameKind::Request, 1, &(), Bytes::from_static(&PAYLOAD).into()).unwrap();
        self.wire.writer.write_frame(frame).await.unwrap();
        self.wire.writer.flush().await.unwrap();
        let mut bytes = Vec::with_capacity(2 * PAYLOAD.len());
        self.network.read_buf(&mut bytes).await.unwrap();
        bytes
    }

    /// Like `send_frame`, but returns the TLS segment and each payload record separately.
    async fn send_records(&mut self) -> (Vec<u8>, Vec<Vec<u8>>) {
        let mut segment = self.send_frame().await;
        let records = segment.split_off(segment.len() - RECORD_COUNT * ENCODED_RECORD_BYTES);
        (segment, records.chunks(ENCODED_RECORD_BYTES).map(Vec::from).collect())
    }

    /// Delivers `bytes` and the end of the stream, and returns the first frame's payload.
    async fn receive_payload(&mut self, bytes: &[u8]) -> Result<Bytes, TransportError> {
        self.network.write_all(bytes).await.unwrap();
        self.network.shutdown().await.unwrap();
        let header = self.wire.reader.read_header().await.unwrap();
        self.wire.reader.read_body(&header).await.unwrap();
        Ok(self.wire.reader.read_payload(&header).await?.into_bytes())
    }

    async fn accepts_records(&mut self, segment: Vec<u8>, records: &[Vec<u8>]) -> bool {
        let result = self.receive_payload(&[segment, records.concat()].concat()).await;
        result.inspect(|payload| assert!(*payload == PAYLOAD[..])).is_ok()
    }
}

fn create_credentials() -> Credentials {
    Authority::generate(ClusterId(7)).unwrap().issue_credentials(Role::Server).unwrap()
}

/// Returns the caller's side and the server's.
async fn open_connection(credentials: &Credentials) -> (Side, Side) {
    let hello = Hello::new(credentials, &EndpointOptions { encrypt_file_data: true });
    let revocations = Default::default();
    let [(caller, mut caller_network), (server, mut server_network)] = [(); 2].map(|()| duplex(2 * PAYLOAD.len()));
    let handshakes = futures::future::try_join(
        handshake::connect(Box::new(caller), credentials, &hello, &revocations),
        handshake::accept(Box::new(server), credentials, &hello, &revocations),
    );
    let (caller_wire, (server_wire, _)) = tokio::select! {
        result = handshakes => result.unwrap(),
        result = copy_bidirectional(&mut caller_network, &mut server_network) => panic!("closed with {result:?}"),
    };
    (Side { wire: caller_wire, network: caller_network }, Side { wire: server_wire, network: server_network })
}

#[tokio::test]
async fn large_payload_is_encrypted_as_payload_records() {
    let (mut caller, mut server) = open_connection(&create_credentials()).await;
    let bytes = caller.send_frame().await;
    let distinct_blocks: std::collections::BTreeSet<_> = bytes.chunks_exact(4 * TAG_BYTES).collect();
    assert_eq!(distinct_blocks.len(), bytes.len() / (4 * TAG_BYTES));
    assert!(bytes[bytes.len() - ENCODED_RECORD_BYTES..].starts_with(&(MAX_RECORD_BYTES as u32).to_le_bytes()));
    assert!(server.receive_payload(&bytes).await.unwrap() == PAYLOAD[..]);
}

#[tokio::test]
async fn changed_records_are_refused() {
    type Mutation = fn(&mut Vec<Vec<u8>>);
    let mutations: [(&str, Mutation); 10] = [
        ("none", |_| {}),
        ("ciphertext", |records| records[2][1000] ^= 1),
        ("tag", |records| records[0][4] ^= 1),
        ("zero length", |records| records[1][..4].fill(0)),
        ("shorter length", |records| records[2][2] -= 1),
        ("excessive length", |records| records[1][..4].fill(0xff)),
        ("order", |records| records.swap(0, 1)),
        ("repetition", |records| records[1] = records[0].clone()),
        ("missing record", |records| records.truncate(2)),
        ("missing byte", |records| records[2].truncate(ENCODED_RECORD_BYTES - 1)),
    ];
    for (name, mutate_records) in mutations {
        let (mut caller, mut server) = open_connection(&create_credentials()).await;
        let (segment, mut records) = caller.send_records().await;
        mutate_records(&mut records);
        assert_eq!(server.accepts_records(segment, &records).await, name == "none", "mutation: {name}");
    }
}

#[tokio::test]
async fn records_of_another_frame_direction_or_connection_are_refused() {
    let credentials = create_credentials();
    for source in ["frame", "direction", "connection"] {
        let (mut caller, mut server) = open_connection(&credentials).await;
        let (segment, _) = caller.send_records().await;
        let (_, records) = match source {
            "frame" => caller.send_records().await,
            "direction" => server.send_records().await,
            _ => open_connection(&credentials).await.0.send_records().await,
        };
        assert!(!server.accepts_records(segment, &records).await, "records of another {source}");
    }
}

#[tokio::test]
async fn key_changes_at_its_usage_limit() {
    let (configuration, (caller, server)) = (create_credentials().tls.unwrap(), duplex(1 << 16));
    let (caller, server) = tokio::try_join!(
        TlsConnector::from(configuration.client).connect(configuration.server_name, caller),
        TlsAcceptor::from(configuration.server).accept(server),
    )
    .unwrap();
    let (mut sender, _) = PayloadCipher::create_pair(&Arc::new(Mutex::new(caller.into_inner().1.into())));
    let server_tls = Arc::new(Mutex::new(server.into_inner().1.into()));
    let [mut receiver, mut first_key_receiver] = [(); 2].map(|()| PayloadCipher::create_pair(&server_tls).1);
    (sender.key_usage_bytes, receiver.key_usage_bytes) = (MAX_BYTES_PER_KEY - 150, MAX_BYTES_PER_KEY - 150);
    for record_index in 0..4 {
        let (plaintext, mut record) = ([record_index; 100], [0; 100]);
        let header = sender.encrypt_record(&plaintext, &mut record).unwrap();
        assert_eq!(first_key_receiver.decrypt_record(&header, &mut record.clone()).is_ok(), record_index < 2);
        receiver.decrypt_record(&header, &mut record).unwrap();
        assert_eq!(record, plaintext);
    }
}
