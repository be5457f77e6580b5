//! The state that all descriptors of one inode share on this mount, and the write path.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::CallInspector;
use crate::open_file::OpenFile;
use crate::write_joiner::{Piece, ReleasedWrites, RequestLimit, WriteJoiner};

#[derive(Default)]
pub struct OpenInode {
    /// Locked from the joining of a piece until the client library has accepted the result.
    joiner: Arc<tokio::sync::Mutex<WriteJoiner>>,
    /// What the joiner waits for, and through which descriptor. It is readable while `joiner` is locked.
    awaited_piece: Mutex<Option<(Piece, Arc<OpenFile>)>>,
    /// Whether the file is known to have no setuid or setgid bit that a write must clear.
    has_no_set_id_bits: AtomicBool,
    /// The owners that may hold `fcntl` locks, each with the descriptor of its last request.
    pub range_lock_owners: Mutex<FxHashMap<u64, FileHandle>>,
}

impl OpenInode {
    /// Writes one FUSE request. The future returns whether the call has more pieces.
    pub fn write_piece(
        self: &Arc<Self>,
        file: Arc<OpenFile>,
        piece: Piece,
        data: &[u8],
        limit: RequestLimit,
    ) -> impl Future<Output = Result<bool, Errno>> + use<> {
        // `data` is borrowed, and must be copied now. The lock is almost always free, because the kernel sends one write
        // per inode at a time, and then the joiner's copy is the only one.
        let attempt = match self.joiner.clone().try_lock_owned() {
            Ok(mut joiner) => Ok((joiner.push_piece(piece, data, limit), joiner)),
            Err(_) => Err(data.to_vec()),
        };
        let inode = self.clone();
        async move {
            let (released, mut joiner) = match attempt {
                Ok(joined) => joined,
                Err(data) => {
                    let mut joiner = inode.joiner.clone().lock_owned().await;
                    (joiner.push_piece(piece, &data, limit), joiner)
                }
            };
            let call_continues = released.call_continues;
            let result = inode.apply_writes(&file, released).await;
            if result.is_err() {
                // The error ends the call, and the kernel does not count this piece as written.
                joiner.take_retained_write();
            }
            *inode.awaited_piece.lock() = joiner.get_awaited_piece().map(|piece| (piece, file));
            result.map(|()| call_continues)
        }
    }

    async fn apply_writes(&self, file: &OpenFile, released: ReleasedWrites) -> Result<(), Errno> {
        if let Some(write) = released.earlier_write {
            let (_, earlier_file) = self.awaited_piece.lock().clone().expect("retained bytes have an awaited piece");
            earlier_file.apply_answered_write(write).await;
        }
        let Some(write) = released.write else { return Ok(()) };
        file.apply_write(write).await.inspect_err(|errno| {
            if released.answered_byte_count > 0 {
                file.defer_error(*errno);
            }
        })
    }

    /// Writes the retained bytes of a call that has returned without the piece that the joiner waits for. That happens
    /// when the call could not be inspected, or failed in the kernel. `thread_id` is the thread that needs the bytes.
    pub async fn complete_returned_call(&self, inspector: &CallInspector, thread_id: u32) {
        let Some((piece, _)) = self.awaited_piece.lock().clone() else { return };
        let is_running = piece.thread_id != thread_id
            && piece.call.is_some_and(|call| inspector.may_be_in_call(piece.thread_id, call.system_call));
        if !is_running {
            self.complete_call_if(|awaited_piece, _| *awaited_piece == piece).await;
        }
    }

    /// Writes the retained bytes if `has_returned` accepts the awaited piece and its descriptor.
    pub async fn complete_call_if(&self, has_returned: impl Fn(&Piece, &OpenFile) -> bool) {
        let find_file = || self.awaited_piece.lock().clone().filter(|(piece, file)| has_returned(piece, file));
        if find_file().is_none() {
            return;
        }
        let mut joiner = self.joiner.lock().await;
        let Some((_, file)) = find_file() else { return };
        if let Some(write) = joiner.take_retained_write() {
            file.apply_answered_write(write).await;
        }
        *self.awaited_piece.lock() = None;
    }

    pub fn may_have_set_id_bits(&self) -> bool {
        !self.has_no_set_id_bits.load(Ordering::Relaxed)
    }

    pub fn record_set_id_bits(&self, are_present: bool) {
        self.has_no_set_id_bits.store(!are_present, Ordering::Relaxed);
    }
}
