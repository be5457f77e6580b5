//! The life of a coded extent after its commit. `docs/developers/coded-writes.md` has the rules.
//!
//! | Role | Modules |
//! |---|---|
//! | Holder | `inventory` |
//! | Primary | `tracker`, `reports`, `release`, `listing`, `conversion`, `conversion_pace`, `conversion_queue`, `policies`, `rebuild`, `reconstruction` |

pub mod conversion;
mod conversion_pace;
mod conversion_queue;
pub mod inventory;
pub mod listing;
pub mod policies;
mod rebuild;
mod reconstruction;
pub mod release;
pub mod reports;
pub mod tracker;
pub mod verification;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use epochfs_map::CodingSettings;
use epochfs_replication::{CodedIndex, Conditions};
use epochfs_runtime::get_wall_time;
use epochfs_types::{DataId, Descriptor, GroupIndex, Version, VersionRange};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::group::LockedGroup;
use crate::map::follower::View;
use crate::node::Node;

/// The times that control the release of fragments. Safety does not depend on them.
#[derive(Clone, Copy, Debug)]
pub struct CodingIntervals {
    /// Time between two inventories of all fragments.
    pub inventory_interval: Duration,
    /// Age from which a holder offers a fragment for release. A younger one may be about to be committed.
    pub release_age: Duration,
    /// Shortest time between a primary's requests for inventories after descriptors have ceased to be live.
    pub request_interval: Duration,
}

impl Default for CodingIntervals {
    fn default() -> Self {
        let [inventory_interval, release_age, request_interval] = [600, 60, 10].map(Duration::from_secs);
        Self { inventory_interval, release_age, request_interval }
    }
}

/// The groups that the [`tracker::Tracker`] must scan again.
#[derive(Default)]
pub struct ScanRequests {
    /// The groups, and whether all groups must be reported.
    pending: Mutex<(BTreeSet<GroupIndex>, bool)>,
    changed: Notify,
    /// The revision whose policies the scans need. It is 0 unless a policy is known to have been set.
    policy_revision: AtomicU64,
    /// Whether no extent is due for its age, because the pool has no room for its copies.
    is_expiry_postponed: AtomicBool,
}

impl ScanRequests {
    /// Wakes the tracker, even if `groups` is empty.
    pub fn request_scans(&self, groups: impl IntoIterator<Item = GroupIndex>) {
        self.pending.lock().0.extend(groups);
        self.changed.notify_one();
    }

    /// The tracker notices a change at its next pass.
    pub fn set_expiry_permitted(&self, is_permitted: bool) {
        self.is_expiry_postponed.store(!is_permitted, Ordering::Relaxed);
    }

    fn is_expiry_postponed(&self) -> bool {
        self.is_expiry_postponed.load(Ordering::Relaxed)
    }

    pub fn request_all_reports(&self) {
        self.pending.lock().1 = true;
        self.changed.notify_one();
    }
}

impl CodedIndex for LockedGroup<'_> {
    fn list_descriptors(&self, versions: VersionRange) -> Vec<(Version, Arc<Descriptor>)> {
        self.extents.list_descriptors_within(versions)
    }

    fn resolve_versions(&self, data_id: DataId, range: Range<u64>) -> Vec<(Range<u64>, Version)> {
        let pieces = self.extents.resolve_range(data_id, range);
        pieces.into_iter().map(|(piece, stored)| (piece, stored.get_extent().version)).collect()
    }
}

/// Read `view` under the group's lock. An older one could lack a holder that a descriptor names.
fn get_conditions<'a>(node: &Node, view: &'a View) -> Conditions<'a> {
    let replicate_after =
        if node.groups.scan_requests.is_expiry_postponed() { Duration::MAX } else { view.coding.replicate_after };
    Conditions {
        servers: &view.servers,
        coding: CodingSettings { replicate_after, ..view.coding },
        policy_revision: node.groups.scan_requests.policy_revision.load(Ordering::Relaxed),
        feature_version: view.feature_version,
        repair_delay: view.migration.repair_delay,
        wall_time: get_wall_time(),
        uptime: node.start_time.elapsed(),
    }
}
