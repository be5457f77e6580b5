//! Keeps the queue of proposals short while clients change or open files with the priority `high`.
//!
//! No proposal may overtake one whose deadline was checked, so mutations of normal priority wait before that check.

use std::time::Duration;

use epochfs_protocol::metadata::{InodeId, Operation};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::Leader;

/// Time after a mutation of high priority during which more of them are expected.
const ACTIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Mutations of normal priority that may be uncommitted during that time.
const MAX_NORMAL_MUTATION_COUNT: usize = 32;

pub struct PriorityAdmission {
    last_high_priority_time: Mutex<Option<Instant>>,
    normal_permits: Semaphore,
}

impl Default for PriorityAdmission {
    fn default() -> Self {
        Self { last_high_priority_time: Mutex::default(), normal_permits: Semaphore::new(MAX_NORMAL_MUTATION_COUNT) }
    }
}

impl PriorityAdmission {
    /// Records a mutation, and returns whether it needs a permit.
    fn record_mutation(&self, is_high_priority: bool, now: Instant) -> bool {
        let mut last_time = self.last_high_priority_time.lock();
        if is_high_priority {
            *last_time = Some(now);
        }
        !is_high_priority && last_time.is_some_and(|time| now - time < ACTIVE_INTERVAL)
    }
}

/// Returns none for an operation on an open file, such as the return of a lease, which another client may await.
fn list_affected_inodes(operation: &Operation) -> Vec<InodeId> {
    match operation {
        Operation::Open { inode_id, .. } => vec![*inode_id],
        Operation::OpenEntry { entry, .. } => vec![entry.parent_id],
        _ => operation.list_changed_inodes(),
    }
}

impl Leader {
    /// Returns whether `operation` must wait for [`Self::acquire_priority_permit`].
    pub(super) fn needs_priority_permit(&self, operation: &Operation) -> bool {
        let is_high_priority = self.read_state(|state| {
            let inode_ids = if state.has_priority_policy() { list_affected_inodes(operation) } else { Vec::new() };
            Ok(inode_ids.into_iter().map(|inode_id| state.has_high_priority(inode_id)).max())
        });
        is_high_priority
            .ok()
            .flatten()
            .is_some_and(|is_high| self.priority_admission.record_mutation(is_high, Instant::now()))
    }

    /// Waits until `operation` may be proposed. Keep the result until it is applied.
    pub(super) async fn acquire_priority_permit(&self, operation: &Operation) -> Option<SemaphorePermit<'_>> {
        let permits = self.needs_priority_permit(operation).then_some(&self.priority_admission.normal_permits)?;
        permits.acquire().await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_normal_mutations_shortly_after_one_of_high_priority_need_a_permit() {
        let (admission, now) = (PriorityAdmission::default(), Instant::now());
        assert_eq!(
            [false, true, false, true].map(|is_high| admission.record_mutation(is_high, now)),
            [false, false, true, false]
        );
        assert!(!admission.record_mutation(false, now + ACTIVE_INTERVAL));
    }
}
