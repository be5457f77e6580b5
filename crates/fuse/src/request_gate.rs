//! Holds new work, so that the mount can reach a state that a [successor](crate::handover) can continue from.
//!
//! Invariant: whatever can answer a request, or change the kernel's copy of an inode, has a [`GatePermit`]. The only
//! exception is a page read, which needs a lease, and the demand for that has one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use tokio::sync::watch;

/// Each mode also holds what the earlier ones do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum GateMode {
    #[default]
    Open,
    HoldingWrites,
    HoldingCalls,
    Frozen,
}

/// Decides in which modes a piece of work waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// The first request of a write call.
    Write,
    /// Any other request that can wait for the successor.
    Call,
    /// A request that finishes earlier work.
    Continuation,
    /// It waits for its lease without a permit, because an invalidation must know its locked pages.
    PageRead,
    /// A notification or a call of the mount to its kernel.
    KernelUpdate,
}

impl WorkClass {
    fn is_held_in(self, mode: GateMode) -> bool {
        mode >= match self {
            Self::Write => GateMode::HoldingWrites,
            Self::Call => GateMode::HoldingCalls,
            Self::Continuation | Self::PageRead | Self::KernelUpdate => GateMode::Frozen,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Setting {
    mode: GateMode,
    /// Work is held only in the round of its arrival, unless the gate is frozen.
    round_index: u64,
}

#[derive(Default)]
pub struct RequestGate {
    /// False while the mode is `Open`.
    is_holding: AtomicBool,
    setting: watch::Sender<Setting>,
    permit_count: AtomicUsize,
    /// Number of requests that were admitted in another mode than `Open`.
    admission_count: AtomicU64,
}

pub struct GatePermit(Arc<RequestGate>);

impl Drop for GatePermit {
    fn drop(&mut self) {
        self.0.permit_count.fetch_sub(1, Ordering::SeqCst);
    }
}

impl RequestGate {
    pub fn is_holding(&self) -> bool {
        self.is_holding.load(Ordering::SeqCst)
    }

    /// Returns a permit unconditionally. The caller must have one, or check the mode afterwards.
    fn create_permit(self: &Arc<Self>) -> GatePermit {
        self.permit_count.fetch_add(1, Ordering::SeqCst);
        GatePermit(self.clone())
    }

    /// Returns a permit if the gate is open.
    pub fn try_enter(self: &Arc<Self>) -> Option<GatePermit> {
        Some(self.create_permit()).filter(|_| !self.is_holding())
    }

    /// Waits until work of `class` may start.
    pub async fn enter(self: &Arc<Self>, class: WorkClass) -> GatePermit {
        if let Some(permit) = self.try_enter() {
            return permit;
        }
        let mut receiver = self.setting.subscribe();
        let arrival_round_index = receiver.borrow().round_index;
        loop {
            let permit = self.create_permit();
            let Setting { mode, round_index } = *receiver.borrow_and_update();
            if !class.is_held_in(mode) || (round_index != arrival_round_index && mode != GateMode::Frozen) {
                let is_request = !matches!(class, WorkClass::PageRead | WorkClass::KernelUpdate);
                self.admission_count.fetch_add(is_request.into(), Ordering::SeqCst);
                return permit;
            }
            drop(permit);
            receiver.changed().await.expect("self is the sender");
        }
    }

    /// Starts a task that sends the reply of the current request.
    pub fn continue_request(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let permit = self.create_permit();
        epochfs_runtime::start_detached_task(async move {
            task.await;
            drop(permit);
        });
    }

    /// Completes while the gate holds calls.
    pub async fn wait_for_hold(&self) {
        let mut receiver = self.setting.subscribe();
        receiver.wait_for(|setting| WorkClass::Call.is_held_in(setting.mode)).await.expect("self is the sender");
    }

    /// Admits the held work, and holds later work according to `mode`.
    pub fn start_round(&self, mode: GateMode) {
        self.setting.send_modify(|setting| *setting = Setting { mode, round_index: setting.round_index + 1 });
        self.is_holding.store(mode != GateMode::Open, Ordering::SeqCst);
    }

    /// Returns the argument of [`Self::try_freeze`], if no work is running.
    pub fn find_idle_mark(&self) -> Option<u64> {
        let admission_count = self.admission_count.load(Ordering::SeqCst);
        (self.permit_count.load(Ordering::SeqCst) == 0).then_some(admission_count)
    }

    /// Holds all work, and returns whether none is running and no request has run since `idle_mark`.
    pub fn try_freeze(&self, idle_mark: u64) -> bool {
        self.setting.send_modify(|setting| setting.mode = GateMode::Frozen);
        self.permit_count.load(Ordering::SeqCst) == 0 && self.admission_count.load(Ordering::SeqCst) == idle_mark
    }

    /// Undoes [`Self::try_freeze`]. The calls stay held.
    pub fn unfreeze(&self) {
        self.setting.send_if_modified(|setting| {
            std::mem::replace(&mut setting.mode, GateMode::HoldingCalls) == GateMode::Frozen
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn held_call_starts_in_the_next_round_unless_that_is_frozen() {
        let gate = Arc::new(RequestGate::default());
        gate.start_round(GateMode::HoldingCalls);
        let mut call = pin!(gate.enter(WorkClass::Call));
        assert!(call.as_mut().now_or_never().is_none());
        gate.start_round(GateMode::HoldingCalls);
        assert!(gate.try_freeze(gate.find_idle_mark().unwrap()));
        assert!(call.as_mut().now_or_never().is_none());
        gate.unfreeze();
        assert!(call.now_or_never().is_some());
    }

    #[tokio::test]
    async fn freeze_fails_beside_running_work_and_after_a_request() {
        let gate = Arc::new(RequestGate::default());
        gate.start_round(GateMode::HoldingCalls);
        let idle_mark = gate.find_idle_mark().unwrap();
        let permit = gate.enter(WorkClass::KernelUpdate).await;
        assert!(!gate.try_freeze(idle_mark));
        drop(permit);
        assert!(gate.try_freeze(idle_mark));
        gate.unfreeze();
        drop(gate.enter(WorkClass::Continuation).await);
        assert!(!gate.try_freeze(idle_mark));
    }
}
