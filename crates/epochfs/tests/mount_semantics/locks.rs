//! `fcntl` and `flock` locks across mounts. One process has a different lock owner on each mount.

use std::fs::{File, TryLockError};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::pthread::{pthread_kill, pthread_self};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

use crate::directory::{MOUNT_COUNT, SharedDirectory, read_range};
use crate::file_operations::map_file;

fn build_lock(lock_type: i32, start: i64, length: i64) -> libc::flock {
    libc::flock { l_type: lock_type as i16, l_whence: libc::SEEK_SET as i16, l_start: start, l_len: length, l_pid: 0 }
}

pub fn try_lock_range(file: &File, lock_type: i32, start: i64, length: i64) -> nix::Result<()> {
    fcntl(file, FcntlArg::F_SETLK(&build_lock(lock_type, start, length))).map(drop)
}

fn increment_under_lock(lock: impl Fn(&File) + Sync, unlock: impl Fn(&File) + Sync) {
    const INCREMENT_COUNT: usize = 30;
    let directory = SharedDirectory::create();
    let counter = directory.open_file(0, "counter");
    counter.write_all_at(&[0], 0).unwrap();
    directory.run_on_all_mounts(|mount_index| {
        let file = directory.open_file(mount_index, "counter");
        for _ in 0..INCREMENT_COUNT {
            lock(&file);
            file.write_all_at(&[read_range(&file, 0, 1)[0] + 1], 0).unwrap();
            unlock(&file);
        }
    });
    assert_eq!(read_range(&counter, 0, 1), [(MOUNT_COUNT * INCREMENT_COUNT) as u8]);
}

#[test]
fn blocking_range_lock_protects_a_counter() {
    increment_under_lock(
        |file| assert_eq!(fcntl(file, FcntlArg::F_OFD_SETLKW(&build_lock(libc::F_WRLCK, 0, 1))), Ok(0)),
        |file| assert_eq!(fcntl(file, FcntlArg::F_OFD_SETLK(&build_lock(libc::F_UNLCK, 0, 1))), Ok(0)),
    );
}

#[test]
fn blocking_flock_protects_a_counter() {
    increment_under_lock(|file| file.lock().unwrap(), |file| file.unlock().unwrap());
}

#[test]
fn range_locks_conflict_only_where_they_overlap_and_end_at_any_close() {
    let directory = SharedDirectory::create();
    let [first_file, second_file] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    try_lock_range(&first_file, libc::F_WRLCK, 100, 100).unwrap();
    try_lock_range(&first_file, libc::F_RDLCK, 150, 0).unwrap();

    assert_eq!(try_lock_range(&second_file, libc::F_WRLCK, 0, 100), Ok(()));
    assert_eq!(try_lock_range(&second_file, libc::F_RDLCK, 149, 1), Err(Errno::EAGAIN));
    assert_eq!(try_lock_range(&second_file, libc::F_RDLCK, 150, 10), Ok(()));
    let mut lock = build_lock(libc::F_RDLCK, 0, 0);
    fcntl(&second_file, FcntlArg::F_GETLK(&mut lock)).unwrap();
    assert_eq!((i32::from(lock.l_type), lock.l_start, lock.l_len), (libc::F_WRLCK, 100, 50));

    drop(directory.open_file(0, "file"));
    assert_eq!(try_lock_range(&second_file, libc::F_WRLCK, 0, 0), Ok(()));
}

#[test]
fn open_file_description_lock_ends_with_its_description() {
    let directory = SharedDirectory::create();
    let [locked_file, _other_file, waiting_file] =
        [0, 0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let lock = build_lock(libc::F_WRLCK, 0, 0);
    fcntl(&locked_file, FcntlArg::F_OFD_SETLK(&lock)).unwrap();
    drop(locked_file.try_clone().unwrap());
    assert_eq!(fcntl(&waiting_file, FcntlArg::F_OFD_SETLK(&lock)), Err(Errno::EAGAIN));
    drop(locked_file);
    assert_eq!(fcntl(&waiting_file, FcntlArg::F_OFD_SETLKW(&lock)), Ok(0));
}

#[test]
fn open_file_description_locks_have_no_process_and_no_deadlock() {
    let directory = SharedDirectory::create();
    let files = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    for (offset, file) in (0..).zip(&files) {
        fcntl(file, FcntlArg::F_OFD_SETLK(&build_lock(libc::F_WRLCK, offset, 1))).unwrap();
    }
    let mut lock = build_lock(libc::F_WRLCK, 0, 0);
    fcntl(&files[0], FcntlArg::F_GETLK(&mut lock)).unwrap();
    assert_eq!(lock.l_pid, 0);
    let wait_for_byte = |file, offset| fcntl(file, FcntlArg::F_OFD_SETLKW(&build_lock(libc::F_WRLCK, offset, 1)));
    std::thread::scope(|scope| {
        let waiters = [(0, 1), (1, 0)].map(|(index, offset)| {
            let file = &files[index];
            scope.spawn(move || wait_for_byte(file, offset))
        });
        // The assertion also holds if the waits start later.
        std::thread::sleep(Duration::from_millis(300));
        for (offset, file) in (0..).zip(&files) {
            fcntl(file, FcntlArg::F_OFD_SETLK(&build_lock(libc::F_UNLCK, offset, 1))).unwrap();
        }
        assert_eq!(waiters.map(|waiter| waiter.join().unwrap()), [Ok(0), Ok(0)]);
    });
}

/// Gives this thread an empty descriptor table. Otherwise the children that other tests start would inherit its
/// descriptors, and hold their locks until `execve` has closed them.
#[allow(unsafe_code)]
fn unshare_descriptors() {
    // SAFETY: other threads keep their table, and the calling thread has opened nothing yet.
    assert_eq!(unsafe { libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_UNSHARE as i32) }, 0);
}

#[test]
fn flock_is_free_for_another_mount_once_close_has_returned() {
    let directory = SharedDirectory::create();
    let lock_on_alternating_mounts = || {
        unshare_descriptors();
        let files: Vec<_> = (0..20).map(|round| directory.open_file(round % 2, "file")).collect();
        files[0].lock().unwrap();
        assert!(matches!(files[1].try_lock_shared(), Err(TryLockError::WouldBlock)));
        for file in files {
            file.try_lock().unwrap();
        }
    };
    std::thread::scope(|scope| scope.spawn(lock_on_alternating_mounts).join().unwrap());
}

#[test]
fn range_lock_of_a_description_is_free_once_close_has_returned() {
    let directory = SharedDirectory::create();
    let lock_after_close = || {
        unshare_descriptors();
        let [writer, other_file] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
        writer.set_len(1).unwrap();
        let holder = directory.open_file(0, "file");
        fcntl(&holder, FcntlArg::F_OFD_SETLK(&build_lock(libc::F_WRLCK, 0, 0))).unwrap();
        // The mapping postpones the release, as a slow mount would.
        let mapping = map_file(&holder);
        drop(holder);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(10));
                drop(mapping);
            });
            assert_eq!(try_lock_range(&other_file, libc::F_WRLCK, 0, 0), Ok(()));
        });
    };
    std::thread::scope(|scope| scope.spawn(lock_after_close).join().unwrap());
}

#[test]
fn release_of_a_closed_description_keeps_the_flock_of_the_next_one() {
    let directory = SharedDirectory::create();
    let [writer, other_file] = [0, 0].map(|mount_index| directory.open_file(mount_index, "file"));
    writer.set_len(1).unwrap();
    for round in 0..4 {
        let previous_holder = directory.open_file(0, "file");
        previous_holder.lock().unwrap();
        // The mapping postpones the release until there are unsaved writes, which it saves before it unlocks.
        let mapping = map_file(&previous_holder);
        drop(previous_holder);
        (0..8).for_each(|_| writer.write_all_at(&vec![1; 1 << 20], 0).unwrap());
        drop(mapping);

        let holder = directory.open_file(0, "file");
        holder.lock().unwrap();
        assert!(matches!(other_file.try_lock(), Err(TryLockError::WouldBlock)), "two holders in round {round}");
    }
}

#[test]
fn close_releases_a_range_lock_that_was_awaited_during_an_earlier_close() {
    let directory = SharedDirectory::create();
    let [holder, waiter, closed_during_wait, _open_on_waiting_mount] =
        [1, 0, 0, 0].map(|mount_index| directory.open_file(mount_index, "file"));
    try_lock_range(&holder, libc::F_WRLCK, 0, 0).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| fcntl(&waiter, FcntlArg::F_SETLKW(&build_lock(libc::F_WRLCK, 0, 0))).unwrap());
        // The assertion also holds if the wait starts later.
        std::thread::sleep(Duration::from_millis(300));
        drop(closed_during_wait);
        try_lock_range(&holder, libc::F_UNLCK, 0, 0).unwrap();
    });
    drop(waiter);
    assert_eq!(try_lock_range(&holder, libc::F_WRLCK, 0, 0), Ok(()));
}

#[test]
fn signal_interrupts_a_lock_wait_and_leaves_no_lock() {
    let directory = SharedDirectory::create();
    let [holder, _open_on_waiting_mount, next_holder] =
        [0, 1, 2].map(|mount_index| directory.open_file(mount_index, "file"));
    holder.lock().unwrap();
    // flock(1) implements its timeout with a signal handler, and relies on EINTR.
    let mut waiter = Command::new("flock");
    waiter.args(["--timeout", "0.3", "--conflict-exit-code", "75"]).arg(directory.get_path(1, "file")).arg("true");
    assert_eq!(waiter.status().unwrap().code(), Some(75));
    holder.unlock().unwrap();
    next_holder.try_lock().unwrap();
}

/// Calls `function`, while this thread keeps receiving a signal that does not restart system calls.
#[allow(unsafe_code)]
fn run_during_signals<T>(function: impl FnOnce() -> T) -> T {
    extern "C" fn ignore_signal(_: libc::c_int) {}
    let action = SigAction::new(SigHandler::Handler(ignore_signal), SaFlags::empty(), SigSet::empty());
    // SAFETY: the handler does nothing, and no test has another one.
    unsafe { sigaction(Signal::SIGUSR1, &action) }.unwrap();
    let (thread, (running, finished)) = (pthread_self(), mpsc::channel::<()>());
    std::thread::scope(move |scope| {
        // Dropping it, also in a panic, ends the signals.
        let _running = running;
        scope.spawn(move || {
            while finished.recv_timeout(Duration::from_micros(100)) == Err(mpsc::RecvTimeoutError::Timeout) {
                pthread_kill(thread, Signal::SIGUSR1).unwrap();
            }
        });
        function()
    })
}

fn wait_for_range_lock(file: &File, lock_type: i32) -> nix::Result<()> {
    fcntl(file, FcntlArg::F_SETLKW(&build_lock(lock_type, 0, 0))).map(drop)
}

#[test]
fn signal_does_not_interrupt_a_lock_request_without_a_conflict() {
    let directory = SharedDirectory::create();
    let file = directory.open_file(0, "file");
    run_during_signals(|| {
        for _ in 0..20 {
            for lock_type in [libc::F_WRLCK, libc::F_RDLCK, libc::F_UNLCK] {
                assert_eq!(wait_for_range_lock(&file, lock_type), Ok(()), "lock type {lock_type}");
            }
            file.lock().and_then(|()| file.lock_shared()).and_then(|()| file.unlock()).unwrap();
        }
    });
}

#[test]
fn upgrade_during_signals_has_an_effect_only_if_it_succeeds() {
    let directory = SharedDirectory::create();
    let [file, reader, observer] = [0, 1, 2].map(|mount_index| directory.open_file(mount_index, "file"));
    for round in 0..30 {
        [&file, &reader].iter().for_each(|file| try_lock_range(file, libc::F_RDLCK, 0, 0).unwrap());
        assert_eq!(run_during_signals(|| wait_for_range_lock(&file, libc::F_WRLCK)), Err(Errno::EINTR));
        let result = std::thread::scope(|scope| {
            scope.spawn(|| {
                // The delays make the grant come before, during and after the cancellation.
                std::thread::sleep(Duration::from_micros(round * 200));
                try_lock_range(&reader, libc::F_UNLCK, 0, 0).unwrap();
            });
            run_during_signals(|| wait_for_range_lock(&file, libc::F_WRLCK))
        });
        let mut lock = build_lock(libc::F_WRLCK, 0, 0);
        fcntl(&observer, FcntlArg::F_GETLK(&mut lock)).unwrap();
        let outcome = (result, i32::from(lock.l_type));
        assert!(matches!(outcome, (Ok(()), libc::F_WRLCK) | (Err(Errno::EINTR), libc::F_RDLCK)), "{outcome:?}");
    }
}
