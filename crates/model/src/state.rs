//! The state of the whole system, and the steps that concern one server alone.

use std::collections::BTreeMap;

use crate::checks::Violation;
use crate::copy::GroupCopy;
use crate::map::{CompletenessReport, Configuration, Member, Row, ServerRecord};
use crate::read::Read;
use crate::reconfiguration::Transfer;
use crate::rule::{Rule, Rules, require_condition};
use crate::version::{CONFIGURATION_COUNT, Version, VersionSet};
use crate::write::{Request, Write};

pub(crate) const SERVER_COUNT: usize = 5;
pub(crate) const REPLICA_COUNT: usize = 3;
pub(crate) const BYTE_COUNT: usize = 2;
pub(crate) const SESSION_COUNT: usize = 2;
pub(crate) const EVICTABLE_SESSION: usize = 0;
/// The session that reads, and that takes over the lease of an evicted session.
pub(crate) const SUCCESSOR_SESSION: usize = 1;
/// Limit on the destroyed servers plus the old disks.
pub(crate) const MAX_FAULT_COUNT: usize = 2;

/// What survives a power loss.
#[derive(Clone, Copy, Default)]
pub(crate) struct Disk {
    pub copy: GroupCopy,
    pub position: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Server {
    pub is_destroyed: bool,
    pub incarnation: u8,
    /// The revision of the map that the server has applied.
    pub revision: usize,
    /// The copy with its unsynced changes.
    pub copy: GroupCopy,
    pub disk: Disk,
    /// An earlier state of the disk, which a fault can bring back.
    pub backup: Option<Disk>,
    /// For each session, the lowest request ID that is not refused.
    pub session_bounds: [usize; SESSION_COUNT],
    /// The requests that were current on arrival, and that wait for a version.
    pub queued_requests: Vec<Request>,
}

/// The highest version that each server has reported to the primary of each configuration.
type Acknowledgements = [[Version; SERVER_COUNT]; CONFIGURATION_COUNT as usize];

#[derive(Clone)]
pub(crate) struct State {
    pub rules: Rules,
    /// Every revision of the map.
    pub rows: Vec<Row>,
    pub records: [ServerRecord; SERVER_COUNT],
    pub servers: [Server; SERVER_COUNT],
    pub client_revisions: [usize; SESSION_COUNT],
    pub writes: Vec<Write>,
    pub read: Option<Read>,
    /// A server that learns no later map until it restarts. Clients and other servers still reach it.
    pub isolated_server: Option<usize>,

    // Messages stay here forever, so each can be delayed, duplicated or lost.
    pub requests: Vec<Request>,
    /// The request that each version was assigned to.
    pub log: BTreeMap<Version, Request>,
    pub received_versions: Acknowledgements,
    pub synced_versions: Acknowledgements,
    pub transfers: Vec<Transfer>,
    pub reports: Vec<CompletenessReport>,

    // Only the checks use the remaining fields.
    /// The records that no activation has dropped.
    pub history: VersionSet,
    /// The versions that reads have returned, except the degraded ones that need a saved file.
    pub returned_versions: VersionSet,
    pub fault_count: usize,
    /// The queued requests that passed the checks although the epoch had advanced.
    pub outdated_request_count: u64,
    pub has_lost_power: bool,
    /// Whether a read that started after the eviction has returned.
    pub has_successor_read: bool,
    pub violation: Option<Violation>,
}

impl State {
    /// Servers 0 to 2 start as the members of configuration 1.
    pub fn new(rules: Rules, writes: Vec<Write>) -> Self {
        let configuration = Configuration {
            number: 1,
            proposal_revision: 0,
            base_version: Version::ZERO,
            members: std::array::from_fn(|server_index| Member { server_index, incarnation: 0 }),
            is_complete: [true; REPLICA_COUNT],
        };
        let row =
            Row { epoch: 1, configuration, proposal: None, former_members: Default::default(), has_eviction: false };
        let copy =
            GroupCopy { installed_configuration: Some(1), log_end: Version::get_start(1), ..GroupCopy::default() };
        let member = Server { copy, disk: Disk { copy, position: 0 }, ..Server::default() };
        Self {
            rules,
            rows: vec![row],
            records: Default::default(),
            servers: std::array::from_fn(
                |index| if index < REPLICA_COUNT { member.clone() } else { Server::default() },
            ),
            client_revisions: Default::default(),
            writes,
            read: None,
            isolated_server: None,
            requests: Vec::new(),
            log: BTreeMap::new(),
            received_versions: Default::default(),
            synced_versions: Default::default(),
            transfers: Vec::new(),
            reports: Vec::new(),
            history: VersionSet::default(),
            returned_versions: VersionSet::default(),
            fault_count: 0,
            outdated_request_count: 0,
            has_lost_power: false,
            has_successor_read: false,
            violation: None,
        }
    }

    pub fn get_current_row(&self) -> &Row {
        &self.rows[self.rows.len() - 1]
    }

    /// Returns the row that a server has applied.
    pub fn get_view(&self, server_index: usize) -> &Row {
        &self.rows[self.servers[server_index].revision]
    }

    pub fn get_running_server(&self, server_index: usize) -> Option<&Server> {
        Some(&self.servers[server_index]).filter(|server| !server.is_destroyed)
    }

    pub fn get_identity(&self, server_index: usize) -> Member {
        Member { server_index, incarnation: self.servers[server_index].incarnation }
    }

    /// Returns whether the map shows `member` as its server's latest incarnation, and not as lost.
    pub fn is_current(&self, member: Member) -> bool {
        self.get_identity(member.server_index) == member && !self.records[member.server_index].is_lost
    }

    /// Returns the active configuration of a server's view, if its copy has installed that.
    pub fn get_installed_configuration(&self, server_index: usize) -> Option<Configuration> {
        let active = self.get_view(server_index).configuration;
        (self.get_running_server(server_index)?.copy.installed_configuration == Some(active.number)).then_some(active)
    }

    /// Returns the configuration in which a server accepts records and confirms reads.
    pub fn get_serving_configuration(&self, server_index: usize) -> Option<Configuration> {
        let active = self.get_installed_configuration(server_index)?;
        self.rules.enforce_rule(Rule::Seal, self.get_view(server_index).proposal.is_none())?;
        self.rules.enforce_rule(Rule::IncarnationBinding, active.members.contains(&self.get_identity(server_index)))?;
        Some(active)
    }

    /// Makes a server apply `revision`, unless it has a later one.
    pub fn advance_server(&mut self, server_index: usize, revision: usize) -> Option<()> {
        if revision > self.get_running_server(server_index)?.revision {
            require_condition(self.isolated_server != Some(server_index))?;
            let server = &mut self.servers[server_index];
            server.revision = revision;
            server.copy.follow_row(server_index, &self.rows[revision], self.rules);
        }
        Some(())
    }

    /// Makes a server apply the first revision with `epoch`, unless it has a later one.
    pub fn advance_to_epoch(&mut self, server_index: usize, epoch: u32) -> Option<()> {
        self.advance_server(server_index, self.rows.partition_point(|row| row.epoch < epoch))
    }

    pub fn sync_store(&mut self, server_index: usize) {
        let Server { copy, disk, .. } = &mut self.servers[server_index];
        if disk.copy != *copy {
            *disk = Disk { copy: *copy, position: disk.position + 1 };
        }
    }

    pub fn lose_power(&mut self, server_index: usize) -> Option<()> {
        self.has_lost_power = true;
        self.restart_server(server_index, self.servers[server_index].disk)
    }

    pub fn create_backup(&mut self, server_index: usize) -> Option<()> {
        self.servers[server_index].backup = Some(self.get_running_server(server_index)?.disk);
        Some(())
    }

    pub fn restore_backup(&mut self, server_index: usize) -> Option<()> {
        let server = self.get_running_server(server_index)?;
        let backup = server.backup.filter(|backup| backup.copy != server.disk.copy)?;
        require_condition(self.fault_count < MAX_FAULT_COUNT)?;
        self.fault_count += 1;
        self.has_lost_power = true;
        self.restart_server(server_index, backup)
    }

    pub fn destroy_server(&mut self, server_index: usize) -> Option<()> {
        let incarnation = self.get_running_server(server_index)?.incarnation;
        require_condition(self.fault_count < MAX_FAULT_COUNT)?;
        self.fault_count += 1;
        self.servers[server_index] = Server { is_destroyed: true, incarnation, ..Server::default() };
        Some(())
    }
}
