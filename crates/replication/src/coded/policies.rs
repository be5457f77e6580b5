//! What a primary knows about the redundancy policies of the files that have coded extents in its group.

use std::collections::BTreeSet;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, Epoch, VersionRange};

use super::{Conditions, LiveDescriptors};
use crate::Replica;

/// An answer of the metadata service.
#[derive(Clone, Copy, Debug)]
pub struct FilePolicy {
    /// Whether the file keeps its fragments for life.
    pub stays_coded: bool,
    /// The policy revision at which that was so.
    pub revision: u64,
    /// The last request for conversions that has preceded the question. See [`epochfs_map::CodingSettings`].
    pub convert_before_epoch: Epoch,
}

impl Replica {
    /// Returns whether the last answer about `data_id` says that it keeps its fragments.
    pub fn stays_coded(&self, data_id: DataId) -> bool {
        self.coded.policies.get(&data_id).is_some_and(|policy| policy.stays_coded)
            && is_safeguard_enabled(Safeguard::CodedPolicy)
    }

    /// Records the newest answer about `data_id`. Returns whether its extents must be assessed again.
    pub fn record_policy(&mut self, data_id: DataId, policy: FilePolicy) -> bool {
        let get_exemption = |policy: FilePolicy| policy.stays_coded.then_some(policy.convert_before_epoch);
        self.get_primary_configuration().is_some()
            && self.coded.policies.insert(data_id, policy).and_then(get_exemption) != get_exemption(policy)
    }

    /// Returns whether an answer that has followed the last request for conversions exempts `data_id` from it.
    pub(super) fn is_exempt_from_request(&self, data_id: DataId, conditions: &Conditions) -> bool {
        self.stays_coded(data_id)
            && self.coded.policies[&data_id].convert_before_epoch >= conditions.coding.convert_before_epoch
    }

    /// Returns the files of `descriptors` without a current answer, and forgets those without a descriptor.
    pub(super) fn list_outdated_policies(
        &mut self,
        descriptors: &LiveDescriptors,
        conditions: &Conditions,
    ) -> Vec<DataId> {
        let policy_revision = conditions.policy_revision;
        if policy_revision == 0 && self.coded.policies.is_empty() {
            return Vec::new();
        }
        let data_ids = BTreeSet::from_iter(descriptors.iter().map(|(_, descriptor)| descriptor.data_id));
        if descriptors.versions == VersionRange::ALL {
            self.coded.policies.retain(|data_id, _| data_ids.contains(data_id));
        }
        let is_outdated = |data_id: &DataId| {
            self.coded.policies.get(data_id).map_or(0, |policy| policy.revision) != policy_revision
                || (self.stays_coded(*data_id) && !self.is_exempt_from_request(*data_id, conditions))
        };
        data_ids.into_iter().filter(is_outdated).collect()
    }
}
