//! The load that the jobs and users of a mount cause.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Upper limit of the entries of one client's report.
pub const MAX_JOB_LOAD_COUNT: usize = 32;
/// Upper limit of the length of a job's or user's name. A mount cuts longer ones.
pub const MAX_LOAD_NAME_BYTES: usize = 128;
/// The name of a job or user that could not be determined.
pub const UNKNOWN_LOAD_NAME: &str = "(unknown)";
/// The name of the sum of the entries that exceed a limit.
pub const OTHER_LOAD_NAME: &str = "(other)";

/// Counts of requests and bytes, or their rates per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Requests of the kernel to the mount.
    pub operations: u64,
    /// Bytes that reads have returned.
    pub read_bytes: u64,
    /// Bytes that writes have passed.
    pub written_bytes: u64,
}

impl Load {
    /// Returns the key by which loads are ranked. An operation counts like 4 KiB.
    pub fn get_weight(&self) -> u64 {
        self.operations.saturating_mul(4096).saturating_add(self.read_bytes).saturating_add(self.written_bytes)
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.operations = self.operations.saturating_add(other.operations);
        self.read_bytes = self.read_bytes.saturating_add(other.read_bytes);
        self.written_bytes = self.written_bytes.saturating_add(other.written_bytes);
    }
}

/// The processes of one user in one job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoadSource {
    /// The value of the job variable. Users choose it.
    pub job: String,
    /// The user's name, or else the user's ID.
    pub user: String,
}

impl LoadSource {
    /// Returns the source whose job and user are both `name`.
    pub fn from_name(name: &str) -> Self {
        Self { job: name.to_owned(), user: name.to_owned() }
    }
}

/// The rates per second of a client's sources in the last 2 s. It has at most [`MAX_JOB_LOAD_COUNT`] entries.
pub type LoadReport = Vec<(LoadSource, Load)>;
