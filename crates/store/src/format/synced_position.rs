//! A lower bound of a journal's synced position, which tells an unreadable synced frame from a torn one.
//!
//! It is written after each sync of the journal, and is not synced itself. Only a power loss makes it outdated or invalid.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile};
use epochfs_types::compute_checksum;

pub(crate) const SYNCED_POSITION_NAME: &str = "synced-position";
/// The position, and a checksum that also covers the store ID.
const FILE_BYTES: usize = 12;

fn encode_position(store_id: u64, position: u64) -> Vec<u8> {
    let checksum = compute_checksum([store_id, position].map(u64::to_le_bytes).as_flattened());
    [&position.to_le_bytes()[..], &checksum.to_le_bytes()].concat()
}

/// Returns whether a frame after `last_position` on `disk` can be unsynced. Without the file, it counts as synced.
pub(crate) fn may_be_unsynced(disk: &dyn Disk, store_id: u64, last_position: u64) -> bool {
    let Ok(file) = disk.open_existing_file(SYNCED_POSITION_NAME) else { return false };
    let bytes = file.read_to_vec(0, FILE_BYTES).unwrap_or_default();
    let position = bytes.first_chunk().copied().map(u64::from_le_bytes);
    position.is_none_or(|position| position <= last_position || bytes != encode_position(store_id, position))
}

pub(crate) struct SyncedPositionFile {
    file: Arc<dyn DiskFile>,
    store_id: u64,
}

impl SyncedPositionFile {
    /// Opens or durably creates the file. Returns `None` after an error, and in memory, where no write is torn.
    pub fn open(disk: &dyn Disk, store_id: u64) -> Option<Self> {
        let open = || {
            let is_new = disk.open_existing_file(SYNCED_POSITION_NAME).is_err();
            let file = disk.open_file(SYNCED_POSITION_NAME)?;
            if is_new {
                disk.sync_directory()?;
            }
            io::Result::Ok(Self { file, store_id })
        };
        let log_error = |error: &io::Error| tracing::warn!(%error, "cannot open the file {SYNCED_POSITION_NAME}");
        (!disk.is_in_memory()).then(|| open().inspect_err(log_error).ok()).flatten()
    }

    /// Records that the journal is synced up to `position`. No commit depends on it, so it ignores errors.
    pub fn record_position(&self, position: u64) {
        let bytes = encode_position(self.store_id, position);
        let write = || self.file.write_at(0, &mut [IoSlice::new(&bytes)]);
        // A partial write of a torn sector fails if that is unreadable.
        _ = write().or_else(|_| self.file.set_length(0).and_then(|()| write()));
    }
}
