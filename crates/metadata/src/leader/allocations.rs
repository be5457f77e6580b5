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

use super::{Leader, RequestError, RequestResult};
use crate::state::{AllocationPlan, split_failure};

/// Interval at which the servers learn of released space and of moved groups, unless an allocation starts a round.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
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
        SpaceGrant { data_id, bytes, group_count: self.group_count }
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
}

impl Leader {
    /// Returns once the servers withhold the space of `request`, or `None` if it does not fit.
    pub(super) async fn request_grant(&self, request: Allocate) -> RequestResult<Option<Grant>> {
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

    /// Sends the changed amounts to the servers, and answers the waiting requests that it can decide.
    async fn run_round(&self, rounds: &mut Rounds, map: &RoutingMap) -> RequestResult<()> {
        let granted_bytes = self.sum_granted_bytes(map)?;
        let candidates = self.take_candidates(map)?;
        let mut group_bytes = vec![0u64; if candidates.is_empty() { 0 } else { map.routes.len() }];
        for (group, bytes) in candidates.iter().flat_map(|(grant, ..)| grant.iter_group_bytes()) {
            group_bytes[group] = group_bytes[group].saturating_add(bytes);
        }
        let added_bytes = sum_by_server(map, group_bytes.into_iter().enumerate());
        let get_granted = |server_id: &ServerId| granted_bytes.as_ref().map(|sums| *sums.get(server_id).unwrap_or(&0));
        let get_requested = |server_id: &ServerId| {
            let added_bytes = *added_bytes.get(server_id).unwrap_or(&0);
            (!candidates.is_empty()).then(|| get_granted(server_id).unwrap_or(0).saturating_add(added_bytes))
        };
        rounds.count += 1;
        let eviction_epoch = self.read_state(|state| Ok(state.get_eviction_epoch()))?;
        let position = WithholdPosition { eviction_epoch, term: self.term, round: rounds.count };
        let server_ids = map.servers.iter().filter(|(_, server)| server.is_up).map(|(server_id, _)| *server_id);
        let server_ids = Vec::from_iter(server_ids.filter(|server_id| {
            added_bytes.contains_key(server_id)
                || rounds.confirmed_bytes.get(server_id) != Some(&get_granted(server_id))
        }));
        let calls = server_ids.iter().map(|server_id| {
            let amounts = (get_granted(server_id), get_requested(server_id));
            self.service.storage.withhold_space(map, *server_id, position, amounts)
        });
        // The bytes that each server that has answered can add to the granted ones.
        let mut free_bytes = ServerBytes::new();
        for (server_id, limit_bytes) in server_ids.iter().zip(join_all(calls).await) {
            rounds.confirmed_bytes.remove(server_id);
            if let Some(limit_bytes) = limit_bytes {
                let requested_bytes = get_requested(server_id).filter(|bytes| *bytes <= limit_bytes);
                rounds.confirmed_bytes.insert(*server_id, requested_bytes.or(get_granted(server_id)));
                free_bytes.insert(*server_id, limit_bytes.saturating_sub(get_granted(server_id).unwrap_or(0)));
            }
        }
        // A server that returns may have an empty disk.
        rounds.confirmed_bytes.retain(|server_id, _| map.servers.get(server_id).is_some_and(|server| server.is_up));
        self.decide_candidates(map, candidates, &added_bytes, free_bytes);
        Ok(())
    }

    /// Returns what the state and the grants need, or `None` if there is no allocation.
    fn sum_granted_bytes(&self, map: &RoutingMap) -> RequestResult<Option<ServerBytes>> {
        // A grant ends only after the state includes it, so this order can count it twice, but never omits it.
        let grants = self.allocations.grants.lock();
        let grant_bytes = (grants.count > 0).then(|| grants.group_bytes.clone());
        drop(grants);
        let state_bytes = self.read_state(|state| Ok(state.get_unwritten_group_bytes().map(<[u64]>::to_vec)))?;
        let has_allocations = grant_bytes.is_some() || state_bytes.is_some();
        let lists = [grant_bytes, state_bytes].into_iter().flatten();
        Ok(has_allocations.then(|| sum_by_server(map, lists.flat_map(|list| list.into_iter().enumerate()))))
    }

    /// Returns the requests for this round. The others overlap a grant, and wait for its end.
    fn take_candidates(&self, map: &RoutingMap) -> RequestResult<Vec<(Grant, Allocate, GrantSender)>> {
        let (mut candidates, requests) = (Vec::new(), std::mem::take(&mut *self.allocations.requests.lock()));
        for (request, sender) in requests.into_iter().filter(|(_, sender)| !sender.is_closed()) {
            match self.read_state(|state| Ok(split_failure(state.plan_allocation(&request))?))? {
                Err(error) => drop(sender.send(Err(error))),
                Ok(plan) => match Grant::try_new(&self.allocations, plan, map.routes.len() as u32) {
                    Some(grant) if grant.describe_space().bytes == 0 => drop(sender.send(Ok(Some(grant)))),
                    Some(grant) => candidates.push((grant, request, sender)),
                    None => self.allocations.requests.lock().push((request, sender)),
                },
            }
        }
        Ok(candidates)
    }

    /// Grants the candidates whose servers withhold all of `added_bytes`, and refuses those that do not fit after the
    /// earlier ones. The rest joins the next round.
    fn decide_candidates(
        &self,
        map: &RoutingMap,
        candidates: Vec<(Grant, Allocate, GrantSender)>,
        added_bytes: &ServerBytes,
        mut free_bytes: ServerBytes,
    ) {
        let is_confirmed = |(server_id, bytes): (&ServerId, &u64)| free_bytes.get(server_id) >= Some(bytes);
        let is_routed = map.routes.iter().all(Option::is_some);
        if is_routed && added_bytes.iter().all(is_confirmed) || !is_safeguard_enabled(Safeguard::AllocationCheck) {
            return candidates.into_iter().for_each(|(grant, _, sender)| drop(sender.send(Ok(Some(grant)))));
        }
        let confirmed_ids = Vec::from_iter(added_bytes.iter().filter(|entry| is_confirmed(*entry)).map(|(id, _)| *id));
        let has_all_replies = added_bytes.keys().all(|server_id| free_bytes.contains_key(server_id));
        for (grant, request, sender) in candidates {
            let needed_bytes = sum_by_server(map, grant.iter_group_bytes());
            if needed_bytes.iter().any(|(server_id, bytes)| free_bytes.get(server_id).is_some_and(|free| free < bytes))
            {
                record_coverage("allocation: refused");
                drop(sender.send(Ok(None)));
                continue;
            }
            for (server_id, bytes) in &needed_bytes {
                free_bytes.entry(*server_id).and_modify(|free| *free -= bytes);
            }
            if is_routed && needed_bytes.keys().all(|server_id| confirmed_ids.binary_search(server_id).is_ok()) {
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
            let find_all = |state: &crate::state::State| {
                ranges.iter().map(|(data_id, range)| state.find_allocation(*data_id, range)).collect()
            };
            allocations.extend(self.read_state::<Vec<_>>(find_all)?);
            tokio::task::yield_now().await;
        }
        Ok(allocations)
    }
}
