//! Protects the io_uring operations on a kernel whose direct FUSE I/O does not advance their offset.
//!
//! Such a kernel repeats the rest of a short operation at its first offset, and leaves the descriptor's offset unchanged
//! after an operation at the offset -1. The mount fails both kinds of request. See `journal/bugs/uninspected-calls.md`.

pub mod probe;
mod repetitions;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Once, OnceLock};
use std::time::Instant;

use epochfs_client::metadata::InodeId;
use epochfs_runtime::run_blocking;
use fuser::{Errno, OpenFlags};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::probe::{OffsetDefects, PROBE_TIMEOUT};
use self::repetitions::{Repetitions, TrackedRequest};
use crate::caller::data_call::Direction;
use crate::caller::submissions;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::request_limit::RequestLimit;

/// The number of a descriptor's latest request offsets whose recurrence causes a search of the submission queues.
const RECENT_OFFSET_COUNT: usize = 64;

/// What the mount knows about the kernel's io_uring.
#[derive(Default)]
pub struct IoUringSupport {
    /// Empty if the probe has not succeeded, as under a seccomp filter that the callers may not have.
    defects: OnceLock<OffsetDefects>,
    has_probe_ended: watch::Sender<bool>,
    /// io_uring polls a descriptor without `O_NONBLOCK` before its first operation.
    has_received_poll: AtomicBool,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct IoUringSnapshot {
    defects: Option<OffsetDefects>,
    has_received_poll: bool,
}

impl IoUringSupport {
    pub fn take_snapshot(&self) -> Result<IoUringSnapshot, crate::handover::Obstacle> {
        let Self { defects, has_probe_ended, has_received_poll } = self;
        if !*has_probe_ended.borrow() {
            return Err("its tests of the kernel have not ended".to_owned());
        }
        Ok(IoUringSnapshot {
            defects: defects.get().copied(),
            has_received_poll: has_received_poll.load(Ordering::SeqCst),
        })
    }

    pub fn restore_snapshot(&self, IoUringSnapshot { defects, has_received_poll }: IoUringSnapshot) {
        defects.map(|defects| self.defects.set(defects));
        self.has_probe_ended.send_replace(true);
        self.has_received_poll.store(has_received_poll, Ordering::SeqCst);
    }

    pub fn record_poll(&self) {
        self.has_received_poll.store(true, Ordering::SeqCst);
    }

    /// The first callers can overtake the probe. The timeout ends a wait for a directory lock that depends on them.
    async fn wait_for_probe(&self) {
        if self.defects.get().is_none() {
            let mut receiver = self.has_probe_ended.subscribe();
            tokio::time::timeout(PROBE_TIMEOUT, receiver.wait_for(|has_ended| *has_ended)).await.ok();
        }
    }

    /// Returns whether an operation on a descriptor with `flags` keeps its offset, or `None` if that is unknown.
    fn find_defect(&self, flags: OpenFlags) -> Option<bool> {
        let is_direct = flags.0 & libc::O_DIRECT != 0;
        self.defects.get().map(|defects| if is_direct { defects.with_direct_flag } else { defects.without_direct_flag })
    }

    fn may_be_affected(&self, flags: OpenFlags) -> bool {
        self.find_defect(flags) != Some(false)
            && (self.has_received_poll.load(Ordering::SeqCst) || flags.0 & libc::O_NONBLOCK != 0)
    }
}

/// The io_uring operations on one descriptor.
#[derive(Default)]
pub struct IoUringOperations {
    reads: Mutex<Repetitions>,
    writes: Mutex<Repetitions>,
    recent_offsets: Mutex<VecDeque<u64>>,
}

impl IoUringOperations {
    /// Returns whether a request can be followed by its repetition.
    pub fn has_unfinished_call(&self) -> bool {
        !self.reads.lock().is_empty() || !self.writes.lock().is_empty()
    }

    /// Returns whether `offset` is that of a recent accepted request, or there is none.
    fn may_be_descriptor_offset(&self, offset: u64) -> bool {
        let offsets = self.recent_offsets.lock();
        offsets.is_empty() || offsets.contains(&offset)
    }

    fn record_offset(&self, offset: u64) {
        let mut offsets = self.recent_offsets.lock();
        offsets.truncate(RECENT_OFFSET_COUNT - 1);
        offsets.push_front(offset);
    }
}

/// A read or write request that does not come from the page cache.
#[derive(Clone, Copy)]
pub struct DirectRequest {
    pub direction: Direction,
    pub thread_id: u32,
    pub offset: u64,
    pub length: u64,
    pub open_flags: OpenFlags,
    pub limit: RequestLimit,
}

impl DirectRequest {
    /// Runs `operation`, unless the request may have a wrong offset. `count_bytes` returns the count of its result.
    pub async fn run_guarded<T>(
        self,
        state: &MountState,
        file: &OpenFile,
        operation: Pin<&mut impl Future<Output = Result<T, Errno>>>,
        count_bytes: impl FnOnce(&T) -> u64,
    ) -> Result<T, Errno> {
        let (inode_id, operations) = (file.get_file().get_inode(), &file.io_uring_operations);
        if !state.io_uring.may_be_affected(self.open_flags) {
            return operation.await;
        }
        state.io_uring.wait_for_probe().await;
        if !state.io_uring.may_be_affected(self.open_flags) {
            return operation.await;
        }
        let is_from_io_uring = self.identify_io_uring(state, inode_id).await;
        if is_from_io_uring == Some(false) {
            return operation.await;
        }
        let Self { thread_id, offset, length, limit, .. } = self;
        let request = TrackedRequest { thread_id, offset, length, limit, is_identified: is_from_io_uring.is_some() };
        let repetitions = match self.direction {
            Direction::Read => Some(&operations.reads),
            // Without `O_DIRECT`, a worker thread writes, and does not repeat.
            Direction::Write => (self.open_flags.0 & libc::O_DIRECT != 0).then_some(&operations.writes),
        };
        // The error gives a repetition the count of its first attempt, and lets a new call be repeated.
        if repetitions.is_some_and(|repetitions| repetitions.lock().take_repetition(request, Instant::now())) {
            if self.direction == Direction::Read {
                file.split_reads.record_misplaced_repetition(thread_id);
            }
            return Err(Errno::EINTR);
        }
        if thread_id != 0 && self.uses_descriptor_offset(state, file).await {
            return Err(Errno::EINVAL);
        }
        let result = operation.await;
        let byte_count = result.as_ref().map_or(0, count_bytes);
        repetitions.inspect(|repetitions| repetitions.lock().record_reply(request, byte_count));
        result
    }

    fn is_append(self) -> bool {
        self.direction == Direction::Write && self.open_flags.0 & libc::O_APPEND != 0
    }

    /// Returns whether the request comes from io_uring, or `None` if that is unknown.
    ///
    /// The kernel also issues operations on a thread that is in another call, or in none.
    async fn identify_io_uring(self, state: &MountState, inode_id: InodeId) -> Option<bool> {
        let system_call = state.inspector.find_system_call(self.thread_id)?;
        let call =
            state.inspector.decode_call(self.thread_id, system_call, self.direction, self.offset, self.is_append());
        let is_data_call =
            call.await.is_some_and(|call| call.get_byte_count() >= self.length && call.uses_file(inode_id));
        match system_call.number {
            libc::SYS_io_uring_enter => Some(true),
            _ if is_data_call || system_call.is_splice() => Some(false),
            _ => None,
        }
    }

    /// Returns whether the kernel has the defect, and the caller has submitted an operation at the offset -1.
    async fn uses_descriptor_offset(self, state: &MountState, file: &OpenFile) -> bool {
        static FIRST_REFUSAL: Once = Once::new();
        let (inode_id, operations) = (file.get_file().get_inode(), &file.io_uring_operations);
        if state.io_uring.find_defect(self.open_flags) != Some(true) || self.is_append() {
            return false;
        }
        if !operations.may_be_descriptor_offset(self.offset)
            || !run_blocking(move || submissions::has_entry_without_offset(self, inode_id)).await
        {
            operations.record_offset(self.offset);
            return false;
        }
        FIRST_REFUSAL.call_once(|| {
            tracing::warn!(
                "an io_uring operation at the offset -1 fails with EINVAL, because this kernel would not advance the \
                 descriptor's offset. Pass explicit offsets, or boot a kernel without that defect"
            );
        });
        true
    }
}
