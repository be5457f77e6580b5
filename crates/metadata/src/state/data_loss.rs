//! The open files that depend on what their groups know about them, which a loss of all copies destroys.

use std::collections::BTreeMap;

use epochfs_map::ExistingFiles;
use epochfs_protocol::metadata::InodeId;
use epochfs_types::{DataId, Generation, SessionId};

use super::size::merge_end_offset;
use super::{EndOffset, State, StateResult};

impl State {
    /// Returns the writers of the files whose sizes the storage servers keep.
    pub fn list_shared_writers(&self) -> Vec<(InodeId, SessionId)> {
        let mut writers = Vec::new();
        for (&inode_id, file) in &self.open_files {
            if file.summary.exclusive_session_id.is_none() && !file.summary.has_range_lease {
                writers.extend(self.list_writers(inode_id).into_iter().map(|(session_id, _)| (inode_id, session_id)));
            }
        }
        writers
    }

    pub(super) fn commit_end_offset(&mut self, inode_id: InodeId, end_offset: EndOffset) -> StateResult<()> {
        if self.open_files.get(&inode_id).is_some_and(|file| file.status.truncation.is_none()) {
            let mut inode = self.get_inode(inode_id)?;
            self.update_status(inode_id, |status| merge_end_offset(&mut inode, status, end_offset));
            self.record_estimate(inode_id, &inode);
            self.put_inode(inode_id, &inode);
        }
        Ok(())
    }

    /// Only a writer without a lease can miss a truncation, and only its groups' generations then stop its writes.
    pub fn get_existing_files(&self) -> StateResult<ExistingFiles> {
        let mut generations = BTreeMap::new();
        for (inode_id, file) in self.open_files.iter().filter(|(_, file)| file.summary.has_uncached_writer) {
            // A truncation in progress does not return to a group in which it has finished.
            let contents = match file.status.truncation {
                Some(truncation) => truncation.contents,
                None => self.get_inode(*inode_id)?.get_data()?.contents,
            };
            if contents.generation > Generation(0) && generations.len() <= ExistingFiles::MAX_GENERATION_COUNT {
                generations.insert(contents.layout.data_id, contents.generation);
            }
        }
        Ok(ExistingFiles { last_data_id: DataId(self.header.last_retired_id), generations })
    }
}
