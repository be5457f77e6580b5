//! Copies the versions that this member lacks, and reports the groups in which it has become complete.
//!
//! A round lists the oldest missing extents of every incomplete group, and copies them in order of priority and age.
//! It copies only the groups whose missing bytes are reserved, and reports those that do not fit.
//! All progress is in the replicas, so a round can be abandoned at any point.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{Group, MigrationSettings, ServerState};
use epochfs_protocol::map::{RefusedGroup, ReportComplete, ReportRefusedGroups};
use epochfs_protocol::peer::{FetchPurpose, PeerRefusal};
use epochfs_replication::{Phase, Update, VersionSet};
use epochfs_runtime::{Batcher, get_wall_time, record_coverage, spawn_owned};
use epochfs_types::{
    Epoch, Extent, ExtentKind, FeatureVersion, GroupIndex, REPLICA_COUNT, ServerId, Version, VersionRange,
    split_into_blocks,
};
use futures::{StreamExt, stream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::group::LockedGroup;
use crate::maintenance::repair::Repairer;
use crate::map::follower::View;
use crate::migration::pacer::{Activity, Fetch, Priority};
use crate::migration::transfer::{ExtentFilter, Fetcher, Source, split_into_fetches};
use crate::node::{CALL_TIMEOUT, Node};
use crate::space::admission::Space;
use crate::space::backfill_reservations::Demand;

/// Limit on the groups that are listed at the same time.
const MAX_CONCURRENT_LISTS: usize = 64;
/// Limit on the groups that are copied at the same time.
const MAX_CONCURRENT_JOBS: usize = 32;
/// Time after which groups that could not be copied are tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Shortest time between two completeness reports, each of which is a map revision.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// Longest time after which a round ends if the map has changed, so that new repairs go first and deleted files drop out.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// The oldest missing extents of one group.
struct Job {
    group: GroupIndex,
    phase: Phase,
    /// `None` while the repair delay lasts.
    priority: Option<Priority>,
    demand: Demand,
    sources: Vec<Source>,
    extents: Vec<Extent>,
    /// The versions that are covered once `extents` are copied.
    versions: Vec<VersionRange>,
    /// Estimate of the missing bytes beyond `extents`.
    unlisted_bytes: u64,
}

/// Returns the priority of a group's backfill, or `None` while an excluded server may still return with its copy.
fn get_priority(row: &Group, view: &View, own_id: ServerId, gaps: &VersionSet) -> Option<Priority> {
    let complete_ids = row.iter_holders().filter(|(_, is_complete)| *is_complete).map(|(server_id, _)| server_id);
    let priority = select_priority(&list_copies(complete_ids, view));
    let holder_sets = list_holder_sets(row, own_id, gaps).into_iter();
    let priorities = holder_sets.filter_map(|server_ids| select_priority(&list_copies(server_ids.into_iter(), view)));
    priorities.filter(|priority| *priority < Priority::Migration).chain(priority).min()
}

/// Returns the holders of each range of versions that `own_id` is not known to have.
fn list_holder_sets(row: &Group, own_id: ServerId, gaps: &VersionSet) -> Vec<BTreeSet<ServerId>> {
    let mut sets = Vec::from_iter(row.past_ranges.iter().map(|range| range.holder_ids.clone()));
    sets.retain(|server_ids| !server_ids.contains(&own_id));
    // Before feature version 3, the row shows only that a former member lacks what follows its last version.
    let last_missing_version = gaps.iter().last().map_or(Version::ZERO, |gap| gap.until);
    if row.former_members.iter().any(|former| former.last_version < last_missing_version) {
        sets.push(list_possible_holders(row, last_missing_version).filter(|server_id| *server_id != own_id).collect());
    }
    sets
}

/// Returns the members and former members that had not left the group at `version`, whether complete or not.
fn list_possible_holders(row: &Group, version: Version) -> impl Iterator<Item = ServerId> {
    let members = row.configuration.iter().flat_map(|active| active.members).map(|member| member.server_id);
    let former_members = row.former_members.iter().filter(move |former| former.last_version >= version);
    members.chain(former_members.map(|former| former.server_id))
}

fn list_copies(server_ids: impl Iterator<Item = ServerId>, view: &View) -> Vec<CompleteCopy> {
    let servers = server_ids.filter_map(|server_id| view.servers.get(&server_id));
    let copies = servers.filter(|server| server.state != ServerState::Lost).map(|server| {
        let Some(exclusion) = server.exclusion else { return CompleteCopy::Healthy };
        if server.maintenance.is_some() && server.state == ServerState::Active {
            return CompleteCopy::Maintained;
        }
        // A clock that is behind the map service's cannot tell the duration, and must not postpone the repair.
        let duration = get_wall_time().duration_since(exclusion.start_time);
        let is_recent = duration.is_ok_and(|duration| duration < view.migration.repair_delay);
        let may_return = is_recent && server.state == ServerState::Active;
        CompleteCopy::Excluded { is_reachable: exclusion.is_reachable, may_return }
    });
    copies.collect()
}

/// A copy that replaces a failed server's has passed no check of the pool's capacity, as that of a drain has.
fn keeps_write_reserve(row: &Group, view: &View, priority: Option<Priority>) -> bool {
    let is_excluded = |(server_id, _)| view.servers.get(&server_id).is_some_and(|server| server.exclusion.is_some());
    match priority {
        Some(Priority::LastCopy) => false,
        Some(Priority::Repair) | None => true,
        Some(Priority::Migration | Priority::Idle) => row.iter_holders().any(is_excluded),
    }
}

/// The condition of a server that has all of a group's older data.
#[derive(Clone, Copy)]
enum CompleteCopy {
    Healthy,
    Excluded {
        is_reachable: bool,
        may_return: bool,
    },
    /// It is excluded during a planned stop.
    Maintained,
}

fn select_priority(copies: &[CompleteCopy]) -> Option<Priority> {
    use CompleteCopy::{Excluded, Healthy, Maintained};
    let count_copies = |is_counted: fn(&&CompleteCopy) -> bool| copies.iter().filter(is_counted).count();
    let healthy_count = count_copies(|copy| matches!(copy, Healthy));
    let returning_count = count_copies(|copy| matches!(copy, Excluded { may_return: true, .. } | Maintained));
    let maintained_count = count_copies(|copy| matches!(copy, Maintained));
    match count_copies(|copy| matches!(copy, Healthy | Excluded { is_reachable: true, .. })) {
        _ if healthy_count < REPLICA_COUNT && healthy_count + maintained_count >= REPLICA_COUNT => None,
        0 | 1 => Some(Priority::LastCopy),
        _ if healthy_count < REPLICA_COUNT && healthy_count + returning_count >= REPLICA_COUNT => None,
        REPLICA_COUNT.. => Some(Priority::Migration),
        _ => Some(Priority::Repair),
    }
}

fn sum_payload_bytes(extents: &[Extent]) -> u64 {
    extents.iter().map(Extent::get_payload_bytes).sum()
}

/// Returns each block of the data extents of `extents`, and each other extent.
fn split_into_parts(extents: &[Extent]) -> Vec<Extent> {
    let split_extent = |extent: &Extent| match extent.kind {
        ExtentKind::Data => Vec::from_iter(split_into_blocks(extent.get_range()).map(|block| Extent {
            offset: block.start,
            length: block.end - block.start,
            ..*extent
        })),
        ExtentKind::Tombstone | ExtentKind::Coded => vec![*extent],
    };
    extents.iter().flat_map(split_extent).collect()
}

#[derive(PartialEq, Eq)]
enum CopyOutcome {
    Stored,
    /// Every source has answered, and none has a valid copy of the whole batch.
    Corrupt,
}

/// Decides when a round ends before its jobs do.
#[derive(Clone, Copy)]
struct Round {
    epoch: Epoch,
    start_time: Instant,
    /// Listing groups must remain a small part of the time.
    min_duration: Duration,
    /// Whether a group is waiting for its repair delay, a pause or space, which a later round must notice the end of.
    has_waiting_job: bool,
}

impl Round {
    fn is_over(&self, view: &View, priority: Priority) -> bool {
        // The end of an excluded server's repair delay can turn a migration into a repair.
        let may_delay_repair = view.migration.max_bytes_per_second.is_some()
            && view.servers.values().any(|server| server.state == ServerState::Active && server.exclusion.is_some());
        let is_throttled = (view.migration.is_paused || may_delay_repair) && priority == Priority::Migration;
        let duration = self.start_time.elapsed();
        (view.epoch > self.epoch && duration > self.min_duration)
            || ((self.has_waiting_job || is_throttled) && duration > ROUND_INTERVAL)
    }
}

/// Fills the gaps of this server's groups.
pub struct Backfill {
    node: Arc<Node>,
    space: Arc<Space>,
    fetcher: Arc<Fetcher>,
    repairer: Arc<Repairer>,
    completeness_reports: Batcher<(GroupIndex, Epoch), ()>,
    refusal_reports: Batcher<Vec<RefusedGroup>, ()>,
    backfill_changed: Notify,
}

impl Backfill {
    pub fn new(node: &Arc<Node>, space: &Arc<Space>, fetcher: &Arc<Fetcher>, repairer: &Arc<Repairer>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            space: space.clone(),
            fetcher: fetcher.clone(),
            repairer: repairer.clone(),
            completeness_reports: Default::default(),
            refusal_reports: Default::default(),
            backfill_changed: Default::default(),
        })
    }

    /// Returns the space that `extents` take on this member, with what the coded ones reserve.
    fn sum_stored_bytes(&self, extents: &[Extent]) -> u64 {
        let coded_extents = extents.iter().filter(|extent| extent.kind == ExtentKind::Coded);
        sum_payload_bytes(extents) + self.space.scale_coded_bytes(coded_extents.map(Extent::get_data_bytes).sum())
    }

    /// Signals that the set of groups that need backfill may have changed.
    pub fn signal_map_change(&self) {
        self.backfill_changed.notify_one();
    }

    pub async fn run_backfill(self: Arc<Self>) {
        let _partial_copies = spawn_owned(self.clone().report_partial_copies());
        let mut reported_refusals = Vec::new();
        loop {
            let epoch = self.node.follower.get_view().epoch;
            let groups = self.node.follower.list_groups(|sets| &sets.incomplete);
            let (jobs, listing_time) = (self.create_jobs(&groups), Instant::now());
            let (jobs, min_duration) = (jobs.await, RETRY_INTERVAL.max(4 * listing_time.elapsed()).min(ROUND_INTERVAL));
            let remaining_bytes: u64 =
                jobs.iter().map(|job| sum_payload_bytes(&job.extents) + job.unlisted_bytes).sum();
            self.node.metrics.backfill_remaining_bytes.set(remaining_bytes as i64);
            let refusals = self.reserve_space(&groups, &jobs, &reported_refusals);
            self.report_refusals(refusals, &mut reported_refusals);
            self.node.pacer.update_schedule(
                Activity::Backfill,
                !groups.is_empty() && !self.node.follower.get_view().migration.is_paused,
            );
            if groups.is_empty() {
                self.backfill_changed.notified().await;
            } else if jobs.len() == groups.len() && jobs.iter().all(|job| self.is_waiting(job)) {
                // Listing them again and again would load the servers that have just taken over these groups.
                sleep(min_duration).await;
                _ = timeout(ROUND_INTERVAL, self.backfill_changed.notified()).await;
            } else if !self.run_round(jobs, epoch, min_duration).await {
                sleep(min_duration).await;
            }
        }
    }

    /// A group with nothing to copy finishes at once, whatever its priority. Of a last copy, any part is worth copying.
    fn is_waiting(&self, job: &Job) -> bool {
        let has_space = job.priority == Some(Priority::LastCopy) || self.space.is_backfill_reserved(job.group);
        !job.extents.is_empty() && (job.priority.is_none() || !has_space)
    }

    /// Returns the refused ones of `groups`, in ascending order. Those without a job keep their `previous` refusals.
    fn reserve_space(&self, groups: &[GroupIndex], jobs: &[Job], previous: &[RefusedGroup]) -> Vec<RefusedGroup> {
        let epochs = BTreeMap::from_iter(jobs.iter().map(|job| (job.group, job.phase.epoch)));
        let unlisted_count = if jobs.is_empty() { 0 } else { self.count_unlisted_groups(&epochs) };
        let demands = jobs.iter().map(|job| job.demand).collect();
        let demands = self.space.reserve_backfill_space(groups, demands, unlisted_count);
        let mut refusals = Vec::from_iter(demands.into_iter().map(|Demand { group, missing_bytes, .. }| {
            let cause = format_args!("group {group} lacks {missing_bytes} bytes, which do not fit");
            self.node.groups.failure_log.log_failure("copy missing data", cause);
            RefusedGroup { group, epoch: epochs[&group], missing_bytes }
        }));
        let is_unlisted = |group| !epochs.contains_key(&group) && groups.binary_search(&group).is_ok();
        refusals.extend(previous.iter().filter(|refusal| is_unlisted(refusal.group)));
        refusals.sort_unstable_by_key(|refusal| refusal.group);
        refusals
    }

    /// Counts the groups that this server must copy, or is proposed for, and that are neither `listed` nor reserved.
    fn count_unlisted_groups(&self, listed: &BTreeMap<GroupIndex, Epoch>) -> u64 {
        let lacks_data = |group: &GroupIndex| {
            let locked = self.node.groups.lock(*group);
            let Group { proposal, configuration, .. } = locked.get_row();
            let proposed_members = proposal.as_ref().and_then(|proposal| proposal.members);
            let members = proposed_members.or(configuration.as_ref().map(|active| active.members));
            members.is_some_and(|members| members.contains(&self.node.identity))
                && (locked.get_installed_configuration().is_none() || !locked.get_gaps().is_empty())
        };
        let mut groups = self.node.follower.list_groups(|sets| &sets.local);
        groups.retain(|group| !listed.contains_key(group) && !self.space.is_backfill_reserved(*group));
        groups.into_iter().filter(lacks_data).count() as u64
    }

    /// Sends `refusals` to the map service, unless `reported` names the same configurations.
    fn report_refusals(self: &Arc<Self>, refusals: Vec<RefusedGroup>, reported: &mut Vec<RefusedGroup>) {
        let get_key = |refusal: &RefusedGroup| (refusal.group, refusal.epoch);
        if self.node.follower.get_view().feature_version < FeatureVersion::V4
            || refusals.iter().map(get_key).eq(reported.iter().map(get_key))
        {
            return;
        }
        reported.clone_from(&refusals);
        let backfill = self.clone();
        self.refusal_reports.submit(refusals, move |reports| backfill.clone().send_refusal_report(reports));
    }

    async fn send_refusal_report(self: Arc<Self>, mut reports: Vec<Vec<RefusedGroup>>) -> Vec<()> {
        let report = ReportRefusedGroups { member: self.node.identity, groups: reports.pop().unwrap_or_default() };
        // The call fails only for reasons that also stop the map follower, and with it the server.
        let _ = self.node.map_service.call_leader(&report, CALL_TIMEOUT).await;
        sleep(REPORT_INTERVAL).await;
        Vec::new()
    }

    async fn create_jobs(self: &Arc<Self>, groups: &[GroupIndex]) -> Vec<Job> {
        let jobs = stream::iter(groups.to_vec()).map(|group| self.create_job(group));
        jobs.buffer_unordered(MAX_CONCURRENT_LISTS).filter_map(std::future::ready).collect().await
    }

    async fn create_job(self: &Arc<Self>, group: GroupIndex) -> Option<Job> {
        let (phase, gaps, priority, keeps_write_reserve) = {
            let locked = self.node.groups.lock(group);
            locked.get_serving_configuration()?;
            if locked.get_gaps().is_empty() {
                self.report_coverage(group, &locked);
                return None;
            }
            let (row, view) = (locked.get_row(), self.node.follower.get_view());
            let priority = get_priority(row, &view, self.node.identity.server_id, locked.get_gaps());
            (locked.get_phase(), locked.get_gaps().clone(), priority, keeps_write_reserve(row, &view, priority))
        };
        let mut sources = self.fetcher.list_sources(group, phase);
        let mut list = self.fetcher.list_from_sources(&mut sources, &gaps, &ExtentFilter::All).await?;
        self.fetcher.retain_missing_extents(group, &mut list.extents);
        let (stored_bytes, coded_bytes) = {
            let locked = self.node.groups.lock(group);
            (locked.extents.get_stored_bytes(), locked.extents.get_coded_bytes())
        };
        let [coded_bytes, source_coded_bytes] =
            [coded_bytes, list.coded_bytes].map(|bytes| self.space.scale_coded_bytes(bytes));
        let (source_bytes, extents, versions) = (list.stored_bytes.unwrap_or(0), list.extents, list.versions);
        let unlisted_bytes = source_bytes.saturating_sub(stored_bytes + sum_payload_bytes(&extents));
        let missing_bytes = self
            .sum_stored_bytes(&extents)
            .max((source_bytes + source_coded_bytes).saturating_sub(stored_bytes + coded_bytes));
        let has_oldest_data = gaps.iter().next().is_some_and(|gap| gap.after > Version::ZERO);
        let is_paused = self.node.follower.get_view().migration.is_paused;
        let demand = Demand {
            group,
            priority: priority.filter(|priority| !is_paused || *priority < Priority::Migration),
            missing_bytes,
            is_catching_up: has_oldest_data && missing_bytes <= stored_bytes + coded_bytes,
            keeps_write_reserve,
        };
        Some(Job { group, phase, priority, demand, sources, extents, versions, unlisted_bytes })
    }

    /// Returns whether a gap has shrunk.
    async fn run_round(self: &Arc<Self>, mut jobs: Vec<Job>, epoch: Epoch, min_duration: Duration) -> bool {
        let job_count = jobs.len();
        jobs.retain(|job| !self.is_waiting(job));
        // Data IDs increase with a file's age.
        jobs.sort_by_key(|job| job.extents.first().map(|extent| (job.priority, extent.data_id)));
        let round = Round { epoch, start_time: Instant::now(), min_duration, has_waiting_job: jobs.len() < job_count };
        let tasks = stream::iter(jobs).map(|job| spawn_owned(self.clone().run_job(job, round)));
        tasks.buffer_unordered(MAX_CONCURRENT_JOBS).collect::<Vec<_>>().await.contains(&true)
    }

    /// Copies the job's extents, and then counts their versions as covered. Returns whether it did.
    async fn run_job(self: Arc<Self>, job: Job, round: Round) -> bool {
        let Job { group, phase, priority, sources, extents, versions, .. } = job;
        let copy = async {
            let (mut batches, mut versions) =
                (VecDeque::from(split_into_fetches(extents)), VersionSet::from_iter(versions));
            while let Some(mut extents) = batches.pop_front() {
                let (mut finished_bytes, mut released_bytes) =
                    (sum_payload_bytes(&extents), self.sum_stored_bytes(&extents));
                self.fetcher.retain_missing_extents(group, &mut extents);
                if !extents.is_empty()
                    && self.copy_paced(&sources, phase, priority?, &extents, round).await? == CopyOutcome::Corrupt
                {
                    // A block without a valid copy must not keep the group's other data from being copied.
                    finished_bytes -= sum_payload_bytes(&extents);
                    released_bytes = released_bytes.saturating_sub(self.sum_stored_bytes(&extents));
                    match &split_into_parts(&extents)[..] {
                        [Extent { version, .. }] => {
                            record_coverage("backfill: corrupt block skipped");
                            let after = Version { sequence: version.sequence.checked_sub(1)?, ..*version };
                            versions.remove(VersionRange { after, until: *version });
                        }
                        parts => parts.iter().rev().for_each(|part| batches.push_front(vec![*part])),
                    }
                }
                self.node.metrics.backfill_remaining_bytes.dec_by(finished_bytes as i64);
                self.space.release_backfill_space(group, released_bytes);
            }
            let versions = Some(Vec::from_iter(versions.iter())).filter(|versions| !versions.is_empty())?;
            // A crash keeps a prefix of the group's commits, so the coverage is never durable before the extents.
            let mut locked = self.node.groups.lock_in_phase(group, phase)?;
            locked.commit_update(Update::Cover(versions), Vec::new()).ok()?;
            if locked.get_gaps().is_empty() {
                self.report_coverage(group, &locked);
            }
            Some(())
        };
        self.node.groups.run_in_phase(group, phase, copy).await.flatten().is_some()
    }

    async fn copy_paced(
        &self,
        sources: &[Source],
        phase: Phase,
        priority: Priority,
        extents: &[Extent],
        round: Round,
    ) -> Option<CopyOutcome> {
        let bytes = sum_payload_bytes(extents);
        let is_round_over = || round.is_over(&self.node.follower.get_view(), priority);
        let observe_state = || {
            let view = self.node.follower.get_view();
            let remaining_bytes = self.node.metrics.backfill_remaining_bytes.get().max(0) as u64;
            let ignores_clients = view.migration.ignores_clients || self.space.get_policy().is_migration_urgent;
            let settings = MigrationSettings { ignores_clients, ..view.migration.clone() };
            (Fetch { activity: Activity::Backfill, priority, bytes, remaining_bytes }, settings)
        };
        let (_buffer, has_share) = loop {
            if is_round_over() {
                return None;
            }
            let (fetch, settings) = observe_state();
            if let Some(buffer) = self.node.pacer.request_fetch(&fetch, &settings).await {
                break (buffer, self.node.pacer.get_share_divisor(&fetch, &settings).is_some());
            }
        };
        let has_space = || self.space.has_backfill_space(sources[0].group, self.sum_stored_bytes(extents));
        if !has_space() {
            return None;
        }
        let purpose = if has_share { FetchPurpose::UrgentBackfill } else { FetchPurpose::PacedBackfill };
        let fetched = match self.fetcher.fetch_from_sources(sources, extents, purpose).await {
            Ok(fetched) => fetched,
            Err(refusals) => {
                let is_answer =
                    |refusal: &PeerRefusal| matches!(refusal, PeerRefusal::Corrupt | PeerRefusal::NotCovered);
                let is_corrupt = refusals.contains(&PeerRefusal::Corrupt) && refusals.iter().all(is_answer);
                return is_corrupt.then_some(CopyOutcome::Corrupt);
            }
        };
        // If the end of a round discarded a batch that can be stored, frequent epochs would stop a slow source's copy.
        let disk_permit = loop {
            let (fetch, settings) = observe_state();
            if let Some(disk_permit) = self.node.pacer.request_write_permit(&fetch, &settings).await {
                break disk_permit;
            }
            if is_round_over() {
                return None;
            }
        };
        let position = has_space().then(|| self.fetcher.store_fetched_extents(sources[0].group, phase, fetched))??;
        self.node.groups.store.wait_synced(position).await.ok()?;
        disk_permit.finish();
        self.node.pacer.record_fetched_bytes(Activity::Backfill, bytes);
        Some(CopyOutcome::Stored)
    }

    /// Withdraws this member's completeness in the groups that lack payloads, so that no former member is released.
    async fn report_partial_copies(self: Arc<Self>) {
        loop {
            let groups = self.repairer.list_groups_with_missing_payloads();
            for group in groups.iter().filter(|group| self.node.groups.contains(**group)) {
                let locked = self.node.groups.lock(*group);
                if locked.get_serving_configuration().is_some() && locked.get_gaps().is_empty() {
                    self.report_coverage(*group, &locked);
                }
            }
            let delay = if groups.is_empty() { Duration::MAX } else { REPORT_INTERVAL };
            _ = timeout(delay, self.repairer.payloads_missing.notified()).await;
        }
    }

    /// Tells the map service that `group` has no gap in its current configuration, once that is durable.
    fn report_coverage(self: &Arc<Self>, group: GroupIndex, locked: &LockedGroup<'_>) {
        let (row, own_id) = (locked.get_row(), self.node.identity.server_id);
        let is_recorded_as_partial = !row.iter_holders().any(|holder| holder == (own_id, true))
            && row.past_ranges.iter().all(|range| range.holder_ids.contains(&own_id));
        if is_recorded_as_partial && self.repairer.has_missing_payloads(group) {
            return;
        }
        let (backfill, epoch) = (self.clone(), locked.get_phase().epoch);
        self.completeness_reports
            .submit((group, epoch), move |groups| backfill.clone().send_completeness_report(groups));
    }

    async fn send_completeness_report(self: Arc<Self>, mut groups: Vec<(GroupIndex, Epoch)>) -> Vec<()> {
        groups.sort_unstable();
        groups.dedup();
        let (partial_groups, groups) =
            groups.into_iter().partition(|(group, _)| self.repairer.has_missing_payloads(*group));
        let report = ReportComplete { member: self.node.identity, groups, partial_groups };
        if self.node.groups.store.sync_all().await.is_ok() {
            // The call fails only for reasons that also stop the map follower, and with it the server.
            let _ = self.node.map_service.call_leader(&report, CALL_TIMEOUT).await;
        }
        sleep(REPORT_INTERVAL).await;
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::CompleteCopy::{Excluded, Healthy};
    use super::*;

    #[test]
    fn substitute_waits_for_any_excluded_server_that_may_return() {
        for is_reachable in [false, true] {
            assert_eq!(select_priority(&[Healthy, Healthy, Excluded { is_reachable, may_return: true }]), None);
        }
        let expired = |is_reachable| Excluded { is_reachable, may_return: false };
        assert_eq!(select_priority(&[Healthy, Healthy, expired(false)]), Some(Priority::Repair));
        assert_eq!(select_priority(&[Healthy, Healthy, expired(true)]), Some(Priority::Migration));
    }

    #[test]
    fn backfill_starts_at_once_if_the_return_would_not_restore_three_copies() {
        let recent = |is_reachable| Excluded { is_reachable, may_return: true };
        assert_eq!(select_priority(&[Healthy, recent(false), recent(false)]), Some(Priority::LastCopy));
        assert_eq!(select_priority(&[Healthy, recent(true)]), Some(Priority::Repair));
        assert_eq!(select_priority(&[Healthy, Healthy, Healthy, recent(true)]), Some(Priority::Migration));
    }
}
