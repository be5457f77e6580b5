//! Benchmarks that write and read checkpoints, through mounts or the client library, and verify every byte.
//!
//! A [`Phase`] runs one [`Operation`] on a [`Checkpoint`] in worker processes, which start together. The workers are
//! the `epochfs` binary, whose hidden command `bench worker` calls [`run_worker`].

mod calls;
mod checkpoint;
pub mod cycle;
mod data;
mod fields;
mod file_system;
mod metadata;
mod phase;
mod rank;
mod report;
mod slabs;
mod worker;

pub use calls::{Call, CallLog, CallTimes};
pub use checkpoint::{Checkpoint, Pattern, Placement};
pub use file_system::{FileSystem, connect_client};
pub use metadata::{CreateSteps, MetadataBenchmark, MetadataPhase, MetadataReport, MetadataWorkload};
pub use phase::{Phase, Runner, Target};
pub use rank::Operation;
pub use report::{Percentiles, PhaseReport};
pub use worker::run_worker;
