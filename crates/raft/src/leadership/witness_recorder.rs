//! Keeps the position of the log with the [`crate::Witness`] while only some members have its end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::types::{LogId, convert_log_id};

/// A voter lags if it has not acknowledged an entry this long after its commit.
const LAG_TIMEOUT: Duration = Duration::from_millis(25);
/// A periodic report that the witness does not answer within this time is replaced by a current one.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

/// The voters, and those of them that are known to have a committed entry.
struct HolderCounts {
    voter_count: usize,
    holder_count: usize,
}

impl HolderCounts {
    fn has_lag(&self) -> bool {
        self.holder_count < self.voter_count
    }

    /// Returns whether a voter lags, and none beyond a majority keeps up.
    fn is_exposed(&self) -> bool {
        self.has_lag() && self.holder_count <= self.voter_count / 2 + 1
    }
}

pub(crate) struct WitnessRecorder {
    member: Arc<Member>,
    /// Whether a commit is recorded without a delay, because no voter beyond a majority keeps up.
    is_synchronous: AtomicBool,
    /// The last entry that this member has recorded.
    recorded_id: Mutex<Option<LogId>>,
}

impl WitnessRecorder {
    pub fn new(member: Arc<Member>) -> Self {
        Self { member, is_synchronous: AtomicBool::new(false), recorded_id: Mutex::new(None) }
    }

    pub fn is_synchronous(&self) -> bool {
        self.is_synchronous.load(Ordering::SeqCst)
    }

    /// Returns when a voter beyond a majority has `log_id`, or the witness has recorded it.
    ///
    /// A single missing member and two old disks can then no longer hide its commit.
    pub async fn record_exposed_commit(&self, log_id: LogId) {
        if self.member.options.witness.is_none() || *self.recorded_id.lock() >= Some(log_id) {
            return;
        }
        let wait_for_voters = async {
            let mut metrics = self.member.raft.metrics();
            while self.count_holders(Some(log_id)).is_exposed() {
                metrics.changed().await.ok()?;
            }
            Some(())
        };
        let wait_for_witness = async {
            if !self.is_synchronous() {
                sleep(LAG_TIMEOUT).await;
            }
            self.record_with_witness(log_id, false).await;
        };
        tokio::select! {
            biased;
            Some(()) = wait_for_voters => {}
            () = wait_for_witness => {}
        }
    }

    fn count_holders(&self, log_id: Option<LogId>) -> HolderCounts {
        self.member.read_metrics(|metrics| {
            let get_log_id = |voter| *metrics.replication.as_ref()?.get(&voter)?;
            let voters = || metrics.membership_config.voter_ids();
            let holder_count = voters().filter(|&voter| get_log_id(voter) >= log_id).count();
            HolderCounts { voter_count: voters().count(), holder_count }
        })
    }

    async fn record_with_witness(&self, log_id: LogId, is_published: bool) {
        if let Some(witness) = &self.member.options.witness {
            record_coverage("raft: position recorded with the witness");
            witness.record_position(convert_log_id(log_id), is_published).await;
            let mut recorded_id = self.recorded_id.lock();
            *recorded_id = Some(log_id).max(*recorded_id);
        }
    }

    /// As the leader, records the position of the log whenever a voter lags.
    pub async fn report_to_witness(&self) -> Infallible {
        let Some(witness) = &self.member.options.witness else { return std::future::pending().await };
        loop {
            tokio::select! {
                biased;
                () = witness.wait_for_restore() => *self.recorded_id.lock() = None,
                never = self.report_positions() => return never,
            }
        }
    }

    async fn report_positions(&self) -> Infallible {
        let (mut leadership, mut metrics) = (self.member.leadership.subscribe(), self.member.raft.metrics());
        let mut recorded_id = None;
        loop {
            drop(leadership.wait_for(Option::is_some).await);
            let checked_id = self.member.read_metrics(|metrics| metrics.last_applied);
            sleep(LAG_TIMEOUT).await;
            let (counts, applied_id) =
                (self.count_holders(checked_id), self.member.read_metrics(|metrics| metrics.last_applied));
            self.is_synchronous.store(counts.is_exposed(), Ordering::SeqCst);
            match applied_id {
                Some(log_id) if counts.has_lag() && applied_id != recorded_id => {
                    let result = timeout(RECORD_TIMEOUT, self.record_with_witness(log_id, counts.is_exposed())).await;
                    recorded_id = applied_id.filter(|_| result.is_ok());
                    sleep(self.member.options.heartbeat_interval).await;
                }
                _ => {
                    // Voters also catch up without a new entry, and a leader that refuses clients applies none.
                    let has_exposure_changed = || {
                        self.count_holders(checked_id).is_exposed() != counts.is_exposed()
                            && is_safeguard_enabled(Safeguard::ExposureUpdate)
                    };
                    while self.member.read_metrics(|metrics| metrics.last_applied) == checked_id
                        && !has_exposure_changed()
                    {
                        if metrics.changed().await.is_err() {
                            return std::future::pending().await;
                        }
                    }
                }
            }
        }
    }
}
