//! The highest end offset and timestamp of a file's shared writes, over the groups whose primary is this server.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochfs_protocol::storage::{GetEndOffset, GetEndOffsets, Refusal, WriteSummary};
use epochfs_replication::Assignment;
use epochfs_types::{DataId, GroupIndex};
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::node::Node;
use crate::write::append::Replicator;

/// For each file, a superset of the groups in which this server is the primary and the file has shared writes.
///
/// A group is added under its lock, before their summary can be read.
#[derive(Default)]
pub struct SharedFiles(Mutex<FxHashMap<DataId, BTreeSet<GroupIndex>>>);

impl SharedFiles {
    pub fn add_group(&self, data_ids: impl IntoIterator<Item = DataId>, group: GroupIndex) {
        let mut files = self.0.lock();
        for data_id in data_ids {
            files.entry(data_id).or_default().insert(group);
        }
    }

    pub fn remove_files(&self, data_ids: &[DataId]) {
        let mut files = self.0.lock();
        for data_id in data_ids {
            files.remove(data_id);
        }
    }

    fn list_groups(&self, data_id: DataId) -> Vec<GroupIndex> {
        self.0.lock().get(&data_id).into_iter().flatten().copied().collect()
    }
}

/// Answers the size queries of shared files.
pub struct EndOffsets {
    node: Arc<Node>,
    replicator: Arc<Replicator>,
    pub shared_files: SharedFiles,
}

impl EndOffsets {
    pub fn new(node: &Arc<Node>, replicator: &Arc<Replicator>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), replicator: replicator.clone(), shared_files: Default::default() })
    }

    pub async fn handle_get_end_offset(self: Arc<Self>, request: GetEndOffset) -> Result<WriteSummary, Refusal> {
        let result = self.find_end_offset(&request).await;
        self.node.complete_refusal(&request.fence, result).await
    }

    pub async fn handle_get_end_offsets(
        self: Arc<Self>,
        GetEndOffsets { fence, files }: GetEndOffsets,
    ) -> Result<Vec<WriteSummary>, Refusal> {
        let max_count = GetEndOffsets::MAX_FILE_COUNT;
        if files.len() > max_count {
            return Err(Refusal::Invalid(format!("the request has {} files; the limit is {max_count}", files.len())));
        }
        let end_offsets = &self;
        let queries = files.into_iter().map(|(data_id, should_save)| async move {
            end_offsets.find_end_offset(&GetEndOffset { fence, data_id, should_save }).await
        });
        let result = try_join_all(queries).await;
        self.node.complete_refusal(&fence, result).await
    }

    async fn find_end_offset(&self, request: &GetEndOffset) -> Result<WriteSummary, Refusal> {
        self.node.admit_request(&request.fence).await?;
        let (mut summary, mut replications, mut saves) = (WriteSummary::default(), Vec::new(), Vec::new());
        for group in self.shared_files.list_groups(request.data_id) {
            let mut locked = self.node.groups.lock(group);
            if locked.get_primary_configuration().is_none() {
                continue;
            }
            let (phase, file) = (locked.get_phase(), locked.get_file_state(request.data_id));
            summary = summary.merge(file.shared_writes);
            if request.should_save {
                let assignment = Assignment::Existing(locked.get_log_end());
                let result =
                    self.replicator.start_replication(group, &mut locked, assignment, Default::default(), [None, None]);
                saves.push(
                    self.replicator.finish_replication(result.ok().flatten().ok_or(Refusal::Unavailable)?, || ()),
                );
            } else if !locked.is_replicated(file.version) {
                let replication = self
                    .node
                    .groups
                    .wait_for_progress(group, move |locked| locked.is_replicated(file.version).then_some(()));
                replications.push(async move {
                    self.node.groups.run_in_phase(group, phase, replication).await.ok_or(Refusal::Unavailable)
                });
            }
        }
        try_join(try_join_all(replications), try_join_all(saves)).await?;
        // A group that has changed since the request's epoch is either sealed, or has raised this server's epoch. That
        // covers the groups skipped above, and the configurations that this server has sealed as their coordinator.
        if self.node.follower.has_sealed_group() {
            return Err(Refusal::Unavailable);
        }
        self.node.check_fence(&request.fence)?;
        Ok(summary)
    }
}
