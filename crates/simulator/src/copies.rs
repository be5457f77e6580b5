//! Searches the servers' disks for saved data, to check that it has three synced copies at every step of a change.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_map::{ClusterMap, Layout};
use epochfs_types::{REPLICA_COUNT, ServerId};
use memchr::memmem::Finder;
use tokio::time::sleep;

use crate::cluster::Cluster;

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

/// Checks the copies of what `draw_saved_data` returns, in groups that are changing. Returns once a disk is damaged.
pub async fn check_copies(cluster: Arc<Cluster>, draw_saved_data: impl Fn() -> Option<SavedData>) {
    loop {
        sleep(Duration::from_millis(cluster.world.draw_value(50..500))).await;
        let map = cluster.fetch_map().await;
        if cluster.has_lost_copies.load(Ordering::Relaxed) {
            return;
        }
        let Some(data) = (0..10).find_map(|_| draw_saved_data()) else { continue };
        let index = data.layout.get_group(data.offset, map.groups.len() as u32).to_usize();
        let group = &map.groups[index];
        if group.iter_holders().all(|(_, is_complete)| is_complete) && cluster.world.draw_bool(0.9) {
            continue;
        }
        let holder_ids = group.iter_holders().map(|(server_id, _)| server_id);
        let copy_count = holder_ids.filter(|&server_id| has_synced_copy(&cluster, &map, server_id, &data)).count();
        // The disks were searched between two requests, so `group` was current if the second one returns it too.
        if cluster.fetch_map().await.groups[index] == *group {
            assert!(copy_count >= REPLICA_COUNT, "too few copies: {data:?} is on {copy_count} servers of {group:?}");
            cluster.world.record_coverage("check: three synced copies found");
        }
    }
}

fn has_synced_copy(cluster: &Cluster, map: &ClusterMap, server_id: ServerId, data: &SavedData) -> bool {
    let finder = Finder::new(&data.bytes);
    let disks = cluster.find_node(&map.servers[&server_id].name).map(|node| node.machine.get_disks());
    disks.iter().flatten().any(|disk| disk.has_durable_content(|content| finder.find(content).is_some()))
}
