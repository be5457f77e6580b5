//! Collects the reads that change an access time, and reports them in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{AccessState, InodeId, MAX_ACCESS_BATCH_COUNT, RecordAccesses, Timestamp};
use epochfs_runtime::{get_boot_time, get_random_u64, spawn};
use epochfs_types::FeatureVersion;
use rustc_hash::FxHashMap;

use crate::Client;
use crate::session::Session;

/// Reads are collected for this time, and up to as long again, so that the nodes of a job do not report at once.
const BATCH_DELAY: Duration = Duration::from_millis(500);
/// Least time between two reports of a file that keeps changing.
const CHANGED_FILE_INTERVAL: Duration = Duration::from_secs(60);
/// Least time between two reports that result from the same cached attributes.
const UNCHANGED_FILE_INTERVAL: Duration = Duration::from_secs(3000);
/// At this number of remembered reports, they are forgotten.
const MAX_REPORT_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct AccessLog {
    /// The time of each read that is not sent yet. A task sends them while `is_sending`.
    unsent: BTreeMap<InodeId, Timestamp>,
    is_sending: bool,
    /// The `CLOCK_BOOTTIME` of each inode's last report, and the attributes that caused it.
    reports: FxHashMap<InodeId, (Duration, AccessState)>,
}

impl AccessLog {
    /// Adds a read at `time` unless it repeats a recent report. Returns whether the caller must start the task.
    fn add_access(&mut self, inode_id: InodeId, state: AccessState, time: Timestamp, now: Duration) -> bool {
        let is_repetition = self.reports.get(&inode_id).is_some_and(|(report_time, reported_state)| {
            let age = now.saturating_sub(*report_time);
            match *reported_state == state {
                true => age < UNCHANGED_FILE_INTERVAL,
                false => age < CHANGED_FILE_INTERVAL && !state.is_outdated(time),
            }
        });
        if is_repetition {
            return false;
        }
        if self.reports.len() >= MAX_REPORT_COUNT {
            self.reports.clear();
        }
        self.reports.insert(inode_id, (now, state));
        self.unsent.insert(inode_id, time);
        !std::mem::replace(&mut self.is_sending, true)
    }
}

impl Session {
    /// Records a read of an inode whose newest known attributes have `state`. `is_state_current` is false if another
    /// client may long have changed those.
    pub fn record_access(self: &Arc<Self>, inode_id: InodeId, state: AccessState, is_state_current: bool) {
        let time = self.estimate_service_time().max(state.change_time.get_next());
        if (state.is_update_due(time) || !is_state_current)
            && self.resources.options.update_access_times
            && *self.feature_version.lock() >= FeatureVersion::V4
            && self.accesses.lock().add_access(inode_id, state, time, get_boot_time())
        {
            spawn(self.clone().send_accesses_in_batches());
        }
    }

    /// Sends the reads so far, for a purge by a leader of the previous release. `open_files` count as read, because the service does not know that they are open.
    pub async fn report_all_accesses(&self, open_files: Vec<epochfs_protocol::metadata::Attributes>) {
        let time = self.estimate_service_time();
        let outdated_files = open_files.iter().filter(|file| AccessState::from(*file).is_outdated(time));
        self.accesses.lock().unsent.extend(outdated_files.map(|file| (file.inode_id, time)));
        self.send_accesses().await;
    }

    async fn send_accesses_in_batches(self: Arc<Self>) {
        loop {
            tokio::time::sleep(BATCH_DELAY + BATCH_DELAY * (get_random_u64() % 1024) as u32 / 1024).await;
            self.send_accesses().await;
            let mut log = self.accesses.lock();
            log.is_sending = !log.unsent.is_empty() && self.check_active().is_ok();
            if !log.is_sending {
                return;
            }
        }
    }

    /// Sends the reads so far. They stay in the log until the reply, so that a concurrent close sends them too.
    pub async fn send_accesses(&self) {
        let accesses = Vec::from_iter(self.accesses.lock().unsent.iter().map(|(inode_id, time)| (*inode_id, *time)));
        for batch in accesses.chunks(MAX_ACCESS_BATCH_COUNT) {
            if let Err(error) = self.call_metadata(&RecordAccesses { accesses: batch.to_vec() }).await {
                return tracing::debug!(%error, "cannot report reads");
            }
            let unsent = &mut self.accesses.lock().unsent;
            for (inode_id, time) in batch {
                if unsent.get(inode_id) == Some(time) {
                    unsent.remove(inode_id);
                }
            }
        }
    }
}

impl Client {
    /// Counts a read of a directory or a symbolic link, whose recent attributes have `state`, for its access time.
    pub fn record_access(&self, inode_id: InodeId, state: AccessState) {
        self.find_session().inspect(|session| session.record_access(inode_id, state, true));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_reads_are_reported_at_intervals_unless_the_access_time_is_lowered() {
        const DAY: i64 = 86_400_000_000_000;
        let mut log = AccessLog::default();
        // The seconds since the first read, the known access and change times, and whether the read is reported.
        for (seconds, access_time, change_time, expected) in [
            (0, 0, 0, true),
            (1, 0, 0, false),
            (59, 1, 2, false),
            (60, 1, 2, true),
            (61, -DAY, 3, true),
            (3000, -DAY, 3, false),
            (3061, -DAY, 3, true),
        ] {
            let (access_time, change_time) = (Timestamp(access_time), Timestamp(change_time));
            let state = AccessState { access_time, change_time, is_regular_file: true };
            log.add_access(InodeId(2), state, Timestamp(10), Duration::from_secs(seconds));
            assert_eq!(log.unsent.pop_first().is_some(), expected, "read after {seconds} s");
        }
    }
}
