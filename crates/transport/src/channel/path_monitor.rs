//! Ends an outgoing connection whose IP address has failed, so that the next one uses another address of the host.

use std::time::Duration;

use epochfs_runtime::NetworkPath;
use tokio::time::{sleep, timeout};

use super::ConnectionState;
use crate::TransportError;
use crate::liveness::Activity;
use crate::socket::Socket;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A diverted connection is closed after this time without a call, so that a repaired address is used again.
const DIVERTED_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

impl ConnectionState {
    /// Returns the error with which the connection must end.
    pub(super) async fn monitor_path(
        &self,
        path: Box<NetworkPath>,
        socket: Socket,
        input: &Activity,
    ) -> TransportError {
        tokio::select! {
            biased;
            () = path.wait_for_failure() => TransportError::TimedOut,
            () = self.check_path_until_idle(&path, &socket, input) => TransportError::Disconnected,
        }
    }

    /// Makes the next call open another connection, unless this one has a call. Returns whether it did.
    fn refuse_calls_if_idle(&self) -> bool {
        let mut table = self.table.lock();
        if table.unanswered_count == 0 {
            table.error.get_or_insert(TransportError::Disconnected);
        }
        table.error.is_some()
    }

    async fn check_path_until_idle(&self, path: &NetworkPath, socket: &Socket, input: &Activity) {
        let idle_timeout = if path.is_diverted { DIVERTED_IDLE_TIMEOUT } else { Duration::MAX };
        loop {
            let has_timed_out = timeout(idle_timeout, self.path_needed.notified()).await.is_err();
            if has_timed_out && self.refuse_calls_if_idle() {
                return;
            }
            socket.access_stream(|stream| stream.set_frequent_probes(true));
            while self.table.lock().unanswered_count > 0 {
                let byte_count = input.get_byte_count();
                sleep(CHECK_INTERVAL).await;
                if input.get_byte_count() == byte_count && socket.access_stream(|stream| stream.has_unanswered_retry())
                {
                    Box::pin(path.check_address()).await;
                }
            }
            socket.access_stream(|stream| stream.set_frequent_probes(false));
        }
    }
}
