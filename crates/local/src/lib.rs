//! A cluster on one machine. Every node is a detached process of the production binary.
//!
//! | Path in the cluster's directory | Contents |
//! |---|---|
//! | `admin.toml`, `client.toml`, `NAME.toml`, `authority.pem` | The same files as `epochfs init` creates |
//! | `local.json` | The nodes and their settings |
//! | `data/NAME/` | A server's data |
//! | `mount-N/` | A mount point |
//! | `logs/NAME.log`, `run/NAME.json` | A node's log, and the identity of its process |

mod cluster;
mod manifest;
mod mount_table;
mod process;
mod provision;
mod readiness;

pub use cluster::{LocalCluster, NodeListing};
pub use manifest::{LocalRole, LocalSettings};
pub use mount_table::{MountEntry, detach_mount, find_mount};
pub use process::NodeProcess;
pub use provision::ClusterSize;
pub use rustix::process::Signal;
