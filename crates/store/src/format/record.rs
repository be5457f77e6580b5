//! The records of journals and snapshots. Variants may be appended; any other change needs a new format version.

use std::sync::Arc;

use epochfs_types::{Checksums, DataId, Descriptor, Extent, FragmentKey, GroupIndex, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::NewExtent;
use crate::format::segment::SegmentId;

/// One change of a group's extents. `E` is the representation of an extent, which callers never need to name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation<E = NewExtent> {
    /// Stores an extent of any version. It replaces what is stored for the same version and offsets.
    Put(E),
    /// Stores an extent durably, but keeps it invisible.
    Stage(E),
    /// Removes the staged extents.
    DiscardStaged,
    /// Makes the staged extents visible, as by [`Operation::Put`].
    InstallStaged,
    /// Removes the extents above the version, except staged ones. What they superseded becomes visible again.
    DiscardAbove(Version),
    /// From now on, whatever an extent at or below the version supersedes may be reclaimed. The version may decrease.
    SetDurableVersion(Version),
}

impl<E> Operation<E> {
    pub(crate) fn get_extent(&self) -> Option<&E> {
        match self {
            Self::Put(extent) | Self::Stage(extent) => Some(extent),
            _ => None,
        }
    }

    pub(crate) fn convert_extent<T>(&self, convert: impl FnOnce(&E) -> T) -> Operation<T> {
        match self {
            Self::Put(extent) => Operation::Put(convert(extent)),
            Self::Stage(extent) => Operation::Stage(convert(extent)),
            Self::DiscardStaged => Operation::DiscardStaged,
            Self::InstallStaged => Operation::InstallStaged,
            Self::DiscardAbove(version) => Operation::DiscardAbove(*version),
            Self::SetDurableVersion(version) => Operation::SetDurableVersion(*version),
        }
    }
}

/// An extent and the location of its payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExtentRecord {
    pub extent: Extent,
    pub payload: PayloadRecord,
}

/// The first two variants have the encoding of the `Option<LocationRecord>` that release 0.1 stored.
#[derive(Serialize, Deserialize)]
pub(crate) enum PayloadRecord {
    Zeros,
    Local(LocationRecord),
    Coded(Arc<Descriptor>),
    /// The last descriptor of the same commit or snapshot frame. A write has up to 1,024 extents, which share one.
    PreviousDescriptor,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FragmentRecord {
    pub key: FragmentKey,
    pub location: LocationRecord,
    pub is_corrupt: bool,
}

/// The stored form of [`crate::index::stored_extent::Location`].
#[derive(Serialize, Deserialize)]
pub(crate) struct LocationRecord {
    pub segment_id: SegmentId,
    pub segment_offset: u32,
    pub length: u32,
    pub head_bytes: u16,
    pub checksums: Checksums,
}

/// One atomic change of the store. Records have consecutive positions, from 1.
#[derive(Serialize, Deserialize)]
pub(crate) enum JournalRecord {
    Commit {
        group: GroupIndex,
        operations: Vec<Operation<ExtentRecord>>,
        update: Option<Vec<u8>>,
    },
    DeleteData {
        sorted_data_ids: Vec<DataId>,
    },
    PutServerRecord(Vec<u8>),
    /// Adds or replaces a fragment.
    PutFragment(FragmentRecord),
    ReleaseFragments {
        group: GroupIndex,
        keys: Vec<FragmentKey>,
    },
}

impl JournalRecord {
    /// Returns the locations of the payloads and fragments that the record names.
    pub fn list_locations(&self) -> Vec<&LocationRecord> {
        match self {
            Self::Commit { operations, .. } => (operations.iter())
                .filter_map(|operation| match &operation.get_extent()?.payload {
                    PayloadRecord::Local(location) => Some(location),
                    PayloadRecord::Zeros | PayloadRecord::Coded(_) | PayloadRecord::PreviousDescriptor => None,
                })
                .collect(),
            Self::PutFragment(fragment) => vec![&fragment.location],
            Self::DeleteData { .. } | Self::PutServerRecord(_) | Self::ReleaseFragments { .. } => Vec::new(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SnapshotRecord {
    /// Starts a group, whose state includes the records up to `position`.
    Group {
        group: GroupIndex,
        position: u64,
        durable_version: Version,
        metadata: Vec<u8>,
    },
    Extent(ExtentRecord),
    StagedExtent(ExtentRecord),
    /// The last record. Replay continues with the journal `journal_number`, whose first record follows `position`.
    End {
        journal_number: u64,
        position: u64,
        server_record: Vec<u8>,
    },
    Fragment(FragmentRecord),
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("stored types have a postcard encoding")
}

/// Decodes one value and advances `bytes` past it.
pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, String> {
    let (value, remaining_bytes) =
        postcard::take_from_bytes(bytes).map_err(|error| format!("cannot decode a record: {error}"))?;
    *bytes = remaining_bytes;
    Ok(value)
}
