//! The threads for the mount's own calls that can wait for one of its FUSE replies.
//!
//! The number of threads has no limit. If such calls filled a pool, the replies that they wait for could not use it.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Linux's upper limit of `kernel.pid_max`.
const MAX_THREAD_COUNT: usize = 1 << 22;

static THREAD_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(MAX_THREAD_COUNT).thread_name("fuse-notify");
    builder.build().expect("a runtime without drivers needs no resources")
});

/// Starts `call`, which continues if the result is dropped.
pub fn start_kernel_call<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    THREAD_POOL.spawn_blocking(call)
}

pub async fn run_kernel_call<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    start_kernel_call(call).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
