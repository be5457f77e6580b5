//! Drops the kernel's pages without the mount's help.
//!
//! A notification drops pages in ascending order. At a page that is dirty or being read, it waits for a reply of the
//! mount, and keeps that page locked and unmapped. The range of a stalled notification is therefore split, until each
//! such page has its own. Each of those occupies a thread.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::param::page_size;

use super::split_page_range;
use super::thread_limit::read_max_thread_count;
use crate::kernel_calls::start_kernel_call;
use crate::thread_progress::BLOCKED_CHECK_INTERVAL;

/// Time without progress after which the running notifications are assumed to wait for the mount.
const STALL_TIME: Duration = Duration::from_millis(20);
/// Time without progress after which a drop stops waiting for a thread.
pub const THREAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Without this limit, the pool would start threads faster than its existing ones finish.
const MAX_UNSTARTED_COUNT: usize = 64;
const FUSE_NOTIFY_INVAL_INODE: u32 = 2;

/// An inode ID, and a range of page indexes.
type PageRange = (u64, Range<u64>);

pub struct PageDropper {
    device: Arc<File>,
    last_id: u64,
    /// The notifications that have not ended, by ID.
    notifications: FxHashMap<u64, PageRange>,
    /// Number of those whose threads have not run yet.
    unstarted_count: Arc<AtomicUsize>,
    completions: (Sender<u64>, Receiver<u64>),
}

impl PageDropper {
    pub fn new(device: Arc<File>) -> Self {
        Self {
            device,
            last_id: 0,
            notifications: FxHashMap::default(),
            unstarted_count: Arc::default(),
            completions: channel(),
        }
    }

    /// Drops or locks all pages of `files`, each of which has an inode ID and the end offset of its cached pages.
    ///
    /// It returns false if that needs too many threads.
    pub fn drop_pages(&mut self, files: &[[u64; 2]]) -> bool {
        while self.receive_completion(Duration::ZERO).is_some() {}
        let (mut ranges, max_thread_count) = (self.list_unlocked_ranges(files), read_max_thread_count());
        while !ranges.is_empty() {
            let Some(stalled_ids) = self.run_notifications(ranges, max_thread_count) else { return false };
            ranges = VecDeque::new();
            for (inode_id, pages) in stalled_ids.iter().map(|id| self.notifications[id].clone()) {
                if pages.end - pages.start > 1 {
                    ranges.extend(split_page_range(pages).map(|part| (inode_id, part)));
                }
            }
        }
        true
    }

    /// Drops the pages of each inode of `tails` from its offset on. Returns the IDs of the inodes for which that stalls.
    pub fn drop_tails(&mut self, tails: impl Iterator<Item = [u64; 2]>) -> FxHashSet<u64> {
        while self.receive_completion(Duration::ZERO).is_some() {}
        let [page_bytes, end_index] = [page_size() as u64, i64::MAX as u64 / page_size() as u64];
        let ranges = Vec::from_iter(tails.map(|[inode_id, offset]| (inode_id, offset / page_bytes..end_index)));
        let list_running_ranges = |dropper: &Self| FxHashSet::from_iter(dropper.notifications.values().cloned());
        let running_ranges = list_running_ranges(self);
        let new_ranges = ranges.iter().filter(|range| !running_ranges.contains(range)).cloned().collect();
        let have_all_started = self.run_notifications(new_ranges, read_max_thread_count()).is_some();
        let running_ranges = list_running_ranges(self);
        let stalled_ranges = ranges.into_iter().filter(|range| !have_all_started || running_ranges.contains(range));
        stalled_ranges.map(|(inode_id, _)| inode_id).collect()
    }

    /// Returns the ranges of `files` between the pages that have their own stalled notifications.
    fn list_unlocked_ranges(&self, files: &[[u64; 2]]) -> VecDeque<PageRange> {
        let single_pages = self.notifications.values().filter(|(_, pages)| pages.end - pages.start == 1);
        let locked_pages = BTreeSet::from_iter(single_pages.map(|(inode_id, pages)| (*inode_id, pages.start)));
        let mut ranges = VecDeque::new();
        for &[inode_id, end_offset] in files {
            let (mut start_index, end_index) = (0, end_offset.div_ceil(page_size() as u64));
            for &(_, index) in locked_pages.range((inode_id, 0)..(inode_id, end_index)) {
                ranges.push_back((inode_id, std::mem::replace(&mut start_index, index + 1)..index));
            }
            ranges.push_back((inode_id, start_index..end_index));
        }
        ranges.retain(|(_, pages)| !pages.is_empty());
        ranges
    }

    /// Sends a notification for each of `ranges`. Returns the IDs of the stalled ones, or `None` if one gets no thread.
    fn run_notifications(&mut self, mut ranges: VecDeque<PageRange>, max_thread_count: usize) -> Option<BTreeSet<u64>> {
        let (mut running_ids, mut progress_time) = (BTreeSet::new(), Instant::now());
        while !ranges.is_empty() || !running_ids.is_empty() {
            while self.notifications.len() < max_thread_count
                && self.unstarted_count.load(Ordering::SeqCst) < MAX_UNSTARTED_COUNT
                && let Some(range) = ranges.pop_front()
            {
                running_ids.insert(self.start_notification(range));
                progress_time = Instant::now();
            }
            let have_all_started = ranges.is_empty() && self.unstarted_count.load(Ordering::SeqCst) == 0;
            match self.receive_completion(if have_all_started { STALL_TIME } else { BLOCKED_CHECK_INTERVAL }) {
                Some(id) => {
                    running_ids.remove(&id);
                    progress_time = Instant::now();
                }
                None if have_all_started => break,
                None if progress_time.elapsed() > THREAD_TIMEOUT => return None,
                None => {}
            }
        }
        Some(running_ids)
    }

    fn start_notification(&mut self, range: PageRange) -> u64 {
        self.last_id += 1;
        let (id, message, device) = (self.last_id, encode_invalidation(&range), self.device.clone());
        let (unstarted_count, sender) = (self.unstarted_count.clone(), self.completions.0.clone());
        self.notifications.insert(id, range);
        unstarted_count.fetch_add(1, Ordering::SeqCst);
        start_kernel_call(move || {
            unstarted_count.fetch_sub(1, Ordering::SeqCst);
            // It fails if the kernel has forgotten the inode.
            drop((&*device).write(&message));
            sender.send(id).ok();
        });
        id
    }

    fn receive_completion(&mut self, timeout: Duration) -> Option<u64> {
        let id = self.completions.1.recv_timeout(timeout).ok()?;
        self.notifications.remove(&id);
        Some(id)
    }
}

/// Returns the `fuse_out_header` and `fuse_notify_inval_inode_out` that drop `pages`.
fn encode_invalidation((inode_id, pages): &PageRange) -> Vec<u8> {
    let (message_length, request_id) = (40u32, 0u64);
    let [offset, end_offset] = [pages.start, pages.end].map(|index| (index * page_size() as u64).min(i64::MAX as u64));
    let header = [message_length, FUSE_NOTIFY_INVAL_INODE].map(u32::to_ne_bytes);
    let body = [request_id, *inode_id, offset, end_offset - offset].map(u64::to_ne_bytes);
    [header.as_flattened(), body.as_flattened()].concat()
}
