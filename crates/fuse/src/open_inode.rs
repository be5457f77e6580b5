//! The state that all descriptors of one inode share on this mount.

use std::sync::atomic::{AtomicBool, Ordering};

use fuser::FileHandle;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::kernel_size::KernelSize;

#[derive(Default)]
pub struct OpenInode {
    /// Whether the file is known to have no setuid or setgid bit that a write must clear.
    has_no_set_id_bits: AtomicBool,
    pub kernel_size: KernelSize,
    /// The owners that may hold `fcntl` locks, each with the descriptor of its last request.
    pub range_lock_owners: Mutex<FxHashMap<u64, FileHandle>>,
    /// Held during the flush of an owner, and the release of a descriptor, that is in `range_lock_owners`.
    pub range_release_mutex: tokio::sync::Mutex<()>,
}

impl OpenInode {
    pub fn may_have_set_id_bits(&self) -> bool {
        !self.has_no_set_id_bits.load(Ordering::Relaxed)
    }

    pub fn record_set_id_bits(&self, are_present: bool) {
        self.has_no_set_id_bits.store(!are_present, Ordering::Relaxed);
    }
}
