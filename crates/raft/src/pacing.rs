//! Sends commit indexes to a follower less often than entries. Nothing waits for a follower to apply a command.

use std::time::Duration;

use futures::stream::{self, BoxStream, Fuse, Stream, StreamExt};
use openraft::raft::AppendEntriesRequest;
use tokio::time::{Instant, timeout_at};

use crate::types::{LogId, TypeConfig};

/// Time for which a request that only carries the commit index waits to be replaced by one with entries.
const COMMIT_NOTIFICATION_DELAY: Duration = Duration::from_millis(10);
/// Least time between two changes of the commit index in requests with entries. A follower then applies many at once.
const COMMIT_INTERVAL: Duration = Duration::from_millis(5);

type Request = AppendEntriesRequest<TypeConfig>;

/// Returns `requests` with fewer changes of the commit index. A heartbeat is not delayed, because its stream ends after it.
pub(crate) fn pace_commit_indexes(
    requests: impl Stream<Item = Request> + Send + Unpin + 'static,
) -> BoxStream<'static, Request> {
    let state = (requests.fuse(), None::<(Instant, Option<LogId>)>);
    let paced_requests = stream::unfold(state, async |(mut requests, mut sent_commit)| {
        let mut request = merge_commit_notifications(&mut requests).await?;
        match sent_commit {
            Some((time, log_id)) if !request.entries.is_empty() && time.elapsed() < COMMIT_INTERVAL => {
                request.leader_commit = log_id;
            }
            _ => sent_commit = Some((Instant::now(), request.leader_commit)),
        }
        Some((request, (requests, sent_commit)))
    });
    paced_requests.boxed()
}

/// Returns the next request. It skips one without entries if another follows soon, whose commit index is not lower.
///
/// Otherwise each entry costs two round trips, and the next entry waits for the second.
async fn merge_commit_notifications(requests: &mut Fuse<impl Stream<Item = Request> + Unpin>) -> Option<Request> {
    let mut request = requests.next().await?;
    let deadline = Instant::now() + COMMIT_NOTIFICATION_DELAY;
    while request.entries.is_empty()
        && let Ok(Some(next_request)) = timeout_at(deadline, requests.next()).await
    {
        request = next_request;
    }
    Some(request)
}
