//! Fetches and decodes a coded extent, over any transport. Clients and conversions share it.

use std::ops::Range;

use bytes::Bytes;
use epochfs_codec::Geometry;
use epochfs_runtime::{Buffer, record_coverage};
use epochfs_types::{Checksums, Descriptor, PARITY_COUNT, compute_checksums, split_into_blocks};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::decoder::{Availability, Decoder, FragmentPart};
use crate::{CodedReadError, DataError};

/// The holders of one descriptor. Each `index` is that of a fragment.
pub trait FragmentSource: Sync {
    /// Returns the offsets `range` of a fragment, with the holder's checksums of them. It need not verify them.
    fn read_part(
        &self,
        index: usize,
        range: Range<usize>,
    ) -> impl Future<Output = Result<(Bytes, Checksums), CodedReadError>> + Send;

    /// Returns whether to request a fragment only if the others do not suffice.
    fn should_avoid(&self, index: usize) -> bool;

    /// Returns when the read should also request other fragments than `awaited_indexes`, which have not arrived.
    fn wait_for_hedge(&self, _awaited_indexes: &[usize]) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Makes the holders verify all further parts. Returns whether earlier parts may be unverified.
    fn require_verification(&self) -> bool {
        false
    }

    /// Is told that the read has succeeded by means of parity, while `awaited_indexes` had not arrived.
    fn record_recovery(&self, _awaited_indexes: &[usize]) {}
}

/// Returns the concatenation of `chunks`. It copies them unless there is only one.
pub fn concatenate_chunks(chunks: &[Bytes]) -> Bytes {
    if let [chunk] = chunks {
        return chunk.clone();
    }
    let (mut buffer, mut position) = (Buffer::allocate(chunks.iter().map(Bytes::len).sum()), 0);
    for chunk in chunks {
        buffer[position..position + chunk.len()].copy_from_slice(chunk);
        position += chunk.len();
    }
    buffer.into_bytes()
}

pub(super) fn reject_descriptor(descriptor: &Descriptor) -> CodedReadError {
    let key = descriptor.get_fragment_key(0);
    DataError::Rejected(format!("the descriptor of {key:?} is malformed, or lacks the requested bytes")).into()
}

/// Returns the chunks of each of the file's `ranges`, which must each lie in one range of `descriptor`.
///
/// It reads the data fragments, and uses parity only for those that are missing, corrupt or slow. The result matches
/// the descriptor's checksums.
pub async fn decode_ranges(
    descriptor: &Descriptor,
    ranges: &[Range<u64>],
    source: &impl FragmentSource,
) -> Result<Vec<Vec<Bytes>>, CodedReadError> {
    let mut indexes = 0..descriptor.receipts.len();
    let (mut decoder, result) = loop {
        let mut decoder = Decoder::new(descriptor, ranges).ok_or_else(|| reject_descriptor(descriptor))?;
        for index in indexes.clone().filter(|index| source.should_avoid(*index)) {
            decoder.lower_availability(index, Availability::Slow);
        }
        let result = fetch_parts(&mut decoder, source).await;
        let is_unreadable = |index| decoder.get_availability(index) == Availability::Unreadable;
        let may_be_corrupt = decoder.has_mismatch || (result.is_err() && indexes.clone().any(is_unreadable));
        // Only a holder's verification shows which fragment is corrupt, and starts its repair.
        if !(may_be_corrupt && source.require_verification()) {
            break (decoder, result);
        }
        record_coverage("coded read: repeated with verification");
    };
    let range_chunks = match result {
        Err(CodedReadError::Unreadable | CodedReadError::Unreachable)
            if indexes.any(|index| decoder.get_availability(index) == Availability::Unreadable) =>
        {
            Box::pin(recover_by_block(&mut decoder, source)).await?
        }
        result if result.is_err() || decoder.list_missing_ranges().is_empty() => return result,
        result => result?,
    };
    record_coverage("coded read: decoded");
    source.record_recovery(&decoder.list_awaited_indexes());
    Ok(range_chunks)
}

/// Makes the requests that `decoder` plans, until it has a result.
async fn fetch_parts(decoder: &mut Decoder, source: &impl FragmentSource) -> Result<Vec<Vec<Bytes>>, CodedReadError> {
    let mut requests = FuturesUnordered::new();
    loop {
        if let Some(range_chunks) = decoder.assemble_ranges()? {
            return Ok(range_chunks);
        }
        for (index, range) in decoder.plan_requests()? {
            requests.push(async move { (index, range.clone(), source.read_part(index, range).await) });
        }
        let mut awaited_indexes = decoder.list_awaited_indexes();
        // Parity cannot replace more fragments.
        let can_hedge = awaited_indexes.len() <= PARITY_COUNT;
        awaited_indexes.retain(|index| decoder.get_availability(*index) < Availability::Overdue);
        tokio::select! {
            biased;
            reply = requests.next() => match reply.ok_or(CodedReadError::Unreachable)? {
                (index, range, Ok((data, checksums))) if data.len() == range.len() => {
                    decoder.add_part(index, FragmentPart { offset: range.start, data, checksums });
                }
                (.., Err(CodedReadError::Failed(error))) => return Err(error.into()),
                (index, _, Err(CodedReadError::Unreachable)) => {
                    decoder.lower_availability(index, Availability::Unreachable);
                }
                (index, ..) => decoder.lower_availability(index, Availability::Unreadable),
            },
            () = source.wait_for_hedge(&awaited_indexes), if can_hedge && !awaited_indexes.is_empty() => {
                record_coverage("coded read: slow holder bypassed");
                awaited_indexes.iter().for_each(|index| decoder.lower_availability(*index, Availability::Overdue));
            }
        }
    }
}

/// Decodes one block at a time, which tolerates any number of fragments whose corrupt blocks are at different offsets.
async fn recover_by_block(
    decoder: &mut Decoder,
    source: &impl FragmentSource,
) -> Result<Vec<Vec<Bytes>>, CodedReadError> {
    let mut reachable_indexes = Vec::from_iter(0..decoder.geometry.get_data_fragment_count() + PARITY_COUNT);
    reachable_indexes.retain(|index| decoder.get_availability(*index) != Availability::Unreachable);
    // Released fragments end the attempt before it waits for a slow holder.
    reachable_indexes
        .sort_by_key(|index| Some(decoder.get_availability(*index)).filter(|value| *value != Availability::Unreadable));
    for (index, range) in decoder.list_missing_ranges() {
        let mut blocks = Vec::new();
        for block in split_into_blocks(range.start as u64..range.end as u64) {
            let block = (index, block.start as usize..block.end as usize);
            blocks.push(recover_block(decoder.geometry, block, &mut reachable_indexes, source).await?);
        }
        decoder.add_recovered_part(index, range.start, concatenate_chunks(&blocks));
    }
    record_coverage("coded read: decoded by block");
    decoder.assemble_ranges()?.ok_or(CodedReadError::Unreadable)
}

/// Returns the offsets `range` of the fragment `missing_index`. It removes silent holders from `reachable_indexes`.
async fn recover_block(
    geometry: Geometry,
    (missing_index, range): (usize, Range<usize>),
    reachable_indexes: &mut Vec<usize>,
    source: &impl FragmentSource,
) -> Result<Bytes, CodedReadError> {
    let (mut parts, mut unreadable_count) = (vec![None; geometry.get_data_fragment_count() + PARITY_COUNT], 0);
    for index in reachable_indexes.clone() {
        match source.read_part(index, range.clone()).await {
            Ok((data, checksums))
                if data.len() == range.len() && compute_checksums(range.start as u64, &data) == checksums =>
            {
                parts[index] = Some(data);
            }
            Ok(_) | Err(CodedReadError::Unreadable) => unreadable_count += 1,
            Err(CodedReadError::Unreachable) => reachable_indexes.retain(|other_index| *other_index != index),
            Err(error @ CodedReadError::Failed(_)) => return Err(error),
        }
        if let Some(data) = parts[missing_index].take() {
            return Ok(data);
        }
        if parts.iter().flatten().count() == geometry.get_data_fragment_count() {
            let outputs = geometry.recover_parts(&Vec::from_iter(parts.iter().map(Option::as_deref)), &[missing_index]);
            return outputs.and_then(|mut outputs| outputs.pop()).ok_or(CodedReadError::Unreadable);
        }
        if unreadable_count > PARITY_COUNT {
            return Err(CodedReadError::Unreadable);
        }
    }
    Err(CodedReadError::Unreachable)
}
