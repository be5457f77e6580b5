//! The scan of a group's live descriptors, which yields its report and its pending work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_instrumentation::record_coverage;
use epochfs_map::ServerState;
use epochfs_protocol::coding::CodedGroupReport;
use epochfs_types::{DataId, Epoch, GroupIndex, PARITY_COUNT, REPLICA_COUNT, ServerId, Version};

use super::{Conditions, ConversionReason, FragmentHealth, LiveDescriptors};
use crate::Replica;

const MAX_DAMAGED_FILE_COUNT: usize = 16;

/// An extent whose conversion should start. Lower values go first; data IDs increase with the time of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DueConversion {
    /// Why it is due.
    pub reason: ConversionReason,
    /// Its file.
    pub data_id: DataId,
    /// Its version.
    pub version: Version,
    /// Its group.
    pub group: GroupIndex,
    /// The length of its payload. A rebuild has a third of the bytes that it writes, which cost as much.
    pub bytes: u64,
}

/// The result of [`Replica::scan_descriptors`].
#[derive(Debug, Default)]
pub struct Scan {
    /// For the map service.
    pub report: CodedGroupReport,
    /// The due extents, except those that cannot be decoded, or whose retry is delayed.
    pub conversions: Vec<DueConversion>,
    /// The restarted holders whose inventories the primary needs.
    pub unconfirmed_holders: BTreeSet<ServerId>,
    /// The files about whose policies the primary must ask.
    pub outdated_policies: Vec<DataId>,
    /// The time after which the passage of time alone may change the result.
    pub valid_duration: Duration,
}

impl Replica {
    /// Assesses `descriptors` of `group` under `conditions`, whose map has `epoch`.
    pub fn scan_descriptors(
        &mut self,
        (group, epoch): (GroupIndex, Epoch),
        descriptors: &LiveDescriptors,
        conditions: &Conditions,
    ) -> Scan {
        assert!(self.is_ready(), "the primary of group {group} is not ready");
        self.coded.extents.retain(|version, _| {
            !descriptors.versions.contains(*version)
                || descriptors.binary_search_by_key(version, |entry| entry.0).is_ok()
        });
        let report = CodedGroupReport { group, epoch, ..Default::default() };
        let mut scan = Scan { report, valid_duration: Duration::MAX, ..Scan::default() };
        scan.outdated_policies = self.list_outdated_policies(descriptors, conditions);
        let (mut inactive_holders, mut damaged_files) = (BTreeMap::new(), BTreeSet::new());
        let mut needed_holders = BTreeSet::new();
        for &(version, ref descriptor) in descriptors.iter() {
            let assessment = self.assess_extent(version, descriptor, conditions);
            let (report, bytes) = (&mut scan.report, descriptor.ranges.get_payload_bytes() as u64);
            let data_fragment_count = (descriptor.receipts.len() - PARITY_COUNT) as u64;
            let rebuilt_bytes = assessment.rebuild_indexes.len() as u64 * bytes.div_ceil(data_fragment_count);
            let create_conversion = |reason| {
                let bytes = if rebuilt_bytes > 0 { rebuilt_bytes.div_ceil(REPLICA_COUNT as u64) } else { bytes };
                DueConversion { reason, data_id: descriptor.data_id, version, group, bytes }
            };
            let retry_delay = self.get_retry_time(version, &assessment).saturating_sub(conditions.uptime);
            if !retry_delay.is_zero() {
                scan.valid_duration = scan.valid_duration.min(retry_delay);
            }
            if assessment.is_discarded {
                report.has_discarded_extent = true;
                if self.needs_fragments(version) {
                    scan.conversions.extend(assessment.reason.filter(|_| retry_delay.is_zero()).map(create_conversion));
                    for receipt in &descriptor.receipts {
                        if conditions
                            .servers
                            .get(&receipt.server_id)
                            .is_some_and(|row| row.state == ServerState::Draining)
                        {
                            *inactive_holders.entry(receipt.server_id).or_default() += bytes;
                        }
                    }
                }
                continue;
            }
            let unusable_count = assessment.count_fragments_from(FragmentHealth::Unconfirmed) as u8;
            report.coded_bytes += bytes;
            report.due_bytes += bytes * u64::from(assessment.reason.is_some());
            let is_requested = conditions.coding.is_conversion_requested(descriptor)
                && !self.is_exempt_from_request(descriptor.data_id, conditions);
            report.requested_bytes += bytes * u64::from(is_requested);
            report.permanent_bytes += bytes * u64::from(assessment.stays_coded);
            report.degraded_bytes += bytes * u64::from(unusable_count > 0);
            report.rebuildable_bytes += bytes * u64::from(rebuilt_bytes > 0);
            report.rebuild_fragment_bytes += rebuilt_bytes;
            let lacks_spare = self.coded.extents.get(&version).is_some_and(|state| state.lacks_spare);
            report.blocked_move_bytes +=
                rebuilt_bytes * u64::from(lacks_spare && assessment.reason == Some(ConversionReason::Migration));
            report.max_unusable_fragment_count = report.max_unusable_fragment_count.max(unusable_count);
            report.has_shared_domain |= assessment.has_shared_domain;
            if assessment.is_damaged {
                record_coverage("report: damaged extent");
                damaged_files.insert(descriptor.data_id);
            }
            for (receipt, health) in descriptor.receipts.iter().zip(&assessment.fragments) {
                if conditions.servers.get(&receipt.server_id).is_none_or(|holder| holder.state != ServerState::Active) {
                    *inactive_holders.entry(receipt.server_id).or_default() += bytes;
                }
                if *health == FragmentHealth::Unreachable && usize::from(unusable_count) > PARITY_COUNT {
                    needed_holders.insert(receipt.server_id);
                }
                scan.unconfirmed_holders.extend((*health == FragmentHealth::Unconfirmed).then_some(receipt.server_id));
            }
            scan.valid_duration = scan.valid_duration.min(assessment.valid_duration);
            if retry_delay.is_zero() && (assessment.may_decode() || !assessment.is_damaged) {
                scan.conversions.extend(assessment.reason.map(create_conversion));
            }
        }
        scan.report.needed_holders = needed_holders.into_iter().collect();
        scan.report.inactive_holders = inactive_holders.into_iter().collect();
        scan.report.damaged_files = damaged_files.into_iter().take(MAX_DAMAGED_FILE_COUNT).collect();
        scan
    }
}
