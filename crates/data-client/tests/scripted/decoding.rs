use std::ops::Range;
use std::time::SystemTime;

use bytes::Bytes;
use epochfs_codec::encode_payload;
use epochfs_data_client::{CodedReadError, FragmentSource, decode_ranges};
use epochfs_types::{Checksums, Descriptor, Epoch, PayloadRanges, Receipt, ServerId, compute_checksums};
use parking_lot::Mutex;

use crate::servers::{LAYOUT, WIDTH};

/// Neither is aligned to blocks, and each fragment has two blocks.
const RANGES: [Range<u64>; 2] = [5..300_001, 400_000..1_000_003];

/// Returns the file's bytes in `range`.
pub fn generate_bytes(range: Range<u64>) -> Bytes {
    range.map(|offset| (offset.pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

/// Returns the descriptor and the fragments of a write of `ranges`. Fragment i is on server i.
pub fn encode_ranges(ranges: &[Range<u64>]) -> (Descriptor, Vec<Bytes>) {
    let chunks = Vec::from_iter(ranges.iter().cloned().map(generate_bytes));
    let ranges = PayloadRanges::from_chunks(ranges.iter().cloned(), &chunks);
    let fragments = encode_payload(&ranges, &chunks, WIDTH).into_iter().map(|fragment| fragment.chunks.concat().into());
    let create_receipt =
        |index| Receipt { server_id: ServerId(index), incarnation: Default::default(), epoch: Epoch(1) };
    let (receipts, commit_time) = ((0..WIDTH as u32).map(create_receipt).collect(), SystemTime::UNIX_EPOCH);
    let (group, session_id, request_id) = Default::default();
    (
        Descriptor { group, data_id: LAYOUT.data_id, session_id, request_id, ranges, receipts, commit_time },
        fragments.collect(),
    )
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Missing,
    Unreachable,
    Silent,
    /// The map says that the holder is down, but it answers.
    Avoided,
    /// The holder detects corruption at this offset.
    CorruptAt(usize),
    ChangedInTransit,
    /// The reply has other bytes, with matching checksums.
    WrongContent,
}

struct Holders<'a> {
    fragments: &'a [Bytes],
    faults: &'a [(usize, Fault)],
    requested_bytes: Mutex<usize>,
}

impl FragmentSource for Holders<'_> {
    async fn read_part(&self, index: usize, range: Range<usize>) -> Result<(Bytes, Checksums), CodedReadError> {
        *self.requested_bytes.lock() += range.len();
        let data = self.fragments[index].slice(range.clone());
        let (invert_data, offset) = (|| Bytes::from_iter(data.iter().map(|byte| !byte)), range.start as u64);
        match self.faults.iter().find(|fault| fault.0 == index).map(|fault| fault.1) {
            Some(Fault::Missing) => Err(CodedReadError::Unreadable),
            Some(Fault::CorruptAt(offset)) if range.contains(&offset) => Err(CodedReadError::Unreadable),
            Some(Fault::Unreachable) => Err(CodedReadError::Unreachable),
            Some(Fault::Silent) => std::future::pending().await,
            Some(Fault::ChangedInTransit) => Ok((invert_data(), compute_checksums(offset, &data))),
            Some(Fault::WrongContent) => Ok((invert_data(), compute_checksums(offset, &invert_data()))),
            _ => Ok((data.clone(), compute_checksums(offset, &data))),
        }
    }

    fn should_avoid(&self, index: usize) -> bool {
        self.faults.contains(&(index, Fault::Avoided))
    }

    async fn wait_for_hedge(&self, _: &[usize]) {
        tokio::task::yield_now().await;
    }
}

/// Reads `ranges` and compares their bytes. Returns the number of bytes that it has requested.
async fn verify_read(
    (descriptor, fragments): &(Descriptor, Vec<Bytes>),
    ranges: &[Range<u64>],
    faults: &[(usize, Fault)],
) -> Result<usize, CodedReadError> {
    let holders = Holders { fragments, faults, requested_bytes: Mutex::default() };
    let actual_bytes =
        Vec::from_iter(decode_ranges(descriptor, ranges, &holders).await?.iter().map(|chunks| chunks.concat()));
    assert!(actual_bytes == Vec::from_iter(ranges.iter().cloned().map(generate_bytes)), "{ranges:?} with {faults:?}");
    Ok(holders.requested_bytes.into_inner())
}

#[tokio::test]
async fn any_ranges_decode_despite_any_two_faults() {
    let extent = encode_ranges(&RANGES);
    let fault_pairs = [
        (Fault::Missing, Fault::Unreachable),
        (Fault::Silent, Fault::ChangedInTransit),
        (Fault::Avoided, Fault::Silent),
    ];
    for (first, second) in (0..WIDTH).flat_map(|first| (0..WIDTH).map(move |second| (first, second))) {
        for faults in fault_pairs.map(|pair| [(first, pair.0), (second, pair.1)]) {
            for ranges in [RANGES, [114_000..115_000, 1_000_002..1_000_003], [299_000..300_001, 400_000..470_000]] {
                let result = verify_read(&extent, &ranges, &faults).await;
                assert!(result.is_ok(), "{result:?} for {ranges:?} with {faults:?}");
            }
        }
    }
}

#[tokio::test]
async fn read_requests_only_the_blocks_that_it_needs() {
    let (extent, ranges) = (encode_ranges(&RANGES), [131_072..131_073, 131_080..131_081]);
    assert_eq!(verify_read(&extent, &ranges, &[0, 2, 3].map(|index| (index, Fault::Missing))).await, Ok(65_536));
    assert_eq!(verify_read(&extent, &ranges, &[(1, Fault::Avoided)]).await, Ok(8 * 65_536));
    let faults = [(1, Fault::Avoided), (5, Fault::Avoided)];
    assert_eq!(verify_read(&extent, &RANGES, &faults).await, Ok(8 * extent.1[0].len()));
}

#[tokio::test]
async fn read_tolerates_wrong_content_and_corruption_in_different_blocks() {
    let extent = encode_ranges(&RANGES);
    verify_read(&extent, &RANGES, &[(3, Fault::WrongContent)]).await.unwrap();
    let faults = [(0, Fault::CorruptAt(9)), (4, Fault::CorruptAt(70_000)), (6, Fault::Unreachable)];
    verify_read(&extent, &RANGES, &faults).await.unwrap();
    verify_read(&extent, &RANGES, &[0, 1, 2, 3].map(|index| (index, Fault::Avoided))).await.unwrap();
}

#[tokio::test]
async fn three_faults_are_unreadable_unless_a_holder_can_return() {
    let extent = encode_ranges(&RANGES);
    for (last_fault, expected_error) in [
        (Fault::Missing, CodedReadError::Unreadable),
        (Fault::WrongContent, CodedReadError::Unreadable),
        (Fault::Unreachable, CodedReadError::Unreachable),
    ] {
        let faults = [(0, Fault::Missing), (4, Fault::CorruptAt(9)), (9, last_fault)];
        assert_eq!(verify_read(&extent, &RANGES, &faults).await, Err(expected_error));
    }
}
