//! Makes an open for writing wait for the sessions that can have its file open without a handle.
//!
//! No save would wait for such a session, whose kernel keeps the file's size and pages beyond the read lease. A session
//! confirms the recall of a directory only when its files have handles.

use epochfs_protocol::metadata::{Access, InodeId, Mutate, Operation};
use epochfs_runtime::record_coverage;
use epochfs_types::SessionId;

use super::lease_table::Conflict;
use super::{Leader, RequestResult};
use crate::state::{State, StateResult, split_failure};

impl Leader {
    /// Returns a conflict if `request` must wait for another session's opens, or for an earlier leader's read leases.
    pub(super) fn find_deferred_opens(&self, request: &Mutate) -> Option<Conflict> {
        let (inode_id, name) = match &request.operation {
            Operation::Open { inode_id, access } if *access != Access::Read => (*inode_id, None),
            Operation::OpenEntry { create: Some(_), is_exclusive: true, .. } => return None,
            Operation::OpenEntry { entry, access, .. } if *access != Access::Read => {
                (entry.parent_id, Some(&entry.name))
            }
            // Otherwise it could be used with a read lease that this leader does not know.
            Operation::AcquireRetentionLease(directory_id) => {
                return self.notifier.update_leases(|table, now| table.find_grace_conflict(*directory_id, now));
            }
            _ => return None,
        };
        let find_directory = |state: &State| {
            if state.iter_retention_leases().next().is_none() {
                return Ok(None);
            }
            let file =
                name.map_or_else(|| state.get_committed_attributes(inode_id), |name| state.lookup(inode_id, name));
            // The first writer has already waited, and the repetition of its request must return its lease.
            let file = split_failure(file)?.ok().filter(|file| file.permits_deferred_opens());
            Ok(file.and_then(|file| self.find_unconfirmed_directory(state, request.session_id, file.inode_id)))
        };
        // After an error, the proposal fails too.
        self.read_state(find_directory).ok()?.map(Conflict::DeferredOpens)
    }

    /// Recalls the directories through which another session than `writer_id` can have opened `file_id`, and returns
    /// one whose recall is unconfirmed.
    fn find_unconfirmed_directory(&self, state: &State, writer_id: SessionId, file_id: InodeId) -> Option<InodeId> {
        let is_other_holder = |directory_id, id| id != writer_id && state.holds_retention_lease(directory_id, id);
        // The file can have been opened through a name that it has lost since.
        let mut directory_ids = Vec::from_iter(state.iter_retaining_directories(file_id));
        self.notifier.update_leases(|table, now| {
            directory_ids.push(table.get_covering_id(file_id));
            // A session's own rename or link has not recalled its lease.
            directory_ids.iter().for_each(|directory_id| table.recall_readers(*directory_id, Some(writer_id), now));
            let readers = directory_ids.iter().flat_map(|directory_id| table.iter_unconfirmed_readers(*directory_id));
            let mut readers = readers.chain(table.inherited.iter_holders(file_id));
            readers.find(|(directory_id, session_id)| is_other_holder(*directory_id, *session_id)).map(|(id, _)| id)
        })
    }

    /// Recalls the directories that have retention leases, whose holders can have an earlier leader's read leases.
    pub(super) fn inherit_retention_leases(&self) -> RequestResult<()> {
        self.read_state(|state| {
            let (mut last_directory_id, mut remaining_count) = (None, self.service.options.max_inherited_entry_count);
            for (directory_id, holder_id) in
                state.iter_retention_leases().filter(|(_, id)| state.check_session(*id).is_ok())
            {
                let is_first_holder = last_directory_id.replace(directory_id) != Some(directory_id);
                let file_ids = match is_first_holder {
                    true => list_files_within_limit(state, directory_id, &mut remaining_count)?,
                    false => None,
                };
                self.notifier
                    .update_leases(|table, now| table.recall_inherited_lease(holder_id, directory_id, file_ids, now));
            }
            Ok(())
        })
    }
}

/// Returns the files of `directory_id`, unless it has more entries than `remaining_count`, which it reduces.
fn list_files_within_limit(
    state: &State,
    directory_id: InodeId,
    remaining_count: &mut u64,
) -> StateResult<Option<Vec<InodeId>>> {
    let entry_count = split_failure(state.get_committed_attributes(directory_id))?.map_or(0, |found| found.size);
    let Some(count) = remaining_count.checked_sub(entry_count) else {
        record_coverage("lease: inherited directory not read");
        return Ok(None);
    };
    *remaining_count = count;
    state.list_entry_inodes(directory_id).map(Some)
}
