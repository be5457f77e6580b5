//! The leader's periodic work: it probes silent servers, commits verdicts and heartbeats, and balances space.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Member;
use epochfs_protocol::LeaderResponse;
use epochfs_protocol::map::{HEARTBEAT_INTERVAL, Heartbeat, SpacePolicy};
use epochfs_runtime::{Task, get_wall_time, spawn_owned};
use epochfs_types::{Revision, ServerId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::coded_reports::CodedReports;
use crate::detector::Detector;
use crate::offers::MapOffers;
use crate::pool_load::PoolLoad;
use crate::service::Service;
use crate::space_monitor::SpaceMonitor;
use crate::state::{MapState, Operation};
use crate::status::InactiveDisks;
use crate::supersession::ReportedRevision;
use crate::traffic::Traffic;

const TICK_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Time between two commits of the servers' log positions. A disk that is older by less may go undetected.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// What the leader has learned from the servers in its term. Losing it costs only time.
#[derive(Default)]
pub struct Observations {
    pub detector: Detector,
    pub traffic: Traffic,
    pub space_policy: SpacePolicy,
    pub reserve_loans: BTreeMap<ServerId, i64>,
    pub pool_load: PoolLoad,
    pub coded_reports: CodedReports,
    /// The servers that are asked to send their coded reports again.
    pub awaited_primaries: BTreeSet<ServerId>,
    pub offers: MapOffers,
    pub reported_revisions: BTreeMap<ServerId, ReportedRevision>,
    /// The servers that have asked to register while the map was not confirmed.
    pub registering_names: BTreeSet<String>,
    pub inactive_disks: InactiveDisks,
}

impl Observations {
    pub fn new(revision: Revision) -> Self {
        Self { offers: MapOffers::new(revision), ..Self::default() }
    }

    pub fn record_heartbeat(&mut self, state: &MapState, mut heartbeat: Heartbeat) {
        if state.is_current(heartbeat.member) {
            if heartbeat.revision <= self.offers.published_revision {
                let revision = heartbeat.saved_revision.unwrap_or(heartbeat.revision).min(heartbeat.revision);
                let report = ReportedRevision { revision, time: Instant::now() };
                self.reported_revisions.insert(heartbeat.member.server_id, report);
            }
            self.traffic.record_statistics(heartbeat.member, heartbeat.statistics);
            self.inactive_disks.insert(heartbeat.member.server_id, std::mem::take(&mut heartbeat.inactive_disks));
            self.detector.record_heartbeat(heartbeat);
        }
    }
}

impl Service {
    pub async fn lead_when_elected(self: &Arc<Self>) -> Infallible {
        let mut leadership = self.node.watch_leadership();
        loop {
            let is_leader = leadership.borrow_and_update().is_some();
            tokio::select! {
                biased;
                _ = leadership.changed() => {}
                _ = self.lead_term(), if is_leader => sleep(TICK_INTERVAL).await,
            }
            *self.observations.lock() = None;
        }
    }

    async fn lead_term(self: &Arc<Self>) -> LeaderResponse<Infallible> {
        tracing::info!(epoch = %self.get_view().state.map.epoch, "this member leads the map service");
        *self.observations.lock() = Some(Observations::new(self.get_view().state.map.revision));
        loop {
            tokio::select! {
                biased;
                result = self.wait_for_witnesses() => result?,
                never = self.poll_followers() => match never {},
                result = self.poll_server_epochs() => return result,
            }
            self.wait_for_creation().await;
            let Err(not_leader) = self.monitor_cluster().await;
            if !self.is_state_lost() {
                return Err(not_leader);
            }
            self.wait_for_restore().await?;
        }
    }

    /// Fails when a commit fails, or when the state is found to be lost.
    async fn monitor_cluster(self: &Arc<Self>) -> LeaderResponse<Infallible> {
        tokio::select! {
            biased;
            result = self.monitor_space() => result,
            result = self.monitor_holders() => result,
            result = self.detect_failures() => result,
            result = self.commit_reports() => result,
            result = self.finish_maintenance() => result,
            result = self.sample_traffic() => result,
            result = self.poll_server_epochs() => result,
            never = self.log_epochs() => match never {},
        }
    }

    async fn detect_failures(self: &Arc<Self>) -> LeaderResponse<Infallible> {
        let mut probes = FuturesUnordered::<Task>::new();
        let mut last_tick_time = Instant::now();
        loop {
            tokio::select! {
                biased;
                Some(()) = probes.next() => {}
                _ = timeout(TICK_INTERVAL, self.failure_suspected.notified()) => {}
            }
            let (view, now) = (self.get_view(), Instant::now());
            let elapsed_time = now - std::mem::replace(&mut last_tick_time, now);
            let actions =
                self.access_observations(|observations| observations.detector.evaluate(&view.state, elapsed_time))?;
            for member in actions.probes {
                let address = view.state.map.servers[&member.server_id].address.clone();
                probes.push(spawn_owned(self.clone().probe_server(member, address)));
            }
            if !actions.verdicts.is_empty() {
                self.commit_command(self.create_informed_command(Operation::SetLiveness(actions.verdicts))?).await?;
            }
        }
    }

    async fn monitor_space(&self) -> LeaderResponse<Infallible> {
        let mut monitor = SpaceMonitor::default();
        loop {
            let decisions = monitor.evaluate(&self.get_view().state, &self.list_new_reports()?);
            self.access_observations(|observations| {
                observations.detector.set_full_servers(decisions.full_ids);
                observations.space_policy = decisions.policy;
                observations.reserve_loans = decisions.reserve_loans;
            })?;
            if decisions.needs_balancing {
                self.commit_command(self.create_informed_command(Operation::BalanceSpace)?).await?;
            }
            sleep(HEARTBEAT_INTERVAL).await;
            if self.is_state_lost() {
                return Err(self.node.get_not_leader());
            }
        }
    }

    async fn probe_server(self: Arc<Self>, member: Member, address: String) {
        let result = self.probe_address(member.server_id, &address).await;
        _ = self.access_observations(|observations| observations.detector.record_probe(member, result));
    }

    async fn commit_reports(&self) -> LeaderResponse<Infallible> {
        loop {
            sleep(REPORT_INTERVAL).await;
            let command = self.create_informed_command(Operation::RecordReports)?;
            if !command.reports.is_empty() {
                self.commit_command(command).await?;
            }
        }
    }

    async fn finish_maintenance(&self) -> LeaderResponse<Infallible> {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            if !self.get_view().state.list_finished_maintenance(get_wall_time()).is_empty() {
                self.commit_operation(Operation::FinishMaintenance).await?;
            }
        }
    }

    async fn sample_traffic(&self) -> LeaderResponse<Infallible> {
        loop {
            let start_time = Instant::now();
            sleep(SAMPLE_INTERVAL).await;
            let view = self.get_view();
            let finished_rate = self.access_observations(|observations| {
                let coded_bytes = observations.coded_reports.create_summary(&view.state).migration_bytes;
                observations.traffic.take_sample(&view.state, coded_bytes, get_wall_time(), start_time.elapsed())
            })?;
            if let Some(bytes_per_second) = finished_rate {
                self.commit_operation(Operation::RecordMigrationRate { bytes_per_second }).await?;
            }
        }
    }

    async fn log_epochs(&self) -> Infallible {
        let mut logged_epoch = self.get_view().state.map.epoch;
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let view = self.get_view();
            for record in view.state.epoch_records.iter().filter(|record| record.epoch > logged_epoch) {
                tracing::info!(epoch = %record.epoch, cause = record.description, "new epoch");
            }
            logged_epoch = view.state.map.epoch;
        }
    }
}
