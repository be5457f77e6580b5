//! What a record stores, on its way from a request to the store and to the other members.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::peer::{Append, GroupFence, PeerRefusal, Record};
use epochfs_store::{ExtentContent, NewExtent, Operation};
use epochfs_types::{Checksums, Descriptor, Extent, ExtentKind, PayloadRange, PayloadRanges};

/// The content of a record. Its variant matches the kind of the record's extent.
#[derive(Clone, Default)]
pub enum RecordContent {
    #[default]
    Zeros,
    Data(PayloadRanges, Bytes),
    Coded(Arc<Descriptor>),
    /// A descriptor with other holders, and the parts of its ranges that later writes have not replaced.
    Rebuilt(Arc<Descriptor>, Vec<Range<u64>>),
}

impl RecordContent {
    /// Validates the parts of an [`Append`] whose record has `extent`, and verifies its payload.
    pub fn from_append(
        extent: &Extent,
        ranges: PayloadRanges,
        descriptor: Option<Arc<Descriptor>>,
        payload: Bytes,
    ) -> Result<Self, PeerRefusal> {
        let has_span = |ranges: &PayloadRanges| {
            ranges.get_span().is_some_and(|span| (span.start, span.end - span.start) == (extent.offset, extent.length))
        };
        let content = match extent.kind {
            ExtentKind::Tombstone => (ranges.0.is_empty() && payload.is_empty()).then_some(Self::Zeros),
            ExtentKind::Data => (has_span(&ranges) && ranges.get_payload_bytes() == payload.len())
                .then_some(Self::Data(ranges, payload)),
            ExtentKind::Coded if !ranges.0.is_empty() => descriptor
                .filter(|descriptor| descriptor.is_well_formed() && has_span(&ranges))
                .filter(|descriptor| ranges.0.iter().all(|part| descriptor.ranges.find_range(&part.range).is_some()))
                .map(|descriptor| Self::Rebuilt(descriptor, ranges.0.into_iter().map(|part| part.range).collect())),
            ExtentKind::Coded => descriptor
                .filter(|descriptor| descriptor.is_well_formed() && has_span(&descriptor.ranges))
                .map(Self::Coded),
        };
        Some(content.ok_or(PeerRefusal::Invalid)?).filter(Self::verify_payload).ok_or(PeerRefusal::Corrupt)
    }

    /// Returns the request that sends `record` with this content. Its payload is [`Self::get_payload`].
    pub fn create_append(&self, fence: GroupFence, record: Record) -> Append {
        let (ranges, descriptor) = match self {
            Self::Zeros => (PayloadRanges::default(), None),
            Self::Data(ranges, _) => (ranges.clone(), None),
            Self::Coded(descriptor) => (PayloadRanges::default(), Some(descriptor.clone())),
            Self::Rebuilt(descriptor, ranges) => {
                let parts =
                    ranges.iter().map(|range| PayloadRange { range: range.clone(), checksums: Checksums::new() });
                (PayloadRanges(parts.collect()), Some(descriptor.clone()))
            }
        };
        Append { fence, sequence: record.extent.version.sequence, record: Some((record, ranges)), descriptor }
    }

    pub fn get_payload(&self) -> Bytes {
        match self {
            Self::Data(_, payload) => payload.clone(),
            Self::Zeros | Self::Coded(_) | Self::Rebuilt(..) => Bytes::new(),
        }
    }

    /// Returns whether the payload, if there is one, matches its checksums.
    pub fn verify_payload(&self) -> bool {
        match self {
            Self::Data(ranges, payload) => ranges.verify_payload(payload),
            Self::Zeros | Self::Coded(_) | Self::Rebuilt(..) => true,
        }
    }

    /// Returns the space that the record takes on each member. A descriptor reserves that of its conversion.
    pub fn get_data_bytes(&self) -> u64 {
        match self {
            Self::Zeros => 0,
            Self::Data(_, payload) => payload.len() as u64,
            Self::Coded(descriptor) => descriptor.ranges.get_payload_bytes() as u64,
            Self::Rebuilt(_, ranges) => ranges.iter().map(|range| range.end - range.start).sum(),
        }
    }

    /// Returns the operations that store one extent for each range of a record that spans `extent`.
    pub fn list_operations(&self, extent: Extent) -> Vec<Operation> {
        let put_range = |range: &Range<u64>, content| {
            Operation::Put(NewExtent {
                extent: Extent { offset: range.start, length: range.end - range.start, ..extent },
                content,
            })
        };
        let put_coded = |descriptor: &Arc<Descriptor>, ranges: &[Range<u64>]| {
            Vec::from_iter(ranges.iter().map(|range| put_range(range, ExtentContent::Coded(descriptor.clone()))))
        };
        match self {
            Self::Zeros => vec![Operation::Put(NewExtent { extent, content: ExtentContent::Zeros })],
            Self::Data(ranges, payload) => Vec::from_iter(ranges.iter_payload_ranges().map(|(part, indexes)| {
                put_range(
                    &part.range,
                    ExtentContent::Data { checksums: part.checksums.clone(), payload: payload.slice(indexes) },
                )
            })),
            Self::Coded(descriptor) => put_coded(descriptor, &descriptor.list_ranges()),
            Self::Rebuilt(descriptor, ranges) => put_coded(descriptor, ranges),
        }
    }
}
