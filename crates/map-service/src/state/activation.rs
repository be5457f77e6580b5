//! Activation of proposals, and completeness.

use epochfs_map::{Configuration, FormerMember, Member, ServerState};
use epochfs_protocol::map::{ActivateProposals, Activation, ReportComplete};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};

use super::{Change, MAX_EPOCH_RECORDS, MapState};

const ACTIVATION_PREFIX: &str = "activated ";
/// Limit on the activations among the epoch records. A migration has so many that they would displace all other causes.
const MAX_ACTIVATION_RECORDS: usize = MAX_EPOCH_RECORDS / 2;

impl MapState {
    pub(super) fn can_record_activation(&self) -> bool {
        let records = self.epoch_records.iter().filter(|record| record.description.starts_with(ACTIVATION_PREFIX));
        records.count() < MAX_ACTIVATION_RECORDS
    }

    pub(super) fn activate_proposals(&mut self, requests: &[ActivateProposals], change: &mut Change) {
        if requests.is_empty() {
            return;
        }
        let (mut activated_count, previous_ids) = (0, self.map.list_group_members());
        for request in requests {
            for activation in &request.activations {
                match self.create_configuration(request.coordinator, activation, change) {
                    Some(_) if self.is_incomplete_continuation(activation) => {
                        self.group_records[activation.group.to_usize()].has_incomplete_continuation = true;
                        change.groups.push(activation.group);
                    }
                    Some(configuration) => {
                        self.install_configuration(activation, configuration);
                        self.map.groups[activation.group.to_usize()].changed_revision = change.use_revision();
                        change.groups.push(activation.group);
                        activated_count += 1;
                    }
                    None => record_coverage("map: an outdated activation is ignored"),
                }
            }
        }
        if activated_count > 0 {
            change.start_epoch(format!("{ACTIVATION_PREFIX}{activated_count} groups"));
            change.is_activation = true;
            self.record_group_members(&previous_ids, change);
        }
    }

    /// Returns whether the members would have to backfill from a skipped one. That may have reclaimed the extents that
    /// its abandoned records superseded, and they would copy those ranges as holes.
    fn is_incomplete_continuation(&self, activation: &Activation) -> bool {
        !activation.is_complete.contains(&true) && !self.list_skipped_servers(activation.group.to_usize()).is_empty()
    }

    /// Returns `None` unless `activation` is for the group's current proposal, and comes from one of its candidates.
    fn create_configuration(
        &self,
        coordinator: Member,
        activation: &Activation,
        change: &Change,
    ) -> Option<Configuration> {
        let proposal = self.map.groups.get(activation.group.to_usize())?.proposal.as_ref()?;
        let members = proposal.members?;
        // A proposal outlives a restart of one of its servers when the group has no eligible coordinator.
        let is_current = proposal.revision == activation.proposal_revision
            && proposal.coordinator_candidates.contains(&coordinator)
            && members
                .iter()
                .chain([&coordinator])
                .all(|member| self.is_current(*member) && self.has_trusted_disk(*member));
        is_current.then_some(Configuration {
            epoch: change.epoch,
            proposal_revision: proposal.revision,
            base_version: activation.base_version,
            members,
            is_complete: activation.is_complete,
        })
    }

    fn install_configuration(&mut self, activation: &Activation, configuration: Configuration) {
        let (index, coordinator_log_end) = (activation.group.to_usize(), activation.coordinator_log_end);
        self.record_skipped_members(index, coordinator_log_end);
        self.record_copies(index, &configuration, activation.is_partial);
        if let Some(previous) = self.map.groups[index].configuration.take() {
            for (Member { server_id, .. }, was_complete) in previous.members.into_iter().zip(previous.is_complete) {
                if self.map.servers[&server_id].state != ServerState::Lost {
                    let former_member = FormerMember {
                        server_id,
                        last_version: configuration.base_version,
                        was_complete,
                        coordinator_log_end,
                    };
                    self.map.groups[index].former_members.push(former_member);
                }
            }
        }
        self.group_records[index].corrupt_tail_holder = None;
        self.group_records[index].has_incomplete_continuation = false;
        let group = &mut self.map.groups[index];
        group.former_members.retain(|former| configuration.find_member(former.server_id).is_none());
        (group.configuration, group.proposal) = (Some(configuration), None);
    }

    pub(super) fn record_completions(
        &mut self,
        ReportComplete { member, groups, partial_groups }: &ReportComplete,
        change: &mut Change,
    ) {
        if !self.is_current(*member) || !self.has_trusted_disk(*member) {
            return;
        }
        let entries = groups.iter().map(|entry| (entry, true)).chain(partial_groups.iter().map(|entry| (entry, false)));
        for ((index, epoch), is_complete) in entries {
            let Some(previous) = self.map.groups.get(index.to_usize()).cloned() else { continue };
            let active = previous.configuration.as_ref().filter(|active| active.epoch == *epoch);
            let Some(position) = active.and_then(|active| active.members.iter().position(|other| other == member))
            else {
                continue;
            };
            if !is_complete {
                record_coverage("map: a member lacks payloads");
                self.store_implied_history(index.to_usize());
            }
            let group = &mut self.map.groups[index.to_usize()];
            group.configuration.iter_mut().for_each(|active| active.is_complete[position] = is_complete);
            if is_complete || is_safeguard_enabled(Safeguard::PartialHolders) {
                self.group_records[index.to_usize()].copies.add_complete_holder(group, member.server_id);
            }
            if *group != previous {
                group.changed_revision = change.use_revision();
                change.groups.push(*index);
            }
        }
    }
}
