//! Writes through AIO and io_uring.
#![allow(unsafe_code)]

use std::fs::{File, OpenOptions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use io_uring::{IoUring, opcode, squeue, types};

use crate::atomicity::{PAGE_BYTES, REQUEST_BYTES, align_buffer, check_blocks_never_mix};
use crate::directory::{SharedDirectory, read_range};

/// Writes `length` bytes from `address` with AIO, and returns the count or the negated error number.
pub fn write_with_aio(file: &File, address: *const u8, length: usize, offset: u64) -> i64 {
    const IOCB_CMD_PWRITE: u64 = 1;
    let opcode_and_descriptor = IOCB_CMD_PWRITE | (file.as_raw_fd() as u64) << 32;
    let control_block = [0, 0, opcode_and_descriptor, address as u64, length as u64, offset, 0, 0];
    // SAFETY: the kernel only reads the buffer, and reports an invalid one as an error.
    unsafe { run_aio_operation(control_block) }
}

/// # Safety
/// The buffer of `control_block`, which has the layout of `iocb`, must be valid for its operation.
pub unsafe fn run_aio_operation(control_block: [u64; 8]) -> i64 {
    let (mut context, mut event) = (0u64, [0i64; 4]);
    // SAFETY: `event` has the layout of `io_event`, and the operation ends before this function does.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1i64, [control_block.as_ptr()].as_ptr()), 1);
        assert_eq!(libc::syscall(libc::SYS_io_getevents, context, 1i64, 1i64, event.as_mut_ptr(), 0usize), 1);
        assert_eq!(libc::syscall(libc::SYS_io_destroy, context), 0);
    }
    event[2]
}

/// Like [`write_with_aio`], with io_uring.
pub fn write_with_io_uring(file: &File, address: *const u8, length: usize, offset: u64) -> i64 {
    write_to_ring(&mut IoUring::new(1).unwrap(), file, address, length, offset)
}

fn write_to_ring(ring: &mut IoUring, file: &File, address: *const u8, length: usize, offset: u64) -> i64 {
    let entry = opcode::Write::new(types::Fd(file.as_raw_fd()), address, length as u32).offset(offset).build();
    submit_to_ring(ring, &entry)
}

/// Runs `entry`, whose buffers must outlive the call, and returns its result.
pub fn submit_to_ring(ring: &mut IoUring, entry: &squeue::Entry) -> i64 {
    // SAFETY: the operation ends before this function does.
    unsafe { ring.submission().push(entry) }.unwrap();
    ring.submit_and_wait(1).unwrap();
    ring.completion().next().unwrap().result().into()
}

#[test]
fn asynchronous_write_that_ends_inside_a_block_is_visible_when_it_completes() {
    const LENGTH: usize = REQUEST_BYTES;
    for write_call in [write_with_aio, write_with_io_uring] {
        let directory = SharedDirectory::create();
        let [writer, reader] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
        let mut storage = vec![1; LENGTH + PAGE_BYTES];
        let data = align_buffer(&mut storage, 0, LENGTH);
        assert_eq!(write_call(&writer, data.as_ptr(), LENGTH, 100), LENGTH as i64);
        assert!(read_range(&reader, 100, 2 * LENGTH) == data);
    }
}

#[test]
fn aio_writes_never_mix_within_a_block() {
    check_blocks_never_mix(70, 0, |file, data| {
        assert_eq!(write_with_aio(file, data.as_ptr(), data.len(), 0), data.len() as i64);
    });
}

#[test]
fn io_uring_writes_never_mix_within_a_block() {
    check_blocks_never_mix(70, 0, |file, data| {
        assert_eq!(write_with_io_uring(file, data.as_ptr(), data.len(), 0), data.len() as i64);
    });
}

#[test]
fn io_uring_write_does_not_repeat_the_bytes_of_the_previous_call() {
    const LENGTH: usize = REQUEST_BYTES;
    let directory = SharedDirectory::create();
    let [writer, other_writer] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let (mut ring, mut storage) = (IoUring::new(1).unwrap(), vec![1; LENGTH + PAGE_BYTES]);
    let data = align_buffer(&mut storage, 0, LENGTH);
    let offsets = [0, 1, 2, 3].map(|index| 100 + index * LENGTH as u64);
    for offset in offsets {
        other_writer.write_all_at(&[2], offset - 1).unwrap();
        assert_eq!(write_to_ring(&mut ring, &writer, data.as_ptr(), LENGTH, offset), LENGTH as i64);
    }
    assert_eq!(offsets.map(|offset| read_range(&other_writer, offset - 1, 2)), [[2, 1]; 4]);
}

#[test]
fn failed_asynchronous_write_keeps_the_data_of_another_mount() {
    for write_call in [write_with_aio, write_with_io_uring] {
        let directory = SharedDirectory::create();
        let other_writer = directory.open_file(1, "file");
        let path = directory.get_path(0, "file");
        let writer = OpenOptions::new().write(true).custom_flags(libc::O_DIRECT).open(path).unwrap();
        other_writer.write_all_at(b"data", 0).unwrap();
        assert_eq!(write_call(&writer, std::ptr::null(), 10, 100), -i64::from(libc::EFAULT));
        assert_eq!(read_range(&other_writer, 0, 10), b"data");
    }
}
