//! A disk with a bandwidth limit, so that many servers on one machine can each be their own bottleneck.

use std::io::{self, IoSlice};
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Disk, DiskFile, DiskSpace};

/// Transfers that follow each other within this time run at the full rate, despite the latency of a wake-up.
const MAX_CREDIT: Duration = Duration::from_millis(5);

/// One queue for the reads and writes of all files, served in order of arrival.
#[derive(Debug)]
struct Throttle {
    bytes_per_second: NonZero<u64>,
    queue_end_time: Mutex<Instant>,
}

impl Throttle {
    /// Returns the time at which a transfer that arrives at `now` ends.
    fn enqueue_transfer(&self, length: usize, now: Instant) -> Instant {
        let mut end_time = self.queue_end_time.lock();
        let start_time = (*end_time).max(now.checked_sub(MAX_CREDIT).unwrap_or(now));
        *end_time = start_time + Duration::from_secs_f64(length as f64 / self.bytes_per_second.get() as f64);
        *end_time
    }

    fn run_transfer(&self, length: usize, transfer: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let end_time = self.enqueue_transfer(length, Instant::now());
        let result = transfer();
        std::thread::sleep(end_time.saturating_duration_since(Instant::now()));
        result
    }
}

/// Limits the sum of a disk's reads and writes. It sleeps in real time, so it is not for simulations.
#[derive(Debug)]
pub struct ThrottledDisk {
    disk: Arc<dyn Disk>,
    throttle: Arc<Throttle>,
}

impl ThrottledDisk {
    /// Wraps `disk`.
    pub fn new(disk: Arc<dyn Disk>, bytes_per_second: NonZero<u64>) -> Self {
        Self { disk, throttle: Arc::new(Throttle { bytes_per_second, queue_end_time: Mutex::new(Instant::now()) }) }
    }
}

impl Disk for ThrottledDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(ThrottledFile { file: self.disk.open_file(name)?, throttle: self.throttle.clone() }))
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(ThrottledFile { file: self.disk.open_direct_file(name)?, throttle: self.throttle.clone() }))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(ThrottledFile { file: self.disk.open_existing_file(name)?, throttle: self.throttle.clone() }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.disk.get_space()
    }

    fn get_name(&self) -> String {
        self.disk.get_name()
    }

    fn get_mount_point(&self) -> Option<String> {
        self.disk.get_mount_point()
    }

    fn was_empty_at_open(&self) -> bool {
        self.disk.was_empty_at_open()
    }

    fn get_file_system_id(&self) -> Option<u64> {
        self.disk.get_file_system_id()
    }
}

#[derive(Debug)]
struct ThrottledFile {
    file: Arc<dyn DiskFile>,
    throttle: Arc<Throttle>,
}

impl DiskFile for ThrottledFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.throttle.run_transfer(buffer.len(), || self.file.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        let length = buffers.iter().map(|buffer| buffer.len()).sum();
        self.throttle.run_transfer(length, || self.file.write_at(offset, buffers))
    }

    fn reload_from_disk(&self) -> io::Result<()> {
        self.file.reload_from_disk()
    }

    fn get_identity(&self) -> io::Result<u128> {
        self.file.get_identity()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_queue_behind_each_other_and_idle_time_earns_little_credit() {
        let start_time = Instant::now();
        let throttle = Throttle { bytes_per_second: NonZero::new(1000).unwrap(), queue_end_time: start_time.into() };
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        assert_eq!(throttle.enqueue_transfer(2000, start_time), get_time(2));
        assert_eq!(throttle.enqueue_transfer(1000, get_time(1)), get_time(3));
        assert_eq!(throttle.enqueue_transfer(1000, get_time(10)), get_time(11) - MAX_CREDIT);
    }
}
