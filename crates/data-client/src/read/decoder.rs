//! The decisions of one read of a coded extent: which parts of which fragments to request, and how to combine them.

use std::ops::Range;

use bytes::Bytes;
use epochfs_codec::Geometry;
use epochfs_runtime::record_coverage;
use epochfs_types::{
    Checksums, Descriptor, PARITY_COUNT, PayloadRange, PayloadRanges, compute_checksums, split_into_blocks,
};

use crate::CodedReadError;

/// What a read knows about a fragment, in the order of its preference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    #[default]
    Available,
    /// Its holder is slow or down, but may still answer.
    Slow,
    /// Its holder has not answered this read in time.
    Overdue,
    /// The request to its holder has failed.
    Unreachable,
    /// It is missing or corrupt.
    Unreadable,
}

/// Bytes that a holder has returned.
pub(super) struct FragmentPart {
    /// Offset of `data` within the fragment.
    pub offset: usize,
    pub data: Bytes,
    pub checksums: Checksums,
}

impl FragmentPart {
    pub fn matches_checksums(&self) -> bool {
        compute_checksums(self.offset as u64, &self.data) == self.checksums
    }
}

/// All ranges are offsets within the fragment.
#[derive(Default)]
struct Source {
    availability: Availability,
    /// Encloses the bytes that belong to the result.
    needed_range: Option<Range<usize>>,
    requested_range: Option<Range<usize>>,
    part: Option<FragmentPart>,
}

impl Source {
    fn get_bytes(&self, range: &Range<usize>) -> Option<&[u8]> {
        let part = self.part.as_ref()?;
        part.data.get(range.start.checked_sub(part.offset)?..range.end - part.offset)
    }

    fn get_missing_range(&self) -> Option<Range<usize>> {
        self.needed_range.clone().filter(|range| self.get_bytes(range).is_none())
    }

    fn has_failed(&self) -> bool {
        self.availability >= Availability::Unreachable
    }
}

/// Returns the shortest range that contains all of `ranges`.
fn enclose_ranges(ranges: impl IntoIterator<Item = Option<Range<usize>>>) -> Option<Range<usize>> {
    ranges.into_iter().flatten().reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))
}

/// One range of the result.
struct Target {
    range: Range<u64>,
    /// `range`, widened to the bytes that the descriptor's checksums cover.
    blocks: PayloadRange,
    /// The positions of `blocks` in the payload.
    indexes: Range<usize>,
}

/// Invariant: it returns only bytes that match the descriptor's checksums.
pub(super) struct Decoder {
    pub geometry: Geometry,
    /// Whether received bytes have differed from the descriptor's checksums.
    pub has_mismatch: bool,
    targets: Vec<Target>,
    sources: Vec<Source>,
}

impl Decoder {
    /// Returns `None` unless `descriptor` is well formed, and each of the file's `ranges` lies in one of its ranges.
    pub fn new(descriptor: &Descriptor, ranges: &[Range<u64>]) -> Option<Self> {
        let geometry = Geometry::from_descriptor(descriptor)?;
        let mut sources = Vec::from_iter(descriptor.receipts.iter().map(|_| Source::default()));
        let mut targets = Vec::with_capacity(ranges.len());
        for range in ranges {
            let (blocks, indexes) = descriptor.ranges.locate_blocks(range)?;
            for (index, offsets) in geometry.split_into_fragments(indexes.clone()) {
                sources[index].needed_range = enclose_ranges([sources[index].needed_range.take(), Some(offsets)]);
            }
            targets.push(Target { range: range.clone(), blocks, indexes });
        }
        Some(Self { geometry, has_mismatch: false, targets, sources })
    }

    pub fn lower_availability(&mut self, index: usize, availability: Availability) {
        let source = &mut self.sources[index];
        source.availability = source.availability.max(availability);
    }

    pub fn add_part(&mut self, index: usize, part: FragmentPart) {
        // A later request encloses the earlier ones, whose replies it can overtake.
        let source = &mut self.sources[index];
        if !source.has_failed() && source.part.as_ref().is_none_or(|known| known.data.len() < part.data.len()) {
            source.part = Some(part);
        }
    }

    /// Returns the indexes of the fragments whose last request has no result.
    pub fn list_awaited_indexes(&self) -> Vec<usize> {
        let is_awaited = |source: &Source| {
            !source.has_failed()
                && source.requested_range.as_ref().is_some_and(|range| source.get_bytes(range).is_none())
        };
        (0..self.sources.len()).filter(|index| is_awaited(&self.sources[*index])).collect()
    }

    pub fn get_availability(&self, index: usize) -> Availability {
        self.sources[index].availability
    }

    /// Returns the parts of the result that have not been received, as fragment indexes with offsets.
    pub fn list_missing_ranges(&self) -> Vec<(usize, Range<usize>)> {
        self.sources
            .iter()
            .enumerate()
            .filter_map(|(index, source)| Some((index, source.get_missing_range()?)))
            .collect()
    }

    /// Supplies one of [`Self::list_missing_ranges`], which starts at `offset`, also of a fragment that has failed.
    pub fn add_recovered_part(&mut self, index: usize, offset: usize, data: Bytes) {
        let checksums = compute_checksums(offset as u64, &data);
        self.sources[index].part = Some(FragmentPart { offset, data, checksums });
    }

    /// Returns the requests to start now, as fragment indexes with offsets.
    pub fn plan_requests(&mut self) -> Result<Vec<(usize, Range<usize>)>, CodedReadError> {
        let avoided_sources = self.sources.iter().filter(|source| source.availability != Availability::Available);
        let recovery_range = enclose_ranges(avoided_sources.map(Source::get_missing_range));
        let input_indexes = if recovery_range.is_some() { self.select_inputs()? } else { Vec::new() };
        let mut requests = Vec::new();
        for (index, source) in self.sources.iter_mut().enumerate() {
            let range = if input_indexes.contains(&index) {
                enclose_ranges([source.needed_range.clone(), recovery_range.clone()])
            } else if input_indexes.is_empty() || source.availability == Availability::Available {
                source.needed_range.clone()
            } else {
                continue;
            };
            let range = enclose_ranges([range, source.requested_range.clone()]);
            if range != source.requested_range {
                source.requested_range = range.clone();
                requests.extend(range.map(|range| (index, range)));
            }
        }
        Ok(requests)
    }

    /// Returns the k fragments from which to recover the others, or none if the read must wait for the data fragments.
    fn select_inputs(&self) -> Result<Vec<usize>, CodedReadError> {
        let mut indexes = Vec::from_iter((0..self.sources.len()).filter(|index| !self.sources[*index].has_failed()));
        let input_count = self.geometry.get_data_fragment_count();
        if indexes.len() >= input_count {
            indexes.sort_by_key(|index| {
                let source = &self.sources[*index];
                (source.availability, source.needed_range.is_none(), source.requested_range.is_none())
            });
            indexes.truncate(input_count);
            return Ok(indexes);
        }
        if !self.sources.iter().any(|source| source.has_failed() && source.get_missing_range().is_some()) {
            return Ok(Vec::new());
        }
        let unreadable_sources = self.sources.iter().filter(|source| source.availability == Availability::Unreadable);
        Err(if unreadable_sources.count() > PARITY_COUNT {
            CodedReadError::Unreadable
        } else {
            CodedReadError::Unreachable
        })
    }

    /// Returns the verified chunks of each range, or `None` if that needs further parts.
    pub fn assemble_ranges(&mut self) -> Result<Option<Vec<Vec<Bytes>>>, CodedReadError> {
        while let Some(needed_parts) = self.collect_needed_parts() {
            match self.targets.iter().map(|target| self.assemble_target(target, &needed_parts)).collect() {
                Ok(range_chunks) => return Ok(Some(self.release_unused_bytes(range_chunks))),
                Err(corrupt_indexes) => self.discard_corrupt_parts(corrupt_indexes)?,
            }
        }
        Ok(None)
    }

    /// Copies a result that is less than half of the buffers that it would keep, because caches count only its length.
    fn release_unused_bytes(&self, range_chunks: Vec<Vec<Bytes>>) -> Vec<Vec<Bytes>> {
        let recovered_bytes = self.get_recovery_range().len();
        let needed_sources = self.sources.iter().filter(|source| source.needed_range.is_some());
        let buffer_bytes: usize =
            needed_sources.map(|source| source.part.as_ref().map_or(recovered_bytes, |part| part.data.len())).sum();
        if range_chunks.iter().flatten().map(Bytes::len).sum::<usize>() >= buffer_bytes / 2 {
            return range_chunks;
        }
        range_chunks.iter().map(|chunks| vec![chunks.concat().into()]).collect()
    }

    /// Returns the offsets that enclose all missing ranges.
    fn get_recovery_range(&self) -> Range<usize> {
        enclose_ranges(self.sources.iter().map(Source::get_missing_range)).unwrap_or_default()
    }

    /// Returns the needed range of each fragment, and recovers those that were not received.
    fn collect_needed_parts(&self) -> Option<Vec<Bytes>> {
        let recovery_range = self.get_recovery_range();
        let mut recovered_parts = Vec::new().into_iter();
        if !recovery_range.is_empty() {
            let inputs = Vec::from_iter(self.sources.iter().map(|source| source.get_bytes(&recovery_range)));
            if inputs.iter().flatten().count() < self.geometry.get_data_fragment_count() {
                return None;
            }
            let missing_indexes = (0..inputs.len()).filter(|index| self.sources[*index].get_missing_range().is_some());
            recovered_parts = self.geometry.recover_parts(&inputs, &Vec::from_iter(missing_indexes))?.into_iter();
        }
        let get_needed_part = |source: &Source| {
            let Some(range) = &source.needed_range else { return Some(Bytes::new()) };
            Some(match source.part.as_ref().zip(source.get_bytes(range)) {
                Some((part, bytes)) => part.data.slice_ref(bytes),
                None => recovered_parts.next()?.split_off(range.start - recovery_range.start).split_to(range.len()),
            })
        };
        self.sources.iter().map(get_needed_part).collect()
    }

    /// Returns the chunks of `target`, or the payload indexes of a block that does not match its checksum.
    fn assemble_target(&self, target: &Target, needed_parts: &[Bytes]) -> Result<Vec<Bytes>, Range<usize>> {
        let Target { range, blocks, indexes } = target;
        let get_indexes = |range: &Range<u64>| {
            let start = indexes.start + (range.start - blocks.range.start) as usize;
            start..start + (range.end - range.start) as usize
        };
        let slice_part = |(index, offsets): (usize, Range<usize>)| {
            let start = self.sources[index].needed_range.as_ref().map_or(0, |range| range.start);
            needed_parts[index].slice(offsets.start - start..offsets.end - start)
        };
        let list_chunks =
            |range| Vec::from_iter(self.geometry.split_into_fragments(get_indexes(range)).map(slice_part));
        let actual = PayloadRanges::from_chunks([blocks.range.clone()], &list_chunks(&blocks.range)).0.remove(0);
        let checksum_pairs = actual.checksums.iter().zip(&blocks.checksums);
        match split_into_blocks(blocks.range.clone()).zip(checksum_pairs).find(|(_, pair)| pair.0 != pair.1) {
            Some((block, _)) => Err(get_indexes(&block)),
            None => Ok(list_chunks(range)),
        }
    }

    /// Discards the parts that have changed in transit, or else the data fragments that hold the payload's `indexes`.
    fn discard_corrupt_parts(&mut self, indexes: Range<usize>) -> Result<(), CodedReadError> {
        record_coverage("coded read: checksum mismatch");
        self.has_mismatch = true;
        let has_changed =
            |index: &usize| self.sources[*index].part.as_ref().is_some_and(|part| !part.matches_checksums());
        let mut corrupt_indexes = Vec::from_iter((0..self.sources.len()).filter(has_changed));
        if corrupt_indexes.is_empty() {
            let holding_indexes = self.geometry.split_into_fragments(indexes).map(|(index, _)| index);
            corrupt_indexes.extend(holding_indexes.filter(|index| self.sources[*index].part.is_some()));
        }
        for &index in &corrupt_indexes {
            self.sources[index].part = None;
            self.lower_availability(index, Availability::Unreadable);
        }
        if corrupt_indexes.is_empty() { Err(CodedReadError::Unreadable) } else { Ok(()) }
    }
}
