//! Tests of the state machine, driven as storage servers and operators would drive it.

mod administration;
mod coding;
mod copies;
mod credentials;
mod formats;
mod health;
mod random;
mod recovery;
mod restarts;
mod restores;
mod space;

use std::time::SystemTime;

use epochfs_map::{Group, Member, Server};
use epochfs_protocol::admin::{AdminRefusal, ChangeReport, ServerChange, Status};
use epochfs_protocol::map::{ActivateProposals, Activation, RegisterServer, ReportComplete, ServerStatistics};
use epochfs_types::{GroupIndex, Incarnation, ServerId, Version};

use super::{Command, Liveness, MapState, Operation, Outcome, ServerReport, StateUpdate};
use crate::coded_reports::{CodedReports, CodedSummary};
use crate::replica::{UpdatePart, split_update};
use crate::status::{LiveFigures, create_status};

const MAX_LOGGED_UPDATES: u64 = 1000;
/// Small enough to split the updates that change many groups.
const PART_BYTES: usize = 400;
const CAPACITY_BYTES: u64 = 1000 << 20;

#[derive(Default)]
pub(crate) struct Cluster {
    pub state: MapState,
    coded_reports: CodedReports,
    next_start_id: u64,
    /// The entries of the first [`MAX_LOGGED_UPDATES`] updates.
    log: Vec<UpdatePart>,
}

pub(crate) fn get_name(index: u32) -> String {
    format!("storage-{index}")
}

impl Cluster {
    /// Returns a cluster without servers in which coding has never been on, as after an upgrade.
    fn format_without_coding(group_count: u32) -> Self {
        let mut cluster = Self::default();
        cluster.apply(Operation::Format { group_count, is_coding_enabled: false });
        cluster
    }

    /// Returns a cluster without coding whose groups all have three complete members. Server `i` has ID `i`.
    pub fn new(server_count: u32, group_count: u32) -> Self {
        let mut cluster = Self::format_without_coding(group_count);
        cluster.add_servers(0..server_count, 0..0).unwrap();
        cluster.finish_migration();
        cluster
    }

    pub fn apply(&mut self, operation: Operation) -> Outcome {
        let command = Command { time: SystemTime::UNIX_EPOCH, reports: Vec::new(), operation };
        if self.state.update_count >= MAX_LOGGED_UPDATES {
            return self.state.apply_command(command);
        }
        let mut result = self.state.clone();
        let outcome = result.apply_command(command);
        let update = StateUpdate::compute(&self.state, result.clone());
        self.log.extend(split_update(&update, self.state.update_count, PART_BYTES));
        assert!(update.apply(&mut self.state));
        assert_eq!(
            self.state,
            MapState { update_count: self.state.update_count, ..result },
            "the update is incomplete"
        );
        outcome
    }

    /// Returns the request of a new process on the server's original, intact store.
    fn create_registration(&mut self, index: u32) -> RegisterServer {
        self.next_start_id += 1;
        let known = self.state.iter_servers().find(|(_, server, _)| server.store_id == u64::from(index));
        RegisterServer {
            store_id: index.into(),
            start_id: self.next_start_id,
            stored_incarnation: known.map_or(Incarnation(0), |(_, server, _)| server.incarnation),
            log_position: known.map_or(0, |(.., record)| record.log_position),
            has_stopped_cleanly: false,
            predecessor: self.state.find_named_member(&get_name(index)),
            name: get_name(index),
            address: format!("{}:7000", get_name(index)),
            failure_domain: None,
            capacity_bytes: CAPACITY_BYTES,
            mount_points: Default::default(),
            saved_revision: Default::default(),
            saved_activation_epoch: Default::default(),
            is_copy: false,
            available_bytes: None,
        }
    }

    fn register(&mut self, request: RegisterServer) -> Result<Member, String> {
        let Outcome::Registered(result) = self.apply(Operation::Register(request)) else { panic!("wrong outcome") };
        let member = result.map_err(|refusal| format!("{refusal:?}"))?.member;
        self.apply(Operation::SetLiveness(vec![(member, Liveness::Healthy)]));
        Ok(member)
    }

    fn start_server(&mut self, index: u32) -> Member {
        let request = self.create_registration(index);
        self.register(request).unwrap()
    }

    fn start_server_on_old_disk(&mut self, index: u32) {
        self.report_usage(index, 0);
        let request = self.create_registration(index);
        self.register(RegisterServer { log_position: request.log_position - 1, ..request }).unwrap();
    }

    fn report_usage(&mut self, index: u32, stored_bytes: u64) {
        let available_bytes = CAPACITY_BYTES - stored_bytes;
        let statistics = ServerStatistics { stored_bytes, available_bytes, ..ServerStatistics::default() };
        self.state.record_reports(&[ServerReport { member: self.get_member(index), log_position: 100, statistics }]);
    }

    fn get_server(&self, index: u32) -> &Server {
        &self.state.map.servers[&ServerId(index)]
    }

    pub fn get_member(&self, index: u32) -> Member {
        Member { server_id: ServerId(index), incarnation: self.get_server(index).incarnation }
    }

    fn set_liveness(&mut self, indexes: &[u32], liveness: Liveness) {
        self.apply(Operation::SetLiveness(indexes.iter().map(|index| (self.get_member(*index), liveness)).collect()));
    }

    fn change_servers(&mut self, changes: Vec<(String, ServerChange)>) -> Result<ChangeReport, AdminRefusal> {
        let before = self.state.clone();
        let operation = Operation::ChangeServers(changes, Box::new(self.create_coded_summary()));
        let Outcome::ServersChanged(result) = self.apply(operation) else { panic!("wrong outcome") };
        assert!(
            result.as_ref().is_ok_and(|report| report.is_changed) || self.state == before,
            "{result:?} changed the state"
        );
        result
    }

    fn change_server(&mut self, index: u32, change: ServerChange) -> Result<ChangeReport, AdminRefusal> {
        self.change_servers(vec![(get_name(index), change)])
    }

    fn add_servers(
        &mut self,
        added: std::ops::Range<u32>,
        drained: std::ops::Range<u32>,
    ) -> Result<ChangeReport, AdminRefusal> {
        added.clone().for_each(|index| _ = self.start_server(index));
        let additions = added.map(|index| (get_name(index), ServerChange::Add));
        self.change_servers(additions.chain(drained.map(|index| (get_name(index), ServerChange::Drain))).collect())
    }

    /// Returns the report of a group's first candidate. The group has had writes, so only members that stay are complete.
    fn create_activation(&self, group: GroupIndex) -> Option<ActivateProposals> {
        let Group { proposal, configuration, .. } = &self.state.map.groups[group.to_usize()];
        let proposal = proposal.as_ref()?;
        let is_complete = proposal.members?.map(|member| {
            configuration
                .as_ref()
                .is_none_or(|active| active.find_member(member.server_id).is_some_and(|at| active.is_complete[at]))
        });
        let base_version =
            configuration.as_ref().map_or(Version::ZERO, |active| Version { epoch: active.epoch, sequence: 1 });
        let activation = Activation {
            group,
            proposal_revision: proposal.revision,
            base_version,
            coordinator_log_end: Some(Version::ZERO),
            is_complete,
            is_partial: [false; 3],
        };
        Some(ActivateProposals { coordinator: proposal.coordinator_candidates[0], activations: vec![activation] })
    }

    fn activate_proposals(&mut self) {
        let activations = self.state.map.iter_groups().filter_map(|(group, _)| self.create_activation(group)).collect();
        self.apply(Operation::ReportProgress { activations, completions: Vec::new() });
    }

    fn list_completions(&self) -> Vec<ReportComplete> {
        let configurations =
            self.state.map.iter_groups().filter_map(|(index, group)| Some((index, group.configuration.as_ref()?)));
        let reports = configurations.flat_map(|(index, active)| {
            active.members.map(|member| ReportComplete {
                member,
                groups: vec![(index, active.epoch)],
                partial_groups: Vec::new(),
            })
        });
        reports.collect()
    }

    fn complete_backfill(&mut self) {
        self.apply(Operation::ReportProgress { activations: Vec::new(), completions: self.list_completions() });
    }

    fn finish_migration(&mut self) {
        for _ in 0..3 {
            self.activate_proposals();
            self.complete_backfill();
        }
    }

    fn get_status(&self) -> Status {
        create_status(&self.state, &LiveFigures { coded: self.create_coded_summary(), ..LiveFigures::default() })
    }

    fn create_coded_summary(&self) -> CodedSummary {
        self.coded_reports.create_summary(&self.state)
    }

    fn list_member_ids(&self) -> Vec<[u32; 3]> {
        let configurations = self.state.map.groups.iter().map(|group| group.configuration.as_ref().unwrap());
        configurations.map(|active| active.members.map(|member| member.server_id.0)).collect()
    }

    /// Returns the coordinator candidates of group 0, if they are all running.
    fn list_candidate_ids(&self) -> Option<Vec<u32>> {
        let candidates = &self.state.map.groups[0].proposal.as_ref()?.coordinator_candidates;
        let get_id = |member: &Member| {
            (self.state.get_live_member(member.server_id) == Some(*member)).then_some(member.server_id.0)
        };
        candidates.iter().map(get_id).collect()
    }
}
