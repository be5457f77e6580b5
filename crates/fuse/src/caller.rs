//! Inspection, through `/proc`, of the thread that waits for a FUSE reply.
//!
//! FUSE requests do not say which system call caused them. Each function here returns `None` or nothing if the caller
//! cannot be inspected, and its user must be right without the answer.

pub mod data_call;
mod descriptor_info;
mod mapped_buffers;
pub mod submissions;
pub mod thread_paths;

use std::fs::File;
use std::hash::{Hash, Hasher};
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::Buffer;
use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::data_call::{DataCall, Direction};
pub use self::thread_paths::get_procfs_thread_id;
use self::thread_paths::{find_task_path, find_thread_path};
use crate::fatal_signal::shows_pending_kill;
use crate::kernel_permissions::CheckedPermissions;

/// Upper limit of the descriptors of one kind of `/proc/TID` file that stay open.
const MAX_CACHED_FILE_COUNT: usize = 256;
/// A caller that has queued its request but is not asleep yet gets this many yields, and then sleeps.
const YIELD_ATTEMPT_COUNT: u32 = 8;
const MAX_ATTEMPT_COUNT: u32 = 100_000;
const RETRY_DELAY: Duration = Duration::from_micros(20);

/// The sender of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub thread_id: u32,
    pub user_id: Option<u32>,
    /// The owner and mode with which the kernel has permitted the request, if they are known.
    pub checked_permissions: Option<CheckedPermissions>,
}

impl Hash for Caller {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.thread_id, self.user_id).hash(hasher);
    }
}

impl From<&fuser::Request> for Caller {
    fn from(request: &fuser::Request) -> Self {
        Self { thread_id: request.pid(), user_id: request.uid(), checked_permissions: None }
    }
}

/// A system call in which a thread is blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SystemCall {
    pub number: i64,
    pub arguments: [u64; 6],
}

impl SystemCall {
    /// Returns whether the call changes an open file description lock.
    pub fn sets_description_lock(self) -> bool {
        self.number == libc::SYS_fcntl && matches!(self.arguments[1] as i32, libc::F_OFD_SETLK | libc::F_OFD_SETLKW)
    }

    /// Returns whether the call is `ftruncate`, or `ftruncate` or `ftruncate64` of i386.
    pub fn is_ftruncate(self) -> bool {
        self.number == libc::SYS_ftruncate || (cfg!(target_arch = "x86_64") && matches!(self.number, 93 | 194))
    }

    /// Returns whether the call writes the pages of a pipe. The kernel makes a separate write of each filling of it.
    pub fn is_splice(self) -> bool {
        self.number == libc::SYS_splice || self.refills_pipe()
    }

    /// Returns whether the call can write several fillings of a pipe.
    pub fn refills_pipe(self) -> bool {
        matches!(self.number, libc::SYS_sendfile | libc::SYS_copy_file_range)
    }

    /// Returns whether the call resolves a path, and does not return attributes.
    pub fn only_checks_permissions(self) -> bool {
        matches!(self.number, libc::SYS_openat | libc::SYS_mkdirat | libc::SYS_unlinkat)
    }

    /// Returns whether the call is one of the forms of `link`.
    pub fn is_link(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.number == libc::SYS_link {
            return true;
        }
        self.number == libc::SYS_linkat
    }

    /// Returns whether the call is one of the forms of `rename`.
    pub fn is_rename(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.number == libc::SYS_rename {
            return true;
        }
        matches!(self.number, libc::SYS_renameat | libc::SYS_renameat2)
    }

    /// Returns whether the call is an `openat`.
    pub fn is_open(self) -> bool {
        self.number == libc::SYS_openat
    }

    /// Returns whether the call is an `openat` with `O_CREAT`.
    pub fn is_creating_open(self) -> bool {
        self.number == libc::SYS_openat && self.arguments[2] & libc::O_CREAT as u64 != 0
    }

    /// Returns whether the call is an `openat` with `O_CREAT` and `O_EXCL`.
    pub fn is_exclusive_create(self) -> bool {
        self.is_creating_open() && self.arguments[2] & libc::O_EXCL as u64 != 0
    }

    /// Returns whether the call is an `openat` with `O_WRONLY` or `O_RDWR`.
    pub fn is_writing_open(self) -> bool {
        self.number == libc::SYS_openat && self.arguments[2] & libc::O_ACCMODE as u64 != libc::O_RDONLY as u64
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

/// A system call that has a path argument.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathCall {
    pub system_call: SystemCall,
    pub path: Vec<u8>,
}

#[cfg(test)]
impl PathCall {
    pub fn new(path: &str) -> Self {
        Self { system_call: SystemCall { number: libc::SYS_openat, arguments: [0; 6] }, path: path.into() }
    }
}

#[derive(Debug, PartialEq, Eq)]
enum ThreadState {
    Running,
    Blocked(SystemCall),
    /// The thread has exited, is outside a system call, or this process may not trace it.
    Unknown,
}

/// The open `/proc` files of one thread. Reading `syscall` fails once it has exited.
struct ThreadFiles {
    syscall: File,
    pagemap: OnceLock<Option<File>>,
}

/// Reads the system calls of other threads.
pub struct CallInspector {
    /// One fewer than there are FUSE threads. Reading a process's memory waits for its address space lock, whose holder
    /// can be waiting for a FUSE reply, as `munmap` does.
    memory_read_permits: Semaphore,
    /// Opening a file costs several times as much as reading it.
    files_by_thread_id: Mutex<FxHashMap<u32, Arc<ThreadFiles>>>,
    /// `/proc/TID/stat`, which needs no permission to trace the thread.
    stat_files_by_thread_id: Mutex<FxHashMap<u32, Arc<File>>>,
    has_foreign_callers: AtomicBool,
}

impl CallInspector {
    pub fn new(fuse_thread_count: usize) -> Self {
        Self {
            memory_read_permits: Semaphore::new(fuse_thread_count - 1),
            files_by_thread_id: Mutex::default(),
            stat_files_by_thread_id: Mutex::default(),
            has_foreign_callers: AtomicBool::new(false),
        }
    }

    /// Records the sender of a request that the kernel sends only for a process.
    pub fn record_caller(&self, thread_id: u32) {
        if thread_id == 0 {
            self.has_foreign_callers.store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether a process outside the mount's PID namespace has used the mount.
    pub fn has_foreign_callers(&self) -> bool {
        self.has_foreign_callers.load(Ordering::Relaxed)
    }

    /// Like [`DataCall::decode`]. It reads the caller's memory on another thread if it could block the last FUSE thread.
    pub async fn decode_call(
        &self,
        thread_id: u32,
        system_call: SystemCall,
        direction: Direction,
        offset: u64,
        has_append_flag: bool,
    ) -> Option<DataCall> {
        let decode = move || DataCall::decode(thread_id, system_call, direction, offset, has_append_flag);
        match DataCall::may_read_memory(system_call).then(|| self.memory_read_permits.try_acquire()).transpose() {
            Ok(_permit) => decode(),
            Err(_) => epochfs_runtime::run_blocking(decode).await,
        }
    }

    /// Returns a permit to wait for a FUSE reply on a FUSE thread, unless no other one could then send it.
    pub fn try_block_fuse_thread(&self) -> Option<SemaphorePermit<'_>> {
        self.memory_read_permits.try_acquire().ok()
    }

    /// Returns `length` bytes at `address` in the memory of `thread_id`, which must be waiting for a reply.
    pub async fn copy_buffer(&self, thread_id: u32, address: u64, length: usize) -> Option<Bytes> {
        let copy = move || {
            let mut buffer = Buffer::allocate(length);
            read_memory(thread_id, address, &mut buffer).map(|()| buffer.into_bytes())
        };
        // A fault of a mapped page can wait for the cluster, and the request's task must notice a kill meanwhile.
        let buffer = RemoteIoVec { base: address as usize, len: length };
        if !self.files_by_thread_id.lock().contains_key(&thread_id) {
            self.open_syscall_file(thread_id);
        }
        let is_private = self.has_private_pages(thread_id, &[buffer]) == Some(true);
        match self.try_block_fuse_thread().filter(|_| is_private) {
            Some(_permit) => copy(),
            None => crate::kernel_calls::run_kernel_call(copy).await,
        }
    }

    /// Returns `system_call` of `thread_id`, which must be waiting for a lookup, with a guess of its first path argument.
    pub fn read_path(&self, thread_id: u32, system_call: SystemCall) -> Option<PathCall> {
        let [first_argument, second_argument, ..] = system_call.arguments;
        let is_descriptor = first_argument as i32 == libc::AT_FDCWD || first_argument <= u16::MAX.into();
        let _permit = self.memory_read_permits.try_acquire().ok()?;
        let path = read_string(thread_id, if is_descriptor { second_argument } else { first_argument })?;
        Some(PathCall { system_call, path })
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

    /// Returns whether `thread_id`, which is in a system call, has received a fatal signal.
    pub fn has_pending_kill(&self, thread_id: u32) -> bool {
        let read_signals = |file: Arc<File>| {
            let mut buffer = [0; 1024];
            let length = file.read_at(&mut buffer, 0).ok()?;
            Some(shows_pending_kill(&buffer[..length]))
        };
        let open_file = || {
            let file = File::open(find_task_path(thread_id, "stat")?).ok()?;
            Some(cache_files(&self.stat_files_by_thread_id, thread_id, file))
        };
        let cached_file = self.stat_files_by_thread_id.lock().get(&thread_id).cloned();
        thread_id != 0 && cached_file.and_then(read_signals).or_else(|| read_signals(open_file()?)) == Some(true)
    }

    pub fn can_inspect(&self, thread_id: u32) -> bool {
        self.read_state(thread_id) != ThreadState::Unknown
    }

    /// Returns the call in which `thread_id` is blocked now. It can wait for an `execve` of that thread.
    pub fn find_blocked_call(&self, thread_id: u32) -> Option<SystemCall> {
        match self.read_state(thread_id) {
            ThreadState::Blocked(system_call) => Some(system_call),
            _ => None,
        }
    }

    pub fn is_blocked_in(&self, thread_id: u32, call_number: i64) -> bool {
        self.find_blocked_call(thread_id).is_some_and(|call| call.number == call_number)
    }

    /// Returns whether `thread_id` is seen in a call that splices, or `None` if it is not blocked.
    pub fn is_splicing(&self, thread_id: u32) -> Option<bool> {
        match self.read_state(thread_id) {
            ThreadState::Running => None,
            state => Some(matches!(state, ThreadState::Blocked(call) if call.is_splice())),
        }
    }

    fn read_state(&self, thread_id: u32) -> ThreadState {
        let cached_file = self.files_by_thread_id.lock().get(&thread_id).cloned();
        // The cached descriptor fails once its thread has exited, and a new thread can have the same ID.
        let state = cached_file.and_then(|files| read_syscall_file(&files.syscall));
        state.or_else(|| read_syscall_file(&self.open_syscall_file(thread_id)?.syscall)).unwrap_or(ThreadState::Unknown)
    }

    fn open_syscall_file(&self, thread_id: u32) -> Option<Arc<ThreadFiles>> {
        let syscall = File::open(find_thread_path(thread_id, "syscall")?).ok()?;
        Some(cache_files(&self.files_by_thread_id, thread_id, ThreadFiles { syscall, pagemap: OnceLock::new() }))
    }
}

fn cache_files<T>(cache: &Mutex<FxHashMap<u32, Arc<T>>>, thread_id: u32, files: T) -> Arc<T> {
    let (mut cache, files) = (cache.lock(), Arc::new(files));
    if cache.len() >= MAX_CACHED_FILE_COUNT {
        cache.clear();
    }
    cache.insert(thread_id, files.clone());
    files
}

pub fn is_thread_alive(thread_id: u32) -> bool {
    let pid = rustix::process::Pid::from_raw(thread_id as i32);
    pid.is_some() && rustix::process::getpriority_process(pid) != Err(rustix::io::Errno::SRCH)
}

/// Returns the number of finished write calls of `thread_id`. It tells apart consecutive calls with equal arguments.
pub fn read_write_call_count(thread_id: u32) -> Option<u64> {
    let text = std::fs::read_to_string(find_task_path(thread_id, "io")?).ok()?;
    text.lines().find_map(|line| line.strip_prefix("syscw: "))?.parse().ok()
}

/// Returns the `RLIMIT_FSIZE` of `thread_id`. Unlike `prlimit`, it needs no privilege for another user's process.
pub fn read_file_size_limit(thread_id: u32) -> Option<u64> {
    let text = std::fs::read_to_string(find_thread_path(thread_id, "limits")?).ok()?;
    match text.lines().find_map(|line| line.strip_prefix("Max file size"))?.split_ascii_whitespace().next()? {
        "unlimited" => Some(u64::MAX),
        limit => limit.parse().ok(),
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
    // An io_uring worker has no program counter, and shows the registers of whatever its creator was doing.
    let is_io_uring_worker = fields.next_back()? == "0x0";
    Some(SystemCall { number: if is_io_uring_worker { libc::SYS_io_uring_enter } else { number }, arguments })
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

pub fn read_memory(thread_id: u32, address: u64, buffer: &mut [u8]) -> Option<()> {
    read_buffers(thread_id, &[RemoteIoVec { base: address as usize, len: buffer.len() }], buffer)
}

/// Fills `buffer` from `sources` in the memory of `thread_id`.
fn read_buffers(thread_id: u32, sources: &[RemoteIoVec], buffer: &mut [u8]) -> Option<()> {
    let result = process_vm_readv(Pid::from_raw(thread_id as i32), &mut [IoSliceMut::new(buffer)], sources);
    (result.unwrap_or(0) == buffer.len()).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn io_uring_worker_is_not_taken_for_the_call_of_its_creator() {
        let parse_number = |text| parse_system_call(text).map(|call| call.number);
        assert_eq!(parse_number("1 0x3 0x10 0x20 0x0 0x0 0x0 0x7ffc 0x55aa\n"), Some(1));
        assert_eq!(parse_number("1 0x3 0x10 0x20 0x0 0x0 0x0 0x0 0x0\n"), Some(libc::SYS_io_uring_enter));
    }

    #[tokio::test]
    async fn last_fuse_thread_may_not_read_memory() {
        let (inspector, thread_id) = (CallInspector::new(1), std::process::id());
        let decode = |number| {
            let system_call = SystemCall { number, arguments: [0; 6] };
            inspector.decode_call(thread_id, system_call, Direction::Write, 0, false)
        };
        assert!(futures::FutureExt::now_or_never(decode(libc::SYS_write)).is_some());
        let path_call = SystemCall { number: libc::SYS_openat, arguments: [c"path".as_ptr() as u64; 6] };
        assert_eq!(inspector.read_path(thread_id, path_call), None);
        assert_eq!(CallInspector::new(2).read_path(thread_id, path_call).unwrap().path, b"path");
        assert!(decode(libc::SYS_writev).await.is_some());
    }

    #[test]
    fn thread_in_another_pid_namespace_has_no_system_call() {
        assert_eq!(CallInspector::new(2).find_system_call(0), None);
    }
}
