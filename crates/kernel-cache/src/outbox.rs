//! Collects the actions of one event, and numbers the calls, timers and stamps.

use std::time::Duration;

use crate::{Action, CallId, CallerId, KernelCall, STAMP_COUNT, Stamp, TimerId};

#[derive(Debug, Default)]
pub struct Outbox {
    pub actions: Vec<Action>,
    last_id: u64,
}

impl Outbox {
    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn allocate_stamp(&mut self) -> Stamp {
        Stamp(self.allocate_id() % STAMP_COUNT)
    }

    pub fn start_call(&mut self, call: KernelCall, caller: Option<CallerId>) -> CallId {
        let id = CallId(self.allocate_id());
        self.actions.push(Action::StartCall { id, call, caller });
        id
    }

    pub fn start_timer(&mut self, duration: Duration) -> TimerId {
        let id = TimerId(self.allocate_id());
        self.actions.push(Action::StartTimer(id, duration));
        id
    }
}
