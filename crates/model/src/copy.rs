//! One server's stored copy of the group, and how it follows the map.

use crate::map::Row;
use crate::rule::{Rule, Rules};
use crate::state::BYTE_COUNT;
use crate::version::{Version, VersionSet};

/// For each byte of the file, the versions that a copy stores.
pub(crate) type Extents = [VersionSet; BYTE_COUNT];

/// The state that a history implies, apart from its extents.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Tables {
    /// The records whose requests a session may send again.
    pub requests: VersionSet,
    /// The record of the truncation, after which the file has a new generation.
    pub truncation: Option<Version>,
}

/// A tail that is stored for a proposal and replaces nothing yet.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Staging {
    pub proposal_revision: usize,
    /// The copy's own records up to this version are part of the tail.
    pub kept_version: Version,
    pub extents: Extents,
    pub tables: Tables,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct GroupCopy {
    /// The configuration that this copy has installed as a member.
    pub installed_configuration: Option<u8>,
    /// The copy covers every version up to this one, except for `gaps`.
    pub log_end: Version,
    pub durable_version: Version,
    pub gaps: VersionSet,
    pub extents: Extents,
    pub tables: Tables,
    pub staging: Option<Staging>,
}

impl GroupCopy {
    pub fn get_coverage(&self) -> VersionSet {
        VersionSet::up_to(self.log_end) - self.gaps
    }

    pub fn add_extents(&mut self, extents: Extents, rules: Rules) {
        self.extents = std::array::from_fn(|byte| self.extents[byte] | extents[byte]);
        self.reclaim_extents(rules);
    }

    pub fn reclaim_extents(&mut self, rules: Rules) {
        let limit = if rules.contains(Rule::DurableReclamation) { self.durable_version } else { self.log_end };
        self.extents =
            self.extents.map(|versions| versions.select_from((versions & VersionSet::up_to(limit)).get_highest()));
    }

    /// Makes the copy of the server `server_index` agree with `row`, which may skip any number of revisions.
    pub fn follow_row(&mut self, server_index: usize, row: &Row, rules: Rules) {
        let active = &row.configuration;
        let is_member = active.has_server(server_index);
        if !is_member || self.installed_configuration != Some(active.number) {
            let last_version =
                if is_member { active.base_version } else { row.former_members[server_index].unwrap_or(Version::ZERO) };
            // `last_version` is durable, so only an old disk can still be in an earlier configuration.
            let is_old_disk = self.installed_configuration.is_some_and(|number| number < last_version.configuration);
            if is_old_disk && rules.contains(Rule::OldCopyDiscard) {
                self.leave_configuration(Version::ZERO);
                self.discard_above(Version::ZERO);
            }
            match self.staging.filter(|staging| is_member && staging.proposal_revision == active.proposal_revision) {
                Some(staging) => self.install_tail(active.number, active.base_version, staging, rules),
                None => {
                    self.leave_configuration(last_version);
                    if last_version == Version::ZERO || rules.contains(Rule::FormerDiscard) {
                        self.discard_above(last_version);
                    }
                }
            }
        }
        self.staging.take_if(|staging| Some(staging.proposal_revision) != row.get_proposal_revision());
    }

    fn install_tail(&mut self, number: u8, base_version: Version, staging: Staging, rules: Rules) {
        let old_tables = self.tables;
        self.leave_configuration(base_version);
        self.discard_above(staging.kept_version);
        self.gaps = self.gaps | VersionSet::between(self.log_end, base_version);
        self.tables = if rules.contains(Rule::TableReplacement) { staging.tables } else { old_tables };
        self.installed_configuration = Some(number);
        (self.log_end, self.durable_version) = (Version::get_start(number), base_version);
        self.add_extents(staging.extents, rules);
    }

    fn leave_configuration(&mut self, last_version: Version) {
        self.installed_configuration = None;
        self.log_end = self.log_end.min(last_version);
        self.durable_version = self.durable_version.min(last_version);
        self.gaps = self.gaps & VersionSet::up_to(last_version);
        self.tables = Tables::default();
    }

    fn discard_above(&mut self, last_version: Version) {
        self.extents = self.extents.map(|versions| versions & VersionSet::up_to(last_version));
    }
}
