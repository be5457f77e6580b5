//! The promises for each kind of write call, on mounts that can and cannot inspect their callers.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{ErrorKind, IoSlice, IoSliceMut, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};

use io_uring::{IoUring, opcode, types};
use rustix::fs::FallocateFlags;

use crate::asynchronous_io::{submit_to_ring, write_with_aio, write_with_io_uring};
use crate::atomicity::{BLOCK_BYTES, PAGE_BYTES, align_buffer};
use crate::directory::{NOBODY_ID, read_range};
use crate::support::{ChildGuard, EXECUTABLE, TestCluster, generate_random_bytes, wait_until};

const MIB: usize = 1 << 20;
/// A call of this length has two requests on a mount with `FEW_PAGES`.
const LARGE_CALL_BYTES: usize = 18 * BLOCK_BYTES;
/// A write of that length can be refused or short at each of its two requests, and again at their repetitions.
const MAX_CALL_COUNT: usize = 10;

/// Writes at an offset, and returns the count or the negated error number.
type WriteCall = fn(&File, &[u8], u64) -> i64;

fn convert_result(result: rustix::io::Result<usize>) -> i64 {
    result.map_or_else(|errno| -i64::from(errno.raw_os_error()), |count| count as i64)
}

fn split_into_segments(data: &[u8]) -> Vec<IoSlice<'_>> {
    data.chunks(data.len().div_ceil(1024)).map(IoSlice::new).collect()
}

const PWRITE: WriteCall = |file, data, offset| convert_result(rustix::io::pwrite(file, data, offset));
const PWRITEV: WriteCall =
    |file, data, offset| convert_result(rustix::io::pwritev(file, &split_into_segments(data), offset));
const AIO_WRITE: WriteCall = |file, data, offset| write_with_aio(file, data.as_ptr(), data.len(), offset);
const IO_URING_WRITE: WriteCall = |file, data, offset| write_with_io_uring(file, data.as_ptr(), data.len(), offset);
const IO_URING_WRITEV: WriteCall = |file, data, offset| {
    let segments = split_into_segments(data);
    let entry = opcode::Writev::new(types::Fd(file.as_raw_fd()), segments.as_ptr().cast(), segments.len() as u32);
    submit_to_ring(&mut IoUring::new(1).unwrap(), &entry.offset(offset).build())
};

/// Calls the `pwrite64` of i386, which a 64-bit process can do with a buffer below 4 GiB.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
const I386_PWRITE: WriteCall = |file, data, offset| {
    let (length, flags) = (data.len() + PAGE_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_32BIT);
    let mut result = 181i32;
    // SAFETY: the copy fits in the new mapping, which the call only reads, and `rbx` is restored.
    unsafe {
        let mapping = libc::mmap(std::ptr::null_mut(), length, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
        assert_ne!(mapping, libc::MAP_FAILED);
        let buffer = mapping.cast::<u8>().add(16);
        buffer.copy_from(data.as_ptr(), data.len());
        std::arch::asm!(
            "xchg r12, rbx", "int 0x80", "xchg r12, rbx",
            in("r12") i64::from(file.as_raw_fd()), inout("eax") result, in("rcx") buffer, in("rdx") data.len(),
            in("rsi") offset, in("rdi") offset >> 32, out("r8") _, out("r9") _, out("r10") _, out("r11") _,
        );
        libc::munmap(mapping, length);
    }
    result.into()
};

/// The mount options that give the limits of a kernel without `fs.fuse.max_pages_limit`.
const FEW_PAGES: &[&str] = &["--max-pages", "256"];

/// Each call with a length at which the kernel splits it on a mount with `FEW_PAGES`.
const SPLIT_CALLS: &[(&str, WriteCall, usize)] = &[
    ("pwrite", PWRITE, LARGE_CALL_BYTES),
    ("pwritev", PWRITEV, BLOCK_BYTES),
    ("aio", AIO_WRITE, LARGE_CALL_BYTES),
    ("io_uring", IO_URING_WRITE, LARGE_CALL_BYTES),
    ("io_uring_writev", IO_URING_WRITEV, BLOCK_BYTES),
    #[cfg(target_arch = "x86_64")]
    ("i386", I386_PWRITE, LARGE_CALL_BYTES),
];

/// Two mounts whose processes were started through a wrapper command.
pub struct WrappedMounts {
    pub processes: Vec<ChildGuard>,
    mount_points: [PathBuf; 2],
    can_trace_callers: bool,
    /// The most repetitions that one write has needed after `EINTR` or a short count.
    max_repetition_count: AtomicUsize,
    pub cluster: TestCluster,
}

impl WrappedMounts {
    pub fn start(wrapper: &[&str], cluster_options: &[&str]) -> Self {
        Self::start_with_options(wrapper, cluster_options, &[])
    }

    fn start_with_options(wrapper: &[&str], cluster_options: &[&str], mount_options: &[&str]) -> Self {
        let cluster = TestCluster::start_with_options(3, 0, &[&["--groups", "16"], cluster_options].concat());
        let directory = cluster.get_directory();
        fs::set_permissions(directory, Permissions::from_mode(0o711)).unwrap();
        let mount_points = ["first", "second"].map(|name| directory.join(name));
        let start_mount = |mount_point: &PathBuf| {
            fs::create_dir(mount_point).unwrap();
            let mut command = Command::new("env");
            command.args(wrapper).args([EXECUTABLE, "mount", "--foreground", "--config"]);
            command.arg(directory.join("client.toml")).arg(mount_point).args(mount_options);
            command.stderr(File::create(mount_point.with_extension("log")).unwrap());
            let process = ChildGuard(command.spawn().unwrap());
            let is_mounted = || rustix::fs::statfs(mount_point).unwrap().f_type == libc::FUSE_SUPER_MAGIC;
            wait_until("the mount is usable", is_mounted);
            process
        };
        let processes = mount_points.iter().map(start_mount).collect();
        let can_trace_callers = ![WITHOUT_PTRACE, IN_PID_NAMESPACE].contains(&wrapper);
        Self { processes, mount_points, can_trace_callers, max_repetition_count: AtomicUsize::new(0), cluster }
    }

    pub fn open_file(&self, mount_index: usize, name: &str, flags: i32) -> File {
        let path = self.mount_points[mount_index].join(name);
        OpenOptions::new().read(true).write(true).custom_flags(libc::O_CREAT | flags).open(path).unwrap()
    }

    /// Four threads on `mount_count` mounts overwrite one range, while a thread on each mount reads, closes and syncs.
    fn check_blocks_never_mix(
        &self,
        (name, write_call, length): (&str, WriteCall, usize),
        flags: i32,
        mount_count: usize,
    ) {
        let name = &format!("{name}-{flags}-{mount_count}");
        let files = [0, 1, 2, 3].map(|index| self.open_file(index % mount_count, name, flags));
        let check_blocks = |file: &File| {
            let mut storage = vec![0; length + 2 * PAGE_BYTES];
            let data = align_buffer(&mut storage, 2048, length);
            // io_uring reads end at the kernel's size, which `fstat` updates.
            file.metadata().unwrap();
            let entry = opcode::Read::new(types::Fd(file.as_raw_fd()), data.as_mut_ptr(), length as u32).build();
            let count = usize::try_from(submit_to_ring(&mut IoUring::new(1).unwrap(), &entry)).unwrap();
            for block in data[..count].chunks(BLOCK_BYTES) {
                let find_change = || block.iter().position(|value| *value != block[0]);
                assert!(block[1..] == block[..block.len() - 1], "a block of {name} changes at {:?}", find_change());
            }
            count
        };
        let may_be_short = flags == libc::O_DSYNC && mount_count > 1;
        let write_blocks = |file: &File, value: usize, may_look_like_append: bool| {
            let mut storage = vec![value as u8; length + 2 * PAGE_BYTES];
            let (data, mut count) = (align_buffer(&mut storage, 16, length), 0);
            // A write at the kernel's size stops before another mount's data, and its repetition does not.
            for call_index in 0..if may_look_like_append { MAX_CALL_COUNT } else { 1 } {
                self.max_repetition_count.fetch_max(call_index, Ordering::Relaxed);
                assert!(count % BLOCK_BYTES == 0, "count {count} in {name}");
                match write_call(file, &data[count..], count as u64) {
                    result if may_look_like_append && result == -i64::from(libc::EINTR) => {}
                    result => count += usize::try_from(result).unwrap_or_else(|_| panic!("result {result} in {name}")),
                }
                if count == length {
                    break;
                }
            }
            assert!(count == length || (may_be_short && count % BLOCK_BYTES == 0), "count {count} in {name}");
        };
        for round in 0..8 {
            // The kernel locks the file differently for a write that extends it.
            files[0].set_len((round % 2 * length) as u64).unwrap();
            let may_look_like_append = round % 2 == 0 && mount_count > 1 && !self.can_trace_callers;
            std::thread::scope(|scope| {
                let start_writer = |(index, file)| {
                    scope.spawn(move || write_blocks(file, 1 + 4 * round + index, may_look_like_append))
                };
                let writers = std::sync::Arc::new(Vec::from_iter(files.iter().enumerate().map(start_writer)));
                for file in &files[..mount_count] {
                    let writers = writers.clone();
                    scope.spawn(move || {
                        while !writers.iter().all(|writer| writer.is_finished()) {
                            check_blocks(file);
                            if round % 4 < 2 { file.sync_all().unwrap() } else { drop(file.try_clone()) }
                        }
                    });
                }
            });
            files.iter().for_each(|file| file.sync_all().unwrap());
            assert!(check_blocks(&files[0]) == length || may_be_short, "{name} is short");
        }
    }

    fn check_appends_are_whole(&self, (name, write_call, length): (&str, WriteCall, usize)) {
        let (name, barrier, next_value) = (&format!("{name}-log"), Barrier::new(4), AtomicUsize::new(0));
        let append_records = |file: File| {
            barrier.wait();
            for _ in 0..3 {
                let mut storage = vec![next_value.fetch_add(1, Ordering::Relaxed) as u8; length + 2 * PAGE_BYTES];
                assert_eq!(write_call(&file, align_buffer(&mut storage, 16, length), 0), length as i64);
            }
        };
        std::thread::scope(|scope| {
            for file in [0, 1, 0, 1].map(|mount_index| self.open_file(mount_index, name, libc::O_APPEND)) {
                scope.spawn(|| append_records(file));
            }
        });
        let contents = fs::read(self.mount_points[0].join(name)).unwrap();
        let whole_count = contents.chunks(length).filter(|record| **record == vec![record[0]; length]).count();
        assert_eq!((whole_count, contents.len()), (12, 12 * length), "{name}");
    }

    /// Each call that follows a write that ends inside a block must see it.
    fn check_returned_writes_are_ordered(&self, (name, write_call, _): (&str, WriteCall, usize)) {
        let name = &format!("{name}-order");
        let [writer, local_file, remote_file] = [0, 0, 1].map(|mount_index| self.open_file(mount_index, name, 0));
        for round in 0..21 {
            let mut expected = generate_random_bytes(5000);
            assert_eq!(write_call(&writer, &expected, 0), 5000);
            match round % 7 {
                0 => assert!(read_range(&local_file, 0, 6000) == expected, "read of {name}"),
                1 => assert_eq!(local_file.metadata().unwrap().len(), 5000, "{name}"),
                2 => {
                    let copy = File::from(rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
                    assert_eq!(rustix::fs::sendfile(&copy, &local_file, Some(&mut 0), 6000), Ok(5000));
                    assert!(read_range(&copy, 0, 6000) == expected, "sendfile of {name}");
                }
                3 => {
                    local_file.write_all_at(b"new", 0).unwrap();
                    expected[..3].copy_from_slice(b"new");
                }
                4 => {
                    local_file.set_len(100).unwrap();
                    expected.truncate(100);
                }
                5 => {
                    self.open_file(0, name, libc::O_TRUNC);
                    expected.clear();
                }
                _ => {}
            }
            if round % 2 == 0 {
                writer.sync_all().unwrap()
            } else {
                drop(writer.try_clone())
            }
            assert!(read_range(&remote_file, 0, 6000) == expected, "round {round} of {name}");
            writer.set_len(0).unwrap();
        }
    }

    /// A vector that cannot be atomic must end with a short count, and the calls that continue it must succeed.
    fn check_vectors_are_atomic_or_short(&self) {
        let [writer, other_writer] =
            [(0, libc::O_DSYNC), (1, 0)].map(|(index, flags)| self.open_file(index, "vectors", flags));
        other_writer.write_all_at(&[0; BLOCK_BYTES], 0).unwrap();
        for write_call in [PWRITEV, IO_URING_WRITEV].repeat(4) {
            let count = std::thread::scope(|scope| {
                let writing_thread = scope.spawn(|| write_call(&writer, &[1; BLOCK_BYTES], 0));
                while read_range(&other_writer, 0, 1) != [1] && !writing_thread.is_finished() {}
                other_writer.write_all_at(&[2; BLOCK_BYTES], 0).unwrap();
                writing_thread.join().unwrap()
            });
            assert!(count > 0 && read_range(&other_writer, 0, BLOCK_BYTES) == [2; BLOCK_BYTES], "count {count}");
        }
        let data = generate_random_bytes(BLOCK_BYTES as u64);
        data.chunks(5000).for_each(|part| (&writer).write_all(part).unwrap());
        assert!(read_range(&other_writer, 0, BLOCK_BYTES) == data);

        other_writer.write_all_at(&[0; BLOCK_BYTES], 0).unwrap();
        std::thread::scope(|scope| {
            let writing_thread =
                scope.spawn(|| (0..50).for_each(|value| other_writer.write_all_at(&[value; BLOCK_BYTES], 0).unwrap()));
            let mut block = vec![0; BLOCK_BYTES];
            while !writing_thread.is_finished() {
                let mut segments = Vec::from_iter(block.chunks_mut(64).map(IoSliceMut::new));
                let count = rustix::io::preadv(&writer, &mut segments, 0).unwrap();
                assert!(block[1..count] == block[..count - 1], "a read of {count} bytes has two versions");
            }
        });
    }

    fn check_only_applications_truncate(&self) {
        for (name, write_call) in
            [("aio", write_with_aio as fn(&File, _, _, _) -> _), ("io_uring", write_with_io_uring)]
        {
            let other_file = self.open_file(1, name, 0);
            let file = self.open_file(0, name, libc::O_DIRECT | libc::O_TRUNC);
            for (size, is_saved) in [(100, false), (200, true)] {
                other_file.write_all_at(&[7; 100], size - 100).unwrap();
                is_saved.then(|| other_file.sync_all().unwrap());
                assert_eq!(write_call(&file, std::ptr::null(), 10, 1000), -i64::from(libc::EFAULT));
                assert_eq!(other_file.metadata().unwrap().len(), size, "{name}");
            }
            // The first size is the kernel's outdated one, as in a rollback.
            assert_eq!(file.metadata().unwrap().len(), 200);
            other_file.write_all_at(&[7; 100], 200).unwrap();
            for (allocated_size, size) in [(None, 200), (None, 50), (None, 500), (Some(2000), 1000)] {
                allocated_size.inspect(|size| rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, *size).unwrap());
                file.set_len(size).unwrap();
                assert_eq!(other_file.metadata().unwrap().len(), size, "{name}");
            }
        }
    }

    fn check_all_calls(&self) {
        self.check_only_applications_truncate();
        self.check_vectors_are_atomic_or_short();
        for &call @ (_, _, length) in SPLIT_CALLS {
            self.check_returned_writes_are_ordered(call);
            for (flags, mount_count) in [(0, 1), (0, 2), (libc::O_DSYNC, 1)] {
                self.check_blocks_never_mix(call, flags, mount_count);
            }
            if length == LARGE_CALL_BYTES {
                self.check_blocks_never_mix(call, libc::O_DSYNC, 2);
                self.check_appends_are_whole(call);
            }
        }
        // Expected failure: see the known issues in the README. It needs a race, so it is only reported.
        if let count @ 1.. = self.max_repetition_count.load(Ordering::Relaxed) {
            writeln!(std::io::stderr(), "expected failure: an uninspected write needed {count} repetitions")
                .expect("stderr is open");
        }
    }

    fn check_all_calls_as_ordinary_user(&self) {
        let check_calls = || {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(NOBODY_ID)).unwrap();
            self.check_all_calls();
        };
        std::thread::scope(|scope| scope.spawn(check_calls).join().unwrap());
    }
}

impl Drop for WrappedMounts {
    fn drop(&mut self) {
        self.processes.clear();
        self.mount_points.iter().for_each(|mount_point| drop(epochfs_local::detach_mount(mount_point)));
    }
}

pub const WITHOUT_PTRACE: &[&str] = &["setpriv", "--bounding-set", "-sys_ptrace,-dac_read_search"];
const IN_PID_NAMESPACE: &[&str] = &["unshare", "--pid", "--kill-child"];

#[test]
fn promises_hold_on_a_default_mount() {
    WrappedMounts::start(&[], &[]).check_all_calls();
}

#[test]
#[ignore = "needs root"]
fn promises_hold_for_an_ordinary_user_on_a_mount_without_cap_sys_resource() {
    WrappedMounts::start(&["setpriv", "--bounding-set", "-sys_resource"], &[]).check_all_calls_as_ordinary_user();
}

#[test]
#[ignore = "needs root"]
fn promises_hold_for_an_ordinary_user_on_a_mount_without_cap_sys_ptrace() {
    WrappedMounts::start(WITHOUT_PTRACE, &[]).check_all_calls_as_ordinary_user();
}

#[test]
#[ignore = "needs root"]
fn promises_hold_for_callers_outside_the_pid_namespace_of_the_mount() {
    WrappedMounts::start(IN_PID_NAMESPACE, &[]).check_all_calls();
}

#[test]
fn promises_hold_with_256_pages() {
    WrappedMounts::start_with_options(&[], &[], FEW_PAGES).check_all_calls();
}

#[test]
#[ignore = "needs root"]
fn promises_hold_with_256_pages_on_a_mount_without_cap_sys_ptrace() {
    WrappedMounts::start_with_options(WITHOUT_PTRACE, &[], FEW_PAGES).check_all_calls_as_ordinary_user();
}

#[test]
#[ignore = "needs root"]
fn promises_hold_with_256_pages_for_callers_outside_the_pid_namespace_of_the_mount() {
    WrappedMounts::start_with_options(IN_PID_NAMESPACE, &[], FEW_PAGES).check_all_calls();
}

#[test]
#[ignore = "needs root"]
fn uninspected_write_to_a_full_pool_is_reported_and_keeps_saved_data() {
    let mounts = WrappedMounts::start(WITHOUT_PTRACE, &["--capacity", "128MiB"]);
    let (other_file, file) = (mounts.open_file(1, "file", 0), mounts.open_file(0, "file", libc::O_DIRECT));
    let data = generate_random_bytes(MIB as u64);
    other_file.write_all_at(&data, 0).and_then(|()| other_file.sync_all()).unwrap();
    // A read makes the writes unbuffered.
    assert!(read_range(&other_file, 0, 2 * MIB) == data);
    let mut filler = mounts.open_file(1, "filler", libc::O_DSYNC);
    while filler.write(&data).is_ok() {}

    // The pool can accept a little more than the write that it has refused.
    let mut results = (8..).map(|index| IO_URING_WRITE(&file, &data[..BLOCK_BYTES], index * MIB as u64));
    assert_eq!(results.find(|result| *result != BLOCK_BYTES as i64), Some(-i64::from(libc::ENOSPC)));
    let error = (1..).map(|index| index * MIB as u64).find_map(|offset| {
        let result = file.write_all_at(&data[..60_000], offset).and_then(|()| file.sync_all());
        result.map(|()| assert!(read_range(&other_file, offset, 60_000) == data[..60_000])).err()
    });
    assert_eq!(error.unwrap().kind(), ErrorKind::StorageFull);
    assert!(read_range(&other_file, 0, MIB) == data);
}
