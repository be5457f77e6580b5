//! Relays `FUSE_INIT` to fuser through a socket, and sets the request limits in its reply.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use fuser::{Config, Filesystem, Session, SessionACL};
use serde::{Deserialize, Serialize};

use crate::MountOptions;
use crate::request_limit::RequestLimit;

/// The kernel refuses to read a request into fewer than 8 KiB (`FUSE_MIN_READ_BUFFER`).
const BUFFER_BYTES: usize = 16 * 1024;
/// The offsets of two fields of `fuse_init_out`, which follows a `fuse_out_header` of 16 bytes.
const MAX_WRITE_OFFSET: usize = 16 + 20;
const MAX_PAGES_OFFSET: usize = 16 + 28;

/// The messages with which a connection has started.
#[derive(Clone, Serialize, Deserialize)]
pub struct Handshake {
    pub request: Vec<u8>,
    reply: Vec<u8>,
    pub limit: RequestLimit,
}

/// Returns a session that serves `device`, whose first request has not been read.
pub fn run_handshake<F: Filesystem>(
    device: &OwnedFd,
    file_system: F,
    options: &MountOptions,
    limit: RequestLimit,
) -> io::Result<(Session<F>, Handshake)> {
    let mut request = vec![0; BUFFER_BYTES];
    let request_length = rustix::io::retry_on_intr(|| rustix::io::read(device, &mut request[..]))?;
    request.truncate(request_length);
    let (session, reply) = create_session(device, file_system, options, &request, limit)?;
    rustix::io::write(device, &reply)?;
    Ok((session, Handshake { request, reply, limit }))
}

/// Returns a session that serves `device`, on which another process has run `handshake`. The kernel is not involved.
pub fn repeat_handshake<F: Filesystem>(
    device: &OwnedFd,
    file_system: F,
    options: &MountOptions,
    handshake: &Handshake,
) -> io::Result<Session<F>> {
    let (session, reply) = create_session(device, file_system, options, &handshake.request, handshake.limit)?;
    if reply != handshake.reply {
        return Err(io::Error::other(
            "this release needs other settings of the kernel, which only a new mount can get",
        ));
    }
    Ok(session)
}

/// Returns a session for `device`, and its reply to `request`.
fn create_session<F: Filesystem>(
    device: &OwnedFd,
    file_system: F,
    options: &MountOptions,
    request: &[u8],
    limit: RequestLimit,
) -> io::Result<(Session<F>, Vec<u8>)> {
    let mut config = Config::default();
    config.mount_options = vec![fuser::MountOption::DefaultPermissions];
    config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(options.thread_count.max(1));
    config.clone_fd = true;
    let (relay, session_socket) = UnixDatagram::pair()?;
    relay.send(request)?;
    let session = Session::from_fd(file_system, session_socket.into(), config.acl, config)?;

    let mut reply = vec![0; BUFFER_BYTES];
    let reply_length = relay.recv(&mut reply)?;
    reply[MAX_WRITE_OFFSET..][..4].copy_from_slice(&(limit.max_bytes as u32).to_ne_bytes());
    reply[MAX_PAGES_OFFSET..][..2].copy_from_slice(&(limit.page_count as u16).to_ne_bytes());
    reply.truncate(reply_length);
    replace_descriptor(session.as_fd(), device)?;
    Ok((session, reply))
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
