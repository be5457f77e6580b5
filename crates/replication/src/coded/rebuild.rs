//! The replacement of single holders of a coded extent.
//!
//! A rebuild appends a copy of the descriptor with new receipts. Once that record is durable, the old descriptor is no
//! longer live, and inventories release the fragments that only it has named.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_map::{Server, ServerState, iter_spares};
use epochfs_protocol::peer::Record;
use epochfs_types::{Descriptor, ExtentKind, FeatureVersion, Receipt, ServerId, Version};

use super::{Assessment, CodedIndex, Conditions, ConversionReason, ExtentState, FragmentHealth};
use crate::Replica;
use crate::coded_commit::is_receipt_current;

/// The record that ends a rebuild.
#[derive(Debug)]
pub struct RebuildRecord {
    /// Its kind is [`ExtentKind::Coded`].
    pub record: Record,
    /// The descriptor with the new receipts.
    pub descriptor: Arc<Descriptor>,
    /// The file offsets at which the old descriptor is the newest extent.
    pub ranges: Vec<Range<u64>>,
}

/// Returns whether a drain has promised three copies of the extents that name `holder`, unless they stay coded.
fn requires_conversion(holder: &Server) -> bool {
    holder.state != ServerState::Active
        && !holder.was_active_at_loss
        && is_safeguard_enabled(Safeguard::DrainConversion)
}

/// Returns whether a drain or the operator's request converts the extent of `descriptor`, unless it stays coded.
pub fn is_conversion_promised(descriptor: &Descriptor, conditions: &Conditions) -> bool {
    let mut holders = descriptor.receipts.iter().filter_map(|receipt| conditions.servers.get(&receipt.server_id));
    conditions.coding.is_conversion_requested(descriptor) || holders.any(requires_conversion)
}

/// Returns the holder of each fragment, and `None` for those with `replaced_indexes`.
pub fn list_retained_holders(descriptor: &Descriptor, replaced_indexes: &[usize]) -> Vec<Option<ServerId>> {
    let receipts = descriptor.receipts.iter().enumerate();
    receipts.map(|(index, receipt)| (!replaced_indexes.contains(&index)).then_some(receipt.server_id)).collect()
}

/// Returns the indexes of the fragments that a repair replaces.
fn list_unusable_indexes(assessment: &Assessment) -> Vec<usize> {
    // An inventory usually confirms the fragment of a restarted holder.
    let has_failure = assessment.count_fragments_from(FragmentHealth::Corrupt) > 0;
    let min_health = if has_failure { FragmentHealth::Corrupt } else { FragmentHealth::Unconfirmed };
    (0..assessment.fragments.len()).filter(|index| assessment.fragments[*index] >= min_health).collect()
}

/// Returns the indexes of the fragments whose holders are leaving, or share a failure domain with an earlier one.
fn list_misplaced_indexes(descriptor: &Descriptor, servers: &BTreeMap<ServerId, Server>) -> Vec<usize> {
    let mut domains = BTreeSet::new();
    let is_misplaced = |index: &usize| {
        let holder = servers.get(&descriptor.receipts[*index].server_id);
        holder.is_none_or(|holder| holder.state != ServerState::Active || !domains.insert(&holder.failure_domain))
    };
    (0..descriptor.receipts.len()).filter(is_misplaced).collect()
}

/// Returns the indexes of the fragments to rebuild or move, or none if the extent must be converted once it is due.
pub(super) fn plan_rebuild(descriptor: &Descriptor, assessment: &Assessment, conditions: &Conditions) -> Vec<usize> {
    use ConversionReason::{BlockedWrite, Degraded, Idle, Migration, NoRedundancy};
    let Conditions { servers, coding, feature_version, .. } = *conditions;
    let indexes = match assessment.reason {
        Some(NoRedundancy | Degraded) | None => list_unusable_indexes(assessment),
        Some(Migration) if assessment.stays_coded => list_misplaced_indexes(descriptor, servers),
        Some(BlockedWrite | Migration | Idle) => return Vec::new(),
    };
    // A request has reserved no space, so its copies must not take the repair reserve. They follow the rebuild.
    let is_requested =
        coding.is_conversion_requested(descriptor) && !is_safeguard_enabled(Safeguard::RebuildBeforeConversion);
    let mut holders = indexes.iter().filter_map(|index| servers.get(&descriptor.receipts[*index].server_id));
    if indexes.is_empty()
        || feature_version < FeatureVersion::V4
        || assessment.lacks_fragments()
        || assessment.is_discarded
        || assessment.blocks_write
        || (!assessment.stays_coded && (is_requested || holders.any(requires_conversion)))
    {
        return Vec::new();
    }
    let mut holder_ids = list_retained_holders(descriptor, &indexes);
    if assessment.reason == Some(Migration) && is_safeguard_enabled(Safeguard::MoveWaitsForSpare) {
        // No redundancy is missing, so the move can wait for a spare that is down or excluded.
        let active_servers = servers.values().filter(|server| server.state == ServerState::Active);
        let mut domains = BTreeSet::from_iter(active_servers.map(|server| &server.failure_domain));
        holder_ids
            .iter()
            .flatten()
            .filter_map(|id| servers.get(id))
            .for_each(|row| _ = domains.remove(&row.failure_domain));
        return if domains.len() >= indexes.len() { indexes } else { Vec::new() };
    }
    for index in &indexes {
        let Some((spare_id, _)) = iter_spares(servers, &holder_ids).next() else { return Vec::new() };
        holder_ids[*index] = Some(spare_id);
    }
    indexes
}

impl Replica {
    /// Keeps inventories from releasing the fragments of `version` on `spare_ids`, which it has by index.
    ///
    /// Call it before those fragments are stored, and with an empty map when the rebuild has ended.
    pub fn pin_fragments(&mut self, version: Version, spare_ids: BTreeMap<usize, ServerId>) {
        if !spare_ids.is_empty() || self.coded.extents.contains_key(&version) {
            self.coded.extents.entry(version).or_default().spare_ids = spare_ids;
        }
    }

    /// Returns the indexes of the fragments of `version` that a rebuild may have stored on `server_id`.
    pub(super) fn iter_pinned_indexes(&self, version: Version, server_id: ServerId) -> impl Iterator<Item = usize> {
        let state = self.coded.extents.get(&version).filter(|_| is_safeguard_enabled(Safeguard::RebuildPin));
        let spares = state.into_iter().flat_map(|state| &state.spare_ids);
        spares.filter(move |(_, spare_id)| **spare_id == server_id).map(|(index, _)| *index)
    }

    /// Returns the number of failed attempts to convert or rebuild the extent with `version`.
    pub fn get_failure_count(&self, version: Version) -> u32 {
        self.coded.extents.get(&version).map_or(0, |state| state.failed_conversion_count)
    }

    /// Orders a descriptor that has `new_receipts` by index, for the ranges at which `version` is still the newest.
    ///
    /// Returns `None` if nothing is left, or if the holders have changed. The caller has pinned the fragments, and has
    /// pulled the extent's range from the gaps of this configuration.
    pub fn assign_rebuild(
        &self,
        index: &impl CodedIndex,
        version: Version,
        new_receipts: &BTreeMap<usize, Receipt>,
        conditions: &Conditions,
    ) -> Option<RebuildRecord> {
        let (servers, mut descriptor) =
            (conditions.servers, Arc::unwrap_or_clone(self.find_live_descriptor(index, version)?));
        let mut holder_ids = list_retained_holders(&descriptor, &Vec::from_iter(new_receipts.keys().copied()));
        for (&index, receipt) in new_receipts {
            let old_receipt = std::mem::replace(&mut descriptor.receipts[index], *receipt);
            let is_usable = is_receipt_current(receipt, servers)
                && iter_spares(servers, &holder_ids).any(|(spare_id, _)| spare_id == receipt.server_id);
            if (!is_usable && is_safeguard_enabled(Safeguard::SpareCheck))
                || (servers.get(&old_receipt.server_id).is_some_and(requires_conversion)
                    && !self.stays_coded(descriptor.data_id))
            {
                record_coverage("rebuild: holders have changed");
                return None;
            }
            holder_ids[index] = Some(receipt.server_id);
        }
        let (mut record, ranges) = self.assign_conversion(index, version, &descriptor.list_ranges())?;
        record.extent.kind = ExtentKind::Coded;
        Some(RebuildRecord { record, descriptor: Arc::new(descriptor), ranges })
    }

    /// Applies what is known about the retained fragments of `version` to `new_version`, whose record is appended.
    pub fn copy_evidence(&mut self, version: Version, new_version: Version) {
        let Some(ExtentState { evidence, spare_ids, .. }) = self.coded.extents.get(&version) else { return };
        let mut evidence = evidence.clone();
        evidence.retain(|index, _| !spare_ids.contains_key(index));
        if !evidence.is_empty() {
            self.coded.extents.insert(new_version, ExtentState { evidence, ..ExtentState::default() });
        }
    }
}
