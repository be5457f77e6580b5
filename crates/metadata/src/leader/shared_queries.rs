//! Queries about a file that concurrent requests share.

use std::sync::Arc;

use epochfs_protocol::metadata::InodeId;

use super::{Leader, RequestResult};

pub type SharedQueries<T> = epochfs_runtime::SharedQueries<InodeId, Option<T>>;

impl Leader {
    /// Returns the result of a call of `run_query` that starts after this call, or `None` if it has none or has failed.
    pub(super) async fn join_query<T, F>(
        self: &Arc<Self>,
        queries: &SharedQueries<T>,
        inode_id: InodeId,
        run_query: impl Fn(Arc<Self>) -> F + Send + 'static,
    ) -> Option<T>
    where
        T: Clone + Send + Sync + 'static,
        F: Future<Output = RequestResult<Option<T>>> + Send,
    {
        let leader = self.clone();
        let run_query = move || {
            let (leader, query) = (leader.clone(), run_query(leader.clone()));
            async move { leader.run_until_stopped(query).await.ok().flatten() }
        };
        queries.join_query(inode_id, run_query).await.flatten()
    }
}
