//! The queries that the leader has sent to clients, and whose answers it awaits.

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_protocol::metadata::{ReportSize, SizeCommit};
use epochfs_runtime::get_random_u64;
use epochfs_types::SessionId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A query's session, start time and ID. Only the bound of a search has no time.
type QueryKey = (SessionId, Option<Instant>, u64);

#[derive(Default)]
struct Tables {
    /// By query ID.
    senders: FxHashMap<u64, oneshot::Sender<Option<SizeCommit>>>,
    keys: BTreeSet<QueryKey>,
}

#[derive(Default)]
pub struct AwaitedReports(Mutex<Tables>);

/// Removes a query when its caller stops waiting.
struct QueryGuard<'a>(&'a AwaitedReports, QueryKey);

impl Drop for QueryGuard<'_> {
    fn drop(&mut self) {
        let Self(reports, key @ (.., query_id)) = *self;
        let mut tables = reports.0.lock();
        tables.senders.remove(&query_id);
        tables.keys.remove(&key);
    }
}

impl AwaitedReports {
    /// Calls `send_query` with a new query ID, and returns the answer of `session_id`.
    pub async fn await_report(&self, session_id: SessionId, send_query: impl FnOnce(u64)) -> Option<SizeCommit> {
        let (query_id, (sender, receiver)) = (get_random_u64(), oneshot::channel());
        let guard = QueryGuard(self, (session_id, Some(Instant::now()), query_id));
        {
            let mut tables = self.0.lock();
            tables.senders.insert(query_id, sender);
            tables.keys.insert(guard.1);
        }
        send_query(query_id);
        receiver.await.expect("only the guard drops an unused sender")
    }

    pub fn deliver_report(&self, ReportSize { query_id, uncommitted }: ReportSize) {
        if let Some(sender) = self.0.lock().senders.remove(&query_id) {
            // The query may just have been abandoned.
            sender.send(uncommitted).ok();
        }
    }

    /// Returns the start time of the session's oldest query.
    pub fn get_oldest_start_time(&self, session_id: SessionId) -> Option<Instant> {
        self.0.lock().keys.range((session_id, None, 0)..).next().filter(|key| key.0 == session_id)?.1
    }

    /// Returns the sessions whose oldest query has at least `minimum_age`, each with that age.
    pub fn list_overdue_sessions(&self, minimum_age: Duration) -> Vec<(SessionId, Duration)> {
        let tables = self.0.lock();
        let ages = tables.keys.iter().filter_map(|(session_id, time, _)| Some((*session_id, time.as_ref()?.elapsed())));
        let mut sessions = Vec::from_iter(ages.filter(|(_, age)| *age >= minimum_age));
        sessions.dedup_by_key(|(session_id, _)| *session_id);
        sessions
    }
}
