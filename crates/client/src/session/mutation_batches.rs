//! Combines a session's concurrent mutations into few messages. See `journal/design/metadata-throughput.md`.
//!
//! A mutation is sent at once while few batches are in flight. Otherwise it joins the next one. No task exists for that:
//! the caller of one mutation sends each batch, and passes the results on.

use std::collections::VecDeque;
use std::sync::Arc;

use epochfs_protocol::metadata::{Access, MAX_BATCH_MUTATION_COUNT, MetadataError, Mutate, Operation, Outcome};
use epochfs_runtime::record_coverage;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::mutations::ChangeAttempt;
use crate::Error;

/// With fewer, the mutations of a few ranks would wait for each other's commits.
const MAX_IN_FLIGHT_COUNT: usize = 4;

/// A change gets its deadline only when its batch starts.
pub(super) type BatchItem = (Mutate, Option<ChangeAttempt>);

/// Returns whether the leader normally answers `operation` as soon as it is committed.
pub(super) fn is_batchable(operation: &Operation) -> bool {
    use Operation::*;
    matches!(
        operation,
        Create { .. }
            | CreateReserved { .. }
            | OpenEntry { create: Some(_), is_exclusive: true, .. }
            | Open { access: Access::Read, .. }
            | Commit { .. }
            | Close { .. }
            | Unlink(..)
            | RemoveDirectory(..)
            | Rename { .. }
            | SetLock { .. }
    )
}

/// What ends the wait of a queued mutation.
enum Wakeup {
    Result(Result<Outcome, Error>),
    /// The mutation is the last of this batch, and the senders belong to the others.
    Send(Vec<BatchItem>, Vec<oneshot::Sender<Wakeup>>, InFlightGuard),
}

struct QueuedMutation {
    item: BatchItem,
    sender: oneshot::Sender<Wakeup>,
}

/// What the recent round trips allow.
#[derive(Clone, Copy)]
pub(super) struct BatchLimits {
    pub is_congested: bool,
    pub max_mutation_count: usize,
}

impl Default for BatchLimits {
    fn default() -> Self {
        Self { is_congested: false, max_mutation_count: MAX_BATCH_MUTATION_COUNT }
    }
}

#[derive(Default)]
struct Queue {
    mutations: VecDeque<QueuedMutation>,
    /// The number of those that are not releases.
    urgent_count: usize,
    in_flight_count: usize,
    limits: BatchLimits,
}

impl Queue {
    /// Returns the mutations of the next batch, if it may start. Releases start none while another is in flight.
    fn take_batch(&mut self) -> Option<Vec<QueuedMutation>> {
        let is_urgent = self.urgent_count > 0 || self.mutations.len() >= MAX_BATCH_MUTATION_COUNT;
        let limit = if is_urgent && !self.limits.is_congested { MAX_IN_FLIGHT_COUNT } else { 1 };
        if self.mutations.is_empty() || self.in_flight_count >= limit {
            return None;
        }
        self.in_flight_count += 1;
        let batch = Vec::from_iter(self.mutations.drain(..self.mutations.len().min(self.limits.max_mutation_count)));
        self.urgent_count -=
            batch.iter().filter(|queued| queued.item.0.operation.get_released_handle().is_none()).count();
        Some(batch)
    }
}

#[derive(Clone, Default)]
pub(super) struct MutationBatches(Arc<Mutex<Queue>>);

/// Counts a batch as in flight.
struct InFlightGuard(MutationBatches);

impl Drop for InFlightGuard {
    fn drop(&mut self) {
        self.0.update_queue(|queue| queue.in_flight_count -= 1);
    }
}

impl MutationBatches {
    /// Calls `update`, and then starts a batch if the queue allows that.
    fn update_queue(&self, update: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.lock();
        update(&mut queue);
        let Some(batch) = queue.take_batch() else { return };
        drop(queue);
        let (items, mut senders): (Vec<_>, Vec<_>) =
            batch.into_iter().map(|queued| (queued.item, queued.sender)).unzip();
        // The newest caller is usually running. If it has gone, the others are woken by the drop of their senders.
        let sender = senders.pop().expect("a batch is not empty");
        drop(sender.send(Wakeup::Send(items, senders, InFlightGuard(self.clone()))));
    }

    /// Makes one attempt of `request`. After `Pending`, the caller must send it by itself.
    pub async fn attempt_mutation<F: Future<Output = Vec<Result<Outcome, Error>>>>(
        &self,
        request: Mutate,
        change: Option<ChangeAttempt>,
        get_limits: impl Fn() -> BatchLimits,
        send_batch: impl FnOnce(Vec<BatchItem>) -> F,
    ) -> Result<Outcome, Error> {
        let ((sender, receiver), limits) = (oneshot::channel(), get_limits());
        self.update_queue(|queue| {
            queue.limits = limits;
            queue.urgent_count += usize::from(request.operation.get_released_handle().is_none());
            queue.mutations.push_back(QueuedMutation { item: (request, change), sender });
        });
        let (batch, senders, guard) = match receiver.await.map_err(|_| MetadataError::Pending)? {
            Wakeup::Result(result) => return result,
            Wakeup::Send(batch, senders, guard) => (batch, senders, guard),
        };
        if !senders.is_empty() {
            record_coverage("mutation: batched");
        }
        let mut results = send_batch(batch).await.into_iter();
        self.0.lock().limits = get_limits();
        drop(guard);
        let mut take_result = || results.next().unwrap_or(Err(MetadataError::Pending.into()));
        senders.into_iter().for_each(|sender| drop(sender.send(Wakeup::Result(take_result()))));
        take_result()
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::{EntryName, InodeId};
    use epochfs_types::{RequestId, SessionId};
    use futures::future::join_all;

    use super::*;

    fn build_unlink() -> Operation {
        Operation::Unlink(EntryName { parent_id: InodeId::ROOT, name: "name".into() }, None)
    }

    fn build_release() -> Operation {
        Operation::Close { inode_id: InodeId(2), handle_id: RequestId(1), commit: None }
    }

    /// Submits `operations` at once, checks that each gets its own result, and returns the length of each batch.
    async fn list_batch_lengths(operations: Vec<Operation>, is_congested: bool) -> Vec<usize> {
        let (batches, lengths) = (MutationBatches::default(), Mutex::new(Vec::new()));
        let send_batch = async |items: Vec<BatchItem>| {
            lengths.lock().push(items.len());
            tokio::task::yield_now().await;
            items.iter().map(|(request, _)| Ok(Outcome::ReservedIds(InodeId(request.request_id.0)))).collect()
        };
        let attempts = operations.into_iter().zip(0..).map(async |(operation, index)| {
            let request = Mutate { session_id: SessionId(1), slot: 0, request_id: RequestId(index), operation };
            let result = batches
                .attempt_mutation(request, None, || BatchLimits { is_congested, ..Default::default() }, &send_batch)
                .await;
            assert_eq!(result, Ok(Outcome::ReservedIds(InodeId(index))));
        });
        join_all(attempts).await;
        assert_eq!(batches.0.lock().in_flight_count, 0);
        lengths.into_inner()
    }

    #[tokio::test]
    async fn mutations_beyond_the_limit_of_batches_share_one() {
        assert_eq!(list_batch_lengths(vec![build_unlink(); 20], false).await, [1, 1, 1, 1, 16]);
        assert_eq!(list_batch_lengths(vec![build_unlink(); 20], true).await, [1, 19]);
    }

    #[tokio::test]
    async fn releases_join_the_next_mutation_or_wait_for_the_last_batch() {
        let operations = [build_release, build_release, build_release, build_unlink, build_release, build_release];
        assert_eq!(list_batch_lengths(operations.map(|build| build()).into(), false).await, [1, 3, 2]);
    }
}
