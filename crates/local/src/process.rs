//! Handles of node processes, which cannot refer to another process that has reused the PID.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::{Process, StatFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::{Deserialize, Serialize};

use crate::manifest::write_json_atomically;

/// Limit on the time from SIGKILL until the kernel has released a process's files.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Identifies one process among all that this machine has ever run.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct ProcessIdentity {
    pid: i32,
    start_time_ticks: u64,
    boot_id: String,
    /// Device and inode of the directory of the record, so that a copy of a cluster does not own the original's nodes.
    directory_id: (u64, u64),
}

impl ProcessIdentity {
    fn read(pid: i32, record_path: &Path) -> Result<Self> {
        let directory = rustix::fs::stat(record_path.parent().unwrap_or(record_path))?;
        Ok(Self {
            pid,
            start_time_ticks: Process::new(pid)?.stat()?.starttime,
            boot_id: procfs::sys::kernel::random::boot_id()?,
            directory_id: (directory.st_dev, directory.st_ino),
        })
    }
}

/// A running node.
#[derive(Debug)]
pub struct NodeProcess {
    pid: i32,
    pidfd: OwnedFd,
}

impl NodeProcess {
    /// Records the identity of `pid`, which is this process or a child that has not been reaped, at `record_path`.
    pub fn write_record(pid: u32, record_path: &Path) -> Result<()> {
        write_json_atomically(record_path, &ProcessIdentity::read(pid as i32, record_path)?)
    }

    /// Returns the process that `record_path` names, if it is still running.
    pub(crate) fn find_by_record(record_path: &Path) -> Result<Option<Self>> {
        if !record_path.exists() {
            return Ok(None);
        }
        let identity: ProcessIdentity = serde_json::from_slice(&std::fs::read(record_path)?)
            .with_context(|| format!("invalid process record {}", record_path.display()))?;
        let pidfd = match Pid::from_raw(identity.pid.max(0)).map(|pid| pidfd_open(pid, PidfdFlags::empty())) {
            Some(Ok(pidfd)) => pidfd,
            // The last two mean that a thread of another process has the number.
            None | Some(Err(Errno::SRCH | Errno::INVAL | Errno::NOENT)) => return Ok(None),
            Some(Err(error)) => {
                return Err(error).context("pidfd_open failed; `epochfs local` needs Linux 5.3 or later");
            }
        };
        // The descriptor was opened first, so an equal identity proves that it refers to the node.
        if ProcessIdentity::read(identity.pid, record_path).ok().as_ref() != Some(&identity) {
            return Ok(None);
        }
        let process = Self { pid: identity.pid, pidfd };
        let timeout = if process.is_exiting() { EXIT_TIMEOUT } else { Duration::ZERO };
        Ok((!process.wait_for_exit(timeout)?).then_some(process))
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> i32 {
        self.pid
    }

    /// Sends `signal`. It has no effect if the process has ended.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot send a signal to process {}", self.pid)),
        }
    }

    /// Sends SIGKILL, and waits until the process has ended.
    pub fn kill_and_wait(&self) -> Result<()> {
        self.send_signal(Signal::KILL)?;
        ensure!(self.wait_for_exit(EXIT_TIMEOUT)?, "process {} still runs {EXIT_TIMEOUT:?} after SIGKILL", self.pid);
        Ok(())
    }

    /// Returns whether all threads of the process ended within `timeout`.
    pub fn wait_for_exit(&self, timeout: Duration) -> Result<bool> {
        let timeout = Timespec::try_from(timeout)?;
        let poll_once = || poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&timeout));
        Ok(rustix::io::retry_on_intr(poll_once)? > 0)
    }

    /// Returns whether the process was killed, although it may still hold its port and its directory.
    fn is_exiting(&self) -> bool {
        let read_state = || -> procfs::ProcResult<bool> {
            let process = Process::new(self.pid)?;
            let is_kill_pending = process.status()?.shdpnd & (1 << (Signal::KILL.as_raw() - 1)) != 0;
            Ok(is_kill_pending || process.stat()?.flags & StatFlags::PF_EXITING.bits() != 0)
        };
        read_state().unwrap_or(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_matches_only_the_same_running_process() {
        let directory = tempfile::tempdir().unwrap();
        let record_path = directory.path().join("node.json");
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        let mut identity = ProcessIdentity::read(child.id() as i32, &record_path).unwrap();
        identity.start_time_ticks -= 1;
        write_json_atomically(&record_path, &identity).unwrap();
        assert!(NodeProcess::find_by_record(&record_path).unwrap().is_none(), "an earlier process had the PID");

        NodeProcess::write_record(child.id(), &record_path).unwrap();
        NodeProcess::find_by_record(&record_path).unwrap().unwrap().send_signal(Signal::KILL).unwrap();
        assert!(NodeProcess::find_by_record(&record_path).unwrap().is_none(), "the process was killed and not reaped");
        child.wait().unwrap();
        assert!(NodeProcess::find_by_record(&record_path).unwrap().is_none());
    }
}
