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
mod compaction;
mod directory;
mod discovery;
mod error;
mod evacuation;
mod extent;
mod failure;
mod fragment;
mod fragment_access;
mod frame;
mod gathering;
mod group;
mod index;
mod journal;
mod label;
mod lane;
mod log;
mod membership;
mod mirrors;
mod options;
mod pipeline;
mod record;
mod recovery;
mod replay;
mod roster;
#[cfg(test)]
mod schema_tests;
mod segment;
mod snapshot;
mod stall;
mod store;
mod view;
mod watermark;

pub use allocator::Usage;
pub use directory::{DirectoryState, DiskOpener};
pub use error::StoreError;
pub use extent::{ExtentContent, NewExtent, PayloadLocation, StoredExtent};
pub use fragment_access::{FragmentError, FragmentInfo, InventoryMark, WrittenFragment};
pub use group::{GroupGuard, GroupMetadata};
pub use log::{DirectoryStatistics, LogPosition};
pub use membership::DirectoryStatus;
pub use options::StoreOptions;
pub use record::Operation;
pub use stall::{Stall, StallDetector};
pub use store::{IndexDisk, Store};
