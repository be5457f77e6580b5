//! Clients share the pages of a mapped file through model kernels, before and during `upgrade finish`.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_kernel_cache::CallerId;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::run_without_error;
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::kernel::{Descriptor, Kernel, WORD_BYTES};
use crate::node::NodeKind;
use crate::settings::Settings;

const PATH: &str = "/watched";
const THREAD_COUNT_PER_CLIENT: usize = 2;
/// Each thread has a counter. It stays below 256, because a reader can see a part of a stored word.
const STEP_COUNT: u64 = 60;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const APPENDED_WORD: [u8; WORD_BYTES as usize] = [0xff; WORD_BYTES as usize];

pub(super) fn adjust_settings(settings: &mut Settings) {
    super::kernel_pages::adjust_settings(settings);
    settings.initial_version = epochfs_types::FeatureVersion::V3;
}

/// The file has one counter for each thread, and appended words after them.
struct Workload {
    cluster: Arc<Cluster>,
    saved_counters: Mutex<Vec<u64>>,
    /// Whether the first client also truncates the appended words.
    has_truncations: bool,
}

struct Thread {
    workload: Arc<Workload>,
    kernel: Arc<Kernel>,
    index: usize,
    descriptor: Arc<Descriptor>,
}

impl Thread {
    async fn run_step(&self) {
        let (Workload { cluster, saved_counters, has_truncations }, kernel) = (&*self.workload, &self.kernel);
        let (world, descriptor, caller) = (&cluster.world, &self.descriptor, Some(CallerId(self.index as u32)));
        let counter_count = saved_counters.lock().len() as u64;
        match world.draw_value(0..8) {
            choice @ 0..3 if descriptor.is_writable => {
                let (offset, value) = (self.index as u64 * WORD_BYTES, saved_counters.lock()[self.index] + 1);
                if choice == 0 {
                    kernel.write_file(descriptor, Some(offset), value.to_le_bytes().into(), caller).await;
                } else {
                    let old_value = kernel.exchange_word(descriptor, offset, Some(value), caller).await;
                    assert_eq!(old_value, Some(value - 1), "wrong data: counter {} was replaced", self.index);
                }
                kernel.sync_file(descriptor).await;
                saved_counters.lock()[self.index] = value;
            }
            3 if descriptor.is_writable && *has_truncations && self.index < THREAD_COUNT_PER_CLIENT => {
                kernel.truncate_file(descriptor, counter_count * WORD_BYTES, caller).await;
            }
            4 if descriptor.is_writable => _ = kernel.write_file(descriptor, None, APPENDED_WORD.into(), caller).await,
            5 => {
                let offset = kernel.get_size(caller).await - WORD_BYTES;
                let data = kernel.send_file(descriptor, offset, caller).await;
                let is_checked = offset >= counter_count * WORD_BYTES && !has_truncations;
                let is_complete = !data.is_empty() && !data.contains(&0);
                assert!(is_complete || !is_checked, "wrong data: sendfile at offset {offset} returns {data:?}");
            }
            _ => self.check_counter(world.draw_value(0..counter_count)).await,
        }
    }

    async fn check_counter(&self, index: u64) {
        let saved_value = self.workload.saved_counters.lock()[index as usize];
        let value = self.kernel.exchange_word(&self.descriptor, index * WORD_BYTES, None, None).await;
        assert!(value >= Some(saved_value), "wrong data: counter {index} is {value:?}, but {saved_value} was saved");
    }

    async fn run_thread(self) {
        for _ in 0..STEP_COUNT {
            if timeout(CALL_TIMEOUT, self.run_step()).await.is_err() {
                panic!("stuck call of thread {}: {}", self.index, self.kernel.describe_state());
            }
            if self.workload.cluster.world.draw_bool(0.2) {
                sleep(self.workload.cluster.world.draw_duration(100)).await;
            }
        }
        self.kernel.close_file(self.descriptor).await.await;
    }
}

/// Mappings see every saved change, keep the other clients' bytes of their pages, and wait for no close.
pub(super) async fn mappings_before_the_upgrade(injector: Arc<Injector>) {
    let cluster = injector.cluster.clone();
    let (world, nodes) = (&cluster.world, cluster.list_nodes(&[NodeKind::Client]));
    let counter_count = nodes.len() * THREAD_COUNT_PER_CLIENT;
    let size = counter_count as u64 * WORD_BYTES;
    let (saved_counters, has_truncations) = (Mutex::new(vec![0; counter_count]), world.draw_bool(0.5));
    let workload = Arc::new(Workload { cluster: cluster.clone(), saved_counters, has_truncations });
    let mut threads = Vec::new();
    for (client_index, node) in nodes.iter().enumerate() {
        let (workload, is_writable) = (workload.clone(), client_index == 0 || world.draw_bool(0.7));
        let client_threads = run_without_error(node, move |client| async move {
            let file = client.open_path(PATH, OpenOptions::CREATE).await?;
            file.set_size(size).await?;
            let kernel = Kernel::mount_file(workload.cluster.world.clone(), client, file.get_inode(), size);
            file.close().await?;
            let mut threads = Vec::new();
            for index in client_index * THREAD_COUNT_PER_CLIENT..(client_index + 1) * THREAD_COUNT_PER_CLIENT {
                let descriptor = kernel.open_file(is_writable, None).await;
                threads.push(Thread { workload: workload.clone(), kernel: kernel.clone(), index, descriptor });
            }
            Ok(threads)
        });
        threads.extend(client_threads.await.into_iter().map(|thread| (node, thread)));
    }
    let runs = join_all(threads.into_iter().map(|(node, thread)| node.run_client(|_| thread.run_thread())));
    let finish_upgrade = async {
        if world.draw_bool(0.5) {
            sleep(world.draw_duration(5000)).await;
            // It is refused until each session has shown its version to the leader.
            while cluster.create_admin_client().finish_upgrade().await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    join(runs, finish_upgrade).await;
    let read_counters = move |client: epochfs_client::Client| async move {
        Ok(client.open_path(PATH, OpenOptions::READ).await?.read(0, size).await?.concat())
    };
    let expected = Vec::from_iter(workload.saved_counters.lock().iter().flat_map(|value| value.to_le_bytes()));
    assert_eq!(run_without_error(&nodes[0], read_counters).await, expected, "wrong data in the final counters");
}
