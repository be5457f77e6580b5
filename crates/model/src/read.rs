//! Reads of one byte. The model has at most one in progress.

use crate::checks::Violation;
use crate::map::Member;
use crate::rule::{Rule, require_condition};
use crate::state::{SERVER_COUNT, SUCCESSOR_SESSION, State};
use crate::version::{Version, VersionSet};
use crate::write::Stage;

/// A configuration's number and the revision of its proposal. A read is abandoned when either changes.
type Phase = (u8, Option<usize>);

#[derive(Clone, Copy)]
pub(crate) struct Read {
    pub reader: Member,
    phase: Phase,
    byte: usize,
    /// Whether a coordinator without proposed members serves the read alone.
    is_degraded: bool,
    unconfirmed_servers: [bool; SERVER_COUNT],
    /// The highest last version in the confirmations.
    awaited_version: Version,
    /// The gaps that may hide a newer version of the byte, and are not yet pulled.
    missing_versions: VersionSet,
    /// For the checks: the lowest version that the read may return.
    minimum_version: Version,
    /// For the checks: whether the client's map showed the eviction.
    is_after_eviction: bool,
}

impl State {
    fn get_phase(&self, server_index: usize) -> Phase {
        let view = self.get_view(server_index);
        (view.configuration.number, view.get_proposal_revision())
    }

    fn get_pending_read(&self) -> Option<Read> {
        let read = self.read?;
        let server_index = read.reader.server_index;
        self.get_running_server(server_index)?;
        (self.get_identity(server_index) == read.reader && self.get_phase(server_index) == read.phase).then_some(read)
    }

    /// Returns whether the server coordinates a proposal without members, which the map service confirms as current.
    fn is_degraded_reader(&self, server_index: usize) -> bool {
        let proposal = self.get_current_row().proposal.as_ref().filter(|proposal| proposal.members.is_none());
        self.transfers.last().zip(proposal).is_some_and(|(transfer, proposal)| {
            transfer.proposal_revision == proposal.revision && transfer.coordinator == self.get_identity(server_index)
        })
    }

    pub fn start_read(&mut self, server_index: usize, byte: usize) -> Option<()> {
        let client_row = &self.rows[self.client_revisions[SUCCESSOR_SESSION]];
        let is_after_eviction = client_row.has_eviction;
        self.advance_to_epoch(server_index, client_row.epoch)?;
        let is_degraded = self.is_degraded_reader(server_index);
        let mut unconfirmed_servers = [false; SERVER_COUNT];
        if !is_degraded {
            let active = self.get_serving_configuration(server_index)?;
            let needs_confirmation = self.rules.contains(Rule::ReadConfirmation);
            active.members.iter().for_each(|member| unconfirmed_servers[member.server_index] = needs_confirmation);
            unconfirmed_servers[server_index] = false;
        }
        let copy = &self.servers[server_index].copy;
        self.read = Some(Read {
            reader: self.get_identity(server_index),
            phase: self.get_phase(server_index),
            byte,
            is_degraded,
            unconfirmed_servers,
            awaited_version: Version::ZERO,
            missing_versions: copy.gaps.select_from(copy.extents[byte].get_highest()),
            minimum_version: self
                .get_promised_version(byte, if self.has_lost_power { Stage::Saved } else { Stage::Acknowledged }),
            is_after_eviction,
        });
        Some(())
    }

    /// A member answers without confirmation from a durable record. The reader's lease rules out unsaved writes.
    pub fn read_saved_file(&mut self, server_index: usize, byte: usize, client_revision: usize) -> Option<()> {
        let epoch = self.rows[client_revision].epoch;
        let saved_writes = self.writes.iter().filter(|write| write.stage == Stage::Saved);
        let has_every_epoch = saved_writes.filter_map(|write| write.last_attempt).all(|attempt| attempt.epoch <= epoch);
        self.rules.enforce_rule(Rule::LeaseEpoch, has_every_epoch)?;
        self.advance_to_epoch(server_index, epoch)?;
        self.get_serving_configuration(server_index)?;
        let copy = &self.servers[server_index].copy;
        let version = copy.extents[byte].get_highest();
        require_condition(version <= copy.durable_version && copy.gaps.select_from(version).is_empty())?;
        if version < self.get_promised_version(byte, Stage::Saved) {
            self.violation = Some(Violation::StaleRead);
        }
        self.returned_versions.insert(version);
        Some(())
    }

    pub fn confirm_read(&mut self, server_index: usize) -> Option<()> {
        let mut read = self.get_pending_read().filter(|read| read.unconfirmed_servers[server_index])?;
        if self.rules.contains(Rule::ConfirmationEpoch) {
            self.advance_to_epoch(server_index, self.get_view(read.reader.server_index).epoch)?;
        }
        require_condition(self.get_serving_configuration(server_index)?.number == read.phase.0)?;
        read.unconfirmed_servers[server_index] = false;
        read.awaited_version = read.awaited_version.max(self.servers[server_index].copy.log_end);
        self.read = Some(read);
        self.report_progress(server_index)
    }

    pub fn pull_byte(&mut self, source_index: usize) -> Option<()> {
        let read = self.get_pending_read().filter(|read| !read.missing_versions.is_empty())?;
        let (versions, extents) = self.fetch_extents(read.reader.server_index, source_index, read.missing_versions)?;
        let extents = std::array::from_fn(|byte| if byte == read.byte { extents[byte] } else { VersionSet::default() });
        self.servers[read.reader.server_index].copy.add_extents(extents, self.rules);
        self.read = Some(Read { missing_versions: read.missing_versions - versions, ..read });
        Some(())
    }

    pub fn finish_read(&mut self) -> Option<()> {
        let read = self.get_pending_read().filter(|read| !read.unconfirmed_servers.contains(&true))?;
        let copy = &self.servers[read.reader.server_index].copy;
        require_condition(copy.log_end >= read.awaited_version)?;
        self.rules.enforce_rule(Rule::PullBeforeRead, read.missing_versions.is_empty())?;
        let (version, number) = (copy.extents[read.byte].get_highest(), read.phase.0);
        let is_replicated = version.configuration < number || version <= self.get_replicated_version(number);
        self.rules.enforce_rule(Rule::ReadReplication, is_replicated || read.is_degraded)?;
        let members = self.get_view(read.reader.server_index).configuration.members;
        let has_new_eviction =
            self.get_view(read.reader.server_index).has_eviction && !self.find_activation(number).has_eviction;
        let is_fenced = members[0] == read.reader || !has_new_eviction || !self.rules.contains(Rule::DegradedEviction);
        let is_final = members.contains(&read.reader) && version <= copy.durable_version && is_fenced;
        self.read = None;
        if version < read.minimum_version {
            self.violation = Some(Violation::StaleRead);
        }
        // Any other degraded read stands for one of a file without unsaved writes.
        if !read.is_degraded || is_final || !self.rules.contains(Rule::DegradedSelection) {
            self.returned_versions.insert(version);
            self.has_successor_read |= read.is_after_eviction;
        }
        Some(())
    }
}
