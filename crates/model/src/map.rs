//! The map service: proposals, completeness, releases, drains, evictions and registrations.

use crate::copy::GroupCopy;
use crate::rule::{Rule, require_condition};
use crate::state::{Disk, REPLICA_COUNT, SERVER_COUNT, SUCCESSOR_SESSION, State};
use crate::version::Version;

/// One run of a server.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Member {
    pub server_index: usize,
    pub incarnation: u8,
}

#[derive(Clone, Copy)]
pub(crate) struct Configuration {
    pub number: u8,
    pub proposal_revision: usize,
    /// The coordinator's durable version. Every member has all records above it.
    pub base_version: Version,
    /// The primary is first.
    pub members: [Member; REPLICA_COUNT],
    pub is_complete: [bool; REPLICA_COUNT],
}

impl Configuration {
    pub fn has_server(&self, server_index: usize) -> bool {
        self.members.iter().any(|member| member.server_index == server_index)
    }
}

#[derive(Clone)]
pub(crate) struct Proposal {
    pub revision: usize,
    pub candidates: Vec<Member>,
    /// `None` if no configuration can be formed, so that the coordinator only serves reads.
    pub members: Option<[Member; REPLICA_COUNT]>,
}

/// One revision of the map.
#[derive(Clone)]
pub(crate) struct Row {
    /// Advances with the changes that clients must see.
    pub epoch: u32,
    pub configuration: Configuration,
    pub proposal: Option<Proposal>,
    /// For each former member, the version above which it discards its records.
    pub former_members: [Option<Version>; SERVER_COUNT],
    pub has_eviction: bool,
}

impl Row {
    pub fn get_proposal_revision(&self) -> Option<usize> {
        self.proposal.as_ref().map(|proposal| proposal.revision)
    }
}

/// What the map service knows about a server.
#[derive(Clone, Copy, Default)]
pub(crate) struct ServerRecord {
    pub is_lost: bool,
    pub reported_position: u32,
    /// The last incarnation that started with a disk that was behind `reported_position`.
    pub old_disk_incarnation: u8,
}

/// A member's claim that it has no gap. It can be delayed for any time.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct CompletenessReport {
    member: Member,
    configuration: u8,
}

impl State {
    /// Commits the next revision of the map.
    pub fn commit_row(&mut self, change: impl FnOnce(&mut Row)) {
        let mut row = self.get_current_row().clone();
        change(&mut row);
        self.rows.push(row);
    }

    /// Proposes `members` while the map service believes, rightly or not, that `down_servers` are down.
    pub fn propose_members(&mut self, members: Option<[usize; REPLICA_COUNT]>, down_servers: &[usize]) -> Option<()> {
        require_condition(members.iter().flatten().all(|&index| !self.records[index].is_lost))?;
        let proposal = Proposal {
            revision: self.rows.len(),
            candidates: self.select_candidates(down_servers)?,
            members: members.map(|members| members.map(|index| self.get_identity(index))),
        };
        self.commit_row(|row| row.proposal = Some(proposal));
        Some(())
    }

    /// Returns members of the active configuration, of which the one with the longest log has every saved write.
    fn select_candidates(&self, down_servers: &[usize]) -> Option<Vec<Member>> {
        let members = self.get_current_row().configuration.members;
        let remaining: Vec<_> = members.into_iter().filter(|old| !self.records[old.server_index].is_lost).collect();
        let up: Vec<_> = remaining.iter().copied().filter(|old| !down_servers.contains(&old.server_index)).collect();
        let list_identities =
            |members: &[Member]| members.iter().map(|old| self.get_identity(old.server_index)).collect();
        if let Some(running) = up.iter().find(|&&member| self.is_current(member)) {
            return Some(vec![*running]);
        }
        let is_trusted = |old: &Member| self.records[old.server_index].old_disk_incarnation <= old.incarnation;
        let trusted: Vec<_> = up.iter().copied().filter(is_trusted).collect();
        let has_missing_member = remaining.iter().any(|old| is_trusted(old) && !up.contains(old));
        require_condition(!has_missing_member || (trusted.len() >= 2 && !self.rules.contains(Rule::ThirdLog)))?;
        (!trusted.is_empty()).then(|| list_identities(&trusted))
    }

    pub fn send_completeness_report(&mut self, server_index: usize) -> Option<()> {
        let configuration = self.get_serving_configuration(server_index)?.number;
        let report = CompletenessReport { member: self.get_identity(server_index), configuration };
        require_condition(self.servers[server_index].copy.gaps.is_empty() && !self.reports.contains(&report))?;
        self.sync_store(server_index);
        self.reports.push(report);
        Some(())
    }

    pub fn record_completeness(&mut self, report_index: usize) -> Option<()> {
        let report = *self.reports.get(report_index)?;
        let active = self.get_current_row().configuration;
        let position = active.members.iter().position(|&member| member == report.member)?;
        require_condition(self.is_current(report.member) && !active.is_complete[position])?;
        self.rules.enforce_rule(Rule::ReportConfiguration, report.configuration == active.number)?;
        self.commit_row(|row| row.configuration.is_complete[position] = true);
        Some(())
    }

    pub fn release_former_members(&mut self) -> Option<()> {
        let Row { configuration: active, proposal, former_members, .. } = self.get_current_row();
        require_condition(proposal.is_none() && former_members.iter().any(Option::is_some))?;
        let is_complete = active.is_complete == [true; REPLICA_COUNT];
        self.rules
            .enforce_rule(Rule::ReleaseRule, is_complete && active.members.iter().all(|&m| self.is_current(m)))?;
        self.commit_row(|row| row.former_members = Default::default());
        Some(())
    }

    /// Finishes the drain of a server. The operator destroys its disk, which is no fault, and adds an empty server.
    pub fn finish_drain(&mut self, server_index: usize) -> Option<()> {
        let Row { configuration, proposal, former_members, .. } = self.get_current_row();
        let mut proposed = proposal.iter().flat_map(|proposal| proposal.members).flatten();
        require_condition(
            !configuration.has_server(server_index) && !proposed.any(|m| m.server_index == server_index),
        )?;
        self.rules.enforce_rule(Rule::DrainCompletion, former_members[server_index].is_none())?;
        require_condition(self.servers[server_index].disk.copy != GroupCopy::default())?;
        (self.servers[server_index].backup, self.records[server_index]) = Default::default();
        self.restart_server(server_index, Disk::default())
    }

    /// Ends session 0. The session that gets its lease uses the new epoch or a later one.
    pub fn evict_session(&mut self) -> Option<()> {
        require_condition(!self.get_current_row().has_eviction)?;
        self.commit_row(|row| (row.epoch, row.has_eviction) = (row.epoch + 1, true));
        self.client_revisions[SUCCESSOR_SESSION] = self.rows.len() - 1;
        Some(())
    }

    /// The map service starts an epoch that changes only other groups.
    pub fn change_other_group(&mut self) -> Option<()> {
        self.commit_row(|row| row.epoch += 1);
        Some(())
    }

    /// The operator declares a destroyed server lost.
    pub fn declare_lost(&mut self, server_index: usize) -> Option<()> {
        require_condition(self.servers[server_index].is_destroyed && !self.records[server_index].is_lost)?;
        self.records[server_index].is_lost = true;
        self.commit_row(|row| row.former_members[server_index] = None);
        Some(())
    }

    pub fn report_position(&mut self, server_index: usize) -> Option<()> {
        self.records[server_index].reported_position = self.get_running_server(server_index)?.disk.position;
        Some(())
    }

    /// Starts a new incarnation on `disk`, which registers and loads the map.
    pub fn restart_server(&mut self, server_index: usize, disk: Disk) -> Option<()> {
        self.get_running_server(server_index)?;
        self.isolated_server.take_if(|index| *index == server_index);
        let (server, record) = (&mut self.servers[server_index], &mut self.records[server_index]);
        server.incarnation += 1;
        server.queued_requests.clear();
        (server.disk, server.copy, server.session_bounds) = (disk, disk.copy, Default::default());
        if disk.position < record.reported_position {
            record.old_disk_incarnation = server.incarnation;
        }
        record.reported_position = disk.position;
        self.commit_row(|row| row.epoch += 1);
        self.advance_server(server_index, self.rows.len() - 1)
    }
}
