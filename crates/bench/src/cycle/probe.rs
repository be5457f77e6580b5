//! Measures stalls during a checkpoint, which its buffered writes would hide.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use epochfs_runtime::{Buffer, Task};

use crate::data::fill_data;
use crate::file_system::{AccessMode, FileSystem};

pub(super) const PROBE_PATH: &str = "cycle-probe";
const WRITE_BYTES: usize = 4096;
/// At least one stripe, so that consecutive writes go to different groups.
const OFFSET_STEP: u64 = 4 << 20;
const PAUSE: Duration = Duration::from_millis(5);

/// Saves one small write after another, each in another stripe of one file.
pub(super) struct Probe {
    is_stopped: Arc<AtomicBool>,
    task: Task<Result<Duration>>,
}

impl Probe {
    pub fn start(file_system: FileSystem) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        Self { task: file_system.spawn_task(write_until_stopped(file_system.clone(), is_stopped.clone())), is_stopped }
    }

    /// Returns the longest time that one write and its sync took.
    pub async fn stop(self) -> Result<Duration> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.task.await
    }
}

async fn write_until_stopped(file_system: FileSystem, is_stopped: Arc<AtomicBool>) -> Result<Duration> {
    let file = file_system.open_file(PROBE_PATH, AccessMode::Write).await?;
    let mut longest_time = Duration::ZERO;
    while !is_stopped.load(Ordering::Relaxed) {
        let (offset, mut data) = (rand::random_range(0..4096) * OFFSET_STEP, Buffer::allocate(WRITE_BYTES));
        fill_data(0, offset, &mut data);
        let start_time = Instant::now();
        file.write(offset, data).await?;
        file.save().await?;
        longest_time = longest_time.max(start_time.elapsed());
        tokio::time::sleep(PAUSE).await;
    }
    file.save_and_close().await?;
    Ok(longest_time)
}
