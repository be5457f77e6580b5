//! Grants allocations once the storage servers withhold their space, and keeps the servers' amounts current.
//!
//! Invariant: from the round that grants an allocation on, each round includes it, as a grant or as a part of the state.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::RoutingMap;
use epochfs_protocol::allocation::{FindAllocations, WithholdPosition};
use epochfs_protocol::metadata::{Allocate, MetadataError, SpaceGrant};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{DataId, Epoch, FeatureVersion, ServerId};
use futures::future::join_all;
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::{Notify, oneshot};

use super::unreported_writes::ReleasePasses;
use super::{Leader, RequestError, RequestResult};
use crate::state::{AllocationPlan, Change, State, Topic, split_failure};

/// Interval at which the servers learn of released space and of moved groups, unless an allocation starts a round.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The pause after each removal of deleted pieces, which leaves the state to the clients' requests.
const RELEASE_INTERVAL: Duration = Duration::from_millis(1);
/// While allocations arrive, a server withholds this multiple of a round's largest share in advance, so that most of
/// them need no request. The first round without an allocation releases that.
const HEADROOM_FACTOR: u64 = 64;
/// The headroom is at most this part of a server's free space.
const HEADROOM_DIVISOR: u64 = 64;
/// Ranges that are looked up under one lock of the state, so that a large request does not delay changes.
const CHECKED_RANGE_COUNT: usize = 256;

/// Bytes by server.
type ServerBytes = BTreeMap<ServerId, u64>;
/// `None` is a refusal for lack of space.
type GrantSender = oneshot::Sender<Result<Option<Grant>, MetadataError>>;

/// The requests that wait for a round, and the grants that are not applied yet.
#[derive(Default)]
pub struct Allocations {
    requests: Mutex<Vec<(Allocate, GrantSender)>>,
    grants: Mutex<Grants>,
    /// Notified after a new request, and after the end of a grant for which a request may wait.
    changed: Notify,
    pub(super) release_passes: ReleasePasses,
}

#[derive(Default)]
struct Grants {
    count: usize,
    group_bytes: Vec<u64>,
    /// Ranks often all allocate the same range, which must count only once. A request that overlaps one of these waits.
    ranges: BTreeMap<DataId, RangeSet<u64>>,
}

/// Keeps the space of an allocation withheld. Drop it once the allocation is applied, or cannot be proposed any more.
pub struct Grant {
    allocations: Arc<Allocations>,
    plan: AllocationPlan,
    group_count: u32,
}

impl Grant {
    /// Returns `None` if `plan` overlaps another grant.
    fn try_new(allocations: &Arc<Allocations>, plan: AllocationPlan, group_count: u32) -> Option<Self> {
        let mut grants = allocations.grants.lock();
        let ranges = grants.ranges.get(&plan.layout.data_id);
        if ranges.is_some_and(|ranges| plan.pieces.iter().any(|piece| ranges.overlaps(&(piece.start..piece.end)))) {
            return None;
        }
        let grant = Self { allocations: allocations.clone(), plan, group_count };
        grants.count += 1;
        grants.ranges.entry(grant.plan.layout.data_id).or_default().extend(grant.iter_ranges());
        grants.group_bytes.resize(group_count as usize, 0);
        // The sum of many refused requests can exceed 64 bits for a moment.
        for (group, bytes) in grant.iter_group_bytes() {
            grants.group_bytes[group] = grants.group_bytes[group].wrapping_add(bytes);
        }
        Some(grant)
    }

    fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.plan.pieces.iter().map(|piece| piece.start..piece.end)
    }

    fn iter_group_bytes(&self) -> impl Iterator<Item = (usize, u64)> {
        self.plan.pieces.iter().flat_map(|piece| piece.iter_group_bytes(self.plan.layout, self.group_count))
    }

    pub fn describe_space(&self) -> SpaceGrant {
        let (data_id, bytes) = (self.plan.layout.data_id, self.plan.sum_unwritten_bytes());
        SpaceGrant { data_id, bytes, group_count: self.group_count, is_reserved: self.plan.is_reserved }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let (mut grants, data_id) = (self.allocations.grants.lock(), self.plan.layout.data_id);
        grants.count -= 1;
        for (group, bytes) in self.iter_group_bytes() {
            grants.group_bytes[group] = grants.group_bytes[group].wrapping_sub(bytes);
        }
        let ranges = grants.ranges.entry(data_id).or_default();
        self.iter_ranges().for_each(|range| ranges.remove(range));
        if ranges.is_empty() {
            grants.ranges.remove(&data_id);
        }
        drop(grants);
        if !self.allocations.requests.lock().is_empty() {
            self.allocations.changed.notify_one();
        }
    }
}

/// Adds each group's bytes to each of its members.
fn sum_by_server(map: &RoutingMap, group_bytes: impl Iterator<Item = (usize, u64)>) -> ServerBytes {
    let mut sums = rustc_hash::FxHashMap::<ServerId, u64>::default();
    for (group, bytes) in group_bytes.filter(|(_, bytes)| *bytes > 0) {
        for server_id in map.routes.get(group).into_iter().flatten().flat_map(|route| route.members) {
            let sum = sums.entry(server_id).or_default();
            *sum = sum.saturating_add(bytes);
        }
    }
    sums.into_iter().collect()
}

/// The state of the task that runs the rounds.
#[derive(Default)]
struct Rounds {
    count: u64,
    /// What each server has confirmed last. It has no entry after a request without a reply.
    confirmed_bytes: BTreeMap<ServerId, Option<u64>>,
    /// What each server could have added to the granted bytes at its last reply.
    free_bytes: ServerBytes,
}

impl Leader {
    /// Returns once the servers withhold the space of `request`, or `None` if it does not fit.
    pub(super) async fn request_grant(&self, request: Allocate) -> RequestResult<Option<Grant>> {
        // Saved writes may still count as reserved.
        let unreported_writes = self.read_state(|state| state.list_unreported_writes(DataId(0), 1))?;
        if !unreported_writes.is_empty() {
            if let Some(grant) = self.join_round(request.clone()).await? {
                return Ok(Some(grant));
            }
            self.allocations.release_passes.wait_for_new_pass().await;
        }
        self.join_round(request).await
    }

    async fn join_round(&self, request: Allocate) -> RequestResult<Option<Grant>> {
        let (sender, receiver) = oneshot::channel();
        self.allocations.requests.lock().push((request, sender));
        self.allocations.changed.notify_one();
        Ok(receiver.await.map_err(|_| RequestError::NotLeader)??)
    }

    pub(super) async fn run_allocations(&self) -> RequestResult<()> {
        let mut rounds = Rounds::default();
        loop {
            drop(tokio::time::timeout(UPDATE_INTERVAL, self.allocations.changed.notified()).await);
            if self.get_feature_version() >= FeatureVersion::V4 {
                self.run_round(&mut rounds, &*self.service.storage.get_routing(Epoch(0)).await).await?;
            }
        }
    }

    pub(super) async fn release_deleted_pieces(&self) -> RequestResult<()> {
        loop {
            let has_work = |state: &State| Ok(state.has_deleted_allocations()?.then_some(()));
            self.wait_for_state(&[Topic::DeletedPieces], has_work).await?;
            self.propose_small(Change::ReleaseDeletedPieces).await?;
            tokio::time::sleep(RELEASE_INTERVAL).await;
        }
    }

    /// Sends the changed amounts to the servers, and answers the waiting requests that it can decide.
    async fn run_round(&self, rounds: &mut Rounds, map: &RoutingMap) -> RequestResult<()> {
        let (granted_bytes, uncertain_bytes) = self.sum_granted_bytes(map)?;
        let candidates = self.take_candidates(map)?;
        let mut group_bytes = vec![0u64; if candidates.is_empty() { 0 } else { map.routes.len() }];
        for (group, bytes) in candidates.iter().flat_map(|(grant, ..)| grant.iter_group_bytes()) {
            group_bytes[group] = group_bytes[group].saturating_add(bytes);
        }
        let added_bytes = sum_by_server(map, group_bytes.into_iter().enumerate());
        let get_granted = |server_id: &ServerId| granted_bytes.as_ref().map(|sums| *sums.get(server_id).unwrap_or(&0));
        let get_needed = |server_id: &ServerId| {
            get_granted(server_id).unwrap_or(0).saturating_add(*added_bytes.get(server_id).unwrap_or(&0))
        };
        let max_headroom_bytes = added_bytes.values().max().map_or(0, |bytes| bytes.saturating_mul(HEADROOM_FACTOR));
        // The bytes that each server can add to the granted ones, if that is known.
        let (mut free_bytes, mut requests) = (ServerBytes::new(), Vec::new());
        for (server_id, _) in map.servers.iter().filter(|(_, server)| server.is_up) {
            let (confirmed_bytes, needed_bytes) = (rounds.confirmed_bytes.get(server_id), get_needed(server_id));
            let last_free_bytes = *rounds.free_bytes.get(server_id).unwrap_or(&0);
            let spare_bytes = last_free_bytes.saturating_sub(*added_bytes.get(server_id).unwrap_or(&0));
            let sufficient_bytes = needed_bytes..=needed_bytes.saturating_add(last_free_bytes / HEADROOM_DIVISOR);
            match confirmed_bytes {
                _ if candidates.is_empty() && confirmed_bytes == Some(&get_granted(server_id)) => {}
                _ if candidates.is_empty() => requests.push((*server_id, None)),
                Some(Some(bytes)) if sufficient_bytes.contains(bytes) => {
                    free_bytes.insert(*server_id, bytes - get_granted(server_id).unwrap_or(0));
                }
                _ => {
                    let headroom_bytes = max_headroom_bytes.min(spare_bytes / HEADROOM_DIVISOR);
                    requests.push((*server_id, Some(needed_bytes.saturating_add(headroom_bytes))));
                }
            }
        }
        rounds.count += 1;
        let eviction_epoch = self.read_state(|state| Ok(state.get_eviction_epoch()))?;
        let position = WithholdPosition { eviction_epoch, term: self.term, round: rounds.count };
        let calls = requests.iter().map(|(server_id, requested_bytes)| {
            self.service.storage.withhold_space(map, *server_id, position, (get_granted(server_id), *requested_bytes))
        });
        for ((server_id, requested_bytes), limit_bytes) in requests.iter().zip(join_all(calls).await) {
            rounds.confirmed_bytes.remove(server_id);
            if let Some(limit_bytes) = limit_bytes {
                let requested_bytes = requested_bytes.filter(|bytes| *bytes <= limit_bytes);
                rounds.confirmed_bytes.insert(*server_id, requested_bytes.or(get_granted(server_id)));
                let bytes = limit_bytes.saturating_sub(get_granted(server_id).unwrap_or(0));
                rounds.free_bytes.insert(*server_id, bytes);
                free_bytes.insert(*server_id, bytes);
            }
        }
        let is_confirmed =
            |id: &ServerId| rounds.confirmed_bytes.get(id).is_some_and(|bytes| *bytes >= Some(get_needed(id)));
        let confirmed_ids = Vec::from_iter(free_bytes.keys().copied().filter(is_confirmed));
        // A server that returns may have an empty disk.
        rounds.confirmed_bytes.retain(|server_id, _| map.servers.get(server_id).is_some_and(|server| server.is_up));
        rounds.free_bytes.retain(|server_id, _| map.servers.contains_key(server_id));
        self.decide_candidates(map, candidates, &added_bytes, free_bytes, &uncertain_bytes, &confirmed_ids);
        Ok(())
    }

    /// Returns what the state and the grants need, or `None` if there is no allocation, and then the grants' part.
    fn sum_granted_bytes(&self, map: &RoutingMap) -> RequestResult<(Option<ServerBytes>, ServerBytes)> {
        // A grant ends only after the state includes it, so this order can count it twice, but never omits it.
        let grants = self.allocations.grants.lock();
        let grant_bytes = (grants.count > 0).then(|| grants.group_bytes.clone());
        drop(grants);
        let spread_evenly = |bytes: u64| vec![bytes.div_ceil(map.routes.len().max(1) as u64); map.routes.len()];
        let (state_bytes, tree_bytes) = self.read_state(|state| {
            Ok((state.get_unwritten_group_bytes().map(<[u64]>::to_vec), state.sum_withheld_bytes().map(spread_evenly)))
        })?;
        let sum_lists = |lists: &[&Option<Vec<u64>>]| {
            let lists = lists.iter().flat_map(|list| list.as_ref());
            sum_by_server(map, lists.flat_map(|list| list.iter().copied().enumerate()))
        };
        let has_allocations = grant_bytes.is_some() || state_bytes.is_some() || tree_bytes.is_some();
        Ok((has_allocations.then(|| sum_lists(&[&grant_bytes, &state_bytes, &tree_bytes])), sum_lists(&[&grant_bytes])))
    }

    /// Returns the requests for this round. The others overlap a grant, and wait for its end.
    fn take_candidates(&self, map: &RoutingMap) -> RequestResult<Vec<(Grant, Allocate, GrantSender)>> {
        let (mut candidates, requests) = (Vec::new(), std::mem::take(&mut *self.allocations.requests.lock()));
        for (request, sender) in requests.into_iter().filter(|(_, sender)| !sender.is_closed()) {
            match self.read_state(|state| Ok(split_failure(state.plan_allocation(&request))?))? {
                Err(error) => drop(sender.send(Err(error))),
                Ok(plan) => match Grant::try_new(&self.allocations, plan, map.routes.len() as u32) {
                    Some(grant) if grant.describe_space().bytes == 0 || grant.plan.is_reserved => {
                        drop(sender.send(Ok(Some(grant))))
                    }
                    Some(grant) => candidates.push((grant, request, sender)),
                    None => self.allocations.requests.lock().push((request, sender)),
                },
            }
        }
        Ok(candidates)
    }

    /// Grants the candidates whose servers withhold all of `added_bytes`, and refuses those that do not fit after the
    /// earlier ones. The rest joins the next round. `free_bytes` can be too low by `uncertain_bytes`, which may count twice.
    fn decide_candidates(
        &self,
        map: &RoutingMap,
        candidates: Vec<(Grant, Allocate, GrantSender)>,
        added_bytes: &ServerBytes,
        mut free_bytes: ServerBytes,
        uncertain_bytes: &ServerBytes,
        confirmed_ids: &[ServerId],
    ) {
        let is_confirmed = |server_id: &ServerId| confirmed_ids.binary_search(server_id).is_ok();
        let is_routed = map.routes.iter().all(Option::is_some);
        if is_routed && added_bytes.keys().all(is_confirmed) || !is_safeguard_enabled(Safeguard::AllocationCheck) {
            return candidates.into_iter().for_each(|(grant, _, sender)| drop(sender.send(Ok(Some(grant)))));
        }
        let has_all_replies = added_bytes.keys().all(|server_id| free_bytes.contains_key(server_id));
        for (grant, request, sender) in candidates {
            let needed_bytes = sum_by_server(map, grant.iter_group_bytes());
            let lacks_space = |(server_id, bytes): (&ServerId, &u64)| {
                let uncertain_bytes = *uncertain_bytes.get(server_id).unwrap_or(&0);
                free_bytes.get(server_id).is_some_and(|free| free.saturating_add(uncertain_bytes) < *bytes)
            };
            if needed_bytes.iter().any(lacks_space) {
                record_coverage("allocation: refused");
                drop(sender.send(Ok(None)));
                continue;
            }
            for (server_id, bytes) in &needed_bytes {
                free_bytes.entry(*server_id).and_modify(|free| *free = free.saturating_sub(*bytes));
            }
            if is_routed && needed_bytes.keys().all(is_confirmed) {
                drop(sender.send(Ok(Some(grant))));
            } else {
                record_coverage("allocation: repeated");
                drop(grant);
                self.allocations.requests.lock().push((request, sender));
            }
        }
        if is_routed && has_all_replies {
            self.allocations.changed.notify_one();
        }
    }

    pub async fn find_allocations(&self, request: FindAllocations) -> RequestResult<Vec<Option<Range<u64>>>> {
        self.confirm_leadership().await?;
        let mut allocations = Vec::new();
        for ranges in request.ranges.chunks(CHECKED_RANGE_COUNT) {
            let find_all = |state: &State| {
                let find_range =
                    |(data_id, range): &(DataId, Range<u64>)| match state.find_allocation(*data_id, range)? {
                        None => state.find_reserved_range(*data_id),
                        allocation => Ok(allocation),
                    };
                ranges.iter().map(find_range).collect()
            };
            allocations.extend(self.read_state::<Vec<_>>(find_all)?);
            tokio::task::yield_now().await;
        }
        Ok(allocations)
    }
}
