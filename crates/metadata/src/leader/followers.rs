//! Tells a file's only writer whether its readers would release their leases promptly.

use std::time::Duration;

use epochfs_protocol::metadata::{CheckFollowers, Notification};
use futures::future::try_join_all;
use tokio::time::timeout;

use super::{Leader, RequestResult};

/// A session that does not answer within this time counts as paused.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// Each turn of the writer costs every follower two commits.
const MAX_FOLLOWER_COUNT: usize = 32;

impl Leader {
    pub async fn check_followers(
        &self,
        CheckFollowers { session_id, inode_id }: CheckFollowers,
    ) -> RequestResult<bool> {
        let follower_ids = self.read_state(|state| Ok(state.list_followers(inode_id, session_id)))?;
        let Some(follower_ids) = follower_ids.filter(|ids| ids.len() <= MAX_FOLLOWER_COUNT) else { return Ok(false) };
        let build_query = |query_id| Notification::QuerySize { inode_id, query_id };
        let answers = follower_ids.into_iter().map(|id| self.request_report(id, build_query, std::future::pending()));
        Ok(timeout(ANSWER_TIMEOUT, try_join_all(answers)).await.is_ok())
    }
}
