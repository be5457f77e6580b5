//! Attaches the file system to its mount point, and opens the FUSE session on that connection.
//!
//! fuser can mount by itself, but then derives `max_pages` from `max_write`. See `journal/design/request-boundaries.md`.

mod block_mount;
mod handshake;

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Filesystem, Session};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{getgid, getuid};

use self::block_mount::mount_loop_device;
pub use self::block_mount::pin_mount_namespace;
pub use self::handshake::{Handshake, repeat_handshake};
use crate::MountOptions;
use crate::path_descriptors::PathDescriptors;
use crate::request_limit::RequestLimit;

const HELPER_PROGRAM: &str = "fusermount3";

/// An attached file system. Dropping it detaches the file system.
pub struct Connection {
    paths: PathDescriptors,
    device: OwnedFd,
    is_detached: AtomicBool,
    _namespace: Option<File>,
}

impl Connection {
    /// Attaches a new file system at the canonical path `mount_point`. Its calls wait for [`Self::open_session`].
    pub fn attach(mount_point: &Path, options: &MountOptions, limit: RequestLimit) -> io::Result<Self> {
        let mut kernel_options = format!("default_permissions,max_read={}", limit.max_bytes);
        kernel_options.extend(options.allow_other.then_some(",allow_other"));
        kernel_options.extend(options.security_context.as_ref().map(|context| format!(",context={context}")));
        let namespace = pin_mount_namespace().ok();
        let may_use_loop = options.use_loop_device && namespace.is_some();
        let device = match mount_directly(mount_point, options, &kernel_options, may_use_loop) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::PERM) => {
                mount_through_helper(mount_point, options, &kernel_options)
            }
            result => result,
        }?;
        Ok(Self::new(mount_point, device, namespace))
    }

    /// Takes the responsibility for a file system that another process has attached.
    pub fn adopt(mount_point: &Path, device: OwnedFd) -> Self {
        Self::new(mount_point, device, pin_mount_namespace().ok())
    }

    fn new(mount_point: &Path, device: OwnedFd, namespace: Option<File>) -> Self {
        let paths = PathDescriptors::new(mount_point.to_owned());
        if let Err(error) = paths.identify_mount() {
            tracing::warn!(%error, "cannot identify the mount, so it will stay attached when this process ends");
        }
        Self { paths, device, is_detached: AtomicBool::new(false), _namespace: namespace }
    }

    /// Answers the kernel's `FUSE_INIT` with the settings of `file_system`, and with `limit`.
    pub fn open_session<F: Filesystem>(
        &self,
        file_system: F,
        options: &MountOptions,
        limit: RequestLimit,
    ) -> io::Result<(Session<F>, Handshake)> {
        handshake::run_handshake(&self.device, file_system, options, limit)
    }

    /// Detaches the file system, even if it is in use. It leaves any other mount that has taken its path.
    pub fn detach(&self) -> io::Result<()> {
        self.unmount(UnmountFlags::DETACH)
    }

    /// Like [`Self::detach`], once no thread serves the connection. The kernel would otherwise wait for a last reply.
    pub fn abort(&self) -> io::Result<()> {
        self.unmount(UnmountFlags::DETACH | UnmountFlags::FORCE)
    }

    fn unmount(&self, flags: UnmountFlags) -> io::Result<()> {
        let mut descriptors = [PollFd::new(&self.device, PollFlags::empty())];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
        if descriptors[0].revents().contains(PollFlags::ERR) || self.is_detached.swap(true, Ordering::SeqCst) {
            return Ok(());
        }
        // The live connection keeps its device number from being reused.
        if self.paths.open_root().is_none() {
            return Ok(());
        }
        let mount_point = self.paths.get_mount_point();
        match rustix::mount::unmount(mount_point, flags) {
            Err(Errno::PERM) => {
                check_helper(Command::new(HELPER_PROGRAM).args(["-u", "-z", "--"]).arg(mount_point).output())
            }
            result => Ok(result?),
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Err(error) = self.abort() {
            tracing::warn!(%error, mount_point = %self.paths.get_mount_point().display(), "cannot detach the mount");
        }
    }
}

/// Returns the flags of the mount, each with its name for the helper.
fn list_flags(options: &MountOptions) -> Vec<(MountFlags, &'static str)> {
    let mut flags = vec![(MountFlags::NOSUID, "nosuid"), (MountFlags::NODEV, "nodev")];
    flags.extend(options.read_only.then_some((MountFlags::RDONLY, "ro")));
    flags.extend(options.no_atime.then_some((MountFlags::NOATIME, "noatime")));
    flags.extend(options.no_exec.then_some((MountFlags::NOEXEC, "noexec")));
    flags
}

fn mount_directly(
    mount_point: &Path,
    options: &MountOptions,
    kernel_options: &str,
    may_use_loop: bool,
) -> io::Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let (descriptor, user_id, group_id) = (device.as_raw_fd(), getuid().as_raw(), getgid().as_raw());
    let data = format!("fd={descriptor},rootmode=40000,user_id={user_id},group_id={group_id},{kernel_options}");
    let flags = list_flags(options).into_iter().map(|(flag, _)| flag).collect();
    let data = std::ffi::CString::new(data)?;
    if may_use_loop {
        match mount_loop_device(&options.source_name, mount_point, flags, &data) {
            Ok(()) => return Ok(device.into()),
            Err(error) => tracing::info!(%error, "no loop device: up to Linux 7.3, syncfs and sync save no open file"),
        }
    }
    rustix::mount::mount(&options.source_name, mount_point, "fuse.epochfs", flags, &*data)?;
    Ok(device.into())
}

/// The setuid helper opens the device, mounts it, and passes it to the socket that `_FUSE_COMMFD` names.
fn mount_through_helper(mount_point: &Path, options: &MountOptions, kernel_options: &str) -> io::Result<OwnedFd> {
    let source_name = options.source_name.replace('\\', r"\\").replace(',', r"\,");
    let flag_names = Vec::from_iter(list_flags(options).into_iter().map(|(_, name)| name)).join(",");
    let option_list = format!("fsname={source_name},subtype=epochfs,{flag_names},{kernel_options}");
    let (socket, helper_socket) = UnixStream::pair()?;
    let mut command = Command::new(HELPER_PROGRAM);
    command.args(["-o", &option_list, "--"]).arg(mount_point).env("_FUSE_COMMFD", "0");
    check_helper(command.stdin(OwnedFd::from(helper_socket)).output())?;

    let mut storage = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut messages = RecvAncillaryBuffer::new(&mut storage);
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut messages, RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT)?;
    let device = messages.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    device.ok_or_else(|| io::Error::other(format!("{HELPER_PROGRAM} has passed no descriptor")))
}

fn check_helper(result: io::Result<Output>) -> io::Result<()> {
    let output =
        result.map_err(|error| io::Error::new(error.kind(), format!("cannot run {HELPER_PROGRAM}: {error}")))?;
    match output.status.success() {
        true => Ok(()),
        false => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned())),
    }
}
