//! The benchmark of a forecast cycle, with a membership change or a failure in mid-checkpoint.
//!
//! The pool is first filled with long-lived data. In each interval, all ranks write a checkpoint while the one before
//! the previous one is deleted; other clients verify it; and skewed analysis reads run until the interval ends.
//! In each round, each [`Event`] follows a few quiet intervals, and lasts for as many intervals as it takes.
//!
//! The clients live in worker processes for the whole run, on any machines, and connect to the controller over TCP.

mod driver;
mod events;
mod monitor;
mod node_control;
mod probe;
mod report;
mod worker;
mod worker_pool;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use epochfs_admin::AdminClient;
use serde::Serialize;

pub use driver::run_cycle;
pub use events::Event;
pub use node_control::NodeControl;
pub use report::{CycleReport, EventRecord, IntervalRecord, Summary};
pub use worker::{WorkerClients, run_cycle_worker};

use crate::{Pattern, Placement};

/// The workload. Its fields have the meanings of the options of `epochfs bench cycle`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct CycleSettings {
    pub checkpoint_bytes: u64,
    pub pattern: Pattern,
    pub placement: Placement,
    pub ranks_per_client: u32,
    pub record_bytes: u64,
    pub fill_count: usize,
    pub interval: Duration,
    pub min_interval: Duration,
    pub has_checkpoints: bool,
    pub reader_count: u32,
    pub read_bytes_per_second: u64,
    pub events: Vec<Event>,
    pub event_server: Option<String>,
    pub event_command: Option<String>,
    pub round_count: usize,
    pub quiet_interval_count: usize,
    pub always_asks_map_service: bool,
}

/// The system under test, and where its clients run.
pub struct Environment {
    /// The `epochfs` binary.
    pub executable: PathBuf,
    /// `None` for another file system than epochfs.
    pub admin: Option<AdminClient>,
    /// `None` if the nodes may not be killed.
    pub node_control: Option<NodeControl>,
    /// The controller's own client, which creates and deletes checkpoints and measures stalls.
    pub controller_client: WorkerClients,
    /// The workers that the controller starts.
    pub local_workers: Vec<WorkerClients>,
    /// Number of workers that are started separately.
    pub remote_worker_count: usize,
    /// Address at which the controller accepts workers.
    pub listen_address: SocketAddr,
}
