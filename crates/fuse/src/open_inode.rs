//! The state that all descriptors of one inode share on this mount, and the write path.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::CallInspector;
use crate::kernel_size::KernelSize;
use crate::open_file::OpenFile;
use crate::split_read::count_bytes;
use crate::write_joiner::{JoinedPiece, Piece, UnfinishedCall};

#[derive(Default)]
pub struct OpenInode {
    /// The write calls that are between two pieces, each with its descriptor.
    unfinished_calls: Mutex<Vec<(UnfinishedCall, Arc<OpenFile>)>>,
    /// Held while calls that were removed from `unfinished_calls` are completed.
    completion_mutex: tokio::sync::Mutex<()>,
    /// Whether the file is known to have no setuid or setgid bit that a write must clear.
    has_no_set_id_bits: AtomicBool,
    pub kernel_size: KernelSize,
    /// The owners that may hold `fcntl` locks, each with the descriptor of its last request.
    pub range_lock_owners: Mutex<FxHashMap<u64, FileHandle>>,
    /// Held during the flush of an owner, and the release of a descriptor, that is in `range_lock_owners`.
    pub range_release_mutex: tokio::sync::Mutex<()>,
}

impl OpenInode {
    /// Removes and returns the call that `piece` continues. [`Self::apply_piece`] must follow.
    pub fn take_continued_call(&self, piece: &Piece) -> Option<UnfinishedCall> {
        let mut calls = self.unfinished_calls.lock();
        calls.extract_if(.., |(call, _)| call.get_awaited_piece() == piece).next().map(|(call, _)| call)
    }

    pub async fn apply_piece(
        &self,
        file: &Arc<OpenFile>,
        piece: Piece,
        joined: JoinedPiece,
        inspector: &CallInspector,
    ) -> Result<(), Errno> {
        file.check_continuation(piece.thread_id)?;
        if let Some(write) = joined.write {
            // Inspecting every concurrent writer would be slow, and only the order of overlapping writes matters.
            let range = write.offset.map_or(0..u64::MAX, |offset| offset..offset + count_bytes(&write.chunks));
            self.complete_calls_if(|call, _| {
                let (awaited, retained_range) = (call.get_awaited_piece(), call.get_retained_range());
                let is_independent = awaited.thread_id != piece.thread_id
                    && (retained_range.end <= range.start || range.end <= retained_range.start);
                !is_independent && has_returned(call, inspector, piece.thread_id)
            })
            .await;
            // An error ends the call, and the kernel counts only the earlier pieces as written.
            file.apply_write(write).await.inspect_err(|errno| {
                if joined.includes_earlier_pieces {
                    file.record_failed_call(piece.thread_id, *errno);
                }
            })?;
        }
        if let Some(call) = joined.unfinished_call {
            self.unfinished_calls.lock().push((call, file.clone()));
            // If the caller was killed during the write, its descriptor may be gone already.
            self.complete_calls_if(|_, file| file.is_released()).await;
        }
        Ok(())
    }

    /// Writes the retained bytes of calls that have returned without their awaited piece. That happens when the
    /// caller is killed, or its buffer is unmapped during the call. `thread_id` is the thread that needs the bytes.
    pub async fn complete_returned_calls(&self, inspector: &CallInspector, thread_id: u32) {
        self.complete_calls_if(|call, _| has_returned(call, inspector, thread_id)).await;
    }

    /// Writes the retained bytes of the calls that, with their descriptors, `should_complete` accepts.
    pub async fn complete_calls_if(&self, should_complete: impl Fn(&UnfinishedCall, &OpenFile) -> bool) {
        if self.unfinished_calls.lock().is_empty() && self.completion_mutex.try_lock().is_ok() {
            return;
        }
        let _completion_guard = self.completion_mutex.lock().await;
        let calls: Vec<_> =
            (self.unfinished_calls.lock()).extract_if(.., |(call, file)| should_complete(call, file)).collect();
        for (write, file) in calls.into_iter().filter_map(|(call, file)| Some((call.into_write()?, file))) {
            if let Err(errno) = file.apply_write(write).await {
                file.defer_error(errno);
            }
        }
    }

    pub fn may_have_set_id_bits(&self) -> bool {
        !self.has_no_set_id_bits.load(Ordering::Relaxed)
    }

    pub fn record_set_id_bits(&self, are_present: bool) {
        self.has_no_set_id_bits.store(!are_present, Ordering::Relaxed);
    }
}

/// Returns whether `call` must be treated as finished by a request of `thread_id` that is not part of it.
fn has_returned(call: &UnfinishedCall, inspector: &CallInspector, thread_id: u32) -> bool {
    let awaited = call.get_awaited_piece();
    awaited.thread_id == thread_id || awaited.call.is_none_or(|call| !inspector.may_be_in_call(awaited.thread_id, call))
}
