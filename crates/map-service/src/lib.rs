//! The map service: a Raft group that holds the server list, the group table and the epoch.
//!
//! | Module | Job | I/O and clocks |
//! |---|---|---|
//! | `state` | The state, the commands with every safety rule, and the updates that the log carries | No |
//! | `detector` | The leader's verdicts about which servers are down, partitioned, stalled or slow | No |
//! | `space_monitor` | The leader's decisions to replace full servers and to change weights | No |
//! | `coded_reports` | Each group's newest report on its coded extents, and what follows from all of them | No |
//! | `offers`, `offered_revocations` | The evidence that the service has lost its state, and the storage servers' maps | No |
//! | `traffic` | The leader's bandwidth samples and migration rate | No |
//! | `status` | Health, diagnoses and `ok-to-stop` | No |
//! | `replica` | The state's tables, and its published views | Disk |
//! | `service`, `handlers`, `creation`, `identity`, `leader`, `progress`, `coding`, `committer`, `backup`, `supersession` | Requests, timers and Raft commands | Yes |

mod backup;
mod coded_reports;
mod coding;
mod committer;
mod copies;
mod creation;
mod credentials;
mod detector;
mod handlers;
mod identity;
mod leader;
mod metrics;
mod namespace;
mod offered_revocations;
mod offers;
mod pool_load;
mod progress;
mod replica;
#[cfg(test)]
mod schema_tests;
mod service;
mod space_monitor;
mod state;
mod status;
mod supersession;
mod text;
mod traffic;
mod witnesses;

pub use service::{Error, Options, run};
