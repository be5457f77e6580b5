//! The calls that end at the kernel's size of a file, after another mount has changed that size.

use std::fs::{self, File, OpenOptions};
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::directory::SharedDirectory;
use crate::file_operations::{map_file, read_with_sendfile};
use crate::support::wait_until;

/// Runs `check` while another thread repeats `disturb`.
pub fn run_beside(disturb: impl Fn(), check: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        let checking_thread = scope.spawn(check);
        while !checking_thread.is_finished() {
            disturb();
        }
    });
}

/// Writes the 10-byte records `record_indexes`, while each of `actions` is repeated on its number of threads.
fn repeat_during_growth(writer: &File, mut record_indexes: Range<u64>, actions: &[(usize, &(dyn Fn() + Sync))]) {
    let is_writing = &AtomicBool::new(true);
    std::thread::scope(|scope| {
        for &(thread_count, action) in actions {
            for _ in 0..thread_count {
                scope.spawn(move || {
                    while is_writing.load(Ordering::Relaxed) {
                        action();
                    }
                });
            }
        }
        let result = record_indexes.try_for_each(|index| writer.write_all_at(&[1; 10], 10 * index));
        is_writing.store(false, Ordering::Relaxed);
        result.unwrap();
    });
}

/// Returns a descriptor for writing on mount 0, and a read-only one on mount 1, of a file with `contents`.
fn open_writer_and_reader(directory: &SharedDirectory, contents: &[u8]) -> (File, File) {
    let writer = directory.open_file(0, "file");
    writer.write_all_at(contents, 0).unwrap();
    (writer, File::open(directory.get_path(1, "file")).unwrap())
}

fn copy_to_end(source: &File, target: &File) {
    while rustix::fs::copy_file_range(source, None, target, None, 1 << 30).unwrap() > 0 {}
}

#[test]
fn sendfile_and_copy_reach_the_size_of_fstat_beside_a_local_writer() {
    let directory = SharedDirectory::create();
    let (writer, reader) = open_writer_and_reader(&directory, &[1]);
    let [local_writer, target] = ["file", "target"].map(|name| directory.open_file(1, name));
    let check = || {
        // The sizes include the first and the last byte of a page.
        for size in (1..40).map(|index| 4096 * (index / 3) + 4095 + index % 3) {
            writer.write_all_at(&vec![1; size], 0).unwrap();
            assert_eq!(reader.metadata().unwrap().len(), size as u64);
            assert!(read_with_sendfile(&reader, size) == vec![1; size], "wrong data at size {size}");
            assert_eq!(rustix::fs::copy_file_range(&reader, Some(&mut 0), &target, Some(&mut 0), size), Ok(size));
        }
    };
    run_beside(|| local_writer.write_all_at(&[1], 0).unwrap(), check);
}

#[test]
fn sendfile_reaches_the_size_at_the_open_beside_a_local_writer() {
    let directory = SharedDirectory::create();
    let [writer, local_writer] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let check = || {
        for size in 1..30 {
            writer.write_all_at(&vec![1; size], 0).unwrap();
            let reader = File::open(directory.get_path(1, "file")).unwrap();
            assert_eq!(read_with_sendfile(&reader, 100), vec![1; size]);
        }
    };
    run_beside(|| local_writer.write_all_at(&[1], 0).unwrap(), check);
}

#[test]
fn sendfile_that_starts_before_the_old_end_reaches_the_new_one() {
    for (old_size, new_size) in [(1, 10), (4096, 4097), (5000, 60_000)] {
        let directory = SharedDirectory::create();
        let (writer, reader) = open_writer_and_reader(&directory, &vec![1; old_size]);
        writer.write_all_at(&vec![2; new_size], 0).unwrap();
        assert!(read_with_sendfile(&reader, 65_536) == vec![2; new_size], "from {old_size} to {new_size}");
    }
}

#[test]
fn copy_that_starts_before_the_old_end_reaches_the_new_one() {
    let directory = SharedDirectory::create();
    let (writer, reader) = open_writer_and_reader(&directory, b"old");
    writer.write_all_at(b" and new", 3).unwrap();
    copy_to_end(&reader, &directory.open_file(1, "target"));
    assert_eq!(fs::read(directory.get_path(0, "target")).unwrap(), b"old and new");
}

#[test]
fn sendfile_at_the_old_end_continues_without_a_stat() {
    let directory = SharedDirectory::create();
    let (writer, reader) = open_writer_and_reader(&directory, b"");
    writer.write_all_at(b"new", 0).unwrap();
    wait_until("sendfile returns the data", || read_with_sendfile(&reader, 10) == b"new");
}

#[test]
fn writable_descriptor_learns_the_size_without_a_stat() {
    let directory = SharedDirectory::create();
    let [writer, reader, target] =
        [(0, "file"), (1, "file"), (1, "target")].map(|(index, name)| directory.open_file(index, name));
    writer.write_all_at(b"new", 0).unwrap();
    writer.sync_all().unwrap();
    assert_eq!(rustix::fs::copy_file_range(&reader, None, &target, None, 10), Ok(3));
}

#[test]
fn seek_to_the_end_is_current_with_cached_pages_and_keeps_stores_to_a_mapping() {
    let directory = SharedDirectory::create();
    let [writer, mut seeker, observer] = [0, 1, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    writer.write_all_at(&[1], 0).unwrap();
    assert_eq!(seeker.seek(SeekFrom::End(0)).unwrap(), 1);
    let mut mapping = map_file(&observer);
    let check = || {
        for size in 8100..8300 {
            mapping[0] = size as u8;
            writer.write_all_at(&[1], size - 1).unwrap();
            assert_eq!(seeker.seek(SeekFrom::End(0)).unwrap(), size);
            assert_eq!(std::hint::black_box(&mapping)[0], size as u8);
        }
    };
    run_beside(|| assert!(observer.metadata().unwrap().is_file()), check);
}

#[test]
fn seek_to_the_end_is_current_after_a_truncation() {
    let directory = SharedDirectory::create();
    let (writer, mut seeker) = open_writer_and_reader(&directory, &[1; 1000]);
    let observer = File::open(directory.get_path(1, "file")).unwrap();
    let check = || {
        for size in (900..1000).rev() {
            writer.set_len(size).unwrap();
            assert_eq!(seeker.seek(SeekFrom::End(0)).unwrap(), size);
        }
    };
    run_beside(|| assert_eq!(read_with_sendfile(&observer, 1), [1]), check);
}

#[test]
fn sendfile_ends_at_a_truncation_beside_a_local_writer() {
    let directory = SharedDirectory::create();
    let [writer, local_writer] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let check = || {
        for size in (1..20).map(|index| index * 1000) {
            writer.write_all_at(&[1; 20_000], 0).unwrap();
            let reader = File::open(directory.get_path(1, "file")).unwrap();
            writer.set_len(size as u64).unwrap();
            let data = read_with_sendfile(&reader, 20_000);
            assert!(data == vec![1; size], "{} bytes at size {size}", data.len());
        }
    };
    run_beside(|| local_writer.write_all_at(&[1], 0).unwrap(), check);
}

#[test]
fn offset_of_an_append_follows_a_truncation_without_a_stat() {
    let directory = SharedDirectory::create();
    let (writer, _reader) = open_writer_and_reader(&directory, &[1; 1_000_000]);
    let mut appender = OpenOptions::new().append(true).open(directory.get_path(1, "file")).unwrap();
    writer.set_len(0).unwrap();
    appender.write_all(b"x").unwrap();
    assert_eq!(appender.stream_position().unwrap(), 1);
}

#[test]
fn sendfile_returns_no_zeros_in_place_of_a_concurrent_local_write() {
    let directory = SharedDirectory::create();
    let [writer, reader] = [(); 2].map(|()| directory.open_file(0, "file"));
    let check_tail = || {
        let (mut offset, mut data) = (reader.metadata().unwrap().len().saturating_sub(100), Vec::new());
        let (mut pipe_reader, pipe_writer) = std::io::pipe().unwrap();
        rustix::fs::sendfile(pipe_writer, &reader, Some(&mut offset), 4096).unwrap();
        pipe_reader.read_to_end(&mut data).unwrap();
        assert!(!data.contains(&0), "zeros before offset {offset}");
    };
    repeat_during_growth(&writer, 0..3000, &[(3, &check_tail)]);
}

#[test]
fn sendfile_returns_no_zeros_of_a_growing_file_beside_lookups_of_its_name() {
    let directory = SharedDirectory::create();
    let (writer, reader) = open_writer_and_reader(&directory, &[1; 10]);
    let check_contents = || assert!(!read_with_sendfile(&reader, 65_536).contains(&0));
    let look_up_file = || _ = directory.get_path(1, "file").metadata().unwrap();
    repeat_during_growth(&writer, 1..1500, &[(3, &check_contents), (2, &look_up_file)]);
}

#[test]
fn append_corrects_the_offset_of_the_next_append() {
    let directory = SharedDirectory::create();
    let [mut first_file, mut second_file] = [0, 1].map(|mount_index| {
        OpenOptions::new().append(true).create(true).open(directory.get_path(mount_index, "file")).unwrap()
    });
    first_file.write_all(b"12345").unwrap();
    second_file.write_all(b"6").unwrap();
    second_file.write_all(b"7").unwrap();
    assert_eq!(second_file.stream_position().unwrap(), 7);
}
