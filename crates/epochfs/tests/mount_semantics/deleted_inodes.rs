//! Directories and special files that are deleted or moved while the kernel has them.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use crate::directory::SharedDirectory;

#[test]
fn deleted_fifo_stays_usable() {
    let directory = SharedDirectory::create();
    for mount_index in 0..2 {
        rustix::fs::mknodat(CWD, directory.get_path(0, "queue"), FileType::Fifo, Mode::RWXU, 0).unwrap();
        let mut fifo = directory.open_file(0, "queue");
        fs::remove_file(directory.get_path(mount_index, "queue")).unwrap();
        std::os::unix::fs::fchown(&fifo, Some(rustix::process::geteuid().as_raw()), None).unwrap();
        fifo.set_permissions(Permissions::from_mode(0o640)).unwrap();
        let metadata = fifo.metadata().unwrap();
        assert_eq!((metadata.mode(), metadata.nlink()), (libc::S_IFIFO | 0o640, 0));
        let mut token = [0];
        fifo.write_all(&[7]).and_then(|()| fifo.read_exact(&mut token)).unwrap();
        assert_eq!(token, [7]);
    }
}

#[test]
fn deleted_directory_is_empty_and_accepts_no_entry() {
    let directory = SharedDirectory::create();
    for mount_index in 0..2 {
        fs::create_dir(directory.get_path(0, "job")).unwrap();
        let job = File::open(directory.get_path(0, "job")).unwrap();
        fs::remove_dir(directory.get_path(mount_index, "job")).unwrap();
        let results = [
            rustix::fs::openat(&job, "file", OFlags::CREATE, Mode::RWXU).map(drop),
            rustix::fs::mkdirat(&job, "child", Mode::RWXU),
            rustix::fs::unlinkat(&job, "file", AtFlags::empty()),
        ];
        assert_eq!(results, [Err(Errno::NOENT); 3]);
        let metadata =
            rustix::fs::statx(&job, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, rustix::fs::StatxFlags::NLINK);
        assert_eq!(metadata.unwrap().stx_nlink, 0);
        assert_eq!(Dir::new(job).unwrap().map(Result::unwrap).count(), 0);
    }
}

#[test]
fn directory_that_another_mount_has_moved_can_be_renamed() {
    let directory = SharedDirectory::create();
    for name in ["queued/job", "running", "finished"] {
        fs::create_dir_all(directory.get_path(0, name)).unwrap();
    }
    let inode = directory.get_path(0, "queued/job").metadata().unwrap().ino();
    fs::rename(directory.get_path(1, "queued/job"), directory.get_path(1, "running/job")).unwrap();
    fs::rename(directory.get_path(0, "running/job"), directory.get_path(0, "finished/job")).unwrap();
    assert_eq!(directory.get_path(2, "finished/job").metadata().unwrap().ino(), inode);
}
