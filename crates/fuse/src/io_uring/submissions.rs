//! Searches a caller's io_uring submission queues, whose entries stay in its memory until it reuses them.

use bytes::Buf;
use epochfs_client::metadata::InodeId;
use io_uring::opcode::{Read, ReadFixed, Readv, ReadvFixed, Write, WriteFixed, Writev, WritevFixed};
use io_uring::squeue::Flags;
use procfs::process::{MMapPath, Process};

use super::DirectRequest;
use crate::caller::read_memory;
use crate::data_call::Direction;
use crate::descriptor_info::find_descriptor;

/// `IORING_OFF_SQES`, the offset at which a ring's submission entries are mapped.
const ENTRIES_MAPPING_OFFSET: u64 = 0x1000_0000;
const ENTRY_BYTES: usize = 64;

/// Returns whether an entry with the offset -1 can have caused `request` for `inode_id`. It reads the caller's memory.
pub fn has_entry_without_offset(request: DirectRequest, inode_id: InodeId) -> bool {
    let mappings = Process::new(request.thread_id as i32).and_then(|process| process.maps());
    let mut queues = mappings.into_iter().flatten().filter(|mapping| {
        mapping.offset == ENTRIES_MAPPING_OFFSET
            && matches!(&mapping.pathname, MMapPath::Path(path) if path.as_os_str() == "anon_inode:[io_uring]")
    });
    queues.any(|mapping| {
        let (start_address, end_address) = mapping.address;
        let mut entries = vec![0; (end_address - start_address) as usize];
        read_memory(request.thread_id, start_address, &mut entries).is_some()
            && entries.as_chunks().0.iter().any(|entry| is_matching_entry(entry, request, inode_id))
    })
}

/// `entry` has the layout of `struct io_uring_sqe`.
fn is_matching_entry(entry: &[u8; ENTRY_BYTES], request: DirectRequest, inode_id: InodeId) -> bool {
    let (opcode, entry_flags) = (entry[0], Flags::from_bits_retain(entry[1]));
    let (descriptor, offset, call_flags) =
        ((&entry[4..]).get_i32_ne(), (&entry[8..]).get_u64_ne(), (&entry[28..]).get_i32_ne());
    let opcodes = match request.direction {
        Direction::Read => [Read::CODE, ReadFixed::CODE, Readv::CODE, ReadvFixed::CODE],
        Direction::Write => [Write::CODE, WriteFixed::CODE, Writev::CODE, WritevFixed::CODE],
    };
    let has_request_offset =
        || find_descriptor(request.thread_id, descriptor, inode_id).is_some_and(|info| info.offset == request.offset);
    // A registered file has no descriptor that could be compared.
    offset == u64::MAX
        && opcodes.contains(&opcode)
        && call_flags & libc::RWF_APPEND == 0
        && (entry_flags.contains(Flags::FIXED_FILE) || has_request_offset())
}
