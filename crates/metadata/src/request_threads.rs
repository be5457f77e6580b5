//! The threads that serve the connections of clients.
//!
//! Unlike the workers of a shared runtime, they wake no other thread for a request, and they can poll. The first one
//! also proposes and applies small log entries. See `journal/commit-latency.md`.

use std::sync::Arc;

use epochfs_runtime::{Executor, Workers};

/// A thread gets about this many connections before the next one gets any, so that a few clients keep only one awake.
const CONNECTION_GROUP_SIZE: usize = 16;

/// A thread with this many tasks leaves further handlers to the workers. Waking a task on it from another thread costs
/// a system call, which would limit the queries to a third of their rate.
pub const MAX_THREAD_TASK_COUNT: usize = 128;

pub struct RequestThreads {
    /// Each connection holds a reference to its thread.
    executors: Vec<Arc<Executor>>,
}

impl RequestThreads {
    /// Starts as many threads as the process has workers.
    pub fn start(may_poll: bool) -> Self {
        Self {
            executors: (0..Workers::get_current().count_threads())
                .map(|_| Arc::new(Executor::start_polling("request", may_poll)))
                .collect(),
        }
    }

    pub fn get_first_executor(&self) -> Arc<Executor> {
        self.executors[0].clone()
    }

    /// Returns the thread for a new connection, which must keep the result until it closes.
    pub fn choose_executor(&self) -> Arc<Executor> {
        let count_groups = |executor: &&Arc<Executor>| Arc::strong_count(executor) / CONNECTION_GROUP_SIZE;
        self.executors.iter().min_by_key(count_groups).expect("a process has a worker").clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn few_connections_share_the_first_thread_and_many_use_all() {
        let threads = RequestThreads::start(false);
        let count_connections =
            || Vec::from_iter(threads.executors.iter().map(|executor| Arc::strong_count(executor) - 1));
        let mut connections = Vec::from_iter((0..300).map(|_| threads.choose_executor()));
        assert_eq!(count_connections(), [110, 95, 95]);
        connections.clear();
        connections.extend((0..10).map(|_| threads.choose_executor()));
        assert_eq!(count_connections(), [10, 0, 0]);
    }
}
