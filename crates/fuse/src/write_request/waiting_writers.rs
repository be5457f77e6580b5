//! Claims the ranges of the threads that wait for a shared file's inode lock. See `journal/design/waiting-writers.md`.
//!
//! The kernel sends one write of a file at a time, so each round trip to a grantor would delay all ranks of the mount. Their
//! calls are already visible in `/proc`. These claims are only hints: a write that none covers claims its own range.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::caller::data_call::DataCall;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;

/// A thread that this many scans have found in no write is left out until its next request.
const MAX_SCAN_COUNT: u32 = 8;
/// Upper limit of the threads that are remembered in each state.
const MAX_THREAD_COUNT: usize = 1024;

#[derive(Default)]
struct State {
    /// The writers whose next call is unknown, each with the number of scans since its last request.
    candidates: FxHashMap<u32, u32>,
    /// The writers whose waiting call has been claimed.
    claimed_ids: FxHashSet<u32>,
    is_scanning: bool,
}

impl State {
    /// Records a request of `thread_id`, and returns the threads of the scan that must start now.
    ///
    /// With `may_continue`, they include this one, whose call can have further requests.
    fn record_request(&mut self, thread_id: u32, is_claimed: bool, may_continue: bool) -> Vec<(u32, u32)> {
        // Waiting for half of the claims to be used gives each scan several ranges, which can share a request.
        let is_due =
            (self.claimed_ids.remove(&thread_id) && self.claimed_ids.len() <= self.candidates.len()) || !is_claimed;
        self.add_candidate(thread_id, 0);
        if !is_due || self.is_scanning {
            return Vec::new();
        }
        let threads = Vec::from_iter(self.candidates.extract_if(|id, _| *id != thread_id || may_continue));
        self.is_scanning = !threads.is_empty();
        threads
    }

    fn add_candidate(&mut self, thread_id: u32, scan_count: u32) {
        if self.candidates.len() >= MAX_THREAD_COUNT {
            self.candidates.clear();
        }
        self.candidates.insert(thread_id, scan_count);
    }

    /// `is_claimed` says whether the scan has found the thread in a write.
    fn record_scan(&mut self, (thread_id, scan_count): (u32, u32), is_claimed: bool) {
        if self.candidates.contains_key(&thread_id) {
            // The scan may have seen the call of a request that has arrived since.
        } else if is_claimed {
            if self.claimed_ids.len() >= MAX_THREAD_COUNT {
                self.claimed_ids.clear();
            }
            self.claimed_ids.insert(thread_id);
        } else if scan_count + 1 < MAX_SCAN_COUNT {
            self.add_candidate(thread_id, scan_count + 1);
        }
    }
}

/// The threads that write one inode under a `Range` lease.
#[derive(Default)]
pub struct WaitingWriters(Mutex<State>);

impl WaitingWriters {
    /// Records a thread that has opened the file for writing, so that a scan can find its first write.
    pub fn record_open(&self, thread_id: u32) {
        self.0.lock().add_candidate(thread_id, 0);
    }
}

impl MountState {
    /// Call it at the start of the request of `thread_id` for `range`. It does not wait.
    pub(super) fn claim_for_waiting_writers(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        (thread_id, range): (u32, Range<u64>),
        may_continue: bool,
    ) {
        let Some(is_claimed) = file.get_file().is_claimed(&range).filter(|_| thread_id != 0) else { return };
        let threads = file.get_inode().waiting_writers.0.lock().record_request(thread_id, is_claimed, may_continue);
        if threads.is_empty() {
            return;
        }
        // The scan must not keep the file open, because it can wait for a thread that is closing it.
        let (state, inode, inode_id) = (self.clone(), file.get_inode().clone(), file.get_file().get_inode());
        let scan = move || {
            let find_range = |(thread_id, _): &(u32, u32)| {
                DataCall::find_written_range(*thread_id, state.inspector.find_blocked_call(*thread_id)?, inode_id)
            };
            let ranges = Vec::from_iter(threads.iter().map(find_range));
            {
                let writers = &mut *inode.waiting_writers.0.lock();
                threads
                    .into_iter()
                    .zip(&ranges)
                    .for_each(|(thread, range)| writers.record_scan(thread, range.is_some()));
                writers.is_scanning = false;
            }
            if let Some(file) = state.files.find_active_file(inode_id) {
                file.get_file().claim_ahead(ranges.into_iter().flatten().collect());
            }
        };
        tokio::task::spawn_blocking(scan);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the numbers of unclaimed requests, of scans and of inspections, while `waiting_count` threads take turns.
    fn count_events(state: &mut State, waiting_count: u32) -> (usize, usize, usize) {
        let (mut miss_count, mut scan_count, mut inspection_count) = (0, 0, 0);
        for thread_id in (1..=waiting_count).cycle().take(1000) {
            let is_claimed = state.claimed_ids.contains(&thread_id);
            let threads = state.record_request(thread_id, is_claimed, false);
            miss_count += usize::from(!is_claimed);
            scan_count += usize::from(std::mem::take(&mut state.is_scanning));
            inspection_count += threads.len();
            threads.into_iter().for_each(|thread| state.record_scan(thread, thread.0 <= waiting_count));
        }
        (miss_count, scan_count, inspection_count)
    }

    #[test]
    fn only_the_first_write_of_each_waiting_thread_needs_its_own_claim() {
        let (miss_count, scan_count, inspection_count) = count_events(&mut State::default(), 100);
        assert!(miss_count == 100 && scan_count < 130 && inspection_count <= 1000, "{scan_count} {inspection_count}");
    }

    #[test]
    fn thread_that_has_stopped_writing_is_forgotten() {
        let mut state = State::default();
        state.record_request(2, true, false);
        assert_eq!(count_events(&mut state, 1), (1000, MAX_SCAN_COUNT as usize, MAX_SCAN_COUNT as usize));
    }

    #[test]
    fn predicted_writes_cause_no_scan() {
        let mut state = State::default();
        assert!((1..10).cycle().take(100).all(|thread_id| state.record_request(thread_id, true, true).is_empty()));
    }
}
