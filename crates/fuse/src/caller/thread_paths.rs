//! The paths of a thread's files in `/proc`, which can belong to another PID namespace than the mount.
//!
//! Invariant: a path never belongs to another thread that has the same ID in the namespace of `/proc`.

use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::OnceLock;

use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// Marks an ID of the namespace of `/proc`. Thread IDs are below 2^22.
const PROCFS_ID_FLAG: u32 = 1 << 31;
/// It exists since Linux 6.9. Without it, only a process's first thread can be opened.
const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL as u32);

/// Returns the path of `file_name` for `thread_id` of the mount's PID namespace, or `None` if `/proc` has no ID for it.
pub fn find_thread_path(thread_id: u32, file_name: &str) -> Option<PathBuf> {
    let procfs_id = find_procfs_id(thread_id)?;
    Some(format!("/proc/{procfs_id}/{file_name}").into())
}

/// Like [`find_thread_path`], for a file whose counters must exclude the process's other threads.
pub fn find_task_path(thread_id: u32, file_name: &str) -> Option<PathBuf> {
    let procfs_id = find_procfs_id(thread_id)?;
    Some(format!("/proc/{procfs_id}/task/{procfs_id}/{file_name}").into())
}

/// Returns an ID of the calling thread that only this module's functions accept. It works without `PIDFD_THREAD`.
pub fn get_procfs_thread_id() -> u32 {
    let read_id = || std::fs::read_link("/proc/thread-self").ok()?.file_name()?.to_str()?.parse::<u32>().ok();
    read_id().map_or_else(|| nix::unistd::gettid().as_raw() as u32, |procfs_id| procfs_id | PROCFS_ID_FLAG)
}

fn find_procfs_id(thread_id: u32) -> Option<u32> {
    if thread_id & PROCFS_ID_FLAG != 0 || has_own_procfs()? {
        return Some(thread_id & !PROCFS_ID_FLAG);
    }
    let pid = Pid::from_raw(thread_id as i32)?;
    let descriptor = pidfd_open(pid, PIDFD_THREAD).or_else(|_| pidfd_open(pid, PidfdFlags::empty())).ok()?;
    let text = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd())).ok()?;
    find_field(&text, "Pid:")?.parse().ok()
}

/// Returns whether `/proc` belongs to the mount's PID namespace, or `None` if it does not show the mount.
fn has_own_procfs() -> Option<bool> {
    static RESULT: OnceLock<bool> = OnceLock::new();
    RESULT.get().copied().or_else(|| {
        let status = std::fs::read("/proc/self/status").ok()?;
        // The field has one ID for each namespace from that of `/proc` down to the mount's.
        let is_own = find_field(&String::from_utf8_lossy(&status), "NSpid:").is_none_or(|ids| !ids.contains('\t'));
        Some(*RESULT.get_or_init(|| is_own))
    })
}

fn find_field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
