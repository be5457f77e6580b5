//! The task that renews a session, answers its notifications, and closes the files that were dropped.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{
    ATTEMPT_TIMEOUT, CloseSession, ConfirmInvalidation, MetadataError, Notification, NotificationCursor, PollSession,
    ReportSize,
};
use epochfs_runtime::{get_boot_time, get_wall_time, record_coverage, spawn, spawn_owned};
use epochfs_transport::TransportError;
use epochfs_types::{FeatureVersion, RequestId};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;

use super::Session;
use super::rate_meter::RateMeter;
use crate::Error;
use crate::inode::Inode;

/// Keeps a file that is opened and closed in quick succession elsewhere from changing its lease each time.
const UPGRADE_DELAY: Duration = Duration::from_secs(1);
const POLL_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Keeps a session alive. When the last clone is dropped, the session closes in the background.
#[derive(Clone)]
pub(crate) struct SessionHandle {
    pub session: Arc<Session>,
    /// Its length is limited by the number of handles.
    dropped_handles: mpsc::UnboundedSender<(Arc<Inode>, RequestId)>,
}

impl SessionHandle {
    pub(super) fn start(session: Arc<Session>, cursor: NotificationCursor) -> Self {
        let (dropped_handles, receiver) = mpsc::unbounded_channel();
        spawn(session.clone().run_background(cursor, receiver));
        Self { session, dropped_handles }
    }

    /// Saves the writes of `inode` and closes a handle of it, without waiting. It needs no runtime context.
    pub fn release_in_background(&self, inode: Arc<Inode>, handle_id: RequestId) {
        // The task ends earlier only with its runtime.
        let _ = self.dropped_handles.send((inode, handle_id));
    }
}

impl Session {
    async fn run_background(
        self: Arc<Self>,
        cursor: NotificationCursor,
        dropped_handles: mpsc::UnboundedReceiver<(Arc<Inode>, RequestId)>,
    ) {
        let close_when_unused = async {
            release_dropped_handles(dropped_handles).await;
            if self.check_active().is_ok()
                && let Err(error) = self.close().await
            {
                tracing::warn!(session_id = %self.id, %error, "the session did not close cleanly");
            }
        };
        futures::join!(close_when_unused, self.run_renewals(cursor), self.report_link_failures());
    }

    /// Polls until the session has ended, and then invalidates what it has cached.
    async fn run_renewals(self: &Arc<Self>, mut cursor: NotificationCursor) {
        let mut is_refused = false;
        let service = self.resources.create_renewal_client();
        let _connection_task = spawn_owned(service.clone().maintain_standby_connections());
        let mut rate_meter = RateMeter::new(get_boot_time(), self.resources.storage.get_statistics());
        while self.check_active().is_ok() {
            let (sent_at, wall_sent_at) = (get_boot_time(), get_wall_time());
            let request = PollSession {
                session_id: self.id,
                cursor,
                is_urgent: !self.is_valid(),
                supported_version: FeatureVersion::LATEST,
                rates: Some(rate_meter.measure_rates(sent_at, self.resources.storage.get_statistics())),
                load_report: self.resources.job_loads.lock().report.take(),
            };
            let poll = async { Ok::<_, Error>(service.call_leader(&request, ATTEMPT_TIMEOUT).await??) };
            let Ok(result) = self.run_until_ended(poll).await else { break };
            match self.observe_result(result) {
                Ok(renewal) => {
                    self.record_renewal(
                        (sent_at, wall_sent_at),
                        renewal.wait_time,
                        renewal.service_time,
                        renewal.lease_reduction,
                    );
                    if cursor.leader_id != renewal.cursor.leader_id {
                        self.repeat_invalidations();
                    }
                    cursor = renewal.cursor;
                    *self.feature_version.lock() = renewal.feature_version;
                    self.apply_directory_recalls(&renewal.notifications);
                    for notification in renewal.notifications {
                        spawn(self.clone().handle_notification(notification));
                    }
                }
                Err(Error::SessionEnded) => is_refused = true,
                Err(error @ Error::Transport(TransportError::Revoked)) => {
                    tracing::warn!(session_id = %self.id, %error, "cannot renew the session again");
                    self.writer.mark_evicted();
                }
                Err(error) => {
                    tracing::warn!(session_id = %self.id, %error, "cannot renew the session");
                    tokio::time::sleep(POLL_RETRY_DELAY).await;
                }
            }
        }
        record_coverage("session: ended");
        tracing::info!(session_id = %self.id, "the session has ended");
        for inode in self.list_inodes() {
            inode.discard_cached_data();
        }
        join_all(self.list_inodes().iter().map(|inode| inode.discard_external_cache())).await;
        if is_refused {
            // Without this confirmation, an operator's eviction waits until the leases have run out.
            // The connection of the other requests may have stalled.
            let request = CloseSession { session_id: self.id, has_unsaved_writes: true };
            while let Ok(Err(MetadataError::Pending)) = service.call_leader(&request, ATTEMPT_TIMEOUT).await {}
        }
    }

    /// A former leader may have let saves return while this client did not answer.
    fn repeat_invalidations(&self) {
        if self.resources.external_cache.get().is_some() {
            for inode in self.list_inodes().into_iter().filter(|inode| inode.may_have_remote_changes()) {
                // It fails only if the file was closed or the session has ended.
                spawn(async move { inode.repeat_invalidation().await });
            }
        }
    }

    async fn handle_notification(self: Arc<Self>, notification: Notification) {
        if let Err(error) = self.apply_notification(notification).await {
            tracing::debug!(?notification, %error, "cannot answer a notification");
        }
    }

    /// Returns once the reply to `request_id` has been processed.
    async fn wait_for_request(&self, request_id: RequestId) {
        let receiver = self.requests.lock().subscribe_to_request(request_id);
        // The sender signals by being dropped.
        let _ = receiver.await;
    }

    async fn apply_notification(self: &Arc<Self>, notification: Notification) -> Result<(), Error> {
        match notification {
            Notification::Recall { inode_id, handle_id, granted_by } => {
                self.wait_for_request(granted_by).await;
                let Some(inode) = self.find_inode(inode_id) else { return Ok(()) };
                inode.return_lease(handle_id, granted_by).await
            }
            Notification::RecallLease { inode_id, granted_by } => {
                self.wait_for_request(granted_by).await;
                self.find_inode(inode_id).inspect(|inode| inode.recall_lease(granted_by));
                Ok(())
            }
            Notification::QuerySize { inode_id, query_id }
            | Notification::QuerySizeAfterLoss { inode_id, query_id } => {
                if matches!(notification, Notification::QuerySizeAfterLoss { .. }) {
                    self.writer.discard_pending_acknowledgements();
                }
                let uncommitted = self.find_inode(inode_id).and_then(|inode| inode.build_size_report());
                self.call_metadata(&ReportSize { query_id, uncommitted }).await
            }
            Notification::ExchangeTimestamps { inode_id, handle_id, minimum_timestamp, query_id } => {
                self.wait_for_request(handle_id).await;
                let inode = self.find_inode(inode_id).inspect(|inode| {
                    inode.raise_minimum_timestamp(minimum_timestamp);
                    inode.record_attribute_change();
                });
                let uncommitted = inode.and_then(|inode| inode.get_uncommitted());
                self.call_metadata(&ReportSize { query_id, uncommitted }).await
            }
            Notification::FenceWrites { inode_id, contents, query_id } => {
                let uncommitted = Some(Inode::fence_writes(self, inode_id, contents));
                self.call_metadata(&ReportSize { query_id, uncommitted }).await
            }
            Notification::RecallRanges { inode_id, query_id } => {
                if let Some(inode) = self.find_inode(inode_id) {
                    inode.release_claims().await;
                }
                self.call_metadata(&ReportSize { query_id, uncommitted: None }).await
            }
            Notification::ConfirmOnlyWriting { inode_id, query_id } => {
                if self.find_inode(inode_id).is_some_and(|inode| !inode.is_only_writing()) {
                    return Ok(());
                }
                self.call_metadata(&ReportSize { query_id, uncommitted: None }).await
            }
            Notification::RecallClaims { inode_id, offset, end_offset, query_id } => {
                if let Some(inode) = self.find_inode(inode_id) {
                    inode.release_claimed_range(offset..end_offset).await;
                }
                self.call_metadata(&ReportSize { query_id, uncommitted: None }).await
            }
            Notification::Invalidate {
                inode_id,
                handle_id,
                size,
                growth,
                query_id,
                is_size_watched,
                needs_size_query,
            } => {
                let has_external_cache = self.resources.external_cache.get().is_some();
                if has_external_cache || is_size_watched {
                    self.wait_for_request(handle_id).await;
                }
                let mut written_size = None;
                if let Some(inode) = self.find_inode(inode_id) {
                    inode.record_size_watchers(is_size_watched);
                    inode.refresh_watched_size(growth, needs_size_query).await;
                    inode.invalidate_external_cache(size, growth).await;
                    inode.record_applied_growth(growth);
                    written_size = Some(inode.get_written_size());
                }
                let session_id = self.id;
                self.call_metadata(&ConfirmInvalidation {
                    session_id,
                    inode_id,
                    query_id,
                    has_external_cache,
                    written_size,
                })
                .await
            }
            Notification::FinishUnlock { inode_id, kind, owner, query_id } => {
                if let Some(inode) = self.find_inode(inode_id) {
                    inode.wait_for_due_unlock(kind, owner).await;
                }
                self.call_metadata(&ReportSize { query_id, uncommitted: None }).await
            }
            Notification::LateGrowth { inode_id, growth, query_id } => {
                if let Some(inode) = self.find_inode(inode_id) {
                    inode.settle_late_growth(growth).await;
                }
                self.call_metadata(&ReportSize { query_id, uncommitted: None }).await
            }
            Notification::RecallQuotaCredits => self.release_quota_credits().await,
            Notification::ReportAccesses { query_id } => {
                let inodes = self.list_inodes().into_iter().filter(|inode| !inode.has_handle());
                self.report_all_accesses(inodes.filter_map(|inode| inode.get_known_attributes()).collect()).await;
                self.call_metadata(&ReportSize { query_id, uncommitted: None }).await
            }
            Notification::QueryWaits { period, query_id } => self.report_waits(period, query_id).await,
            // `apply_directory_recalls` has handled it.
            Notification::RecallDirectory { .. } => Ok(()),
            // No client acquires a removal lease.
            Notification::RecallRemovalLease { .. } => Ok(()),
            Notification::LeaseAvailable { inode_id, handle_id } => {
                tokio::time::sleep(UPGRADE_DELAY).await;
                let Some(inode) = self.find_inode(inode_id) else { return Ok(()) };
                inode.upgrade_lease(handle_id).await
            }
        }
    }
}

/// Returns when all senders are gone and their handles are closed.
async fn release_dropped_handles(mut dropped_handles: mpsc::UnboundedReceiver<(Arc<Inode>, RequestId)>) {
    let mut releases = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = releases.next() => {}
            Some((inode, handle_id)) = dropped_handles.recv() => releases.push(spawn(release_handle(inode, handle_id))),
            else => return,
        }
    }
}

async fn release_handle(inode: Arc<Inode>, handle_id: RequestId) {
    let result = inode.release_file(handle_id, inode.get_error_count()).await;
    // Closing the client saves the file and ends the session, possibly before the handle is closed.
    if let Err(error) = result
        && (error != Error::SessionEnded || !inode.is_clean())
    {
        tracing::warn!(inode_id = %inode.id, %error, "cannot save a file that was dropped without close");
    }
}
