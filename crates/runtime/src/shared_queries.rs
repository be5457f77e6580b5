//! Queries that concurrent callers share.
//!
//! A key has at most one running query. Callers that arrive during it share the next one, because only a query that
//! starts after a call can see every change that preceded the call.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{Safeguard, is_safeguard_enabled, spawn};

/// The keys that have a query task.
pub struct SharedQueries<K, T>(Arc<Mutex<FxHashMap<K, KeyQueries<T>>>>);

struct KeyQueries<T> {
    /// Start of the running query.
    start_time: Instant,
    /// The channel of the query that has not started.
    next_sender: watch::Sender<Option<T>>,
}

impl<T> KeyQueries<T> {
    fn new() -> Self {
        Self { start_time: Instant::now(), next_sender: watch::Sender::default() }
    }
}

impl<K, T> Default for SharedQueries<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> SharedQueries<K, T> {
    /// Returns the result of a call of `run_query` that starts after this call, or `None` if its task has ended.
    pub async fn join_query<F: Future<Output = T> + Send>(
        &self,
        key: K,
        run_query: impl Fn() -> F + Send + 'static,
    ) -> Option<T> {
        let mut receiver = match self.0.lock().entry(key.clone()) {
            Entry::Occupied(entry) => entry.get().next_sender.subscribe(),
            Entry::Vacant(entry) => {
                let queries = Self(self.0.clone());
                spawn(async move {
                    while let Some(sender) = queries.take_next_query(&key) {
                        let result = run_query().await;
                        if !is_safeguard_enabled(Safeguard::SharedQueryStart) {
                            queries.take_next_query(&key).map(|sender| sender.send_replace(Some(result.clone())));
                        }
                        sender.send_replace(Some(result));
                    }
                });
                entry.insert(KeyQueries::new()).next_sender.subscribe()
            }
        };
        receiver.changed().await.ok()?;
        receiver.borrow().clone()
    }

    /// Returns the start time of the running query of `key`.
    pub fn get_start_time(&self, key: &K) -> Option<Instant> {
        self.0.lock().get(key).map(|queries| queries.start_time)
    }

    /// Returns the channel of the next query, or ends the task of `key` if no caller waits.
    fn take_next_query(&self, key: &K) -> Option<watch::Sender<Option<T>>> {
        let mut next_queries = self.0.lock();
        let (key, queries) = next_queries.remove_entry(key).filter(|(_, queries)| !queries.next_sender.is_closed())?;
        next_queries.insert(key, KeyQueries::new());
        Some(queries.next_sender)
    }
}
