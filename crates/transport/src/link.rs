//! A server's network link: its schedulers, and each connection's handle to them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochfs_protocol::Role;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link_scheduler::{FlowId, LinkScheduler};

/// A link counts as saturated for this time after the last evidence.
const SATURATION_MEMORY: Duration = Duration::from_secs(2);
const CLASS_COUNT: usize = 3;

/// Each class has its own queue and window. Clients' writes wait for servers' records, so those must not wait for them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TrafficClass {
    Client,
    HighPriority,
    Server,
}

impl TrafficClass {
    pub fn new(role: Role, is_high_priority: bool) -> Self {
        match role {
            Role::Server => Self::Server,
            _ if is_high_priority => Self::HighPriority,
            _ => Self::Client,
        }
    }
}

/// The schedulers of one direction, indexed by [`TrafficClass`].
pub(crate) struct Direction {
    schedulers: [Mutex<LinkScheduler>; CLASS_COUNT],
    last_flow_id: AtomicU64,
}

impl Default for Direction {
    fn default() -> Self {
        let schedulers = std::array::from_fn(|_| Mutex::new(LinkScheduler::new(Instant::now())));
        Self { schedulers, last_flow_id: AtomicU64::new(0) }
    }
}

impl Direction {
    pub fn create_flow(&self) -> FlowHandle<'_> {
        FlowHandle { direction: self, class: None, flow_id: self.last_flow_id.fetch_add(1, Relaxed) }
    }
}

#[derive(Default)]
pub(crate) struct Link {
    pub input: Direction,
    pub output: Direction,
}

impl Link {
    /// Returns whether payloads wait for the link. Its other packets are then late or lost, although nothing has failed.
    pub fn is_saturated(&self) -> bool {
        let mut schedulers = self.input.schedulers.iter().chain(&self.output.schedulers);
        schedulers.any(|scheduler| {
            scheduler.lock().get_saturation_time().is_some_and(|time| time.elapsed() < SATURATION_MEMORY)
        })
    }
}

/// One direction of one connection. Dropping it releases its grants.
pub(crate) struct FlowHandle<'a> {
    direction: &'a Direction,
    /// `None` until the first payload.
    class: Option<TrafficClass>,
    flow_id: FlowId,
}

impl FlowHandle<'_> {
    /// Moves the flow to `class`. It loses what it has in another one.
    pub fn select_class(&mut self, class: TrafficClass) {
        if self.class != Some(class) {
            self.release_grants();
            self.class = Some(class);
        }
    }

    /// Returns the result of `operation`, or the default if the flow has no class.
    pub fn access_scheduler<T: Default>(&self, operation: impl FnOnce(&mut LinkScheduler, FlowId, Instant) -> T) -> T {
        self.class.map_or_else(T::default, |class| {
            let scheduler = &mut self.direction.schedulers[class as usize].lock();
            operation(scheduler, self.flow_id, Instant::now())
        })
    }

    fn release_grants(&self) {
        self.access_scheduler(|scheduler, flow_id, now| scheduler.reset_flow(flow_id, false, now));
    }
}

impl Drop for FlowHandle<'_> {
    fn drop(&mut self) {
        self.release_grants();
    }
}
