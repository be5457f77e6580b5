//! Drives the state machine of one regular file's kernel inode. See `docs/developers/kernel-cache.md`.

mod calls;
mod direct_raise;
mod handover;
mod own_descriptors;
mod pages;
mod probe;
mod replies;
mod size_fence;
mod table;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use epochfs_client::LeaseGuard;
use epochfs_client::metadata::{InodeId, Lease};
use epochfs_kernel_cache::{
    Action, CallerId, Event, InodeCache, KernelCall, PageLease, Permit, Refusal, Request, RequestId,
};
use fuser::{Errno, FileAttr};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{RwLock, RwLockReadGuard, oneshot};
use tokio::task::AbortHandle;

use self::direct_raise::DirectRaise;
pub use self::handover::{KernelFileEntry, KernelFilesSnapshot, ReceivedFiles};
pub use self::own_descriptors::OWN_HANDLE;
pub use self::pages::KernelCache;
pub use self::probe::build_probe_time;
pub use self::replies::EntryKind;
use self::size_fence::FenceState;
pub use self::table::KernelFiles;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::page_padding::PagePadding;
use crate::request_gate::{RequestGate, WorkClass};
use crate::thread_progress::PendingReplies;

struct DriverState {
    cache: InodeCache,
    last_request_id: u64,
    /// The tickets that wait for a permit.
    waiters: FxHashMap<RequestId, oneshot::Sender<Result<Permit, Refusal>>>,
    /// The task that demands the lease and then holds it. Its events count only while `lease_index` is unchanged.
    lease_task: Option<AbortHandle>,
    lease_index: u64,
    lease_guard: Option<LeaseGuard>,
    /// The attributes of the newest reply.
    attributes: FileAttr,
    /// The threads of the last request and the last open, through whose descriptors the mount can reach the inode.
    thread_ids: [u32; 2],
    /// Number of stamped replies that are planned and not sent.
    unsent_reply_count: usize,
    /// Whether the kernel's inode belongs to an ended session, so that the node ID can name another one.
    is_detached: bool,
    fence: FenceState,
    direct_raise: DirectRaise,
}

pub struct KernelFile {
    inode_id: InodeId,
    mount: Weak<MountState>,
    gate: Arc<RequestGate>,
    /// The locks of the file table and of the client library follow this one.
    state: Mutex<DriverState>,
    /// Whether a running call can have read the size of a fence.
    may_have_fence_size: AtomicBool,
    /// Each running call that needs a descriptor of the file has a receiver.
    descriptor_users: tokio::sync::watch::Sender<()>,
    /// The task of the pages' lease holds it exclusively, and each parallel write shared.
    page_exclusion: RwLock<()>,
    pub padding: PagePadding,
    /// The replies to `SEEK_END`, which returns the size that the kernel has when its caller runs again.
    pub seek_replies: PendingReplies,
    /// The replies that can change the size of the closed file. Their callers then discard the pages beyond it.
    resizing_replies: PendingReplies,
}

/// A request to the state machine. Dropping it ends the request.
pub struct Ticket {
    file: Arc<KernelFile>,
    /// `None` once the request has ended.
    id: Option<RequestId>,
    receiver: oneshot::Receiver<Result<Permit, Refusal>>,
}

impl Ticket {
    /// It is cancel-safe.
    pub async fn wait_for_permit(&mut self) -> Result<Permit, Errno> {
        (&mut self.receiver).await.expect("the sender is removed only to be used").map_err(|_| Errno::EIO)
    }

    /// Waits for a request that its permit ends.
    pub async fn finish(mut self) -> Result<Permit, Errno> {
        let result = self.wait_for_permit().await;
        self.id = None;
        result
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            let state = &mut *self.file.state.lock();
            state.waiters.remove(&id);
            self.file.apply_event(state, Event::Finished(id));
        }
    }
}

/// The kernel gives all threads outside the mount's PID namespace the ID 0.
fn convert_thread_id(thread_id: u32) -> Option<CallerId> {
    (thread_id != 0).then_some(CallerId(thread_id))
}

impl KernelFile {
    fn new(mount: &Arc<MountState>, attributes: FileAttr) -> Arc<Self> {
        let state = DriverState {
            cache: InodeCache::new(mount.kernel_files.get_properties(), attributes.size),
            last_request_id: 0,
            waiters: FxHashMap::default(),
            lease_task: None,
            lease_index: 0,
            lease_guard: None,
            attributes,
            thread_ids: [0; 2],
            unsent_reply_count: 0,
            is_detached: false,
            fence: FenceState::new(&mount.guard_table),
            direct_raise: DirectRaise::None,
        };
        Arc::new(Self {
            inode_id: InodeId(attributes.ino.0),
            mount: Arc::downgrade(mount),
            gate: mount.gate.clone(),
            state: Mutex::new(state),
            may_have_fence_size: AtomicBool::new(false),
            descriptor_users: Default::default(),
            page_exclusion: RwLock::default(),
            padding: PagePadding::default(),
            seek_replies: PendingReplies::default(),
            resizing_replies: PendingReplies::default(),
        })
    }

    /// Returns a lower bound of the kernel's size once the answered writes have returned.
    pub fn get_lower_bound(&self) -> u64 {
        *self.state.lock().cache.get_kernel_sizes().start()
    }

    pub fn get_upper_bound(&self) -> u64 {
        *self.state.lock().cache.get_kernel_sizes().end()
    }

    /// Returns whether the kernel can have had `size` since the last [`Self::record_inode_lock`].
    pub fn may_have_had_size(&self, size: u64) -> bool {
        self.state.lock().cache.may_have_had_size(size)
    }

    pub fn has_former_sizes(&self) -> bool {
        self.state.lock().cache.has_former_sizes()
    }

    pub fn has_pages(&self) -> bool {
        self.state.lock().cache.has_pages()
    }

    /// Returns the guard of the pages' exclusive lease. A running change must use it instead of demanding a lease, because a
    /// demand waits for a recall, and the recall for that change.
    pub fn share_exclusive_lease(&self) -> Option<LeaseGuard> {
        self.find_writable_guard().filter(|guard| !guard.is_watch())
    }

    /// Returns the guard of the lease or the watch under which pages can be dirty.
    fn find_writable_guard(&self) -> Option<LeaseGuard> {
        let state = self.state.lock();
        state.lease_guard.clone().filter(|_| state.cache.get_lease() == Some(PageLease::Exclusive))
    }

    /// Returns a guard during which the kernel has no pages, unless it can have some or is waiting for them.
    pub fn try_exclude_pages(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.page_exclusion.try_read().ok()
    }

    pub fn has_watch(&self) -> bool {
        self.state.lock().lease_guard.as_ref().is_some_and(LeaseGuard::is_watch)
    }

    pub fn has_page_reads(&self) -> bool {
        self.state.lock().cache.has_page_reads()
    }

    /// Records a request under the exclusive inode lock, other than a write. The earlier ones have returned.
    pub fn record_inode_lock(self: &Arc<Self>) {
        self.send_event(Event::InodeLocked);
    }

    /// Records that the earlier system calls of `thread_id` have returned.
    pub fn record_caller(self: &Arc<Self>, thread_id: u32) {
        if let Some(caller) = convert_thread_id(thread_id) {
            self.send_event(Event::CallerSeen(caller));
        }
    }

    /// Gives the kernel the size that the client library knows. It waits for no lease.
    pub async fn update_size(self: &Arc<Self>) {
        self.submit_request(Request::SizeUpdate, 0).finish().await.ok();
    }

    /// Stops all kernel calls, because the session has ended.
    pub fn detach(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        state.is_detached = true;
        self.mount.upgrade().inspect(|mount| self.read_fence_status(mount, state));
    }

    pub fn submit_request(self: &Arc<Self>, request: Request, thread_id: u32) -> Ticket {
        self.submit_locked(&mut self.state.lock(), request, thread_id)
    }

    fn submit_locked(self: &Arc<Self>, state: &mut DriverState, request: Request, thread_id: u32) -> Ticket {
        state.last_request_id += 1;
        let (id, (sender, receiver)) = (RequestId(state.last_request_id), oneshot::channel());
        state.waiters.insert(id, sender);
        if thread_id != 0 {
            state.thread_ids[usize::from(matches!(request, Request::Open { .. }))] = thread_id;
        }
        if matches!(request, Request::PageRead(_)) {
            self.observe_direct_raise(state);
        }
        self.apply_event(state, Event::Requested { id, request, caller: convert_thread_id(thread_id) });
        Ticket { file: self.clone(), id: Some(id), receiver }
    }

    fn send_event(self: &Arc<Self>, event: Event) {
        self.apply_event(&mut self.state.lock(), event);
    }

    /// Applies the client library's size and then `event`, and starts their actions.
    fn apply_event(self: &Arc<Self>, state: &mut DriverState, event: Event) {
        let Some(mount) = self.mount.upgrade() else { return };
        self.read_fence_status(&mount, state);
        self.run_state_machine(&mount, state, event);
        self.publish_fence_conditions(&mount, state);
    }

    fn run_state_machine(self: &Arc<Self>, mount: &Arc<MountState>, state: &mut DriverState, event: Event) {
        let size = mount.files.find_known_size(self.inode_id).filter(|_| !state.is_detached);
        for event in size.map(Event::SizeLearned).into_iter().chain([event]) {
            for action in state.cache.handle_event(event) {
                self.start_action(mount, state, action);
            }
        }
    }

    fn start_action(self: &Arc<Self>, mount: &Arc<MountState>, state: &mut DriverState, action: Action) {
        let runtime = &mount.kernel_files.runtime;
        match action {
            Action::Admit(id, permit) => {
                state.unsent_reply_count += usize::from(matches!(permit, Permit::Reply(plan) if plan.stamp.is_some()));
                state.waiters.remove(&id).map(|sender| sender.send(Ok(permit)));
            }
            Action::Refuse(id, refusal) => _ = state.waiters.remove(&id).map(|sender| sender.send(Err(refusal))),
            Action::StartCall { id, call: KernelCall::RaiseSize(size), .. }
                if state.direct_raise.take_call(id, size) => {}
            Action::StartCall { id, call, caller } => {
                let (file, mount) = (self.clone(), mount.clone());
                runtime.spawn(async move {
                    let _permit = file.gate.enter(WorkClass::KernelUpdate).await;
                    let result = file.run_call(mount, call, caller).await;
                    file.send_event(Event::CallFinished(id, result));
                });
            }
            Action::DemandLease(lease) => {
                let is_suitable =
                    |file: &OpenFile| file.get_file().is_active() && (file.is_writable() || lease == PageLease::Read);
                let file = mount.files.find_file(self.inode_id, is_suitable);
                let file = file
                    .filter(|_| !state.is_detached && !mount.kernel_files.refuses_page_reads.load(Ordering::SeqCst));
                let task = self.clone().hold_lease(file, lease, state.lease_index);
                state.lease_task = Some(runtime.spawn(task).abort_handle());
            }
            Action::WithdrawDemand | Action::ReleaseLease => {
                state.lease_index += 1;
                state.lease_guard = None;
                state.lease_task.take().inspect(|task| task.abort());
            }
            Action::StartTimer(id, duration) => {
                let file = self.clone();
                runtime.spawn(async move {
                    tokio::time::sleep(duration).await;
                    file.send_event(Event::TimerExpired(id));
                });
            }
        }
    }

    /// Demands `lease` through `file`, and holds it until this task is aborted.
    async fn hold_lease(self: Arc<Self>, file: Option<Arc<OpenFile>>, lease: PageLease, lease_index: u64) {
        let send_event = |event, guard: Option<&LeaseGuard>| {
            let state = &mut *self.state.lock();
            if state.lease_index == lease_index {
                state.lease_guard = guard.cloned();
                self.apply_event(state, event);
            }
        };
        let lease = if lease == PageLease::Read { Lease::Read } else { Lease::Exclusive };
        let permit = self.gate.enter(WorkClass::Call).await;
        let _exclusion_guard = self.page_exclusion.write().await;
        self.resizing_replies.wait_until_applied().await;
        let demand = async move { file?.get_file().demand_lease_or_watch(lease).await.ok() };
        let Some(guard) = demand.await else { return send_event(Event::LeaseRefused, None) };
        send_event(if guard.is_watch() { Event::WatchGranted } else { Event::LeaseGranted }, Some(&guard));
        drop(permit);
        guard.wait_for_recall().await;
        send_event(Event::LeaseRecalled, Some(&guard));
        std::future::pending().await
    }
}
