//! Finds out which directories share their free space. `st_dev` alone does not show that.
//!
//! Each btrfs subvolume has its own `st_dev`, but all share the file system's space. On XFS and ext4, `statfs` reports
//! the quota of a directory's project, if that has a limit.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use linux_raw_sys::btrfs::btrfs_ioctl_fs_info_args;
use linux_raw_sys::general::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, fsxattr};
use linux_raw_sys::ioctl::{BTRFS_IOC_FS_INFO, FS_IOC_FSGETXATTR};
use rustix::fs::{fstatfs, statfs};
use rustix::ioctl::{Getter, Opcode, Updater, ioctl};

/// What `statfs` and the inode say about one directory.
#[derive(Clone, Copy)]
struct Project {
    /// `None` if this user cannot open the directory.
    project_id: Option<u32>,
    block_count: u64,
}

/// Returns a number that is equal for directories that share their free space. `mount_point` contains `directory`.
pub(crate) fn identify_free_space(directory: &File, mount_point: &Path) -> io::Result<u64> {
    let statistics = fstatfs(directory)?;
    let quota_id = match statistics.f_type as u32 {
        BTRFS_SUPER_MAGIC => return read_btrfs_id(directory),
        XFS_SUPER_MAGIC | EXT4_SUPER_MAGIC => {
            let project = Project { project_id: Some(read_project_id(directory)?), block_count: statistics.f_blocks };
            let project_id = File::open(mount_point).and_then(|root| read_project_id(&root)).ok();
            select_quota_id(project, Project { project_id, block_count: statfs(mount_point)?.f_blocks })
        }
        _ => 0,
    };
    // The kernel's device numbers have 32 bits.
    Ok(u64::from(quota_id) << u32::BITS ^ directory.metadata()?.dev())
}

/// Returns the project whose quota limits `directory`, or 0. Reading the quota itself would need root.
///
/// A bind mount of a project's directory hides the file system's size, so that project counts as limited.
fn select_quota_id(directory: Project, mount_point: Project) -> u32 {
    let is_limited = directory.block_count != mount_point.block_count || directory.project_id == mount_point.project_id;
    directory.project_id.filter(|_| is_limited).unwrap_or(0)
}

fn read_project_id(directory: &File) -> io::Result<u32> {
    // SAFETY: This request fills a `struct fsxattr`.
    let attributes = unsafe { ioctl(directory, Getter::<{ FS_IOC_FSGETXATTR as Opcode }, fsxattr>::new()) }?;
    Ok(attributes.fsx_projid)
}

/// Returns a part of the file system's random UUID.
fn read_btrfs_id(directory: &File) -> io::Result<u64> {
    // SAFETY: The struct has only integers. The request reads its flags, and fills the rest.
    let arguments = unsafe {
        let mut arguments: btrfs_ioctl_fs_info_args = std::mem::zeroed();
        ioctl(directory, Updater::<{ BTRFS_IOC_FS_INFO as Opcode }, _>::new(&mut arguments))?;
        arguments
    };
    Ok(u128::from_ne_bytes(arguments.fsid) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_project_with_a_limit_has_its_own_space() {
        let create_project = |(project_id, block_count)| Project { project_id, block_count };
        for (directory, mount_point, expected_id) in [
            ((Some(0), 1000), (Some(0), 1000), 0),
            ((Some(7), 1000), (Some(0), 1000), 0),
            ((Some(7), 100), (Some(0), 1000), 7),
            ((Some(7), 100), (None, 1000), 7),
            ((Some(7), 100), (Some(7), 100), 7),
        ] {
            assert_eq!(select_quota_id(create_project(directory), create_project(mount_point)), expected_id);
        }
    }
}
