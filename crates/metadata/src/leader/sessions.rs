//! Session requests.

use epochfs_protocol::metadata::{
    ClientStatus, CloseSession, EvictClient, MetadataError, NotificationCursor, OpenSession, PollSession, SessionGrant,
    SessionRenewal,
};
use epochfs_runtime::get_wall_time;
use epochfs_types::SessionId;
use tokio::time::{Instant, timeout};

use super::session_timer::{SessionTimer, compute_poll_time};
use super::{Leader, RequestResult};
use crate::state::{Applied, Change, Topic};

const MAX_CLIENT_NAME_BYTES: usize = 1024;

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
        self.wait_for_silence_end(session_id).await;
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
        self.notifier.update_timer(session_id, SessionTimer::record_request);
    }

    pub async fn poll_session(&self, request: PollSession) -> RequestResult<SessionRenewal> {
        let PollSession { session_id, cursor, is_urgent, supported_version, rates, load_report } = request;
        let start_time = Instant::now();
        self.notifier.update_timer(session_id, SessionTimer::record_poll);
        // Any later leader starts its timeouts after this confirmation, and so after the client sent the request.
        self.confirm_leadership().await?;
        // A later confirmation can be one that shows a restore.
        let confirmation_age = self.service.record_follower.get_confirmation_age().unwrap_or_default();
        self.check_not_suspended()?;
        let session_timeout = self.notifier.renew_session(session_id, cursor, rates)?;
        self.wait_for_silence_end(session_id).await;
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
        timeout(compute_poll_time(session_timeout), notified).await.ok();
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
        let session_id = request.session_id;
        self.propose_small(Change::CloseSession(request)).await?;
        self.release_closed_session(session_id).await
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
}
