//! Restarts of a whole service with old disks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::Injector;
use crate::node::{Node, NodeKind};

impl Injector {
    /// Cuts a minority of the service `kind` off, and then restarts all members, another minority with older disks.
    pub async fn restart_with_old_members(&self, kind: NodeKind) {
        let world = &self.cluster.world;
        self.cluster.permit_error(libc::EIO);
        let mut nodes = self.cluster.list_nodes(&[kind]);
        nodes.sort_by_cached_key(|_| world.draw_value(0..u64::MAX));
        let minority_count = self.cluster.settings.service_member_count / 2;
        let (old_nodes, other_nodes) = nodes.split_at(minority_count);
        let backups =
            Vec::from_iter(old_nodes.iter().map(|node| (node.machine.get_disks(), node.machine.copy_disks())));
        let age = Duration::from_millis(world.draw_value(1000..8000));
        self.isolate_nodes(&other_nodes[..minority_count], &[kind], sleep(age)).await;

        let holds = Vec::from_iter(nodes.iter().map(Node::hold_restart));
        nodes.iter().for_each(|node| node.machine.lose_power());
        for (node, (original_disks, copies)) in old_nodes.iter().zip(backups) {
            let has_same_disk = Arc::ptr_eq(&node.machine.get_disks()[0], &original_disks[0]);
            if has_same_disk && self.reserve_damage(kind) {
                tracing::info!("rolling {} back by {age:?}", node.machine.name);
                world.record_coverage("fault: old member in a restart of its service");
                node.machine.replace_disks(copies);
            }
        }
        let release_hold = async |(index, hold)| {
            let max_delay_milliseconds = if index < 2 * minority_count { 3000 } else { 25_000 };
            sleep(Duration::from_millis(world.draw_value(0..max_delay_milliseconds))).await;
            drop(hold);
        };
        join_all(holds.into_iter().enumerate().map(release_hold)).await;
    }
}
