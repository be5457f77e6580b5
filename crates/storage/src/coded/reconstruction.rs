//! Fetches the fragments of an extent for its conversion or rebuild.
//!
//! Unlike a client's reads, these fetches can yield to the holders' clients, and do not count as client load.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use epochfs_data_client::{CodedReadError, FragmentSource, concatenate_chunks, decode_ranges};
use epochfs_protocol::coding::{FetchFragment, FetchedFragment};
use epochfs_protocol::peer::{FetchPurpose, PeerRefusal};
use epochfs_replication::FragmentHealth;
use epochfs_transport::{Payload, Reply};
use epochfs_types::{Checksums, Descriptor, PayloadRanges, Version, split_into_blocks};

use crate::migration::transfer_source::TransferSource;
use crate::node::{DISK_CALL_TIMEOUT, Node};
use crate::write::record_content::RecordContent;

/// Why a conversion has ended early.
pub enum Interruption {
    /// It is no longer due, or has yielded to clients or to a more urgent one.
    Cancelled,
    /// A new member has no space for the copy.
    NoSpace,
    /// No server that could take a fragment has space for it.
    NoSpare,
    Failed,
}

/// The holders of the extent with `version`.
pub struct HolderSource<'a> {
    pub node: &'a Node,
    /// Serves this server's own fragment.
    pub transfer_source: &'a TransferSource,
    pub version: Version,
    pub descriptor: &'a Descriptor,
    /// By fragment index.
    pub health: &'a [FragmentHealth],
    pub purpose: FetchPurpose,
}

impl HolderSource<'_> {
    /// Returns the bytes at the file offsets `ranges`, verified with the descriptor's checksums.
    pub async fn fetch_ranges(&self, ranges: Vec<Range<u64>>) -> Result<DecodedRanges, Interruption> {
        let range_chunks = self.fetch_chunks(&ranges).await?;
        Ok(DecodedRanges { ranges, payloads: range_chunks.iter().map(|chunks| concatenate_chunks(chunks)).collect() })
    }

    /// Like [`Self::fetch_ranges`], but returns the chunks of each range.
    pub async fn fetch_chunks(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<Bytes>>, Interruption> {
        decode_ranges(self.descriptor, ranges, self).await.map_err(|error| self.report_failure(error))
    }

    /// Like [`Self::fetch_ranges`], but omits each block that cannot be decoded although all holders have answered.
    pub async fn fetch_readable_blocks(&self, ranges: Vec<Range<u64>>) -> Result<DecodedRanges, Interruption> {
        let mut decoded = DecodedRanges { ranges: Vec::new(), payloads: Vec::new() };
        let source = DiscardedSource { holders: self, has_silent_holder: AtomicBool::new(false) };
        for block in ranges.into_iter().flat_map(split_into_blocks) {
            match decode_ranges(self.descriptor, std::slice::from_ref(&block), &source).await {
                Ok(range_chunks) => {
                    decoded.ranges.push(block);
                    decoded.payloads.push(concatenate_chunks(&range_chunks[0]));
                }
                Err(CodedReadError::Unreadable) if !source.has_silent_holder.load(Ordering::Relaxed) => {}
                Err(error) => return Err(self.report_failure(error)),
            }
        }
        Ok(decoded)
    }

    fn report_failure(&self, error: CodedReadError) -> Interruption {
        let Descriptor { group, data_id, .. } = self.descriptor;
        let cause = format_args!("group {group}, data ID {data_id}: {error}");
        self.node.groups.failure_log.log_failure("decode a coded extent", cause);
        Interruption::Failed
    }

    /// The error is `None` if the holder does not reply.
    pub async fn call_holder(&self, request: FetchFragment) -> Result<(FetchedFragment, Bytes), Option<PeerRefusal>> {
        let Some(peer) = self.node.peers.get_peer(request.server_id) else {
            let (reply, payload, _) = self.transfer_source.read_fragment(request).await?;
            return Ok((reply, payload));
        };
        let call = peer.transfer.start_call(&request, Payload::default());
        let reply = peer.receive_watched(call, DISK_CALL_TIMEOUT).await.ok_or(None);
        let result = reply.and_then(|Reply { response, payload }| Ok((response?, payload)));
        result.inspect_err(|refusal| peer.log_refusal("fetch a fragment", request.key.group, *refusal))
    }
}

impl FragmentSource for HolderSource<'_> {
    /// Also records a fragment that is missing or corrupt.
    async fn read_part(&self, index: usize, range: Range<usize>) -> Result<(Bytes, Checksums), CodedReadError> {
        let (server_id, key) = (self.descriptor.receipts[index].server_id, self.descriptor.get_fragment_key(index));
        let (epoch, purpose) = (self.node.follower.get_view().epoch, self.purpose);
        let request =
            FetchFragment { server_id, epoch, key, offset: range.start as u32, length: range.len() as u32, purpose };
        let (FetchedFragment { incarnation, result }, payload) = loop {
            match self.call_holder(request).await {
                Ok(reply) => break reply,
                // Giving up would waste the other holders' reads, so that long queues would let no extent finish.
                Err(Some(PeerRefusal::Busy)) => {}
                Err(_) => return Err(CodedReadError::Unreachable),
            }
        };
        result.map(|checksums| (payload, checksums)).map_err(|state| {
            self.node.groups.lock(key.group).record_fragment_state(self.version, index, incarnation, state);
            CodedReadError::Unreadable
        })
    }

    fn should_avoid(&self, index: usize) -> bool {
        self.health[index] > FragmentHealth::Unconfirmed
    }
}

/// The holders of a discarded extent. Those that are out of service have no fragment.
struct DiscardedSource<'a> {
    holders: &'a HolderSource<'a>,
    has_silent_holder: AtomicBool,
}

impl FragmentSource for DiscardedSource<'_> {
    async fn read_part(&self, index: usize, range: Range<usize>) -> Result<(Bytes, Checksums), CodedReadError> {
        let HolderSource { node, descriptor, health, .. } = self.holders;
        let server_id = descriptor.receipts[index].server_id;
        let is_in_service = node.follower.get_view().servers.get(&server_id).is_some_and(|row| row.is_in_service());
        if !is_in_service || health[index] == FragmentHealth::Missing {
            return Err(CodedReadError::Unreadable);
        }
        let result = self.holders.read_part(index, range).await;
        self.has_silent_holder.fetch_or(matches!(result, Err(CodedReadError::Unreachable)), Ordering::Relaxed);
        result
    }

    fn should_avoid(&self, index: usize) -> bool {
        self.holders.should_avoid(index)
    }
}

/// Ascending ranges of a file, each with its bytes.
pub struct DecodedRanges {
    ranges: Vec<Range<u64>>,
    payloads: Vec<Bytes>,
}

impl DecodedRanges {
    /// Returns the ranges of each record: those between two consecutive multiples of `record_bytes`.
    pub fn split_into_records(&self, record_bytes: u64) -> Vec<Vec<Range<u64>>> {
        let pieces = Vec::from_iter(self.ranges.iter().flat_map(|range| {
            let indexes = range.start / record_bytes..range.end.div_ceil(record_bytes);
            indexes.map(|index| range.start.max(index * record_bytes)..range.end.min((index + 1) * record_bytes))
        }));
        pieces
            .chunk_by(|first, second| first.start / record_bytes == second.start / record_bytes)
            .map(Vec::from)
            .collect()
    }

    /// Returns the bytes of `ranges`, each of which lies within a decoded range.
    pub fn select_content(&self, ranges: &[Range<u64>]) -> RecordContent {
        let slice_payload = |range: &Range<u64>| {
            let index = self.ranges.partition_point(|decoded| decoded.end < range.end);
            let offset = self.ranges[index].start;
            self.payloads[index].slice((range.start - offset) as usize..(range.end - offset) as usize)
        };
        let chunks = Vec::from_iter(ranges.iter().map(slice_payload));
        RecordContent::Data(PayloadRanges::from_chunks(ranges.iter().cloned(), &chunks), concatenate_chunks(&chunks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_decoded_ranges() -> DecodedRanges {
        DecodedRanges { ranges: vec![10..14, 97..103], payloads: vec!["abcd".into(), "efghij".into()] }
    }

    #[test]
    fn content_has_the_selected_bytes_of_each_range_and_valid_checksums() {
        let content = create_decoded_ranges().select_content(&[11..14, 97..98, 101..103]);
        assert_eq!((&content.get_payload()[..], content.verify_payload()), (&b"bcdeij"[..], true));
    }

    #[test]
    fn records_end_at_multiples_of_their_size() {
        let records = create_decoded_ranges().split_into_records(100);
        assert_eq!((records.concat(), records[0].len(), records.len()), (vec![10..14, 97..100, 100..103], 2, 2));
    }
}
