//! Spawning of tasks and of blocking work.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::host::{HOST, Host, get_host};
use crate::polling::poll_between_events;

/// Spawns `future` as a detached task on the current host.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    match get_host() {
        Some(host) => spawn_on_host(host, Box::pin(future)),
        None => tokio::spawn(future),
    }
}

/// Spawns `future` on the simulated machine `host`.
pub fn spawn_on_host<T: Send + 'static>(
    host: Arc<dyn Host>,
    future: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    crate::host::install_host_hooks();
    let polled_host = host.clone();
    let handle = tokio::spawn(HOST.scope(host.clone(), async move {
        let mut future = pin!(future);
        std::future::poll_fn(|context| {
            ready!(polled_host.poll_runnable(context));
            future.as_mut().poll(context)
        })
        .await
    }));
    host.register_task(handle.abort_handle());
    handle
}

/// A task that is aborted when this handle is dropped. Awaiting the handle returns the task's result.
#[must_use = "dropping the handle aborts the task"]
pub struct Task<T = ()>(JoinHandle<T>);

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match ready!(Pin::new(&mut self.0).poll(context)) {
            Ok(result) => Poll::Ready(result),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down or the host has crashed, which also ends the awaiting task.
            Err(_) => Poll::Pending,
        }
    }
}

/// Spawns `future` as a task that lives as long as the returned handle.
pub fn spawn_owned<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    Task(spawn(future))
}

/// A dedicated thread for tasks, which ends them when it is dropped. On a simulated host, they run like any other.
///
/// Bulk I/O cannot delay its tasks, and they wake each other without a system call. Tasks that they spawn, and sockets
/// that they open, use the same thread.
#[derive(Debug)]
pub struct Executor(Option<(Handle, oneshot::Sender<()>)>);

impl Executor {
    /// Starts the thread.
    pub fn start(thread_name: &str) -> Self {
        Self::start_polling(thread_name, false)
    }

    /// Starts the thread. With `may_poll`, it stays awake while its tasks often call [`crate::expect_more_events`].
    pub fn start_polling(thread_name: &str, may_poll: bool) -> Self {
        if get_host().is_some() {
            return Self(None);
        }
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().expect("cannot create a runtime");
        let (handle, (running_guard, executor_dropped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name(thread_name.to_owned());
        if may_poll {
            runtime.spawn(poll_between_events());
        }
        thread.spawn(move || runtime.block_on(executor_dropped)).expect("cannot create a thread");
        Self(Some((handle, running_guard)))
    }

    /// Like [`spawn_owned`], on this thread.
    pub fn spawn_owned<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let _runtime_context = self.enter();
        spawn_owned(future)
    }

    /// Like [`run_blocking`], on this thread, whose processor caches still hold the data of earlier operations.
    pub async fn run_blocking<T: Send + 'static>(&self, operation: impl FnOnce() -> T + Send + 'static) -> T {
        match self.0 {
            Some(_) => self.spawn_owned(async { operation() }).await,
            None => run_blocking(operation).await,
        }
    }

    /// Returns a guard during whose lifetime the calling thread spawns its tasks on this thread.
    pub fn enter(&self) -> Option<tokio::runtime::EnterGuard<'_>> {
        self.0.as_ref().map(|(handle, _)| handle.enter())
    }
}

/// Like [`spawn_owned`], but on an [`Executor`] of its own.
pub fn spawn_isolated(thread_name: &str, future: impl Future<Output = ()> + Send + 'static) -> Task {
    let executor = Arc::new(Executor::start(thread_name));
    executor.clone().spawn_owned(async move {
        let _executor = executor;
        future.await;
    })
}

/// The threads of a process's main runtime, for tasks that run on an [`Executor`].
pub struct Workers(Handle);

impl Workers {
    /// Returns the threads of the calling task's runtime.
    pub fn get_current() -> Self {
        Self(Handle::current())
    }

    /// Returns their number.
    pub fn count_threads(&self) -> usize {
        self.0.metrics().num_workers()
    }

    /// Spawns `future` on the caller's runtime while that has fewer than `max_task_count` tasks, and otherwise on these.
    pub fn spawn_excess(&self, max_task_count: usize, future: impl Future<Output = ()> + Send + 'static) {
        let is_excess = Handle::current().metrics().num_alive_tasks() >= max_task_count;
        let _runtime_context = is_excess.then(|| self.0.enter());
        spawn(future);
    }
}

/// Runs `operation`, which may block on a disk, outside the threads that run tasks.
pub async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match get_host() {
        Some(host) => {
            tokio::time::sleep(host.get_blocking_delay()).await;
            operation()
        }
        None => Task(tokio::task::spawn_blocking(operation)).await,
    }
}

/// Blocks the calling thread while `condition` holds, which must end without the thread's other tasks.
///
/// On a simulated host it returns at once, because no time passes there while the thread is blocked.
pub fn block_thread_while(condition: impl Fn() -> bool) {
    const CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_micros(200);
    if get_host().is_some() || !condition() {
        return;
    }
    // A worker keeps the task that it has woken last for itself. A new task passes that one to the other workers.
    if let Ok(runtime) = Handle::try_current() {
        runtime.spawn(async {});
    }
    while condition() {
        std::thread::sleep(CHECK_INTERVAL);
    }
}
