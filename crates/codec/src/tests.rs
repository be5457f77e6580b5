use epochfs_types::{PayloadRanges, compute_checksums};

use super::*;

/// Around the limits of the padding, of SIMD registers and of blocks.
const PAYLOAD_LENGTHS: [usize; 9] = [1, 31, 4095, 4097, 8192, 32_767, 32_769, 100_003, 524_288];

fn create_payload(length: usize) -> Bytes {
    (1..=length as u64).map(|index| (index.pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

/// Returns the fragments, after comparing their checksums with their bytes.
fn encode_and_verify(payload: &Bytes, offset: u64, chunk_bytes: usize, width: usize) -> Vec<Vec<u8>> {
    let chunks = Vec::from_iter(payload.chunks(chunk_bytes).map(|chunk| payload.slice_ref(chunk)));
    concatenate_and_verify(encode_payload(&PayloadRanges::from_contiguous(offset, payload), &chunks, width))
}

fn concatenate_and_verify(fragments: Vec<EncodedFragment>) -> Vec<Vec<u8>> {
    let concatenate_chunks = |EncodedFragment { chunks, checksums }| {
        let bytes = chunks.concat();
        assert_eq!(checksums, compute_checksums(0, &bytes));
        bytes
    };
    fragments.into_iter().map(concatenate_chunks).collect()
}

fn encode_by_formula(payload: &[u8], width: usize) -> Vec<Vec<u8>> {
    let mut padded = payload.to_vec();
    padded.resize(payload.len().next_multiple_of((width - 2) * 4096), 0);
    let mut fragments = Vec::from_iter(padded.chunks(padded.len() / (width - 2)).map(<[u8]>::to_vec));
    fragments.extend(kernels::compute_parity_by_formula(&fragments));
    fragments
}

#[test]
fn parity_matches_fixed_vectors() {
    let mut payload = vec![0; 8 * 4096];
    for index in 0..8 {
        payload[index * 4096..][..3].copy_from_slice(&[
            1,
            if index == 1 { 0x80 } else { 0 },
            if index == 7 { 0x80 } else { 0 },
        ]);
    }
    let fragments = encode_and_verify(&payload.into(), 0, usize::MAX, 10);
    // The sum of 2^0 to 2^7, then 2^8 and 2^14.
    assert_eq!((&fragments[8][..4], &fragments[9][..4]), (&[0, 0x80, 0x80, 0][..], &[0xff, 0x1d, 0x13, 0][..]));
}

#[test]
fn fragments_match_the_formula_for_any_length_offset_and_chunking() {
    for width in MIN_WIDTH..=MAX_WIDTH {
        for payload in PAYLOAD_LENGTHS.map(create_payload) {
            let expected_fragments = encode_by_formula(&payload, width);
            for (offset, chunk_bytes) in [(0, usize::MAX), (65_536, 8192), (7, 1001)] {
                let is_equal = encode_and_verify(&payload, offset, chunk_bytes, width) == expected_fragments;
                assert!(is_equal, "width {width}, length {}, chunk_bytes {chunk_bytes}", payload.len());
            }
        }
    }
}

#[test]
fn ranges_are_concatenated_and_only_matching_checksums_are_reused() {
    let chunks = [create_payload(4 << 16)];
    // Fragments 1 and 2 are whole blocks of the second range. Fragment 3 is a misaligned part of the file.
    let ranges = PayloadRanges::from_chunks([5..65_536, 131_067..262_144, 262_145..327_681], &chunks);
    assert!(concatenate_and_verify(encode_payload(&ranges, &chunks, 6)) == encode_by_formula(&chunks[0], 6));
}

#[test]
fn any_offsets_decode_without_any_two_fragments_in_either_order() {
    for (width, length) in (MIN_WIDTH..=MAX_WIDTH).flat_map(|width| [(width, 4097), (width, 100_003)]) {
        let (geometry, fragments) = (Geometry::new(length, width), encode_by_formula(&create_payload(length), width));
        let end = geometry.get_fragment_bytes();
        for (first, second) in (0..width).flat_map(|first| (0..width).map(move |second| (first, second))) {
            let missing_indexes = if first == second { vec![first] } else { vec![first, second] };
            for range in [0..end, 0..1, 3..36, 1001..end - 1] {
                let get_part = |index: usize| &fragments[index][range.clone()];
                let parts = Vec::from_iter(
                    (0..width).map(|index| (!missing_indexes.contains(&index)).then(|| get_part(index))),
                );
                for indexes in [&missing_indexes[..], &missing_indexes[..1]] {
                    let expected_parts = Vec::from_iter(indexes.iter().copied().map(get_part));
                    let is_equal = geometry.recover_parts(&parts, indexes).unwrap() == expected_parts;
                    assert!(is_equal, "width {width}, missing {missing_indexes:?}, offsets {range:?}");
                }
            }
        }
    }
}

#[test]
fn three_missing_fragments_and_unequal_lengths_are_refused() {
    let (geometry, part) = (Geometry::new(100, 5), Some(&[1, 2][..]));
    assert_eq!(geometry.recover_parts(&[None, None, None, part, part], &[0]), None);
    assert_eq!(geometry.recover_parts(&[None, None, Some(&[1]), part, part], &[0]), None);
}

#[test]
fn change_of_any_fragment_fails_the_parity_check() {
    let verify_parity = |fragments: &[Vec<u8>]| {
        Geometry::new(9000, 6).verify_parity(&Vec::from_iter(fragments.iter().map(Vec::as_slice)))
    };
    for index in 0..6 {
        let mut fragments = encode_by_formula(&create_payload(9000), 6);
        assert!(verify_parity(&fragments));
        fragments[index][4095] ^= 1;
        assert!(!verify_parity(&fragments));
    }
}

#[test]
fn payload_indexes_are_split_at_fragment_boundaries() {
    let parts = Vec::from_iter(Geometry::new(16_000, 6).split_into_fragments(4000..12_288));
    assert_eq!(parts, [(0, 4000..4096), (1, 0..4096), (2, 0..4096)]);
}

#[test]
fn one_wrong_byte_of_data_padding_or_parity_is_detected() {
    let payload = Vec::from_iter((0..15_000u32).map(|index| (index % 251) as u8));
    let (ranges, geometry) = (PayloadRanges::from_contiguous(77, &payload), Geometry::new(payload.len(), 6));
    let encoded = encode_payload(&ranges, &[payload.into()], 6);
    let check_after_change = |index: usize, mask: u8| {
        let mut fragments = Vec::from_iter(encoded.iter().map(|fragment| fragment.chunks.concat()));
        *fragments[index].last_mut().unwrap() ^= mask;
        geometry.verify_encoding(&ranges, &Vec::from_iter(fragments.iter().map(Vec::as_slice)))
    };
    assert_eq!(check_after_change(0, 0), Ok(()));
    for (index, expected_text) in [(0, "has data"), (3, "has data"), (4, "has parity"), (5, "has parity")] {
        assert!(check_after_change(index, 1).unwrap_err().starts_with(expected_text), "fragment {index}");
    }
}
