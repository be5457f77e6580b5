//! Passes a running mount from its process, the *predecessor*, to a *successor*. See
//! `docs/operators/mount-replacement.md`.
//!
//! The successor is an ordinary client with its own session, and opens the same files. Only the kernel's state is sent.
//!
//! ```text
//! predecessor                                    successor
//! version, descriptors, Offer  --------------->  connects to the cluster
//!                              <---------------  Introduction
//! UpdateInodes, repeatedly     --------------->  fills its tables of the kernel's inodes
//! Prepare                      --------------->  opens the files
//!                              <---------------  PREPARED
//! pauses; if that fails, continues at UpdateInodes
//! TakeOver                     --------------->  opens the remaining files, copies their locks
//!                              <---------------  COMMITTED
//!                                                ends the watchdog, has the kernel resend the held requests
//! exits                        <---------------  closes the socket
//! ```
//!
//! Invariant: the successor owns the connection exactly if its write of `COMMITTED` has succeeded. The predecessor shuts
//! its socket down before it decides that this has not happened, so both agree, whatever their delays.

mod channel;
pub(crate) mod encodings;
mod inode_tables;
mod own_files;
mod pause;
mod predecessor;
mod reader_pause;
mod snapshot;
mod successor;
mod tracked_table;

use std::ffi::OsString;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_types::SessionId;
use serde::{Deserialize, Serialize};

use self::inode_tables::InodeChanges;
pub(crate) use self::predecessor::HandoverService;
pub(crate) use self::reader_pause::ReaderPause;
use self::snapshot::MountSnapshot;
pub use self::successor::Predecessor;
pub(crate) use self::tracked_table::{TableChanges, TrackedTable};
use crate::connection::Handshake;

/// Upper limit of the pause that a successor can ask for. It leaves half of a session's lease.
pub const MAX_PAUSE_LIMIT: Duration = Duration::from_secs(10);

// The successor's signals. Each is one byte, so its write is atomic.
const PREPARED: u8 = 1;
const COMMITTED: u8 = 2;

/// The reason why the mount cannot be handed over now, as a clause.
pub(crate) type Obstacle = String;

/// The reason why a replacement has failed.
#[derive(Debug, thiserror::Error)]
pub enum HandoverError {
    /// One side has found a reason against it.
    #[error("{0}")]
    Refused(String),
    /// The socket or another system call has failed.
    #[error("the exchange with the running mount has failed: {0}")]
    Io(#[from] io::Error),
    /// A request of the successor has failed.
    #[error("a request to the cluster has failed: {0}")]
    Client(#[from] epochfs_client::Error),
}

/// How a mount was started. A successor uses the same settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountOrigin {
    /// The command line of `epochfs mount`.
    pub arguments: Vec<OsString>,
    /// The absolute path of the configuration file.
    pub config_path: OsString,
    /// The certificate of the cluster's authority.
    pub authority: String,
}

#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    origin: MountOrigin,
    mount_point: OsString,
    handshake: Handshake,
    namespace_ids: Vec<u64>,
    process_id: u32,
    watchdog_group_id: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Introduction {
    session_id: SessionId,
    max_pause: Duration,
}

/// An open file description.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FileReference {
    pub handle: fuser::FileHandle,
    pub inode_id: InodeId,
    pub is_writable: bool,
}

#[derive(Serialize, Deserialize)]
enum Instruction {
    Prepare(Vec<FileReference>),
    TakeOver(Box<MountSnapshot>),
    Refuse(Obstacle),
    UpdateInodes(InodeChanges),
}

/// Returns the namespaces in which the paths, threads and users of the kernel's requests have their meaning.
fn read_namespace_ids() -> Vec<u64> {
    let read_id = |name| std::fs::metadata(format!("/proc/self/ns/{name}")).map_or(0, |metadata| metadata.ino());
    ["mnt", "pid", "user"].map(read_id).to_vec()
}

/// Returns whether `thread_id` belongs to this process.
#[allow(unsafe_code)]
pub(crate) fn is_thread_of_this_process(thread_id: u32) -> bool {
    // SAFETY: the call has no pointer argument, and the signal 0 has no effect.
    thread_id != 0 && unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread_id, 0) } == 0
}

#[cfg(test)]
mod tests {
    use epochfs_schema::Schema;
    use epochfs_types::FeatureVersion;

    use super::*;

    #[test]
    fn messages_of_version_4_are_unchanged() {
        Schema::new(FeatureVersion::V4)
            .add_type::<Offer>("offer")
            .add_type::<Introduction>("introduction")
            .add_type::<Instruction>("instruction")
            .assert_compatible("fixtures/handover-4.schema");
    }
}
