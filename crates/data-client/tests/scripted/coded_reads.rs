use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_data_client::{DataError, Reader};
use epochfs_protocol::coding::{CodedExtent, ReadFragment};
use epochfs_protocol::storage::{Read, ReadResponse, Refusal};
use epochfs_types::{Generation, Version, compute_checksums};

use crate::decoding::{encode_ranges, generate_bytes};
use crate::servers::{LAYOUT, Servers, receive_next};

const CODED_RANGES: [Range<u64>; 2] = [2..4, 6..8];
const LEASED_READER: Reader = Reader {
    session_id: None,
    saved_generation: Some(Generation(0)),
    ignores_range_locks: false,
    observed_size: 0,
    is_high_priority: false,
};

/// Answers requests until `read` has finished. `select_extents` returns a member's payload, and whether the rest is coded.
async fn serve_read<T>(
    servers: &mut Servers,
    read: impl Future<Output = T>,
    has_fragments: bool,
    mut select_extents: impl FnMut(&Read) -> (&'static [u8], bool),
) -> T {
    let ((descriptor, fragments), mut read) = (encode_ranges(&CODED_RANGES), std::pin::pin!(read));
    let extent = CodedExtent { version: Version::ZERO, descriptor: Arc::new(descriptor), ranges: CODED_RANGES.into() };
    loop {
        tokio::select! {
            result = &mut read => return result,
            received = receive_next(&mut servers.reads) => {
                let (payload, is_coded) = select_extents(&received.request.message);
                let response = ReadResponse {
                    checksums: compute_checksums(0, payload),
                    coded_extents: Vec::from_iter(is_coded.then(|| extent.clone())),
                    ..crate::reads::create_response()
                };
                received.responder.send_with_payload(&Ok(response), Bytes::from_static(payload).into());
            }
            received = receive_next(&mut servers.fragment_reads) => {
                let ReadFragment { key, offset, length, .. } = received.request.message;
                let data = fragments[usize::from(key.index)].slice(offset as usize..(offset + length) as usize);
                match has_fragments {
                    true => received.responder.send_with_payload(&Ok(compute_checksums(offset.into(), &data)), data.into()),
                    false => received.responder.send(&Err(Refusal::FragmentMissing)),
                }
            }
        }
    }
}

#[tokio::test]
async fn coded_and_replicated_bytes_are_combined() {
    let mut servers = Servers::start_with_holders().await;
    let client = servers.client.clone();
    let result = serve_read(&mut servers, client.read(LAYOUT, 0..9, LEASED_READER), true, |_| (b"abcde", true)).await;
    let [first, second] = CODED_RANGES.map(generate_bytes);
    assert_eq!(result.unwrap().chunks.concat(), [b"ab", &first[..], b"cd", &second[..], b"e"].concat());
}

#[tokio::test]
async fn released_fragments_cause_a_confirmed_repetition_of_the_whole_read() {
    let mut servers = Servers::start_with_holders().await;
    let client = servers.client.clone();
    let result = serve_read(&mut servers, client.read(LAYOUT, 0..9, LEASED_READER), false, |read| {
        if read.saved_generation.is_some() { (b"older", true) } else { (b"new bytes", false) }
    });
    assert_eq!(result.await.unwrap().chunks.concat(), b"new bytes");
}

#[tokio::test]
async fn read_fails_if_the_confirmed_selection_has_the_same_version() {
    let mut servers = Servers::start_with_holders().await;
    let client = servers.client.clone();
    let result = serve_read(&mut servers, client.read(LAYOUT, 0..9, LEASED_READER), false, |_| (b"abcde", true)).await;
    assert_eq!(result.unwrap_err(), DataError::Unreadable);
}

#[tokio::test]
async fn located_read_needs_no_member_and_serves_only_coded_ranges() {
    let mut servers = Servers::start_with_holders().await;
    let client = servers.client.clone();
    let locate = client.locate_coded_extents(LAYOUT, 0..9, LEASED_READER);
    let locations = serve_read(&mut servers, locate, true, |_| (b"", true)).await;
    for (range, has_fragments, is_served) in [(6..8, true, true), (3..7, true, false), (6..8, false, false)] {
        let read = client.read_located(&locations, &range, None);
        let chunks = serve_read(&mut servers, read, has_fragments, |read| panic!("unexpected {read:?}")).await;
        assert_eq!(chunks, is_served.then(|| vec![generate_bytes(range)]));
    }
}
