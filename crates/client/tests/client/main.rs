//! Tests of the client library against a cluster in the same process.

mod cancellation;
mod cluster;
mod coding;
mod conditional_writes;
mod data;
mod invalidations;
mod lease_guards;
mod locks;
mod losses;
mod metadata_space;
mod paths;
mod progress;
mod sessions;
mod sharing;
