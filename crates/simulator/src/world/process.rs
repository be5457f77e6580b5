//! A process: a set of tasks that pause and crash together.

use std::io;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use epochfs_runtime::{Disk, Host, Listener, Safeguard, Stream, spawn_on_host};
use epochfs_types::FeatureVersion;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinHandle};

use super::disk::ProcessDisk;
use super::{Machine, network, runner};

const WALL_CLOCK_START: Duration = Duration::from_secs(1_700_000_000);
/// A process whose tasks are polled more often without any time passing is in a busy loop.
const MAX_POLLS_PER_INSTANT: u64 = 1_000_000;

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// The kernel closes its connections and keeps its unsynced writes.
    Kill,
    /// See [`Machine::lose_power`].
    PowerLoss,
}

/// An event within a process at which it can crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashTrigger {
    /// It is about to change or sync a disk.
    DiskOperation,
    /// It has reached a path that it marks with `record_coverage`.
    RarePath,
    /// It is about to send a message.
    Message,
}

#[derive(Default)]
struct State {
    tasks: Vec<AbortHandle>,
    /// `Some` while the process is paused.
    paused_tasks: Option<Vec<Waker>>,
    /// The process crashes at the event after this number of events.
    planned_crash: Option<(CrashTrigger, u32, CrashKind)>,
    has_seen_disk_error: bool,
    last_poll_time: Duration,
    poll_count: u64,
}

/// One run of a program on a [`Machine`].
pub struct Process {
    /// The machine.
    pub machine: Arc<Machine>,
    this: Weak<Process>,
    has_crashed: watch::Sender<bool>,
    state: Mutex<State>,
}

impl Process {
    pub(super) fn new(machine: Arc<Machine>) -> Arc<Self> {
        let has_crashed = watch::Sender::new(false);
        Arc::new_cyclic(|this| Self { machine, this: this.clone(), has_crashed, state: Mutex::default() })
    }

    fn to_shared(&self) -> Arc<Self> {
        self.this.upgrade().expect("a process is always in an Arc")
    }

    /// Starts `future` as a task of this process.
    pub fn spawn<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        spawn_on_host(self.to_shared(), future)
    }

    /// Runs `future` in this process, and returns `None` if the process crashes first.
    pub async fn run<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Option<T> {
        let process = self.to_shared();
        // A task that triggers a crash runs on until it is suspended, but nobody may see its results.
        self.spawn(async move { Some(future.await).filter(|_| !process.has_crashed()) }).await.ok()?
    }

    /// Returns the machine's disks, through handles that fail after a crash.
    pub fn open_disks(&self) -> Vec<Arc<dyn Disk>> {
        let open_disk = |disk| Arc::new(ProcessDisk { disk, process: self.to_shared() }) as Arc<dyn Disk>;
        self.machine.get_disks().into_iter().map(open_disk).collect()
    }

    /// Returns whether the process has ended.
    pub fn has_crashed(&self) -> bool {
        *self.has_crashed.borrow()
    }

    /// Returns whether a disk has failed an operation of this process, which may therefore exit.
    pub fn has_seen_disk_error(&self) -> bool {
        self.state.lock().has_seen_disk_error
    }

    /// Returns `result`, which a disk has returned to this process.
    pub(super) fn observe_disk_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        let is_fault = result
            .as_ref()
            .is_err_and(|error| !matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound));
        self.state.lock().has_seen_disk_error |= is_fault;
        result
    }

    /// Returns when the process has ended.
    pub async fn wait_crashed(&self) {
        self.has_crashed.subscribe().wait_for(|&has_crashed| has_crashed).await.expect("self holds the sender");
    }

    /// Ends the process now.
    pub fn crash(&self, kind: CrashKind) {
        match kind {
            CrashKind::Kill => self.kill(),
            CrashKind::PowerLoss => self.machine.lose_power(),
        }
    }

    pub(super) fn kill(&self) {
        tracing::info!("{} crashes", self.machine.name);
        self.has_crashed.send_replace(true);
        let tasks = std::mem::take(&mut self.state.lock().tasks);
        tasks.iter().for_each(AbortHandle::abort);
    }

    /// Plans a crash at the event of type `trigger` that follows `skipped_count` such events.
    pub fn plan_crash(&self, trigger: CrashTrigger, skipped_count: u32, kind: CrashKind) {
        self.state.lock().planned_crash = Some((trigger, skipped_count, kind));
    }

    /// Withdraws the planned crash.
    pub fn cancel_planned_crash(&self) {
        self.state.lock().planned_crash = None;
    }

    /// Executes a planned crash if it is due, and fails if the process has crashed.
    pub(super) fn pass_trigger(&self, trigger: CrashTrigger) -> io::Result<()> {
        let due_crash = self.state.lock().planned_crash.take_if(|(planned_trigger, skipped_count, _)| {
            *planned_trigger == trigger && std::mem::replace(skipped_count, skipped_count.saturating_sub(1)) == 0
        });
        if let Some((_, _, kind)) = due_crash.filter(|_| !self.has_crashed()) {
            self.machine.world.record_coverage("fault: triggered crash");
            self.crash(kind);
        }
        self.check_running()
    }

    pub(super) fn check_running(&self) -> io::Result<()> {
        if self.has_crashed() { Err(io::Error::other("the process has crashed")) } else { Ok(()) }
    }

    /// Stops running the tasks. The clocks advance, and the machine still accepts connections and data.
    pub fn pause(&self) {
        self.state.lock().paused_tasks.get_or_insert_default();
    }

    /// Ends a pause.
    pub fn resume(&self) {
        let paused_tasks = self.state.lock().paused_tasks.take();
        paused_tasks.into_iter().flatten().for_each(Waker::wake);
    }
}

impl Host for Process {
    fn register_task(&self, task: AbortHandle) {
        if self.has_crashed() {
            return task.abort();
        }
        let tasks = &mut self.state.lock().tasks;
        if tasks.len() == tasks.capacity() {
            tasks.retain(|task| !task.is_finished());
            tasks.reserve(tasks.len());
        }
        tasks.push(task);
    }

    fn poll_runnable(&self, context: &mut Context<'_>) -> Poll<()> {
        let time = self.machine.world.get_time();
        runner::set_context(&self.machine.name, time);
        let mut state = self.state.lock();
        state.poll_count = if state.last_poll_time == time { state.poll_count + 1 } else { 0 };
        state.last_poll_time = time;
        assert!(state.poll_count < MAX_POLLS_PER_INSTANT, "busy loop: the tasks run without waiting");
        match &mut state.paused_tasks {
            Some(paused_tasks) => {
                paused_tasks.push(context.waker().clone());
                Poll::Pending
            }
            None => Poll::Ready(()),
        }
    }

    fn get_blocking_delay(&self) -> Duration {
        let world = &self.machine.world;
        let conditions = *self.machine.conditions.lock();
        let hang_delay = conditions.disk_hang_end_time.saturating_sub(world.get_time());
        let delay = if world.draw_bool(0.01) { world.draw_duration(100) } else { world.draw_duration(4) };
        hang_delay + delay + world.draw_value(Duration::ZERO..=conditions.extra_disk_delay)
    }

    fn get_random_u64(&self) -> u64 {
        self.machine.world.draw_value(0..=u64::MAX)
    }

    fn get_wall_time(&self) -> SystemTime {
        let offset = self.machine.conditions.lock().wall_clock_offset;
        SystemTime::UNIX_EPOCH + WALL_CLOCK_START + offset + self.machine.world.get_time()
    }

    fn get_boot_time(&self) -> Duration {
        self.machine.conditions.lock().boot_clock_offset + self.machine.world.get_time()
    }

    fn is_safeguard_enabled(&self, safeguard: Safeguard) -> bool {
        self.machine.world.disabled_safeguard != Some(safeguard)
    }

    fn get_initial_version(&self) -> FeatureVersion {
        self.machine.world.initial_version.get().copied().unwrap_or(FeatureVersion::LATEST)
    }

    fn record_coverage(&self, name: &'static str) {
        if self.check_running().is_ok() {
            tracing::debug!("reached {name}");
            self.machine.world.record_coverage(name);
            // After a crash, the caller's next disk operation or message fails.
            let _ = self.pass_trigger(CrashTrigger::RarePath);
        }
    }

    fn record_measurement(&self, name: &'static str, value: u64) {
        tracing::debug!("{name}: {value}");
        let mut minimums = self.machine.world.minimums.lock();
        minimums.entry(name).and_modify(|minimum| *minimum = value.min(*minimum)).or_insert(value);
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Box::pin(network::connect(self.to_shared(), address.to_owned()))
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(network::listen(self.to_shared(), address))
    }
}
