//! Tells storage servers which file contents to delete.

use epochfs_protocol::metadata::MAX_WAIT;
use epochfs_protocol::reclamation::{DeletedData, Deletions, FindDeletedData, GetDeletions};

use super::{Leader, RequestResult};
use crate::state::Topic;

/// IDs that are checked under one lock of the state, so that a large request does not delay changes.
const CHECKED_ID_COUNT: usize = 512;

impl Leader {
    pub async fn get_deletions(&self, GetDeletions { cursor }: GetDeletions) -> RequestResult<Deletions> {
        self.wait_for_record().await;
        self.confirm_leadership().await?;
        let Some(cursor) = cursor else { return self.read_state(|state| state.get_deletions(None)) };
        let is_withheld = self.are_deletions_withheld();
        let wait = self.wait_for_state(&[Topic::Deletions], |state| {
            let deletions = state.get_deletions(Some(cursor))?;
            Ok((deletions.next_cursor != cursor && !is_withheld && !self.open_backup.are_deletions_suspended())
                .then_some(deletions))
        });
        let wait = async {
            let deletions = wait.await;
            self.service.raft.record_applied_state().await;
            deletions
        };
        let no_deletions =
            Deletions { deleted: DeletedData::default(), next_cursor: cursor, has_skipped_entries: false };
        tokio::time::timeout(MAX_WAIT, wait).await.unwrap_or(Ok(no_deletions))
    }

    pub async fn find_deleted_data(&self, request: FindDeletedData) -> RequestResult<DeletedData> {
        self.wait_for_record().await;
        let mut deleted = self.query_state(|state| state.find_deleted_data(&[])).await?;
        for candidates in request.data_ids.chunks(CHECKED_ID_COUNT) {
            let part = self.read_state(|state| state.find_deleted_data(candidates))?;
            deleted.data_ids.extend(part.data_ids);
            deleted.unlogged_ids.get_or_insert_default().extend(part.unlogged_ids.into_iter().flatten());
            deleted.minimum_epoch = part.minimum_epoch;
            tokio::task::yield_now().await;
        }
        if !deleted.data_ids.is_empty() {
            self.service.raft.record_applied_state().await;
        }
        // The server checks again after its reconciliation interval.
        let is_withheld = self.are_deletions_withheld() || self.open_backup.are_deletions_suspended();
        Ok(if is_withheld { DeletedData::default() } else { deleted })
    }

    /// Gives a process that has just started the time to get the map service's record.
    async fn wait_for_record(&self) {
        let mut records = self.service.record_follower.record.subscribe();
        drop(tokio::time::timeout(MAX_WAIT / 2, records.wait_for(Option::is_some)).await);
    }

    /// Returns whether another namespace may be using the data.
    fn are_deletions_withheld(&self) -> bool {
        self.is_current_namespace() != Some(true)
    }
}
