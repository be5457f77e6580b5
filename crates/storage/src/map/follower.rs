//! Keeps the server's map current, and applies each change to the groups before requests can see it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::{ClusterMap, CodingSettings, Group, MapDelta, MigrationSettings, RoutingDelta};
use epochfs_protocol::map::WatchMap;
use epochfs_protocol::metadata::RESTORE_ID_MARGIN;
use epochfs_protocol::namespace::{GetServerNamespaceRecord, NamespaceRecord};
use epochfs_protocol::peer::GetMapDelta;
use epochfs_runtime::{get_random_u64, record_coverage};
use epochfs_types::{Epoch, FeatureVersion, GroupIndex, Revision, ServerId, SessionId};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::Error;
use crate::migration::backfill::Backfill;
use crate::migration::coordinator::Coordinator;
use crate::node::{CALL_TIMEOUT, HOLD_TIMEOUT, Node};
use crate::read::end_offset::EndOffsets;
use crate::space::admission::Space;
use crate::write::append::Replicator;

/// Time for which a server that is behind waits for the map service before it asks another storage server.
const PEER_MAP_DELAY: Duration = Duration::from_millis(200);
const MAX_CACHED_ROUTING_DELTAS: usize = 16;

/// The map without its group table, whose rows are in the replicas.
#[derive(Clone, Default)]
pub struct View {
    pub epoch: Epoch,
    pub revision: Revision,
    pub servers: Arc<BTreeMap<ServerId, epochfs_map::Server>>,
    pub migration: MigrationSettings,
    pub coding: CodingSettings,
    pub feature_version: FeatureVersion,
    /// Changes with each restore of the namespace. Only this process can compare two values.
    pub restore_count: u64,
    /// An upper bound on the epoch of the last eviction.
    pub eviction_epoch: Epoch,
    ended_sessions: Arc<RangeSet<u64>>,
}

impl View {
    pub fn has_session_ended(&self, session_id: SessionId) -> bool {
        self.ended_sessions.contains(&session_id.0)
    }

    pub fn is_server_up(&self, server_id: ServerId) -> bool {
        self.servers.get(&server_id).is_some_and(|server| server.down_since.is_none())
    }

    pub fn share_failure_domain(&self, first_id: ServerId, second_id: ServerId) -> bool {
        let get_domain = |server_id| self.servers.get(&server_id).map(|server| &server.failure_domain);
        get_domain(first_id) == get_domain(second_id)
    }
}

/// The groups that concern this server, by its role in them.
#[derive(Default)]
pub struct GroupSets {
    /// Groups whose row names this server, or of which it stores a copy.
    pub local: BTreeSet<GroupIndex>,
    /// Groups of which it is a member, and which it does not serve.
    sealed: BTreeSet<GroupIndex>,
    /// Groups in which it assigns versions.
    pub primary: BTreeSet<GroupIndex>,
    /// Groups that it serves, and in which the map does not show it as complete.
    pub incomplete: BTreeSet<GroupIndex>,
    /// Groups of which it is a skipped member, and in which the map does not show it as diverged.
    pub unreported_skipped: BTreeSet<GroupIndex>,
}

#[derive(Default)]
struct FollowedMap {
    map: ClusterMap,
    sets: GroupSets,
    /// Deltas to the current epoch, by base epoch.
    routing_deltas: BTreeMap<Epoch, Arc<RoutingDelta>>,
}

/// The server's copy of the map.
pub struct MapFollower {
    state: Mutex<FollowedMap>,
    view: watch::Sender<View>,
    fell_behind: Notify,
}

impl MapFollower {
    pub fn new(stored_groups: Vec<GroupIndex>) -> Self {
        let sets = GroupSets { local: stored_groups.into_iter().collect(), ..Default::default() };
        let state = Mutex::new(FollowedMap { sets, ..Default::default() });
        Self { state, view: watch::Sender::default(), fell_behind: Notify::new() }
    }

    /// Returns the current view. It blocks map changes, so hold it briefly and lock no group meanwhile.
    pub fn get_view(&self) -> watch::Ref<'_, View> {
        self.view.borrow()
    }

    /// Returns the groups of the set that `select_set` chooses.
    pub fn list_groups(&self, select_set: impl FnOnce(&GroupSets) -> &BTreeSet<GroupIndex>) -> Vec<GroupIndex> {
        select_set(&self.state.lock().sets).iter().copied().collect()
    }

    /// Returns whether this server is a member of a configuration that it does not serve. A map change that has
    /// reached any group is published when this returns.
    pub fn has_sealed_group(&self) -> bool {
        !self.state.lock().sets.sealed.is_empty()
    }

    /// Returns the primary of the active configuration of any group, whether or not this server is a member.
    pub fn find_primary(&self, group: GroupIndex) -> Option<ServerId> {
        Some(self.state.lock().map.groups.get(group.to_usize())?.configuration.as_ref()?.members[0].server_id)
    }

    /// Returns what a client at `base_epoch` needs to reach this server's epoch.
    pub fn get_routing_delta(&self, base_epoch: Epoch) -> Arc<RoutingDelta> {
        let FollowedMap { map, routing_deltas, .. } = &mut *self.state.lock();
        if routing_deltas.len() > MAX_CACHED_ROUTING_DELTAS {
            routing_deltas.clear();
        }
        routing_deltas.entry(base_epoch).or_insert_with(|| Arc::new(map.compute_routing_delta(base_epoch))).clone()
    }

    /// Waits until the view satisfies `predicate`.
    pub async fn wait_for_view(&self, predicate: impl Fn(&View) -> bool) {
        // The sender is a field of `self`, so the channel stays open.
        let _ = self.view.subscribe().wait_for(predicate).await;
    }

    /// Waits for a map that another node claims to have seen. Returns `false` after [`HOLD_TIMEOUT`].
    async fn catch_up(&self, is_current: impl Fn(&View) -> bool) -> bool {
        if is_current(&self.get_view()) {
            return true;
        }
        for _ in 0..HOLD_TIMEOUT.div_duration_f32(PEER_MAP_DELAY) as u32 {
            if timeout(PEER_MAP_DELAY, self.wait_for_view(&is_current)).await.is_ok() {
                return true;
            }
            self.fell_behind.notify_one();
        }
        false
    }

    /// Returns whether this server has reached `epoch`, after waiting for a bounded time.
    pub async fn catch_up_to_epoch(&self, epoch: Epoch) -> bool {
        self.catch_up(|view| view.epoch >= epoch).await
    }

    /// Returns whether this server has reached `revision`, after waiting for a bounded time.
    pub async fn catch_up_to_revision(&self, revision: Revision) -> bool {
        self.catch_up(|view| view.revision >= revision).await
    }
}

/// Work that a map change starts, once the change is published.
#[derive(Default)]
struct RowEffects {
    proposals: Vec<(GroupIndex, Revision)>,
    installed_tails: Vec<GroupIndex>,
    /// The changed groups whose primary this server is or was.
    primary_groups: Vec<GroupIndex>,
}

/// Fetches map changes, applies them, and starts the work that they cause.
pub struct MapUpdater {
    node: Arc<Node>,
    replicator: Arc<Replicator>,
    end_offsets: Arc<EndOffsets>,
    coordinator: Arc<Coordinator>,
    backfill: Arc<Backfill>,
    space: Arc<Space>,
}

impl MapUpdater {
    pub fn new(
        node: &Arc<Node>,
        replicator: &Arc<Replicator>,
        end_offsets: &Arc<EndOffsets>,
        coordinator: &Arc<Coordinator>,
        backfill: &Arc<Backfill>,
        space: &Arc<Space>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            replicator: replicator.clone(),
            end_offsets: end_offsets.clone(),
            coordinator: coordinator.clone(),
            backfill: backfill.clone(),
            space: space.clone(),
        })
    }

    pub async fn follow_map_service(self: Arc<Self>) -> Result<Infallible, Error> {
        loop {
            let request = WatchMap { known_revision: self.node.follower.get_view().revision };
            let delta = self.node.map_service.call_leader(&request, CALL_TIMEOUT).await?;
            self.accept_map_delta(Arc::unwrap_or_clone(delta)).await?;
        }
    }

    /// Asks a random server for its map whenever a request has waited too long for the map service.
    pub async fn follow_peer_maps(self: Arc<Self>) -> Result<Infallible, Error> {
        loop {
            self.node.follower.fell_behind.notified().await;
            let view = self.node.follower.get_view().clone();
            let server_id = view.servers.keys().nth(get_random_u64() as usize % view.servers.len());
            let Some(peer) = server_id.and_then(|server_id| self.node.peers.get_peer(*server_id)) else { continue };
            if let Ok(delta) = peer.control.call(&GetMapDelta { known_revision: view.revision }, HOLD_TIMEOUT / 2).await
            {
                record_coverage("map: asked a storage server");
                self.accept_map_delta(delta).await?;
            }
        }
    }

    pub async fn handle_get_map_delta(self: Arc<Self>, request: GetMapDelta) -> MapDelta {
        self.node.follower.state.lock().map.compute_delta(request.known_revision)
    }

    pub async fn handle_get_namespace_record(self: Arc<Self>, _: GetServerNamespaceRecord) -> NamespaceRecord {
        NamespaceRecord::from_map(&self.node.follower.state.lock().map)
    }

    /// Saves and applies `delta`. A map that does not have this process changes neither the saved map nor the groups.
    pub async fn accept_map_delta(self: &Arc<Self>, delta: MapDelta) -> Result<(), Error> {
        let (node, view) = (&self.node, self.node.follower.get_view().clone());
        node.endpoint.revoke_credentials(delta.credentials.iter_revoked_ids());
        if delta.revision <= view.revision || delta.epoch < view.epoch {
            return Ok(());
        }
        let is_own_row = |server: &epochfs_map::Server| {
            (server.store_id, server.incarnation) == (node.groups.store.get_store_id(), node.identity.incarnation)
        };
        if (delta.servers.iter()).any(|(_, servers)| !servers.get(&node.identity.server_id).is_some_and(is_own_row)) {
            return Err(Error::Removed);
        }
        // A restore needs the configuration under which this server has stored data.
        let mut configurations = delta.groups.iter().flat_map(|(_, row)| &row.configuration);
        let has_activation =
            configurations.any(|active| active.epoch > view.epoch && active.members.contains(&node.identity));
        if node.map_saver.add_delta(delta.clone()) && has_activation {
            node.map_saver.wait_until_saved(delta.revision).await;
        }
        self.apply_map_delta(delta)
    }

    /// Applies `delta` to the groups, and only then publishes its epoch. A request that has caught up to an epoch
    /// therefore finds every group at that epoch or later.
    fn apply_map_delta(self: &Arc<Self>, delta: MapDelta) -> Result<(), Error> {
        let FollowedMap { map, sets, routing_deltas } = &mut *self.node.follower.state.lock();
        let (previous_epoch, previous_revision) = (map.epoch, map.revision);
        let changed_groups: Vec<_> = delta.groups.iter().map(|(group, _)| *group).collect();
        if !map.apply_delta(delta) {
            return Ok(());
        }
        self.node.endpoint.require_feature_version(map.feature_version);
        let mut view = self.node.follower.get_view().clone();
        (view.feature_version, view.coding) = (map.feature_version, map.coding);
        if map.servers_revision > previous_revision {
            view.servers = Arc::new(map.servers.clone());
            self.node.peers.update_peers(&map.servers, &self.node.endpoint, &self.replicator.admission.write_window);
        }
        if map.ended_sessions_revision > previous_revision {
            let get_first_unended_id = |sessions: &RangeSet<u64>| sessions.get(&0).map_or(0, |range| range.end);
            let ended_count =
                get_first_unended_id(&map.ended_sessions).abs_diff(get_first_unended_id(&view.ended_sessions));
            view.restore_count += u64::from(ended_count >= RESTORE_ID_MARGIN);
            view.ended_sessions = Arc::new(map.ended_sessions.clone());
            // An eviction starts an epoch, and a close does not.
            if map.epoch > previous_epoch {
                view.eviction_epoch = map.epoch;
            }
        }
        if map.epoch > previous_epoch || map.servers_revision > previous_revision {
            self.space.set_pool_reserve(map.compute_repair_reserve(&map.servers));
        }
        let mut effects = RowEffects::default();
        for group in changed_groups {
            self.apply_row(group, &map.groups[group.to_usize()], sets, &mut effects)?;
        }
        if map.epoch > previous_epoch {
            routing_deltas.clear();
        }
        (view.epoch, view.revision, view.migration) = (map.epoch, map.revision, map.migration.clone());
        self.node.follower.view.send_replace(view);
        self.node.metrics.epoch.set(map.epoch.0 as i64);
        self.node.metrics.sealed_groups.set(sets.sealed.len() as i64);

        if !effects.proposals.is_empty() {
            epochfs_runtime::spawn(self.coordinator.clone().coordinate_proposals(effects.proposals));
        }
        for group in effects.installed_tails {
            epochfs_runtime::spawn(self.replicator.clone().save_installed_tail(group));
        }
        self.node.groups.scan_requests.request_scans(effects.primary_groups);
        self.backfill.signal_map_change();
        Ok(())
    }

    fn apply_row(
        &self,
        group: GroupIndex,
        row: &Group,
        sets: &mut GroupSets,
        effects: &mut RowEffects,
    ) -> Result<(), Error> {
        let server_id = self.node.identity.server_id;
        let member_index = row.configuration.as_ref().and_then(|configuration| configuration.find_member(server_id));
        let skipped = row.find_skipped_member(server_id);
        let is_named = member_index.is_some()
            || skipped.is_some()
            || row.former_members.iter().any(|former| former.server_id == server_id)
            || row
                .proposal
                .iter()
                .flat_map(|proposal| proposal.members)
                .flatten()
                .any(|member| member == self.node.identity);
        if !is_named && !sets.local.contains(&group) {
            return Ok(());
        }
        let mut locked = self.node.groups.lock(group);
        let previous_phase = locked.get_phase();
        while let Some(update) = locked.plan_row_update(server_id, row) {
            locked.commit_update(update, Vec::new())?;
        }
        locked.set_row(self.node.identity, row.clone());

        let serving = locked.get_serving_configuration();
        let is_primary = locked.get_primary_configuration().is_some();
        let is_incomplete = serving.zip(member_index).is_some_and(|(active, index)| !active.is_complete[index]);
        effects.primary_groups.extend((is_primary || sets.primary.contains(&group)).then_some(group));
        for (set, is_element) in [
            (&mut sets.local, is_named),
            (&mut sets.sealed, member_index.is_some() && serving.is_none()),
            (&mut sets.primary, is_primary),
            (&mut sets.incomplete, is_incomplete),
            (&mut sets.unreported_skipped, skipped.is_some_and(|skipped| !skipped.is_diverged)),
        ] {
            let _ = if is_element { set.insert(group) } else { set.remove(&group) };
        }
        if locked.get_phase() != previous_phase {
            locked.signal_phase_change();
            if let Some(proposal) = &row.proposal
                && proposal.coordinator_candidates.contains(&self.node.identity)
            {
                effects.proposals.push((group, proposal.revision));
            } else if is_primary {
                self.end_offsets.shared_files.add_group(locked.list_files(), group);
                effects.installed_tails.extend(locked.has_tail_extents().then_some(group));
            }
        }
        Ok(())
    }
}
