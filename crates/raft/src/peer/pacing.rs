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

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use openraft::type_config::alias::CommittedLeaderIdOf;

    use super::*;
    use crate::types::{Entry, Vote};

    #[tokio::test(start_paused = true)]
    async fn entries_keep_an_older_commit_index_until_the_last_request() {
        let build_log_id = |index| LogId::new(CommittedLeaderIdOf::<TypeConfig> { term: 1, node_id: 1 }, index);
        let build_request = |(entry_index, commit_index): (Option<u64>, u64)| Request {
            vote: Vote::new_committed(1, 1),
            prev_log_id: None,
            entries: Vec::from_iter(
                entry_index.map(|index| Entry { log_id: build_log_id(index), payload: EntryPayload::Blank }),
            ),
            leader_commit: Some(build_log_id(commit_index)),
        };
        let requests = [(Some(1), 0), (None, 1), (Some(2), 1), (None, 2)].map(build_request);
        let summarize = |request: Request| (request.entries.len(), request.leader_commit.unwrap().index);
        let summaries: Vec<_> = pace_commit_indexes(stream::iter(requests)).map(summarize).collect().await;
        assert_eq!(summaries, [(1, 0), (1, 0), (0, 2)]);
    }
}
