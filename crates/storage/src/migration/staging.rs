//! A proposed member's side of a tail transfer.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use epochfs_protocol::peer::{FetchPurpose, PeerRefusal, StageTails, StagedCopy, Tail};
use epochfs_replication::{Update, VersionSet};
use epochfs_runtime::record_coverage;
use epochfs_store::Operation;
use epochfs_types::{GroupIndex, Revision, ServerId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::maintenance::deletion::Deleter;
use crate::maintenance::repair::Repairer;
use crate::migration::transfer::{ExtentFilter, Fetcher, Source, split_into_fetches};
use crate::node::Node;

/// Limit on the tails of one request that are fetched at the same time.
const MAX_CONCURRENT_TAILS: usize = 64;

/// A tail's coordinator, group and proposal.
type TailKey = (ServerId, GroupIndex, Revision);

/// Stages the tails of proposals.
pub struct Stager {
    node: Arc<Node>,
    deleter: Arc<Deleter>,
    fetcher: Arc<Fetcher>,
    repairer: Arc<Repairer>,
    /// The results of the tails whose records are being fetched.
    running_fetches: Mutex<BTreeMap<TailKey, Weak<OnceCell<StagedCopy>>>>,
}

impl Stager {
    pub fn new(
        node: &Arc<Node>,
        deleter: &Arc<Deleter>,
        fetcher: &Arc<Fetcher>,
        repairer: &Arc<Repairer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            deleter: deleter.clone(),
            fetcher: fetcher.clone(),
            repairer: repairer.clone(),
            running_fetches: Mutex::default(),
        })
    }

    pub async fn handle_stage_tails(
        self: Arc<Self>,
        request: StageTails,
    ) -> Result<Vec<Option<StagedCopy>>, PeerRefusal> {
        let proposals: Vec<_> = request.tails.iter().map(|(group, tail)| (*group, tail.proposal_revision)).collect();
        self.node.admit_proposals(request.member, &proposals).await?;
        let mut copies = vec![None; proposals.len()];
        let stager = &self;
        let mut results = stream::iter(request.tails.into_iter().enumerate())
            .map(|(index, (group, tail))| async move {
                (index, stager.stage_tail_once(request.coordinator, group, tail).await)
            })
            .buffer_unordered(MAX_CONCURRENT_TAILS);
        while let Some((index, copy)) = results.next().await {
            copies[index] = copy;
        }
        self.node.groups.store.sync_all().await.map_err(|_| PeerRefusal::StoreUnavailable)?;
        Ok(copies)
    }

    /// Joins a running attempt. A coordinator repeats its request after a late ping, when the link is congested already.
    async fn stage_tail_once(&self, coordinator: ServerId, group: GroupIndex, tail: Tail) -> Option<StagedCopy> {
        if tail.versions.until <= tail.versions.after {
            return self.stage_tail(coordinator, group, tail).await;
        }
        let result = {
            let (mut fetches, key) = (self.running_fetches.lock(), (coordinator, group, tail.proposal_revision));
            fetches.retain(|_, result| result.strong_count() > 0);
            let result = fetches.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            fetches.insert(key, Arc::downgrade(&result));
            result
        };
        let stage_tail = async || self.stage_tail(coordinator, group, tail).await.ok_or(());
        result.get_or_try_init(stage_tail).await.ok().copied()
    }

    /// Stages `tail` without syncing it. Repeated attempts stage the same extents, which is harmless.
    async fn stage_tail(&self, coordinator: ServerId, group: GroupIndex, tail: Tail) -> Option<StagedCopy> {
        let (phase, missing_versions) = {
            let locked = self.node.groups.lock(group);
            (locked.get_phase(), locked.plan_staging(&tail)?)
        };
        let mut remaining_versions = VersionSet::from_iter([missing_versions]);
        while !remaining_versions.is_empty() {
            record_coverage("staging: fetched records");
            let source = Source { peer: self.node.peers.get_peer(coordinator)?, group, epoch: phase.epoch };
            let list = source.list_extents(&self.node, &remaining_versions, &ExtentFilter::All).await?;
            for extents in split_into_fetches(list.extents) {
                let fetched = self.fetcher.fetch_extents(&source, extents, FetchPurpose::Foreground).await.ok()?;
                self.node.metrics.tail_bytes.inc_by(fetched.iter().map(|new| new.extent.get_payload_bytes()).sum());
                let mut locked = self.node.groups.lock_in_phase(group, phase)?;
                let operations =
                    self.deleter.remove_deleted_extents(fetched).into_iter().map(Operation::Stage).collect();
                locked.commit_update(Update::StageExtents(tail.proposal_revision), operations).ok()?;
            }
            list.versions.into_iter().for_each(|range| remaining_versions.remove(range));
        }
        let mut locked = self.node.groups.lock(group);
        let (update, copy) = locked.finish_staging(tail, missing_versions)?;
        locked.commit_update(update, Vec::new()).ok()?;
        let is_partial = copy.is_complete && self.repairer.has_missing_payloads(group);
        Some(StagedCopy { is_complete: copy.is_complete && !is_partial, is_partial })
    }
}
