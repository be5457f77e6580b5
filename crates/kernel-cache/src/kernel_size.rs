//! Tracks the kernel's size of the file, and runs the calls that observe, raise and lower it.

mod fence;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};

use self::fence::Fence;
use crate::outbox::Outbox;
use crate::size_history::SizeHistory;
use crate::{CallId, CallResult, CallerId, KernelCall, ReplyPlan, Stamp, TimerId};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(32);

/// What the waiting requests need of the kernel's size.
#[derive(Clone, Copy, Debug, Default)]
pub struct SizeNeeds {
    /// The size must be at least the file's.
    pub raise: bool,
    /// The size must be at least this, even if the file's is lower.
    pub min_size: u64,
    /// The size must be at most the file's.
    pub lowering: bool,
    /// The kernel must have adopted the last reply.
    pub adoption: bool,
    /// The kernel must also have discarded the pages that the last reply has outdated.
    pub completion: bool,
    /// The kernel must have cleared the range of the last hole punch.
    pub punch_completion: bool,
    /// It must be known whether the kernel still has the size of a fence that has ended.
    pub fence_query: bool,
    /// That size must be lowered.
    pub fence_removal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyKind {
    /// It has the kernel's size, so it is complete once it is adopted.
    Unchanged,
    /// The kernel ignores other replies until it has discarded its pages, so a second stamp shows the completion.
    Truncation,
    /// Another reply that can change the size. Only the inode lock shows its completion.
    Resize,
}

/// A reply that the kernel adopts however late.
#[derive(Debug)]
struct ForcedReply {
    kind: ReplyKind,
    size: u64,
    caller: Option<CallerId>,
    holds_inode_lock: bool,
    stamp: Stamp,
    completion_stamp: Stamp,
    is_adopted: bool,
    /// Whether a call has found it adopted and not complete.
    is_stalled: bool,
}

/// The reply to the running [`KernelCall::Refresh`], with a lower size.
#[derive(Debug)]
struct Lowering {
    size: u64,
    /// The highest end of a write that has returned since, and so can have followed the adoption.
    written_end_offset: u64,
    stamp: Stamp,
    is_adopted: bool,
}

/// The kernel raises its size to `end_offset` when the write call returns.
#[derive(Debug)]
struct UnappliedWrite {
    caller: Option<CallerId>,
    end_offset: u64,
    /// The end of the last request, which is lower than `end_offset` if it belongs to a later call.
    last_end_offset: u64,
    /// Whether another size can have replaced `end_offset`.
    may_be_replaced: bool,
}

/// A hole punch whose range the kernel may not have cleared yet.
#[derive(Debug)]
pub struct UnappliedPunch {
    caller: Option<CallerId>,
    pub range: Range<u64>,
    /// Whether no other mount can have written the range since.
    pub is_leased: bool,
}

/// A call that observes the kernel, and the `version` at its start.
type Probe = Option<(CallId, u64)>;

#[derive(Debug)]
pub struct KernelSize {
    min_size: u64,
    max_size: u64,
    /// The sizes that the kernel can have had since the last [`crate::Event::InodeLocked`].
    pub history: SizeHistory,
    /// Rises at each change that outdates the result of a running probe.
    version: u64,
    write: Option<UnappliedWrite>,
    pub punch: Option<UnappliedPunch>,
    reply: Option<ForcedReply>,
    lowering: Option<Lowering>,
    fence: Option<Fence>,
    raise: Option<(CallId, u64)>,
    query: Probe,
    refresh: Probe,
    barrier: Probe,
    retry_timer: Option<TimerId>,
    retry_delay: Duration,
    /// Whether the kernel has ignored the last lowering.
    pub is_lowering_contended: bool,
}

impl KernelSize {
    pub fn new(size: u64) -> Self {
        Self {
            min_size: size,
            max_size: size,
            history: SizeHistory::new(size),
            version: 0,
            write: None,
            punch: None,
            reply: None,
            lowering: None,
            fence: None,
            raise: None,
            query: None,
            refresh: None,
            barrier: None,
            retry_timer: None,
            retry_delay: FIRST_RETRY_DELAY,
            is_lowering_contended: false,
        }
    }

    pub fn from_idle_sizes(sizes: RangeInclusive<u64>, history: Vec<RangeInclusive<u64>>) -> Self {
        Self { max_size: *sizes.end(), history: SizeHistory::from_ranges(history), ..Self::new(*sizes.start()) }
    }

    /// Returns the sizes that the kernel can have once the unconfirmed callers have run, unless a call is changing them.
    pub fn find_idle_sizes(&self) -> Option<RangeInclusive<u64>> {
        let sizes = self.get_expected_sizes();
        let max_size = if self.is_fenced() { crate::FENCE_SIZE_BYTES } else { 0 }.max(*sizes.end());
        (self.raise.is_none() && self.lowering.is_none() && !self.is_fence_required())
            .then_some(*sizes.start()..=max_size)
    }

    pub fn list_unconfirmed_callers(&self) -> Vec<Option<CallerId>> {
        let callers = [
            self.write.as_ref().map(|write| write.caller),
            self.punch.as_ref().map(|punch| punch.caller),
            self.reply.as_ref().map(|reply| reply.caller),
        ];
        callers.into_iter().flatten().collect()
    }

    pub fn get_min_size(&self) -> u64 {
        self.min_size
    }

    pub fn get_max_size(&self) -> u64 {
        self.max_size
    }

    /// Returns the sizes that the kernel can have once the answered writes have returned.
    pub fn get_expected_sizes(&self) -> RangeInclusive<u64> {
        let write = self.write.as_ref().filter(|write| !write.may_be_replaced);
        // `max_size` omits the end of a delayed write if the file has shrunk since.
        let max_size = self.max_size.max(self.write.as_ref().map_or(0, |write| write.end_offset));
        self.min_size.max(write.map_or(0, |write| write.end_offset))..=max_size
    }

    pub fn find_exact_size(&self) -> Option<u64> {
        (self.min_size == self.max_size && self.raise.is_none() && self.is_adopted() && !self.is_fenced())
            .then_some(self.min_size)
    }

    pub fn is_raising(&self) -> bool {
        self.raise.is_some()
    }

    /// Returns whether only the inode lock can show that the last reply is complete.
    pub fn needs_barrier(&self) -> bool {
        self.punch.is_some() || self.reply.as_ref().is_some_and(|reply| reply.kind == ReplyKind::Resize)
    }

    pub fn has_unconfirmed_reply(&self) -> bool {
        self.reply.is_some() || self.punch.is_some()
    }

    /// Returns whether the kernel has adopted each reply whose size it can adopt.
    pub fn is_adopted(&self) -> bool {
        self.reply.as_ref().is_none_or(|reply| reply.is_adopted)
            && self.lowering.as_ref().is_none_or(|lowering| lowering.is_adopted)
    }

    /// Returns whether no reply can still change the size, or discard pages.
    pub fn is_complete(&self) -> bool {
        self.reply.is_none() && self.lowering.is_none()
    }

    /// Returns the size beyond which the kernel can still discard pages.
    pub fn find_discard_offset(&self) -> Option<u64> {
        let reply_size = self.reply.as_ref().filter(|reply| reply.kind != ReplyKind::Unchanged).map(|reply| reply.size);
        reply_size.into_iter().chain(self.lowering.as_ref().map(|lowering| lowering.size)).min()
    }

    /// Returns whether the discarding of pages is known to be unfinished, so that it may wait for a held read.
    pub fn is_discard_stalled(&self) -> bool {
        self.lowering.is_some() || self.reply.as_ref().is_some_and(|reply| reply.is_stalled)
    }

    /// Records a reply that the kernel may adopt or ignore.
    pub fn record_possible_size(&mut self, size: u64) {
        self.extend_history(size);
        (self.min_size, self.max_size) = (self.min_size.min(size), self.max_size.max(size));
        self.version += 1;
        self.write.iter_mut().for_each(|write| write.may_be_replaced |= size < write.end_offset);
    }

    /// Adds `size` to the history, and the end of a write that can raise it.
    fn extend_history(&mut self, size: u64) {
        self.history.insert(size);
        if let Some(write) = self.write.as_ref().filter(|write| write.last_end_offset > size) {
            self.history.insert(write.last_end_offset);
        }
    }

    /// Records the kernel's `size`. A delayed write beyond `file_size` is ignored until its call has returned.
    fn record_size(&mut self, size: u64, file_size: u64) {
        self.extend_history(size);
        // The write may also have returned, and the next reply with `size` would then replace its end.
        self.write.iter_mut().for_each(|write| write.may_be_replaced |= write.end_offset > file_size.max(size));
        let end_offset = self.write.as_ref().map(|write| write.end_offset).filter(|offset| *offset <= file_size);
        (self.min_size, self.max_size) = (size, size.max(end_offset.unwrap_or(0)));
    }

    fn record_adoption(&mut self, size: u64, file_size: u64) {
        self.write.iter_mut().for_each(|write| write.may_be_replaced |= size < write.end_offset);
        self.record_size(size, file_size);
        self.outdate_fence_size();
    }

    /// Records a request under the inode lock. That of a write can belong to the call of the previous one.
    pub fn record_locked_request(&mut self, writer: Option<Option<CallerId>>, file_size: u64) {
        if self.reply.as_ref().is_some_and(|reply| reply.holds_inode_lock) {
            self.complete_reply(file_size);
        }
        self.punch = None;
        match (writer, &mut self.write) {
            (Some(caller), Some(write)) if !write.may_be_replaced => write.caller = caller,
            _ => self.apply_write(),
        }
    }

    /// Records that `caller` has returned from its earlier calls.
    pub fn record_return(&mut self, caller: CallerId, may_be_writing: bool, file_size: u64) {
        if self.reply.as_ref().is_some_and(|reply| reply.caller == Some(caller)) {
            self.complete_reply(file_size);
        }
        self.punch.take_if(|punch| punch.caller == Some(caller));
        if !may_be_writing && self.write.as_ref().is_some_and(|write| write.caller == Some(caller)) {
            self.apply_write();
        }
    }

    fn apply_write(&mut self) {
        if let Some(UnappliedWrite { end_offset, may_be_replaced, .. }) = self.write.take() {
            self.min_size = self.min_size.max(if may_be_replaced { 0 } else { end_offset });
            self.max_size = self.max_size.max(end_offset);
            if let Some(lowering) = &mut self.lowering {
                lowering.written_end_offset = lowering.written_end_offset.max(end_offset);
            }
            self.version += 1;
        }
    }

    fn complete_reply(&mut self, file_size: u64) {
        if let Some(reply) = self.reply.take().filter(|reply| !reply.is_adopted) {
            self.record_adoption(reply.size, file_size);
        }
    }

    /// Records the reply to a write or an allocation.
    pub fn record_write(&mut self, caller: Option<CallerId>, end_offset: u64, is_delivered: bool) {
        // A write within the size also raises it, if it is lowered before the caller wakes.
        if end_offset > 0 {
            self.max_size = self.max_size.max(end_offset);
            if end_offset > self.min_size {
                self.history.insert(end_offset);
            }
            let write = UnappliedWrite { caller, end_offset, last_end_offset: end_offset, may_be_replaced: false };
            let write = self.write.get_or_insert(write);
            write.last_end_offset = end_offset;
            write.may_be_replaced |= !is_delivered || self.lowering.is_some();
            write.end_offset = write.end_offset.max(end_offset);
        }
    }

    pub fn record_punch(&mut self, caller: Option<CallerId>, range: Range<u64>, is_leased: bool) {
        self.punch = Some(UnappliedPunch { caller, range, is_leased });
        self.version += 1;
    }

    /// Returns the plan of a reply with `size` that the kernel adopts however late.
    pub fn plan_forced_reply(
        &mut self,
        size: u64,
        kind: ReplyKind,
        (caller, holds_inode_lock): (Option<CallerId>, bool),
        outbox: &mut Outbox,
    ) -> ReplyPlan {
        let kind = if self.find_exact_size() == Some(size) { ReplyKind::Unchanged } else { kind };
        let (stamp, completion_stamp) = (outbox.allocate_stamp(), outbox.allocate_stamp());
        self.record_possible_size(size);
        let (is_adopted, is_stalled) = (false, false);
        self.reply =
            Some(ForcedReply { kind, size, caller, holds_inode_lock, stamp, completion_stamp, is_adopted, is_stalled });
        if !is_safeguard_enabled(Safeguard::ReplyStamp) {
            self.complete_reply(size);
        }
        ReplyPlan { size, stamp: Some(stamp), is_discarded: false }
    }

    /// Returns the plan of the reply to the mount's own `statx`.
    pub fn plan_own_reply(&mut self, file_size: u64, may_lower: bool, outbox: &mut Outbox) -> ReplyPlan {
        if let Some(reply) = self.reply.as_ref().filter(|reply| reply.kind == ReplyKind::Truncation) {
            return ReplyPlan { size: reply.size, stamp: Some(reply.completion_stamp), is_discarded: false };
        }
        if !(may_lower
            && self.refresh.is_some()
            && self.is_complete()
            && !self.is_raising()
            && (self.min_size > file_size || self.has_removable_fence()))
        {
            return ReplyPlan { size: self.min_size, stamp: None, is_discarded: true };
        }
        record_coverage("kernel cache: size lowered");
        let stamp = outbox.allocate_stamp();
        self.record_possible_size(file_size);
        self.lowering = Some(Lowering { size: file_size, written_end_offset: 0, stamp, is_adopted: false });
        ReplyPlan { size: file_size, stamp: Some(stamp), is_discarded: false }
    }

    /// Starts the calls that `needs` require, unless they are running.
    pub fn start_calls(&mut self, needs: SizeNeeds, file_size: u64, outbox: &mut Outbox) {
        if needs.fence_query {
            self.query_fence(outbox);
        }
        let needs_removal = needs.fence_removal && self.has_removable_fence();
        let raised_size = needs.min_size.max(if needs.raise { file_size } else { 0 });
        let needs_completion = needs.completion || raised_size > 0 || needs.lowering || needs_removal;
        let needs_adoption = needs.adoption || needs_completion;
        if !needs_adoption && !needs.punch_completion {
            self.retry_delay = FIRST_RETRY_DELAY;
            return;
        }
        if self.retry_timer.is_some() {
            return;
        }
        let version = self.version;
        let mut start_probe = |probe: &mut Probe, call, caller| {
            probe.get_or_insert_with(|| (outbox.start_call(call, caller), version));
        };
        if let Some(punch) = self.punch.as_ref().filter(|_| needs.punch_completion) {
            start_probe(&mut self.barrier, KernelCall::Barrier, punch.caller);
        }
        if let Some(reply) = &self.reply {
            // The stamp never appears if the kernel has replaced the inode of a closed file since.
            if reply.holds_inode_lock && !reply.is_adopted && self.retry_delay == MAX_RETRY_DELAY {
                start_probe(&mut self.barrier, KernelCall::Barrier, reply.caller);
            }
            match reply.kind {
                _ if !reply.is_adopted && needs_adoption => {
                    start_probe(&mut self.query, KernelCall::ReadStamp, reply.caller)
                }
                ReplyKind::Truncation if needs_completion => {
                    start_probe(&mut self.refresh, KernelCall::Refresh, reply.caller);
                }
                ReplyKind::Resize if needs_completion => {
                    start_probe(&mut self.barrier, KernelCall::Barrier, reply.caller)
                }
                _ => {}
            }
        } else if let Some(lowering) = &self.lowering {
            if !lowering.is_adopted && (needs.adoption || needs_removal) {
                start_probe(&mut self.query, KernelCall::ReadStamp, None);
            }
        } else if self.raise.is_some() {
        } else if needs_removal {
            start_probe(&mut self.refresh, KernelCall::Refresh, None);
        } else if self.min_size < raised_size {
            self.max_size = self.max_size.max(raised_size);
            self.history.insert(raised_size);
            self.version += 1;
            self.raise = Some((outbox.start_call(KernelCall::RaiseSize(raised_size), None), raised_size));
        } else if self.fence.is_some() {
        } else if needs.lowering && self.min_size > file_size {
            start_probe(&mut self.refresh, KernelCall::Refresh, None);
        } else if needs.lowering && self.max_size > file_size && self.refresh.is_none() {
            start_probe(&mut self.query, KernelCall::ReadSize, None);
        }
    }

    /// Applies the result of a call, and returns false if the kernel's inode could not be reached.
    pub fn finish_call(&mut self, id: CallId, result: CallResult, file_size: u64, outbox: &mut Outbox) -> bool {
        if let Some((_, size)) = self.raise.take_if(|(raise_id, _)| *raise_id == id) {
            if result == CallResult::Done {
                self.min_size = self.min_size.max(size);
            }
            return result == CallResult::Done;
        }
        if self.finish_fence_query(id, result, file_size) {
            return result != CallResult::Failed;
        }
        let is_refresh = self.refresh.is_some_and(|(refresh_id, _)| refresh_id == id);
        let probes = [&mut self.query, &mut self.refresh, &mut self.barrier];
        let Some((_, version)) = probes.into_iter().find_map(|probe| probe.take_if(|(other_id, _)| *other_id == id))
        else {
            return true;
        };
        let is_current = version == self.version;
        let has_progress = match result {
            CallResult::Size(size) if is_current && self.is_complete() && !self.is_fenced() => {
                self.record_size(size, file_size);
                true
            }
            CallResult::Stamp(Some(stamp)) => self.observe_stamp(stamp, file_size),
            CallResult::CallerReturned if is_current => {
                self.complete_reply(file_size);
                self.punch = None;
                true
            }
            _ => false,
        };
        if is_refresh {
            if let Some(lowering) = self.lowering.take() {
                self.is_lowering_contended = !lowering.is_adopted;
            }
            // Without a stamp, the mount cannot reach the inode, or that belongs to an ended session.
            if !matches!(result, CallResult::Stamp(_)) {
                self.outdate_fence_size();
            }
            self.reply.iter_mut().for_each(|reply| reply.is_stalled |= is_current && reply.is_adopted);
        }
        if !has_progress && self.retry_timer.is_none() {
            self.retry_timer = Some(outbox.start_timer(self.retry_delay));
            self.retry_delay = MAX_RETRY_DELAY.min(self.retry_delay * 2);
        }
        result != CallResult::Failed
    }

    /// Returns whether `stamp` is news.
    fn observe_stamp(&mut self, stamp: Stamp, file_size: u64) -> bool {
        if let Some(lowering) = self.lowering.as_mut().filter(|lowering| lowering.stamp == stamp) {
            if !std::mem::replace(&mut lowering.is_adopted, true) {
                let Lowering { size, written_end_offset, .. } = *lowering;
                self.record_adoption(size, file_size);
                self.max_size = self.max_size.max(written_end_offset);
            }
            return true;
        }
        let Some(reply) = &mut self.reply else { return false };
        if stamp == reply.completion_stamp || (stamp == reply.stamp && reply.kind == ReplyKind::Unchanged) {
            self.complete_reply(file_size);
        } else if stamp == reply.stamp && !reply.is_adopted {
            // A barrier does not return while the kernel waits for a page.
            (reply.is_adopted, reply.is_stalled) = (true, reply.kind == ReplyKind::Resize);
            let size = reply.size;
            self.record_adoption(size, file_size);
        } else {
            return false;
        }
        true
    }

    pub fn handle_timer(&mut self, id: TimerId) {
        self.retry_timer.take_if(|timer_id| *timer_id == id);
        self.handle_fence_timer(id);
    }
}
