//! The log-structured, checksummed extent store of one storage server. `docs/developers/store.md` describes the format.
//!
//! Payloads are appended to *segments*, which hold nothing else. Every change of the index is a record in the
//! *journal*, and a *snapshot* of the index replaces the journal's older part.
//!
//! Invariants:
//! - A record enters the journal only after its payloads, and those of all earlier records, are synced.
//! - A segment is reused only after the record that freed it is synced.
//! - Replaying the journal over the snapshot reproduces the index exactly, including what was reclaimed.

mod allocator;
mod busy_clock;
mod compaction;
mod directories;
mod error;
mod format;
mod fragment_access;
mod index;
mod log;
mod options;
#[cfg(test)]
mod schema_tests;
mod store;

pub use allocator::Usage;
pub use directories::directory::{DirectoryState, DiskOpener};
pub use directories::inspection::{InspectedDirectory, inspect_directories, inspect_disks};
pub use directories::membership::DirectoryStatus;
pub use directories::stall::{Stall, StallDetector};
pub use error::StoreError;
pub use format::forwarding::StoreLocation;
pub use format::record::Operation;
pub use fragment_access::{FragmentError, FragmentInfo, InventoryMark, WrittenFragment};
pub use index::group::{GroupGuard, GroupMetadata};
pub use index::stored_extent::{ExtentContent, NewExtent, PayloadLocation, StoredExtent};
pub use log::tail::{DirectoryStatistics, LogPosition};
pub use options::StoreOptions;
pub use store::{IndexDisk, Store};
