//! Keeps the position of the log outside the service while only some members have its end.
//!
//! Old disks and missing members can look exactly like a service that has lost nothing. Only a witness tells them apart.

use std::convert::Infallible;
use std::fmt::Debug;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::LogPosition;
use futures::future::BoxFuture;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::survey::Survey;
use crate::types::LogId;

/// A voter lags if it has not acknowledged an entry this long after its commit.
const LAG_TIMEOUT: Duration = Duration::from_millis(25);
/// A periodic report that the witness does not answer within this time is replaced by a current one.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

/// Durable storage outside the service. Its calls wait until it answers.
pub trait Witness: Debug + Send + Sync {
    /// Returns the highest recorded position.
    fn read_position(&self) -> BoxFuture<'_, Option<LogPosition>>;

    /// Records that the entry at `position` is committed.
    ///
    /// With `is_published`, the witness also passes it on to its own witnesses. That is set a few times a second at most.
    fn record_position(&self, position: LogPosition, is_published: bool) -> BoxFuture<'_, ()>;

    /// Returns whether, by the last answer, the witness records positions and no operator has accepted a loss.
    fn is_recording(&self) -> bool;

    /// Returns when the witness has been restored since the call, and so may have lost recorded positions.
    fn wait_for_restore(&self) -> BoxFuture<'_, ()>;
}

#[derive(Default)]
pub(crate) struct WitnessState {
    /// Whether a commit is recorded without a delay, because no voter beyond a majority keeps up.
    pub is_synchronous: AtomicBool,
    /// The last entry that this member has recorded.
    recorded_id: Mutex<Option<LogId>>,
    /// The lowest answer since this member's start. A later position does not depend on what it has forgotten.
    lowest_position: Mutex<Option<Option<LogPosition>>>,
}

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

fn convert_log_id(log_id: LogId) -> LogPosition {
    LogPosition { term: log_id.leader_id.term, leader_id: log_id.leader_id.node_id, index: log_id.index }
}

impl Member {
    /// Returns whether a committed entry is known or suspected to be in no log of `survey`, or `None` if the witness is
    /// silent.
    pub async fn is_behind_witness(&self, survey: &Survey) -> Option<bool> {
        let Some(witness) = self.options.witness.as_ref().filter(|_| !survey.list_decisive_members().is_empty()) else {
            return Some(false);
        };
        let answer = timeout(self.options.get_silence_timeout(), witness.read_position()).await.ok();
        let mut lowest_position = self.witness_state.lowest_position.lock();
        *lowest_position = answer.into_iter().chain(*lowest_position).min();
        let is_suspect = survey.may_lack_unrecorded_entries() && witness.is_recording();
        lowest_position.map(|position| is_suspect || survey.get_longest_voter_log().map(convert_log_id) < position)
    }

    /// Returns when a voter beyond a majority has `log_id`, or the witness has recorded it.
    ///
    /// A single missing member and two old disks can then no longer hide its commit.
    pub async fn record_exposed_commit(&self, log_id: LogId) {
        if self.options.witness.is_none() || *self.witness_state.recorded_id.lock() >= Some(log_id) {
            return;
        }
        let wait_for_voters = async {
            let mut metrics = self.raft.metrics();
            while self.count_holders(Some(log_id)).is_exposed() {
                metrics.changed().await.ok()?;
            }
            Some(())
        };
        let wait_for_witness = async {
            if !self.witness_state.is_synchronous.load(Ordering::SeqCst) {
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
        self.read_metrics(|metrics| {
            let get_log_id = |voter| *metrics.replication.as_ref()?.get(&voter)?;
            let voters = || metrics.membership_config.voter_ids();
            let holder_count = voters().filter(|&voter| get_log_id(voter) >= log_id).count();
            HolderCounts { voter_count: voters().count(), holder_count }
        })
    }

    async fn record_with_witness(&self, log_id: LogId, is_published: bool) {
        if let Some(witness) = &self.options.witness {
            record_coverage("raft: position recorded with the witness");
            witness.record_position(convert_log_id(log_id), is_published).await;
            let mut recorded_id = self.witness_state.recorded_id.lock();
            *recorded_id = Some(log_id).max(*recorded_id);
        }
    }

    /// As the leader, records the position of the log whenever a voter lags.
    pub async fn report_to_witness(&self) -> Infallible {
        let Some(witness) = &self.options.witness else { return std::future::pending().await };
        loop {
            tokio::select! {
                biased;
                () = witness.wait_for_restore() => *self.witness_state.recorded_id.lock() = None,
                never = self.report_positions() => return never,
            }
        }
    }

    async fn report_positions(&self) -> Infallible {
        let (mut leadership, mut metrics) = (self.leadership.subscribe(), self.raft.metrics());
        let mut recorded_id = None;
        loop {
            drop(leadership.wait_for(Option::is_some).await);
            let checked_id = self.read_metrics(|metrics| metrics.last_applied);
            sleep(LAG_TIMEOUT).await;
            let (counts, applied_id) =
                (self.count_holders(checked_id), self.read_metrics(|metrics| metrics.last_applied));
            self.witness_state.is_synchronous.store(counts.is_exposed(), Ordering::SeqCst);
            match applied_id {
                Some(log_id) if counts.has_lag() && applied_id != recorded_id => {
                    let result = timeout(RECORD_TIMEOUT, self.record_with_witness(log_id, counts.is_exposed())).await;
                    recorded_id = applied_id.filter(|_| result.is_ok());
                    sleep(self.options.heartbeat_interval).await;
                }
                _ => {
                    // Voters also catch up without a new entry, and a leader that refuses clients applies none.
                    let has_exposure_changed = || {
                        self.count_holders(checked_id).is_exposed() != counts.is_exposed()
                            && is_safeguard_enabled(Safeguard::ExposureUpdate)
                    };
                    while self.read_metrics(|metrics| metrics.last_applied) == checked_id && !has_exposure_changed() {
                        if metrics.changed().await.is_err() {
                            return std::future::pending().await;
                        }
                    }
                }
            }
        }
    }
}
