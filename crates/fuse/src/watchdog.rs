//! Aborts the FUSE connection when the mount's process dies.
//!
//! The kernel does that itself only at the last close of `/dev/fuse`. A thread that waits for one of the mount's own
//! requests prevents that close, and cannot be killed. Notifications wait like that for a page that is being read, and
//! so can a copy from a caller's memory. Another process must therefore abort the connection.
//!
//! The shell first runs the [page guard](crate::page_guard), which aborts the connection too, after it has dropped the pages.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};

use crate::connection::pin_mount_namespace;

const CONTROL_DIRECTORY: &str = "/sys/fs/fuse/connections";

/// A shell that waits for the end of its standard input. Dropping this value aborts the connection too.
pub struct Watchdog {
    /// The process group of the shell and the page guard. `SIGKILL` ends both without an abort.
    pub group_id: u32,
    _stop_sender: mpsc::Sender<()>,
}

impl Watchdog {
    /// `guard_command` gets the numbers of `guard_descriptors` as its last arguments.
    pub fn start(
        connection_id: u32,
        guard_command: Vec<OsString>,
        guard_descriptors: [BorrowedFd; 2],
    ) -> io::Result<Self> {
        let guard_descriptors = guard_descriptors.map(|descriptor| descriptor.as_raw_fd());
        let ((stop_sender, stop_receiver), (result_sender, result_receiver)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().name("fuse-watchdog".to_owned()).spawn(move || {
            match start_shell(connection_id, guard_command, guard_descriptors) {
                Err(error) => drop(result_sender.send(Err(error))),
                Ok(mut shell) => {
                    result_sender.send(Ok(shell.id())).ok();
                    stop_receiver.recv().ok();
                    // It closes the standard input first.
                    shell.wait().ok();
                }
            }
        })?;
        result_receiver.recv().map_err(io::Error::other)?.map(|group_id| Self { group_id, _stop_sender: stop_sender })
    }
}

/// Gives the calling thread a descriptor table of its own, so that the shell's input ends with this thread, even if
/// other threads remain. The thread must be new, and must wake no task.
#[allow(unsafe_code)]
fn start_shell(connection_id: u32, guard_command: Vec<OsString>, guard_descriptors: [RawFd; 2]) -> io::Result<Child> {
    let [first, second] = guard_descriptors.map(|descriptor| descriptor as u32);
    let (low, high) = (first.min(second), first.max(second));
    for range in [high + 1..u32::MAX, low + 1..high, 3..low].into_iter().filter(|range| !range.is_empty()) {
        // glibc has a wrapper only from version 2.34.
        // SAFETY: the other threads keep their descriptor table, and this thread has used no descriptor.
        if unsafe { libc::syscall(libc::SYS_close_range, range.start, range.end - 1, libc::CLOSE_RANGE_UNSHARE) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    // SAFETY: these are this thread's own copies.
    let inherited_descriptors = guard_descriptors.map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) });
    let namespace = pin_mount_namespace().map(OwnedFd::from);
    for descriptor in inherited_descriptors.iter().chain(&namespace) {
        rustix::io::fcntl_setfd(descriptor, rustix::io::FdFlags::empty())?;
    }
    // A daemon's parent waits for the end of its output.
    let null_device = File::options().write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdout(&null_device)?;
    rustix::stdio::dup2_stderr(&null_device)?;
    // With its own process group, it survives a signal to the mount's group.
    Command::new("/bin/sh")
        .args(["-c", r#""$@"; read -r line; echo 1"#, "epochfs-watchdog"])
        .args(guard_command)
        .args(guard_descriptors.map(|descriptor| descriptor.to_string()))
        .stdin(Stdio::piped())
        .stdout(open_abort_file(connection_id)?)
        .current_dir("/")
        .process_group(0)
        .spawn()
}

/// Opens the file whose write aborts the connection. Containers lack `CONTROL_DIRECTORY`, so a privileged process uses
/// a mount of that file system that is attached nowhere.
fn open_abort_file(connection_id: u32) -> io::Result<OwnedFd> {
    let (path, flags) = (format!("{connection_id}/abort"), OFlags::WRONLY | OFlags::CLOEXEC);
    let Ok(context) = rustix::mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC) else {
        return Ok(rustix::fs::open(Path::new(CONTROL_DIRECTORY).join(path), flags, Mode::empty())?);
    };
    rustix::mount::fsconfig_create(&context)?;
    let directory = rustix::mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(rustix::fs::openat(directory, path, flags, Mode::empty())?)
}
