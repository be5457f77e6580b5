//! The change of a group's configuration: seal, tail transfer, activation and release.

use std::cmp::Reverse;

use epochfs_instrumentation::record_coverage;
use epochfs_map::{Group, Member};
use epochfs_protocol::peer::{StagedCopy, Tail};
use epochfs_types::{Epoch, Revision, ServerId, Version, VersionRange};

use crate::{Replica, Update};

/// Returns the index of the coordinator, given each candidate's [`Replica::get_sealed_log_end`].
pub fn select_coordinator(log_ends: &[Version]) -> Option<usize> {
    (0..log_ends.len()).max_by_key(|index| (log_ends[*index], Reverse(*index)))
}

impl Replica {
    /// Returns the next update that the history needs to agree with `row`, which may skip any number of revisions.
    ///
    /// The caller applies updates until there is none, and then calls [`Replica::set_row`].
    pub fn plan_row_update(&self, server_id: ServerId, row: &Group) -> Option<Update> {
        self.plan_membership_update(server_id, row).or_else(|| self.plan_loss_update(row)).or_else(|| {
            let staged_revision = self.history.staging.as_ref()?.proposal_revision;
            let is_current = row.proposal.as_ref().is_some_and(|proposal| proposal.revision == staged_revision);
            (!is_current).then_some(Update::DiscardStaged)
        })
    }

    /// Gives up the gaps that a loss includes. In an earlier configuration, a member that has not seen the loss could
    /// copy that coverage, and return zeros.
    fn plan_loss_update(&self, row: &Group) -> Option<Update> {
        let loss = row.data_loss.as_ref().filter(|loss| self.history.installed_epoch >= Some(loss.epoch))?;
        let lost_versions = VersionRange { after: Version::ZERO, until: loss.last_version };
        self.history.gaps.iter().any(|gap| gap.after < loss.last_version).then(|| Update::Cover(vec![lost_versions]))
    }

    fn plan_membership_update(&self, server_id: ServerId, row: &Group) -> Option<Update> {
        if self.find_diverged_versions(server_id, row).is_some() {
            record_coverage("replica: a copy with saved abandoned records is kept");
            return None;
        }
        let history = &self.history;
        let membership = row.configuration.as_ref().filter(|active| active.find_member(server_id).is_some());
        let former_membership = row.former_members.iter().find(|former| former.server_id == server_id);
        let last_version = match (membership, former_membership) {
            (Some(active), _) if history.installed_epoch == Some(active.epoch) => return None,
            (Some(active), _) => active.base_version,
            (None, Some(former)) => former.last_version,
            (None, None) => Version::ZERO,
        };
        // `last_version` is durable, so this server once installed its configuration. The disk is an old one, and its
        // last records may have been dropped from the history since.
        if history.installed_epoch.is_some_and(|epoch| epoch < last_version.epoch) {
            record_coverage("replica: old disk discards its copy");
            return Some(Update::Leave(Version::ZERO));
        }
        // The operator has discarded durable records that the group lacks. This copy has reclaimed what those
        // superseded, so it differs from the others. It is kept only if they may need its older data.
        if former_membership
            .and_then(|former| former.coordinator_log_end)
            .is_some_and(|end| end < history.durable_version)
            && row.configuration.as_ref().is_some_and(|active| active.is_complete.contains(&true))
        {
            record_coverage("replica: a copy with abandoned records is discarded");
            return Some(Update::Leave(Version::ZERO));
        }
        if let (Some(active), Some(staging)) = (membership, &history.staging)
            && staging.proposal_revision == active.proposal_revision
            && let Some((_, kept_version)) = staging.tail
        {
            return Some(Update::Install { epoch: active.epoch, base_version: active.base_version, kept_version });
        }
        (history.installed_epoch.is_some() || history.log_end > last_version).then_some(Update::Leave(last_version))
    }

    /// Adopts `row`, for which [`Replica::plan_row_update`] returns `None`. A proposal in it seals this replica.
    pub fn set_row(&mut self, identity: Member, row: Group) {
        if row.configuration.as_ref().is_none_or(|active| active.members[0] != identity) {
            self.coded = Default::default();
        }
        (self.identity, self.row) = (Some(identity), row);
    }

    /// Returns this coordinator candidate's last version. See [`epochfs_protocol::peer::GetLogEnds`].
    pub fn get_sealed_log_end(&self, proposal_revision: Revision) -> Option<Version> {
        self.get_proposal(proposal_revision)?;
        Some(self.get_installed_configuration().map_or(Version::ZERO, |_| self.history.log_end))
    }

    /// Makes this candidate the coordinator of a proposal, and returns its tail.
    ///
    /// `has_tail_extents` says whether the store has an extent above the durable version. Returns `None` if the
    /// proposal was replaced, or if the disk does not hold the active configuration.
    pub fn start_coordination(&mut self, proposal_revision: Revision, has_tail_extents: bool) -> Option<Tail> {
        self.get_proposal(proposal_revision)?;
        if self.row.configuration.is_some() {
            self.get_installed_configuration()?;
        }
        self.coordinated_revision = Some(proposal_revision);
        let after = self.history.durable_version;
        let until = if has_tail_extents { self.history.log_end } else { after };
        Some(Tail { proposal_revision, versions: VersionRange { after, until }, tables: self.history.tables.clone() })
    }

    /// Returns whether no configuration can be formed, and this server answers reads from its whole log.
    pub fn is_degraded_reader(&self) -> bool {
        let proposal = self.coordinated_revision.and_then(|revision| self.get_proposal(revision));
        proposal.is_some_and(|proposal| proposal.members.is_none()) && self.get_installed_configuration().is_some()
    }

    /// Returns whether every later configuration agrees with this degraded reader that no returned write is newer than
    /// `version`, its highest one in a range, and that `version` has taken effect.
    ///
    /// A restart may have lost an acknowledged record, and the other members may lack one above the durable version.
    /// Another server that is the primary may not have `eviction_epoch`, and then still orders the evicted writes.
    pub fn is_degraded_selection_final(&self, version: Version, eviction_epoch: Epoch) -> bool {
        let Some((active, identity)) = self.get_installed_configuration().zip(self.identity) else { return false };
        active.members.contains(&identity)
            && version <= self.history.durable_version
            && (active.members[0] == identity || eviction_epoch <= active.epoch)
    }

    /// Returns the versions of `tail` that this proposed member must fetch, or `None` if the proposal was replaced.
    ///
    /// The logs of one configuration's members are prefixes of each other, so a member keeps what it has.
    pub fn plan_staging(&self, tail: &Tail) -> Option<VersionRange> {
        let identity = self.identity?;
        self.get_proposal(tail.proposal_revision)?.members.filter(|members| members.contains(&identity))?;
        let VersionRange { after, until } = tail.versions;
        let log_end = self.get_sealed_log_end(tail.proposal_revision)?;
        Some(VersionRange { after: log_end.max(after).min(until), until })
    }

    /// Returns the update that completes the staging of `tail`, once `fetched_versions` are staged.
    pub fn finish_staging(&self, tail: Tail, fetched_versions: VersionRange) -> Option<(Update, StagedCopy)> {
        self.get_proposal(tail.proposal_revision)?;
        let base_version = tail.versions.after;
        let has_gap = self.history.gaps.iter().any(|gap| gap.after < base_version);
        let copy = StagedCopy { is_complete: self.history.log_end >= base_version && !has_gap, is_partial: false };
        Some((Update::StageTail { tail, kept_version: fetched_versions.after }, copy))
    }
}
