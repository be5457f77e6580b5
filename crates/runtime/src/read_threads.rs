//! Threads that carry only reads, and tasks that continue on them.
//!
//! A busy worker polls its sockets only every 61 tasks, and each task of a write copies megabytes, so a read that
//! shared the workers waited for several milliseconds at each step. See `journal/read-path.md`.

use std::cell::OnceCell;
use std::sync::{Arc, OnceLock};

use async_task::Runnable;
use futures::FutureExt;
use futures::future::Either;
use tokio::runtime::Handle;

use crate::host::get_host;
use crate::{Executor, get_worker_count, spawn_owned};

thread_local! {
    /// The runtime of this thread, if it is a read thread.
    static READ_RUNTIME: OnceCell<Handle> = const { OnceCell::new() };
}

/// Returns one of the process's read threads, of which there are as many as workers. Any `index` is valid.
pub fn get_read_executor(index: usize) -> Arc<Executor> {
    static EXECUTORS: OnceLock<Vec<Arc<Executor>>> = OnceLock::new();
    if get_host().is_some() {
        return start_read_executor();
    }
    let start_executors = || (0..get_worker_count()).map(|_| start_read_executor()).collect();
    let executors = EXECUTORS.get_or_init(start_executors);
    executors[index % executors.len()].clone()
}

fn start_read_executor() -> Arc<Executor> {
    let executor = Executor::start("read");
    if get_host().is_none() {
        let _runtime_context = executor.enter();
        tokio::spawn(async { READ_RUNTIME.with(|runtime| drop(runtime.set(Handle::current()))) });
    }
    Arc::new(executor)
}

/// Like [`spawn_owned`], but without the wake-ups of other threads: `future` starts on the calling thread, and continues
/// on a read thread that wakes it. Its own tasks and timers belong to the caller's runtime.
pub fn start_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> + Send + Unpin + 'static {
    if get_host().is_some() {
        return Either::Left(spawn_owned(future));
    }
    // Without a result, the runtime is shutting down, which also ends the awaiting task.
    let task = start_following_task(future).fallible();
    Either::Right(task.then(|result| {
        result.map_or(Either::Left(std::future::pending()), |value| Either::Right(std::future::ready(value)))
    }))
}

/// Like [`start_task`], for a task that runs to its end. It must not be called in a simulation.
pub fn start_detached_task(future: impl Future<Output = ()> + Send + 'static) {
    start_following_task(future).detach();
}

fn start_following_task<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> async_task::Task<T> {
    let home_runtime = Handle::current();
    let schedule = move |runnable: Runnable| {
        let polling_context = home_runtime.clone();
        let poll = async move {
            let _runtime_context = polling_context.enter();
            runnable.run();
        };
        READ_RUNTIME.with(|runtime| drop(runtime.get().unwrap_or(&home_runtime).spawn(poll)));
    };
    let (runnable, task) = async_task::spawn(future, schedule);
    runnable.run();
    task
}
