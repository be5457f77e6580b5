//! Counts requests and bytes by the caller's job and user. See `journal/design/job-statistics.md`.
//!
//! A request only updates the counters of its thread. Another thread reads the job from `/proc`, once per interval, because
//! that read waits for locks whose holder can be waiting for a reply.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::Client;
use epochfs_client::metadata::{Load, LoadSource, MAX_LOAD_NAME_BYTES, UNKNOWN_LOAD_NAME};
use nix::unistd::{Uid, User};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::caller::Caller;
use crate::caller::thread_paths::find_thread_path;

const INTERVAL: Duration = Duration::from_secs(1);
const SHARD_COUNT: usize = 32;
/// Upper limit of the threads that read `/proc` at once.
const MAX_READER_COUNT: usize = 16;
const MAX_USER_NAME_COUNT: usize = 4096;
/// The job of a process without the variable.
const NO_JOB_NAME: &str = "(none)";

/// A thread ID and a user ID.
type CallerKey = (u32, Option<u32>);

#[derive(Default)]
struct CallerEntry {
    load: Load,
    /// The result of the last successful read.
    job: Option<String>,
    /// Whether a read has started in this interval. `execve` can change the job, and a thread ID can be reused.
    has_recent_read: bool,
    is_reading: bool,
}

#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<FxHashMap<CallerKey, CallerEntry>>);

pub struct JobStatistics {
    variable_name: String,
    shards: [Shard; SHARD_COUNT],
    reader_permits: Arc<Semaphore>,
    runtime: Handle,
}

impl JobStatistics {
    /// The environment variable `variable_name` of a process names its job.
    pub fn new(variable_name: String) -> Arc<Self> {
        let reader_permits = Arc::new(Semaphore::new(MAX_READER_COUNT));
        Arc::new(Self { variable_name, shards: Default::default(), reader_permits, runtime: Handle::current() })
    }

    fn get_shard(&self, thread_id: u32) -> &Mutex<FxHashMap<CallerKey, CallerEntry>> {
        &self.shards[thread_id as usize % SHARD_COUNT].0
    }

    /// Counts a request, unless the kernel has sent it by itself, as for a release or the writeback of pages.
    pub fn record_request(self: &Arc<Self>, caller: Caller) {
        if (caller.thread_id, caller.user_id) != (0, Some(0)) {
            self.record_load(caller, Load { operations: 1, ..Load::default() });
        }
    }

    pub fn record_transfer(self: &Arc<Self>, caller: Caller, read_bytes: u64, written_bytes: u64) {
        self.record_load(caller, Load { operations: 0, read_bytes, written_bytes });
    }

    fn record_load(self: &Arc<Self>, Caller { thread_id, user_id, .. }: Caller, load: Load) {
        let mut entries = self.get_shard(thread_id).lock();
        let entry = entries.entry((thread_id, user_id)).or_default();
        entry.load += load;
        if entry.has_recent_read || entry.is_reading || thread_id == 0 {
            return;
        }
        // Without a permit, the thread's next request tries again.
        let Ok(permit) = self.reader_permits.clone().try_acquire_owned() else { return };
        (entry.has_recent_read, entry.is_reading) = (true, true);
        drop(entries);
        let statistics = self.clone();
        self.runtime.spawn_blocking(move || {
            let (job, _permit) = (read_job(thread_id, &statistics.variable_name), permit);
            statistics.get_shard(thread_id).lock().entry((thread_id, user_id)).and_modify(|entry| {
                (entry.job, entry.is_reading) = (job.or(entry.job.take()), false);
            });
        });
    }

    /// Returns the counts of the interval by job and user ID, and forgets the idle threads.
    fn take_counts(&self) -> Vec<(Option<String>, Option<u32>, Load)> {
        let mut counts = Vec::new();
        for shard in &self.shards {
            shard.0.lock().retain(|(_, user_id), entry| {
                let is_idle = entry.load == Load::default();
                // The counts wait one interval for a read that has just started.
                let awaits_read = std::mem::take(&mut entry.has_recent_read) && entry.is_reading && entry.job.is_none();
                if !is_idle && !awaits_read {
                    counts.push((entry.job.clone(), *user_id, std::mem::take(&mut entry.load)));
                }
                !is_idle || entry.is_reading
            });
        }
        counts
    }

    /// Passes the counts of each interval to `client`.
    pub async fn report_loads(self: Arc<Self>, client: Client) {
        let mut user_names = FxHashMap::default();
        loop {
            tokio::time::sleep(INTERVAL).await;
            let mut loads = BTreeMap::<_, Load>::new();
            for (job, user_id, load) in self.take_counts() {
                if !user_names.contains_key(&user_id) {
                    if user_names.len() == MAX_USER_NAME_COUNT {
                        user_names.clear();
                    }
                    user_names.insert(user_id, epochfs_runtime::run_blocking(move || find_user_name(user_id)).await);
                }
                let job = job.unwrap_or_else(|| UNKNOWN_LOAD_NAME.to_owned());
                *loads.entry(LoadSource { job, user: user_names[&user_id].clone() }).or_default() += load;
            }
            client.record_job_loads(loads);
        }
    }
}

fn convert_name(bytes: &[u8]) -> String {
    let name = String::from_utf8_lossy(bytes);
    name[..name.floor_char_boundary(MAX_LOAD_NAME_BYTES)].to_owned()
}

fn find_user_name(user_id: Option<u32>) -> String {
    let Some(user_id) = user_id else { return UNKNOWN_LOAD_NAME.to_owned() };
    let user = User::from_uid(Uid::from_raw(user_id)).ok().flatten();
    user.map_or_else(|| user_id.to_string(), |user| convert_name(user.name.as_bytes()))
}

/// Returns `None` if the thread has exited, or this process may not trace it.
fn read_job(thread_id: u32, variable_name: &str) -> Option<String> {
    let file = std::fs::File::open(find_thread_path(thread_id, "environ")?).ok()?;
    find_job(BufReader::new(file), variable_name)
}

fn find_job(environment: impl BufRead, variable_name: &str) -> Option<String> {
    // An exiting thread shows no variables.
    let mut job = None;
    for variable in environment.split(0) {
        match variable.ok()?.strip_prefix(variable_name.as_bytes()).and_then(|rest| rest.strip_prefix(b"=")) {
            Some(value) if !value.is_empty() => return Some(convert_name(value)),
            _ => _ = job.get_or_insert_with(|| NO_JOB_NAME.to_owned()),
        }
    }
    job
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn job_is_the_value_of_exactly_the_variable() {
        let find_value = |environment: &[u8]| find_job(environment, "JOB");
        assert_eq!(find_value(b"JOBS=1\0A_JOB=2\0JOB=3=4\0").as_deref(), Some("3=4"));
        assert_eq!(find_value(b"JOBS=1\0JOB=\0").as_deref(), Some(NO_JOB_NAME));
        assert_eq!(find_value(b""), None);
    }

    #[test]
    fn long_or_invalid_name_is_cut_between_characters() {
        assert_eq!(convert_name(&[0xff; 1000]), "\u{fffd}".repeat(MAX_LOAD_NAME_BYTES / 3));
    }
}
