//! Queries of the kernel's mount table. They never access a mount, so a stopped or dead one cannot block them.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;

const FILE_SYSTEM_TYPES: [&str; 2] = ["fuse.epochfs", "fuseblk.epochfs"];

/// An epochfs mount.
#[derive(Clone, Debug)]
pub struct MountEntry {
    /// The canonical mount point.
    pub mount_point: PathBuf,
    /// The directory of the file system that is mounted there: `/`, except in a bind mount.
    pub root: PathBuf,
    /// The configuration file with which it was mounted.
    pub source: PathBuf,
}

fn list_mounts() -> Result<Vec<MountEntry>> {
    let mounts =
        Process::myself()?.mountinfo()?.into_iter().filter(|mount| FILE_SYSTEM_TYPES.contains(&&*mount.fs_type));
    let entries = mounts.map(|mount| MountEntry {
        mount_point: unescape_path(&mount.mount_point.to_string_lossy()),
        root: unescape_path(&mount.root),
        source: unescape_path(&mount.mount_source.unwrap_or_default()),
    });
    Ok(entries.collect())
}

/// Reverses the four escapes of `/proc/self/mountinfo`.
fn unescape_path(path: &str) -> PathBuf {
    path.replace("\\040", " ").replace("\\011", "\t").replace("\\012", "\n").replace("\\134", "\\").into()
}

/// Returns whether epochfs is mounted at the canonical path `mount_point`.
pub(crate) fn is_mounted(mount_point: &Path) -> Result<bool> {
    Ok(list_mounts()?.iter().any(|mount| mount.mount_point == mount_point))
}

/// Returns the epochfs mount that contains the canonical `path`.
pub fn find_mount(path: &Path) -> Result<Option<MountEntry>> {
    let mounts = list_mounts()?.into_iter().filter(|mount| path.starts_with(&mount.mount_point));
    Ok(mounts.max_by_key(|mount| mount.mount_point.as_os_str().len()))
}

/// Removes the epochfs mount at the canonical path `mount_point`, if there is one, even if it has open files.
pub fn detach_mount(mount_point: &Path) -> Result<()> {
    if !is_mounted(mount_point)? {
        return Ok(());
    }
    if rustix::process::geteuid().is_root() {
        let flags = rustix::mount::UnmountFlags::DETACH | rustix::mount::UnmountFlags::NOFOLLOW;
        let result = rustix::mount::unmount(mount_point, flags);
        // The mount's own process can remove it first.
        return result.or_else(|error| match is_mounted(mount_point)? {
            true => Err(error).with_context(|| format!("cannot unmount {}", mount_point.display())),
            false => Ok(()),
        });
    }
    let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mount_point).output();
    let output = output.context("cannot run fusermount3; install the package fuse3")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success() || !is_mounted(mount_point)?,
        "cannot unmount {}: {}",
        mount_point.display(),
        message.trim()
    );
    Ok(())
}
