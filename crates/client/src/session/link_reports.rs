//! Tells the metadata service which storage servers this client cannot reach directly.

use std::convert::Infallible;

use epochfs_protocol::metadata::{LINK_REPORT_INTERVAL, ReportLinks};

use super::Session;

impl Session {
    /// Sends reports while there are failed links, until the session has ended.
    pub(super) async fn report_link_failures(&self) {
        let Err(_) = self.run_until_ended(self.send_link_reports()).await;
    }

    async fn send_link_reports(&self) -> Infallible {
        loop {
            let mut failures = self.resources.storage.wait_for_link_failures().await;
            failures.sort_by_key(|failure| failure.relay_id.is_some());
            failures.truncate(ReportLinks::MAX_FAILURE_COUNT);
            // The renewals notice the end of the session, and confirm it.
            if let Err(error) = self.resources.call_metadata(&ReportLinks { session_id: self.id, failures }).await {
                tracing::debug!(%error, "cannot report the failed links");
            }
            tokio::time::sleep(LINK_REPORT_INTERVAL).await;
        }
    }
}
