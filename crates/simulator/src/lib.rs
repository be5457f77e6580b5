//! Deterministic simulation of a whole cluster under faults.
//!
//! The production code of clients, storage servers and both services runs on one thread, with a virtual clock, a
//! simulated network and simulated disks. One seed determines everything, so a failure replays exactly.

pub mod world;

mod campaign;
mod cluster;
mod copies;
mod disk_survey;
mod faults;
mod history;
mod kernel;
mod node;
mod observer;
mod operator;
mod reports;
mod scenarios;
mod settings;
mod simulation;
mod stored_data;
mod workloads;

pub use campaign::{Campaign, PathCounts, SAFEGUARDS, Summary};
pub use scenarios::{SCENARIOS, Scenario, find_scenario};
pub use simulation::run_scenario;
