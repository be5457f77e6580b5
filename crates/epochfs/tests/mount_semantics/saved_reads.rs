//! Reads that use the kernel's pages or its size of a file, directly after another mount's save.
#![allow(unsafe_code)]

use std::fs::{File, OpenOptions, Permissions};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::sync::Arc;

use io_uring::{IoUring, opcode, types};
use memmap2::{Mmap, MmapOptions};
use rustix::fs::FallocateFlags;

use crate::asynchronous_io::run_aio_operation;
use crate::directory::{SharedDirectory, read_range};
use crate::kernel_size::run_beside;
use crate::support::{Signal, TestCluster, generate_random_bytes, wait_until};

/// Exceeds every file's size, and fits in a pipe.
const MAX_BYTES: usize = 60_000;

pub fn read_with_sendfile(file: &File, offset: u64) -> Vec<u8> {
    let ((mut reader, writer), mut data) = (std::io::pipe().unwrap(), Vec::new());
    let length = rustix::fs::sendfile(writer, file, Some(&mut { offset }), MAX_BYTES).unwrap();
    reader.by_ref().take(length as u64).read_to_end(&mut data).unwrap();
    data
}

fn read_with_aio(file: &File, offset: u64) -> Vec<u8> {
    let mut data = vec![0u8; MAX_BYTES];
    // The opcode `IOCB_CMD_PREAD` is 0.
    let control_block =
        [0, 0, (file.as_raw_fd() as u64) << 32, data.as_mut_ptr() as u64, MAX_BYTES as u64, offset, 0, 0];
    // SAFETY: `data` has the length in `control_block`.
    let length = unsafe { run_aio_operation(control_block) };
    data.truncate(length.try_into().unwrap());
    data
}

fn read_with_io_uring(file: &File, offset: u64) -> Vec<u8> {
    let (mut ring, mut data) = (IoUring::new(1).unwrap(), vec![0; MAX_BYTES]);
    let entry = opcode::Read::new(types::Fd(file.as_raw_fd()), data.as_mut_ptr(), MAX_BYTES as u32).offset(offset);
    // SAFETY: `data` has that length, and the read ends before it is used.
    unsafe { ring.submission().push(&entry.build()) }.unwrap();
    while ring.submit_and_wait(1).is_err_and(|error| error.kind() == std::io::ErrorKind::Interrupted) {}
    data.truncate(ring.completion().next().unwrap().result().try_into().unwrap());
    data
}

/// Maps `MAX_BYTES`, without the `fstat` that would update the kernel's size.
fn map_without_stat(file: &File) -> Mmap {
    // SAFETY: the tests access no page beyond the end of a file, and hold no reference into a mapping while it changes.
    unsafe { MmapOptions::new().len(MAX_BYTES).map(file) }.unwrap()
}

fn open_reader(directory: &SharedDirectory, flags: i32) -> File {
    drop(directory.open_file(0, "file"));
    OpenOptions::new().read(true).custom_flags(flags).open(directory.get_path(1, "file")).unwrap()
}

/// Saves each kind of change on mount 0. `read_to_end` then gets the offset of the change and the file's size.
fn check_reads_after_saves(directory: &SharedDirectory, read_to_end: impl Fn(u64, usize) -> Vec<u8>) {
    let (mut writer, mut expected) = (directory.open_file(0, "file"), Vec::new());
    for round in 0..6 {
        for change in ["append", "overwrite", "append", "punch", "shrink", "grow"] {
            let offset = if matches!(change, "append" | "grow") { expected.len() } else { expected.len() / 3 };
            match change {
                "append" | "overwrite" => {
                    expected.resize(expected.len().max(offset + 3000), 0);
                    expected[offset..][..3000].copy_from_slice(&generate_random_bytes(3000));
                    writer.write_all_at(&expected[offset..][..3000], offset as u64).unwrap();
                }
                "punch" => {
                    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    rustix::fs::fallocate(&writer, flags, offset as u64, 500).unwrap();
                    expected[offset..][..500].fill(0);
                }
                _ => {
                    expected.resize(if change == "grow" { offset + 1000 } else { expected.len() - 4200 }, 0);
                    writer.set_len(expected.len() as u64).unwrap();
                }
            }
            if round % 2 == 0 {
                writer.sync_all().unwrap();
            } else {
                drop(std::mem::replace(&mut writer, directory.open_file(0, "file")));
            }
            let data = read_to_end(offset as u64, expected.len());
            assert!(data == expected[offset..], "{} wrong bytes after the {change} of round {round}", data.len());
            assert!(read_to_end(0, expected.len()) == expected, "wrong file after the {change} of round {round}");
        }
    }
}

fn check_read_call(open_flags: i32, read_to_end: fn(&File, u64) -> Vec<u8>) {
    let directory = SharedDirectory::create();
    let reader = open_reader(&directory, open_flags);
    check_reads_after_saves(&directory, |offset, _| read_to_end(&reader, offset));
}

#[test]
fn sendfile_is_current_after_a_save() {
    check_read_call(0, read_with_sendfile);
}

#[test]
fn aio_is_current_after_a_save() {
    check_read_call(libc::O_DIRECT, read_with_aio);
}

#[test]
fn io_uring_is_current_after_a_save() {
    check_read_call(0, read_with_io_uring);
    check_read_call(libc::O_DIRECT, read_with_io_uring);
}

#[test]
fn mapping_is_current_after_a_save() {
    let directory = SharedDirectory::create();
    let mapping = map_without_stat(&open_reader(&directory, 0));
    check_reads_after_saves(&directory, |offset, size| std::hint::black_box(&mapping)[offset as usize..size].to_vec());
}

#[test]
fn copy_file_range_is_current_after_a_save() {
    let directory = SharedDirectory::create();
    let [reader, target] = ["file", "target"].map(|name| directory.open_file(1, name));
    check_reads_after_saves(&directory, |mut offset, _| {
        let length = rustix::fs::copy_file_range(&reader, Some(&mut offset), &target, Some(&mut 0), MAX_BYTES);
        read_range(&target, 0, length.unwrap())
    });
}

#[test]
fn sendfile_is_current_beside_other_calls_of_the_reading_mount() {
    let calls: [fn(&File); 3] = [
        |file| file.set_permissions(Permissions::from_mode(0o644)).unwrap(),
        |file| assert!(file.metadata().unwrap().is_file()),
        |file| drop(read_with_sendfile(file, 0)),
    ];
    for call in calls {
        let directory = SharedDirectory::create();
        let reader = open_reader(&directory, 0);
        let check = || check_reads_after_saves(&directory, |offset, _| read_with_sendfile(&reader, offset));
        run_beside(|| call(&reader), check);
    }
}

#[test]
fn io_uring_reaches_the_last_of_a_series_of_unsaved_appends() {
    let directory = SharedDirectory::create();
    let (reader, writer) = (open_reader(&directory, 0), directory.open_file(0, "file"));
    (0..5).for_each(|offset| writer.write_all_at(&[1], offset).unwrap());
    wait_until("io_uring returns the last byte", || read_with_io_uring(&reader, 4) == [1]);
}

/// Returns the sum over the metadata members of the samples whose names end with `name`.
fn sum_metadata_metric(cluster: &TestCluster, name: &str) -> u64 {
    let members = cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("metadata"));
    let text = String::from_iter(members.map(|node| cluster.fetch_metrics(&node.name)));
    let samples = text.lines().filter_map(|line| line.rsplit_once(' ')).filter(|(key, _)| key.ends_with(name));
    samples.map(|(_, value)| value.parse::<u64>().unwrap()).sum()
}

/// Waits until a save has waited for a confirmation for two more attempts. Unsaved growth can time out only once.
pub fn wait_for_blocked_save(cluster: &TestCluster) {
    let count_timeouts = || sum_metadata_metric(cluster, "invalidation_timeouts_total");
    let initial_count = count_timeouts();
    wait_until("the save waits for the stopped mount", || count_timeouts() >= initial_count + 3);
}

#[test]
fn save_waits_for_a_stopped_mount_whose_next_read_includes_it() {
    let cluster = Arc::new(TestCluster::start(3, 3));
    let directory = SharedDirectory::create_on(cluster.clone());
    let writer = directory.open_file(0, "file");
    let save_data = |data: &[u8]| writer.write_all_at(data, 0).and_then(|()| writer.sync_all()).unwrap();
    save_data(b"old");
    writer.set_len(2).unwrap();
    let count_announcements = || sum_metadata_metric(&cluster, "_count{method=\"announce_changes\"}");
    assert_eq!(count_announcements(), 0, "the file was not shared");

    let [stopped_reader, reader] = [1, 2].map(|index| File::open(directory.get_path(index, "file")).unwrap());
    assert_eq!(read_with_sendfile(&stopped_reader, 0), b"ol");
    for data in [b"new".as_slice(), b"newest"] {
        // This ends the lease of the mount's pages, for which the write would wait before its save.
        writer.write_all_at(b"-", 0).unwrap();
        cluster.pause_node("mount-1");
        std::thread::scope(|scope| {
            let saving_thread = scope.spawn(|| save_data(data));
            wait_for_blocked_save(&cluster);
            wait_until("the running mount has the data", || read_with_sendfile(&reader, 0) == data);
            let has_save_returned = saving_thread.is_finished();
            cluster.send_signal("mount-1", Signal::CONT);
            assert!(!has_save_returned, "the save has returned without the stopped mount's confirmation");
        });
        assert_eq!([&stopped_reader, &reader].map(|file| read_with_sendfile(file, 0)), [data; 2]);
    }
    assert!(count_announcements() >= 2);
}
