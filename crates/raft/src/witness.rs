//! Keeps the position of the log outside the service while only some members have its end.
//!
//! Old disks and missing members can look exactly like a service that has lost nothing. Only a witness tells them apart.

use std::convert::Infallible;
use std::fmt::Debug;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_runtime::record_coverage;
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
/// The service continues without a witness that does not answer within this time.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

/// Durable storage outside the service. Both calls wait until it answers.
pub trait Witness: Debug + Send + Sync {
    /// Returns the highest recorded position.
    fn read_position(&self) -> BoxFuture<'_, Option<LogPosition>>;

    /// Records that the entry at `position` is committed.
    ///
    /// With `is_published`, the witness also passes it on to its own witnesses. That is set a few times a second at most.
    fn record_position(&self, position: LogPosition, is_published: bool) -> BoxFuture<'_, ()>;
}

#[derive(Default)]
pub(crate) struct WitnessState {
    /// Whether a commit is recorded before it is reported, because no voter beyond a majority keeps up.
    is_synchronous: AtomicBool,
    /// The lowest answer since this member's start. A later position does not depend on what it has forgotten.
    lowest_position: Mutex<Option<Option<LogPosition>>>,
}

fn convert_log_id(log_id: LogId) -> LogPosition {
    LogPosition { term: log_id.leader_id.term, leader_id: log_id.leader_id.node_id, index: log_id.index }
}

impl Member {
    /// Returns whether a committed entry is known to be in no log of `survey`, or `None` if the witness is silent.
    pub async fn is_behind_witness(&self, survey: &Survey) -> Option<bool> {
        let Some(witness) = self.options.witness.as_ref().filter(|_| !survey.list_decisive_members().is_empty()) else {
            return Some(false);
        };
        let answer = timeout(self.options.get_silence_timeout(), witness.read_position()).await.ok();
        let mut lowest_position = self.witness_state.lowest_position.lock();
        *lowest_position = answer.into_iter().chain(*lowest_position).min();
        lowest_position.map(|position| survey.get_longest_voter_log().map(convert_log_id) < position)
    }

    /// Records the commit of `log_id` if a single missing member and two old disks could hide it.
    pub async fn record_exposed_commit(&self, log_id: LogId) {
        if self.witness_state.is_synchronous.load(Ordering::SeqCst) && !self.record_with_witness(log_id, false).await {
            self.witness_state.is_synchronous.store(false, Ordering::SeqCst);
        }
    }

    async fn record_with_witness(&self, log_id: LogId, is_published: bool) -> bool {
        let Some(witness) = &self.options.witness else { return false };
        record_coverage("raft: position recorded with the witness");
        timeout(RECORD_TIMEOUT, witness.record_position(convert_log_id(log_id), is_published)).await.is_ok()
    }

    /// As the leader, records the position of the log whenever a voter lags.
    pub async fn report_to_witness(&self) -> Infallible {
        if self.options.witness.is_none() {
            return std::future::pending().await;
        }
        let (mut leadership, mut metrics) = (self.leadership.subscribe(), self.raft.metrics());
        let (mut recorded_id, mut is_witness_silent) = (None, false);
        loop {
            drop(leadership.wait_for(Option::is_some).await);
            let checked_id = self.read_metrics(|metrics| metrics.last_applied);
            sleep(LAG_TIMEOUT).await;
            let (voter_count, current_count, applied_id) = self.read_metrics(|metrics| {
                let get_log_id = |voter| *metrics.replication.as_ref()?.get(&voter)?;
                let voters = || metrics.membership_config.voter_ids();
                let current_voters = voters().filter(|&voter| voter == metrics.id || get_log_id(voter) >= checked_id);
                (voters().count(), current_voters.count(), metrics.last_applied)
            });
            let has_lag = current_count < voter_count;
            let is_exposed = has_lag && current_count <= voter_count / 2 + 1;
            self.witness_state.is_synchronous.store(is_exposed && !is_witness_silent, Ordering::SeqCst);
            match applied_id {
                Some(log_id) if has_lag && applied_id != recorded_id => {
                    is_witness_silent = !self.record_with_witness(log_id, is_exposed).await;
                    recorded_id = applied_id.filter(|_| !is_witness_silent);
                    sleep(self.options.heartbeat_interval).await;
                }
                _ => {
                    while self.read_metrics(|metrics| metrics.last_applied) == checked_id {
                        if metrics.changed().await.is_err() {
                            return std::future::pending().await;
                        }
                    }
                }
            }
        }
    }
}
