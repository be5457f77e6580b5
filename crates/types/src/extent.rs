//! Versioned byte ranges. A file's content is, per byte, the extent with the highest version.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{DataId, Epoch};

/// Position of a record in the history of one placement group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Epoch at which the configuration that ordered the record became active.
    pub epoch: Epoch,
    /// 1 for the configuration's first record. 0 stands for the installation of the configuration.
    pub sequence: u64,
}

impl Version {
    /// Lower than the version of every record.
    pub const ZERO: Self = Self { epoch: Epoch(0), sequence: 0 };
    /// Higher than the version of every record.
    pub const MAX: Self = Self { epoch: Epoch(u64::MAX), sequence: u64::MAX };

    /// Returns the version of the following record in the same configuration.
    pub fn get_successor(self) -> Self {
        Self { sequence: self.sequence + 1, ..self }
    }
}

impl std::fmt::Display for Version {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.sequence)
    }
}

/// The versions `v` with `after < v <= until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// Exclusive lower bound.
    pub after: Version,
    /// Inclusive upper bound.
    pub until: Version,
}

impl VersionRange {
    /// Contains the version of every record.
    pub const ALL: Self = Self { after: Version::ZERO, until: Version::MAX };

    /// Returns whether `version` is in the range.
    pub fn contains(&self, version: Version) -> bool {
        self.after < version && version <= self.until
    }
}

/// Where the bytes of an extent are. Match it exhaustively, so that no kind can read as zeros by omission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ExtentKind {
    /// Has a payload of at most [`crate::MAX_EXTENT_BYTES`], within one stripe.
    Data,
    /// Reads as zeros and has no payload. It may span any number of stripes.
    Tombstone,
    /// Like `Data`, but the members store only a [`crate::Descriptor`], and its holders store the bytes.
    Coded,
}

impl ExtentKind {
    /// Returns whether the extent holds written bytes, wherever they are stored.
    pub fn has_data(self) -> bool {
        match self {
            Self::Data | Self::Coded => true,
            Self::Tombstone => false,
        }
    }
}

/// A versioned byte range of one file in one placement group.
///
/// Extents of a group that have the same version are disjoint parts of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// Version of the record that wrote the range.
    pub version: Version,
    /// File contents that the range belongs to.
    pub data_id: DataId,
    /// File offset of the first byte.
    pub offset: u64,
    /// Number of bytes, at least 1.
    pub length: u64,
    /// Where its bytes are.
    pub kind: ExtentKind,
}

impl Extent {
    /// Returns the file offsets that the extent covers.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }

    /// Returns the space that the extent takes on a member: its payload, or the reservation for its conversion.
    pub fn get_data_bytes(&self) -> u64 {
        if self.kind.has_data() { self.length } else { 0 }
    }

    /// Returns the length of the payload that a member stores.
    pub fn get_payload_bytes(&self) -> u64 {
        match self.kind {
            ExtentKind::Data => self.length,
            ExtentKind::Tombstone | ExtentKind::Coded => 0,
        }
    }
}
