//! Searches a caller's io_uring submission queues, whose entries stay in its memory until it reuses them.

use bytes::Buf;
use epochfs_client::metadata::InodeId;
use io_uring::opcode::{Read, ReadFixed, Readv, ReadvFixed, Write, WriteFixed, Writev, WritevFixed};
use io_uring::squeue::Flags;
use procfs::process::{MMapPath, Process};
use rustc_hash::FxHashSet;

use super::DirectRequest;
use crate::caller::read_memory;
use crate::data_call::Direction;
use crate::descriptor_info::find_descriptor;

/// `IORING_OFF_SQES`, the offset at which a ring's submission entries are mapped.
const ENTRIES_MAPPING_OFFSET: u64 = 0x1000_0000;
const ENTRY_BYTES: usize = 64;

/// The properties of a read or write entry that its FUSE requests do not show.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Submission {
    /// `None` for a registered file, which can be any file.
    descriptor: Option<i32>,
    has_offset: bool,
    is_append: bool,
}

/// Returns whether an entry with the offset -1 can have caused `request` for `inode_id`.
pub fn has_entry_without_offset(request: DirectRequest, inode_id: InodeId) -> bool {
    let has_request_offset = |descriptor| {
        find_descriptor(request.thread_id, descriptor, inode_id).is_some_and(|info| info.offset == request.offset)
    };
    list_submissions(request.thread_id, request.direction)
        .iter()
        .any(|entry| !entry.has_offset && !entry.is_append && entry.descriptor.is_none_or(has_request_offset))
}

/// Returns whether the queues of `thread_id` have a write to `inode_id` with `RWF_APPEND`, or `None` if they have no
/// write to it.
pub fn find_append_flag(thread_id: u32, inode_id: InodeId) -> Option<bool> {
    let is_inode = |descriptor| find_descriptor(thread_id, descriptor, inode_id).is_some();
    let entries = list_submissions(thread_id, Direction::Write).into_iter();
    entries.filter(|entry| entry.descriptor.is_none_or(is_inode)).map(|entry| entry.is_append).max()
}

/// It reads the caller's memory, and can block.
fn list_submissions(thread_id: u32, direction: Direction) -> FxHashSet<Submission> {
    let mappings = Process::new(thread_id as i32).and_then(|process| process.maps());
    let mut submissions = FxHashSet::default();
    for mapping in mappings.into_iter().flatten().filter(|mapping| mapping.offset == ENTRIES_MAPPING_OFFSET) {
        if matches!(&mapping.pathname, MMapPath::Path(path) if path.as_os_str() == "anon_inode:[io_uring]") {
            let (start_address, end_address) = mapping.address;
            let mut entries = vec![0; (end_address - start_address) as usize];
            if read_memory(thread_id, start_address, &mut entries).is_some() {
                submissions.extend(entries.as_chunks().0.iter().filter_map(|entry| parse_entry(entry, direction)));
            }
        }
    }
    submissions
}

/// `entry` has the layout of `struct io_uring_sqe`.
fn parse_entry(entry: &[u8; ENTRY_BYTES], direction: Direction) -> Option<Submission> {
    let opcodes = match direction {
        Direction::Read => [Read::CODE, ReadFixed::CODE, Readv::CODE, ReadvFixed::CODE],
        Direction::Write => [Write::CODE, WriteFixed::CODE, Writev::CODE, WritevFixed::CODE],
    };
    let is_registered = Flags::from_bits_retain(entry[1]).contains(Flags::FIXED_FILE);
    opcodes.contains(&entry[0]).then(|| Submission {
        descriptor: (!is_registered).then(|| (&entry[4..]).get_i32_ne()),
        has_offset: (&entry[8..]).get_u64_ne() != u64::MAX,
        is_append: (&entry[28..]).get_i32_ne() & libc::RWF_APPEND != 0,
    })
}
