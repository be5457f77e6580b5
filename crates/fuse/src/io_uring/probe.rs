//! Finds out whether the kernel advances the offset of an io_uring operation, by reading an unlisted file of the mount.

use std::fs::OpenOptions;
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use fuser::{FileAttr, FileHandle};
use io_uring::{IoUring, opcode, types};

use crate::call_barrier::build_alias_attributes;
use crate::kernel_file::build_probe_time;
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;

/// The metadata service never assigns this ID.
pub const PROBE_INODE_ID: InodeId = InodeId(u64::MAX - 1);
pub const PROBE_HANDLE: FileHandle = FileHandle(u64::MAX);
pub const PROBE_CONTENTS: &[u8] = b"p";
/// The path of the file needs the attributes of the root directory, which can wait for the cluster.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

/// For which descriptors an operation leaves its offset unchanged.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct OffsetDefects {
    pub with_direct_flag: bool,
    pub without_direct_flag: bool,
}

pub fn build_probe_attributes() -> KernelAttributes {
    let attributes = build_alias_attributes(PROBE_INODE_ID, PROBE_CONTENTS.len() as u64);
    KernelAttributes {
        attributes: FileAttr { perm: 0o444, atime: build_probe_time(), ..attributes },
        lifetime: Duration::from_secs(3600),
        acl_ids: None,
    }
}

/// Runs the probe, while the mount is serving requests. After [`PROBE_TIMEOUT`], it continues in the background.
pub fn run_probe(state: Arc<MountState>) {
    let (end_sender, end_receiver) = mpsc::channel::<()>();
    let result = std::thread::Builder::new().name("io-uring-probe".to_owned()).spawn(move || {
        let _end_sender = end_sender;
        state.probe_kernel_calls();
        match detect_defects(&state.inode_aliases.get_path(PROBE_INODE_ID)) {
            Ok(defects) => {
                tracing::debug!(?defects, "tested whether io_uring operations advance their offsets");
                state.io_uring.defects.get_or_init(|| defects);
            }
            Err(error) => tracing::info!(%error, "cannot test io_uring; assuming that it repeats at wrong offsets"),
        }
        state.io_uring.has_probe_ended.send_replace(true);
    });
    if result.is_ok() {
        end_receiver.recv_timeout(PROBE_TIMEOUT).ok();
    }
}

fn detect_defects(path: &Path) -> io::Result<OffsetDefects> {
    Ok(OffsetDefects {
        with_direct_flag: read_to_new_offset(path, libc::O_DIRECT)? == 0,
        without_direct_flag: read_to_new_offset(path, 0)? == 0,
    })
}

/// Reads `path` at the offset -1, and returns the descriptor's offset after that.
#[allow(unsafe_code)]
fn read_to_new_offset(path: &Path, open_flags: i32) -> io::Result<u64> {
    let mut ring = IoUring::new(1)?;
    let mut file = OpenOptions::new().read(true).custom_flags(open_flags).open(path)?;
    // The byte is never freed, because the read can outlive a failed wait.
    let buffer: &mut u8 = Box::leak(Box::default());
    let entry = opcode::Read::new(types::Fd(file.as_raw_fd()), buffer, 1).offset(u64::MAX).build();
    // SAFETY: `buffer` has one byte, which stays allocated and is not used otherwise.
    unsafe { ring.submission().push(&entry) }.map_err(io::Error::other)?;
    rustix::io::retry_on_intr(|| {
        ring.submit_and_wait(1)
            .map_err(|error| rustix::io::Errno::from_io_error(&error).unwrap_or(rustix::io::Errno::IO))
    })?;
    match ring.completion().next().map(|completion| completion.result()) {
        Some(1) => file.stream_position(),
        result => Err(io::Error::other(format!("the read has the result {result:?}; expected 1"))),
    }
}
