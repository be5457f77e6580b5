//! Session requests, timeouts and evictions.

use std::time::Duration;

use epochfs_protocol::metadata::{
    ATTEMPT_TIMEOUT, ClientStatus, CloseSession, EvictClient, MAX_WAIT, MetadataError, NotificationCursor, OpenSession,
    PollSession, SessionGrant, SessionRenewal,
};
use epochfs_runtime::{get_wall_time, record_coverage};
use epochfs_types::SessionId;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{Leader, RequestResult};
use crate::state::{Applied, Change, Topic};

const MAX_CLIENT_NAME_BYTES: usize = 1024;

const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A longer time between two checks means that the leader itself was paused.
const MAX_TIMEOUT_CHECK_GAP: Duration = Duration::from_secs(5);

/// Least time between two reports to the map service, so that many evictions share one epoch.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);

impl Leader {
    pub async fn open_session(&self, request: OpenSession) -> RequestResult<SessionGrant> {
        let name_bytes = request.client_name.len();
        if name_bytes > MAX_CLIENT_NAME_BYTES {
            let message = format!("client_name has {name_bytes} bytes; the limit is {MAX_CLIENT_NAME_BYTES}");
            return Err(MetadataError::Invalid(message).into());
        }
        let change = Change::OpenSession { request, timeout: self.service.options.session_timeout };
        let Applied::Session(session_id) = self.propose_small(change).await? else {
            unreachable!("opening a session returns its ID")
        };
        let timeout = self.notifier.renew_session(session_id, NotificationCursor::default(), None)?;
        Ok(SessionGrant {
            session_id,
            timeout,
            service_time: get_wall_time().into(),
            feature_version: self.get_feature_version(),
            cursor: NotificationCursor { leader_id: self.notifier.leader_id, sequence: 0 },
            leader_time: self.get_leader_time(),
        })
    }

    /// Delays the timeout of `session_id`, because a request of it has arrived.
    pub fn record_request(&self, session_id: SessionId) {
        self.notifier.record_request(session_id);
    }

    pub async fn poll_session(&self, request: PollSession) -> RequestResult<SessionRenewal> {
        let PollSession { session_id, cursor, is_urgent, supported_version, rates, load_report } = request;
        let start_time = Instant::now();
        self.record_request(session_id);
        // Any later leader starts its timeouts after this confirmation, and so after the client sent the request.
        self.confirm_leadership().await?;
        // A later confirmation can be one that shows a restore.
        let confirmation_age = self.service.record_follower.get_confirmation_age().unwrap_or_default();
        self.check_not_suspended()?;
        let session_timeout = self.notifier.renew_session(session_id, cursor, rates)?;
        self.record_supported_version(session_id, supported_version);
        if let Some(report) = load_report {
            self.load_reports.insert_report(session_id, report);
        }
        let topics = [Topic::Notifications(session_id)];
        let notified = self.notifier.topics.wait_until(&topics, || {
            let is_idle = self.notifier.get_notifications(session_id).is_ok_and(|(queued, _)| queued.is_empty());
            (is_urgent || !is_idle).then_some(())
        });
        // After the timeout, the reply has no notifications.
        timeout(MAX_WAIT.min(session_timeout / 4), notified).await.ok();
        let (notifications, cursor) = self.notifier.get_notifications(session_id)?;
        let minimum_epoch = self.read_state(|state| Ok(state.get_minimum_epoch()))?;
        let wait_time = start_time.elapsed();
        Ok(SessionRenewal {
            notifications,
            cursor,
            service_time: get_wall_time().into(),
            wait_time,
            minimum_epoch,
            feature_version: self.get_feature_version(),
            lease_reduction: Self::compute_lease_reduction(confirmation_age, session_timeout),
        })
    }

    pub async fn close_session(&self, request: CloseSession) -> RequestResult<()> {
        self.propose_small(Change::CloseSession(request)).await.map(drop)
    }

    pub async fn evict_client(&self, EvictClient { session_id }: EvictClient) -> RequestResult<()> {
        self.confirm_leadership().await?;
        self.notifier.refuse_renewals(session_id);
        Ok(())
    }

    pub async fn list_clients(&self) -> RequestResult<Vec<ClientStatus>> {
        let mut clients = self.query_state(|state| Ok(state.list_clients())).await?;
        let mut report_bytes = 0;
        for client in &mut clients {
            client.supported_version = self.get_supported_version(client.session_id);
            client.rates = self.notifier.get_rates(client.session_id);
            client.load_report = self.load_reports.find_report(client.session_id, &mut report_bytes);
            client.idle_time = self.notifier.get_idle_time(client.session_id).unwrap_or(client.idle_time);
        }
        Ok(clients)
    }

    pub(super) async fn run_timeouts(&self) -> RequestResult<()> {
        let (mut check_time, mut is_overdue) = (Instant::now(), false);
        loop {
            sleep(TIMEOUT_CHECK_INTERVAL).await;
            let previous_check_time = std::mem::replace(&mut check_time, Instant::now());
            // No client can renew its session while the refresh is overdue.
            let was_overdue = std::mem::replace(&mut is_overdue, self.service.record_follower.is_refresh_overdue());
            if check_time - previous_check_time > MAX_TIMEOUT_CHECK_GAP || was_overdue || is_overdue {
                record_coverage("metadata_leader_paused");
                self.notifier.renew_all_sessions();
            }
            self.open_backup.close_if_idle();
            self.notifier.update_leases(|table, now| table.sweep_directories(now));
            self.link_reports.remove_expired_reports();
            self.load_reports.remove_expired_reports();
            let session_ids = self.notifier.expire_sessions(check_time);
            if let Some(first_session_id) = session_ids.first() {
                tracing::warn!(%first_session_id, session_count = session_ids.len(), "evicting timed-out sessions");
                self.service.metrics.timed_out_sessions.inc_by(session_ids.len() as u64);
                try_join_all(session_ids.into_iter().map(|id| self.propose_small(Change::StartEviction(id)))).await?;
            }
        }
    }

    /// Has the map service record the ended sessions, and then removes them.
    pub(super) async fn report_ended_sessions(&self) -> RequestResult<()> {
        loop {
            let report = self.wait_for_state(&[Topic::EndedSessions], |state| Ok(state.get_ended_sessions())).await?;
            let result = self.service.map_service.call_leader(&report, ATTEMPT_TIMEOUT).await;
            let epoch = result.map_err(|error| self.stop_node(error.into()))?;
            let session_ids = [report.closed, report.evicted].concat();
            let size_bytes = (session_ids.len() + 2) * 10;
            self.propose(Change::RemoveSessions { session_ids, epoch }, size_bytes).await?;
            sleep(REPORT_INTERVAL).await;
        }
    }
}
