//! Relays `FUSE_INIT` to fuser through a socket, and sets the request limits in its reply.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use fuser::{Config, Filesystem, Session};

use crate::request_limit::RequestLimit;

/// The kernel refuses to read a request into fewer than 8 KiB (`FUSE_MIN_READ_BUFFER`).
const BUFFER_BYTES: usize = 16 * 1024;
/// The offsets of two fields of `fuse_init_out`, which follows a `fuse_out_header` of 16 bytes.
const MAX_WRITE_OFFSET: usize = 16 + 20;
const MAX_PAGES_OFFSET: usize = 16 + 28;

/// Returns a session that serves `device`, whose first request has not been read.
pub fn run_handshake<F: Filesystem>(
    device: &OwnedFd,
    file_system: F,
    config: Config,
    limit: RequestLimit,
) -> io::Result<Session<F>> {
    let (relay, session_socket) = UnixDatagram::pair()?;
    let mut message = vec![0; BUFFER_BYTES];
    let request_length = rustix::io::retry_on_intr(|| rustix::io::read(device, &mut message[..]))?;
    relay.send(&message[..request_length])?;
    let session = Session::from_fd(file_system, session_socket.into(), config.acl, config)?;

    let reply_length = relay.recv(&mut message)?;
    message[MAX_WRITE_OFFSET..][..4].copy_from_slice(&(limit.max_bytes as u32).to_ne_bytes());
    message[MAX_PAGES_OFFSET..][..2].copy_from_slice(&(limit.page_count as u16).to_ne_bytes());
    rustix::io::write(device, &message[..reply_length])?;
    replace_descriptor(session.as_fd(), device)?;
    Ok(session)
}

/// Makes `target` refer to the open file of `source`. The safe wrappers of `dup3` need the owner of `target`.
#[allow(unsafe_code)]
fn replace_descriptor(target: BorrowedFd<'_>, source: &OwnedFd) -> io::Result<()> {
    // SAFETY: both descriptors are open, and `target` stays open for its owner, which is not using it.
    match unsafe { libc::dup3(source.as_raw_fd(), target.as_raw_fd(), libc::O_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
