//! Finds out from the disks which servers hold each marker, at the time of an answer of the map service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_map::{ClusterMap, Server};
use epochfs_protocol::Role;
use epochfs_protocol::peer::Ping;
use epochfs_types::{Descriptor, GroupIndex, PARITY_COUNT, REPLICA_COUNT, ServerId, Version};
use futures::future::join_all;
use memchr::memmem::Finder;

use crate::cluster::{Cluster, create_endpoint};
use crate::node::Node;
use crate::stored_data::ByteAddress;
use crate::workloads::markers::{MARKER_PREFIX, Marker};
use crate::world::Process;

const PING_TIMEOUT: Duration = Duration::from_millis(100);

/// The servers that hold one marker. Each set includes those whose loss of it the map service cannot know of yet.
#[derive(Debug)]
pub struct MarkerCopies {
    /// The marker's group.
    pub group: GroupIndex,
    /// The members and former members that have synced it, or that have its descriptor.
    pub holder_ids: BTreeSet<ServerId>,
    /// Those of `holder_ids` that have its bytes.
    pub payload_holder_ids: BTreeSet<ServerId>,
    /// The number of fragments in its descriptor, or 0 if no server has one.
    pub width: usize,
    /// The servers that have one of those fragments.
    pub fragment_holder_ids: BTreeSet<ServerId>,
}

/// The copies of all markers that were saved before a request, and the map from which it was answered.
pub struct DiskSurvey {
    /// The map.
    pub map: ClusterMap,
    /// One entry for each marker that the operator has not discarded.
    pub markers: Vec<MarkerCopies>,
}

/// What one server of the map holds.
struct ServerContents {
    node: Arc<Node>,
    marker_ids: BTreeSet<u64>,
    /// A flipped bit, or a replacement of the disks, may not have been noticed yet.
    may_have_unnoticed_damage: bool,
}

impl DiskSurvey {
    /// Runs `request` and searches the disks. Returns no survey if the map has changed meanwhile.
    pub async fn take_with<T>(cluster: &Cluster, request: impl Future<Output = T>) -> (T, Option<Self>) {
        let markers = cluster.markers.lock().clone();
        let map = cluster.fetch_map().await;
        let answer = request.await;
        // The row of an erased disk has been renamed, so it has no node.
        let nodes = Vec::from_iter(map.servers.keys().filter_map(|id| Some((*id, cluster.find_server(&map, *id)?))));
        let processes = join_all(nodes.iter().map(|(id, node)| find_registered_process(cluster, node, *id))).await;
        // No time passes during the inspection, so it cannot miss both a conversion and the fragments that it replaces.
        let contents = BTreeMap::from_iter(nodes.into_iter().zip(processes).map(|((server_id, node), process)| {
            let is_unconfirmed = map.servers[&server_id].down_since.is_none()
                && cluster.has_lost_copies.load(Ordering::Relaxed)
                && process.is_none_or(|process| process.has_crashed());
            let may_have_unnoticed_damage = is_unconfirmed || node.has_corrupt_disk.load(Ordering::Relaxed);
            (server_id, ServerContents { marker_ids: search_markers(&node), node, may_have_unnoticed_damage })
        }));
        let lost_ids = cluster.discarded_server_ids.lock().clone();
        let markers =
            Vec::from_iter(markers.iter().filter_map(|marker| locate_marker(&map, &contents, &lost_ids, marker)));
        (answer, (cluster.fetch_map().await.revision == map.revision).then_some(Self { map, markers }))
    }

    /// Returns those of `server_ids` that the map shows as up and not as hung or cut off, without those in `excluded_names`.
    pub fn list_live_servers(&self, server_ids: &BTreeSet<ServerId>, excluded_names: &[String]) -> Vec<&Server> {
        let servers = server_ids.iter().map(|server_id| &self.map.servers[server_id]);
        servers.filter(|server| server.is_reachable() && !excluded_names.contains(&server.name)).collect()
    }

    /// Returns the groups with a marker that has fewer than `copy_count` copies or descriptors on servers that are up.
    pub fn list_groups_below(&self, copy_count: usize, excluded_names: &[String]) -> BTreeSet<GroupIndex> {
        let count_copies = |marker: &MarkerCopies| self.list_live_servers(&marker.holder_ids, excluded_names).len();
        self.markers.iter().filter(|marker| count_copies(marker) < copy_count).map(|marker| marker.group).collect()
    }

    /// Returns the groups with a marker that the servers that are up cannot return without `excluded_names`.
    pub fn list_unreadable_groups(&self, excluded_names: &[String]) -> BTreeSet<GroupIndex> {
        let count_servers = |server_ids: &_| self.list_live_servers(server_ids, excluded_names).len();
        let markers = self.markers.iter().filter(|marker| marker.compute_redundancy(count_servers) == 0);
        markers.map(|marker| marker.group).collect()
    }
}

impl MarkerCopies {
    /// Returns the number of losses that make the marker unreadable, in the unit in which `count_units` measures a set.
    pub fn compute_redundancy(&self, count_units: impl Fn(&BTreeSet<ServerId>) -> usize) -> usize {
        let missing_count = self.width - count_units(&self.fragment_holder_ids);
        let coded_redundancy = if self.width == 0 { 0 } else { REPLICA_COUNT.saturating_sub(missing_count) };
        count_units(&self.payload_holder_ids).max(coded_redundancy.min(count_units(&self.holder_ids)))
    }
}

/// Returns `None` if the operator has discarded `marker`, after the loss of `lost_ids`.
fn locate_marker(
    map: &ClusterMap,
    contents: &BTreeMap<ServerId, ServerContents>,
    lost_ids: &[ServerId],
    marker: &Marker,
) -> Option<MarkerCopies> {
    let (group, data_id) = (marker.layout.get_group(marker.offset, map.groups.len() as u32), marker.layout.data_id);
    let row = Some(&map.groups[group.to_usize()]).filter(|row| !row.may_have_lost(data_id, Version::ZERO))?;
    let is_verified = |server_id: ServerId| {
        let mut members = row.configuration.iter().flat_map(|active| active.members.iter().zip(active.is_complete));
        let incarnation = map.servers[&server_id].incarnation;
        members.any(|(member, is_complete)| {
            is_complete && (member.server_id, member.incarnation) == (server_id, incarnation)
        })
    };
    let address = ByteAddress { group, data_id, offset: marker.offset };
    let (mut holder_ids, mut payload_holder_ids, mut descriptors) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    let mut unknown_ids = BTreeSet::new();
    for (&server_id, server) in row.iter_holders().filter_map(|(server_id, _)| contents.get_key_value(&server_id)) {
        // A holder's disks have the bytes too.
        let is_replicated = !marker.is_long || matches!(server.node.find_newest_extent(address), Some((_, None)));
        let descriptor = marker.is_long.then(|| server.node.find_descriptor(address)).flatten();
        if is_replicated && server.marker_ids.contains(&marker.id) {
            payload_holder_ids.insert(server_id);
        // A disk that is old by less than a heartbeat is noticed only in the groups in which the server becomes a member.
        } else if server.may_have_unnoticed_damage || (server.node.machine.has_old_disks() && !is_verified(server_id)) {
            unknown_ids.insert(server_id);
        }
        holder_ids.extend(descriptor.is_some().then_some(server_id));
        let is_member =
            row.configuration.iter().flat_map(|active| active.members).any(|member| member.server_id == server_id);
        descriptors.extend(descriptor.map(|descriptor| (descriptor, is_member)));
    }
    let count_lost_holders = |descriptor: &Descriptor| {
        descriptor.receipts.iter().filter(|receipt| lost_ids.contains(&receipt.server_id)).count()
    };
    if payload_holder_ids.is_empty()
        && descriptors.iter().any(|(descriptor, _)| count_lost_holders(descriptor) > PARITY_COUNT)
    {
        return None;
    }
    // A server whose damage is unnoticed is assumed to have what the others have.
    if descriptors.is_empty() || !payload_holder_ids.is_empty() {
        payload_holder_ids.extend(&unknown_ids);
    }
    holder_ids.extend(payload_holder_ids.union(&unknown_ids));
    // A former member can have a descriptor with other holders: a discarded attempt, or one that a rebuild has replaced.
    let fragments = (descriptors.iter()).map(|(descriptor, is_member)| {
        (descriptor.receipts.len(), list_fragment_holders(contents, descriptor), *is_member)
    });
    let (width, fragment_holder_ids, _) = fragments
        .max_by_key(|(_, server_ids, is_member)| {
            let live_ids = server_ids.iter().filter(|server_id| map.servers[server_id].is_reachable());
            (live_ids.count(), server_ids.len(), *is_member)
        })
        .unwrap_or_default();
    Some(MarkerCopies { group, holder_ids, payload_holder_ids, width, fragment_holder_ids })
}

fn list_fragment_holders(contents: &BTreeMap<ServerId, ServerContents>, descriptor: &Descriptor) -> BTreeSet<ServerId> {
    let fragments = descriptor.iter_fragments().filter(|(key, receipt)| {
        contents.get(&receipt.server_id).is_some_and(|ServerContents { node, may_have_unnoticed_damage, .. }| {
            let is_unknown = node.machine.has_old_disks() && !node.has_opened_disks();
            *may_have_unnoticed_damage || is_unknown || node.has_fragment(key)
        })
    });
    fragments.map(|(_, receipt)| receipt.server_id).collect()
}

/// Returns the process of `node`, unless its disks may differ from those that have registered as `server_id`.
async fn find_registered_process(cluster: &Cluster, node: &Node, server_id: ServerId) -> Option<Arc<Process>> {
    let process = node.machine.get_process()?;
    if cluster.has_lost_copies.load(Ordering::Relaxed) {
        let channel = create_endpoint(Role::Server).get_channel(&node.machine.get_address(), 0);
        channel.call(&Ping::new(server_id), PING_TIMEOUT).await.ok()?.ok()?;
    }
    Some(process)
}

/// Returns the IDs of the markers in the synced contents of the disks of `node`.
fn search_markers(node: &Node) -> BTreeSet<u64> {
    let (finder, mut ids) = (Finder::new(&MARKER_PREFIX), BTreeSet::new());
    for disk in node.machine.get_disks() {
        disk.has_durable_content(|content| {
            let suffixes =
                finder.find_iter(content).filter_map(|offset| content[offset + MARKER_PREFIX.len()..].first_chunk());
            ids.extend(suffixes.map(|bytes| u64::from_le_bytes(*bytes)));
            false
        });
    }
    ids
}
