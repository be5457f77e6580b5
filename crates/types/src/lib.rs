//! Identifiers, extents and checksums that every epochfs crate shares.

mod checksum;
mod credential_id;
mod descriptor;
mod extent;
mod feature_version;
mod identifiers;
mod payload_ranges;

pub use checksum::{Checksums, compute_checksum, compute_checksums, split_into_blocks};
pub use credential_id::CredentialId;
pub use descriptor::{Descriptor, FragmentKey, MAX_WIDTH, MIN_WIDTH, PARITY_COUNT, Receipt};
pub use extent::{Extent, ExtentKind, Version, VersionRange};
pub use feature_version::{FeatureVersion, decode_stored, since_v2, since_v3, since_v4, since_v5};
pub use identifiers::*;
pub use payload_ranges::{MAX_RANGE_COUNT, PayloadRange, PayloadRanges};

/// Number of members of a placement group, and of copies of every saved byte.
pub const REPLICA_COUNT: usize = 3;

/// Upper limit of the placement groups of a cluster. Every group index is below it.
pub const MAX_GROUP_COUNT: u32 = 65_536;

/// Unit of write atomicity and of checksums. Blocks are aligned to file offsets.
pub const BLOCK_SIZE_BYTES: u64 = 64 * 1024;

/// Upper limit of the data in one extent, one write request and one read request.
pub const MAX_EXTENT_BYTES: u64 = 4 * 1024 * 1024;

/// Upper limit of a file's size, and of every extent's end offset.
pub const MAX_FILE_SIZE_BYTES: u64 = i64::MAX as u64;
