//! Prepares `discard-lost-data`, after which a group may have forgotten what it knew about its files.

use epochfs_map::ExistingFiles;
use epochfs_protocol::metadata::{InodeId, Notification};
use epochfs_types::SessionId;
use futures::{StreamExt, TryStreamExt, stream};

use super::sizes::summarize_commit;
use super::{Leader, RequestResult};
use crate::state::{Change, EndOffset};

const MAX_CONCURRENT_QUERY_COUNT: usize = 1024;

impl Leader {
    pub async fn prepare_data_loss(&self) -> RequestResult<ExistingFiles> {
        // Another namespace does not know the IDs of the files that have lost data.
        self.confirm_leadership().await?;
        self.check_namespace().await?;
        let writers = self.read_state(|state| Ok(state.list_shared_writers()))?;
        let commits = stream::iter(writers).map(|(inode_id, session_id)| self.commit_end_offset(inode_id, session_id));
        commits.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).try_collect::<()>().await?;
        self.propose_small(Change::RetireDataIds).await?;
        self.query_state(|state| state.get_existing_files()).await
    }

    /// Keeps the file from shrinking, which would let an append replace a write whose later sync succeeds.
    async fn commit_end_offset(&self, inode_id: InodeId, session_id: SessionId) -> RequestResult<()> {
        let build_query = |query_id| Notification::QuerySizeAfterLoss { inode_id, query_id };
        let report = self.request_report(session_id, build_query, self.wait_for_release(inode_id, session_id)).await?;
        if let Some(commit) = report.flatten() {
            let end_offset = EndOffset { contents: commit.contents, writes: summarize_commit(commit) };
            self.propose_small(Change::CommitEndOffset { inode_id, end_offset }).await?;
        }
        Ok(())
    }
}
