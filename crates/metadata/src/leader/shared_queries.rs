//! Queries about a file that concurrent requests share.
//!
//! A file has at most one running query. Requests that arrive during it share the next one, because only a query that
//! starts after a request can see every write that preceded the request.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use epochfs_protocol::metadata::InodeId;
use epochfs_runtime::spawn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::Instant;

use super::{Leader, RequestResult};

/// The files that have a query task.
pub struct SharedQueries<T>(Arc<Mutex<FxHashMap<InodeId, FileQueries<T>>>>);

struct FileQueries<T> {
    /// Start of the running query.
    start_time: Instant,
    /// The channel of the query that has not started.
    next_sender: watch::Sender<Option<T>>,
}

impl<T> FileQueries<T> {
    fn new() -> Self {
        Self { start_time: Instant::now(), next_sender: watch::Sender::default() }
    }
}

impl<T> Default for SharedQueries<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Copy + Send + Sync + 'static> SharedQueries<T> {
    /// Returns the result of a call of `run_query` that starts after this call, or `None` if it has none or has failed.
    pub async fn join_query<F: Future<Output = RequestResult<Option<T>>> + Send>(
        &self,
        leader: &Arc<Leader>,
        inode_id: InodeId,
        run_query: impl Fn(Arc<Leader>) -> F + Send + 'static,
    ) -> Option<T> {
        let mut receiver = match self.0.lock().entry(inode_id) {
            Entry::Occupied(entry) => entry.get().next_sender.subscribe(),
            Entry::Vacant(entry) => {
                let (queries, leader) = (Self(self.0.clone()), leader.clone());
                spawn(async move {
                    while let Some(sender) = queries.take_next_query(inode_id) {
                        let query = run_query(leader.clone());
                        sender.send_replace(leader.run_until_stopped(query).await.ok().flatten());
                    }
                });
                entry.insert(FileQueries::new()).next_sender.subscribe()
            }
        };
        receiver.changed().await.ok()?;
        *receiver.borrow()
    }

    /// Returns the start time of the file's running query.
    pub fn get_start_time(&self, inode_id: InodeId) -> Option<Instant> {
        self.0.lock().get(&inode_id).map(|queries| queries.start_time)
    }

    /// Returns the channel of the next query, or ends the file's task if no request waits.
    fn take_next_query(&self, inode_id: InodeId) -> Option<watch::Sender<Option<T>>> {
        let mut next_queries = self.0.lock();
        let queries = next_queries.remove(&inode_id).filter(|queries| !queries.next_sender.is_closed())?;
        next_queries.insert(inode_id, FileQueries::new());
        Some(queries.next_sender)
    }
}
