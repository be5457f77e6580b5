//! What every part of a running member uses: openraft, the stores, the leadership and the state of the recovery.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::{LeaderResponse, NotLeader};
use epochfs_runtime::record_coverage;
use epochfs_transport::Endpoint;
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, LogIdOptionExt, ServerState};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Options;
use crate::log::identity_record::record_identity;
use crate::log::store::LogStore;
use crate::peer::messages::{Describe, Description, PeerError, PeerResult};
use crate::peer::network::HEARTBEAT_CHANNEL;
use crate::recovery::state::Recovery;
use crate::state::store::StateStore;
use crate::storage::reserve::DiskWithReserve;
use crate::types::{LogId, MemberId, RaftMetrics, StoredMembership, TypeConfig, Vote};

pub(crate) type Raft = openraft::Raft<TypeConfig, StateStore>;

/// Least time between two checks of openraft's metrics, which change several times for each entry.
pub(crate) const METRICS_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct Member {
    pub options: Options,
    pub service_name: &'static str,
    pub raft: Raft,
    pub log: LogStore,
    pub store: StateStore,
    pub disk: Arc<DiskWithReserve>,
    pub endpoint: Endpoint,
    pub recovery: Mutex<Recovery>,
    /// The reason why the member must stop.
    pub failure: watch::Sender<Option<String>>,
    /// See [`crate::RaftNode::watch_leadership`].
    pub leadership: watch::Sender<Option<u64>>,
    /// See [`Self::wait_for_write_turn`].
    pub write_turn: tokio::sync::Mutex<()>,
}

impl Member {
    /// Returns what `read` computes from openraft's current metrics.
    pub fn read_metrics<T>(&self, read: impl FnOnce(&RaftMetrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    pub fn get_not_leader(&self) -> NotLeader {
        self.read_metrics(|metrics| {
            let membership = &metrics.membership_config;
            let leader = metrics.current_leader.filter(|&leader| leader != metrics.id);
            NotLeader {
                leader_address: leader.and_then(|id| Some(membership.get_node(&id)?.address.clone())),
                member_addresses: membership.nodes().map(|(_, member)| member.address.clone()).collect(),
            }
        })
    }

    /// Runs `operation` while this member is the leader of `term`. An operation returns `None` if it is not.
    pub async fn run_as_leader<T>(&self, term: u64, operation: impl Future<Output = Option<T>>) -> LeaderResponse<T> {
        let mut leadership = self.leadership.subscribe();
        let result = tokio::select! {
            biased;
            _ = leadership.wait_for(|&current_term| current_term != Some(term)) => None,
            result = operation => result,
        };
        result.ok_or_else(|| self.get_not_leader())
    }

    /// Waits for the earlier writes, and until openraft accepts another. It must run within [`Self::run_as_leader`].
    ///
    /// openraft refuses a write while the majority's last acknowledgement is older than its lease. The service would
    /// restart its leader, and all clients would repeat their requests. Waiting lets the queues drain instead.
    pub async fn wait_for_write_turn(&self) -> impl Drop {
        let (turn, max_age) =
            (self.write_turn.lock().await, self.options.get_lease() - self.options.heartbeat_interval / 2);
        let is_lease_ending = |metrics: &RaftMetrics| {
            !metrics.membership_config.voter_ids().eq([metrics.id])
                && metrics.last_quorum_acked.is_some_and(|time| time.elapsed() > max_age)
        };
        while self.read_metrics(is_lease_ending) {
            record_coverage("raft: write waited for the lease");
            tokio::time::sleep(METRICS_INTERVAL).await;
        }
        turn
    }

    pub fn get_leader_term(&self) -> LeaderResponse<u64> {
        let term = *self.leadership.borrow();
        term.ok_or_else(|| self.get_not_leader())
    }

    /// Keeps `leadership` current until openraft stops.
    pub async fn track_leadership(self: Arc<Self>) {
        let mut metrics = self.raft.metrics();
        let silence_timeout = self.options.get_silence_timeout();
        loop {
            let term = self.read_metrics(|metrics| {
                let has_applied_earlier_terms =
                    metrics.last_applied.is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id);
                let is_sole_voter = metrics.membership_config.voter_ids().eq([metrics.id]);
                self.log.set_sole_voter(is_sole_voter);
                let is_leader = metrics.state == ServerState::Leader && metrics.running_state.is_ok();
                (is_leader && has_applied_earlier_terms && self.has_quorum(metrics)).then_some(metrics.current_term)
            });
            if self.leadership.send_if_modified(|current_term| std::mem::replace(current_term, term) != term) {
                record_coverage("raft: leadership changed");
                tracing::info!(service = self.service_name, leader_term = ?term, "leadership changed");
            }
            tokio::time::sleep(METRICS_INTERVAL).await;
            if let Ok(Err(_)) = tokio::time::timeout(silence_timeout / 2, metrics.changed()).await {
                self.leadership.send_replace(None);
                return;
            }
        }
    }

    pub fn describe(&self) -> Description {
        // The lock keeps the recovery from advancing while the log is read.
        let recovery = self.recovery.lock();
        let incarnations = self.log.get_incarnations();
        let (vote, last_log_id) = self.log.get_position();
        Description {
            service_name: self.service_name.to_owned(),
            member_id: self.log.member_id,
            name: self.options.name.clone(),
            vote,
            last_log_id,
            membership: self.read_metrics(|metrics| (*metrics.membership_config).clone()),
            is_recovered: recovery.is_finished(),
            has_shutdown_record: recovery.has_shutdown_record(),
            incarnations,
            fences: self.log.get_fences(),
            is_stalled: self.log.is_stalled(),
            is_copy: self.log.is_copy,
        }
    }

    /// Returns the description of the node at `address`, if it answers.
    pub async fn fetch_description(&self, address: &str) -> Option<Description> {
        let channel = self.endpoint.get_channel(address, HEARTBEAT_CHANNEL);
        channel.call(&Describe, self.options.get_silence_timeout() / 2).await.ok()
    }

    /// Returns, for each of `addresses`, the description of its node if that answers and runs this service.
    pub async fn fetch_descriptions(&self, addresses: &[String]) -> Vec<Option<Description>> {
        let descriptions = join_all(addresses.iter().map(|address| self.fetch_description(address))).await;
        let is_same_service = |description: &Description| description.service_name == self.service_name;
        descriptions.into_iter().map(|description| description.filter(is_same_service)).collect()
    }

    pub fn get_membership(&self) -> Arc<StoredMembership> {
        self.read_metrics(|metrics| metrics.membership_config.clone())
    }

    pub fn is_reachable(&self, member_id: MemberId) -> bool {
        let reply_time = self.read_metrics(|metrics| *metrics.heartbeat.as_ref()?.get(&member_id)?);
        member_id == self.log.member_id
            || reply_time.is_some_and(|time| time.elapsed() < self.options.get_silence_timeout())
    }

    /// Returns the number of entries that the member `member_id` has acknowledged to this leader.
    pub fn get_matched_entry_count(&self, member_id: MemberId) -> u64 {
        self.read_metrics(|metrics| *metrics.replication.as_ref()?.get(&member_id)?).next_index()
    }

    /// Returns whether a majority has answered this leader recently. A sole voter sends no heartbeats.
    pub fn has_quorum(&self, metrics: &RaftMetrics) -> bool {
        let is_recent = |age: Duration| {
            let timeout = self.options.get_silence_timeout();
            age < timeout || age < timeout + self.measure_congestion_margin(metrics)
        };
        metrics.membership_config.voter_ids().eq([metrics.id])
            || metrics.last_quorum_acked.is_some_and(|time| is_recent(time.elapsed()))
    }

    /// Returns the largest margin of the paths to a bare majority. The clients' messages can fill this member's link.
    fn measure_congestion_margin(&self, metrics: &RaftMetrics) -> Duration {
        let membership = &metrics.membership_config;
        let peers = membership.voter_ids().filter(|id| *id != metrics.id).filter_map(|id| membership.get_node(&id));
        let channels = peers.map(|peer| self.endpoint.get_channel(&peer.address, HEARTBEAT_CHANNEL));
        let mut margins = Vec::from_iter(channels.filter_map(|channel| channel.find_congestion_margin()));
        margins.sort_unstable();
        margins.into_iter().take(membership.voter_ids().count() / 2).next_back().unwrap_or_default()
    }

    /// Stops this member if the leader with `vote`, whose log has `log_ids`, lacks an entry that is committed here.
    ///
    /// The state cannot undo that entry. It happens after the service has continued without this member.
    pub fn check_leader_log(&self, vote: Vote, mut log_ids: impl Iterator<Item = LogId>) -> PeerResult<()> {
        let Some(committed) = self.read_metrics(|metrics| metrics.local_committed) else { return Ok(()) };
        // Within one log, IDs are ordered as their indexes are.
        let Some(log_id) = log_ids.find(|id| id.cmp(&committed) != id.index.cmp(&committed.index)) else {
            return Ok(());
        };
        if self.log.get_position().0.is_some_and(|own_vote| own_vote.leader_id > vote.leader_id) {
            return Ok(());
        }
        record_coverage("raft: diverged member stopped");
        let message = format!(
            "it has committed entry {committed}, which conflicts with the leader's entry {log_id}, because the service \
             has continued without it. Move its directory away and start it; it then copies the others' state"
        );
        self.failure.send_replace(Some(message.clone()));
        Err(PeerError::Failed(message))
    }

    /// Makes the directory count as the original from the next start on. Its state must be known to be current.
    pub async fn record_identity(&self) {
        record_identity(self.disk.clone()).await;
    }
}
