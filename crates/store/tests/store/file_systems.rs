//! The space of directories that share a real btrfs or XFS file system.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use epochfs_runtime::{DirectoryDisk, Disk};
use epochfs_store::{Store, StoreOptions};
use tempfile::TempDir;

use crate::support::*;

const IMAGE_BYTES: u64 = 320 * MIB;

fn run_command(program: &str, arguments: &[&str], path: &Path) {
    let output = Command::new(program).args(arguments).arg(path).output();
    let output = output.unwrap_or_else(|error| panic!("cannot run {program}: {error}"));
    assert!(output.status.success(), "{program} failed: {output:?}");
}

/// A new file system in a sparse file, which is mounted until this is dropped.
struct LoopMount {
    path: PathBuf,
    _directory: TempDir,
}

impl LoopMount {
    fn new(format_program: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [image, path] = ["image", "mount"].map(|name| directory.path().join(name));
        File::create(&image).unwrap().set_len(IMAGE_BYTES).unwrap();
        std::fs::create_dir(&path).unwrap();
        run_command(format_program, &["-q"], &image);
        run_command("mount", &["-o", "loop", image.to_str().unwrap()], &path);
        Self { path, _directory: directory }
    }
}

impl Drop for LoopMount {
    fn drop(&mut self) {
        run_command("umount", &["--lazy"], &self.path);
    }
}

/// Requires that a store in `paths` has the size of `file_system_count` file systems like the first one.
async fn require_capacity(paths: &[PathBuf], file_system_count: u64) {
    let disks = Vec::from_iter(paths.iter().map(|path| Arc::new(DirectoryDisk::open(path).unwrap()) as Arc<dyn Disk>));
    let expected_bytes = file_system_count * disks[0].get_space().unwrap().total_bytes;
    let store: TestStore = Store::open(disks, StoreOptions::default()).await.unwrap();
    let usage = store.get_usage();
    assert!(usage.capacity_bytes == expected_bytes && usage.available_bytes < expected_bytes, "{usage:?}");
}

#[tokio::test]
#[ignore = "needs root"]
async fn btrfs_subvolumes_share_the_space_of_their_file_system() {
    let mounts = [(); 2].map(|()| LoopMount::new("mkfs.btrfs"));
    let paths = [mounts[0].path.join("first"), mounts[0].path.join("second"), mounts[1].path.join("third")];
    paths.iter().for_each(|path| run_command("btrfs", &["subvolume", "create"], path));
    require_capacity(&paths, 2).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn xfs_projects_without_limits_share_the_space_of_their_file_system() {
    let mount = LoopMount::new("mkfs.xfs");
    let paths = [1, 2].map(|project_id| {
        let path = mount.path.join(format!("project-{project_id}"));
        std::fs::create_dir(&path).unwrap();
        run_command("xfs_io", &["-c", &format!("chproj {project_id}"), "-c", "chattr +P"], &path);
        path
    });
    require_capacity(&paths, 1).await;
}
