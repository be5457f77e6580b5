//! What a primary knows about the redundancy policies of the files that have coded extents in its group.

use std::collections::BTreeSet;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, VersionRange};

use super::LiveDescriptors;
use crate::Replica;

/// An answer of the metadata service.
#[derive(Clone, Copy, Debug)]
pub struct FilePolicy {
    /// Whether the file keeps its fragments for life.
    pub stays_coded: bool,
    /// The policy revision at which that was so.
    pub revision: u64,
}

impl Replica {
    /// Returns whether the last answer about `data_id` says that it keeps its fragments.
    pub fn stays_coded(&self, data_id: DataId) -> bool {
        self.coded.policies.get(&data_id).is_some_and(|policy| policy.stays_coded)
            && is_safeguard_enabled(Safeguard::CodedPolicy)
    }

    /// Records the newest answer about `data_id`. Returns whether its extents must be assessed again.
    pub fn record_policy(&mut self, data_id: DataId, policy: FilePolicy) -> bool {
        self.get_primary_configuration().is_some()
            && self.coded.policies.insert(data_id, policy).is_some_and(|old| old.stays_coded) != policy.stays_coded
    }

    /// Returns the files of `descriptors` without an answer of `policy_revision`, and forgets those without a descriptor.
    pub(super) fn list_outdated_policies(
        &mut self,
        descriptors: &LiveDescriptors,
        policy_revision: u64,
    ) -> Vec<DataId> {
        if policy_revision == 0 && self.coded.policies.is_empty() {
            return Vec::new();
        }
        let data_ids = BTreeSet::from_iter(descriptors.iter().map(|(_, descriptor)| descriptor.data_id));
        let policies = &mut self.coded.policies;
        if descriptors.versions == VersionRange::ALL {
            policies.retain(|data_id, _| data_ids.contains(data_id));
        }
        let is_outdated =
            |data_id: &DataId| policies.get(data_id).map_or(0, |policy| policy.revision) != policy_revision;
        data_ids.into_iter().filter(is_outdated).collect()
    }
}
