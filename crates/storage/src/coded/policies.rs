//! Asks the metadata service which files keep their fragments for life, and tells their groups.
//!
//! Scans use the last answers, which a slow poll refreshes. A conversion or a move confirms its file's policy first.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::metadata::GetRedundancies;
use epochfs_replication::FilePolicy;
use epochfs_runtime::{Batcher, Safeguard, is_safeguard_enabled};
use epochfs_transport::ServiceClient;
use epochfs_types::{DataId, Epoch, FeatureVersion, GroupIndex};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::node::{CALL_TIMEOUT, Node};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Limit on the files of one poll. It bounds the leader's load after a policy has changed.
const MAX_POLLED_FILE_COUNT: usize = 2048;

/// Files, each with the groups that need its policy.
type Queries = BTreeMap<DataId, BTreeSet<GroupIndex>>;

#[derive(Default)]
struct State {
    has_answer: bool,
    /// This server's epoch and time when it sent its last request, and whether that was answered.
    last_request: Option<(Epoch, Instant, bool)>,
    pending: Queries,
    /// The next poll starts here, so that frequent revisions starve no file.
    next_data_id: DataId,
}

/// Follows the policies of the files that have coded extents in this primary's groups.
pub struct PolicyFollower {
    node: Arc<Node>,
    metadata_service: ServiceClient,
    state: Mutex<State>,
    requests: Batcher<Queries, bool>,
}

impl PolicyFollower {
    pub fn new(node: &Arc<Node>, metadata_service: ServiceClient) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), metadata_service, state: Mutex::default(), requests: Batcher::default() })
    }

    /// Makes a later poll ask about `data_ids` for `group`.
    pub fn request_policies(&self, group: GroupIndex, data_ids: Vec<DataId>) {
        let pending = &mut self.state.lock().pending;
        data_ids.into_iter().for_each(|data_id| _ = pending.entry(data_id).or_default().insert(group));
    }

    /// Updates the policy of `data_id` in `group`. Returns `false` if the metadata service is needed, and does not answer.
    pub async fn confirm_policy(self: &Arc<Self>, group: GroupIndex, data_id: DataId) -> bool {
        let view = self.node.follower.get_view().clone();
        // A cluster without any policy needs a request only after a command such as a drain, which starts an epoch.
        let has_no_policy = |is_current: bool| {
            let state = self.state.lock();
            let is_recent = |(epoch, time, is_answered): (Epoch, Instant, bool)| {
                !is_answered || (epoch >= view.epoch && time.elapsed() < 2 * POLL_INTERVAL)
            };
            state.has_answer
                && self.node.groups.scan_requests.policy_revision.load(Ordering::Relaxed) == 0
                && (is_current || state.last_request.is_some_and(is_recent))
        };
        view.feature_version < FeatureVersion::V4
            || !is_safeguard_enabled(Safeguard::PolicyConfirmation)
            || has_no_policy(false)
            || self.query_policies([(data_id, [group].into())].into()).await
            || has_no_policy(true)
    }

    pub async fn poll_policies(self: Arc<Self>) -> Infallible {
        let mut read_bytes = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            let queries = {
                let State { pending, next_data_id, .. } = &mut *self.state.lock();
                let queries = pending.extract_if(*next_data_id.., |_, _| true).take(MAX_POLLED_FILE_COUNT);
                let queries = Queries::from_iter(queries);
                let last_data_id = queries.keys().next_back().filter(|_| queries.len() == MAX_POLLED_FILE_COUNT);
                *next_data_id = last_data_id.copied().unwrap_or_default();
                queries
            };
            let previous_read_bytes = std::mem::replace(&mut read_bytes, self.node.metrics.client_read_bytes.get());
            let is_needed =
                !queries.is_empty() || read_bytes > previous_read_bytes || self.node.metrics.coded_bytes.get() > 0;
            if is_needed && self.node.follower.get_view().feature_version >= FeatureVersion::V4 {
                // After a failure, the next scan of each group asks again.
                self.query_policies(queries).await;
            }
        }
    }

    /// Returns whether a request that has started after this call was answered.
    async fn query_policies(self: &Arc<Self>, queries: Queries) -> bool {
        let follower = self.clone();
        self.requests.submit(queries, move |batch| follower.clone().send_request(batch)).await.unwrap_or(false)
    }

    async fn send_request(self: Arc<Self>, batch: Vec<Queries>) -> Vec<bool> {
        let view = self.node.follower.get_view().clone();
        let (epoch, convert_before_epoch, start_time) = (view.epoch, view.coding.convert_before_epoch, Instant::now());
        let request = GetRedundancies { data_ids: batch.iter().flat_map(Queries::keys).copied().collect() };
        let reply = timeout(CALL_TIMEOUT, self.metadata_service.call_leader(&request, CALL_TIMEOUT)).await;
        let reply = reply.ok().and_then(Result::ok);
        let Some(reply) = reply else {
            self.state.lock().last_request = Some((epoch, start_time, false));
            return vec![false; batch.len()];
        };
        self.node.priority_gate.set_has_policy(reply.has_priority_policy);
        let (revision, coded_data_ids) = (reply.policy_revision, BTreeSet::from_iter(reply.coded_data_ids));
        let mut changed_groups = Vec::new();
        for (data_id, groups) in batch.iter().flatten() {
            let policy = FilePolicy { stays_coded: coded_data_ids.contains(data_id), revision, convert_before_epoch };
            changed_groups
                .extend(groups.iter().filter(|group| self.node.groups.lock(**group).record_policy(*data_id, policy)));
        }
        let old_revision = self.node.groups.scan_requests.policy_revision.swap(revision, Ordering::Relaxed);
        let mut state = self.state.lock();
        (state.has_answer, state.last_request) = (true, Some((epoch, start_time, true)));
        drop(state);
        if old_revision != revision {
            changed_groups = self.node.follower.list_groups(|sets| &sets.primary);
        }
        if !changed_groups.is_empty() {
            self.node.groups.scan_requests.request_scans(changed_groups);
        }
        vec![true; batch.len()]
    }
}
