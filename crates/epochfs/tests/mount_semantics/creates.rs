//! Creates, whose commits overlap within one directory.

use std::fs::{self, File, OpenOptions};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::fs::{Mode, OFlags, RenameFlags};
use rustix::io::Errno;

use crate::directory::{NOBODY_ID, SharedDirectory};
use crate::support::TestCluster;

const THREAD_COUNT: usize = 8;

/// Calls `function` with each index below [`THREAD_COUNT`], all at the same time.
fn run_on_threads<T: Send>(function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let barrier = Barrier::new(THREAD_COUNT);
    let run_thread = |index| {
        barrier.wait();
        function(index)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREAD_COUNT).map(|index| scope.spawn(move || run_thread(index))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn racing_creates_in_the_root_directory_agree_and_are_visible_when_they_return() {
    let cluster = TestCluster::start(3, 2);
    let get_path = |index: usize, name: &str| cluster.get_mount_point(index % 2).join(name);
    for round in 0..40 {
        let results = run_on_threads(|index| {
            let name = format!("own.{round}.{index}");
            let own_inode = File::create_new(get_path(index, &name)).unwrap().metadata().unwrap().ino();
            assert_eq!(get_path(index + 1, &name).metadata().unwrap().ino(), own_inode);
            File::create_new(get_path(index, &format!("exclusive.{round}"))).map(drop).map_err(|error| error.kind())
        });
        let refused_count = results.iter().filter(|result| **result == Err(ErrorKind::AlreadyExists)).count();
        assert!(refused_count == THREAD_COUNT - 1 && results.contains(&Ok(())), "{results:?}");
    }
    for round in 0..10 {
        let inodes = run_on_threads(|index| {
            let path = get_path(index, &format!("shared.{round}"));
            OpenOptions::new().append(true).create(true).open(path).unwrap().metadata().unwrap().ino()
        });
        assert!(inodes.iter().all(|inode| *inode == inodes[0]), "{inodes:?}");
    }
}

#[test]
fn create_that_races_with_a_removal_of_its_directory_fails_or_prevents_it() {
    let directory = SharedDirectory::create();
    for round in 0..40 {
        let name = round.to_string();
        fs::create_dir(directory.get_path(0, &name)).unwrap();
        let successes = run_on_threads(|index| match index {
            0 => fs::remove_dir(directory.get_path(1, &name)).is_ok(),
            _ => File::create_new(directory.get_path(0, &format!("{name}/{index}"))).is_ok(),
        });
        let expected_successes = Vec::from_iter((0..THREAD_COUNT).map(|index| (index == 0) == successes[0]));
        assert_eq!(successes, expected_successes);
    }
}

/// Calls `access` 50 times on each of three threads, while the other threads repeat `change` with their index.
fn access_during_changes(access: impl Fn() -> std::io::Result<()> + Sync, change: impl Fn(usize) + Sync) {
    let running_count = AtomicUsize::new(3);
    let errors = run_on_threads(|index| {
        if index < 3 {
            let errors = Vec::from_iter((0..50).filter_map(|_| access().err()));
            running_count.fetch_sub(1, Ordering::SeqCst);
            return errors;
        }
        while running_count.load(Ordering::SeqCst) > 0 {
            change(index);
        }
        Vec::new()
    });
    assert!(errors.iter().all(Vec::is_empty), "{errors:?}");
}

#[test]
fn name_that_other_mounts_keep_replacing_can_always_be_opened() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "target"), "forecast").unwrap();
    let (path, get_mount_index) = (directory.get_path(0, "latest"), |index| 1 + index % 2);
    let replace_entry = |index: usize, is_link: bool| {
        let temporary_path = directory.get_path(get_mount_index(index), &index.to_string());
        match is_link {
            true => std::os::unix::fs::symlink("target", &temporary_path).unwrap(),
            false => fs::write(&temporary_path, "forecast").unwrap(),
        }
        fs::rename(temporary_path, directory.get_path(get_mount_index(index), "latest")).unwrap();
    };
    for is_link in [false, true] {
        replace_entry(0, is_link);
        let read_file = || fs::read(&path).map(|data| assert_eq!(data, b"forecast")).and(path.metadata().map(drop));
        access_during_changes(read_file, |index| replace_entry(index, is_link));
    }
}

#[test]
fn name_that_other_mounts_keep_creating_and_unlinking_can_always_be_created() {
    let directory = SharedDirectory::create();
    let create_file = |mount_index| File::create(directory.get_path(mount_index, "contended")).map(drop);
    access_during_changes(
        || create_file(0),
        |index| match index % 2 {
            0 => create_file(1).unwrap(),
            _ => drop(fs::remove_file(directory.get_path(2, "contended"))),
        },
    );
}

#[test]
fn create_that_keeps_losing_to_another_user_is_decided_by_the_mode_of_that_file() {
    // Only root can act as another user.
    let is_root = rustix::process::geteuid().is_root();
    let directory = SharedDirectory::create();
    fs::set_permissions(directory.get_path(0, ""), fs::Permissions::from_mode(0o777)).unwrap();
    let open_file = |mount_index, write| {
        let mut options = OpenOptions::new();
        options.read(true).write(write).mode(0o644).custom_flags(libc::O_CREAT);
        options.open(directory.get_path(mount_index, "contended"))
    };
    let open_as_other_user = || {
        nix::unistd::setfsuid(NOBODY_ID.into());
        (0..4).try_for_each(|_| {
            open_file(0, false)?;
            match open_file(0, true) {
                Ok(file) => assert!(!is_root || file.metadata()?.uid() == NOBODY_ID, "root's file is writable"),
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                Err(error) => return Err(error),
            }
            Ok(())
        })
    };
    access_during_changes(open_as_other_user, |index| match index % 2 {
        0 => drop(open_file(1 + index % 3, true).unwrap()),
        _ => drop(fs::remove_file(directory.get_path(1 + index % 3, "contended"))),
    });
}

/// Makes exclusive creates in `directory_name` on mount 0, after which a mount could cache its path.
fn create_earlier_files(directory: &SharedDirectory, directory_name: &str, round: usize) {
    for index in 0..2 {
        File::create_new(directory.get_path(0, &format!("{directory_name}/earlier.{round}.{index}"))).unwrap();
    }
}

#[test]
fn exclusive_create_follows_a_directory_that_another_mount_has_just_exchanged() {
    let directory = SharedDirectory::create();
    for name in ["job/output", "spare/output"] {
        fs::create_dir_all(directory.get_path(1, name)).unwrap();
    }
    let parent = File::open(directory.get_path(1, "")).unwrap();
    for round in 0..60 {
        create_earlier_files(&directory, "job/output", round);
        rustix::fs::renameat_with(&parent, "job", &parent, "spare", RenameFlags::EXCHANGE).unwrap();
        let name = format!("job/output/{round}");
        let inode = File::create_new(directory.get_path(0, &name)).unwrap().metadata().unwrap().ino();
        assert_eq!(directory.get_path(1, &name).metadata().unwrap().ino(), inode);
    }
}

#[test]
fn exclusive_create_obeys_a_name_or_mode_that_has_just_changed() {
    let directory = SharedDirectory::create();
    fs::create_dir(directory.get_path(0, "job")).unwrap();
    let job = File::open(directory.get_path(0, "job")).unwrap();
    let set_mode = |mode| job.set_permissions(fs::Permissions::from_mode(mode)).unwrap();
    let create_file = |mount_index, name: String| {
        File::create_new(directory.get_path(mount_index, &format!("job/{name}")))
            .map(drop)
            .map_err(|error| error.kind())
    };
    let owner_id = nix::unistd::geteuid();
    for round in 0..40 {
        set_mode(0o777);
        // Root would ignore the mode.
        nix::unistd::setfsuid(NOBODY_ID.into());
        create_file(1, format!("taken.{round}")).unwrap();
        create_earlier_files(&directory, "job", 2 * round);
        assert_eq!(create_file(0, format!("taken.{round}")), Err(ErrorKind::AlreadyExists));
        create_earlier_files(&directory, "job", 2 * round + 1);
        nix::unistd::setfsuid(owner_id);
        set_mode(0o555);
        nix::unistd::setfsuid(NOBODY_ID.into());
        assert_eq!(create_file(0, format!("refused.{round}")), Err(ErrorKind::PermissionDenied));
        nix::unistd::setfsuid(owner_id);
    }
}

#[test]
fn failed_exclusive_create_leaves_an_open_file_attached_to_its_name() {
    let directory = SharedDirectory::create();
    fs::create_dir(directory.get_path(0, "job")).unwrap();
    for round in 0..20 {
        let [path, other_path] = [0, 1].map(|mount_index| directory.get_path(mount_index, &format!("job/{round}")));
        fs::write(other_path, "").unwrap();
        let file = File::open(&path).unwrap();
        create_earlier_files(&directory, "job", round);
        assert_eq!(File::create_new(&path).unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap(), path);
    }
}

#[test]
fn exclusive_creates_succeed_after_a_refused_one_and_a_change_of_the_mode() {
    let directory = SharedDirectory::create();
    fs::set_permissions(directory.get_path(0, ""), fs::Permissions::from_mode(0o777)).unwrap();
    // Root would ignore the mode.
    nix::unistd::setfsuid(NOBODY_ID.into());
    for round in 0..40 {
        let path = directory.get_path(0, &round.to_string());
        fs::create_dir(&path).unwrap();
        let job = File::open(&path).unwrap();
        job.set_permissions(fs::Permissions::from_mode(0o600)).unwrap();
        assert_eq!(File::create_new(path.join("first")).unwrap_err().kind(), ErrorKind::PermissionDenied);
        job.set_permissions(fs::Permissions::from_mode(0o700)).unwrap();
        let _files = ["first", "second"].map(|name| File::create_new(path.join(name)).unwrap());
    }
}

#[test]
fn exclusive_create_that_the_kernel_refuses_does_not_affect_later_lookups() {
    // Only root can change its group.
    let is_root = rustix::process::geteuid().is_root();
    let directory = SharedDirectory::create();
    fs::set_permissions(directory.get_path(0, ""), fs::Permissions::from_mode(0o777)).unwrap();
    for round in 0..10 {
        let group_id = nix::unistd::setfsgid(NOBODY_ID.into());
        fs::create_dir(directory.get_path(0, "job")).unwrap();
        fs::set_permissions(directory.get_path(0, "job"), fs::Permissions::from_mode(0o770)).unwrap();
        let owner_id = nix::unistd::setfsuid(NOBODY_ID.into());
        create_earlier_files(&directory, "job", round);
        nix::unistd::setfsgid(group_id);
        assert_eq!(File::create_new(directory.get_path(0, "job/refused")).is_err(), is_root);
        fs::rename(directory.get_path(1, "job"), directory.get_path(1, &round.to_string())).unwrap();
        assert!(!directory.get_path(0, "job").exists());
        nix::unistd::setfsuid(owner_id);
    }
}

#[test]
fn exclusive_create_of_an_invalid_name_does_not_affect_later_lookups() {
    let directory = SharedDirectory::create();
    for (round, name) in [".", "..", &"n".repeat(2000)].repeat(5).into_iter().enumerate() {
        fs::create_dir(directory.get_path(0, "job")).unwrap();
        create_earlier_files(&directory, "job", round);
        File::create_new(directory.get_path(0, &format!("job/{name}"))).unwrap_err();
        fs::rename(directory.get_path(1, "job"), directory.get_path(1, &round.to_string())).unwrap();
        assert!(!directory.get_path(0, "job").exists());
    }
}

#[test]
fn exclusive_create_follows_a_directory_that_its_own_mount_has_just_replaced() {
    let directory = SharedDirectory::create();
    for round in 0..40 {
        let [job_path, spare_path] = ["job", "spare"].map(|name| directory.get_path(0, &format!("{name}.{round}")));
        fs::create_dir(&job_path).and_then(|()| fs::create_dir(&spare_path)).unwrap();
        // The descriptor keeps the kernel's copy of the removed directory, in which the kernel refuses creates itself.
        let _job = File::open(&job_path).unwrap();
        let _file = File::create_new(job_path.join("first")).unwrap();
        fs::remove_file(job_path.join("first")).unwrap();
        fs::rename(&spare_path, &job_path).unwrap();
        File::create_new(job_path.join("second")).unwrap();
    }
}

#[test]
fn exclusive_create_of_a_single_name_after_another_one_finds_existing_files_and_new_modes() {
    let directory = SharedDirectory::create();
    fs::set_permissions(directory.get_path(0, ""), fs::Permissions::from_mode(0o777)).unwrap();
    // Root would ignore the mode.
    nix::unistd::setfsuid(NOBODY_ID.into());
    fs::create_dir(directory.get_path(0, "job")).unwrap();
    let job = File::open(directory.get_path(0, "job")).unwrap();
    let create_file = |name: &str| rustix::fs::openat(&job, name, OFlags::CREATE | OFlags::EXCL, Mode::RWXU).map(drop);
    for round in 0..20 {
        let [unknown_name, open_name] = ["unknown", "open"].map(|prefix| format!("{prefix}.{round}"));
        for name in [&unknown_name, &open_name] {
            fs::write(directory.get_path(1, &format!("job/{name}")), "").unwrap();
        }
        let open_path = directory.get_path(0, &format!("job/{open_name}"));
        let file = File::open(&open_path).unwrap();
        for name in [unknown_name, open_name] {
            create_file(&format!("before.{name}")).unwrap();
            assert_eq!(create_file(&name), Err(Errno::EXIST));
        }
        assert_eq!(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap(), open_path);
        create_file(&format!("permitted.{round}")).unwrap();
        job.set_permissions(fs::Permissions::from_mode(0o555)).unwrap();
        assert_eq!(create_file("refused"), Err(Errno::ACCESS));
        job.set_permissions(fs::Permissions::from_mode(0o755)).unwrap();
    }
}
