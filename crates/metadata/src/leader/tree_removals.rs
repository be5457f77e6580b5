//! Recalls the leases on detached trees, counts their bytes, and empties them.

use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_protocol::metadata::{FileCursor, InodeId, RemovalBacklog};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use parking_lot::Mutex;

use super::{Leader, RequestResult};
use crate::state::{Change, State, Topic, add_allocated_bytes};

/// Entries that one commit removes. Other changes wait while it is applied, for about 2 ms.
const SWEEP_STEP_COUNT: u32 = 256;
/// The pause after each commit, which leaves the state to the clients' requests.
const SWEEP_INTERVAL: Duration = Duration::from_millis(1);
/// Entries that are examined under one lock of the state.
const SCAN_STEP_COUNT: usize = 1024;
/// The pages that are counted before each commit. The count thus stays ahead of the sweep.
const COUNTED_PAGE_COUNT: usize = 16;
const RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The count of the bytes of one tree.
#[derive(Clone, Copy)]
struct TreeCount {
    /// `None` once all are counted.
    cursor: Option<FileCursor>,
    /// It includes the swept bytes.
    allocated_bytes: u64,
}

/// Has an entry for each tree whose leases this leader has recalled. Its lock follows that of the state.
#[derive(Default)]
pub struct TreeCounts(Mutex<BTreeMap<InodeId, TreeCount>>);

impl Leader {
    /// Advances the detached trees in turn, so that a small one does not wait for a large one.
    pub(super) async fn run_tree_removals(&self) -> RequestResult<()> {
        loop {
            let list_roots = |state: &State| {
                let root_ids = Vec::from_iter(state.get_detached_trees().keys().copied());
                self.tree_counts.0.lock().retain(|root_id, _| state.get_detached_trees().contains_key(root_id));
                Ok((!root_ids.is_empty()).then_some((root_ids, state.is_restoring())))
            };
            let (root_ids, is_restoring) = self.wait_for_state(&[Topic::DetachedTrees], list_roots).await?;
            if is_restoring {
                tokio::time::sleep(RESTORE_CHECK_INTERVAL).await;
                continue;
            }
            if root_ids.len() > self.tree_counts.0.lock().len() {
                self.recall_detached_trees().await?;
            }
            for root_id in root_ids {
                self.count_tree(root_id).await?;
                self.advance_removal(root_id).await?;
                tokio::time::sleep(SWEEP_INTERVAL).await;
            }
        }
    }

    /// Ends the leases on the directories of the detached trees. None is granted afterwards, so a sweep needs no recall.
    pub async fn recall_detached_trees(&self) -> RequestResult<()> {
        let mut detached_ids = Vec::new();
        let leased_ids = self.read_state(|_| Ok(self.notifier.update_leases(|table, _| table.list_directories())))?;
        // The directories that a sweep has deleted were recalled before.
        for ids in leased_ids.chunks(SCAN_STEP_COUNT) {
            self.read_state(|state| {
                ids.iter().try_for_each(|&id| {
                    state.is_detached(id).map(|is_detached| detached_ids.extend(is_detached.then_some(id)))
                })
            })?;
            tokio::task::yield_now().await;
        }
        // No inode has this ID, but its recall waits for the leases of earlier leaders.
        detached_ids.push(InodeId(0));
        if is_safeguard_enabled(Safeguard::DetachedTreeRecall) {
            self.recall_directories(&detached_ids).await;
        }
        Ok(())
    }

    async fn count_tree(&self, root_id: InodeId) -> RequestResult<()> {
        for _ in 0..COUNTED_PAGE_COUNT {
            let is_counting = self.read_state(|state| {
                let Some(tree) = state.get_detached_trees().get(&root_id) else { return Ok(false) };
                let first_count = TreeCount { cursor: tree.cursor, allocated_bytes: tree.swept_bytes };
                let count = *self.tree_counts.0.lock().entry(root_id).or_insert(first_count);
                let Some(cursor) = count.cursor else { return Ok(false) };
                let (entries, cursor) = state.scan_tree(tree.build_scan(root_id), cursor, SCAN_STEP_COUNT)?;
                let allocated_bytes = add_allocated_bytes(count.allocated_bytes, &entries);
                self.tree_counts.0.lock().insert(root_id, TreeCount { cursor, allocated_bytes });
                Ok(true)
            })?;
            if !is_counting {
                break;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn advance_removal(&self, root_id: InodeId) -> RequestResult<()> {
        let list_parents = |state: &State| match state.get_detached_trees().get(&root_id) {
            Some(tree) if tree.cursor.is_none() => state.list_return_parents(root_id).map(Some),
            _ => Ok(None),
        };
        let Some(mut parent_ids) = self.read_state(list_parents)? else {
            return self.propose_small(Change::SweepTree { root_id, step_count: SWEEP_STEP_COUNT }).await.map(drop);
        };
        tracing::warn!(%root_id, parent_id = %parent_ids[0], "a removed tree has entries that its user may not remove; returning them");
        parent_ids.push(InodeId::ROOT);
        let ticket = self.recall_directories(&parent_ids).await;
        self.propose_with_ticket(Change::ReattachTree(root_id), size_of::<Change>(), Some(ticket), None).await?;
        // The same root can be detached again at once.
        self.tree_counts.0.lock().remove(&root_id);
        Ok(())
    }

    pub async fn get_removal_backlog(&self) -> RequestResult<RemovalBacklog> {
        self.query_state(|state| {
            let (trees, counts) = (state.get_detached_trees(), self.tree_counts.0.lock());
            let mut backlog = RemovalBacklog { tree_count: trees.len() as u64, ..RemovalBacklog::default() };
            for (root_id, tree) in trees {
                let count = counts.get(root_id);
                let waiting_bytes = count.map_or(0, |count| count.allocated_bytes.saturating_sub(tree.swept_bytes));
                backlog.waiting_bytes = backlog.waiting_bytes.saturating_add(waiting_bytes);
                backlog.is_counting |= count.is_none_or(|count| count.cursor.is_some());
            }
            Ok(backlog)
        })
        .await
    }
}
