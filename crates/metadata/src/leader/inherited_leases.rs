//! The retention leases that existed when a leader started, until their holders have confirmed a recall.
//!
//! The leader does not know which files an earlier one has leased to those sessions.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::metadata::InodeId;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::SessionId;
use rustc_hash::FxHashSet;

struct InheritedDirectory {
    holder_ids: BTreeSet<SessionId>,
    /// `None` if the entries were not read. Any file can then be one of them.
    file_ids: Option<FxHashSet<InodeId>>,
}

#[derive(Default)]
pub struct InheritedLeases {
    directories: BTreeMap<InodeId, InheritedDirectory>,
}

impl InheritedLeases {
    /// Only the first call for a directory uses `file_ids`.
    pub fn insert_holder(&mut self, directory_id: InodeId, holder_id: SessionId, file_ids: Option<Vec<InodeId>>) {
        let build_directory =
            || InheritedDirectory { holder_ids: BTreeSet::new(), file_ids: file_ids.map(FxHashSet::from_iter) };
        self.directories.entry(directory_id).or_insert_with(build_directory).holder_ids.insert(holder_id);
    }

    pub fn remove_holder(&mut self, directory_id: InodeId, holder_id: SessionId) {
        if let Entry::Occupied(mut directory) = self.directories.entry(directory_id) {
            directory.get_mut().holder_ids.remove(&holder_id);
            if directory.get().holder_ids.is_empty() {
                directory.remove();
            }
        }
    }

    /// Returns the directory and the holder of each lease under which `file_id` can be open.
    pub fn iter_holders(&self, file_id: InodeId) -> impl Iterator<Item = (InodeId, SessionId)> {
        let directories = self.directories.iter().filter(move |(_, directory)| match &directory.file_ids {
            Some(file_ids) => file_ids.contains(&file_id),
            None => is_safeguard_enabled(Safeguard::UnreadDirectoryWait),
        });
        directories.flat_map(|(id, directory)| directory.holder_ids.iter().map(|holder_id| (*id, *holder_id)))
    }
}
