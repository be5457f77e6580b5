//! The change of a configuration after its proposal, and the backfill that follows it.

use crate::copy::{Extents, Staging, Tables};
use crate::map::{Configuration, Member};
use crate::rule::{Rule, require_condition};
use crate::state::{REPLICA_COUNT, State};
use crate::version::{CONFIGURATION_COUNT, Version, VersionSet};

/// The tail of an elected coordinator, and the proposed members' replies.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub proposal_revision: usize,
    pub coordinator: Member,
    members: Option<[Member; REPLICA_COUNT]>,
    /// The tail is the versions above this one, up to `last_version`.
    base_version: Version,
    last_version: Version,
    tables: Tables,
    /// For each member that has staged the tail, whether it also covers everything below.
    replies: [Option<bool>; REPLICA_COUNT],
}

impl State {
    /// Makes `member` catch up to a proposal, which seals it. Returns its last version in the active configuration.
    fn query_log_end(&mut self, member: Member, proposal_revision: usize) -> Option<Version> {
        let server_index = member.server_index;
        require_condition(self.get_identity(server_index) == member)?;
        self.advance_server(server_index, proposal_revision)?;
        require_condition(self.get_view(server_index).get_proposal_revision() == Some(proposal_revision))?;
        let log_end = self.servers[server_index].copy.log_end;
        Some(self.get_installed_configuration(server_index).map_or(Version::ZERO, |_| log_end))
    }

    /// The candidates of the proposal in a server's view compare their logs, and the winner takes its tail.
    pub fn elect_coordinator(&mut self, server_index: usize) -> Option<()> {
        let proposal = self.get_view(server_index).proposal.clone()?;
        require_condition(self.transfers.iter().all(|transfer| transfer.proposal_revision != proposal.revision))?;
        let query = |&member| Some((self.query_log_end(member, proposal.revision)?, member));
        let mut log_ends: Vec<_> = proposal.candidates.iter().map(query).collect::<Option<_>>()?;
        if self.rules.contains(Rule::LongestLog) {
            log_ends.sort_by_key(|&(log_end, _)| std::cmp::Reverse(log_end));
        }
        let (last_version, coordinator) = log_ends[0];
        self.get_installed_configuration(coordinator.server_index)?;
        let copy = &self.servers[coordinator.server_index].copy;
        self.transfers.push(Transfer {
            proposal_revision: proposal.revision,
            coordinator,
            members: proposal.members,
            base_version: copy.durable_version,
            last_version,
            tables: copy.tables,
            replies: [None; REPLICA_COUNT],
        });
        Some(())
    }

    /// Returns the part of `versions` that `source_index` covers, with its extents.
    pub fn fetch_extents(
        &mut self,
        destination_index: usize,
        source_index: usize,
        versions: VersionSet,
    ) -> Option<(VersionSet, Extents)> {
        let view = self.get_view(destination_index);
        let (number, epoch) = (view.configuration.number, view.epoch);
        require_condition(view.configuration.has_server(source_index) || view.former_members[source_index].is_some())?;
        self.advance_to_epoch(source_index, epoch)?;
        require_condition(self.get_view(source_index).configuration.number == number)?;
        let copy = &self.servers[source_index].copy;
        let covered_versions = versions & copy.get_coverage();
        Some((covered_versions, copy.extents.map(|stored_versions| stored_versions & covered_versions)))
    }

    /// The proposed member at `position` fetches the part of a tail that it lacks, stages it, and replies.
    pub fn stage_tail(&mut self, transfer_index: usize, position: usize) -> Option<()> {
        let transfer = *self.transfers.get(transfer_index).filter(|transfer| transfer.replies[position].is_none())?;
        let Transfer { proposal_revision, base_version, last_version, tables, .. } = transfer;
        let member = transfer.members?[position];
        // The logs of one configuration's members are prefixes of each other, so a member keeps what it has.
        let kept_version = self.query_log_end(member, proposal_revision)?.clamp(base_version, last_version);
        let missing_versions = VersionSet::between(kept_version, last_version);
        let (versions, extents) =
            self.fetch_extents(member.server_index, transfer.coordinator.server_index, missing_versions)?;
        require_condition(versions == missing_versions)?;
        let copy = &mut self.servers[member.server_index].copy;
        copy.staging = Some(Staging { proposal_revision, kept_version, extents, tables });
        let is_complete = (VersionSet::up_to(base_version) - copy.get_coverage()).is_empty();
        self.transfers[transfer_index].replies[position] = Some(is_complete);
        if self.rules.contains(Rule::StagingSync) {
            self.sync_store(member.server_index);
        }
        Some(())
    }

    /// The map service handles a coordinator's request to activate its proposal.
    pub fn activate_proposal(&mut self, transfer_index: usize) -> Option<()> {
        let transfer = *self.transfers.get(transfer_index)?;
        let (members, row) = (transfer.members?, self.get_current_row());
        let previous = row.configuration;
        require_condition(previous.number + 1 < CONFIGURATION_COUNT && transfer.replies.iter().all(Option::is_some))?;
        require_condition(members.iter().chain([&transfer.coordinator]).all(|&member| self.is_current(member)))?;
        require_condition(transfer.proposal_revision != previous.proposal_revision)?;
        self.rules
            .enforce_rule(Rule::CurrentProposal, row.get_proposal_revision() == Some(transfer.proposal_revision))?;
        let is_complete = match self.rules.contains(Rule::StagedCompleteness) {
            true => transfer.replies.map(|reply| reply == Some(true)),
            false => previous.is_complete,
        };
        let Transfer { proposal_revision, base_version, .. } = transfer;
        let configuration =
            Configuration { number: previous.number + 1, proposal_revision, base_version, members, is_complete };
        self.commit_row(|row| {
            previous.members.iter().for_each(|member| row.former_members[member.server_index] = Some(base_version));
            members.iter().for_each(|member| row.former_members[member.server_index] = None);
            (row.epoch, row.configuration, row.proposal) = (row.epoch + 1, configuration, None);
        });
        self.history = self.history & VersionSet::up_to(transfer.last_version);
        Some(())
    }

    /// A member copies the gaps that the source covers: all of them, or those up to the first extent.
    pub fn backfill_gaps(&mut self, server_index: usize, source_index: usize, is_partial: bool) -> Option<()> {
        self.get_serving_configuration(server_index)?;
        let (mut versions, extents) =
            self.fetch_extents(server_index, source_index, self.servers[server_index].copy.gaps)?;
        require_condition(!versions.is_empty())?;
        if is_partial {
            versions = versions & VersionSet::up_to(extents.iter().filter_map(|stored| stored.iter().next()).min()?);
        }
        let copy = &mut self.servers[server_index].copy;
        copy.add_extents(extents.map(|stored_versions| stored_versions & versions), self.rules);
        copy.gaps = copy.gaps - versions;
        Some(())
    }
}
