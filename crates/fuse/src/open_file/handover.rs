//! The part of a [snapshot](crate::handover) that belongs to one open file description.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochfs_client::File;
use fuser::OpenFlags;
use serde::{Deserialize, Serialize};

use super::OpenFile;
use crate::handover::{FileReference, Obstacle};
use crate::mount_state::MountState;
use crate::split_read::SplitBlock;

#[derive(Serialize, Deserialize)]
pub struct FileSnapshot {
    pub reference: FileReference,
    open_flags: i32,
    split_blocks: Vec<SplitBlock>,
}

impl OpenFile {
    pub fn get_reference(&self) -> FileReference {
        FileReference { handle: self.handle, inode_id: self.file.get_inode(), is_writable: self.is_writable }
    }

    /// Fails if later calls on this file must return an error, which they would not in a successor's session.
    pub fn check_unreported_errors(&self) -> Result<(), Obstacle> {
        let has_lost_writes =
            self.file.has_lost_writes() || self.check_lost_pages().is_err() || self.deferred_error.lock().is_some();
        let problem = match (self.file.is_active(), has_lost_writes) {
            (false, _) => "belongs to an evicted session",
            (true, true) => "has lost a write",
            (true, false) => return Ok(()),
        };
        let inode_id = self.file.get_inode();
        Err(format!("its open file with the inode {inode_id} {problem}. Retry when the programs have closed that"))
    }

    /// Returns whether a call can be between two of its requests. It can block in reads of `/proc`.
    pub fn has_unfinished_call(&self) -> bool {
        self.split_reads.has_unfinished_call()
            || self.thread_history.has_unfinished_call()
            || self.io_uring_operations.has_unfinished_call()
            || self.inode.split_calls.has_unfinished_call()
    }

    pub fn take_snapshot(&self) -> Result<FileSnapshot, Obstacle> {
        let Self {
            open_flags,
            split_reads,
            // The reference has them.
            handle: _,
            file: _,
            is_writable: _,
            inode: _,
            is_released: _,
            // The two checks below cover them.
            thread_history: _,
            io_uring_operations: _,
            initial_loss_count: _,
            deferred_error: _,
            is_flushed: _,
        } = self;
        self.check_unreported_errors()?;
        if self.has_unfinished_call() {
            return Err("a long read or write call has not ended".to_owned());
        }
        let (open_flags, split_blocks) = (open_flags.load(Ordering::Relaxed), split_reads.list_split_blocks());
        Ok(FileSnapshot { reference: self.get_reference(), open_flags, split_blocks })
    }
}

impl MountState {
    /// Like [`Self::register_file`], for a handle that the kernel already has.
    pub fn restore_file(&self, snapshot: FileSnapshot, file: File) -> Arc<OpenFile> {
        let FileSnapshot { reference: FileReference { handle, inode_id, is_writable }, open_flags, split_blocks } =
            snapshot;
        let kernel_file = self.kernel_files.find_file(inode_id).expect("the kernel has looked up each open file");
        let file = self.files.insert_file(handle, file, is_writable, kernel_file.clone());
        file.record_open_flags(OpenFlags(open_flags));
        split_blocks.into_iter().for_each(|block| file.split_reads.record_block(block));
        // The kernel file has its appender already.
        kernel_file.list_for_fence(&self.guard_table, OpenFlags(open_flags & !libc::O_APPEND), 0);
        file
    }
}
