//! Threads that carry only reads and calls to the metadata service, and tasks that continue on them.
//!
//! A busy worker polls its sockets only every 61 tasks, and each task of a write copies megabytes, so a read that
//! shared the workers waited for several milliseconds at each step. See `journal/design/read-path.md`.

use std::cell::{Cell, OnceCell};
use std::sync::{Arc, OnceLock};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use futures::FutureExt;
use futures::future::Either;
use tokio::runtime::Handle;

use crate::host::get_host;
use crate::{Executor, Workers, spawn, spawn_owned};

thread_local! {
    /// The runtime of this thread, if it is a read thread.
    static READ_RUNTIME: OnceCell<Handle> = const { OnceCell::new() };
    /// Whether a task that is starting on this thread may run a second time without a hand-over.
    static MAY_RUN_AGAIN: Cell<bool> = const { Cell::new(false) };
}

/// Returns one of the process's read threads, of which there are as many as workers. Any `index` is valid.
pub fn get_read_executor(index: usize) -> Arc<Executor> {
    static EXECUTORS: OnceLock<Vec<Arc<Executor>>> = OnceLock::new();
    if get_host().is_some() {
        return start_read_executor();
    }
    let start_executors = || (0..Workers::get_current().count_threads()).map(|_| start_read_executor()).collect();
    let executors = EXECUTORS.get_or_init(start_executors);
    executors[index % executors.len()].clone()
}

fn start_read_executor() -> Arc<Executor> {
    let executor = Executor::start_polling("read", true);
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

/// Like [`start_task`], for a task that runs to its end.
pub fn start_detached_task(future: impl Future<Output = ()> + Send + 'static) {
    match get_host() {
        Some(_) => drop(spawn(future)),
        None => start_following_task(future).detach(),
    }
}

fn start_following_task<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> async_task::Task<T> {
    let home_runtime = Handle::current();
    let schedule = move |runnable: Runnable, info: ScheduleInfo| {
        // `FuturesUnordered` wakes its own task after the first poll of its futures.
        if info.woken_while_running && MAY_RUN_AGAIN.take() {
            runnable.run();
            return;
        }
        let polling_context = home_runtime.clone();
        let poll = async move {
            let _runtime_context = polling_context.enter();
            runnable.run();
        };
        READ_RUNTIME.with(|runtime| drop(runtime.get().unwrap_or(&home_runtime).spawn(poll)));
    };
    let (runnable, task) = async_task::spawn(future, WithInfo(schedule));
    let outer_value = MAY_RUN_AGAIN.replace(true);
    runnable.run();
    MAY_RUN_AGAIN.set(outer_value);
    task
}
