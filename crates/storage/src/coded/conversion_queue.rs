//! The order in which one primary converts the due extents of all its groups.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_replication::{ConversionReason, DueConversion};
use epochfs_types::{GroupIndex, Version};

/// The conversions that the groups' last scans found due, and those that are running.
#[derive(Default)]
pub struct ConversionQueue {
    due_by_group: BTreeMap<GroupIndex, Vec<DueConversion>>,
    waiting: BTreeSet<DueConversion>,
    running: BTreeSet<(GroupIndex, Version)>,
    scheduled_bytes: u64,
}

fn sum_scheduled_bytes(conversions: &[DueConversion]) -> u64 {
    conversions.iter().filter(|due| due.reason != ConversionReason::Idle).map(|due| due.bytes).sum()
}

impl ConversionQueue {
    /// Replaces the due conversions of `group`.
    pub fn replace_group(&mut self, group: GroupIndex, conversions: Vec<DueConversion>) {
        let previous = self.due_by_group.remove(&group).unwrap_or_default();
        self.scheduled_bytes =
            self.scheduled_bytes + sum_scheduled_bytes(&conversions) - sum_scheduled_bytes(&previous);
        for due in &previous {
            self.waiting.remove(due);
        }
        self.waiting.extend(conversions.iter().filter(|due| !self.running.contains(&(group, due.version))));
        self.due_by_group.extend((!conversions.is_empty()).then_some((group, conversions)));
    }

    /// Starts the most urgent waiting conversion, unless `max_running_count` are running.
    pub fn start_conversion(&mut self, max_running_count: usize) -> Option<DueConversion> {
        let due = (self.running.len() < max_running_count).then(|| self.waiting.pop_first())??;
        self.running.insert((due.group, due.version));
        Some(due)
    }

    /// If the extent is still due, the group's next scan queues it again.
    pub fn finish_conversion(&mut self, due: &DueConversion) {
        self.running.remove(&(due.group, due.version));
    }

    /// Returns whether a conversion waits that is more urgent than `reason`.
    pub fn has_more_urgent(&self, reason: ConversionReason) -> bool {
        self.waiting.first().is_some_and(|due| due.reason < reason)
    }

    /// Returns the due bytes to which the migration deadline applies.
    pub fn get_scheduled_bytes(&self) -> u64 {
        self.scheduled_bytes
    }
}

#[cfg(test)]
mod tests {
    use epochfs_replication::ConversionReason::{Degraded, Idle, Migration};
    use epochfs_types::{DataId, Epoch};

    use super::*;

    fn create_due(group: u32, sequence: u64, reason: ConversionReason) -> DueConversion {
        let version = Version { epoch: Epoch(1), sequence };
        DueConversion { reason, data_id: DataId(sequence), version, group: GroupIndex(group), bytes: 10 }
    }

    #[test]
    fn repair_goes_first_and_a_running_conversion_is_not_started_again() {
        let mut queue = ConversionQueue::default();
        queue.replace_group(GroupIndex(0), vec![create_due(0, 1, Idle), create_due(0, 2, Migration)]);
        assert_eq!(queue.start_conversion(1), Some(create_due(0, 2, Migration)));
        queue.replace_group(GroupIndex(0), vec![create_due(0, 2, Degraded)]);
        queue.replace_group(GroupIndex(1), vec![create_due(1, 1, Idle), create_due(1, 3, Degraded)]);
        assert_eq!((queue.start_conversion(1), queue.get_scheduled_bytes()), (None, 20));
        assert_eq!([Degraded, Migration].map(|reason| queue.has_more_urgent(reason)), [false, true]);
        let started = Vec::from_iter(std::iter::from_fn(|| queue.start_conversion(9)));
        assert_eq!(started, [create_due(1, 3, Degraded), create_due(1, 1, Idle)]);
    }
}
