//! Crashes, pauses, clock jumps and evictions.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::EvictClient;
use tokio::time::{sleep, timeout};

use super::Injector;
use crate::cluster::ATTEMPT_TIMEOUT;
use crate::node::{Node, NodeKind};
use crate::world::{CrashKind, CrashTrigger};

impl Injector {
    fn draw_crash_kind(&self) -> CrashKind {
        self.cluster.world.draw_option([CrashKind::Kill, CrashKind::PowerLoss])
    }

    pub(super) async fn crash_node(&self, node: &Arc<Node>) {
        let Some(process) = node.machine.get_process() else { return };
        self.cluster.world.record_coverage("fault: crash");
        let _hold = node.hold_restart();
        process.crash(self.draw_crash_kind());
        sleep(self.draw_outage()).await;
    }

    /// Crashes `node` at one of its next disk operations, messages or rare paths.
    pub async fn trigger_crash(&self, node: &Arc<Node>) {
        let Some(process) = node.machine.get_process() else { return };
        let world = &self.cluster.world;
        let (trigger, max_skipped_count) = world.draw_option([
            (CrashTrigger::DiskOperation, 60),
            (CrashTrigger::Message, 100),
            (CrashTrigger::RarePath, 4),
        ]);
        let outage = self.draw_outage();
        process.plan_crash(trigger, world.draw_value(0..max_skipped_count), self.draw_crash_kind());
        if timeout(Duration::from_secs(5), process.wait_crashed()).await.is_ok() {
            let _hold = node.hold_restart();
            sleep(outage).await;
        }
        process.cancel_planned_crash();
    }

    pub(super) async fn cut_power(&self) {
        let world = &self.cluster.world;
        let nodes = self.cluster.list_nodes(match world.draw_bool(0.7) {
            true => &[NodeKind::Storage],
            false => &[NodeKind::Storage, NodeKind::Map, NodeKind::Metadata],
        });
        world.record_coverage("fault: power outage");
        self.power_off_nodes(&nodes, self.draw_outage() / 4).await;
    }

    /// Cuts the power of `nodes` for `duration`.
    pub async fn power_off_nodes(&self, nodes: &[Arc<Node>], duration: Duration) {
        let _holds: Vec<_> = nodes.iter().map(Node::hold_restart).collect();
        nodes.iter().for_each(|node| node.machine.lose_power());
        sleep(duration).await;
    }

    pub(super) async fn fail_domain(&self) {
        let (nodes, outage) = (self.cluster.draw_domains::<1>(), self.draw_outage());
        self.cluster.world.record_coverage("fault: domain outage");
        match self.cluster.world.draw_bool(0.5) {
            true => self.power_off_nodes(&nodes, outage).await,
            false => self.isolate_nodes(&nodes, &NodeKind::ALL, sleep(outage)).await,
        }
    }

    /// Stops the process of `node` for `duration`.
    pub async fn pause_node(&self, node: &Node, duration: Duration) {
        let Some(process) = node.machine.get_process() else { return };
        tracing::info!("pausing {} for {duration:?}", node.machine.name);
        self.cluster.world.record_coverage("fault: pause");
        process.pause();
        sleep(duration).await;
        process.resume();
    }

    pub(super) fn jump_clocks(&self, node: &Node) {
        self.cluster.world.record_coverage("fault: clock jump");
        node.machine.jump_clocks(self.cluster.world.draw_duration(100_000));
    }

    pub(super) async fn interrupt_open(&self) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let Ok(Ok(node)) = timeout(Duration::from_secs(5), cluster.opening_clients.subscribe().recv()).await else {
            return;
        };
        sleep(world.draw_duration(50)).await;
        world.record_coverage("fault: interrupted open");
        match world.draw_value(0..5) {
            0 => self.evict_client().await,
            1 => self.pause_node(&node, self.draw_outage()).await,
            _ => self.crash_node(&node).await,
        }
    }

    pub(super) async fn evict_client(&self) {
        let service = &self.cluster.metadata_service;
        if let Some(client) = self.cluster.world.draw_item(&self.cluster.list_sessions().await) {
            tracing::info!("evicting {client:?}");
            self.cluster.world.record_coverage("fault: eviction");
            self.cluster.permit_error(libc::EIO);
            // The session may have ended since it was listed.
            let _ = service.call_leader(&EvictClient { session_id: client.session_id }, ATTEMPT_TIMEOUT).await;
        }
    }
}
