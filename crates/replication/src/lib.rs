//! The replication protocol of one placement group, without I/O.
//!
//! A [`Replica`] is one server's view of one group. Its methods decide, and return an [`Update`]; the caller logs the
//! update together with the extents that it concerns, and applies it with [`Replica::apply_update`]. Replaying the log
//! applies the same updates. `docs/developers/protocol.md` has the safety argument.
//!
//! Invariant: this crate uses no clock, random source or I/O.

mod activation;
mod coded;
mod coded_commit;
mod commit;
mod divergence;
mod history;
mod ordering;
mod read_confirmation;
mod reconfiguration;
mod replica;
mod sessions;
mod size_observations;
#[cfg(test)]
mod test_servers;
#[cfg(test)]
mod tests;
mod version_set;

pub use activation::TailTransfer;
pub use coded::{
    Assessment, CodedIndex, Conditions, ConversionReason, DueConversion, FilePolicy, FragmentHealth, InventoryAnswer,
    LiveDescriptors, RebuildRecord, Scan, is_conversion_promised, list_retained_holders,
};
pub use commit::{Commit, CommitStep, MemberProgress};
pub use history::Update;
pub use ordering::{Acceptance, Assignment};
pub use read_confirmation::{ConfirmationStep, ReadConfirmation, SelectionSummary};
pub use reconfiguration::select_coordinator;
pub use replica::{Phase, Replica};
pub use sessions::SessionState;
pub use size_observations::SizeObservations;
pub use version_set::VersionSet;
