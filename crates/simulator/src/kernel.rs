//! A model of what Linux keeps of one FUSE file with `FOPEN_DIRECT_IO`: its pages, its size and its locks.
//!
//! Each client runs the production state machine of `epochfs-kernel-cache` between this model and the client library.
//! Every thread can pause between any two steps, also between a reply and its adoption. `docs/developers/simulator.md`
//! lists the rules.

mod driver;
pub mod history;
mod own_calls;
mod page_cache;
mod size_fence;
mod system_calls;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};

use epochfs_client::Client;
use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::{KernelProperties, ReplyPlan, Stamp};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::driver::Descriptor;
use self::driver::Driver;
use crate::world::World;

/// The unit of all offsets and lengths that the workload uses.
pub const WORD_BYTES: u64 = 8;
pub const PAGE_BYTES: u64 = 4 * WORD_BYTES;

#[derive(Debug, Default)]
struct Page {
    /// `None` until its read has been answered.
    data: Option<Vec<u8>>,
    is_locked: bool,
    /// Whether a load needs no lock. A store needs none if the page is also dirty.
    is_mapped: bool,
    is_dirty: bool,
}

#[derive(Debug, Default)]
struct State {
    pages: BTreeMap<u64, Page>,
    /// The indexes of the pages whose `WRITE` is queued or unanswered.
    written_indexes: BTreeSet<u64>,
    /// The number of those that have been sent.
    sent_write_count: usize,
    /// Whether new writes of pages stay queued (`FUSE_NOWRITE`).
    blocks_page_writes: bool,
    size: u64,
    /// Whether the size of attribute replies is ignored (`FUSE_I_SIZE_UNSTABLE`).
    is_size_unstable: bool,
    /// A reply is ignored if this has risen since its request.
    attribute_version: u64,
    stamp: Option<Stamp>,
    /// The number of page reads whose replies are on their way.
    answered_read_count: usize,
}

impl State {
    fn adopt_reply(&mut self, plan: ReplyPlan) -> u64 {
        self.attribute_version += 1;
        self.stamp = plan.stamp;
        std::mem::replace(&mut self.size, plan.size)
    }

    /// `fuse_write_update_attr`.
    fn raise_size(&mut self, size: u64) {
        self.attribute_version += 1;
        self.size = self.size.max(size);
    }
}

/// The kernel's inode on one client, and the mount behind it.
pub struct Kernel {
    world: Arc<World>,
    properties: KernelProperties,
    /// The share of the steps before which a thread pauses.
    pause_probability: f64,
    /// Whether it clears the pages beyond its former size when a file grows, as Linux 7.3 does.
    clears_growth: bool,
    state: Mutex<State>,
    state_changed: Notify,
    inode_lock: tokio::sync::Mutex<()>,
    /// The descriptors through which dirty pages can be written.
    writable_descriptors: Mutex<Vec<Weak<Descriptor>>>,
    driver: Driver,
}

impl Kernel {
    /// Looks up `inode_id`, whose size is `size`. It must run in the process of `client`.
    pub fn mount_file(world: Arc<World>, client: Client, inode_id: InodeId, size: u64) -> Arc<Self> {
        let properties = KernelProperties { page_size_bytes: PAGE_BYTES, has_late_page_writes: world.draw_bool(0.5) };
        Arc::new_cyclic(|kernel| Self {
            pause_probability: world.draw_option([0.02, 0.1, 0.3]),
            clears_growth: world.draw_bool(0.7),
            world,
            properties,
            state: Mutex::new(State { size, ..State::default() }),
            state_changed: Notify::new(),
            inode_lock: Default::default(),
            writable_descriptors: Mutex::default(),
            driver: Driver::new(kernel.clone(), client, inode_id, properties, size),
        })
    }

    /// Returns the states of the kernel and the mount, for a failure message.
    pub fn describe_state(&self) -> String {
        format!("{:?}, {:?}, {}", self.properties, self.state.lock(), self.driver.describe_state())
    }

    /// Lets other threads run, as a preemption does.
    async fn pause_thread(&self) {
        if self.world.draw_bool(self.pause_probability) {
            let max_milliseconds = self.world.draw_option([2, 5, 20, 300]);
            tokio::time::sleep(self.world.draw_duration(max_milliseconds)).await;
        } else if self.world.draw_bool(0.5) {
            tokio::task::yield_now().await;
        }
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        self.state_changed.notify_waiters();
        update(&mut self.state.lock())
    }

    /// Repeats `attempt` after each change of the state, until it has a result.
    async fn wait_for<T>(&self, mut attempt: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let change = self.state_changed.notified();
            let result = attempt(&mut self.state.lock());
            match result {
                Some(value) => break self.update_state(|_| value),
                None => change.await,
            }
        }
    }

    async fn wait_until(&self, is_met: impl Fn(&State) -> bool) {
        self.wait_for(|state| is_met(state).then_some(())).await;
    }
}

/// Returns the indexes of the pages that overlap `range`.
fn get_page_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)
}
