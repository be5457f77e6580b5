//! Answers the requests of storage servers, the metadata service, clients and operators.

use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{ClusterMap, MapDelta, MigrationSettings, RoutingDelta};
use epochfs_protocol::admin::{
    AdminRefusal, ChangeReport, ChangeServers, CheckStop, ContinuationReport, ContinueWithoutServers, CorruptData,
    DamagedGroup, DiscardLostData, GetHistory, GetMap, GetStatus, History, ListCorruptData, ListDamagedGroups,
    RaiseMapVersion, SetMaintenance, SetMigration, Status, rank_diagnoses,
};
use epochfs_protocol::map::{
    Capacity, EndSessions, GetCapacity, GetRevision, GetUnrepairableData, Heartbeat, HeartbeatResponse, RegisterServer,
    Registration, RegistrationRefusal, ReportCorruptTail, ReportRefusedGroups, ReportUnrepairableData,
    UnrepairableData, WatchMap,
};
use epochfs_protocol::skipped_members::ReportSkippedCopies;
use epochfs_protocol::storage::GetRouting;
use epochfs_protocol::{LeaderResponse, Method};
use epochfs_runtime::run_blocking;
use epochfs_transport::Router;
use epochfs_types::{Epoch, Revision, ServerId};
use tokio::time::{Instant, timeout};

use crate::backup::LOST_STATE_REFUSAL;
use crate::coded_reports::CodedSummary;
use crate::detector::SILENT_TIME;
use crate::leader::Observations;
use crate::offers::MapPosition;
use crate::replica::View;
use crate::service::Service;
use crate::state::{MaintenanceRequest, MapState, Operation, Outcome, PoolSpace, validate_labels};
use crate::status;

pub const WATCH_TIMEOUT: Duration = Duration::from_secs(2);

impl Service {
    pub fn add_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_credential_handlers(router);
        self.add_namespace_handlers(router);
        self.add_method(router, Self::record_directories);
        self.add_method(router, Self::get_recorded_directories);
        self.add_method(router, Self::watch_map);
        self.add_method(router, Self::activate_proposals);
        self.add_method(router, Self::report_complete);
        self.add_method(router, Self::report_corrupt_tail);
        self.add_method(router, Self::report_skipped_copies);
        self.add_method(router, Self::report_refused_groups);
        self.add_method(router, Self::report_unrepairable_data);
        self.add_method(router, Self::get_unrepairable_data);
        self.add_method(router, Self::list_corrupt_data);
        self.add_method(router, Self::get_revision);
        self.add_method(router, Self::get_confirmed_leader);
        self.add_method(router, Self::end_sessions);
        self.add_method(router, Self::get_capacity);
        self.add_method(router, Self::get_routing);
        self.add_method(router, Self::get_status);
        self.add_method(router, Self::get_history);
        self.add_method(router, Self::get_map);
        self.add_method(router, Self::change_servers);
        self.add_method(router, Self::check_stop);
        self.add_method(router, Self::set_maintenance);
        self.add_method(router, Self::set_migration);
        self.add_method(router, Self::set_coding);
        self.add_method(router, Self::record_coded_reports);
        self.add_method(router, Self::list_damaged_coded_groups);
        self.add_method(router, Self::continue_without_servers);
        self.add_method(router, Self::list_damaged_groups);
        self.add_method(router, Self::discard_lost_data);
        self.add_method(router, Self::raise_feature_version);
        self.add_backup_handlers(router);
    }

    pub fn add_method<M: Method, F: Future<Output = M::Response> + Send + 'static>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: fn(Arc<Self>, M) -> F,
    ) {
        let service = self.clone();
        router.add_method(move |request| handler(service.clone(), request));
    }

    pub async fn register_server(
        self: Arc<Self>,
        request: RegisterServer,
    ) -> LeaderResponse<Result<Registration, RegistrationRefusal>> {
        if let Err(reason) = validate_labels(&request) {
            return Ok(Err(RegistrationRefusal::Invalid(reason)));
        }
        let is_state_lost = self.access_observations(|observations| {
            let map = &self.get_view().state.map;
            let position =
                MapPosition { activation_epoch: request.saved_activation_epoch, revision: request.saved_revision };
            if !*self.is_map_confirmed.borrow() {
                observations.registering_names.insert(request.name.clone());
            }
            observations.offers.record_position(map, request.store_id, position, Instant::now())
        })?;
        // The refusal makes the server offer its saved map. A new store has none, and retries.
        if (is_state_lost || !self.is_created()) && request.stored_incarnation.0 > 0 {
            return Ok(Err(RegistrationRefusal::Invalid(LOST_STATE_REFUSAL.to_owned())));
        }
        if let Err(reason) = self.check_identity(&request).await? {
            return Ok(Err(RegistrationRefusal::Invalid(reason)));
        }
        match self.commit_command(self.create_informed_command(Operation::Register(request))?).await? {
            Outcome::Registered(result) => Ok(result),
            outcome => unreachable!("a registration has the outcome {outcome:?}"),
        }
    }

    async fn watch_map(self: Arc<Self>, WatchMap { known_revision }: WatchMap) -> LeaderResponse<Arc<MapDelta>> {
        // A delta is valid only for a map of this service's history.
        if known_revision > self.access_observations(|observations| observations.offers.published_revision)? {
            return Err(self.node.get_not_leader());
        }
        let view = self.wait_for_view(WATCH_TIMEOUT, |view| view.state.map.revision > known_revision).await;
        if self.is_state_lost() {
            return Err(self.node.get_not_leader());
        }
        self.access_observations(|Observations { offers, .. }| {
            offers.published_revision = offers.published_revision.max(view.state.map.revision);
        })?;
        self.metrics.server_map_requests.inc();
        Ok(view.get_map_delta(known_revision))
    }

    /// Every member answers. One that lags returns an older epoch, which the client ignores.
    async fn get_routing(self: Arc<Self>, request: GetRouting) -> Arc<RoutingDelta> {
        self.metrics.client_map_requests.inc();
        let max_wait = request.get_max_wait();
        let has_servers = |view: &View| !view.state.map.servers.is_empty();
        let view =
            self.wait_for_view(max_wait, |view| has_servers(view) && view.state.map.epoch > request.known_epoch).await;
        if !has_servers(&view) {
            // A client keeps its first `group_count`, and a restore can change that of this map.
            return Arc::new(ClusterMap::default().compute_routing_delta(Epoch(0)));
        }
        view.get_routing_delta(request.known_epoch)
    }

    pub async fn wait_for_view(&self, max_wait: Duration, is_new: impl Fn(&View) -> bool) -> Arc<View> {
        let mut views = self.node.get_state().view.subscribe();
        _ = timeout(max_wait, views.wait_for(|view| is_new(view))).await;
        self.get_view()
    }

    pub async fn record_heartbeat(self: Arc<Self>, heartbeat: Heartbeat) -> LeaderResponse<HeartbeatResponse> {
        let view = self.get_view();
        let has_refusal = heartbeat.unreachable_peers.iter().any(|failure| failure.is_refused);
        let response = self.access_observations(|observations| {
            let needs_coded_reports = observations.awaited_primaries.contains(&heartbeat.member.server_id);
            let (map, offers) = (&self.get_view().state.map, &mut observations.offers);
            if heartbeat.revision <= offers.published_revision {
                offers.confirming_ids.insert(heartbeat.member.server_id);
            } else if !map.is_in_use() {
                offers.record_evidence(map, Instant::now());
            }
            // A revision below the sender's makes it offer its map.
            let revision =
                if offers.is_state_lost(map, Instant::now()) { Revision(0) } else { offers.published_revision };
            let pool_load =
                observations.pool_load.record_load(&map.servers, heartbeat.member.server_id, heartbeat.load);
            let mut space_policy = observations.space_policy;
            space_policy.reserve_loan_bytes =
                *observations.reserve_loans.get(&heartbeat.member.server_id).unwrap_or(&0);
            observations.record_heartbeat(&view.state, heartbeat);
            HeartbeatResponse { revision, space_policy, needs_coded_reports, pool_load }
        })?;
        if has_refusal {
            self.failure_suspected.notify_one();
        }
        Ok(response)
    }

    async fn report_corrupt_tail(self: Arc<Self>, report: ReportCorruptTail) -> LeaderResponse<()> {
        self.commit_operation(Operation::ReportCorruptTail(report)).await.map(drop)
    }

    async fn report_skipped_copies(self: Arc<Self>, report: ReportSkippedCopies) -> LeaderResponse<()> {
        self.commit_operation(Operation::ReportSkippedCopies(report)).await.map(drop)
    }

    async fn report_refused_groups(self: Arc<Self>, report: ReportRefusedGroups) -> LeaderResponse<()> {
        self.commit_command(self.create_informed_command(Operation::ReportRefusedGroups(report))?).await.map(drop)
    }

    async fn raise_feature_version(self: Arc<Self>, request: RaiseMapVersion) -> LeaderResponse<()> {
        self.commit_operation(Operation::RaiseFeatureVersion(request.0)).await.map(drop)
    }

    async fn report_unrepairable_data(self: Arc<Self>, report: ReportUnrepairableData) -> LeaderResponse<()> {
        self.commit_operation(Operation::ReportUnrepairableData(report)).await.map(drop)
    }

    async fn get_unrepairable_data(
        self: Arc<Self>,
        request: GetUnrepairableData,
    ) -> LeaderResponse<Vec<UnrepairableData>> {
        self.node.confirm_leadership().await?;
        let view = self.get_view();
        let record = view.state.server_records.get(&request.server_id);
        Ok(record.map(|record| record.get_unrepairable_data().to_vec()).unwrap_or_default())
    }

    async fn list_corrupt_data(self: Arc<Self>, _: ListCorruptData) -> LeaderResponse<Vec<CorruptData>> {
        self.node.confirm_leadership().await?;
        let state = self.copy_current_state()?;
        Ok(run_blocking(move || status::list_corrupt_data(&state)).await)
    }

    async fn get_revision(self: Arc<Self>, _: GetRevision) -> LeaderResponse<Revision> {
        self.wait_for_confirmation().await?;
        self.node.confirm_leadership().await?;
        Ok(self.get_view().state.map.revision)
    }

    async fn end_sessions(self: Arc<Self>, request: EndSessions) -> LeaderResponse<Epoch> {
        if !self.get_view().state.map.is_in_use() {
            // The service may be waiting for a restore. No running server would follow its epochs, so the caller retries.
            return Err(self.node.get_not_leader());
        }
        let has_eviction = !request.evicted.is_empty();
        self.commit_operation(Operation::EndSessions(request)).await?;
        let map = &self.get_view().state.map;
        if has_eviction {
            self.wait_for_distribution(map.ended_sessions_revision).await?;
        }
        Ok(map.epoch)
    }

    /// Returns a copy of the state with the latest heartbeats.
    pub fn copy_current_state(&self) -> LeaderResponse<MapState> {
        let mut state = self.get_view().state.clone();
        state.record_reports(&self.list_new_reports()?);
        Ok(state)
    }

    async fn get_capacity(self: Arc<Self>, _: GetCapacity) -> LeaderResponse<Capacity> {
        Ok(PoolSpace::new(&self.get_view().state, &self.list_new_reports()?).compute_capacity())
    }

    async fn get_status(self: Arc<Self>, _: GetStatus) -> LeaderResponse<Status> {
        _ = self.wait_for_confirmation().await;
        self.node.confirm_leadership().await?;
        let service = self.clone();
        let status = run_blocking(move || service.create_status()).await?;
        if !status::depends_on_missing_reports(&self.get_view().state, &status) {
            return Ok(status);
        }
        self.wait_for_coded_reports(true).await?;
        run_blocking(move || self.create_status()).await
    }

    pub fn create_status(&self) -> LeaderResponse<Status> {
        let state = self.copy_current_state()?;
        let live_figures = self.access_observations(|observations| status::LiveFigures {
            migration_rate: observations.traffic.get_migration_rate(),
            unreachable_pairs: observations.detector.list_unreachable_pairs(),
            coded: observations.coded_reports.create_summary(&state),
            overdue_revision: observations.detector.get_overdue_revision(),
            inactive_disks: observations.inactive_disks.clone(),
            stalls: observations.detector.list_stalls(),
            client_request_count: self.metrics.client_map_requests.get(),
        })?;
        let mut status = status::create_status(&state, &live_figures);
        let lost_state = self.is_state_lost().then(|| status::diagnose_lost_state(&state));
        let lost_state = lost_state.or_else(|| (!self.is_created()).then(status::diagnose_missing_creation));
        if let Some(diagnosis) = lost_state.or(self.diagnose_awaited_witnesses()?) {
            status.diagnoses = vec![diagnosis];
            status.health = rank_diagnoses(&mut status.diagnoses);
        }
        Ok(status)
    }

    async fn get_history(self: Arc<Self>, _: GetHistory) -> LeaderResponse<History> {
        let samples = self.access_observations(|observations| observations.traffic.list_samples())?;
        Ok(History { epochs: self.get_view().state.epoch_records.iter().cloned().collect(), samples })
    }

    async fn get_map(self: Arc<Self>, _: GetMap) -> LeaderResponse<Arc<MapDelta>> {
        self.node.confirm_leadership().await?;
        self.metrics.client_map_requests.inc();
        Ok(self.get_view().get_map_delta(Revision(0)))
    }

    async fn change_servers(
        self: Arc<Self>,
        request: ChangeServers,
    ) -> LeaderResponse<Result<ChangeReport, AdminRefusal>> {
        if let Err(refusal) = self.check_awaited_witnesses(&[]).await? {
            return Ok(Err(refusal));
        }
        let declares_loss = request.changes.iter().any(|(_, change)| change.declares_loss());
        // A new leader knows of a stall only from the server's next heartbeat, or else finds that server silent.
        while declares_loss && self.access_observations(|item| item.detector.get_time())? < SILENT_TIME * 3 / 2 {
            tokio::time::sleep(SILENT_TIME / 4).await;
        }
        let (_, coded) =
            self.wait_for_coded_reports(declares_loss && self.get_view().state.may_lack_fragments()).await?;
        let names = Vec::from_iter(request.changes.iter().map(|(name, _)| name.clone()));
        let command = self.create_informed_command(Operation::ChangeServers(request.changes, Box::new(coded)))?;
        if declares_loss {
            let command = command.clone();
            let check_change = move |state: &MapState| match state.clone().apply_command(command.clone()) {
                Outcome::ServersChanged(result) => result.map(drop),
                outcome => unreachable!("a change has the outcome {outcome:?}"),
            };
            let silent_ids = self.access_observations(|observations| observations.detector.list_silent_servers())?;
            if let Err(refusal) = self.check_stalls(names.clone(), check_change.clone()).await? {
                return Ok(Err(refusal));
            }
            let state = self.copy_current_state()?;
            let check = move || status::check_silent_servers(&state, &silent_ids, &names, check_change);
            if let Err(refusal) = run_blocking(check).await {
                return Ok(Err(refusal));
            }
        }
        let (outcome, current_epoch) = if request.is_dry_run {
            self.node.confirm_leadership().await?;
            let mut state = self.get_view().state.clone();
            state.migration_rate_per_server =
                self.access_observations(|observations| observations.traffic.estimate_server_rate(&state))?;
            let epoch = state.map.epoch;
            (run_blocking(move || state.apply_command(command)).await, Some(epoch))
        } else {
            (self.commit_command(command).await?, None)
        };
        let Outcome::ServersChanged(result) = outcome else { unreachable!("a change has the outcome {outcome:?}") };
        Ok(result.map(|report| ChangeReport { epoch: current_epoch.unwrap_or(report.epoch), ..report }))
    }

    async fn check_stop(self: Arc<Self>, CheckStop { names }: CheckStop) -> LeaderResponse<Result<(), AdminRefusal>> {
        if let Err(refusal) = self.check_awaited_witnesses(&[]).await? {
            return Ok(Err(refusal));
        }
        let (view, silent_ids, coded) = self.observe_failures().await?;
        if let Err(refusal) = self.check_stop_during_stalls(&names, &silent_ids, &coded).await? {
            return Ok(Err(refusal));
        }
        let mut state = view.state.clone();
        state.record_reports(&self.list_new_reports()?);
        Ok(run_blocking(move || status::check_stop(&state, &names, &silent_ids, &coded)).await)
    }

    async fn set_maintenance(self: Arc<Self>, request: SetMaintenance) -> LeaderResponse<Result<(), AdminRefusal>> {
        if let Err(refusal) = self.check_awaited_witnesses(&[]).await? {
            return Ok(Err(refusal));
        }
        let (_, silent_ids, coded) = self.observe_failures().await?;
        if request.duration.is_some()
            && let Err(refusal) = self.check_stop_during_stalls(&request.names, &silent_ids, &coded).await?
        {
            return Ok(Err(refusal));
        }
        let operation = Operation::SetMaintenance(Box::new(MaintenanceRequest { request, silent_ids, coded }));
        match self.commit_command(self.create_informed_command(operation)?).await? {
            Outcome::MaintenanceSet(result) => Ok(result),
            outcome => unreachable!("a maintenance has the outcome {outcome:?}"),
        }
    }

    /// Runs [`status::check_stalls`] with the current stalls.
    async fn check_stalls(
        &self,
        names: Vec<String>,
        check_request: impl Fn(&MapState) -> Result<(), AdminRefusal> + Send + 'static,
    ) -> LeaderResponse<Result<(), AdminRefusal>> {
        let stalls = self.access_observations(|observations| observations.detector.list_stalls())?;
        if stalls.is_empty() {
            return Ok(Ok(()));
        }
        let state = self.copy_current_state()?;
        Ok(run_blocking(move || status::check_stalls(&state, &stalls, &names, check_request)).await)
    }

    async fn check_stop_during_stalls(
        &self,
        names: &[String],
        silent_ids: &[ServerId],
        coded: &CodedSummary,
    ) -> LeaderResponse<Result<(), AdminRefusal>> {
        let (stopped_names, silent_ids, coded) = (names.to_vec(), silent_ids.to_vec(), coded.clone());
        let check_stop = move |state: &MapState| status::check_stop(state, &stopped_names, &silent_ids, &coded);
        self.check_stalls(names.to_vec(), check_stop).await
    }

    /// Returns a view, the silent servers and the state of the coded data, which include each stop before the call.
    async fn observe_failures(&self) -> LeaderResponse<(Arc<View>, Vec<ServerId>, CodedSummary)> {
        self.node.confirm_leadership().await?;
        // In a rolling restart, the previous server has stopped just before this request. The detector must notice.
        self.wait_for_silence_detection().await?;
        self.node.confirm_leadership().await?;
        // While a group changes, it may be unable to report, and no running server may stop in any case.
        let is_settled = self.get_view().state.map.groups.iter().all(|group| group.proposal.is_none());
        let (view, coded) = self.wait_for_coded_reports(is_settled).await?;
        Ok((view, self.access_observations(|observations| observations.detector.list_silent_servers())?, coded))
    }

    /// Waits until the detector lists each server that has stopped by now. Its clock lags while the leader is slow.
    async fn wait_for_silence_detection(&self) -> LeaderResponse<()> {
        let get_time = || self.access_observations(|observations| observations.detector.get_time());
        let end_time = get_time()? + SILENT_TIME * 3 / 2;
        tokio::time::sleep(2 * SILENT_TIME).await;
        while get_time()? < end_time {
            tokio::time::sleep(SILENT_TIME / 4).await;
        }
        Ok(())
    }

    async fn set_migration(
        self: Arc<Self>,
        request: SetMigration,
    ) -> LeaderResponse<Result<MigrationSettings, AdminRefusal>> {
        match self.commit_operation(Operation::SetMigration(request)).await? {
            Outcome::MigrationSet(result) => Ok(result),
            outcome => unreachable!("a migration setting has the outcome {outcome:?}"),
        }
    }

    async fn continue_without_servers(
        self: Arc<Self>,
        request: ContinueWithoutServers,
    ) -> LeaderResponse<Result<ContinuationReport, AdminRefusal>> {
        let has_waited = match self.skip_witnesses(&request).await? {
            Ok(has_waited) => has_waited,
            Err(refusal) => return Ok(Err(refusal)),
        };
        match self.commit_operation(Operation::ContinueWithoutServers(request)).await? {
            Outcome::Continued(Ok(mut report)) if has_waited => {
                let group_count = self.get_view().state.map.groups.len() as u32;
                report.continued_group_count = group_count - report.waiting_group_count - report.old_disk_group_count;
                Ok(Ok(report))
            }
            Outcome::Continued(result) => Ok(result),
            outcome => unreachable!("continuing without servers has the outcome {outcome:?}"),
        }
    }

    async fn discard_lost_data(self: Arc<Self>, request: DiscardLostData) -> LeaderResponse<Option<u32>> {
        match self.commit_operation(Operation::DiscardLostData(request)).await? {
            Outcome::LostDataDiscarded(group_count) => Ok(group_count),
            outcome => unreachable!("discarding lost data has the outcome {outcome:?}"),
        }
    }

    async fn list_damaged_groups(self: Arc<Self>, _: ListDamagedGroups) -> LeaderResponse<Vec<DamagedGroup>> {
        self.wait_for_confirmation().await?;
        self.node.confirm_leadership().await?;
        let view = self.get_view();
        Ok(run_blocking(move || status::list_damaged_groups(&view.state)).await)
    }
}
