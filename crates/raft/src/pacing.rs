//! Decides when a follower gets its next request.
//!
//! A commit needs only half of the followers, so the others get their entries in larger batches. That halves the
//! leader's messages. Pacing delays requests by a few milliseconds, and no safety property depends on it.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, Fuse, Stream, StreamExt};
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::types::{LogId, TypeConfig};

/// Least time between two requests to a follower that is not among the fastest.
const BATCH_DELAY: Duration = Duration::from_millis(2);
/// Time for which a request that only carries the commit index waits to be replaced by one with entries.
const COMMIT_NOTIFICATION_DELAY: Duration = Duration::from_millis(10);
/// Least time between two changes of the commit index in requests with entries. A follower then applies many at once.
const COMMIT_INTERVAL: Duration = Duration::from_millis(5);

type Request = AppendEntriesRequest<TypeConfig>;

/// The last acknowledged index of each replication stream. A stream that reached an index first precedes the others.
#[derive(Default)]
pub(crate) struct Ranking {
    streams: Vec<(u64, Option<u64>)>,
    last_stream_id: u64,
}

/// One follower's entry in a [`Ranking`].
pub(crate) struct Pacer {
    ranking: Arc<Mutex<Ranking>>,
    stream_id: u64,
}

impl Pacer {
    pub fn new(ranking: Arc<Mutex<Ranking>>) -> Self {
        let stream_id = {
            let Ranking { streams, last_stream_id } = &mut *ranking.lock();
            *last_stream_id += 1;
            streams.push((*last_stream_id, None));
            *last_stream_id
        };
        Self { ranking, stream_id }
    }

    pub fn record_acknowledgement(&self, log_id: Option<LogId>) {
        let streams = &mut self.ranking.lock().streams;
        streams
            .iter_mut()
            .filter(|(id, _)| *id == self.stream_id)
            .for_each(|(_, index)| *index = log_id.map(|id| id.index));
        streams.sort_by_key(|(_, index)| std::cmp::Reverse(*index));
    }

    fn is_among_fastest(&self) -> bool {
        let streams = &self.ranking.lock().streams;
        streams.iter().take(streams.len().div_ceil(2)).any(|(id, _)| *id == self.stream_id)
    }

    /// Delays and merges `requests`.
    pub fn pace_requests(
        self: Arc<Self>,
        requests: impl Stream<Item = Request> + Send + Unpin + 'static,
    ) -> BoxStream<'static, Request> {
        let state = (self, requests.fuse(), None::<(Instant, Option<LogId>)>);
        let paced_requests = stream::unfold(state, async |(pacer, mut requests, mut sent_commit)| {
            if sent_commit.is_some() && !pacer.is_among_fastest() {
                sleep(BATCH_DELAY).await;
            }
            let mut request = merge_commit_notifications(&mut requests).await?;
            match sent_commit {
                Some((time, log_id)) if !request.entries.is_empty() && time.elapsed() < COMMIT_INTERVAL => {
                    request.leader_commit = log_id;
                }
                _ => sent_commit = Some((Instant::now(), request.leader_commit)),
            }
            Some((request, (pacer, requests, sent_commit)))
        });
        paced_requests.boxed()
    }
}

impl Drop for Pacer {
    fn drop(&mut self) {
        self.ranking.lock().streams.retain(|(id, _)| *id != self.stream_id);
    }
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
