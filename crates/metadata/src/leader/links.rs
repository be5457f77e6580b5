//! Failed links to storage servers: evicts a client that blocks others because of one, and replaces an isolated leader.

use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_protocol::metadata::{Connectivity, LinkFailure, ReportLinks};
use epochfs_runtime::record_coverage;
use epochfs_types::SessionId;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, RequestResult};

/// A report that was not repeated within this time is out of date.
const REPORT_LIFETIME: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A client that has not answered a query after this time is reported to the operator.
const OVERDUE_REPORT_TIME: Duration = Duration::from_secs(10);
/// Time for which the leader must have had no path to a server before it probes the others.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The other members may be isolated too, and each change of the leader delays all requests.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(120);

struct LinkReport {
    failures: Vec<LinkFailure>,
    arrival_time: Instant,
    /// The time since which every report has satisfied [`Leader::is_blocking`].
    blocking_start_time: Option<Instant>,
}

impl LinkReport {
    fn is_current(&self) -> bool {
        self.arrival_time.elapsed() < REPORT_LIFETIME
    }
}

/// The last report of each session.
#[derive(Default)]
pub struct LinkReports(Mutex<BTreeMap<SessionId, LinkReport>>);

impl LinkReports {
    /// Stores a report, and returns for how long the session has been blocking.
    fn insert_report(&self, session_id: SessionId, failures: Vec<LinkFailure>, is_blocking: bool) -> Duration {
        let (mut reports, now) = (self.0.lock(), Instant::now());
        let previous_report = reports.get(&session_id).filter(|report| report.is_current());
        let previous_start_time = previous_report.and_then(|report| report.blocking_start_time);
        let blocking_start_time = is_blocking.then(|| previous_start_time.unwrap_or(now));
        reports.insert(session_id, LinkReport { failures, arrival_time: now, blocking_start_time });
        now - blocking_start_time.unwrap_or(now)
    }

    pub fn remove_expired_reports(&self) {
        self.0.lock().retain(|_, report| report.is_current());
    }
}

impl Leader {
    pub async fn report_links(&self, ReportLinks { session_id, mut failures }: ReportLinks) -> RequestResult<()> {
        self.query_state(|state| Ok(state.check_session(session_id)?)).await?;
        failures.truncate(ReportLinks::MAX_FAILURE_COUNT);
        failures.shrink_to_fit();
        let is_blocking = self.is_blocking(session_id, &failures).await?;
        if self.link_reports.insert_report(session_id, failures, is_blocking) > self.service.options.session_timeout {
            record_coverage("link: blocking client evicted");
            tracing::warn!(%session_id, "evicting a session that shares files, and has no path to a storage server");
            self.notifier.refuse_renewals(session_id);
        }
        Ok(())
    }

    /// Returns whether the session can keep others waiting, and its eviction would let them continue.
    async fn is_blocking(&self, session_id: SessionId, failures: &[LinkFailure]) -> RequestResult<bool> {
        let unreachable = Vec::from_iter(failures.iter().filter(|failure| failure.relay_id.is_none()));
        if unreachable.is_empty() || !self.read_state(|state| Ok(state.shares_written_file(session_id)))? {
            return Ok(false);
        }
        let probes =
            unreachable.iter().map(|failure| self.service.storage.probe_server(failure.server_id, PROBE_TIMEOUT));
        Ok(join_all(probes).await.contains(&true))
    }

    /// Lets another member lead if this one needs storage servers, and reaches none of those that are up.
    pub(super) async fn transfer_leadership_if_isolated(&self) -> RequestResult<()> {
        let service = &self.service;
        loop {
            service.storage.wait_for_link_failures().await;
            tokio::time::sleep(ISOLATION_TIMEOUT).await;
            if self.is_transfer_due() && self.is_isolated().await {
                self.transfer_leadership().await;
            }
        }
    }

    pub(super) fn is_transfer_due(&self) -> bool {
        self.service.last_transfer_time.read().is_none_or(|time| time.elapsed() >= MIN_TRANSFER_INTERVAL)
    }

    pub(super) async fn transfer_leadership(&self) {
        *self.service.last_transfer_time.write() = Some(Instant::now());
        if self.service.raft.transfer_leadership().await {
            tracing::warn!(
                "transferring the leadership, because this member reaches no storage server or no map service"
            );
        }
    }

    async fn is_isolated(&self) -> bool {
        let storage = &self.service.storage;
        if storage.list_link_failures().iter().all(|failure| failure.relay_id.is_some()) {
            return false;
        }
        let map = storage.get_routing(Default::default()).await;
        let servers = map.servers.iter().filter(|(_, server)| server.is_up);
        let results = join_all(servers.map(|(server_id, _)| storage.probe_server(*server_id, PROBE_TIMEOUT))).await;
        !results.is_empty() && !results.contains(&true)
    }

    pub async fn get_connectivity(&self) -> RequestResult<Connectivity> {
        self.confirm_leadership().await?;
        let mut client_failures = Vec::new();
        for (session_id, report) in self.link_reports.0.lock().iter().filter(|(_, report)| report.is_current()) {
            client_failures.extend(report.failures.iter().map(|failure| (*session_id, *failure)));
        }
        Ok(Connectivity {
            leader_failures: self.service.storage.list_link_failures(),
            client_failures,
            awaited_sessions: self.size_queries.awaited_reports.list_overdue_sessions(OVERDUE_REPORT_TIME),
            silent_server_ids: self.server_contacts.list_silent_servers(),
            is_map_service_silent: self.server_contacts.is_map_service_silent(),
        })
    }
}
