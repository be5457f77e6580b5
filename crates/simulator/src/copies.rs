//! Searches the servers' disks for saved data, to check that it has three synced copies at every step of a change.
//!
//! Coded data must have three synced copies of its descriptor, and all of its fragments.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_codec::Geometry;
use epochfs_map::{ClusterMap, Layout};
use epochfs_types::{Descriptor, PARITY_COUNT, REPLICA_COUNT};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::stored_data::ByteAddress;

/// Bytes that only one write has stored, and that no later mutation has replaced.
#[derive(Debug)]
pub struct SavedData {
    /// The file's layout.
    pub layout: Layout,
    /// The offset of `bytes` in the file.
    pub offset: u64,
    /// The bytes.
    pub bytes: [u8; 16],
}

impl SavedData {
    fn get_address(&self, map: &ClusterMap) -> ByteAddress {
        let group = self.layout.get_group(self.offset, map.groups.len() as u32);
        ByteAddress { group, data_id: self.layout.data_id, offset: self.offset }
    }
}

/// Checks the copies of what `draw_saved_data` returns, in groups that are changing. Returns once a disk is damaged.
pub async fn check_copies(cluster: Arc<Cluster>, draw_saved_data: impl Fn() -> Option<SavedData>) {
    loop {
        sleep(Duration::from_millis(cluster.world.draw_value(50..500))).await;
        let map = cluster.fetch_map().await;
        if cluster.has_lost_copies.load(Ordering::Relaxed) {
            return;
        }
        let Some(data) = (0..10).find_map(|_| draw_saved_data()) else { continue };
        let index = data.get_address(&map).group.to_usize();
        let group = &map.groups[index];
        if group.iter_holders().all(|(_, is_complete)| is_complete) && cluster.world.draw_bool(0.9) {
            continue;
        }
        let nodes = group.iter_holders().filter_map(|(server_id, _)| cluster.find_server(&map, server_id));
        let copy_count = nodes.filter(|node| has_synced_copy(&cluster, &map, node, &data)).count();
        // The disks were searched between two requests, so `group` was current if the second one returns it too.
        if cluster.fetch_map().await.groups[index] == *group {
            assert!(copy_count >= REPLICA_COUNT, "too few copies: {data:?} is on {copy_count} servers of {group:?}");
            cluster.world.record_coverage("check: three synced copies found");
        }
    }
}

/// Returns whether `node` has synced the bytes of `data`, or a descriptor whose holder has synced them.
fn has_synced_copy(cluster: &Cluster, map: &ClusterMap, node: &Node, data: &SavedData) -> bool {
    let address = data.get_address(map);
    // A member can also have the bytes in a fragment.
    let is_coded = node.find_newest_extent(address).is_some_and(|(_, descriptor)| descriptor.is_some());
    (!is_coded && node.has_synced_bytes(&data.bytes))
        || find_synced_descriptor(node, address)
            .is_some_and(|descriptor| has_synced_fragment(cluster, map, &descriptor, data))
}

/// Returns the newest synced descriptor of the newest coded write at `address`. A rebuild may have an unsynced one.
fn find_synced_descriptor(node: &Node, address: ByteAddress) -> Option<Arc<Descriptor>> {
    let descriptors = node.list_descriptors(address);
    let newest_key = descriptors.first()?.get_fragment_key(0);
    descriptors
        .into_iter()
        .filter(|descriptor| descriptor.get_fragment_key(0) == newest_key)
        .find(|descriptor| node.has_synced_bytes(&postcard::to_vec(descriptor).expect("a descriptor can be encoded")))
}

/// Returns whether the data fragment of `descriptor` in which `data` starts has those bytes on its holder's disks.
fn has_synced_fragment(cluster: &Cluster, map: &ClusterMap, descriptor: &Descriptor, data: &SavedData) -> bool {
    let (blocks, indexes) =
        descriptor.ranges.locate_blocks(&(data.offset..data.offset + 1)).expect("the descriptor includes the offset");
    let start = indexes.start + (data.offset - blocks.range.start) as usize;
    let geometry = Geometry::from_descriptor(descriptor).expect("a stored descriptor is well formed");
    let (index, offset) = (start / geometry.get_fragment_bytes(), start % geometry.get_fragment_bytes());
    let bytes = &data.bytes[..data.bytes.len().min(geometry.get_fragment_bytes() - offset)];
    cluster.find_server(map, descriptor.receipts[index].server_id).is_some_and(|node| node.has_synced_bytes(bytes))
}

/// Checks that no fragment of what `draw_saved_data` returns is released, except by the tolerated losses of disks.
pub async fn check_fragments(cluster: Arc<Cluster>, draw_saved_data: impl Fn() -> Option<SavedData>) {
    const SAMPLE_COUNT: usize = 30;
    loop {
        sleep(Duration::from_millis(cluster.world.draw_value(50..1000))).await;
        let map = cluster.fetch_map().await;
        if cluster.may_lose_data.load(Ordering::Relaxed) {
            return;
        }
        let mut samples = (0..SAMPLE_COUNT).filter_map(|_| draw_saved_data());
        if let Some(description) = samples.find_map(|data| describe_missing_fragments(&cluster, &map, &data)) {
            assert!(cluster.fetch_map().await.revision != map.revision, "too few fragments: {description}");
        }
    }
}

fn describe_missing_fragments(cluster: &Cluster, map: &ClusterMap, data: &SavedData) -> Option<String> {
    let address = data.get_address(map);
    let server_ids = map.groups[address.group.to_usize()].iter_holders().map(|(server_id, _)| server_id);
    let nodes = server_ids.filter_map(|server_id| cluster.find_server(map, server_id));
    let mut extents = Vec::from_iter(nodes.filter_map(|node| node.find_newest_extent(address)));
    extents.sort_by_key(|(version, _)| Reverse(*version));
    // A conversion replaces the fragments only when it has three copies, of which two may have been lost since.
    let loss_count = if cluster.has_lost_copies.load(Ordering::Relaxed) { PARITY_COUNT } else { 0 };
    let descriptor = extents.get(REPLICA_COUNT - 1 - loss_count)?.1.as_ref()?;
    cluster.world.record_coverage("check: fragments counted");
    let missing_fragments = Vec::from_iter(descriptor.iter_fragments().filter(|(key, receipt)| {
        !cluster.find_server(map, receipt.server_id).is_some_and(|node| node.has_fragment(key))
    }));
    (missing_fragments.len() > loss_count).then(|| format!("{address:?} is saved, and lacks {missing_fragments:?}"))
}
