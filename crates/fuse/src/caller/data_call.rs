//! The arguments of the system call behind a read or write request, which the kernel may have split.

use std::ops::Range;

use bytes::Buf;
use epochfs_client::metadata::InodeId;
use nix::sys::uio::RemoteIoVec;

use crate::caller::descriptor_info::find_descriptor;
use crate::caller::{SystemCall, read_buffers, read_memory};
use crate::request_limit::{MAX_SEGMENT_COUNT, RequestLimit};

/// `IOCB_CMD_PREAD` and `IOCB_CMD_PWRITE`, by [`Direction`].
const AIO_PLAIN_OPCODES: [u16; 2] = [0, 1];
/// `IOCB_CMD_PREADV` and `IOCB_CMD_PWRITEV`, by [`Direction`].
const AIO_VECTORED_OPCODES: [u16; 2] = [7, 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

/// A range of the caller's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Segment {
    address: u64,
    length: u64,
}

/// How a system call passes its buffers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Signature {
    Buffer,
    Vector,
    VectorWithFlags,
    ControlBlocks,
}

/// Returns the signature of a read or write call, and the size of its pointers in bytes.
///
/// `/proc` does not show the ABI of a call. No x86-64 call with one of the i386 numbers reads or writes a file.
fn find_signature(system_call: SystemCall) -> Option<(Signature, usize)> {
    Some(match system_call.number {
        libc::SYS_read | libc::SYS_write | libc::SYS_pread64 | libc::SYS_pwrite64 => (Signature::Buffer, 8),
        libc::SYS_readv | libc::SYS_writev | libc::SYS_preadv | libc::SYS_pwritev => (Signature::Vector, 8),
        libc::SYS_preadv2 | libc::SYS_pwritev2 => (Signature::VectorWithFlags, 8),
        libc::SYS_io_submit => (Signature::ControlBlocks, 8),
        _ if !cfg!(target_arch = "x86_64") => return None,
        // The i386 numbers of the first three rows, in the same order.
        3 | 4 | 180 | 181 => (Signature::Buffer, 4),
        145 | 146 | 333 | 334 => (Signature::Vector, 4),
        378 | 379 => (Signature::VectorWithFlags, 4),
        _ => return None,
    })
}

/// Returns the direction of a call that has a signature, and whether its fourth argument is a file offset.
fn find_direction(system_call: SystemCall) -> (Direction, bool) {
    match system_call.number {
        libc::SYS_read | libc::SYS_readv => (Direction::Read, false),
        libc::SYS_write | libc::SYS_writev => (Direction::Write, false),
        libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2 => (Direction::Read, true),
        libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2 => (Direction::Write, true),
        // The i386 numbers, in the same order.
        3 | 145 => (Direction::Read, false),
        4 | 146 => (Direction::Write, false),
        180 | 333 | 378 => (Direction::Read, true),
        _ => (Direction::Write, true),
    }
}

/// Returns the length to which the kernel shortens a longer call (`MAX_RW_COUNT`).
fn compute_max_call_bytes(page_size_bytes: u64) -> u64 {
    (1 << 31) - page_size_bytes
}

/// A call of the `read` or `write` family, or one operation of an `io_submit`.
#[derive(Clone, Debug)]
pub struct DataCall {
    thread_id: u32,
    descriptor: i32,
    segments: Vec<Segment>,
    /// The `RWF_` flags.
    flags: i32,
    /// The file offset in the arguments. That of an append is kept only if it was submitted with other operations.
    start_offset: Option<u64>,
}

impl DataCall {
    /// Returns whether the arguments of `system_call` are in the caller's memory.
    pub(super) fn may_read_memory(system_call: SystemCall) -> bool {
        find_signature(system_call).is_some_and(|(signature, _)| signature != Signature::Buffer)
    }

    /// Returns the call that has caused a request for the file offset `offset`, or `None` if that is not certain.
    ///
    /// `has_append_flag` says that the request is a write to a descriptor with `O_APPEND`.
    pub fn decode(
        thread_id: u32,
        system_call: SystemCall,
        direction: Direction,
        offset: u64,
        has_append_flag: bool,
    ) -> Option<Self> {
        let (signature, word_bytes) = find_signature(system_call)?;
        let [descriptor, address, count, low_offset, high_offset, flags] =
            system_call.arguments.map(|value| value & (u64::MAX >> (64 - 8 * word_bytes)));
        let (call_direction, has_offset) = find_direction(system_call);
        let (segments, flags) = match signature {
            Signature::ControlBlocks => {
                let mut calls = list_submitted_operations(thread_id, system_call, direction, offset, has_append_flag)?;
                return calls.pop().filter(|_| calls.is_empty());
            }
            _ if call_direction != direction => return None,
            Signature::Buffer => (vec![Segment { address, length: count }], 0),
            Signature::Vector => (read_segments(thread_id, address, count, word_bytes)?, 0),
            Signature::VectorWithFlags => (read_segments(thread_id, address, count, word_bytes)?, flags as i32),
        };
        let call = Self { thread_id, descriptor: descriptor as i32, segments, flags, start_offset: None };
        let start_offset = if word_bytes == 4 { low_offset | high_offset << 32 } else { low_offset };
        let is_append = direction == Direction::Write && call.is_append(has_append_flag);
        if !has_offset || start_offset == u64::MAX || is_append {
            return Some(call);
        }
        call.covers_offset(start_offset, offset).then_some(Self { start_offset: Some(start_offset), ..call })
    }

    /// Returns the range of `inode_id` that `system_call` is going to write, if it is such a call.
    pub fn find_written_range(thread_id: u32, system_call: SystemCall, inode_id: InodeId) -> Option<Range<u64>> {
        let call = Self::decode(thread_id, system_call, Direction::Write, system_call.arguments[3], false)?;
        let descriptor_offset = find_descriptor(thread_id, call.descriptor, inode_id)?.offset;
        let start_offset = call.start_offset.unwrap_or(descriptor_offset);
        Some(start_offset..start_offset.checked_add(call.get_byte_count())?)
    }

    fn covers_offset(&self, start_offset: u64, offset: u64) -> bool {
        (start_offset..start_offset.saturating_add(self.get_byte_count())).contains(&offset)
    }

    /// Returns whether the call's descriptor refers to `inode_id`.
    ///
    /// The kernel issues linked io_uring operations on a thread whose `/proc/TID/syscall` shows an unrelated call.
    pub fn uses_file(&self, inode_id: InodeId) -> bool {
        find_descriptor(self.thread_id, self.descriptor, inode_id).is_some()
    }

    /// Returns false if an earlier request of the call was not recognized, so that its progress is unknown.
    pub fn may_start_at(&self, offset: u64) -> bool {
        self.start_offset.is_none_or(|start_offset| start_offset == offset)
    }

    pub fn get_byte_count(&self) -> u64 {
        let byte_count = self.segments.iter().map(|segment| segment.length).fold(0, u64::saturating_add);
        byte_count.min(compute_max_call_bytes(rustix::param::page_size() as u64))
    }

    /// Returns whether a write appends. FUSE passes on only the descriptor's `O_APPEND`.
    pub fn is_append(&self, has_append_flag: bool) -> bool {
        self.flags & libc::RWF_APPEND != 0 || (has_append_flag && self.flags & libc::RWF_NOAPPEND == 0)
    }

    /// Returns whether the call can have a request after the one for `range`.
    pub fn may_continue(&self, range: Range<u64>, limit: RequestLimit) -> bool {
        let (length, start_offset) = (range.end - range.start, self.start_offset.unwrap_or(range.start));
        range.end.saturating_sub(start_offset) < self.get_byte_count()
            && limit.may_split(length, self.segments.len() as u64)
    }

    pub fn get_first_request_length(&self, limit: RequestLimit) -> u64 {
        limit.get_first_request_length(self.segments.iter().map(|segment| (segment.address, segment.length)))
    }

    /// Returns the index of the file offset `offset` in the bytes of the call, if that uses `inode_id` and is no append.
    pub fn find_index(&self, inode_id: InodeId, offset: u64) -> Option<u64> {
        // The kernel advances the descriptor's offset only at the end of the call.
        let descriptor_offset = find_descriptor(self.thread_id, self.descriptor, inode_id)?.offset;
        let start_offset = self.start_offset.unwrap_or(descriptor_offset);
        self.covers_offset(start_offset, offset).then(|| offset - start_offset)
    }

    /// Returns at most `max_length` of the call's bytes from `start_index` on, or `None` if any is unreadable.
    pub fn read_bytes(&self, start_index: u64, max_length: usize) -> Option<Vec<u8>> {
        let length = max_length.min(self.get_byte_count().saturating_sub(start_index) as usize);
        let mut bytes = vec![0; length];
        read_buffers(self.thread_id, &self.list_buffers(start_index, length), &mut bytes).map(|()| bytes)
    }

    /// Returns the memory of at most `max_length` of the call's bytes, from `start_index` on.
    pub fn list_buffers(&self, mut start_index: u64, mut max_length: usize) -> Vec<RemoteIoVec> {
        let skip_prefix = |segment: &Segment| {
            let skipped_length = start_index.min(segment.length);
            start_index -= skipped_length;
            let base = segment.address.wrapping_add(skipped_length) as usize;
            let len = (segment.length - skipped_length).min(max_length as u64) as usize;
            max_length -= len;
            RemoteIoVec { base, len }
        };
        Vec::from_iter(self.segments.iter().map(skip_prefix).filter(|source| source.len > 0))
    }
}

/// Returns whether `system_call` is an `io_submit` that may have an operation with `RWF_APPEND`.
pub fn may_submit_append(thread_id: u32, system_call: SystemCall) -> bool {
    system_call.number == libc::SYS_io_submit
        && list_submitted_operations(thread_id, system_call, Direction::Write, 0, false)
            .is_none_or(|calls| calls.iter().any(|call| call.is_append(false)))
}

/// Returns the operations of an `io_submit` that can have caused a request for `offset`.
///
/// The kernel runs the operations one after another during the call, because the mount declines `FUSE_ASYNC_DIO`.
fn list_submitted_operations(
    thread_id: u32,
    system_call: SystemCall,
    direction: Direction,
    offset: u64,
    has_append_flag: bool,
) -> Option<Vec<DataCall>> {
    let [_, operation_count, list_address, ..] = system_call.arguments;
    if operation_count > MAX_SEGMENT_COUNT {
        return None;
    }
    let mut candidates = Vec::new();
    for address in read_words(thread_id, list_address, operation_count as usize, 8)? {
        // The little-endian layout of `struct iocb`.
        let [_, key_and_flags, opcode_and_descriptor, address, count, start_offset] =
            read_words(thread_id, address, 6, 8)?.try_into().ok()?;
        let segments = match opcode_and_descriptor as u16 {
            opcode if opcode == AIO_PLAIN_OPCODES[direction as usize] => vec![Segment { address, length: count }],
            opcode if opcode == AIO_VECTORED_OPCODES[direction as usize] => {
                read_segments(thread_id, address, count, 8)?
            }
            _ => continue,
        };
        let mut call = DataCall {
            thread_id,
            descriptor: (opcode_and_descriptor >> 32) as i32,
            segments,
            flags: (key_and_flags >> 32) as i32,
            start_offset: Some(start_offset),
        };
        if operation_count == 1 && direction == Direction::Write && call.is_append(has_append_flag) {
            call.start_offset = None;
        }
        if call.covers_offset(start_offset, offset) || call.is_append(has_append_flag) {
            candidates.push(call);
        }
    }
    Some(candidates)
}

/// Returns the `iovec` array at `address` in the memory of `thread_id`.
fn read_segments(thread_id: u32, address: u64, count_argument: u64, word_bytes: usize) -> Option<Vec<Segment>> {
    // The kernel reads only the low half of the register.
    let segment_count = u64::from(count_argument as u32).min(MAX_SEGMENT_COUNT);
    let words = read_words(thread_id, address, 2 * segment_count as usize, word_bytes)?;
    Some(words.as_chunks().0.iter().map(|&[address, length]| Segment { address, length }).collect())
}

/// Returns `word_count` little-endian words of `word_bytes` each.
fn read_words(thread_id: u32, address: u64, word_count: usize, word_bytes: usize) -> Option<Vec<u64>> {
    let mut bytes = vec![0; word_count * word_bytes];
    read_memory(thread_id, address, &mut bytes)?;
    Some(bytes.chunks(word_bytes).map(|mut word| word.get_uint_le(word_bytes)).collect())
}

#[cfg(test)]
mod tests {
    use std::io::{IoSlice, Read, Write};

    use super::*;
    use crate::caller::CallInspector;

    #[test]
    fn longest_call_depends_on_the_page_size() {
        assert_eq!([4096, 65_536].map(compute_max_call_bytes), [0x7fff_f000, 0x7fff_0000]);
    }

    #[test]
    fn call_continues_only_after_a_request_that_reaches_a_limit_before_its_end() {
        let limit = RequestLimit::new(256, 4096);
        let may_continue = |segment_count: usize, start_offset, range| {
            let segments =
                vec![Segment { address: 0, length: 2 * limit.max_bytes / segment_count as u64 }; segment_count];
            DataCall { thread_id: 1, descriptor: 0, segments, flags: 0, start_offset }.may_continue(range, limit)
        };
        let second_request = limit.max_bytes..2 * limit.max_bytes;
        assert!(may_continue(1, Some(0), 0..limit.max_bytes) && may_continue(1, None, second_request.clone()));
        assert!(!may_continue(1, Some(0), second_request));
        assert_eq!([2, 1024].map(|segment_count| may_continue(segment_count, None, 0..500_000)), [false, true]);
    }

    #[test]
    fn call_with_an_offset_causes_only_requests_within_its_range() {
        let system_call = SystemCall { number: libc::SYS_pwrite64, arguments: [3, 4096, 100, 1000, 0, 0] };
        let is_decoded = |(offset, has_append_flag)| {
            DataCall::decode(1, system_call, Direction::Write, offset, has_append_flag).is_some()
        };
        let requests = [(999, false), (1000, false), (1099, false), (1100, false), (5000, true)];
        assert_eq!(requests.map(is_decoded), [false, true, true, false, true]);
    }

    #[test]
    fn finds_the_total_length_of_a_blocked_vectored_write() {
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        let writing_thread = std::thread::spawn(move || {
            let (thread_id_bytes, data) = (nix::unistd::gettid().as_raw().to_ne_bytes(), vec![7; 4 << 20]);
            writer.write_vectored(&[IoSlice::new(&thread_id_bytes), IoSlice::new(&data), IoSlice::new(b"end")]).unwrap()
        });
        let mut thread_id_bytes = [0; 4];
        reader.read_exact(&mut thread_id_bytes).unwrap();
        let thread_id = u32::from_ne_bytes(thread_id_bytes);

        let inspector = CallInspector::new(2);
        let system_call = inspector.find_system_call(thread_id).unwrap();
        assert!(inspector.is_blocked_in(thread_id, libc::SYS_writev));
        assert!(DataCall::decode(thread_id, system_call, Direction::Read, 0, false).is_none());
        let call = DataCall::decode(thread_id, system_call, Direction::Write, 0, false).unwrap();
        let pipe_id = rustix::fs::fstat(&reader).unwrap().st_ino;
        assert_eq!([pipe_id, pipe_id + 1].map(|id| call.uses_file(InodeId(id))), [true, false]);

        std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
        assert_eq!((call.get_byte_count(), call.segments.len()), (writing_thread.join().unwrap() as u64, 3));
    }
}
