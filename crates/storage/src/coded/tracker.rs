//! Makes this server a ready primary, scans its groups' descriptors, and passes on the reports and the resulting work.
//!
//! One task serves all groups. It scans a group again only after the group, the servers or the settings have changed,
//! or when a delay has ended. A group without descriptors is not polled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::coding::{CodedGroupReport, RequestInventory};
use epochfs_replication::{Conditions, Phase};
use epochfs_runtime::{Safeguard, Task, is_safeguard_enabled, record_coverage, spawn, spawn_owned};
use epochfs_types::{Descriptor, GroupIndex, ServerId, Version, VersionRange};
use tokio::sync::Semaphore;
use tokio::task::{consume_budget, yield_now};
use tokio::time::{Instant, sleep, timeout};

use super::conversion::Converter;
use super::get_conditions;
use super::inventory::InventorySender;
use super::policies::PolicyFollower;
use super::reports::ReportSender;
use crate::group::LockedGroup;
use crate::maintenance::deletion::Deleter;
use crate::map::follower::View;
use crate::migration::transfer::{ExtentFilter, Fetcher};
use crate::node::{CALL_TIMEOUT, Node, create_backoff};

/// Time between two checks of the groups that have descriptors.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Shortest time between two passes.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(50);
/// After a pass, the task sleeps for this multiple of its duration, which bounds its share of a core.
const SLEEP_FACTOR: u32 = 10;
/// Limit on that sleep. A pass also takes long if the process is paused.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(2);
/// Time after which all groups are reported again, in case a report has reached only a replaced map leader.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// Longest time for which a scan is used, in case the wall clock has jumped.
const MAX_SCAN_AGE: Duration = Duration::from_secs(60);
/// Time after which a restarted holder is asked again for its inventory.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);
/// After a group with this many descriptors, other tasks get the thread.
const LARGE_GROUP_DESCRIPTOR_COUNT: usize = 32;
/// Limit on the groups whose descriptors are copied at the same time.
const MAX_CONCURRENT_PULLS: usize = 64;

/// The last scan of a group.
struct ScannedGroup {
    /// The group's last version and its number of coded extents. One of them changes if the descriptors do.
    fingerprint: (Version, usize),
    view: View,
    expiry: Instant,
    descriptors: Vec<(Version, Arc<Descriptor>)>,
    report: CodedGroupReport,
}

fn get_fingerprint(locked: &LockedGroup) -> (Version, usize) {
    (locked.get_log_end(), locked.extents.get_coded_extent_count())
}

impl ScannedGroup {
    /// Scans only the descriptors since the last scan, so that a checkpoint does not cause scans of all older data.
    ///
    /// Returns whether there were any, or `None` if one of them is due or degraded, or an older one is gone.
    fn add_new_descriptors(
        &mut self,
        locked: &mut LockedGroup,
        conditions: &Conditions,
        policies: &PolicyFollower,
    ) -> Option<bool> {
        let (fingerprint, (after, old_count)) = (get_fingerprint(locked), self.fingerprint);
        if fingerprint == self.fingerprint {
            return Some(false);
        }
        let versions = VersionRange { after, until: Version::MAX };
        if fingerprint.1 != old_count + locked.extents.list_coded_extents(versions, usize::MAX).len() {
            return None;
        }
        let descriptors = locked.list_live_descriptors(locked, versions)?;
        let scan = locked.scan_descriptors((self.report.group, self.report.epoch), &descriptors, conditions);
        if scan.report.due_bytes + scan.report.degraded_bytes > 0 {
            return None;
        }
        policies.request_policies(self.report.group, scan.outdated_policies);
        self.fingerprint = fingerprint;
        self.expiry = self.expiry.min(Instant::now() + scan.valid_duration.min(MAX_SCAN_AGE));
        self.descriptors.extend_from_slice(&descriptors);
        self.report.coded_bytes += scan.report.coded_bytes;
        self.report.permanent_bytes += scan.report.permanent_bytes;
        Some(!descriptors.is_empty())
    }
}

/// The state of the task that scans.
pub struct Tracker {
    node: Arc<Node>,
    deleter: Arc<Deleter>,
    fetcher: Arc<Fetcher>,
    converter: Arc<Converter>,
    inventories: Arc<InventorySender>,
    reports: Arc<ReportSender>,
    /// The ready groups that have descriptors.
    scanned_groups: BTreeMap<GroupIndex, ScannedGroup>,
    /// The tasks that copy the descriptors of gaps.
    pulls: BTreeMap<GroupIndex, (Phase, Task)>,
    pull_permits: Arc<Semaphore>,
    /// For each holder, the groups in which it has not confirmed its fragments since its restart.
    unconfirmed_groups: BTreeMap<ServerId, BTreeSet<GroupIndex>>,
    /// For each holder, the groups in which it has fragments of descriptors that are no longer live.
    releasable_groups: BTreeMap<ServerId, BTreeSet<GroupIndex>>,
}

fn has_same_conditions(first: &View, second: &View) -> bool {
    Arc::ptr_eq(&first.servers, &second.servers)
        && (first.coding, first.migration.repair_delay) == (second.coding, second.migration.repair_delay)
}

impl Tracker {
    pub fn new(
        node: &Arc<Node>,
        deleter: &Arc<Deleter>,
        fetcher: &Arc<Fetcher>,
        converter: &Arc<Converter>,
        inventories: &Arc<InventorySender>,
    ) -> Self {
        Self {
            node: node.clone(),
            deleter: deleter.clone(),
            fetcher: fetcher.clone(),
            converter: converter.clone(),
            inventories: inventories.clone(),
            reports: ReportSender::new(node),
            scanned_groups: BTreeMap::new(),
            pulls: BTreeMap::new(),
            pull_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_PULLS)),
            unconfirmed_groups: BTreeMap::new(),
            releasable_groups: BTreeMap::new(),
        }
    }

    /// Asks for the inventories that release fragments at most once per `request_interval`.
    pub async fn track_groups(mut self, request_interval: Duration) {
        let node = self.node.clone();
        let _reports = spawn_owned(self.reports.clone().send_reports());
        let _policies = spawn_owned(self.converter.policies.clone().poll_policies());
        let (mut reported_view, mut report_time, mut request_time) = (View::default(), Instant::now(), Instant::now());
        let mut was_expiry_postponed = false;
        loop {
            let (start_time, view) = (Instant::now(), node.follower.get_view().clone());
            if node.groups.scan_requests.is_expiry_postponed() != was_expiry_postponed {
                was_expiry_postponed = !was_expiry_postponed;
                self.scanned_groups.values_mut().for_each(|scanned| scanned.expiry = start_time);
            }
            let (requested_groups, mut reports_all) = std::mem::take(&mut *node.groups.scan_requests.pending.lock());
            reports_all |= start_time >= report_time || !has_same_conditions(&view, &reported_view);
            let mut groups = BTreeSet::from_iter(self.scanned_groups.keys().chain(&requested_groups).copied());
            if reports_all {
                groups.extend(node.follower.list_groups(|sets| &sets.primary));
                (reported_view, report_time) = (view, start_time + REPORT_INTERVAL);
            }
            let mut reports = Vec::new();
            for group in groups {
                reports.extend(self.update_group(group, requested_groups.contains(&group), reports_all));
                match self.scanned_groups.get(&group) {
                    Some(scanned) if scanned.descriptors.len() >= LARGE_GROUP_DESCRIPTOR_COUNT => yield_now().await,
                    _ => consume_budget().await,
                }
            }
            if !reports.is_empty() {
                self.reports.submit_reports(reports);
            }
            self.update_metrics();
            let unconfirmed_groups = std::mem::take(&mut self.unconfirmed_groups);
            self.request_inventories(unconfirmed_groups);
            if start_time >= request_time && !self.releasable_groups.is_empty() {
                request_time = start_time + request_interval;
                let releasable_groups = std::mem::take(&mut self.releasable_groups);
                self.request_inventories(releasable_groups);
            }
            sleep((SLEEP_FACTOR * start_time.elapsed()).clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL)).await;
            let is_idle = self.scanned_groups.is_empty() && self.releasable_groups.is_empty();
            let delay = if is_idle { report_time - Instant::now() } else { POLL_INTERVAL - MIN_PASS_INTERVAL };
            let _ = timeout(delay, node.groups.scan_requests.changed.notified()).await;
        }
    }

    /// Scans `group` if `must_scan` or its last scan is outdated. Returns its report if it did, or if `must_report`.
    fn update_group(&mut self, group: GroupIndex, must_scan: bool, must_report: bool) -> Option<CodedGroupReport> {
        let node = self.node.clone();
        let mut locked = node.groups.lock(group);
        // Each commit checks its holders under this lock, so every later one sees this epoch.
        let view = node.follower.get_view().clone();
        let fingerprint = get_fingerprint(&locked);
        if let Some(scanned) = self.scanned_groups.get_mut(&group).filter(|_| !must_scan && locked.is_ready())
            && Instant::now() < scanned.expiry
            && (has_same_conditions(&scanned.view, &view) || !is_safeguard_enabled(Safeguard::ReportEpoch))
            && let Some(has_grown) =
                scanned.add_new_descriptors(&mut locked, &get_conditions(&node, &view), &self.converter.policies)
        {
            return (must_report || has_grown)
                .then(|| CodedGroupReport { epoch: view.epoch, ..scanned.report.clone() });
        }
        let previous = self.scanned_groups.remove(&group);
        let Some(descriptors) = locked.list_live_descriptors(&locked, VersionRange::ALL) else {
            let phase = locked.get_primary_configuration().map(|_| locked.get_phase());
            drop(locked);
            self.converter.set_due_conversions(group, Vec::new());
            self.set_pull_phase(group, phase);
            return None;
        };
        let scan = locked.scan_descriptors((group, view.epoch), &descriptors, &get_conditions(&node, &view));
        let descriptors = Vec::from_iter(descriptors.iter().filter(|entry| locked.needs_fragments(entry.0)).cloned());
        drop(locked);
        self.set_pull_phase(group, None);
        self.converter.set_due_conversions(group, scan.conversions);
        self.converter.policies.request_policies(group, scan.outdated_policies);
        if let Some(previous) = previous {
            self.collect_releasable_groups(&previous.descriptors, &descriptors);
        }
        for holder_id in &scan.unconfirmed_holders {
            self.unconfirmed_groups.entry(*holder_id).or_default().insert(group);
        }
        if fingerprint.1 > 0 {
            let max_age = if scan.unconfirmed_holders.is_empty() { MAX_SCAN_AGE } else { CONFIRMATION_INTERVAL };
            let (expiry, report) = (Instant::now() + scan.valid_duration.min(max_age), scan.report.clone());
            self.scanned_groups.insert(group, ScannedGroup { fingerprint, view, expiry, descriptors, report });
        }
        Some(scan.report)
    }

    /// Holders follow the deletion log themselves, so a deleted file needs no inventory.
    fn collect_releasable_groups(
        &mut self,
        previous: &[(Version, Arc<Descriptor>)],
        current: &[(Version, Arc<Descriptor>)],
    ) {
        // A rebuild retains most holders.
        let last_version = previous.last().map_or(Version::MAX, |(version, _)| *version);
        let new_descriptors = &current[current.partition_point(|(version, _)| *version <= last_version)..];
        let new_fragments = new_descriptors.iter().flat_map(|(_, descriptor)| descriptor.iter_fragments());
        let retained_fragments = BTreeSet::from_iter(new_fragments.map(|(key, receipt)| (key, receipt.server_id)));
        for (version, descriptor) in previous {
            if current.binary_search_by_key(version, |entry| entry.0).is_err()
                && !self.deleter.is_recently_deleted(descriptor.data_id)
            {
                for (key, receipt) in descriptor.iter_fragments() {
                    if !retained_fragments.contains(&(key, receipt.server_id)) {
                        self.releasable_groups.entry(receipt.server_id).or_default().insert(descriptor.group);
                    }
                }
            }
        }
    }

    /// Copies the descriptors of `group` for as long as it is in `phase`. `None` ends that.
    fn set_pull_phase(&mut self, group: GroupIndex, phase: Option<Phase>) {
        let Some(phase) = phase else { return drop(self.pulls.remove(&group)) };
        if self.pulls.get(&group).is_none_or(|(pull_phase, _)| *pull_phase != phase) {
            let pull =
                pull_descriptors(self.node.clone(), self.fetcher.clone(), self.pull_permits.clone(), group, phase);
            self.pulls.insert(group, (phase, spawn_owned(pull)));
        }
    }

    /// A lost request is made up for by the next scan, or by the holder's periodic inventory.
    fn request_inventories(&self, groups_by_holder: BTreeMap<ServerId, BTreeSet<GroupIndex>>) {
        let view = self.node.follower.get_view().clone();
        for (server_id, groups) in groups_by_holder.into_iter().filter(|(server_id, _)| view.is_server_up(*server_id)) {
            let request = RequestInventory { server_id, epoch: view.epoch, groups: Vec::from_iter(groups) };
            match self.node.peers.get_peer(server_id) {
                Some(peer) => drop(spawn(async move { peer.control.call(&request, CALL_TIMEOUT).await })),
                None => drop(spawn(self.inventories.clone().handle_request_inventory(request))),
            }
        }
    }

    fn update_metrics(&self) {
        let sum_bytes = |get_bytes: fn(&CodedGroupReport) -> u64| {
            self.scanned_groups.values().map(|scanned| get_bytes(&scanned.report) as i64).sum()
        };
        self.node.metrics.coded_bytes.set(sum_bytes(|report| report.coded_bytes));
        self.node.metrics.permanent_coded_bytes.set(sum_bytes(|report| report.permanent_bytes));
        self.node.metrics.degraded_coded_bytes.set(sum_bytes(|report| report.degraded_bytes));
        self.node.metrics.conversion_remaining_bytes.set(sum_bytes(|report| report.due_bytes));
    }
}

/// It ignores the pace of migration: a new server is a primary while it is empty, and repair must not wait for backfill.
async fn pull_descriptors(
    node: Arc<Node>,
    fetcher: Arc<Fetcher>,
    permits: Arc<Semaphore>,
    group: GroupIndex,
    phase: Phase,
) {
    let mut backoff = create_backoff();
    loop {
        let permit = permits.acquire().await;
        let Some(gaps) = node.groups.lock_in_phase(group, phase).map(|locked| locked.get_gaps().clone()) else {
            return;
        };
        if fetcher.pull_extents(group, phase, gaps, ExtentFilter::Coded).await {
            break;
        }
        drop(permit);
        backoff.wait_for_retry().await;
    }
    record_coverage("readiness: descriptors of gaps copied");
    node.groups.lock(group).record_copied_descriptors(phase.epoch);
    node.groups.scan_requests.request_scans([group]);
}
