//! Configuration files, and the directory in which `epochfs init` creates them.
//!
//! One TOML file configures one process. It includes the process's credentials, so it is the only file to copy to a
//! machine.

mod address;
mod cluster_directory;
mod connection;
mod data_directory;
mod plan;
mod schema;
mod template;

pub use address::Address;
pub use cluster_directory::{ADMIN_CONFIG_NAME, CLIENT_CONFIG_NAME, ClusterDirectory};
pub use data_directory::open_data_directory;
pub use plan::{HostArgument, plan_nodes};
pub use schema::*;
