//! The faults and membership changes of a simulation. Each one undoes itself, as far as it can be undone.

mod disks;
mod members;
mod network;
mod processes;
mod rollbacks;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use epochfs_protocol::admin::SetMigration;
use epochfs_protocol::coding::SetCoding;
use epochfs_runtime::spawn_owned;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::rollbacks::{DiskBackup, DiskLoss};
use crate::cluster::Cluster;
use crate::node::{Node, NodeKind};
use crate::operator::Operator;

/// A fault, or a change by the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Starts and adds storage servers.
    AddServers,
    /// Drains up to three servers.
    DrainServers,
    /// Returns a draining server to service.
    CancelDrain,
    /// Changes a server's share of the groups.
    ChangeWeight,
    /// Stops backfill for a while.
    PauseMigration,
    /// Turns coding off for a while, and then on.
    ToggleCoding,
    /// Converts all coded data to three copies.
    ConvertCodedData,
    /// Replaces a member of a service online.
    ReplaceMember,
    /// Restarts all members of a service in any order, a minority with old disks.
    OldMembers,
    /// Stops storage servers for a while, if `ok-to-stop` approves.
    ApprovedStop,
    /// Kills a process or cuts its power.
    Crash,
    /// The same, directly before a disk operation or a message, or on a rare path.
    TriggeredCrash,
    /// Cuts the power of all storage servers, or of all servers and services.
    PowerOutage,
    /// Cuts the power of a failure domain, or separates it from all other nodes.
    DomainOutage,
    /// Stops a process for up to 35 s.
    Pause,
    /// Sets a wall clock, and advances a boot clock.
    ClockJump,
    /// Evicts a client as the operator.
    Eviction,
    /// Crashes or pauses a client whose open waits for a recall, or evicts any client at that time.
    InterruptedOpen,
    /// Blocks links in one direction or both.
    Partition,
    /// Delays some packets on all links.
    PacketDelay,
    /// Holds back one direction of a node's connections and then resets them, which duplicates requests.
    BrokenConnections,
    /// Changes a bit of file data between a client and the storage servers.
    CorruptPayloads,
    /// Slows a node's disks.
    SlowDisk,
    /// Makes the disk operations of a storage server hang.
    HungDisk,
    /// Makes reads, writes or syncs fail, or fills the file system.
    DiskErrors,
    /// Writes a file until the pool is full, and deletes it.
    FullPool,
    /// Changes stored bits of a storage server or a member of a service.
    BitFlips,
    /// Restarts a node with empty disks.
    EmptyDisk,
    /// Restarts a node with an earlier copy of its disks, or of one directory.
    OldDisk,
    /// Restarts all storage servers in any order, two of them with old or empty disks or directories.
    RestartWithDiskLosses,
    /// Stops one storage server or all of them cleanly.
    CleanRestart,
    /// Directly after a sync has returned, cuts the power of all storage servers, and erases two of them.
    DoubleLoss,
}

impl Fault {
    /// The changes of the membership.
    pub const CHANGES: [Self; 5] =
        [Self::AddServers, Self::DrainServers, Self::CancelDrain, Self::ChangeWeight, Self::PauseMigration];

    /// Everything but [`Fault::CHANGES`].
    pub const FAILURES: [Self; 27] = [
        Self::ToggleCoding,
        Self::ConvertCodedData,
        Self::ReplaceMember,
        Self::OldMembers,
        Self::ApprovedStop,
        Self::Crash,
        Self::TriggeredCrash,
        Self::PowerOutage,
        Self::DomainOutage,
        Self::Pause,
        Self::ClockJump,
        Self::Eviction,
        Self::InterruptedOpen,
        Self::Partition,
        Self::PacketDelay,
        Self::BrokenConnections,
        Self::CorruptPayloads,
        Self::SlowDisk,
        Self::HungDisk,
        Self::DiskErrors,
        Self::FullPool,
        Self::BitFlips,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::RestartWithDiskLosses,
        Self::CleanRestart,
        Self::DoubleLoss,
    ];
}

/// Injects faults, within the limits of the promises.
pub struct Injector {
    /// The cluster.
    pub cluster: Arc<Cluster>,
    /// Its operator.
    pub operator: Arc<Operator>,
    /// The kinds of the nodes whose disks were erased, rolled back or corrupted, one entry for each time.
    damaged_kinds: Mutex<Vec<NodeKind>>,
    /// The services in which a member was replaced.
    replaced_kinds: Mutex<Vec<NodeKind>>,
    has_filled_pool: AtomicBool,
}

impl Injector {
    /// Creates an injector for `cluster`.
    pub fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self {
            cluster: cluster.clone(),
            operator: Operator::new(cluster),
            damaged_kinds: Mutex::default(),
            replaced_kinds: Mutex::default(),
            has_filled_pool: AtomicBool::new(false),
        })
    }

    /// Starts random ones of `faults` during `duration`, which overlap, and returns when all have ended.
    pub async fn inject_faults(self: &Arc<Self>, faults: &[Fault], duration: Duration) {
        let world = &self.cluster.world;
        let (end_time, max_gap_milliseconds) = (Instant::now() + duration, world.draw_option([500, 1500, 4000]));
        let mut tasks = Vec::new();
        while Instant::now() < end_time {
            sleep(Duration::from_millis(world.draw_value(0..max_gap_milliseconds))).await;
            tasks.extend(world.draw_item(faults).map(|fault| spawn_owned(self.clone().inject_fault(fault))));
        }
        join_all(tasks).await;
    }

    /// Injects `fault` at a random target, and returns when it has ended.
    pub async fn inject_fault(self: Arc<Self>, fault: Fault) {
        let (world, node) = (&self.cluster.world, self.draw_target());
        if matches!(fault, Fault::OldDisk | Fault::BitFlips) && matches!(node.kind, NodeKind::Map | NodeKind::Metadata)
        {
            return self.damage_member(&node, fault).await;
        }
        tracing::info!("injecting {fault:?}");
        match fault {
            Fault::AddServers => self.operator.start_servers(world.draw_value(1..=3)),
            Fault::DrainServers => self.drain_random_servers(world.draw_option([1, 1, 2, 3])).await,
            Fault::CancelDrain => self.operator.cancel_drain().await,
            Fault::ChangeWeight => self.operator.change_weight().await,
            Fault::PauseMigration => self.pause_migration().await,
            Fault::ToggleCoding => self.toggle_coding().await,
            Fault::ConvertCodedData => drop(self.operator.try_request_conversion().await),
            Fault::ReplaceMember => self.replace_member(world.draw_option([NodeKind::Map, NodeKind::Metadata])).await,
            Fault::OldMembers => {
                self.restart_with_old_members(world.draw_option([NodeKind::Map, NodeKind::Metadata])).await
            }
            Fault::ApprovedStop => {
                let outage = self.draw_outage();
                let _holds = self.operator.stop_approved_servers().await;
                sleep(outage).await;
            }
            Fault::Crash => self.crash_node(&node).await,
            Fault::TriggeredCrash => self.trigger_crash(&node).await,
            Fault::PowerOutage => self.cut_power().await,
            Fault::DomainOutage => self.fail_domain().await,
            Fault::Pause => self.pause_node(&node, self.draw_outage()).await,
            Fault::ClockJump => self.jump_clocks(&node),
            Fault::Eviction => self.evict_client().await,
            Fault::InterruptedOpen => self.interrupt_open().await,
            Fault::Partition => self.partition_randomly(&node).await,
            Fault::PacketDelay => self.delay_packets().await,
            Fault::BrokenConnections => self.break_connections().await,
            Fault::CorruptPayloads => self.corrupt_payloads(),
            Fault::SlowDisk => self.slow_disks(&node).await,
            Fault::HungDisk => self.hang_disks().await,
            Fault::DiskErrors => self.fail_disk(&node).await,
            Fault::FullPool => self.fill_pool().await,
            Fault::BitFlips => self.flip_bits(&self.cluster.draw_node(&[NodeKind::Storage])).await,
            Fault::EmptyDisk => self.erase_node(&node).await,
            Fault::OldDisk => self.roll_back_server().await,
            Fault::RestartWithDiskLosses => self.restart_with_disk_losses(self.cluster.draw_servers()).await,
            Fault::CleanRestart => self.restart_cleanly().await,
            Fault::DoubleLoss => self.lose_two_servers().await,
        }
    }

    fn draw_target(&self) -> Arc<Node> {
        use NodeKind::{Client, Map, Metadata, Storage};
        self.cluster.draw_node(&[self.cluster.world.draw_option([Storage, Storage, Storage, Client, Map, Metadata])])
    }

    /// Returns the duration of a fault. The system must cope with it, but a client may be evicted during it.
    fn draw_outage(&self) -> Duration {
        self.cluster.permit_error(libc::EIO);
        let world = &self.cluster.world;
        match world.draw_value(0..20) {
            0 => Duration::from_millis(world.draw_value(10_000..35_000)),
            1..10 => Duration::from_millis(world.draw_value(1000..8000)),
            _ => world.draw_duration(2000),
        }
    }

    /// Drains `count` random servers.
    pub async fn drain_random_servers(&self, count: usize) {
        let select_servers = |mut names: Vec<String>| {
            while names.len() > count {
                names.remove(self.cluster.world.draw_value(0..names.len()));
            }
            names
        };
        self.operator.drain_servers(select_servers).await;
    }

    async fn pause_migration(&self) {
        self.operator.set_migration(&SetMigration { is_paused: Some(true), ..SetMigration::default() }).await;
        sleep(Duration::from_millis(self.cluster.world.draw_value(0..10_000))).await;
        self.operator.set_migration(&SetMigration { is_paused: Some(false), ..SetMigration::default() }).await;
    }

    async fn toggle_coding(&self) {
        self.operator.set_coding(SetCoding { is_enabled: Some(false), ..SetCoding::default() }).await;
        sleep(self.cluster.world.draw_duration(5000)).await;
        self.operator.set_coding(SetCoding { is_enabled: Some(true), ..SetCoding::default() }).await;
    }

    /// Nodes know only the initial members, so one of those must remain.
    async fn replace_member(&self, kind: NodeKind) {
        if self.cluster.settings.service_member_count > 1 && !self.replaced_kinds.lock().contains(&kind) {
            self.replaced_kinds.lock().push(kind);
            self.operator.replace_member(kind).await;
        }
    }
}
