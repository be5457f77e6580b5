//! Threads on several clients use one file through model kernels: with mappings, reads, writes and changes of the size.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_kernel_cache::CallerId;
use futures::FutureExt;
use futures::future::{join_all, join3};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::run_without_error;
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::kernel::history::{Call, FileHistory, MAX_WORD_COUNT, PUNCH_NAME, STORE_NAME};
use crate::kernel::{Descriptor, Kernel, PAGE_BYTES, WORD_BYTES};
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};

const PATH: &str = "/mapped";
const OPEN_COUNT: usize = 4;
const MAX_CALL_COUNT: usize = 40;
/// Virtual time after which a call counts as stuck. Nothing pauses for more than a second.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Load,
    Store,
    SendFile,
    Read,
    Stat,
    SeekEnd,
    ChangeMode,
    FlushPages,
    ReclaimPages,
    Write,
    Append,
    Truncate,
    Allocate,
    PunchHole,
    Sync,
}

use Operation::*;

const READING_OPERATIONS: [Operation; 8] = [Load, SendFile, Read, Stat, SeekEnd, ChangeMode, FlushPages, ReclaimPages];
const WRITING_OPERATIONS: [Operation; 7] = [Store, Write, Append, Truncate, Allocate, PunchHole, Sync];

pub(super) fn adjust_settings(settings: &mut Settings) {
    settings.actor_counts = Default::default();
    (settings.server_count, settings.disk_count, settings.group_count) = (3, 1, 1);
    (settings.service_member_count, settings.session_timeout) = (1, Duration::from_secs(60));
    (settings.buffer_shared_writes, settings.store.capacity_bytes) = (false, Some(LARGE_CAPACITY_BYTES));
}

/// What the threads of all clients share.
struct Workload {
    cluster: Arc<Cluster>,
    history: Mutex<FileHistory>,
    /// Each operation appears as often as its weight.
    operations: Vec<Operation>,
    /// Offsets and sizes lie within this many words.
    word_count: u64,
    kernels: Vec<(Arc<Node>, Arc<Kernel>)>,
}

struct Thread {
    workload: Arc<Workload>,
    client_index: usize,
    kernel: Arc<Kernel>,
    /// `None` for a thread outside the mount's PID namespace.
    caller: Option<CallerId>,
}

fn decode_words(data: &[u8]) -> impl Iterator<Item = u64> {
    data.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

impl Thread {
    async fn run_call<T>(&self, name: &'static str, call: impl Future<Output = T>) -> (Call, T) {
        let (cluster, client_index) = (&self.workload.cluster, self.client_index);
        let start_tick = cluster.take_tick();
        tracing::debug!("{start_tick}: {:?} starts {name}", self.caller);
        let Ok(result) = timeout(CALL_TIMEOUT, call).await else {
            let states = Vec::from_iter(self.workload.kernels.iter().map(|(_, kernel)| kernel.describe_state()));
            panic!("stuck call: {name} on client {client_index} since tick {start_tick}\n{}", states.join("\n"));
        };
        let ticks = start_tick..cluster.take_tick();
        tracing::debug!("{ticks:?}: {:?} ends {name}", self.caller);
        (Call { name, client_index, ticks }, result)
    }

    async fn run_thread(self) {
        let world = &self.workload.cluster.world;
        let (mut releases, writable_probability) = (Vec::new(), world.draw_option([0.0, 0.7, 1.0, 1.0]));
        for _ in 0..OPEN_COUNT {
            let is_writable = world.draw_bool(writable_probability);
            let (_, descriptor) = self.run_call("open", self.kernel.open_file(is_writable, self.caller)).await;
            for _ in 0..world.draw_value(0..MAX_CALL_COUNT) {
                let operation = world.draw_item(&self.workload.operations).expect("loads are always enabled");
                if is_writable || READING_OPERATIONS.contains(&operation) {
                    self.run_operation(&descriptor, operation).await;
                }
                if world.draw_bool(0.3) {
                    sleep(world.draw_duration(50)).await;
                }
            }
            releases.push(self.run_call("close", self.kernel.close_file(descriptor)).await.1);
            sleep(world.draw_duration(500)).await;
        }
        self.run_call("release", join_all(releases)).await;
    }

    async fn read_range(&self, descriptor: &Descriptor, offset: u64, length: u64) {
        let (call, data) = self.run_call("pread", self.kernel.read_file(descriptor, offset..offset + length)).await;
        let mut history = self.workload.history.lock();
        history.record_loads(&call, offset, decode_words(&data));
        if !data.is_empty() {
            history.record_presence(&call, offset + data.len() as u64 - WORD_BYTES, true);
        }
        if (data.len() as u64) < length {
            history.record_presence(&call, offset + data.len() as u64, false);
        }
    }

    /// A program asks for the size before it uses a mapping. It then makes some accesses below that size.
    async fn use_pages(&self, descriptor: &Arc<Descriptor>, operation: Operation) {
        let (Workload { cluster, history, .. }, kernel, caller) = (&*self.workload, &self.kernel, self.caller);
        let (size_call, size) = self.run_call("fstat", kernel.get_size(caller)).await;
        history.lock().record_size(&size_call, size);
        // A truncation since the query can have put the word beyond the end, where an access has no effect.
        let extend_call = |call: Call| Call { ticks: size_call.ticks.start..call.ticks.end, ..call };
        for _ in 0..cluster.world.draw_value(1..=4).min(size) {
            let last_index = size / WORD_BYTES - 1;
            let offset = WORD_BYTES * cluster.world.draw_value(0..=last_index + 2).min(last_index);
            if operation == SendFile {
                let (call, data) = self.run_call("sendfile", kernel.send_file(descriptor, offset, caller)).await;
                let (end_offset, mut history) = (offset + data.len() as u64, history.lock());
                let length = data.len().min((size - offset) as usize);
                history.record_loads(&extend_call(call.clone()), offset, decode_words(&data[..length]));
                if end_offset < size.min((offset + 1).next_multiple_of(PAGE_BYTES)) {
                    history.record_presence(&extend_call(call), end_offset, false);
                }
                continue;
            }
            let new_value = (operation == Store).then(|| cluster.take_tick());
            let name = if operation == Store { STORE_NAME } else { "load" };
            let (call, old_value) =
                self.run_call(name, kernel.exchange_word(descriptor, offset, new_value, caller)).await;
            let mut history = history.lock();
            match old_value {
                None => history.record_presence(&Call { name: "SIGBUS", ..extend_call(call) }, offset, false),
                Some(value) => {
                    // Only 0 can be the result of such a truncation.
                    history.record_loads(
                        &if value == 0 { extend_call(call.clone()) } else { call.clone() },
                        offset,
                        [value],
                    );
                    history.record_stores(&extend_call(call), offset, new_value);
                }
            }
        }
    }

    async fn run_operation(&self, descriptor: &Arc<Descriptor>, operation: Operation) {
        let (Workload { cluster, history, word_count, .. }, kernel, caller) =
            (&*self.workload, &self.kernel, self.caller);
        let offset = WORD_BYTES * cluster.world.draw_value(0..*word_count);
        let length = WORD_BYTES * cluster.world.draw_option([1, 1, 2, 6]);
        match operation {
            Load | Store | SendFile => self.use_pages(descriptor, operation).await,
            Read => self.read_range(descriptor, offset, length).await,
            Stat => {
                let (call, size) = self.run_call("fstat", kernel.get_size(caller)).await;
                history.lock().record_size(&call, size);
            }
            SeekEnd => {
                let (call, size) = self.run_call("SEEK_END", kernel.seek_to_end(caller)).await;
                history.lock().record_size(&call, size);
            }
            ChangeMode => _ = self.run_call("fchmod", kernel.change_mode(caller)).await,
            FlushPages => _ = self.run_call("flush", kernel.flush_pages()).await,
            ReclaimPages => kernel.reclaim_pages(),
            Sync => _ = self.run_call("fsync", kernel.sync_file(descriptor)).await,
            Append if self.run_call("fstat", kernel.get_size(caller)).await.1 > 2 * word_count * WORD_BYTES => {}
            Write | Append => {
                let (offset, length) = if operation == Write { (Some(offset), length) } else { (None, WORD_BYTES) };
                let values = Vec::from_iter((0..length / WORD_BYTES).map(|_| cluster.take_tick()));
                let data = values.iter().flat_map(|value| value.to_le_bytes()).collect();
                let (call, offset) = self.run_call("write", kernel.write_file(descriptor, offset, data, caller)).await;
                let mut history = history.lock();
                history.record_stores(&call, offset, values);
                history.record_growth(&call, offset + length);
            }
            Truncate => {
                let (call, ()) = self.run_call("ftruncate", kernel.truncate_file(descriptor, offset, caller)).await;
                history.lock().record_truncation(&call, offset);
            }
            Allocate => {
                let (call, ()) =
                    self.run_call("fallocate", kernel.allocate_file(descriptor, offset + length, caller)).await;
                history.lock().record_growth(&call, offset + length);
            }
            PunchHole => {
                let (call, ()) =
                    self.run_call(PUNCH_NAME, kernel.punch_hole(descriptor, offset..offset + length, caller)).await;
                history.lock().record_stores(&call, offset, (0..length / WORD_BYTES).map(|_| 0));
            }
        }
    }
}

/// Each seed enables its own mix of operations. Clients pause briefly, and no call may fail.
pub(super) async fn mappings_on_model_kernels(injector: Arc<Injector>) {
    run_workload(injector, false, None).await;
}

/// The same, while page guards fence the kernels' sizes, and the sessions are then renewed.
pub(super) async fn size_fences_on_model_kernels(injector: Arc<Injector>) {
    run_workload(injector, true, None).await;
}

/// The same, with a fixed mix in which the file grows often beside loads and stores.
pub(super) async fn growth_on_model_kernels(injector: Arc<Injector>) {
    run_workload(injector, false, Some(&[Load, Load, Store, Store, Write, Truncate, Allocate, Allocate])).await;
}

async fn run_workload(injector: Arc<Injector>, has_fences: bool, fixed_operations: Option<&[Operation]>) {
    let cluster = injector.cluster.clone();
    let (world, mut kernels) = (&cluster.world, Vec::new());
    for node in cluster.list_nodes(&[NodeKind::Client]) {
        let world = world.clone();
        let kernel = run_without_error(&node, |client| async move {
            let file = client.open_path(PATH, OpenOptions::CREATE).await?;
            let inode_id = file.get_inode();
            file.close().await.map(|()| Kernel::mount_file(world, client, inode_id, 0))
        });
        kernels.push((node.clone(), kernel.await));
    }
    let mut operations = vec![Load, Store, Write];
    for operation in READING_OPERATIONS.into_iter().chain(WRITING_OPERATIONS) {
        operations.extend(std::iter::repeat_n(operation, world.draw_option([0, 0, 1, 3])));
    }
    let operations = fixed_operations.map_or(operations, <[_]>::to_vec);
    let word_count = world.draw_option([3, 8, 24]);
    tracing::info!("{word_count} words, {operations:?}");
    let workload =
        Arc::new(Workload { cluster: cluster.clone(), history: Mutex::default(), operations, word_count, kernels });
    let build_thread = |client_index: usize, thread_id| {
        let caller = world.draw_bool(0.7).then_some(CallerId(thread_id));
        Thread { workload: workload.clone(), client_index, kernel: workload.kernels[client_index].1.clone(), caller }
    };

    let mut runs = Vec::new();
    for (client_index, (node, _)) in workload.kernels.iter().enumerate() {
        for thread_id in 0..world.draw_value(1..=4) {
            let thread = build_thread(client_index, thread_id);
            runs.push(node.run_client(|_| thread.run_thread()));
        }
    }
    let runs = join_all(runs).shared();
    let pause_clients = async {
        while timeout(Duration::from_millis(world.draw_value(0..5000)), runs.clone()).await.is_err() {
            injector.pause_node(&cluster.draw_node(&[NodeKind::Client]), world.draw_duration(1000)).await;
        }
    };
    let fence_sizes = async |(node, kernel): &(Arc<Node>, Arc<Kernel>)| {
        while has_fences && timeout(Duration::from_millis(world.draw_value(0..3000)), runs.clone()).await.is_err() {
            let (kernel, duration) = (kernel.clone(), world.draw_duration(500));
            node.run_client(move |_| async move { kernel.fence_size(duration).await }).await;
        }
    };
    join3(runs.clone(), pause_clients, join_all(workload.kernels.iter().map(fence_sizes))).await;

    let thread = build_thread(0, 0);
    let read_file = async move {
        let (_, descriptor) = thread.run_call("open", thread.kernel.open_file(false, thread.caller)).await;
        thread.read_range(&descriptor, 0, MAX_WORD_COUNT * WORD_BYTES).await;
        thread.kernel.close_file(descriptor).await.await;
    };
    workload.kernels[0].0.run_client(|_| read_file).await;
    let violation = std::mem::take(&mut *workload.history.lock()).find_violation();
    assert!(violation.is_none(), "{}", violation.unwrap_or_default());
}
