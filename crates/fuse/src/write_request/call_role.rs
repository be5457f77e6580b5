//! Decides what a write request means for its call. It inspects the caller only if the request itself is ambiguous.

use epochfs_client::LeaseGuard;
use epochfs_client::metadata::Lease;
use epochfs_types::BLOCK_SIZE_BYTES;

use super::CallRequest;
use crate::caller::data_call::{DataCall, Direction};
use crate::caller::{SystemCall, read_write_call_count};
use crate::split_calls::{UnfinishedCall, WritePosition};

/// The capacity of the pipe of `sendfile`. A filling with fewer pages has reached the end of the source or of the call.
const PIPE_PAGE_COUNT: u64 = 16;

pub(super) struct CallRole {
    /// `None` if the caller was not inspected, or cannot be.
    pub system_call: Option<SystemCall>,
    /// The arguments of `system_call`, if it has caused the request.
    pub call: Option<DataCall>,
    /// Whether `is_append` is certain. FUSE passes on neither `RWF_APPEND` nor `RWF_NOAPPEND`.
    pub is_known: bool,
    pub is_append: bool,
    /// Whether the call can have another request that concerns the same block or append, or whose error is dropped.
    pub may_continue: bool,
    /// The number of the thread's earlier write calls, if this one releases the inode lock between fillings of a pipe.
    pub call_index: Option<u64>,
    /// Keeps the end of the file at the request's offset, where an append and a plain write are the same.
    _size_guard: Option<LeaseGuard>,
}

impl CallRole {
    /// Returns false if the request is known to start another call than `call`, which has ended at its offset.
    pub fn may_continue_call(&self, call: &UnfinishedCall) -> bool {
        (self.is_append, self.call_index) == (call.is_append, call.call_index)
            && self.system_call.zip(call.system_call).is_none_or(|(own, other)| own == other)
    }
}

impl CallRequest {
    /// `may_have_predecessor` says that the thread's last request has ended at this one's offset, and may continue.
    pub(super) async fn find_role(&self, may_have_predecessor: bool) -> CallRole {
        let (WritePosition { thread_id, offset, .. }, file) = (self.position, self.file.get_file());
        let (length, has_append_flag) = (self.end_offset - offset, self.open_flags.0 & libc::O_APPEND != 0);
        let may_be_filling = length.div_ceil(self.limit.page_size_bytes) == PIPE_PAGE_COUNT
            && !self.end_offset.is_multiple_of(BLOCK_SIZE_BYTES);
        let mut role = CallRole {
            system_call: None,
            call: None,
            is_known: true,
            is_append: has_append_flag,
            may_continue: self.limit.may_continue(length),
            call_index: None,
            _size_guard: None,
        };
        if !(role.may_continue || may_have_predecessor || may_be_filling) {
            if !(self.is_at_kernel_size || has_append_flag) {
                return role;
            }
            if !self.file.get_inode().parallel_writes.is_enabled()
                && let Some(guard) = file.try_hold_lease(Lease::Exclusive).filter(|_| file.get_known_size() == offset)
            {
                return CallRole { _size_guard: Some(guard), ..role };
            }
        }

        role.system_call = self.state.inspector.find_system_call(thread_id);
        let Some(system_call) = role.system_call else { return CallRole { is_known: false, ..role } };
        if system_call.is_splice() {
            let call_index = system_call.refills_pipe().then(|| read_write_call_count(thread_id)).flatten();
            let may_continue = self.limit.may_split(length, 1) || (may_be_filling && call_index.is_some());
            return CallRole { may_continue, call_index, ..role };
        }
        let call = self.state.inspector.decode_call(thread_id, system_call, Direction::Write, offset, has_append_flag);
        // The kernel issues linked io_uring operations on a thread that is in an unrelated call. If that call has the
        // request's length and kind, a mistake matters only for a vector of many segments.
        let call = call.await.filter(|call| {
            (call.get_byte_count() == length
                && !self.limit.may_split(length, 1)
                && call.is_append(has_append_flag) == has_append_flag)
                || call.uses_file(file.get_inode())
        });
        match call {
            Some(call) => CallRole {
                is_append: call.is_append(has_append_flag),
                may_continue: call.may_continue(offset..self.end_offset, self.limit),
                call: Some(call),
                ..role
            },
            None => CallRole { is_known: false, ..role },
        }
    }
}
