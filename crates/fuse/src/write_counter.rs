//! Bounds the length of a write call whose arguments cannot be read, from its thread's I/O statistics.
//!
//! Linux 6.12 and later add the length of a whole call to `write_bytes` in `/proc/TID/io` before its first request. That
//! file is also readable for an io_uring worker and under Yama. It only spares a call the retention of its tail.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::MAX_CACHED_FILE_COUNT;
use crate::thread_paths::find_task_path;

/// What is certain about a request's part in its call. `false` means unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestRole {
    pub starts_call: bool,
    pub ends_call: bool,
    /// An upper bound of the length of a call that has started since the thread's last recorded request, or 0.
    pub max_call_bytes: u64,
}

impl RequestRole {
    pub fn may_start_call_of(self, byte_count: u64) -> bool {
        self.max_call_bytes == 0 || byte_count <= self.max_call_bytes
    }
}

#[derive(Default)]
struct ThreadCounter {
    /// A new thread starts with 0.
    last_value: u64,
    /// An upper bound of the bytes of the current call that are still to come. It includes writes to other mounts.
    remaining_bytes: u64,
}

impl ThreadCounter {
    fn record_request(&mut self, value: u64, length: u64) -> RequestRole {
        let increase = value.saturating_sub(std::mem::replace(&mut self.last_value, value));
        let bound = if increase > 0 { increase } else { self.remaining_bytes };
        self.remaining_bytes = bound.saturating_sub(length);
        RequestRole {
            starts_call: increase >= length && increase < value,
            ends_call: bound == length,
            max_call_bytes: increase,
        }
    }
}

#[derive(Default)]
pub struct WriteCounters {
    is_enabled: AtomicBool,
    threads: Mutex<FxHashMap<u32, (File, ThreadCounter)>>,
}

impl WriteCounters {
    /// Records that the kernel counts direct writes to FUSE files.
    pub fn enable_counters(&self) {
        self.is_enabled.store(true, Ordering::Relaxed);
    }

    /// Records a request of `length` bytes for which `thread_id` is waiting.
    pub fn record_request(&self, thread_id: u32, length: u64) -> RequestRole {
        if thread_id == 0 || !self.is_enabled.load(Ordering::Relaxed) {
            return RequestRole::default();
        }
        let read_entry = |(file, counter)| Some((read_counter(&file)?, file, counter));
        let open_entry = || Some((File::open(find_task_path(thread_id, "io")?).ok()?, ThreadCounter::default()));
        // The cached descriptor fails once its thread has exited, and a new thread can have the same ID.
        let cached_entry = self.threads.lock().remove(&thread_id);
        let Some((value, file, mut counter)) = cached_entry.and_then(read_entry).or_else(|| read_entry(open_entry()?))
        else {
            return RequestRole::default();
        };
        let role = counter.record_request(value, length);
        let mut threads = self.threads.lock();
        if threads.len() >= MAX_CACHED_FILE_COUNT {
            threads.clear();
        }
        threads.insert(thread_id, (file, counter));
        role
    }
}

fn read_counter(file: &File) -> Option<u64> {
    let mut buffer = [0; 512];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let text = std::str::from_utf8(&buffer[..length]).ok()?;
    text.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_ends_its_call_only_if_the_counter_leaves_no_bytes() {
        let mut counter = ThreadCounter::default();
        for (value, length, starts_call, ends_call) in [
            // The thread's entry may have been dropped during the call.
            (300, 100, false, false),
            (300, 200, false, true),
            (400, 100, true, true),
            // The thread has also written 50 bytes to another file system.
            (550, 100, true, false),
            (650, 100, true, true),
            // The kernel has not counted this call.
            (650, 100, false, false),
        ] {
            let role = counter.record_request(value, length);
            assert_eq!((role.starts_call, role.ends_call), (starts_call, ends_call), "{value}");
        }
        let role = counter.record_request(750, 50);
        assert_eq!([100, 101].map(|byte_count| role.may_start_call_of(byte_count)), [true, false]);
    }
}
