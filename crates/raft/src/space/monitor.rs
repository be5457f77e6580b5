//! Declares a member full while it still has room for deletions, and tells the leader when to refuse growth.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_runtime::{Disk, DiskSpace, record_coverage, run_blocking};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::peer::messages::ReportFull;
use crate::peer::network::HEARTBEAT_CHANNEL;
use crate::space::retention::LogRetention;
use crate::state::store;
use crate::storage::database::run_storage_operation;
use crate::types::MemberId;

/// Room for the log entries and the copied pages of deletions.
const MIN_HEADROOM_BYTES: u64 = 64 << 20;
/// Upper limit of the room for [`crate::StateMachine::prepare_reclamation`].
const MAX_RECLAMATION_BYTES: u64 = 1 << 30;
/// More than a member writes in `CHECK_INTERVAL`, together with the pages that redb has not written yet.
const MARGIN_BYTES: u64 = 1 << 30;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while less than `MARGIN_BYTES` remain until the member is full.
const SHORT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A reclamation is followed by a pause of this multiple of its duration.
const RECLAMATION_PAUSE_FACTOR: u32 = 4;

/// The entries between two snapshots may take the free space divided by this, and at least `MIN_LOG_BYTES`.
const LOG_SPACE_DIVISOR: u64 = 16;
const MIN_LOG_BYTES: u64 = 4 << 20;

/// A measurement of the file system of a member's directory.
#[derive(Clone, Copy, Default)]
pub struct FreeSpace {
    available_bytes: u64,
    headroom_bytes: u64,
}

impl FreeSpace {
    /// Returns whether a view of the state that was opened at `initial` must end, because no page is reused meanwhile.
    pub fn is_exhausted_since(self, initial: Self) -> bool {
        self.available_bytes < (initial.available_bytes / 4 * 3).min(2 * self.headroom_bytes)
    }
}

/// Returns the free space below which a member with a state database of `state_bytes` is full.
fn compute_headroom(space: DiskSpace, state_bytes: u64) -> u64 {
    // The last term is for the pages that a reader of the whole state keeps from being reused.
    (MIN_HEADROOM_BYTES + (3 * state_bytes).min(MAX_RECLAMATION_BYTES) + state_bytes / 8).min(space.total_bytes / 4)
}

pub(crate) struct SpaceMonitor {
    member: Arc<Member>,
    free_space: watch::Sender<FreeSpace>,
    missing_bytes: watch::Sender<Option<u64>>,
    /// The time of each other member's last [`ReportFull`].
    report_times: Mutex<BTreeMap<MemberId, Instant>>,
}

impl SpaceMonitor {
    pub fn new(member: Arc<Member>) -> Self {
        Self {
            member,
            free_space: Default::default(),
            missing_bytes: Default::default(),
            report_times: Default::default(),
        }
    }

    pub fn watch_free_space(&self) -> watch::Receiver<FreeSpace> {
        self.free_space.subscribe()
    }

    /// While this member is full, returns the bytes that its file system lacks.
    pub fn get_missing_bytes(&self) -> Option<u64> {
        *self.missing_bytes.borrow()
    }

    pub fn handle_report(&self, ReportFull(member_id): ReportFull) {
        self.report_times.lock().insert(member_id, Instant::now());
    }

    /// Keeps [`Self::get_missing_bytes`] current, purges the log, and reclaims space while the member is full.
    pub async fn monitor_space(&self) -> io::Result<Infallible> {
        let (disk, store) = (self.member.disk.clone(), &self.member.store);
        let state_file = run_blocking(move || disk.open_file(store::FILE_NAME)).await?;
        // The file rarely shrinks. After deletions it has free pages, until it grows beyond this size.
        let mut reusable_until_bytes = 0;
        let (mut next_reclamation_time, mut reclaimed_log_id) = (Instant::now(), None);
        let (mut next_purge_time, mut retention) = (Instant::now(), LogRetention::default());
        let (mut last_snapshot_id, mut snapshot_appended_bytes) = (None, 0);
        loop {
            let (disk, file) = (self.member.disk.clone(), state_file.clone());
            let (space, state_bytes) = run_blocking(move || {
                disk.fill_reserve(disk.get_space()?)?;
                io::Result::Ok((disk.get_space()?, file.get_allocated_bytes()?))
            })
            .await?;
            let (available_bytes, headroom_bytes) = (space.available_bytes, compute_headroom(space, state_bytes));
            self.free_space.send_replace(FreeSpace { available_bytes, headroom_bytes });
            let is_nearly_full = available_bytes < headroom_bytes + MARGIN_BYTES;
            if !store.syncs_every_transaction.swap(is_nearly_full, Ordering::Relaxed) && is_nearly_full {
                store.request_transaction();
            }
            let is_full = available_bytes < headroom_bytes / if state_bytes < reusable_until_bytes { 4 } else { 1 };
            let missing_bytes = is_full.then(|| headroom_bytes - available_bytes);
            if self.missing_bytes.send_replace(missing_bytes).is_none() && is_full {
                record_coverage("raft: member full");
                tracing::warn!(available_bytes, headroom_bytes, "the file system of the directory is almost full");
            }
            let (start_time, applied_log_id) =
                (Instant::now(), self.member.read_metrics(|metrics| metrics.last_applied));
            if is_full && start_time >= next_reclamation_time && applied_log_id != reclaimed_log_id {
                let (store, file) = (store.clone(), state_file.clone());
                let reclaim = move || Ok((store.reclaim_space(available_bytes)?, file.get_allocated_bytes()?));
                let (used_bytes, new_state_bytes) = run_storage_operation(reclaim).await?;
                // The excess over the headroom keeps the state from alternating.
                let has_room = (available_bytes + state_bytes).saturating_sub(used_bytes) > headroom_bytes * 3 / 2;
                reusable_until_bytes = if has_room { new_state_bytes + headroom_bytes / 8 } else { 0 };
                next_reclamation_time =
                    Instant::now() + CHECK_INTERVAL + start_time.elapsed() * RECLAMATION_PAUSE_FACTOR;
                reclaimed_log_id = applied_log_id;
                tracing::debug!(available_bytes, state_bytes, new_state_bytes, used_bytes, has_room, "reclaimed space");
                self.request_snapshot().await;
            } else if reusable_until_bytes > 0 && available_bytes < 3 * headroom_bytes && start_time >= next_purge_time
            {
                // A growing log would take the space that deletions have freed, and no deletion shrinks the log.
                self.purge_log_to_snapshot().await;
                self.request_snapshot().await;
                next_purge_time = start_time + CHECK_INTERVAL;
            }
            let (snapshot_id, appended_bytes) =
                (self.member.read_metrics(|metrics| metrics.snapshot), self.member.log.get_appended_bytes());
            if snapshot_id != last_snapshot_id {
                (last_snapshot_id, snapshot_appended_bytes) = (snapshot_id, appended_bytes);
            } else if appended_bytes - snapshot_appended_bytes
                > (available_bytes / LOG_SPACE_DIVISOR).max(MIN_LOG_BYTES)
            {
                self.purge_log_to_snapshot().await;
                self.request_snapshot().await;
            }
            retention.purge_unneeded_entries(&self.member, available_bytes.saturating_sub(3 * headroom_bytes)).await;
            sleep(if is_nearly_full { SHORT_CHECK_INTERVAL } else { CHECK_INTERVAL }).await;
        }
    }

    /// Starts a snapshot, unless the last one includes every applied entry.
    async fn request_snapshot(&self) {
        if self.member.read_metrics(|metrics| metrics.snapshot < metrics.last_applied) {
            // A trigger fails only after Raft has stopped, which the node reports.
            drop(self.member.raft.trigger().snapshot().await);
        }
    }

    /// Lets new log entries reuse the pages of those that the last snapshot includes.
    async fn purge_log_to_snapshot(&self) {
        if let Some(log_id) =
            self.member.read_metrics(|metrics| metrics.snapshot.filter(|&id| Some(id) > metrics.purged))
        {
            drop(self.member.raft.trigger().purge_log(log_id.index).await);
        }
    }

    /// Informs every other member, since each can become the leader.
    pub async fn report_while_full(&self) -> Infallible {
        let (request, timeout) =
            (&ReportFull(self.member.log.member_id), self.member.options.get_silence_timeout() / 2);
        loop {
            drop(self.missing_bytes.subscribe().wait_for(Option::is_some).await);
            let membership = self.member.get_membership();
            let calls = membership.nodes().filter(|(id, _)| **id != self.member.log.member_id).map(|(_, node)| {
                let channel = self.member.endpoint.get_channel(&node.address, HEARTBEAT_CHANNEL);
                // The next iteration repeats a failed call.
                async move { drop(channel.call(request, timeout).await) }
            });
            join_all(Vec::from_iter(calls)).await;
            sleep(self.member.options.heartbeat_interval).await;
        }
    }

    /// Returns whether the member `member_id` is known to be full.
    pub fn is_member_full(&self, member_id: MemberId) -> bool {
        if member_id == self.member.log.member_id {
            return self.get_missing_bytes().is_some();
        }
        let timeout = self.member.options.get_silence_timeout();
        self.report_times.lock().get(&member_id).is_some_and(|time| time.elapsed() < timeout)
    }

    /// See [`crate::RaftNode::is_full`].
    pub fn is_service_full(&self) -> bool {
        let is_member_full = self.missing_bytes.borrow().is_some();
        let mut report_times = self.report_times.lock();
        report_times.retain(|_, time| time.elapsed() < self.member.options.get_silence_timeout());
        if !is_member_full && report_times.is_empty() {
            return false;
        }
        let is_full =
            |id: MemberId| report_times.contains_key(&id) || (is_member_full && id == self.member.log.member_id);
        self.member.get_membership().get_joint_config().iter().any(|voters| {
            voters.iter().filter(|&&id| !is_full(id) && self.member.is_reachable(id)).count() <= voters.len() / 2
        })
    }
}
