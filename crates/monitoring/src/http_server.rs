//! The HTTP server of the metrics and the status page.
//!
//! Its peers are not authenticated, so it bounds the file descriptors that they can take from the process.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

/// A further connection closes the oldest, so idle connections cannot block a request.
const MAX_CONNECTION_COUNT: usize = 64;
/// Limit on the lifetime of a connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `router` until the future is dropped.
pub(crate) async fn serve_http(listener: TcpListener, router: Router) {
    let (mut tasks, mut handles) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        handles.retain(|handle| !handle.is_finished());
        if tasks.len() >= MAX_CONNECTION_COUNT {
            handles.pop_front().inspect(|oldest| oldest.abort());
            tasks.join_next().await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        handles.push_back(tasks.spawn(timeout(CONNECTION_TIMEOUT, connection)));
    }
}
