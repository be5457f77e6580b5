//! Scans the tree of a checkpoint, and asks its slowest writer what it has waited for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{
    CheckpointPage, CheckpointRefusal, DescribeWriter, Notification, ReportWaits, ScanCheckpoint, WaitTimes,
    WriterReport,
};
use epochfs_runtime::{get_random_u64, run_blocking};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{Leader, RequestResult};
use crate::state::Event;

/// The waits are only a diagnosis, so a paused client must not delay the commit.
const WAIT_REPORT_TIMEOUT: Duration = Duration::from_millis(300);

/// The channels of the `QueryWaits` notifications, by their IDs.
#[derive(Default)]
pub struct WaitQueries(Mutex<BTreeMap<u64, oneshot::Sender<WaitTimes>>>);

impl Leader {
    /// The pages of one client run in parallel, and leave its request thread to the other clients.
    pub async fn scan_checkpoint(
        self: Arc<Self>,
        request: ScanCheckpoint,
    ) -> RequestResult<Result<CheckpointPage, CheckpointRefusal>> {
        self.confirm_leadership().await?;
        run_blocking(move || self.read_state(|state| state.scan_checkpoint(&request))).await
    }

    pub async fn describe_writer(self: Arc<Self>, request: DescribeWriter) -> RequestResult<Option<WriterReport>> {
        let DescribeWriter { session_id, period } = request;
        let Some(client_name) = self.read_state(|state| Ok(state.find_client_name(session_id)))? else {
            return Ok(None);
        };
        let (query_id, (sender, receiver)) = (get_random_u64(), oneshot::channel());
        {
            let mut senders = self.wait_queries.0.lock();
            senders.retain(|_, sender| !sender.is_closed());
            senders.insert(query_id, sender);
        }
        self.notifier.handle_events([Event::Notify(session_id, Notification::QueryWaits { period, query_id })]);
        let waits = timeout(WAIT_REPORT_TIMEOUT, receiver).await.ok().and_then(Result::ok);
        Ok(Some(WriterReport { client_name, waits }))
    }

    pub async fn report_waits(self: Arc<Self>, ReportWaits { query_id, waits }: ReportWaits) -> RequestResult<()> {
        // The query may have timed out.
        self.wait_queries.0.lock().remove(&query_id).map(|sender| sender.send(waits));
        Ok(())
    }
}
