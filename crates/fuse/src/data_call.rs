//! The arguments of the system call behind a read or write request, which the kernel may have split.

use crate::caller::{SystemCall, read_memory};

/// Upper limit of the segments in one vectored call (`IOV_MAX`), and of the operations that are read of one `io_submit`.
pub const MAX_SEGMENT_COUNT: u64 = 1024;
/// The kernel shortens a longer call to this length (`MAX_RW_COUNT`).
const MAX_CALL_BYTES: u64 = 0x7fff_f000;
/// `IOCB_CMD_PREAD` and `IOCB_CMD_PWRITE`.
const AIO_PLAIN_OPCODES: [u16; 2] = [0, 1];
/// `IOCB_CMD_PREADV` and `IOCB_CMD_PWRITEV`.
const AIO_VECTORED_OPCODES: [u16; 2] = [7, 8];

/// A range of the caller's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Segment {
    address: u64,
    length: u64,
}

/// A call of the `read` or `write` family, or one operation of an `io_submit`.
#[derive(Debug)]
pub struct DataCall {
    thread_id: u32,
    segments: Vec<Segment>,
    /// The `RWF_` flags.
    flags: i32,
    /// The file offset of an operation that was submitted with others.
    start_offset: Option<u64>,
}

impl DataCall {
    /// Returns whether [`Self::decode`] reads the caller's memory.
    pub fn has_arguments_in_memory(system_call: SystemCall) -> bool {
        !matches!(system_call.number, libc::SYS_read | libc::SYS_pread64 | libc::SYS_write | libc::SYS_pwrite64)
    }

    /// Returns the call that has caused a request for the file offset `offset`, or `None` if that is not certain.
    pub fn decode(thread_id: u32, system_call: SystemCall, offset: u64) -> Option<Self> {
        let [_, address, count, _, _, flags] = system_call.arguments;
        let (segments, flags) = match system_call.number {
            _ if !Self::has_arguments_in_memory(system_call) => (vec![Segment { address, length: count }], 0),
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_writev | libc::SYS_pwritev => {
                (read_segments(thread_id, address, count)?, 0)
            }
            libc::SYS_preadv2 | libc::SYS_pwritev2 => (read_segments(thread_id, address, count)?, flags as i32),
            libc::SYS_io_submit => return find_submitted_operation(thread_id, system_call, offset),
            _ => return None,
        };
        Some(Self { thread_id, segments, flags, start_offset: None })
    }

    /// Returns false if an earlier request of the call was not recognized, so that its progress is unknown.
    pub fn may_start_at(&self, offset: u64) -> bool {
        self.start_offset.is_none_or(|start_offset| start_offset == offset)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.segments.iter().map(|segment| segment.length).fold(0, u64::saturating_add).min(MAX_CALL_BYTES)
    }

    pub fn get_segment_count(&self) -> u64 {
        self.segments.len() as u64
    }

    /// Returns whether a write appends. FUSE passes on only the descriptor's `O_APPEND`.
    pub fn is_append(&self, has_append_flag: bool) -> bool {
        self.flags & libc::RWF_APPEND != 0 || (has_append_flag && self.flags & libc::RWF_NOAPPEND == 0)
    }

    /// Returns how many bytes of a write remain after `received_byte_count`, which end at the file offset `end_offset`.
    ///
    /// The result is zero unless the kernel will send another request: it ends the call without notice at
    /// `RLIMIT_FSIZE` and at an unreadable page. This function reads the caller's memory.
    pub fn count_remaining_write_bytes(&self, received_byte_count: u64, end_offset: u64) -> u64 {
        let remaining_byte_count = self.get_byte_count().saturating_sub(received_byte_count);
        if remaining_byte_count == 0 || !self.is_byte_readable(received_byte_count) {
            return 0;
        }
        get_file_size_limit(self.thread_id).unwrap_or(0).saturating_sub(end_offset).min(remaining_byte_count)
    }

    fn is_byte_readable(&self, mut byte_index: u64) -> bool {
        for segment in &self.segments {
            if byte_index < segment.length {
                return read_memory(self.thread_id, segment.address.wrapping_add(byte_index), &mut [0]).is_some();
            }
            byte_index -= segment.length;
        }
        false
    }
}

/// Returns the only operation of an `io_submit` that can have caused a request for `offset`.
///
/// The kernel runs the operations one after another during the call, because the mount declines `FUSE_ASYNC_DIO`.
fn find_submitted_operation(thread_id: u32, system_call: SystemCall, offset: u64) -> Option<DataCall> {
    let [_, operation_count, list_address, ..] = system_call.arguments;
    if operation_count > MAX_SEGMENT_COUNT {
        return None;
    }
    let mut candidates = Vec::new();
    for address in read_words(thread_id, list_address, operation_count as usize)? {
        // The little-endian layout of `struct iocb`.
        let [_, key_and_flags, opcode_and_descriptor, address, count, start_offset] =
            read_words(thread_id, address, 6)?.try_into().ok()?;
        let segments = match opcode_and_descriptor as u16 {
            opcode if AIO_PLAIN_OPCODES.contains(&opcode) => vec![Segment { address, length: count }],
            opcode if AIO_VECTORED_OPCODES.contains(&opcode) => read_segments(thread_id, address, count)?,
            _ => continue,
        };
        let call = DataCall {
            thread_id,
            segments,
            flags: (key_and_flags >> 32) as i32,
            start_offset: (operation_count > 1).then_some(start_offset),
        };
        let covers_offset = (start_offset..start_offset.saturating_add(call.get_byte_count())).contains(&offset);
        if covers_offset || call.is_append(false) || operation_count == 1 {
            candidates.push(call);
        }
    }
    candidates.pop().filter(|_| candidates.is_empty())
}

/// Returns the `iovec` array at `address` in the memory of `thread_id`.
fn read_segments(thread_id: u32, address: u64, count_argument: u64) -> Option<Vec<Segment>> {
    // The kernel reads only the low half of the register.
    let segment_count = u64::from(count_argument as u32).min(MAX_SEGMENT_COUNT);
    let words = read_words(thread_id, address, 2 * segment_count as usize)?;
    Some(words.as_chunks().0.iter().map(|&[address, length]| Segment { address, length }).collect())
}

fn read_words(thread_id: u32, address: u64, word_count: usize) -> Option<Vec<u64>> {
    let mut bytes = vec![0; word_count * size_of::<u64>()];
    read_memory(thread_id, address, &mut bytes)?;
    Some(bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).collect())
}

/// Returns the soft `RLIMIT_FSIZE` of `thread_id`. The safe wrappers of `prlimit` cannot read a limit without setting it.
#[allow(unsafe_code)]
fn get_file_size_limit(thread_id: u32) -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: a null new limit is permitted, and the old limit is written to a live `rlimit`.
    let result = unsafe { libc::prlimit(thread_id as i32, libc::RLIMIT_FSIZE, std::ptr::null(), &raw mut limit) };
    (result == 0).then_some(limit.rlim_cur)
}

#[cfg(test)]
mod tests {
    use std::io::{IoSlice, Read, Write};

    use super::*;
    use crate::caller::CallInspector;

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
        assert!(inspector.may_be_in_call(thread_id, system_call));
        let call = DataCall::decode(thread_id, system_call, 0).unwrap();
        assert_eq!(call.count_remaining_write_bytes(5, 5), (4 << 20) + 2);

        std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
        assert_eq!((call.get_byte_count(), call.segments.len()), (writing_thread.join().unwrap() as u64, 3));
    }
}
