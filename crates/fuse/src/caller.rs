//! Inspection, through `/proc`, of the thread that waits for a FUSE reply.
//!
//! FUSE requests do not say which system call caused them.

use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

/// Upper limit of the `/proc/TID/syscall` descriptors that stay open.
const MAX_CACHED_FILE_COUNT: usize = 256;
/// Upper limit of the segments in one vectored call (`IOV_MAX`).
pub const MAX_SEGMENT_COUNT: u64 = 1024;
/// The kernel shortens a longer call to this length (`MAX_RW_COUNT`).
const MAX_CALL_BYTES: u64 = 0x7fff_f000;
/// A caller that has queued its request but is not asleep yet gets this many yields, and then sleeps.
const YIELD_ATTEMPT_COUNT: u32 = 8;
const MAX_ATTEMPT_COUNT: u32 = 100_000;
const RETRY_DELAY: Duration = Duration::from_micros(20);

/// A system call in which a thread is blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SystemCall {
    number: i64,
    arguments: [u64; 6],
}

impl SystemCall {
    fn is_vectored_write(self) -> bool {
        matches!(self.number, libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2)
    }

    /// Returns whether the call resolves a path, and does not return attributes.
    pub fn only_checks_permissions(self) -> bool {
        matches!(self.number, libc::SYS_openat | libc::SYS_mkdirat | libc::SYS_unlinkat)
    }

    /// Returns the length of a `read` or `pread` call.
    pub fn get_read_bytes(self) -> Option<u64> {
        matches!(self.number, libc::SYS_read | libc::SYS_pread64).then_some(self.arguments[2])
    }

    /// Returns whether the call returns the attributes of a path, and not those of a descriptor.
    pub fn is_stat_by_path(self) -> bool {
        let flags = match self.number {
            libc::SYS_newfstatat => self.arguments[3],
            libc::SYS_statx => self.arguments[2],
            _ => return false,
        };
        flags & libc::AT_EMPTY_PATH as u64 == 0
    }
}

/// A call of `write`, `pwrite`, `writev`, `pwritev` or `pwritev2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteCall {
    /// Distinguishes this call from a later one of the same thread.
    pub system_call: SystemCall,
    pub byte_count: u64,
    pub segment_count: u64,
}

/// A system call that has a path argument.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathCall {
    system_call: SystemCall,
    pub path: Vec<u8>,
}

#[cfg(test)]
impl PathCall {
    pub fn new(path: &str) -> Self {
        Self { system_call: SystemCall { number: libc::SYS_openat, arguments: [0; 6] }, path: path.into() }
    }
}

/// The caller's memory cannot be read now without a risk of blocking the last FUSE thread.
#[derive(Debug, PartialEq, Eq)]
pub struct WouldBlock;

#[cfg(test)]
impl WriteCall {
    pub fn new(byte_count: u64, segment_count: u64) -> Self {
        let system_call = SystemCall { number: libc::SYS_writev, arguments: [3, byte_count, segment_count, 0, 0, 0] };
        Self { system_call, byte_count, segment_count }
    }
}

#[derive(Debug, PartialEq, Eq)]
enum ThreadState {
    Running,
    Blocked(SystemCall),
    /// The thread has exited, is outside a system call, or this process may not trace it.
    Unknown,
}

/// Reads the system calls of other threads.
pub struct CallInspector {
    /// One fewer than there are FUSE threads. Reading a process's memory waits for its address space lock, whose holder
    /// can be waiting for a FUSE reply, as `munmap` does.
    memory_read_permits: Semaphore,
    /// Opening the file costs several times as much as reading it.
    files_by_thread_id: Mutex<FxHashMap<u32, Arc<File>>>,
}

impl CallInspector {
    pub fn new(fuse_thread_count: usize) -> Self {
        Self { memory_read_permits: Semaphore::new(fuse_thread_count - 1), files_by_thread_id: Mutex::default() }
    }

    /// Like [`Self::find_write_call`], for a FUSE thread.
    pub fn try_find_write_call(&self, thread_id: u32) -> Result<Option<WriteCall>, WouldBlock> {
        let Some(system_call) = self.find_system_call(thread_id) else { return Ok(None) };
        let permit = system_call.is_vectored_write().then(|| self.memory_read_permits.try_acquire());
        let _permit = permit.transpose().map_err(|_| WouldBlock)?;
        Ok(decode_write_call(thread_id, system_call))
    }

    /// Returns the call of `thread_id`, which must be waiting for a lookup, with a guess of its first path argument.
    pub fn find_path_call(&self, thread_id: u32) -> Option<PathCall> {
        let system_call = self.find_system_call(thread_id)?;
        let [first_argument, second_argument, ..] = system_call.arguments;
        let is_descriptor = first_argument as i32 == libc::AT_FDCWD || first_argument <= u16::MAX.into();
        let _permit = self.memory_read_permits.try_acquire().ok()?;
        let path = read_string(thread_id, if is_descriptor { second_argument } else { first_argument })?;
        Some(PathCall { system_call, path })
    }

    /// Returns the write call of `thread_id`, which must be waiting for a reply from this process.
    ///
    /// Returns `None` if the thread cannot be inspected, or writes with another system call.
    pub fn find_write_call(&self, thread_id: u32) -> Option<WriteCall> {
        decode_write_call(thread_id, self.find_system_call(thread_id)?)
    }

    /// Returns the system call of `thread_id`, which must be waiting for a reply from this process.
    pub fn find_system_call(&self, thread_id: u32) -> Option<SystemCall> {
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            match self.read_state(thread_id) {
                ThreadState::Blocked(system_call) => return Some(system_call),
                ThreadState::Unknown => return None,
                ThreadState::Running if attempt_index < YIELD_ATTEMPT_COUNT => std::thread::yield_now(),
                ThreadState::Running => std::thread::sleep(RETRY_DELAY),
            }
        }
        None
    }

    pub fn can_inspect(&self, thread_id: u32) -> bool {
        self.read_state(thread_id) != ThreadState::Unknown
    }

    /// Returns false if `thread_id` has certainly returned from `system_call`.
    pub fn may_be_in_call(&self, thread_id: u32, system_call: SystemCall) -> bool {
        let state = self.read_state(thread_id);
        state == ThreadState::Running || state == ThreadState::Blocked(system_call)
    }

    fn read_state(&self, thread_id: u32) -> ThreadState {
        let cached_file = self.files_by_thread_id.lock().get(&thread_id).cloned();
        // The cached descriptor fails once its thread has exited, and a new thread can have the same ID.
        let state = cached_file.and_then(|file| read_syscall_file(&file));
        state.or_else(|| read_syscall_file(&*self.open_syscall_file(thread_id)?)).unwrap_or(ThreadState::Unknown)
    }

    fn open_syscall_file(&self, thread_id: u32) -> Option<Arc<File>> {
        let file = Arc::new(File::open(format!("/proc/{thread_id}/syscall")).ok()?);
        let mut files = self.files_by_thread_id.lock();
        if files.len() >= MAX_CACHED_FILE_COUNT {
            files.clear();
        }
        files.insert(thread_id, file.clone());
        Some(file)
    }
}

fn read_syscall_file(file: &File) -> Option<ThreadState> {
    let mut buffer = [0; 256];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let text = std::str::from_utf8(&buffer[..length]).ok()?;
    if text.starts_with("running") {
        return Some(ThreadState::Running);
    }
    Some(parse_system_call(text).map_or(ThreadState::Unknown, ThreadState::Blocked))
}

fn parse_system_call(text: &str) -> Option<SystemCall> {
    let mut fields = text.split_ascii_whitespace();
    let number = fields.next()?.parse().ok()?;
    let mut arguments = [0; 6];
    for argument in &mut arguments {
        *argument = u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok()?;
    }
    Some(SystemCall { number, arguments })
}

fn decode_write_call(thread_id: u32, system_call: SystemCall) -> Option<WriteCall> {
    let [_, address, count, ..] = system_call.arguments;
    let (byte_count, segment_count) = match system_call.number {
        libc::SYS_write | libc::SYS_pwrite64 => (count, 1),
        _ if system_call.is_vectored_write() => {
            // The kernel reads only the low half of the register.
            let segment_count = u64::from(count as u32).min(MAX_SEGMENT_COUNT);
            (sum_segment_lengths(thread_id, address, segment_count)?, segment_count)
        }
        _ => return None,
    };
    Some(WriteCall { system_call, byte_count: byte_count.min(MAX_CALL_BYTES), segment_count })
}

/// Returns the total length of the `iovec` array at `address` in the memory of `thread_id`.
fn sum_segment_lengths(thread_id: u32, address: u64, segment_count: u64) -> Option<u64> {
    let mut vector = vec![0; segment_count as usize * size_of::<libc::iovec>()];
    read_memory(thread_id, address, &mut vector)?;
    let (words, _) = vector.as_chunks();
    let lengths = words.iter().skip(1).step_by(2).map(|word| usize::from_ne_bytes(*word) as u64);
    Some(lengths.fold(0, u64::saturating_add))
}

/// Returns the string at `address` in the memory of `thread_id`. It touches no page beyond the terminator.
fn read_string(thread_id: u32, address: u64) -> Option<Vec<u8>> {
    const STEP_BYTES: u64 = 256;
    let mut string = Vec::new();
    while string.len() < libc::PATH_MAX as usize {
        let (start_index, step_address) = (string.len(), address.checked_add(string.len() as u64)?);
        string.resize(start_index + (STEP_BYTES - step_address % STEP_BYTES) as usize, 0);
        read_memory(thread_id, step_address, &mut string[start_index..])?;
        if let Some(length) = string[start_index..].iter().position(|byte| *byte == 0) {
            string.truncate(start_index + length);
            return Some(string);
        }
    }
    None
}

fn read_memory(thread_id: u32, address: u64, buffer: &mut [u8]) -> Option<()> {
    let source = RemoteIoVec { base: address as usize, len: buffer.len() };
    let length = process_vm_readv(Pid::from_raw(thread_id as i32), &mut [IoSliceMut::new(buffer)], &[source]).ok()?;
    (length == source.len).then_some(())
}

#[cfg(test)]
mod tests {
    use std::io::{IoSlice, Read, Write};

    use super::*;

    #[test]
    fn finds_the_total_length_of_a_blocked_vectored_write() {
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        let writing_thread = std::thread::spawn(move || {
            let thread_link = std::fs::read_link("/proc/thread-self").unwrap();
            let thread_id: u32 = thread_link.file_name().unwrap().to_str().unwrap().parse().unwrap();
            let (thread_id_bytes, data) = (thread_id.to_ne_bytes(), vec![7; 4 << 20]);
            writer.write_vectored(&[IoSlice::new(&thread_id_bytes), IoSlice::new(&data), IoSlice::new(b"end")]).unwrap()
        });
        let mut thread_id_bytes = [0; 4];
        reader.read_exact(&mut thread_id_bytes).unwrap();
        let thread_id = u32::from_ne_bytes(thread_id_bytes);

        let inspector = CallInspector::new(2);
        let call = inspector.try_find_write_call(thread_id).unwrap().unwrap();
        assert!(inspector.may_be_in_call(thread_id, call.system_call));
        assert_eq!(CallInspector::new(1).try_find_write_call(thread_id), Err(WouldBlock));

        std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
        assert_eq!((call.byte_count, call.segment_count), (writing_thread.join().unwrap() as u64, 3));
    }

    #[test]
    fn thread_in_another_pid_namespace_has_no_write_call() {
        assert_eq!(CallInspector::new(2).try_find_write_call(0), Ok(None));
    }
}
