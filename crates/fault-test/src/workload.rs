//! The load that one client puts on its mount.
//!
//! All clients overwrite and read the blocks of one shared file, through descriptors that stay open, and a few blocks
//! get most of the traffic. Each also saves checkpoint files, reads those of the others, and deletes its old ones.
//! Nobody reads a second shared file until the end, so its writes are buffered under claims.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::content::{BLOCK_SIZE_BYTES, create_checkpoint, fill_block, identify_block};
use crate::history::{FIRST_VICTIM_THREAD_ID, Operation, Recorder, get_time};

const SHARED_BLOCK_COUNT: u64 = 2048;
/// More than one FUSE request holds, so the kernel splits the largest writes.
const MAX_BLOCKS_PER_WRITE: u64 = 20;
/// One thread observes the epoch, one handles checkpoints, and the others use the shared file.
const THREAD_COUNT: u64 = 5;
/// A further thread writes the second shared file. Its ID is this plus the index of its client.
const FIRST_SLAB_THREAD_ID: u64 = 1 << 20;
/// The blocks of that file, which follow those of the first in the history.
const SLAB_BLOCKS: Range<u64> = SHARED_BLOCK_COUNT..SHARED_BLOCK_COUNT + 4096;
/// All clients advance by one block in this time, so no later write hides a reordering from the final read.
const SLAB_BLOCK_TIME: Duration = Duration::from_millis(200);
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(20);
/// Number of recent checkpoints that a client keeps, beside every [`RETAINED_CHECKPOINT_INTERVAL`]th one.
const RECENT_CHECKPOINT_COUNT: usize = 8;
const RETAINED_CHECKPOINT_INTERVAL: u64 = 32;
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_SIZE_BYTES: usize = 4096;

/// One thread of a client.
struct Worker<'a> {
    mount_point: &'a Path,
    recorder: Recorder,
    generator: SmallRng,
    /// The next ID of a write or a checkpoint. Its upper bits are the thread's ID.
    next_id: u64,
}

/// Identifies one client of a run.
#[derive(clap::Args)]
pub struct ClientArguments {
    /// An epochfs mount
    mount_point: PathBuf,
    /// An existing local directory for the history files
    history_directory: PathBuf,
    /// A number that no other client of the run has
    client_index: u64,
}

/// Runs one client's load until `is_running` returns `false`.
pub fn run_load(client: &ClientArguments, metrics_url: &str, is_running: &(dyn Fn() -> bool + Sync)) -> Result<()> {
    fs::create_dir_all(client.mount_point.join("saved"))?;
    let run_thread = |thread_index| {
        let mut worker = Worker::new(client, thread_index)?;
        match thread_index {
            0 => worker.observe_epochs(metrics_url, is_running),
            1 => worker.run_checkpoints(is_running),
            _ => worker.run_blocks(is_running),
        }
    };
    thread::scope(|scope| {
        let mut threads: Vec<_> =
            (0..THREAD_COUNT).map(|thread_index| scope.spawn(move || run_thread(thread_index))).collect();
        let slab_thread_id = FIRST_SLAB_THREAD_ID + client.client_index;
        threads.push(scope.spawn(move || Worker::with_thread_id(client, slab_thread_id)?.run_slabs(is_running)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a worker does not panic"))
    })
}

/// Writes slabs until the mount has ended.
pub fn run_victim(client: &ClientArguments) -> Result<()> {
    // A `stat` of the file would ask every mount that has claims.
    let is_running = || fs::metadata(client.mount_point.join("saved")).is_ok();
    let file = open_slabs(&client.mount_point)?;
    Worker::with_thread_id(client, FIRST_VICTIM_THREAD_ID + client.client_index)?.write_slabs(&file, &is_running)
}

fn open_slabs(mount_point: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(mount_point.join("slabs"))
}

fn fetch_metrics(url: &str) -> Result<String, ureq::Error> {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    agent.get(url).call()?.into_body().read_to_string()
}

fn find_metric(metrics: &str, name: &str) -> Result<u64> {
    let value = metrics.lines().find(|line| line.starts_with(name)).and_then(|line| line.rsplit(' ').next());
    Ok(value.with_context(|| format!("the metrics have no {name}"))?.parse()?)
}

pub fn read_metric(url: &str, name: &str) -> Result<u64> {
    find_metric(&fetch_metrics(url)?, name)
}

/// Reads every block of the shared files and every checkpoint.
pub fn read_everything(client: &ClientArguments) -> Result<()> {
    let mut worker = Worker::new(client, 0)?;
    let file = File::open(client.mount_point.join("shared")).context("cannot open the shared file")?;
    (0..SHARED_BLOCK_COUNT).try_for_each(|block| worker.read_block(&file, block))?;
    let file = File::open(client.mount_point.join("slabs")).context("cannot open the file of slabs")?;
    SLAB_BLOCKS.into_iter().try_for_each(|block| worker.read_block(&file, block))?;
    worker.list_checkpoints()?.into_iter().try_for_each(|checkpoint_id| worker.read_checkpoint(checkpoint_id))
}

impl<'a> Worker<'a> {
    fn new(client: &'a ClientArguments, thread_index: u64) -> Result<Self> {
        Self::with_thread_id(client, client.client_index * THREAD_COUNT + thread_index)
    }

    fn with_thread_id(client: &'a ClientArguments, thread_id: u64) -> Result<Self> {
        let (recorder, generator) =
            (Recorder::create(&client.history_directory, thread_id)?, SmallRng::seed_from_u64(thread_id));
        Ok(Self { mount_point: &client.mount_point, recorder, generator, next_id: (thread_id << 32) + 1 })
    }

    fn observe_epochs(&mut self, metrics_url: &str, is_running: &dyn Fn() -> bool) -> Result<()> {
        while is_running() {
            let start_time = get_time();
            // A mount that was paused during a request closes the connection.
            if let Ok(metrics) = fetch_metrics(metrics_url) {
                let epoch = find_metric(&metrics, "epochfs_client_epoch")?;
                self.recorder.record_event(start_time, Operation::ObserveEpoch { epoch }, None)?;
            }
            thread::sleep(OBSERVATION_INTERVAL);
        }
        Ok(())
    }

    fn take_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id - 1
    }

    fn run_blocks(&mut self, is_running: &dyn Fn() -> bool) -> Result<()> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).truncate(false).open(self.mount_point.join("shared"))?;
        while is_running() {
            let block =
                (self.generator.random::<f64>().powi(4) * (SHARED_BLOCK_COUNT - MAX_BLOCKS_PER_WRITE) as f64) as u64;
            match self.generator.random_range(0..20) {
                0 => self.sync_blocks(&file)?,
                1 => self.write_blocks(&file, block, MAX_BLOCKS_PER_WRITE)?,
                2..8 => self.write_blocks(&file, block, 1)?,
                _ => self.read_block(&file, block)?,
            }
        }
        self.sync_blocks(&file)
    }

    fn run_slabs(&mut self, is_running: &dyn Fn() -> bool) -> Result<()> {
        self.write_slabs(&open_slabs(self.mount_point)?, is_running)
    }

    fn write_slabs(&mut self, file: &File, is_running: &dyn Fn() -> bool) -> Result<()> {
        while is_running() {
            let block_index = get_time() / SLAB_BLOCK_TIME.as_micros() as u64 + self.generator.random_range(0..3);
            match self.generator.random_range(0..20) {
                0 => self.sync_blocks(file)?,
                _ => self.write_blocks(file, SLAB_BLOCKS.start + block_index % SLAB_BLOCKS.count() as u64, 1)?,
            }
            thread::sleep(SLAB_BLOCK_TIME.mul_f64(self.generator.random()));
        }
        self.sync_blocks(file)
    }

    fn sync_blocks(&mut self, file: &File) -> Result<()> {
        self.recorder.record_event(get_time(), Operation::Sync, file.sync_all().err()).map(drop)
    }

    fn write_blocks(&mut self, file: &File, first_block: u64, block_count: u64) -> Result<()> {
        let write_id = self.take_id();
        let misalignment = self.generator.random_range(0..PAGE_SIZE_BYTES);
        let mut buffer = vec![0; misalignment + block_count as usize * BLOCK_SIZE_BYTES];
        for (block, index) in buffer[misalignment..].chunks_mut(BLOCK_SIZE_BYTES).zip(first_block..) {
            fill_block(block, write_id, index);
        }
        let start_time = get_time();
        let error = file.write_all_at(&buffer[misalignment..], first_block * BLOCK_SIZE_BYTES as u64).err();
        self.recorder
            .record_event(start_time, Operation::WriteBlocks { write_id, first_block, block_count }, error)
            .map(drop)
    }

    fn read_block(&mut self, file: &File, block: u64) -> Result<()> {
        let mut buffer = vec![0; BLOCK_SIZE_BYTES];
        let start_time = get_time();
        let result = file.read_at(&mut buffer, block * BLOCK_SIZE_BYTES as u64);
        let value = identify_block(&buffer[..*result.as_ref().unwrap_or(&0)], block);
        self.recorder.record_event(start_time, Operation::ReadBlock { block, value }, result.err()).map(drop)
    }

    fn run_checkpoints(&mut self, is_running: &dyn Fn() -> bool) -> Result<()> {
        let mut recent_ids = VecDeque::new();
        while is_running() {
            let checkpoint_id = self.take_id();
            let start_time = get_time();
            let error = self.save_checkpoint(checkpoint_id).err();
            let is_saved =
                self.recorder.record_event(start_time, Operation::SaveCheckpoint { checkpoint_id }, error)?;
            if is_saved && !checkpoint_id.is_multiple_of(RETAINED_CHECKPOINT_INTERVAL) {
                recent_ids.push_back(checkpoint_id);
            }
            if let Some(checkpoint_id) = self.list_checkpoints()?.choose(&mut self.generator) {
                self.read_checkpoint(*checkpoint_id)?;
            }
            for checkpoint_id in recent_ids.drain(..recent_ids.len().saturating_sub(RECENT_CHECKPOINT_COUNT)) {
                let (start_time, path) = (get_time(), self.get_checkpoint_path(checkpoint_id));
                self.recorder.record_event(
                    start_time,
                    Operation::DeleteCheckpoint { checkpoint_id },
                    fs::remove_file(path).err(),
                )?;
            }
            thread::sleep(CHECKPOINT_INTERVAL);
        }
        Ok(())
    }

    fn get_checkpoint_path(&self, checkpoint_id: u64) -> PathBuf {
        self.mount_point.join("saved").join(checkpoint_id.to_string())
    }

    /// Writes the file in unaligned records, closes it without `fsync`, and publishes it by renaming.
    fn save_checkpoint(&mut self, checkpoint_id: u64) -> io::Result<()> {
        let temporary_path = self.mount_point.join(format!("unsaved-{checkpoint_id}"));
        let mut file = File::create_new(&temporary_path)?;
        let record_bytes = *[47_008, 1 << 20, 1_300_001].choose(&mut self.generator).expect("the list is not empty");
        create_checkpoint(checkpoint_id).chunks(record_bytes).try_for_each(|record| file.write_all(record))?;
        // Dropping a file ignores the result of `close`.
        nix::unistd::close(file)?;
        fs::rename(temporary_path, self.get_checkpoint_path(checkpoint_id))
    }

    fn list_checkpoints(&self) -> Result<Vec<u64>> {
        let entries = self.mount_point.join("saved").read_dir().context("cannot list the checkpoints")?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().parse()?)).collect()
    }

    fn read_checkpoint(&mut self, checkpoint_id: u64) -> Result<()> {
        let start_time = get_time();
        let result = fs::read(self.get_checkpoint_path(checkpoint_id));
        let is_correct = result.as_ref().is_ok_and(|data| *data == create_checkpoint(checkpoint_id));
        self.recorder
            .record_event(start_time, Operation::ReadCheckpoint { checkpoint_id, is_correct }, result.err())
            .map(drop)
    }
}
