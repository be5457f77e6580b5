//! Runs truncations and size recoveries on the storage servers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochfs_data_client::{DataError, Truncation};
use epochfs_protocol::metadata::{Contents, InodeId, Notification};
use epochfs_protocol::storage::FindStoredFiles;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use super::{Leader, RequestResult};
use crate::state::{Change, EndOffset, Repair, State, Topic};

const MAX_CONCURRENT_REPAIR_COUNT: usize = 64;
/// If a writer has not answered a `FenceWrites` within this time, all groups are truncated.
const FENCE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Time between two listings of the awaited files, unless a batch has ended.
const AWAITED_LISTING_INTERVAL: Duration = Duration::from_millis(50);
/// The files that nobody waits for fill a batch for up to this long. A search costs every server the same for any number
/// of files, the sessions of a job time out over several seconds, and a file that is deleted meanwhile needs no trim.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(10);
/// Upper limit of the stripes of a batch's files. Each can need a record, and an awaited file waits for two batches.
const MAX_BATCH_STRIPE_COUNT: u64 = 8192;
/// A larger file counts as this many stripes, because it can be sparse.
const MAX_COUNTED_STRIPE_COUNT: u64 = 256;
/// An upper bound of the encoded size of a `FinishTruncation`, which also limits their number in one log entry.
const FINISH_BYTES: usize = 256;

/// A file, and the contents and the size of its [`Repair::TruncateStoredGroups`].
type BatchedFile = (InodeId, Contents, u64);

fn build_truncation(Contents { layout, generation }: Contents, size: u64) -> Truncation {
    Truncation { layout, generation, size }
}

/// Returns the first of `files` that fit into one batch, except `excluded_ids`, and whether they fill it.
fn take_batch(
    state: &State,
    files: impl Iterator<Item = BatchedFile>,
    mut excluded_ids: BTreeSet<InodeId>,
) -> (Vec<BatchedFile>, bool) {
    let max_file_count = FindStoredFiles::get_max_file_count(state.get_feature_version());
    let (mut batch, mut stripe_count) = (Vec::new(), 0);
    for file @ (_, contents, size) in files.filter(|file| excluded_ids.insert(file.0)) {
        batch.push(file);
        stripe_count += (size / u64::from(contents.layout.stripe_size_bytes) + 1).min(MAX_COUNTED_STRIPE_COUNT);
        if batch.len() == max_file_count || stripe_count >= MAX_BATCH_STRIPE_COUNT {
            return (batch, true);
        }
    }
    (batch, false)
}

/// Returns the next batch, which starts with `awaited_ids`. Other files join it if they fill it, or with `is_due`.
fn select_batch(
    state: &State,
    awaited_ids: &[InodeId],
    excluded_ids: BTreeSet<InodeId>,
    is_due: bool,
) -> Vec<BatchedFile> {
    let is_enabled = is_safeguard_enabled(Safeguard::AwaitedFilesFirst);
    let awaited_files = awaited_ids.iter().filter_map(|id| state.find_batched_truncation(*id)).filter(|_| is_enabled);
    let (mut batch, is_full) = take_batch(state, awaited_files.chain(state.list_batched_truncations()), excluded_ids);
    // An open file is awaited soon.
    let is_awaited = |inode_id| state.count_file_holders(inode_id) > 0 || awaited_ids.binary_search(&inode_id).is_ok();
    batch.retain(|file| is_full || is_due || (is_enabled && is_awaited(file.0)));
    batch
}

impl Leader {
    pub(super) async fn run_repairs(&self) -> RequestResult<()> {
        let (mut running_ids, mut repairs) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut awaited_ids, mut listing_time) = (Vec::new(), Instant::now());
        loop {
            if listing_time.elapsed() >= AWAITED_LISTING_INTERVAL {
                (awaited_ids, listing_time) = (self.notifier.topics.list_awaited_files(), Instant::now());
            }
            self.read_state(|state| {
                while awaited_ids.pop_if(|id| running_ids.contains(id) || !state.needs_single_repair(*id)).is_some() {}
                Ok(())
            })?;
            let next_file = self.wait_for_state(&[Topic::Repairs], |state| {
                let mut inode_ids = awaited_ids.last().copied().into_iter().chain(state.list_files_to_repair());
                Ok(inode_ids.find(|inode_id| !running_ids.contains(inode_id)))
            });
            tokio::select! {
                biased;
                Some(result) = repairs.next() => drop(running_ids.remove(&result?)),
                result = next_file, if running_ids.len() < MAX_CONCURRENT_REPAIR_COUNT => {
                    let inode_id = result?;
                    running_ids.insert(inode_id);
                    repairs.push(self.repair_file(inode_id));
                }
            }
        }
    }

    /// Runs each [`Repair::TruncateStoredGroups`]. The files of a batch share one search of the storage servers.
    ///
    /// The files of a refused batch are repeated one at a time, in turn with the batches of the other files.
    pub(super) async fn run_batched_truncations(&self) -> RequestResult<()> {
        let mut refused_files = VecDeque::<BatchedFile>::new();
        let mut due_time = None;
        loop {
            let has_work =
                |state: &State| state.list_batched_truncations().next().is_some() || !refused_files.is_empty();
            if !self.read_state(|state| Ok(has_work(state)))? {
                due_time = None;
                self.wait_for_state(&[Topic::Repairs], |state| Ok(has_work(state).then_some(()))).await?;
            }
            let is_due = *due_time.get_or_insert_with(|| Instant::now() + MAX_BATCH_DELAY) <= Instant::now();
            let awaited_ids = self.notifier.topics.list_awaited_files();
            let refused_ids = refused_files.iter().map(|file| file.0).collect();
            let files = self.read_state(|state| Ok(select_batch(state, &awaited_ids, refused_ids, is_due)))?;
            if files.is_empty() && refused_files.is_empty() {
                tokio::time::sleep(AWAITED_LISTING_INTERVAL).await;
            }
            if !files.is_empty() && self.truncate_batch(&files).await?.is_err() {
                refused_files.extend(files);
            }
            let Some(file) = refused_files.pop_front() else { continue };
            if self.read_state(|state| Ok(state.find_batched_truncation(file.0) == Some(file)))?
                && let Err(error) = self.truncate_batch(&[file]).await?
            {
                tracing::warn!(inode_id = %file.0, %error, "a storage server refused a truncation; retrying");
                refused_files.push_back(file);
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Finishes the truncations of `files`, unless the leadership cannot be confirmed or a storage server refuses one.
    async fn truncate_batch(&self, files: &[BatchedFile]) -> RequestResult<Result<(), DataError>> {
        let truncations = Vec::from_iter(files.iter().map(|&(_, contents, size)| build_truncation(contents, size)));
        // Only a later leader can have finished them.
        let confirm_pending = || async { self.confirm_leadership().await.is_ok() };
        self.wait_for_minimum_epoch().await?;
        self.service.raft.record_applied_state().await;
        self.service.record_follower.wait_until_current().await;
        match self.service.storage.truncate_stored_groups(truncations, confirm_pending).await {
            Ok(true) => {}
            Ok(false) => {
                tokio::time::sleep(RETRY_DELAY).await;
                return Ok(Ok(()));
            }
            Err(error) => return Ok(Err(error)),
        }
        self.service.metrics.truncations.inc_by(files.len() as u64);
        let finish =
            |&(inode_id, contents, _)| self.propose(Change::FinishTruncation { inode_id, contents }, FINISH_BYTES);
        try_join_all(files.iter().map(finish)).await.map(|_| Ok(()))
    }

    /// Runs the file's next repair, and returns `inode_id`.
    async fn repair_file(&self, inode_id: InodeId) -> RequestResult<InodeId> {
        let change = match self.read_state(|state| state.get_repair(inode_id))? {
            None | Some(Repair::TruncateStoredGroups { .. }) => return Ok(inode_id),
            Some(Repair::FindUsedSize { contents, minimum_used_size }) => {
                let used_size = self.fence_writers(inode_id, contents).await?.max(minimum_used_size);
                Change::SetUsedSize { inode_id, contents, used_size }
            }
            Some(Repair::Truncate { contents, size, used_size }) => {
                self.service.metrics.truncations.inc();
                let truncation = build_truncation(contents, size);
                self.service.raft.record_applied_state().await;
                self.service.record_follower.wait_until_current().await;
                self.call_storage(|| self.service.storage.truncate(truncation, used_size)).await?;
                Change::FinishTruncation { inode_id, contents }
            }
            Some(Repair::RecoverSize { contents, eviction_epoch }) => Change::FinishSizeRecovery {
                inode_id,
                eviction_epoch,
                // Nobody would notice the loss of an evicted session's write, so it is saved before its size.
                end_offset: self.query_end_offset(contents, true).await?,
                save_epoch: self.service.storage.get_epoch(),
            },
        };
        self.propose_small(change).await?;
        Ok(inode_id)
    }

    /// Returns an offset that no shared write of a generation below that of `contents` has exceeded, or will.
    async fn fence_writers(&self, inode_id: InodeId, contents: Contents) -> RequestResult<u64> {
        let build_fence = |query_id| Notification::FenceWrites { inode_id, contents, query_id };
        let writers = self.read_state(|state| Ok(state.list_writers(inode_id)))?.into_iter();
        let reports = writers.map(|(id, _)| self.request_report(id, build_fence, self.wait_for_release(inode_id, id)));
        let Ok(reports) = tokio::time::timeout(FENCE_TIMEOUT, try_join_all(reports)).await else {
            record_coverage("truncate: a writer did not answer");
            return Ok(u64::MAX);
        };
        let unsettled_end_offset = reports?.into_iter().flatten().flatten().map(|report| report.end_offset).max();
        // This query starts after the reports, so it includes every write that they omit.
        let stored_end_offset = self.query_end_offset(contents, false).await?.writes.end_offset;
        Ok(stored_end_offset.max(unsettled_end_offset.unwrap_or(0)))
    }

    pub(super) async fn query_end_offset(&self, contents: Contents, should_save: bool) -> RequestResult<EndOffset> {
        let writes =
            self.call_storage(|| self.service.storage.get_end_offset(contents.layout.data_id, should_save)).await?;
        Ok(EndOffset { contents, writes })
    }

    /// Waits for a map at which evicted sessions are refused.
    async fn wait_for_minimum_epoch(&self) -> RequestResult<()> {
        self.service.storage.get_routing(self.read_state(|state| Ok(state.get_minimum_epoch()))?).await;
        Ok(())
    }

    /// Repeats `call` until it succeeds.
    async fn call_storage<T, F: Future<Output = Result<T, DataError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> RequestResult<T> {
        self.wait_for_minimum_epoch().await?;
        loop {
            match call().await {
                Ok(value) => return Ok(value),
                Err(error) => tracing::warn!(%error, "a storage server refused a truncation or size query; retrying"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
