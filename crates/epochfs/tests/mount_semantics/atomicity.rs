//! Concurrent writes and appends that the kernel splits into several requests.

use std::fs::{self, File, OpenOptions};
use std::io::{IoSlice, IoSliceMut, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Barrier;

use rustix::io::ReadWriteFlags;

use crate::directory::{MOUNT_COUNT, SharedDirectory};

pub const BLOCK_BYTES: usize = 64 * 1024;
pub const PAGE_BYTES: usize = 4096;
/// The maximum length of a request with 4,096 pages. With 256, the kernel splits such a call too.
pub const REQUEST_BYTES: usize = 65 * BLOCK_BYTES;

/// Returns `length` bytes of `storage` that start `page_offset` bytes after a page boundary.
pub fn align_buffer(storage: &mut [u8], page_offset: usize, length: usize) -> &mut [u8] {
    let start_index = storage.as_ptr().align_offset(PAGE_BYTES) + page_offset;
    &mut storage[start_index..start_index + length]
}

/// Every mount but the first fills `block_count` blocks with its own value by `write_call`, all at the same time.
/// Each block must have one value during and after each round. The first mount only reads.
pub fn check_blocks_never_mix(block_count: usize, open_flags: i32, write_call: impl Fn(&File, &[u8]) + Sync) {
    let directory = SharedDirectory::create();
    let length = block_count * BLOCK_BYTES;
    directory.open_file(0, "file").set_len(length as u64).unwrap();
    let barrier = Barrier::new(MOUNT_COUNT);
    let mixed_blocks = directory.run_on_all_mounts(|mount_index| {
        let path = directory.get_path(mount_index, "file");
        let file = OpenOptions::new().read(true).write(true).custom_flags(open_flags).open(path).unwrap();
        let mut storage = vec![0; length + 2 * PAGE_BYTES];
        let mut mixed_blocks = Vec::new();
        for round in 0..30 {
            barrier.wait();
            if mount_index > 0 {
                let data = align_buffer(&mut storage, 2048, length);
                data.fill((round * MOUNT_COUNT + mount_index) as u8);
                write_call(&file, data);
            }
            let data = align_buffer(&mut storage, round % 2 * 2048, length);
            file.read_exact_at(data, 0).unwrap();
            let blocks = data.chunks(BLOCK_BYTES).enumerate();
            mixed_blocks.extend(
                blocks.filter(|(_, block)| block[1..] != block[..BLOCK_BYTES - 1]).map(|(index, _)| (round, index)),
            );
        }
        mixed_blocks
    });
    assert_eq!(mixed_blocks.concat(), [], "rounds and indexes of mixed blocks");
}

fn write_in_segments(file: &File, data: &[u8]) {
    let segments: Vec<_> = data.chunks(data.len() / 1024).map(IoSlice::new).collect();
    assert_eq!(rustix::io::pwritev(file, &segments, 0).unwrap(), data.len());
}

#[test]
fn large_writes_from_unaligned_buffers_never_mix_within_a_block() {
    check_blocks_never_mix(70, 0, |file, data| file.write_all_at(data, 0).unwrap());
}

#[test]
fn vectored_writes_never_mix_within_a_block() {
    check_blocks_never_mix(1, 0, write_in_segments);
}

#[test]
fn synchronous_writes_never_mix_within_a_block() {
    check_blocks_never_mix(3, libc::O_SYNC, write_in_segments);
}

#[test]
fn read_and_close_on_the_writing_mount_do_not_expose_half_a_block() {
    let directory = SharedDirectory::create();
    let file = directory.open_file(0, "file");
    file.set_len(BLOCK_BYTES as u64).unwrap();
    std::thread::scope(|scope| {
        let writing_thread =
            scope.spawn(|| (0..=255).for_each(|value| write_in_segments(&file, &[value; BLOCK_BYTES])));
        let mut block = vec![0; BLOCK_BYTES];
        while !writing_thread.is_finished() {
            file.try_clone().unwrap().read_exact_at(&mut block, 0).unwrap();
            assert!(block.iter().all(|value| *value == block[0]), "values {} to {}", block[0], block[BLOCK_BYTES - 1]);
        }
    });
}

#[test]
fn appends_from_all_mounts_are_whole_and_ordered() {
    const LENGTHS: [usize; 5] = [30, 700, 70_000, 9, 5_000_000];
    const RECORD_COUNT: usize = 15;
    let build_record = |mount_index: usize, index: usize| {
        let mut record = vec![index as u8; LENGTHS[index % LENGTHS.len()]];
        record[0] = mount_index as u8;
        record
    };
    let directory = SharedDirectory::create();
    directory.run_on_all_mounts(|mount_index| {
        let mut file =
            OpenOptions::new().append(true).create(true).open(directory.get_path(mount_index, "log")).unwrap();
        (0..RECORD_COUNT).for_each(|index| file.write_all(&build_record(mount_index, index)).unwrap());
    });

    let contents = fs::read(directory.get_path(0, "log")).unwrap();
    let (mut offset, mut record_counts) = (0, [0; MOUNT_COUNT]);
    while offset < contents.len() {
        let mount_index = usize::from(contents[offset]);
        let expected_record = build_record(mount_index, record_counts[mount_index]);
        assert!(contents[offset..].starts_with(&expected_record), "wrong record at offset {offset}");
        offset += expected_record.len();
        record_counts[mount_index] += 1;
    }
    assert_eq!(record_counts, [RECORD_COUNT; MOUNT_COUNT]);
}

#[test]
fn vectored_read_returns_one_version_of_a_block() {
    let directory = SharedDirectory::create();
    let [writer, reader] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    writer.set_len(BLOCK_BYTES as u64).unwrap();
    std::thread::scope(|scope| {
        let writing_thread =
            scope.spawn(|| (0..=255).for_each(|value| writer.write_all_at(&[value; BLOCK_BYTES], 0).unwrap()));
        let mut block = vec![0; BLOCK_BYTES];
        while !writing_thread.is_finished() {
            let mut segments: Vec<_> = block.chunks_mut(BLOCK_BYTES / 1024).map(IoSliceMut::new).collect();
            assert_eq!(rustix::io::preadv(&reader, &mut segments, 0), Ok(BLOCK_BYTES));
            assert!(block.iter().all(|value| *value == block[0]), "values {} to {}", block[0], block[BLOCK_BYTES - 1]);
        }
    });
}

#[test]
fn flags_of_one_call_override_the_append_mode_of_its_descriptor() {
    let directory = SharedDirectory::create();
    let [first_file, second_file] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let appending_file = OpenOptions::new().append(true).open(directory.get_path(2, "file")).unwrap();
    let write_with_flags = |file: &File, data: &[u8], flags: i32| {
        rustix::io::pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::from_bits_retain(flags as u32))
    };
    for (file, data) in [(&first_file, b"ab"), (&second_file, b"cd"), (&first_file, b"ef")] {
        assert_eq!(write_with_flags(file, data, libc::RWF_APPEND), Ok(2));
    }
    // Kernels before 6.9 refuse the flag.
    let expected =
        if write_with_flags(&appending_file, b"X", libc::RWF_NOAPPEND).is_ok() { b"Xbcdef" } else { b"abcdef" };
    assert_eq!(fs::read(directory.get_path(3, "file")).unwrap(), expected);
}
