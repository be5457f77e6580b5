//! Random operations against the reference model, with a power loss before random disk operations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, DiskFaults, MemoryDisk};
use epochfs_store::{Store, StoreError, StoreOptions};
use epochfs_types::{DataId, Extent, GroupIndex};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::host::{Observed, run_simulation};
use crate::reference::{FILE_COUNT, ReferenceGroup};
use crate::support::*;

const GROUPS: [GroupIndex; 3] = [GroupIndex(0), GroupIndex(300), GroupIndex(65_535)];
/// Each step is identified by an event of this value plus its index.
const FIRST_EVENT: u64 = 1000;

/// Everything that a caller can observe, apart from payloads.
#[derive(Clone, Debug, PartialEq)]
struct Observation {
    groups: Vec<(Vec<Extent>, Vec<DataId>, EventList)>,
    server_record: Vec<u8>,
}

impl Observation {
    fn new(store: &TestStore) -> Self {
        let observe_group = |&group| {
            let extents = list_extents(store, group);
            let guard = store.lock_group(group);
            (extents, guard.list_data_ids(), guard.get_metadata().clone())
        };
        Self { groups: GROUPS.iter().map(observe_group).collect(), server_record: store.get_server_record() }
    }
}

/// The disks that a power loss would have left, and the number of steps that were known to be durable then.
struct CrashImage {
    disks: Vec<MemoryDisk>,
    durable_step_count: usize,
}

struct CrashRecorder {
    random: StdRng,
    disks: Vec<MemoryDisk>,
    durable_step_count: usize,
    images: Vec<CrashImage>,
}

impl CrashRecorder {
    fn record_image(&mut self) {
        let disks = self.disks.iter().map(|disk| disk.copy_after_power_loss(self.random.random())).collect();
        self.images.push(CrashImage { disks, durable_step_count: self.durable_step_count });
    }
}

struct Harness {
    random: StdRng,
    options: StoreOptions,
    recorder: Arc<Mutex<CrashRecorder>>,
    /// The model and the store's observation after each step.
    history: Vec<(Vec<ReferenceGroup>, Observation)>,
}

impl Harness {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let disks = (0..random.random_range(1..=2)).map(|index| MemoryDisk::new(&format!("disk-{index}"), 64 * MIB));
        let disks = disks.collect();
        let recorder =
            CrashRecorder { random: StdRng::seed_from_u64(!seed), disks, durable_step_count: 0, images: Vec::new() };
        let options = StoreOptions {
            segment_bytes: Some(random.random_range(1..300 * KIB)),
            journal_bytes: Some(random.random_range(1..30 * KIB)),
            writer_count: random.random_range(1..4),
            compaction_delay: Duration::ZERO,
            ..StoreOptions::default()
        };
        Self { random, options, recorder: Arc::new(Mutex::new(recorder)), history: Vec::new() }
    }

    async fn open_observed_store(&self, image_probability: f64) -> TestStore {
        let recorder = self.recorder.clone();
        let observer = Arc::new(move || {
            let mut recorder = recorder.lock();
            if recorder.random.random_bool(image_probability) {
                recorder.record_image();
            }
        });
        let disks = self.recorder.lock().disks.clone();
        let disks =
            disks.into_iter().map(|inner| Arc::new(Observed { inner, observer: observer.clone() }) as Arc<dyn Disk>);
        Store::open(disks.collect(), self.options.clone()).await.unwrap()
    }

    /// Gives every group state, since a deletion reaches only the groups that exist.
    async fn create_groups(&mut self) {
        let disks = self.recorder.lock().disks.clone();
        let store = open_store(&disks, &self.options).await.unwrap();
        for group in GROUPS {
            store.lock_group(group).commit(Vec::new(), Some(0)).unwrap();
        }
        store.sync_all().await.unwrap();
        self.history.push((vec![ReferenceGroup::default(); GROUPS.len()], Observation::new(&store)));
    }

    async fn run_step(&mut self, store: &TestStore) {
        let event = FIRST_EVENT + self.history.len() as u64;
        let mut models = self.history.last().unwrap().0.clone();
        let group_index = self.random.random_range(0..GROUPS.len());
        let choice = self.random.random_range(0..100);
        match choice {
            0..4 => {
                let data_id = DataId(self.random.random_range(0..FILE_COUNT));
                models.iter_mut().for_each(|model| model.delete_data(data_id));
                store.delete_data(vec![DataId(event), data_id]).await.unwrap();
            }
            4..6 => store.put_server_record(event.to_le_bytes().to_vec()).await.unwrap(),
            _ => {
                let operations = (0..self.random.random_range(1..4))
                    .map(|_| models[group_index].generate_operation(&mut self.random));
                let position = store.lock_group(GROUPS[group_index]).commit(operations.collect(), Some(event)).unwrap();
                if choice < 20 {
                    store.wait_synced(position).await.unwrap();
                }
            }
        }
        models[group_index].check_store(store, GROUPS[group_index], &mut self.random);
        self.history.push((models, Observation::new(store)));
        if choice < 20 {
            self.recorder.lock().durable_step_count = self.history.len() - 1;
        } else if choice < 50 {
            tokio::time::sleep(Duration::from_millis(self.random.random_range(1..10))).await;
        }
    }

    /// Panics unless `store` has the state after some step that is not before `durable_step_count`. Returns that step.
    async fn check_recovery(&mut self, store: &TestStore, durable_step_count: usize) -> usize {
        let observation = Observation::new(store);
        let server_event = observation.server_record.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
        let events = observation.groups.iter().flat_map(|(.., events)| events.0.iter().copied()).chain(server_event);
        let step_count = events.max().unwrap().saturating_sub(FIRST_EVENT) as usize;
        assert!(step_count >= durable_step_count, "recovered {step_count} of {durable_step_count} durable steps");
        let (models, expected_observation) = &self.history[step_count];
        assert_eq!(observation, *expected_observation);
        models.iter().zip(GROUPS).for_each(|(model, group)| model.check_store(store, group, &mut self.random));
        assert_eq!(find_corrupt_extents(store).await, []);
        step_count
    }

    async fn check_images(&mut self) {
        let images = std::mem::take(&mut self.recorder.lock().images);
        for image in images {
            let store = open_store(&image.disks, &self.options).await.unwrap();
            self.check_recovery(&store, image.durable_step_count).await;
        }
    }

    /// Ends `store` by a process crash, a power loss or a failed sync.
    async fn crash_store(&mut self, store: TestStore) {
        let disks = self.recorder.lock().disks.clone();
        let choice = self.random.random_range(0..3);
        if choice == 0 {
            disks.iter().for_each(|disk| disk.set_faults(DiskFaults { fail_syncs: true, ..DiskFaults::default() }));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        drop(store);
        for disk in disks {
            disk.set_faults(DiskFaults::default());
            if choice == 1 {
                disk.lose_power(self.random.random());
            }
        }
    }
}

async fn run_random_history(seed: u64) {
    let mut harness = Harness::new(seed);
    harness.create_groups().await;
    let mut reported_position = 0;
    for _ in 0..4 {
        let store = harness.open_observed_store(0.03).await;
        assert!(store.get_synced_position() >= reported_position);
        let durable_step_count = harness.recorder.lock().durable_step_count;
        let step_count = harness.check_recovery(&store, durable_step_count).await;
        harness.check_images().await;
        harness.history.truncate(step_count + 1);
        // What a recovery has returned must survive the next power loss.
        harness.recorder.lock().durable_step_count = step_count;
        harness.recorder.lock().record_image();
        for _ in 0..harness.random.random_range(1..80) {
            harness.run_step(&store).await;
        }
        reported_position = store.get_synced_position();
        harness.crash_store(store).await;
        harness.check_images().await;
    }
}

#[test]
fn recovery_yields_a_prefix_that_includes_every_synced_commit() {
    let seed_count = std::env::var("STORE_SEED_COUNT").map_or(60, |count| count.parse().unwrap());
    let coverage: BTreeSet<_> =
        (0..seed_count).flat_map(|seed| run_simulation(seed, run_random_history(seed))).collect();
    for name in ["store_compaction", "store_snapshot", "store_frame_repaired", "store_failed"] {
        assert!(coverage.contains(name), "no seed reached {name}");
    }
}

#[test]
fn interrupted_format_is_repeated() {
    run_simulation(0, async {
        for seed in 0..20 {
            let harness = Harness::new(seed);
            harness.open_observed_store(1.0).await;
            let images = std::mem::take(&mut harness.recorder.lock().images);
            assert!(images.len() > 5);
            for image in images {
                assert_eq!(open_store(&image.disks, &harness.options).await.unwrap().list_groups(), []);
            }
        }
    });
}

#[test]
fn failed_write_or_sync_fails_the_store() {
    let no_faults = DiskFaults::default();
    for faults in [DiskFaults { fail_writes: true, ..no_faults }, DiskFaults { fail_syncs: true, ..no_faults }] {
        run_simulation(0, async move {
            let (disk, store) = create_store(16 * MIB).await;
            let synced_position = put_durable_extent(&store, create_extent(1, 1, 0..100)).unwrap();
            store.sync_all().await.unwrap();
            disk.set_faults(faults);
            let position = put_durable_extent(&store, create_extent(2, 1, 100..200)).unwrap();
            let error = store.run_until_failed().await;
            assert!(matches!(&error, StoreError::Io { path, .. } if path.starts_with("disk/segment-")), "{error}");
            disk.set_faults(no_faults);
            assert_eq!(store.wait_synced(position).await, Err(error.clone()));
            assert_eq!(store.wait_synced(synced_position).await, Ok(()));
            assert_eq!(put_durable_extent(&store, create_extent(3, 1, 0..1)), Err(error.clone()));
            assert_eq!(store.delete_data(vec![DataId(1)]).await, Err(error));
        });
    }
}
