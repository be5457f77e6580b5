//! Keeps the blocks of a `sendfile` whole. The kernel makes a separate write of each filling of its internal pipe.
//!
//! It releases the inode lock between them, so no call barrier shows the end of the call. Each filling is therefore
//! written at once, and the next one of the same call writes the first part of its block again.

use bytes::Bytes;
use epochfs_types::BLOCK_SIZE_BYTES;
use procfs::process::Process;

use super::CallRequest;
use crate::split_write::PartialBlock;

impl CallRequest {
    /// Returns the bytes that this call has written to the block in which the request starts.
    pub(super) fn get_block_prefix(&self) -> Bytes {
        let block = self.previous_block.as_ref().filter(|block| Some(block.call_index) == self.read_call_index());
        block.map(|block| block.data.clone()).unwrap_or_default()
    }

    /// Returns the block in which `data` ends, if another filling can continue it. `prefix` precedes `data`.
    pub(super) fn copy_last_block(&self, prefix: &[u8], data: &[u8]) -> Option<PartialBlock> {
        let length = Some((self.end_offset % BLOCK_SIZE_BYTES) as usize).filter(|length| *length > 0)?;
        let call_index = self.read_call_index()?;
        let data = match data.len().checked_sub(length) {
            Some(start_index) => data[start_index..].to_vec(),
            None => [prefix, data].concat(),
        };
        Some(PartialBlock { call_index, data: data.into() })
    }

    /// Returns the number of the thread's finished write calls. Consecutive calls can have equal arguments.
    fn read_call_index(&self) -> Option<u64> {
        self.position.system_call.filter(|call| call.refills_pipe())?;
        let thread_id = self.position.thread_id as i32;
        Some(Process::new(thread_id).ok()?.task_from_tid(thread_id).ok()?.io().ok()?.syscw)
    }
}
