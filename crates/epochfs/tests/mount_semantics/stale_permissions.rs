//! Permission checks after another mount has changed a file's owner or mode.
//!
//! Only root can act as another user, so these tests run only with `--include-ignored`.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, fchown};
use std::sync::atomic::{AtomicBool, Ordering};

use nix::errno::Errno;
use nix::unistd::{setfsuid, truncate};
use rustix::fs::XattrFlags;

use crate::directory::{NOBODY_ID, SharedDirectory};

const ROUND_COUNT: usize = 30;

/// Runs `call` on a thread without privileges for files.
fn run_as_nobody<T: Send>(call: impl FnOnce() -> T + Send) -> T {
    let run_call = || {
        setfsuid(NOBODY_ID.into());
        call()
    };
    std::thread::scope(|scope| scope.spawn(run_call).join().unwrap())
}

/// Returns the result of `test`, while another thread repeats `step`.
fn run_beside<T>(step: impl Fn() + Sync, test: impl FnOnce() -> T) -> T {
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                step();
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(test));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap()
    })
}

#[test]
#[ignore = "needs root"]
fn new_mode_protects_a_file_that_is_being_written() {
    let directory = SharedDirectory::create();
    let (file, path) = (directory.open_file(0, "file"), directory.get_path(0, "file"));
    let set_mode = |index, mode| fs::set_permissions(directory.get_path(index, "file"), Permissions::from_mode(mode));
    rustix::fs::setxattr(&path, "user.name", b"value", XattrFlags::empty()).unwrap();
    let convert_errno = |errno: rustix::io::Errno| Errno::from_raw(errno.raw_os_error());
    let calls: [&(dyn Fn() -> nix::Result<()> + Sync); 5] = [
        &|| File::open(&path).map(drop).map_err(|error| Errno::try_from(error).unwrap()),
        &|| truncate(&path, 0),
        &|| rustix::fs::getxattr(&path, "user.name", &mut [0; 8]).map(drop).map_err(convert_errno),
        &|| rustix::fs::setxattr(&path, "user.name", b"", XattrFlags::empty()).map_err(convert_errno),
        &|| rustix::fs::removexattr(&path, "user.name").map_err(convert_errno),
    ];
    run_beside(
        || file.write_all_at(b"data", 0).unwrap(),
        || {
            for round in 0..ROUND_COUNT {
                set_mode(0, 0o666).unwrap();
                set_mode(1, 0o600).unwrap();
                assert_eq!(run_as_nobody(calls[round % calls.len()]), Err(Errno::EACCES), "round {round}");
            }
        },
    );
}

#[test]
#[ignore = "needs root"]
fn owner_cannot_undo_a_concurrent_change_of_the_owner() {
    let directory = SharedDirectory::create();
    drop(directory.open_file(0, "file"));
    let (file, other_path) = (File::open(directory.get_path(0, "file")).unwrap(), directory.get_path(1, "file"));
    let keep_ownership = || {
        setfsuid(NOBODY_ID.into());
        fchown(&file, Some(NOBODY_ID), None).ok();
    };
    run_beside(keep_ownership, || {
        for round in 0..ROUND_COUNT {
            fchown(&file, Some(NOBODY_ID), None).unwrap();
            chown(&other_path, Some(0), None).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(20));
            assert_eq!(other_path.metadata().unwrap().uid(), 0, "round {round}");
        }
    });
}

#[test]
#[ignore = "needs root"]
fn owner_cannot_set_the_setgid_bit_for_a_new_group() {
    let directory = SharedDirectory::create();
    let file = directory.open_file(0, "file");
    fchown(&file, Some(NOBODY_ID), Some(0)).unwrap();
    chown(directory.get_path(1, "file"), None, Some(12_345)).unwrap();
    run_as_nobody(|| file.set_permissions(Permissions::from_mode(0o2755))).unwrap();
    assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o755);
}
