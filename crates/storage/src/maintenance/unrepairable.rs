//! Tells the map service which files have a block without a valid copy on any server that is up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Member;
use epochfs_map::quorums::has_restore_between;
use epochfs_protocol::map::{GetUnrepairableData, ReportUnrepairableData, UnrepairableData};
use epochfs_protocol::peer::{FetchPurpose, PeerRefusal};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{Epoch, Extent, GroupIndex, MAX_FILE_SIZE_BYTES, ServerId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::maintenance::repair::Repairer;
use crate::map::follower::View;
use crate::migration::transfer::Fetcher;
use crate::node::{CALL_TIMEOUT, Node};

/// Further blocks are noticed again by reads and by scrub.
const MAX_BLOCK_COUNT: usize = 65_536;
/// A report about more files names only their groups.
const MAX_REPORTED_FILE_COUNT: usize = 1024;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The corrupt blocks that a repair could not fetch.
#[derive(Default)]
pub struct FailedRepairs {
    blocks: Mutex<BTreeSet<(GroupIndex, Extent)>>,
    inserted: Notify,
}

impl FailedRepairs {
    pub fn insert(&self, group: GroupIndex, block: Extent) {
        let mut blocks = self.blocks.lock();
        if blocks.len() < MAX_BLOCK_COUNT && blocks.insert((group, block)) {
            self.inserted.notify_one();
        }
    }
}

enum BlockCondition {
    /// A server has a valid copy, or no file has the block any more.
    Resolved,
    Unrepairable,
    /// The block may not be saved, or a server that is up did not answer.
    Unknown,
}

/// What the holders have answered in one pass over the blocks.
#[derive(Default)]
struct HolderAnswers {
    /// The holders that have no valid copy of some block.
    confirming_members: BTreeSet<Member>,
    /// The holders that were down, or did not answer, for some block.
    silent_ids: BTreeSet<ServerId>,
}

/// Checks the blocks of [`FailedRepairs`], and reports those that no server can provide.
pub struct UnrepairableReporter {
    node: Arc<Node>,
    fetcher: Arc<Fetcher>,
    repairer: Arc<Repairer>,
}

impl UnrepairableReporter {
    pub fn new(node: &Arc<Node>, fetcher: &Arc<Fetcher>, repairer: &Arc<Repairer>) -> Self {
        Self { node: node.clone(), fetcher: fetcher.clone(), repairer: repairer.clone() }
    }

    /// Keeps the map service's list of this server's unrepairable data current.
    ///
    /// Its calls fail only for reasons that also stop the map follower, and with it the server.
    pub async fn report_unrepairable_data(self) {
        let request = GetUnrepairableData { server_id: self.node.identity.server_id };
        let entries = self.node.map_service.call_leader(&request, CALL_TIMEOUT).await.unwrap_or_default();
        for entry in entries.iter().filter(|entry| self.node.groups.contains(entry.group)) {
            self.check_reported_data(*entry).await;
        }
        let mut report =
            ReportUnrepairableData { member: self.node.identity, sequence: 0, entries, confirming_members: None };
        let mut report_epoch = self.node.follower.get_view().epoch;
        while is_safeguard_enabled(Safeguard::UnrepairableReport) {
            let mut answers = HolderAnswers::default();
            let entries = self.list_unrepairable_data(&report.entries, &mut answers).await;
            // An incarnation that has confirmed the last report stays in it while it is silent.
            let mut members = answers.confirming_members;
            members.retain(|member| !answers.silent_ids.contains(&member.server_id));
            let reported_members = report.confirming_members.iter().flatten();
            members.extend(reported_members.filter(|member| answers.silent_ids.contains(&member.server_id)));
            let confirming_members = (!entries.is_empty()).then_some(members);
            let has_changed = entries != report.entries || confirming_members != report.confirming_members;
            // A restored map service has the report of its backup.
            let is_restored = |view: &View, since: Epoch| has_restore_between(since.0, view.epoch.0);
            if has_changed || is_restored(&self.node.follower.get_view(), report_epoch) {
                report_epoch = self.node.follower.get_view().epoch;
                record_coverage("scrub: unrepairable data reported");
                report =
                    ReportUnrepairableData { sequence: report.sequence + 1, entries, confirming_members, ..report };
                let _ = self.node.map_service.call_leader(&report, CALL_TIMEOUT).await;
            }
            let delay =
                if self.repairer.failed_repairs.blocks.lock().is_empty() { Duration::MAX } else { CHECK_INTERVAL };
            tokio::select! {
                biased;
                _ = timeout(delay, self.repairer.failed_repairs.inserted.notified()) => {}
                () = self.node.follower.wait_for_view(|view| is_restored(view, report_epoch)) => {}
            }
        }
    }

    /// Reads what an earlier incarnation has reported, which finds the blocks that are still corrupt.
    async fn check_reported_data(&self, UnrepairableData { group, data_id }: UnrepairableData) {
        let mut data_ids = data_id.map_or_else(|| self.node.groups.lock(group).extents.list_data_ids(), |id| vec![id]);
        data_ids.sort_unstable();
        for data_id in data_ids {
            let pieces = self.node.groups.lock(group).extents.resolve_range(data_id, 0..MAX_FILE_SIZE_BYTES);
            self.repairer.check_extents(group, pieces.into_iter().map(|(_, stored)| stored).collect()).await;
        }
    }

    /// Returns sorted entries. A block of unknown condition keeps its entry of `reported_entries`.
    async fn list_unrepairable_data(
        &self,
        reported_entries: &[UnrepairableData],
        answers: &mut HolderAnswers,
    ) -> Vec<UnrepairableData> {
        let (blocks, mut entries) = (self.repairer.failed_repairs.blocks.lock().clone(), BTreeSet::new());
        let widen_entry = |entry| UnrepairableData { data_id: None, ..entry };
        for (group, block) in blocks {
            let entry = UnrepairableData { group, data_id: Some(block.data_id) };
            if entries.contains(&entry) {
                continue;
            }
            let is_reported =
                [entry, widen_entry(entry)].iter().any(|entry| reported_entries.binary_search(entry).is_ok());
            match self.check_block(group, block, answers).await {
                BlockCondition::Resolved => _ = self.repairer.failed_repairs.blocks.lock().remove(&(group, block)),
                BlockCondition::Unknown if !is_reported => {}
                BlockCondition::Unknown | BlockCondition::Unrepairable => _ = entries.insert(entry),
            }
        }
        if entries.len() > MAX_REPORTED_FILE_COUNT {
            entries = entries.into_iter().map(widen_entry).collect();
        }
        Vec::from_iter(entries)
    }

    async fn check_block(&self, group: GroupIndex, block: Extent, answers: &mut HolderAnswers) -> BlockCondition {
        let (pieces, phase, is_durable) = {
            let locked = self.node.groups.lock(group);
            let mut pieces = locked.extents.resolve_range(block.data_id, block.get_range());
            let is_discarded = locked.get_row().may_have_lost(block.data_id, block.version);
            pieces.retain(|(_, stored)| stored.get_extent().version == block.version && !is_discarded);
            (pieces, locked.get_phase(), block.version <= locked.get_durable_version())
        };
        let mut is_readable = true;
        for (range, stored) in pieces {
            is_readable &= self.node.groups.store.read_extent(&stored, range).await.is_ok();
        }
        if is_readable {
            return BlockCondition::Resolved;
        }
        let (mut is_certain, view) = (is_durable, self.node.follower.get_view().clone());
        let mut silent_ids =
            BTreeSet::from_iter(self.node.groups.lock(group).get_row().iter_holders().map(|(id, _)| id));
        for source in self.fetcher.list_sources(group, phase) {
            let server_id = source.peer.server_id;
            match self.fetcher.fetch_extents(&source, vec![block], FetchPurpose::Foreground).await {
                Ok(_) => return BlockCondition::Resolved,
                Err(PeerRefusal::Corrupt | PeerRefusal::NotCovered) => {
                    let member =
                        view.servers.get(&server_id).map(|row| Member { server_id, incarnation: row.incarnation });
                    answers.confirming_members.extend(member);
                    silent_ids.remove(&server_id);
                }
                Err(_) => is_certain = false,
            }
        }
        answers.silent_ids.extend(silent_ids);
        if is_certain { BlockCondition::Unrepairable } else { BlockCondition::Unknown }
    }
}
