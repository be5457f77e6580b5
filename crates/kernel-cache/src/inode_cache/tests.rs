//! Directed sequences of events. The simulator explores the others with a model of the kernel.

use std::ops::Range;

use crate::*;

const PAGE: u64 = 4096;
const CALLER: CallerId = CallerId(7);

struct Driver {
    cache: InodeCache,
    last_id: u64,
    actions: Vec<Action>,
}

impl Driver {
    /// Returns an inode of `size` with one descriptor.
    fn open_file(size: u64, is_writable: bool, has_late_page_writes: bool) -> Self {
        let cache = InodeCache::new(KernelProperties { page_size_bytes: PAGE, has_late_page_writes }, size);
        let mut driver = Self { cache, last_id: 0, actions: Vec::new() };
        let id = driver.send_request(Request::Open { is_writable });
        assert_eq!(driver.take_permit(id), Some(Permit::Proceed));
        driver
    }

    /// Returns a writable inode whose pages are all cached.
    fn cache_file(size: u64, has_late_page_writes: bool) -> Self {
        let mut driver = Self::open_file(size, true, has_late_page_writes);
        let id = driver.send_request(Request::PageRead(0..size));
        assert!(driver.take_action(Action::DemandLease(PageLease::Exclusive)));
        driver.send_event(Event::LeaseGranted);
        assert_eq!(driver.take_permit(id), Some(Permit::ReadPages { size_limit: size }));
        driver.send_event(Event::Finished(id));
        driver.expire_timers();
        driver
    }

    fn send_event(&mut self, event: Event) {
        self.actions.extend(self.cache.handle_event(event));
    }

    fn send_request(&mut self, request: Request) -> RequestId {
        self.send_request_of(None, request)
    }

    fn send_request_of(&mut self, caller: Option<CallerId>, request: Request) -> RequestId {
        self.last_id += 1;
        let id = RequestId(self.last_id);
        self.send_event(Event::Requested { id, request, caller });
        id
    }

    fn take_action(&mut self, expected_action: Action) -> bool {
        self.actions.extract_if(.., |action| *action == expected_action).count() > 0
    }

    fn take_matching<T>(&mut self, select: impl Fn(&Action) -> Option<T>) -> Vec<T> {
        let values = self.actions.iter().filter_map(&select).collect();
        self.actions.retain(|action| select(action).is_none());
        values
    }

    fn take_permit(&mut self, expected_id: RequestId) -> Option<Permit> {
        let select = |action: &Action| match action {
            Action::Admit(id, permit) if *id == expected_id => Some(*permit),
            _ => None,
        };
        self.take_matching(select).pop()
    }

    fn take_plan(&mut self, id: RequestId) -> ReplyPlan {
        match self.take_permit(id) {
            Some(Permit::Reply(plan)) => plan,
            permit => panic!("expected a reply, got {permit:?}"),
        }
    }

    #[track_caller]
    fn take_calls<const N: usize>(&mut self, expected_calls: [KernelCall; N]) -> [CallId; N] {
        let select = |action: &Action| match action {
            Action::StartCall { id, call, .. } => Some((*id, call.clone())),
            _ => None,
        };
        let (ids, calls): (Vec<_>, Vec<_>) = self.take_matching(select).into_iter().unzip();
        assert_eq!(calls, expected_calls);
        ids.try_into().unwrap()
    }

    #[track_caller]
    fn finish_call(&mut self, expected_call: KernelCall, result: CallResult) {
        let [id] = self.take_calls([expected_call]);
        self.send_event(Event::CallFinished(id, result));
    }

    fn expire_timers(&mut self) {
        for id in self.take_matching(|action| if let Action::StartTimer(id, _) = action { Some(*id) } else { None }) {
            self.send_event(Event::TimerExpired(id));
        }
    }

    fn write_range(&mut self, range: Range<u64>) {
        let id = self.send_request_of(Some(CALLER), Request::Change(ChangeKind::Write, range.clone()));
        assert_eq!(self.take_permit(id), Some(Permit::Proceed));
        self.send_event(Event::SizeLearned(self.cache.file_size.max(range.end)));
        self.send_event(Event::ChangeApplied { id, end_offset: range.end, is_delivered: true });
    }

    fn truncate_file(&mut self, size: u64) -> ReplyPlan {
        let id = self.send_request_of(Some(CALLER), Request::Truncation);
        assert_eq!(self.take_permit(id), Some(Permit::Proceed));
        self.send_event(Event::SizeLearned(size));
        self.send_event(Event::TruncationApplied(id));
        self.take_plan(id)
    }
}

#[test]
fn writes_truncations_and_queries_of_one_thread_need_no_lease_and_no_kernel_call() {
    let mut driver = Driver::open_file(0, true, true);
    driver.write_range(0..100);
    driver.write_range(100..5000);
    let id = driver.send_request_of(Some(CALLER), Request::Attributes { size: 5000, is_seek: false });
    assert_eq!(driver.take_plan(id), ReplyPlan { size: 5000, stamp: None, is_discarded: false });
    assert_eq!(driver.truncate_file(10).size, 10);
    let id = driver.send_request_of(Some(CALLER), Request::Attributes { size: 10, is_seek: false });
    assert!(!driver.take_plan(id).is_discarded);
    assert_eq!(driver.actions, []);
}

#[test]
fn page_read_waits_for_the_lease_and_for_the_size_of_the_grant() {
    let mut driver = Driver::open_file(100, false, false);
    let id = driver.send_request(Request::PageRead(0..PAGE));
    assert_eq!(std::mem::take(&mut driver.actions), [Action::DemandLease(PageLease::Read)]);
    driver.send_event(Event::SizeLearned(200));
    driver.send_event(Event::LeaseGranted);
    assert_eq!(driver.take_permit(id), None);
    driver.finish_call(KernelCall::RaiseSize(200), CallResult::Done);
    assert_eq!(driver.take_permit(id), Some(Permit::ReadPages { size_limit: 200 }));
}

#[test]
fn recall_drops_the_pages_around_a_read_that_arrives_meanwhile() {
    let mut driver = Driver::cache_file(8 * PAGE, false);
    driver.send_event(Event::LeaseRecalled);
    let [abandoned_id] = driver.take_calls([KernelCall::Invalidate(0..8 * PAGE)]);
    let read_id = driver.send_request(Request::PageRead(2 * PAGE..4 * PAGE));
    let ids = driver.take_calls([KernelCall::Invalidate(0..2 * PAGE), KernelCall::Invalidate(4 * PAGE..8 * PAGE)]);
    for id in [abandoned_id, ids[0]] {
        driver.send_event(Event::CallFinished(id, CallResult::Done));
    }
    assert_eq!(driver.actions, []);
    driver.send_event(Event::CallFinished(ids[1], CallResult::Done));
    assert_eq!(driver.actions, [Action::ReleaseLease, Action::DemandLease(PageLease::Exclusive)]);
    assert_eq!(driver.take_permit(read_id), None);
}

#[test]
fn recall_on_a_kernel_with_late_page_writes_repeats_a_null_read_until_one_returns() {
    let mut driver = Driver::cache_file(PAGE, true);
    driver.send_event(Event::LeaseRecalled);
    driver.finish_call(KernelCall::Invalidate(0..PAGE), CallResult::Done);
    driver.take_calls([KernelCall::NullRead(0..PAGE)]);
    driver.expire_timers();
    assert_eq!(driver.cache.get_lease(), Some(PageLease::Exclusive));
    driver.finish_call(KernelCall::NullRead(0..PAGE), CallResult::Done);
    assert!(driver.take_action(Action::ReleaseLease));
}

#[test]
fn recall_that_arrives_with_the_grant_waits_for_the_held_read_and_its_turn() {
    let mut driver = Driver::open_file(PAGE, true, false);
    let id = driver.send_request(Request::PageRead(0..PAGE));
    driver.send_event(Event::LeaseGranted);
    driver.send_event(Event::LeaseRecalled);
    driver.send_event(Event::Finished(id));
    driver.take_calls([]);
    driver.expire_timers();
    driver.take_calls([KernelCall::Invalidate(0..PAGE)]);
}

#[test]
fn truncation_interrupts_a_recall_which_then_waits_for_its_second_stamp() {
    let mut driver = Driver::cache_file(2 * PAGE, false);
    driver.send_event(Event::LeaseRecalled);
    driver.take_calls([KernelCall::Invalidate(0..2 * PAGE)]);
    let notice_id = driver.send_request(Request::TruncationNotice);
    let plan = driver.truncate_file(100);
    driver.finish_call(KernelCall::ReadStamp, CallResult::Stamp(plan.stamp));
    let [refresh_id] = driver.take_calls([KernelCall::Refresh]);
    let query_id = driver.send_request(Request::OwnAttributes);
    let own_plan = driver.take_plan(query_id);
    assert!(own_plan.size == 100 && own_plan.stamp != plan.stamp);
    driver.send_event(Event::CallFinished(refresh_id, CallResult::Stamp(own_plan.stamp)));
    assert_eq!(driver.take_permit(notice_id), None);
    driver.finish_call(KernelCall::Invalidate(0..2 * PAGE), CallResult::Done);
    assert!(driver.take_action(Action::ReleaseLease));
    assert_eq!(driver.take_permit(notice_id), Some(Permit::Proceed));
}

#[test]
fn pages_within_the_new_size_are_read_while_a_truncation_is_announced() {
    let mut driver = Driver::cache_file(4 * PAGE, false);
    let truncation_id = driver.send_request(Request::Truncation);
    let read_ids = [0..PAGE, PAGE..2 * PAGE].map(|range| driver.send_request(Request::PageRead(range)));
    assert_eq!(driver.take_permit(read_ids[0]), None);
    driver.send_event(Event::SizeLearned(PAGE + 1));
    driver.send_event(Event::AnnouncementStarted(truncation_id));
    assert_eq!(read_ids.map(|id| driver.take_permit(id)), [Some(Permit::ReadPages { size_limit: PAGE + 1 }), None]);
}

#[test]
fn extending_write_drops_the_last_page_and_holds_its_read_until_the_size_has_risen() {
    let mut driver = Driver::cache_file(PAGE + 10, false);
    let write_id = driver.send_request(Request::Change(ChangeKind::Write, 3 * PAGE..3 * PAGE + 1));
    assert_eq!(driver.take_permit(write_id), None);
    driver.finish_call(KernelCall::Invalidate(PAGE..2 * PAGE), CallResult::Done);
    assert_eq!(driver.take_permit(write_id), Some(Permit::Proceed));
    let read_id = driver.send_request(Request::PageRead(PAGE..2 * PAGE));
    driver.send_event(Event::SizeLearned(3 * PAGE + 1));
    driver.send_event(Event::ChangeApplied { id: write_id, end_offset: 3 * PAGE + 1, is_delivered: true });
    assert_eq!(driver.take_permit(read_id), None);
    driver.finish_call(KernelCall::RaiseSize(3 * PAGE + 1), CallResult::Done);
    assert_eq!(driver.take_permit(read_id), Some(Permit::ReadPages { size_limit: 3 * PAGE + 1 }));
}

#[test]
fn size_rises_only_after_the_stamp_of_a_forced_reply_is_visible() {
    let mut driver = Driver::open_file(100, true, false);
    driver.send_event(Event::SizeLearned(200));
    let id = driver.send_request(Request::ForcedReply { holds_inode_lock: true });
    let plan = driver.take_plan(id);
    assert_eq!(plan.size, 100);
    let update_id = driver.send_request(Request::SizeUpdate);
    driver.finish_call(KernelCall::ReadStamp, CallResult::Stamp(None));
    driver.take_calls([]);
    driver.expire_timers();
    driver.finish_call(KernelCall::ReadStamp, CallResult::Stamp(plan.stamp));
    assert_eq!(driver.take_permit(update_id), None);
    driver.finish_call(KernelCall::RaiseSize(200), CallResult::Done);
    assert_eq!(driver.take_permit(update_id), Some(Permit::Proceed));
}

#[test]
fn seek_lowers_the_size_without_a_lease_and_holds_writes_after_an_ignored_attempt() {
    let mut driver = Driver::open_file(200, true, false);
    driver.send_event(Event::SizeLearned(100));
    let seek_id = driver.send_request(Request::Attributes { size: 100, is_seek: true });
    let [refresh_id] = driver.take_calls([KernelCall::Refresh]);
    driver.send_request(Request::OwnAttributes);
    driver.finish_call(KernelCall::ReadStamp, CallResult::Stamp(None));
    driver.send_event(Event::CallFinished(refresh_id, CallResult::Stamp(None)));
    let write_id = driver.send_request(Request::Change(ChangeKind::Write, 0..1));
    driver.expire_timers();
    driver.finish_call(KernelCall::ReadSize, CallResult::Size(200));
    let [refresh_id] = driver.take_calls([KernelCall::Refresh]);
    let query_id = driver.send_request(Request::OwnAttributes);
    let plan = driver.take_plan(query_id);
    assert_eq!((plan.size, driver.take_permit(seek_id), driver.take_permit(write_id)), (100, None, None));
    driver.send_event(Event::CallFinished(refresh_id, CallResult::Stamp(plan.stamp)));
    assert_eq!(driver.take_plan(seek_id).size, 100);
    assert_eq!(driver.take_permit(write_id), Some(Permit::Proceed));
}

#[test]
fn announcement_does_not_wait_for_the_lease_of_a_held_read() {
    let mut driver = Driver::open_file(200, false, false);
    driver.send_request(Request::PageRead(0..PAGE));
    driver.send_event(Event::SizeLearned(100));
    let id = driver.send_request(Request::SizeUpdate);
    assert_eq!(driver.take_permit(id), Some(Permit::Proceed));
    driver.take_calls([]);
}

#[test]
fn query_with_another_size_is_discarded_only_while_the_file_is_open() {
    let mut driver = Driver::open_file(200, false, false);
    let id = driver.send_request(Request::Attributes { size: 100, is_seek: false });
    assert!(driver.take_plan(id).is_discarded);
    driver.send_request(Request::Close { is_writable: false });
    let id = driver.send_request(Request::Attributes { size: 100, is_seek: false });
    assert!(!driver.take_plan(id).is_discarded);
    assert_eq!(driver.cache.get_kernel_sizes(), 100..=200);
}

#[test]
fn open_for_writing_waits_until_the_pages_of_a_read_lease_are_dropped() {
    let mut driver = Driver::open_file(PAGE, false, false);
    let read_id = driver.send_request(Request::PageRead(0..PAGE));
    driver.send_event(Event::LeaseGranted);
    driver.send_event(Event::Finished(read_id));
    let open_id = driver.send_request(Request::Open { is_writable: true });
    assert_eq!(driver.take_permit(open_id), None);
    driver.finish_call(KernelCall::Invalidate(0..PAGE), CallResult::Done);
    assert!(driver.take_action(Action::ReleaseLease));
    assert_eq!(driver.take_permit(open_id), Some(Permit::Proceed));
}

#[test]
fn recall_waits_for_the_barrier_of_a_hole_punch() {
    let mut driver = Driver::cache_file(2 * PAGE, false);
    let id = driver.send_request(Request::Change(ChangeKind::HolePunch, 10..20));
    driver.finish_call(KernelCall::Invalidate(0..PAGE), CallResult::Done);
    driver.send_event(Event::ChangeApplied { id, end_offset: 0, is_delivered: true });
    driver.send_event(Event::LeaseRecalled);
    // The caller of this request can hold the inode lock.
    let notice_id = driver.send_request(Request::TruncationNotice);
    assert_eq!(driver.take_permit(notice_id), Some(Permit::Proceed));
    driver.finish_call(KernelCall::Barrier, CallResult::CallerReturned);
    driver.take_calls([KernelCall::Invalidate(PAGE..2 * PAGE)]);
}

#[test]
fn cut_of_the_file_drops_the_pages_and_a_refused_lease_fails_their_reads() {
    let mut driver = Driver::cache_file(2 * PAGE, false);
    driver.send_event(Event::SizeLearned(PAGE));
    driver.finish_call(KernelCall::Invalidate(0..2 * PAGE), CallResult::Done);
    let id = driver.send_request(Request::PageRead(0..PAGE));
    driver.send_event(Event::LeaseRefused);
    assert!(driver.take_action(Action::Refuse(id, Refusal::LeaseUnavailable)));
}

#[test]
fn open_for_writing_restarts_a_drop_that_has_no_null_reads() {
    let mut driver = Driver::cache_file(PAGE, true);
    driver.send_request(Request::Close { is_writable: true });
    driver.take_calls([KernelCall::Invalidate(0..PAGE)]);
    driver.send_request(Request::Open { is_writable: true });
    driver.finish_call(KernelCall::Invalidate(0..PAGE), CallResult::Done);
    driver.take_calls([KernelCall::NullRead(0..PAGE)]);
}
