//! The threads that serve the connections of clients.
//!
//! Unlike the workers of a shared runtime, they wake no other thread for a request, and they can poll. The first one
//! also proposes and applies small log entries. See `journal/design/commit-latency.md`.

use std::cell::OnceCell;
use std::sync::Arc;

use epochfs_runtime::{Executor, Workers, expect_more_events};
use tokio::sync::mpsc;

/// A thread gets about this many connections before the next one gets any, so that a few clients keep only one awake.
const CONNECTION_GROUP_SIZE: usize = 16;

/// A thread with this many tasks leaves further handlers to the workers. Waking a task on it from another thread costs
/// a system call, which would limit the queries to a third of their rate.
pub const MAX_THREAD_TASK_COUNT: usize = 128;

/// With this many threads, the first gets only one group of connections, because every change passes through it.
const MIN_DEDICATED_THREAD_COUNT: usize = 4;

/// Its length is limited by the number of proposals.
type CallbackQueue = mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>;

thread_local! {
    /// Each request thread other than the first has one.
    static CALLBACK_QUEUE: OnceCell<CallbackQueue> = const { OnceCell::new() };
}

/// The thread that has received a request. The proposer wakes it once for all replies of a log entry.
pub struct ReplyThread(Option<CallbackQueue>);

impl ReplyThread {
    pub fn get_current() -> Self {
        Self(CALLBACK_QUEUE.with(|queue| queue.get().cloned()))
    }

    /// Runs `callback` on that thread, or on the calling one if that has no queue.
    pub fn run_callback(self, callback: impl FnOnce() + Send + 'static) {
        match self.0 {
            // The thread ends only with the node.
            Some(queue) => drop(queue.send(Box::new(callback))),
            None => callback(),
        }
    }
}

async fn run_callbacks() {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    CALLBACK_QUEUE.with(|queue| _ = queue.get_or_init(|| sender));
    let mut callbacks = Vec::new();
    while receiver.recv_many(&mut callbacks, usize::MAX).await > 0 {
        callbacks.drain(..).for_each(|callback| callback());
        expect_more_events();
    }
}

pub struct RequestThreads {
    /// Each connection holds a reference to its thread.
    executors: Vec<Arc<Executor>>,
}

impl RequestThreads {
    /// Starts as many threads as the process has workers.
    pub fn start(may_poll: bool) -> Self {
        let start_thread = |_| Arc::new(Executor::start_polling("request", may_poll));
        let executors = Vec::from_iter((0..Workers::get_current().count_threads()).map(start_thread));
        // A simulated executor has no thread to enter.
        for _runtime_context in executors[1..].iter().filter_map(|executor| executor.enter()) {
            epochfs_runtime::spawn(run_callbacks());
        }
        Self { executors }
    }

    pub fn get_first_executor(&self) -> Arc<Executor> {
        self.executors[0].clone()
    }

    /// Returns the thread for a new connection, which must keep the result until it closes.
    pub fn choose_executor(&self) -> Arc<Executor> {
        let count_groups = |executor: &&Arc<Executor>| Arc::strong_count(executor) / CONNECTION_GROUP_SIZE;
        let is_first_full = self.executors.len() >= MIN_DEDICATED_THREAD_COUNT && count_groups(&&self.executors[0]) > 0;
        self.executors[usize::from(is_first_full)..]
            .iter()
            .min_by_key(count_groups)
            .expect("a process has a worker")
            .clone()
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

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn first_of_many_threads_gets_one_group() {
        let threads = RequestThreads::start(false);
        let _connections = Vec::from_iter((0..300).map(|_| threads.choose_executor()));
        assert_eq!(Arc::strong_count(&threads.executors[0]), CONNECTION_GROUP_SIZE);
    }
}
