//! Applies the reads that clients report to the access times.

use epochfs_protocol::metadata::{AccessState, InodeId, Timestamp};

use super::inode::Inode;
use super::{Event, State, StateResult, split_failure};

impl State {
    /// Returns the inode if it exists, and a read at `time` replaces its access time.
    fn find_accessed_inode(&self, inode_id: InodeId, time: Timestamp) -> StateResult<Option<Inode>> {
        Ok(split_failure(self.get_inode(inode_id))?.ok().filter(|inode| {
            let Inode { access_time, change_time, .. } = *inode;
            let state = AccessState { access_time, change_time, is_regular_file: inode.get_data().is_ok() };
            inode.access_time_set_at < time && state.is_update_due(time)
        }))
    }

    /// Returns those of `accesses` that would change the state.
    pub fn filter_accesses(&self, accesses: &[(InodeId, Timestamp)]) -> StateResult<Vec<(InodeId, Timestamp)>> {
        let filter_access = |&(inode_id, time)| Ok(self.find_accessed_inode(inode_id, time)?.map(|_| (inode_id, time)));
        accesses.iter().map(filter_access).filter_map(Result::transpose).collect()
    }

    pub(super) fn record_accesses(&mut self, accesses: &[(InodeId, Timestamp)]) -> StateResult<()> {
        for &(inode_id, time) in accesses {
            if let Some(inode) = self.find_accessed_inode(inode_id, time)? {
                // A change time can be ahead of a clock that has stepped back.
                let access_time = time.min(self.now.max(inode.change_time.get_next()));
                self.put_inode(inode_id, &Inode { access_time, ..inode });
                self.events.push(Event::Accessed(inode_id));
            }
        }
        Ok(())
    }
}
