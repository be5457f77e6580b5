//! The size and the tunables of a cluster. Small values make rare paths frequent.

use std::time::Duration;

use epochfs_protocol::admin::SetMigration;
use epochfs_protocol::coding::SetCoding;
use epochfs_storage::CodingIntervals;
use epochfs_store::StoreOptions;
use epochfs_types::{BLOCK_SIZE_BYTES, FeatureVersion};

use crate::node::NodeKind;
use crate::workloads::ActorCounts;
use crate::workloads::markers::LONG_MARKER_BYTES;
use crate::world::World;

/// The capacity of a server in a pool that a simulation can afford to fill.
pub const SMALL_CAPACITY_BYTES: u64 = 8 << 20;
/// A capacity that the workloads do not fill.
pub const LARGE_CAPACITY_BYTES: u64 = 256 << 20;

/// The lowest `storage.memory_limit`.
pub const MIN_MEMORY_LIMIT_BYTES: u64 = 128 << 20;

/// The size and the tunables of a cluster.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each field is the option of the same name")]
pub struct Settings {
    pub service_member_count: usize,
    pub server_count: usize,
    /// This many servers have [`LARGE_CAPACITY_BYTES`] from the start, whatever the others have.
    pub enlarged_server_count: usize,
    pub client_count: usize,
    pub disk_count: usize,
    pub group_count: u32,
    pub stripe_size_bytes: u32,
    pub snapshot_entry_count: u64,
    pub cache_size_bytes: usize,
    pub reserve_bytes: u64,
    pub max_deletion_count: u64,
    pub max_inherited_entry_count: u64,
    pub session_timeout: Duration,
    pub scrub_interval: Duration,
    pub write_buffer_bytes: u64,
    pub read_cache_bytes: u64,
    pub min_coded_write_bytes: u64,
    pub memory_limit_bytes: u64,
    pub buffer_shared_writes: bool,
    /// The number of failure domains. With `None`, each server is one.
    pub domain_count: Option<usize>,
    pub store: StoreOptions,
    pub migration: SetMigration,
    pub coding: SetCoding,
    pub coding_intervals: CodingIntervals,
    pub actor_counts: ActorCounts,
    /// The cluster's feature version, until a scenario finishes the upgrade.
    pub initial_version: FeatureVersion,
}

impl Settings {
    /// Draws the settings of one simulation.
    pub fn draw(world: &World) -> Self {
        let draw_seconds = |options: [u64; 3]| Duration::from_secs(world.draw_option(options));
        let mut settings = Self {
            service_member_count: world.draw_option([1, 1, 3, 3, 3, 5]),
            server_count: world.draw_option([3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 7, 7, 7, 8, 9, 10, 12]),
            enlarged_server_count: 0,
            client_count: world.draw_value(2..=4),
            disk_count: world.draw_option([1, 2, 3]),
            group_count: world.draw_option([1, 2, 4, 7, 16]),
            stripe_size_bytes: BLOCK_SIZE_BYTES as u32 * world.draw_option([1, 1, 2, 4]),
            snapshot_entry_count: world.draw_option([10, 100, 5000]),
            cache_size_bytes: world.draw_option([0, 64 << 10, 512 << 20]),
            reserve_bytes: 64 << 10,
            max_deletion_count: world.draw_option([2, 4 << 20]),
            max_inherited_entry_count: 1 << 18,
            session_timeout: draw_seconds([5, 10, 60]),
            scrub_interval: draw_seconds([20, 600, 604_800]),
            write_buffer_bytes: world.draw_option([1 << 20, 64 << 20]),
            read_cache_bytes: 256 << 20,
            min_coded_write_bytes: world.draw_option([LONG_MARKER_BYTES, LONG_MARKER_BYTES, 20_000]),
            memory_limit_bytes: world.draw_option([MIN_MEMORY_LIMIT_BYTES, 1 << 30]),
            buffer_shared_writes: world.draw_bool(0.15),
            domain_count: world.draw_option([None, None, None, None, None, None, Some(3), Some(4), Some(5)]),
            store: StoreOptions {
                capacity_bytes: Some(if world.draw_bool(0.1) { SMALL_CAPACITY_BYTES } else { LARGE_CAPACITY_BYTES }),
                segment_bytes: Some(world.draw_option([64 << 10, 256 << 10, 1 << 20])),
                journal_bytes: Some(world.draw_option([4 << 10, 32 << 10, 1 << 20])),
                writer_count: world.draw_option([1, 2, 4]),
                compaction_delay: draw_seconds([0, 2, 30]),
                ..StoreOptions::default()
            },
            migration: SetMigration {
                repair_delay: Some(draw_seconds([0, 3, 60])),
                max_bytes_per_second: Some(world.draw_option([None, None, Some(1 << 20)])),
                ..SetMigration::default()
            },
            coding: SetCoding {
                is_enabled: Some(world.draw_bool(0.9)),
                replicate_after: Some(draw_seconds([2, 15, 7200])),
                should_convert: false,
            },
            coding_intervals: CodingIntervals {
                inventory_interval: draw_seconds([2, 10, 40]),
                release_age: draw_seconds([0, 2, 20]),
                request_interval: draw_seconds([0, 1, 10]),
            },
            actor_counts: ActorCounts::draw(world),
            initial_version: FeatureVersion::LATEST,
        };
        if let Some(domain_count @ 4..) = settings.domain_count
            && world.draw_bool(0.4)
        {
            // Unequal domains reduce the width, mostly below its minimum.
            settings.server_count = 2 * domain_count;
        }
        if settings.has_small_pool() {
            // With three large servers, the pool would not be small.
            settings.enlarged_server_count = world.draw_option([0, 0, 1, 2]);
        }
        settings
    }

    /// Makes all writes replicated, until an operator's change turns coding on.
    pub fn disable_coding(&mut self) {
        self.coding.is_enabled = Some(false);
    }

    /// Turns coding on, and makes each server a failure domain, so that the width suffices.
    pub fn enable_coding(&mut self) {
        (self.coding.is_enabled, self.domain_count) = (Some(true), None);
    }

    /// Returns whether the workloads or a fault can fill the pool.
    pub fn has_small_pool(&self) -> bool {
        self.store.capacity_bytes == Some(SMALL_CAPACITY_BYTES)
    }

    /// Returns the bytes of file data that must fit on each server.
    pub fn get_guaranteed_bytes(&self) -> u64 {
        let (Some(capacity_bytes), Some(journal_bytes)) = (self.store.capacity_bytes, self.store.journal_bytes) else {
            unreachable!("`draw` sets both");
        };
        capacity_bytes * 3 / 4 - 2 * journal_bytes
    }

    /// Returns the number of nodes of `kind` with which the cluster starts.
    pub fn get_node_count(&self, kind: NodeKind) -> usize {
        match kind {
            NodeKind::Map | NodeKind::Metadata => self.service_member_count,
            NodeKind::Storage => self.server_count,
            NodeKind::Client => self.client_count,
        }
    }

    /// Returns the addresses with which the service `kind` is created.
    pub fn list_initial_members(&self, kind: NodeKind) -> Vec<String> {
        (0..self.service_member_count).map(|index| crate::world::get_address(&kind.get_name(index))).collect()
    }
}
