//! Partitions, delays and broken connections.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Injector;
use crate::node::{Node, NodeKind};

/// Returns the links from each of `senders` to each of `receivers`.
fn list_links(senders: &[Arc<Node>], receivers: &[Arc<Node>]) -> Vec<(Arc<str>, Arc<str>)> {
    let list_sender_links = |sender: &Arc<Node>| {
        let sender_name = sender.machine.name.clone();
        receivers.iter().map(move |receiver| (sender_name.clone(), receiver.machine.name.clone()))
    };
    senders.iter().flat_map(list_sender_links).collect()
}

impl Injector {
    /// Blocks `links` until `wait` returns.
    pub async fn block_links(&self, links: Vec<(Arc<str>, Arc<str>)>, wait: impl Future<Output = ()>) {
        let world = &self.cluster.world;
        world.record_coverage("fault: partition");
        self.cluster.permit_error(libc::EIO);
        tracing::info!("blocking {links:?}");
        world.network.block_links(&links);
        wait.await;
        tracing::info!("healing {links:?}");
        world.network.heal_links(world, &links);
    }

    /// Holds back what `senders` send to `receivers`, until `wait` returns.
    pub async fn block_messages(&self, senders: &[Arc<Node>], receivers: &[Arc<Node>], wait: impl Future<Output = ()>) {
        self.block_links(list_links(senders, receivers), wait).await;
    }

    /// Separates `nodes` from the other nodes of `kinds`, in both directions, until `wait` returns.
    pub async fn isolate_nodes(&self, nodes: &[Arc<Node>], kinds: &[NodeKind], wait: impl Future<Output = ()>) {
        let mut others = self.cluster.list_nodes(kinds);
        others.retain(|other| !nodes.iter().any(|node| Arc::ptr_eq(node, other)));
        self.block_links([list_links(nodes, &others), list_links(&others, nodes)].concat(), wait).await;
    }

    /// Separates a side that includes `node` from some or all other nodes.
    pub(super) async fn partition_randomly(&self, node: &Arc<Node>) {
        let world = &self.cluster.world;
        let side_probability = world.draw_option([0.0, 0.0, 0.2, 0.5]);
        let is_on_side = |other: &Arc<Node>| Arc::ptr_eq(node, other) || world.draw_bool(side_probability);
        let (side, mut others): (Vec<_>, Vec<_>) =
            self.cluster.list_nodes(&NodeKind::ALL).into_iter().partition(is_on_side);
        match world.draw_value(0..4) {
            0 => others.retain(|_| world.draw_bool(0.4)),
            1 => {
                let kind = world.draw_option(NodeKind::ALL);
                others.retain(|other| other.kind == kind);
            }
            _ => {}
        }
        self.block_links(self.draw_links(&side, &others), sleep(self.draw_outage())).await;
    }

    /// Separates `node` from `others`, in one direction or both, until `wait` returns.
    pub async fn cut_links(&self, node: &Arc<Node>, others: &[Arc<Node>], wait: impl Future<Output = ()>) {
        self.block_links(self.draw_links(std::slice::from_ref(node), others), wait).await;
    }

    /// Returns the links from `side` to `others`, those in the other direction, or both.
    fn draw_links(&self, side: &[Arc<Node>], others: &[Arc<Node>]) -> Vec<(Arc<str>, Arc<str>)> {
        let (outgoing_links, incoming_links) = (list_links(side, others), list_links(others, side));
        match self.cluster.world.draw_value(0..4) {
            0 => outgoing_links,
            1 => incoming_links,
            _ => [outgoing_links, incoming_links].concat(),
        }
    }

    pub(super) async fn delay_packets(&self) {
        let world = &self.cluster.world;
        world.record_coverage("fault: packet delay");
        world.network.set_extra_delay(world.draw_option([100, 1000, 3000]));
        sleep(self.draw_outage()).await;
        world.network.set_extra_delay(0);
    }

    /// TLS protects everything but file data, which is the only large buffer between a client and a storage server.
    pub(super) fn corrupt_payloads(&self) {
        const MIN_PAYLOAD_BYTES: usize = 16 << 10;
        let client = self.cluster.draw_node(&[NodeKind::Client]);
        self.cluster.permit_error(libc::EIO);
        for server in self.cluster.list_nodes(&[NodeKind::Storage]) {
            self.cluster.world.network.corrupt_buffers(&client.machine.name, &server.machine.name, MIN_PAYLOAD_BYTES);
        }
    }

    pub(super) async fn break_connections(&self) {
        let world = &self.cluster.world;
        world.record_coverage("fault: broken connections");
        let node = if world.draw_bool(0.5) { self.cluster.draw_node(&[NodeKind::Client]) } else { self.draw_target() };
        let mut connection_ids = world.network.list_connections(&node.machine.name);
        connection_ids.retain(|_| world.draw_bool(0.7));
        let (affects_requests, stall_duration) = (world.draw_bool(0.5), self.draw_outage());
        connection_ids.iter().for_each(|&id| world.network.stall_connection(id, affects_requests, stall_duration));
        sleep(world.draw_value(Duration::ZERO..=stall_duration.min(Duration::from_secs(2)))).await;
        connection_ids.iter().for_each(|&id| world.network.reset_connection(id));
        sleep(stall_duration).await;
    }
}
