//! Finds out from the disks which servers hold each marker, at the time of an answer of the map service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_map::{ClusterMap, Server};
use epochfs_protocol::Role;
use epochfs_protocol::peer::Ping;
use epochfs_types::{GroupIndex, ServerId, Version};
use futures::future::join_all;
use memchr::memmem::Finder;

use crate::cluster::{Cluster, create_endpoint};
use crate::node::Node;
use crate::workloads::markers::MARKER_PREFIX;

const PING_TIMEOUT: Duration = Duration::from_millis(100);

/// The servers that hold one marker.
#[derive(Debug)]
pub struct MarkerCopies {
    /// The marker's group.
    pub group: GroupIndex,
    /// The members and former members that have synced it, or whose loss of it the map service cannot know of yet.
    pub holder_ids: BTreeSet<ServerId>,
}

/// The copies of all markers that were saved before a request, and the map from which it was answered.
pub struct DiskSurvey {
    /// The map.
    pub map: ClusterMap,
    /// One entry for each marker that the operator has not discarded.
    pub markers: Vec<MarkerCopies>,
}

/// What one server of the map holds.
#[derive(Default)]
struct ServerContents {
    marker_ids: BTreeSet<u64>,
    /// A flipped bit, or a replacement of the disks, may not have been noticed yet.
    may_have_unnoticed_damage: bool,
    /// A disk that is old by less than a heartbeat is noticed only in the groups in which the server becomes a member.
    has_old_disks: bool,
}

impl DiskSurvey {
    /// Runs `request` and searches the disks. Returns no survey if the map has changed meanwhile.
    pub async fn take_with<T>(cluster: &Cluster, request: impl Future<Output = T>) -> (T, Option<Self>) {
        let markers = cluster.markers.lock().clone();
        let map = cluster.fetch_map().await;
        let answer = request.await;
        let contents = join_all(map.servers.iter().map(|(id, server)| inspect_server(cluster, *id, server))).await;
        if cluster.fetch_map().await.revision != map.revision {
            return (answer, None);
        }
        let contents = BTreeMap::from_iter(map.servers.keys().copied().zip(contents));
        let copies = markers.into_iter().filter_map(|marker| {
            let group = marker.layout.get_group(marker.offset, map.groups.len() as u32);
            let row = &map.groups[group.to_usize()];
            let is_verified = |server_id: ServerId| {
                let mut members =
                    row.configuration.iter().flat_map(|active| active.members.iter().zip(active.is_complete));
                let incarnation = map.servers[&server_id].incarnation;
                members.any(|(member, is_complete)| {
                    is_complete && (member.server_id, member.incarnation) == (server_id, incarnation)
                })
            };
            let holder_ids = row.iter_holders().map(|(server_id, _)| server_id).filter(|server_id| {
                let contents = &contents[server_id];
                contents.marker_ids.contains(&marker.id)
                    || contents.may_have_unnoticed_damage
                    || (contents.has_old_disks && !is_verified(*server_id))
            });
            let is_discarded = row.may_have_lost(marker.layout.data_id, Version::ZERO);
            (!is_discarded).then(|| MarkerCopies { group, holder_ids: holder_ids.collect() })
        });
        (answer, Some(Self { markers: copies.collect(), map }))
    }

    /// Returns the holders of `marker` that the map shows as up, without those in `excluded_names`.
    pub fn list_live_holders(&self, marker: &MarkerCopies, excluded_names: &[String]) -> Vec<&Server> {
        let servers = marker.holder_ids.iter().map(|server_id| &self.map.servers[server_id]);
        servers.filter(|server| server.down_since.is_none() && !excluded_names.contains(&server.name)).collect()
    }

    /// Returns the groups with a marker that has fewer than `copy_count` copies on servers that are up.
    pub fn list_groups_below(&self, copy_count: usize, excluded_names: &[String]) -> BTreeSet<GroupIndex> {
        let markers =
            self.markers.iter().filter(|marker| self.list_live_holders(marker, excluded_names).len() < copy_count);
        markers.map(|marker| marker.group).collect()
    }
}

async fn inspect_server(cluster: &Cluster, server_id: ServerId, server: &Server) -> ServerContents {
    // The row of an erased disk has been renamed.
    let Some(node) = cluster.find_node(&server.name) else { return ServerContents::default() };
    let is_unconfirmed = server.down_since.is_none()
        && cluster.has_lost_copies.load(Ordering::Relaxed)
        && !has_registered_disks(&node, server_id).await;
    ServerContents {
        marker_ids: search_markers(&node),
        may_have_unnoticed_damage: is_unconfirmed || node.has_corrupt_disk.load(Ordering::Relaxed),
        has_old_disks: node.machine.has_old_disks(),
    }
}

/// Returns whether a process that has registered as `server_id` runs on the current disks of `node`.
async fn has_registered_disks(node: &Node, server_id: ServerId) -> bool {
    let Some(process) = node.machine.get_process() else { return false };
    let channel = create_endpoint(Role::Server).get_channel(&node.machine.get_address(), 0);
    matches!(channel.call(&Ping { server_id }, PING_TIMEOUT).await, Ok(Ok(()))) && !process.has_crashed()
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
