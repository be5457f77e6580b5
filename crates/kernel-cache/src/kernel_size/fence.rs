//! The size that the page guard gives the kernel while the session can end. See `journal/design/size-fence.md`.
//!
//! The bounds of [`KernelSize`] omit that size. They describe the one that the kernel has without the fence.

use std::time::Duration;

use epochfs_instrumentation::record_coverage;

use super::{KernelSize, ReplyKind};
use crate::outbox::Outbox;
use crate::{CallId, CallResult, FENCE_SIZE_BYTES, KernelCall, TimerId};

/// Time after which a request that the lowering may be waiting for stops waiting for that lowering.
const LOWERING_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The guard can raise the size at any time, and nothing may lower it.
    Required,
    /// The guard has finished. The call, if any, reads the size.
    Unknown(Option<CallId>),
    /// The guard has finished, and the kernel has the size of the fence.
    Raised,
}

#[derive(Debug)]
pub(super) struct Fence {
    stage: Stage,
    timer: Option<TimerId>,
    is_overdue: bool,
}

impl KernelSize {
    /// Returns whether the kernel can have the size of the fence.
    pub fn is_fenced(&self) -> bool {
        self.fence.is_some()
    }

    pub fn is_fence_required(&self) -> bool {
        self.get_fence_stage() == Some(Stage::Required)
    }

    pub fn is_fence_overdue(&self) -> bool {
        self.fence.as_ref().is_some_and(|fence| fence.is_overdue)
    }

    pub(super) fn has_removable_fence(&self) -> bool {
        self.get_fence_stage() == Some(Stage::Raised)
    }

    fn get_fence_stage(&self) -> Option<Stage> {
        self.fence.as_ref().map(|fence| fence.stage)
    }

    pub fn start_fence(&mut self) {
        self.fence = Some(Fence { stage: Stage::Required, timer: None, is_overdue: false });
        self.version += 1;
        // An adoption that follows the guard's notification lowers the size, and so discards pages.
        if let Some(reply) = &mut self.reply
            && reply.kind == ReplyKind::Unchanged
            && reply.holds_inode_lock
        {
            reply.kind = ReplyKind::Resize;
        }
    }

    pub fn end_fence(&mut self) {
        if let Some(fence) = self.fence.as_mut().filter(|fence| fence.stage == Stage::Required) {
            fence.stage = Stage::Unknown(None);
        }
    }

    /// Records an adoption, which can have preceded or followed the guard's notification.
    pub(super) fn outdate_fence_size(&mut self) {
        if let Some(fence) = self.fence.as_mut().filter(|fence| fence.stage != Stage::Required) {
            fence.stage = Stage::Unknown(None);
        }
    }

    /// Starts the call that reads the size, unless the fence is required or the size is known.
    pub(super) fn query_fence(&mut self, outbox: &mut Outbox) {
        if let Some(fence) = self.fence.as_mut().filter(|fence| fence.stage == Stage::Unknown(None)) {
            fence.stage = Stage::Unknown(Some(outbox.start_call(KernelCall::ReadSize, None)));
            fence.timer.get_or_insert_with(|| outbox.start_timer(LOWERING_TIMEOUT));
        }
    }

    /// Returns false if `id` is another call.
    pub(super) fn finish_fence_query(&mut self, id: CallId, result: CallResult, file_size: u64) -> bool {
        let Some(fence) = self.fence.as_mut().filter(|fence| fence.stage == Stage::Unknown(Some(id))) else {
            return false;
        };
        match result {
            CallResult::Size(FENCE_SIZE_BYTES) if file_size != FENCE_SIZE_BYTES => {
                record_coverage("kernel cache: size fence found");
                fence.stage = Stage::Raised;
            }
            CallResult::Failed => self.abandon_fence(),
            _ => self.fence = None,
        }
        true
    }

    /// Makes a fence that the mount cannot reach an ordinary size that is too high.
    fn abandon_fence(&mut self) {
        if self.fence.take_if(|fence| fence.stage != Stage::Required).is_some() {
            self.record_possible_size(FENCE_SIZE_BYTES);
        }
    }

    pub(super) fn handle_fence_timer(&mut self, id: TimerId) {
        self.fence.iter_mut().for_each(|fence| fence.is_overdue |= fence.timer == Some(id));
    }
}
