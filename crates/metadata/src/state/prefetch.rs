//! Loads the memory that the next changes will use into the processor's cache.
//!
//! With thousands of clients, each change follows a dozen pointers to cold memory, one after another. These loops follow
//! one level of pointers for many changes, so the processor overlaps their misses. See
//! `journal/design/metadata-throughput.md`.

use std::hint::black_box;

use epochfs_protocol::metadata::{Mutate, Operation};

use super::keys::{RowKind, get_inode_key};
use super::{Change, State};

/// The memory of this many changes fits into the first two levels of the cache.
pub const PREFETCHED_CHANGE_COUNT: usize = 64;

impl State {
    /// Has no effect on the state.
    pub(super) fn prefetch_changes(&self, changes: &[Change]) {
        let (mut existing_keys, mut new_keys, mut handles) = (Vec::new(), Vec::new(), Vec::new());
        for change in changes {
            if let Change::ReleaseHandles(session_id, released_handles) = change {
                for (inode_id, _) in released_handles {
                    existing_keys.push(RowKind::Holder.get_key(inode_id.0, session_id.0));
                    existing_keys.push(RowKind::FileStatus.get_key(inode_id.0, 0));
                    handles.push((*inode_id, *session_id));
                }
            }
            let Change::Mutate { request: Mutate { session_id, slot, operation, .. }, .. } = change else { continue };
            existing_keys.push(RowKind::Slot.get_key(session_id.0, (*slot).into()));
            match operation {
                Operation::CreateReserved { entry, inode_id, .. } => {
                    let holder_key = RowKind::Holder.get_key(inode_id.0, session_id.0);
                    new_keys.extend([
                        self.get_bucket_key(entry.parent_id, &entry.name),
                        get_inode_key(*inode_id),
                        holder_key,
                    ]);
                }
                Operation::OpenEntry { entry, .. } => new_keys.push(self.get_bucket_key(entry.parent_id, &entry.name)),
                Operation::Unlink(entry, _) => existing_keys.push(self.get_bucket_key(entry.parent_id, &entry.name)),
                Operation::Commit { inode_id, .. } => {
                    existing_keys.push(get_inode_key(*inode_id));
                    new_keys.push(RowKind::FileStatus.get_key(inode_id.0, 0));
                    handles.push((*inode_id, *session_id));
                }
                Operation::Close { inode_id, commit, .. } => {
                    let holder_key = RowKind::Holder.get_key(inode_id.0, session_id.0);
                    let status_key = RowKind::FileStatus.get_key(inode_id.0, 0);
                    existing_keys.extend([holder_key, commit.map_or(status_key, |_| get_inode_key(*inode_id))]);
                    handles.push((*inode_id, *session_id));
                }
                _ => {}
            }
        }
        self.rows.prefetch_rows(&existing_keys);
        self.rows.prefetch_rows(&new_keys);
        let files =
            Vec::from_iter(handles.iter().filter_map(|(id, session_id)| Some((self.open_files.get(id)?, *session_id))));
        files.iter().for_each(|(file, _)| {
            _ = black_box((file.holders.len(), file.status, file.summary, file.index.exclusive_holder))
        });
        let holders = Vec::from_iter(files.iter().filter_map(|(file, session_id)| file.find_holder(*session_id)));
        holders
            .iter()
            .for_each(|holder| _ = black_box((holder.handles.len(), holder.locks.len(), holder.session_lease)));
    }
}
