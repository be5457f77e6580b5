//! Connects the production state machine to the model kernel and to the client library, as the mount does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_client::metadata::{InodeId, Lease};
use epochfs_client::{Client, ExternalCache, File, LeaseGuard, OpenOptions};
use epochfs_kernel_cache::{
    Action, CallerId, ChangeKind, Event, InodeCache, KernelProperties, PageLease, Permit, ReplyPlan, Request, RequestId,
};
use epochfs_runtime::{Task, spawn, spawn_owned};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Kernel;

/// Time after which a truncation, and another reply that the kernel adopts however late, gets [`Event::Expired`].
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(5);
const FORCED_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const NO_ERRORS: &str = "errors are forbidden";

/// An open file description.
pub struct Descriptor {
    file: Arc<File>,
    pub is_writable: bool,
}

struct State {
    cache: InodeCache,
    last_id: u64,
    permit_senders: BTreeMap<RequestId, oneshot::Sender<Permit>>,
    /// The files of the open descriptors, each with whether it is writable.
    files: Vec<(Arc<File>, bool)>,
    /// Demands the lease, and then waits for its recall.
    lease_task: Option<Task>,
    lease_guard: Option<LeaseGuard>,
}

pub(super) struct Driver {
    kernel: Weak<Kernel>,
    client: Client,
    inode_id: InodeId,
    state: Mutex<State>,
}

struct SizeListener(Weak<Kernel>, InodeId);

impl ExternalCache for SizeListener {
    fn invalidate_file(&self, inode_id: InodeId, _: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if let Some(kernel) = self.0.upgrade().filter(|_| inode_id == self.1)
                && !kernel.driver.state.lock().files.is_empty()
            {
                kernel.driver.send_request(Request::SizeUpdate, None).await;
            }
        })
    }
}

impl Driver {
    pub fn new(
        kernel: Weak<Kernel>,
        client: Client,
        inode_id: InodeId,
        properties: KernelProperties,
        size: u64,
    ) -> Self {
        client.set_external_cache(Arc::new(SizeListener(kernel.clone(), inode_id))).expect(NO_ERRORS);
        let state = State {
            cache: InodeCache::new(properties, size),
            last_id: 0,
            permit_senders: BTreeMap::new(),
            files: Vec::new(),
            lease_task: None,
            lease_guard: None,
        };
        Self { kernel, client, inode_id, state: Mutex::new(state) }
    }

    pub fn describe_state(&self) -> String {
        format!("{:?}", self.state.lock().cache)
    }

    pub fn is_fenced(&self) -> bool {
        self.state.lock().cache.is_fenced()
    }

    pub fn find_tail_offset(&self) -> Option<u64> {
        self.state.lock().cache.find_tail_offset()
    }

    pub async fn wait_for_fence_removal(&self) {
        self.send_request(Request::FenceRemoval, None).await;
    }

    fn get_kernel(&self) -> Arc<Kernel> {
        self.kernel.upgrade().expect("the kernel owns its driver")
    }

    pub fn send_event(&self, event: Event) {
        let state = &mut *self.state.lock();
        let size = state.files.first().map(|(file, _)| file.get_known_size());
        for event in size.map(Event::SizeLearned).into_iter().chain([event]) {
            let description = tracing::enabled!(tracing::Level::DEBUG).then(|| format!("{event:?}"));
            let actions = state.cache.handle_event(event);
            tracing::debug!("{} -> {actions:?}", description.unwrap_or_default());
            actions.into_iter().for_each(|action| self.start_action(state, action));
        }
    }

    fn start_action(&self, state: &mut State, action: Action) {
        let kernel = self.get_kernel();
        match action {
            Action::Admit(id, permit) => {
                // The library drops an invalidation at the file's last close.
                state.permit_senders.remove(&id).expect("a request is admitted once").send(permit).ok();
            }
            Action::Refuse(id, refusal) => panic!("{id:?} is refused without a fault: {refusal:?}"),
            Action::StartCall { id, call, .. } => drop(spawn(async move {
                let result = kernel.run_own_call(call).await;
                kernel.driver.send_event(Event::CallFinished(id, result));
            })),
            Action::StartTimer(id, duration) => drop(spawn(async move {
                tokio::time::sleep(duration).await;
                kernel.driver.send_event(Event::TimerExpired(id));
            })),
            Action::DemandLease(lease) => {
                let is_exclusive = lease == PageLease::Exclusive;
                let file = state.files.iter().rev().find(|(_, is_writable)| *is_writable || !is_exclusive);
                let file = file.expect("a page read has a descriptor").0.clone();
                state.lease_task = Some(spawn_owned(async move {
                    let lease = if is_exclusive { Lease::Exclusive } else { Lease::Read };
                    let guard = file.demand_lease_or_watch(lease).await.expect(NO_ERRORS);
                    drop(file);
                    kernel.driver.state.lock().lease_guard = Some(guard.clone());
                    kernel.driver.send_event(if guard.is_watch() { Event::WatchGranted } else { Event::LeaseGranted });
                    guard.wait_for_recall().await;
                    kernel.driver.send_event(Event::LeaseRecalled);
                }));
            }
            Action::WithdrawDemand => state.lease_task = None,
            Action::ReleaseLease => {
                let kernel_state = kernel.state.lock();
                assert!(
                    kernel_state.pages.values().all(|page| page.data.is_none()),
                    "page without a lease: {kernel_state:?}"
                );
                (state.lease_task, state.lease_guard) = (None, None);
            }
        }
    }

    /// Sends `event`, and waits for the next permit of the request `id`.
    async fn wait_for_permit(&self, id: RequestId, event: Event) -> Permit {
        let (sender, mut receiver) = oneshot::channel();
        self.state.lock().permit_senders.insert(id, sender);
        let expiry_time = match event {
            Event::Requested { request: Request::Truncation, .. } => TRUNCATION_TIMEOUT,
            Event::Requested { request: Request::ForcedReply { .. }, .. } => FORCED_REPLY_TIMEOUT,
            _ => Duration::MAX,
        };
        self.send_event(event);
        let permit = match tokio::time::timeout(expiry_time, &mut receiver).await {
            Ok(permit) => permit,
            Err(_) => {
                self.send_event(Event::Expired(id));
                receiver.await
            }
        };
        let permit = permit.expect("the sender is kept until the permit");
        self.get_kernel().pause_thread().await;
        permit
    }

    async fn send_request(&self, request: Request, caller: Option<CallerId>) -> (RequestId, Permit) {
        let id = {
            let state = &mut *self.state.lock();
            state.last_id += 1;
            RequestId(state.last_id)
        };
        (id, self.wait_for_permit(id, Event::Requested { id, request, caller }).await)
    }

    fn prepare_reply(&self, permit: Permit) -> ReplyPlan {
        let Permit::Reply(plan) = permit else { panic!("expected a reply, got {permit:?}") };
        if plan.is_discarded {
            self.get_kernel().invalidate_attributes();
        }
        plan
    }

    pub async fn open_file(&self, is_writable: bool, caller: Option<CallerId>) -> Arc<Descriptor> {
        let options = if is_writable { OpenOptions::WRITE } else { OpenOptions::READ };
        let file = Arc::new(self.client.open_inode(self.inode_id, options).await.expect(NO_ERRORS));
        self.state.lock().files.push((file.clone(), is_writable));
        self.send_request(Request::Open { is_writable }, caller).await;
        Arc::new(Descriptor { file, is_writable })
    }

    pub async fn release_file(&self, Descriptor { file, is_writable }: Descriptor) {
        self.send_request(Request::Close { is_writable }, None).await;
        self.state.lock().files.retain(|(other_file, _)| !Arc::ptr_eq(&file, other_file));
        if let Some(file) = Arc::into_inner(file) {
            file.close().await.expect(NO_ERRORS);
        }
    }

    pub async fn sync_file(&self, descriptor: &Descriptor) {
        self.send_event(Event::InodeLocked);
        let (sizes, size) = (self.state.lock().cache.get_kernel_sizes(), self.get_kernel().state.lock().size);
        if !self.is_fenced() {
            assert!(sizes.contains(&size), "unexpected size: the kernel has {size}, and the mount expects {sizes:?}");
            assert!(self.state.lock().cache.may_have_had_size(size), "unexpected size: the history lacks {size}");
        }
        descriptor.file.sync().await.expect(NO_ERRORS);
    }

    pub async fn get_attributes(&self, is_seek: bool, caller: Option<CallerId>) -> ReplyPlan {
        let size = self.client.get_attributes(self.inode_id).await.expect(NO_ERRORS).size;
        self.prepare_reply(self.send_request(Request::Attributes { size, is_seek }, caller).await.1)
    }

    pub async fn get_own_attributes(&self) -> ReplyPlan {
        self.prepare_reply(self.send_request(Request::OwnAttributes, None).await.1)
    }

    /// The mode itself does not concern the pages or the size, so it stays.
    pub async fn change_mode(&self, caller: Option<CallerId>) -> ReplyPlan {
        self.client.get_attributes(self.inode_id).await.expect(NO_ERRORS);
        self.prepare_reply(self.send_request(Request::ForcedReply { holds_inode_lock: true }, caller).await.1)
    }

    pub async fn query_capabilities(&self, caller: Option<CallerId>) {
        self.send_request(Request::TruncationNotice, caller).await;
    }

    pub async fn truncate_file(&self, descriptor: &Descriptor, size: u64, caller: Option<CallerId>) -> ReplyPlan {
        let (id, _) = self.send_request(Request::Truncation, caller).await;
        descriptor.file.set_size_unannounced(size).await.expect(NO_ERRORS);
        self.send_event(Event::AnnouncementStarted(id));
        descriptor.file.announce_changes().await.expect(NO_ERRORS);
        self.prepare_reply(self.wait_for_permit(id, Event::TruncationApplied(id)).await)
    }

    /// Returns the offset at which the change has taken effect.
    pub async fn change_file(
        &self,
        Descriptor { file, .. }: &Descriptor,
        (kind, range): (ChangeKind, Range<u64>),
        data: Vec<u8>,
        caller: Option<CallerId>,
    ) -> u64 {
        let (id, _) = self.send_request(Request::Change(kind, range.clone()), caller).await;
        let Range { start, end } = range;
        let keep_offset = |()| start;
        let result = match kind {
            ChangeKind::Write => file.write(start, data.into()).await.map(keep_offset),
            ChangeKind::Append => file.append(data.into()).await,
            ChangeKind::Allocation => file.allocate(0, end).await.map(keep_offset),
            ChangeKind::HolePunch => file.punch_hole(start, end - start).await.map(keep_offset),
            ChangeKind::ModificationTime => unreachable!("the model has no times"),
        };
        let end_offset = if kind == ChangeKind::HolePunch { 0 } else { end };
        if kind == ChangeKind::Allocation {
            self.send_request(Request::Growth(end_offset), None).await;
        }
        self.send_event(Event::ChangeApplied { id, end_offset, is_delivered: true });
        result.expect(NO_ERRORS)
    }

    pub async fn read_file(&self, descriptor: &Descriptor, range: Range<u64>) -> Vec<u8> {
        descriptor.file.read(range.start, range.end - range.start).await.expect(NO_ERRORS).concat()
    }

    pub async fn read_pages(&self, descriptor: &Descriptor, range: Range<u64>, caller: Option<CallerId>) -> Vec<u8> {
        loop {
            let (id, permit) = self.send_request(Request::PageRead(range.clone()), caller).await;
            let Permit::ReadPages { size_limit } = permit else { panic!("expected pages, got {permit:?}") };
            let end_offset = size_limit.clamp(range.start, range.end);
            let data = self.read_file(descriptor, range.start..end_offset).await;
            let guard = self.state.lock().lease_guard.clone();
            let guard = guard.unwrap_or_else(|| panic!("page without a lease: the read of {range:?} is answered"));
            guard.record_pages(range.clone(), &[data.clone().into()]);
            self.send_event(Event::PagesFetched(id));
            let meets_fence = end_offset < range.end && self.is_fenced();
            self.send_event(Event::Finished(id));
            if !meets_fence && (!guard.is_watch() || range.start + data.len() as u64 == end_offset) {
                return data;
            }
        }
    }

    pub async fn write_page(&self, Descriptor { file, .. }: &Descriptor, offset: u64, mut data: Vec<u8>) {
        let get_lease = || self.state.lock().cache.get_lease();
        assert_eq!(get_lease(), Some(PageLease::Exclusive), "page write without the lease, at offset {offset}");
        let watch = self.state.lock().lease_guard.clone().filter(LeaseGuard::is_watch);
        if let Some(watch) = watch {
            return file.write_pages(&watch, offset, data.into()).await.expect(NO_ERRORS);
        }
        data.truncate(file.get_known_size().saturating_sub(offset) as usize);
        file.write(offset, data.into()).await.expect(NO_ERRORS);
    }
}
