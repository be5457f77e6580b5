//! Searches a caller's io_uring submission queues, whose entries stay in its memory until it reuses them.

use std::ops::Range;

use bytes::Buf;
use epochfs_client::metadata::InodeId;
use io_uring::opcode::{Read, ReadFixed, Readv, ReadvFixed, Write, WriteFixed, Writev, WritevFixed};
use io_uring::squeue::Flags;
use procfs::process::{MMapPath, MemoryMap, Process};
use rustc_hash::FxHashSet;

use crate::caller::data_call::Direction;
use crate::caller::descriptor_info::find_descriptor;
use crate::caller::read_memory;
use crate::io_uring::DirectRequest;

/// `IORING_OFF_SQES`, the offset at which a ring's submission entries are mapped.
const ENTRIES_MAPPING_OFFSET: u64 = 0x1000_0000;
const ENTRY_BYTES: usize = 64;
/// The sizes of `struct io_rings`, which is one cache line, and of each `struct io_uring_cqe` after it.
const HEADER_BYTES: u64 = 64;
const COMPLETION_BYTES: u64 = 16;
/// `IORING_MAX_ENTRIES`.
const MAX_ENTRY_COUNT: u32 = 32_768;

/// The properties of a read or write entry that its FUSE requests do not show.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Submission {
    /// `None` for a registered file, which can be any file.
    descriptor: Option<i32>,
    /// `None` for the descriptor's offset.
    offset: Option<u64>,
    /// The address and the length of a single buffer that the entry names itself.
    buffer: Option<(u64, u64)>,
    is_append: bool,
    /// Whether the kernel has yet to release the entry. A released one can belong to an operation that has long ended.
    is_pending: bool,
}

/// Returns whether an entry with the offset -1 can have caused `request` for `inode_id`.
pub fn has_entry_without_offset(request: DirectRequest, inode_id: InodeId) -> bool {
    let has_request_offset = |descriptor| {
        find_descriptor(request.thread_id, descriptor, inode_id).is_some_and(|info| info.offset == request.offset)
    };
    list_submissions(request.thread_id, request.direction)
        .iter()
        .any(|entry| entry.offset.is_none() && !entry.is_append && entry.descriptor.is_none_or(has_request_offset))
}

/// Returns whether the writes to `inode_id` in the queues of `thread_id` have `RWF_APPEND`, or `None` if there are none
/// or they disagree.
pub fn find_append_flag(thread_id: u32, inode_id: InodeId) -> Option<bool> {
    let mut flags = list_writes(thread_id, inode_id).map(|entry| entry.is_append);
    flags.next().filter(|flag| flags.all(|other| other == *flag))
}

/// Returns whether a pending write to `inode_id` in the queues of `thread_id` has `RWF_APPEND`. If none is pending, the
/// released ones count.
pub fn has_append_entry(thread_id: u32, inode_id: InodeId) -> bool {
    let (pending, released): (Vec<_>, Vec<_>) = list_writes(thread_id, inode_id).partition(|entry| entry.is_pending);
    if pending.is_empty() { released } else { pending }.iter().any(|entry| entry.is_append)
}

fn list_writes(thread_id: u32, inode_id: InodeId) -> impl Iterator<Item = Submission> {
    let is_inode = move |descriptor| find_descriptor(thread_id, descriptor, inode_id).is_some();
    list_submissions(thread_id, Direction::Write).into_iter().filter(move |entry| entry.descriptor.is_none_or(is_inode))
}

/// Returns the address to which `thread_id` reads `range` of `inode_id`, if all pending entries for it agree on one.
pub fn find_read_address(thread_id: u32, inode_id: InodeId, range: Range<u64>) -> Option<u64> {
    let find_address = |entry: Submission| {
        let descriptor_offset = match entry.descriptor {
            Some(descriptor) => Some(find_descriptor(thread_id, descriptor, inode_id)?.offset),
            None => None,
        };
        let Some((start_offset, (address, length))) = entry.offset.or(descriptor_offset).zip(entry.buffer) else {
            return Some(None);
        };
        let index = range.start.checked_sub(start_offset).filter(|_| range.end - start_offset <= length)?;
        // A registered file can be another one.
        Some(address.checked_add(index).filter(|_| entry.descriptor.is_some()))
    };
    let mut addresses = list_submissions(thread_id, Direction::Read)
        .into_iter()
        .filter(|entry| entry.is_pending)
        .filter_map(find_address);
    addresses.next()?.filter(|address| addresses.all(|other| other == Some(*address)))
}

/// It reads the caller's memory, and can block.
fn list_submissions(thread_id: u32, direction: Direction) -> FxHashSet<Submission> {
    let mappings = Process::new(thread_id as i32).and_then(|process| process.maps());
    let is_ring = |mapping: &MemoryMap| matches!(&mapping.pathname, MMapPath::Path(path) if path.as_os_str() == "anon_inode:[io_uring]");
    let mappings = Vec::from_iter(mappings.into_iter().flatten().filter(is_ring));
    let mut submissions = FxHashSet::default();
    for mapping in mappings.iter().filter(|mapping| mapping.offset == ENTRIES_MAPPING_OFFSET) {
        let (start_address, end_address) = mapping.address;
        let header = mappings.iter().find(|header| header.offset == 0 && header.inode == mapping.inode);
        let mut entries = vec![0; (end_address - start_address) as usize];
        if read_memory(thread_id, start_address, &mut entries).is_some() {
            let pending_indexes = header
                .and_then(|header| read_pending_indexes(thread_id, header.address.0, entries.as_chunks().0))
                .unwrap_or_default();
            let parse_at_index = |(index, entry)| parse_entry(entry, direction, pending_indexes.contains(&index));
            submissions.extend(entries.as_chunks().0.iter().enumerate().filter_map(parse_at_index));
        }
    }
    submissions
}

/// Returns the indexes between the head and the tail of the submission queue whose `struct io_rings` is at `address`.
///
/// The kernel advances the head only after it has issued a batch. Older kernels pad the fields, which gives `None`.
fn read_pending_indexes(thread_id: u32, address: u64, entries: &[[u8; ENTRY_BYTES]]) -> Option<FxHashSet<usize>> {
    let mut words = [[0; 4]; 8];
    read_memory(thread_id, address, words.as_flattened_mut())?;
    let [head, tail, _, _, mask, _, entry_count, completion_count] = words.map(u32::from_ne_bytes);
    let pending_count = tail.wrapping_sub(head);
    if mask.checked_add(1) != Some(entry_count) || entry_count > MAX_ENTRY_COUNT || pending_count > entry_count {
        return None;
    }
    let index_array = read_index_array(thread_id, address, entry_count, completion_count);
    let find_index = |position: usize| {
        // A ring with `IORING_SETUP_NO_SQARRAY` has zeros there, like that of a program that uses only its first entry.
        let is_unused = entries.get(position) == Some(&[0; ENTRY_BYTES]);
        let array = index_array.as_ref().filter(|array| is_unused || array.iter().any(|index| *index != 0));
        array.map_or(position, |array| array[position] as usize)
    };
    Some((0..pending_count).map(|index| find_index((head.wrapping_add(index) & mask) as usize)).collect())
}

/// Returns the index of the entry for each position of the submission queue, if the ring at `address` can have such an array.
fn read_index_array(thread_id: u32, address: u64, entry_count: u32, completion_count: u32) -> Option<Vec<u32>> {
    let array_offset = (HEADER_BYTES + COMPLETION_BYTES * u64::from(completion_count)).next_multiple_of(HEADER_BYTES);
    let mut words = vec![[0; 4]; entry_count as usize];
    read_memory(thread_id, address + array_offset, words.as_flattened_mut())?;
    words.into_iter().map(|word| Some(u32::from_ne_bytes(word)).filter(|index| *index < entry_count)).collect()
}

/// `entry` has the layout of `struct io_uring_sqe`.
fn parse_entry(entry: &[u8; ENTRY_BYTES], direction: Direction, is_pending: bool) -> Option<Submission> {
    let opcodes = match direction {
        Direction::Read => [Read::CODE, ReadFixed::CODE, Readv::CODE, ReadvFixed::CODE],
        Direction::Write => [Write::CODE, WriteFixed::CODE, Writev::CODE, WritevFixed::CODE],
    };
    let flags = Flags::from_bits_retain(entry[1]);
    let is_registered = flags.contains(Flags::FIXED_FILE);
    let has_buffer = opcodes[..2].contains(&entry[0]) && !flags.contains(Flags::BUFFER_SELECT);
    opcodes.contains(&entry[0]).then(|| Submission {
        descriptor: (!is_registered).then(|| (&entry[4..]).get_i32_ne()),
        offset: Some((&entry[8..]).get_u64_ne()).filter(|offset| *offset != u64::MAX),
        buffer: has_buffer.then(|| ((&entry[16..]).get_u64_ne(), (&entry[24..]).get_u32_ne().into())),
        is_append: (&entry[28..]).get_i32_ne() & libc::RWF_APPEND != 0,
        is_pending,
    })
}
