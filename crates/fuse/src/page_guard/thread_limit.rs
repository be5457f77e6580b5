//! The number of threads that the page guard may use, without keeping other processes from starting theirs.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

const MIN_THREAD_COUNT: u64 = 2048;
/// The guard uses at most one of this many tasks that the system allows.
const TASK_LIMIT_DIVISOR: u64 = 4;
/// A thread has a stack, a signal stack and their guard pages. One more mapping is left for the heap.
const MAPPINGS_PER_THREAD: u64 = 5;
/// The inode number of the initial PID namespace. Any other one cannot read the `pid_max` of its ancestors.
const PROC_PID_INIT_INO: u64 = 0xEFFF_FFFC;
const DEFAULT_PID_MAX: u64 = 32_768;

pub fn read_max_thread_count() -> usize {
    let is_initial_namespace = std::fs::metadata("/proc/self/ns/pid").is_ok_and(|file| file.ino() == PROC_PID_INIT_INO);
    let task_limits = [
        read_number("/proc/sys/kernel/pid_max"),
        read_number("/proc/sys/kernel/threads-max"),
        (!is_initial_namespace).then_some(DEFAULT_PID_MAX),
        getrlimit(Resource::Nproc).current,
        read_cgroup_limit(),
    ];
    let mapping_limit = read_number("/proc/sys/vm/max_map_count").map(|count| count / MAPPINGS_PER_THREAD);
    let limits = task_limits.into_iter().flatten().map(|count| count / TASK_LIMIT_DIVISOR).chain(mapping_limit);
    limits.min().unwrap_or(0).max(MIN_THREAD_COUNT) as usize
}

/// Returns the lowest `pids.max` of the process's control group and its ancestors.
fn read_cgroup_limit() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let read_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let directory = format!("/sys/fs/cgroup/{controllers}{path}");
        Path::new(&directory).ancestors().filter_map(|ancestor| read_number(ancestor.join("pids.max"))).min()
    };
    text.lines().filter_map(read_limit).min()
}

fn read_number(path: impl AsRef<Path>) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.trim().parse().ok()
}
