//! Combines a session's concurrent lookups into few queries. See `journal/design/metadata-throughput.md`.
//!
//! While few lookups are in flight, each is a query of its own. Further ones join the next [`LookupBatch`], which never
//! waits for another client. Equal lookups that must wait for a file's size then share one query.
//!
//! Invariant: a lookup gets its result from a query that was sent after the lookup began.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use epochfs_protocol::metadata::{
    Attributes, FileType, GetAttributes, InodeId, Lookup, LookupBatch, LookupPath, LookupPromptly, LookupStep,
    MAX_LOOKUP_STEP_COUNT, MetadataError, Name, PromptAttributes, ResolvePath,
};
use epochfs_runtime::{Batcher, SharedQueries, record_coverage};
use epochfs_types::FeatureVersion;
use futures::future::join_all;
use rustc_hash::FxHashMap;

use super::Session;
use crate::Error;

/// A batch costs a lookup half a round trip of waiting, so the lookups of a few ranks are sent at once.
const MAX_SEPARATE_LOOKUP_COUNT: usize = 4;
/// A longer path is a query of its own.
const MAX_BATCHED_NAME_COUNT: usize = 16;

/// A query for the current attributes of one inode.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum InodeQuery {
    /// A [`GetAttributes`].
    Attributes(InodeId),
    /// A [`Lookup`].
    Entry(InodeId, Name),
    /// A [`LookupPromptly`].
    PromptEntry(InodeId, Name),
    /// A [`GetAttributes`] with `needs_only_size`.
    OpenedFile(InodeId),
    /// A [`LookupPromptly`] with `needs_only_size`.
    OpenedEntry(InodeId, Name),
}

/// An inode, and the names to look up from it. Without names, the result is that inode.
type Path = (InodeId, Vec<Name>);
/// See [`LookupPath`].
type PathResult = Result<Vec<Option<Attributes>>, Error>;
type InodeResult = Result<PromptAttributes, Error>;

#[derive(Default)]
pub(super) struct Lookups {
    running_count: AtomicUsize,
    batcher: Batcher<Path, PathResult>,
    /// The queries that a batch could not answer.
    waiting_queries: SharedQueries<InodeQuery, InodeResult>,
}

impl InodeQuery {
    fn build_path(&self) -> Path {
        match self {
            Self::Attributes(inode_id) | Self::OpenedFile(inode_id) => (*inode_id, Vec::new()),
            Self::Entry(parent_id, name) | Self::PromptEntry(parent_id, name) | Self::OpenedEntry(parent_id, name) => {
                (*parent_id, vec![name.clone()])
            }
        }
    }
}

/// Returns a batch that has each distinct prefix of `paths` once, and the indexes of each path's steps.
fn build_batch(paths: &[Path]) -> (LookupBatch, Vec<Vec<usize>>) {
    let (mut steps, mut step_indexes) = (Vec::new(), FxHashMap::default());
    let mut insert_step = |step: LookupStep| {
        *step_indexes.entry(step).or_insert_with_key(|step| {
            steps.push(step.clone());
            steps.len() - 1
        })
    };
    let path_indexes = Vec::from_iter(paths.iter().map(|(start_id, names)| {
        let Some((first_name, later_names)) = names.split_first() else {
            return vec![insert_step(LookupStep::Inode(*start_id))];
        };
        let mut indexes = vec![insert_step(LookupStep::Entry(*start_id, first_name.clone()))];
        for name in later_names {
            indexes.push(insert_step(LookupStep::NextEntry(indexes[indexes.len() - 1], name.clone())));
        }
        indexes
    }));
    (LookupBatch(steps), path_indexes)
}

/// Returns the result of the path whose steps have `indexes`.
fn collect_path_result(indexes: &[usize], step_results: &[Result<Attributes, MetadataError>]) -> PathResult {
    let mut results = Vec::new();
    for index in indexes {
        let attributes = match step_results.get(*index) {
            Some(Ok(attributes)) => Some(*attributes),
            Some(Err(MetadataError::NotFound)) => None,
            Some(Err(MetadataError::Pending)) => break,
            Some(Err(error)) => return Err(error.clone().into()),
            None => return Err(Error::from_unexpected_reply(step_results)),
        };
        results.push(attributes);
        if attributes.is_none_or(|attributes| attributes.file_type != FileType::Directory) {
            break;
        }
    }
    Ok(results)
}

impl Session {
    /// Counts a lookup until the guard is dropped, and returns whether it should join a batch.
    fn begin_lookup(&self) -> (impl Drop, bool) {
        let running_count = &self.lookups.running_count;
        let max_count = if self.is_leader_congested() { 1 } else { MAX_SEPARATE_LOOKUP_COUNT };
        let is_busy = running_count.fetch_add(1, Ordering::Relaxed) >= max_count;
        let guard = scopeguard::guard((), |()| _ = running_count.fetch_sub(1, Ordering::Relaxed));
        (guard, is_busy && *self.feature_version.lock() >= FeatureVersion::V4)
    }

    /// Returns the result of a [`LookupPath`] of at least one name.
    pub async fn query_path(self: &Arc<Self>, start_id: InodeId, names: Vec<Name>) -> PathResult {
        let (_guard, should_batch) = self.begin_lookup();
        if should_batch && names.len() <= MAX_BATCHED_NAME_COUNT {
            return self.join_batch((start_id, names)).await;
        }
        let query = LookupPath(ResolvePath { session_id: Some(self.id), start_id, names });
        self.time_round_trip(self.query_with_leases(query)).await
    }

    /// Returns the result of `query`. Only a [`LookupPromptly`] can return committed attributes.
    pub async fn query_inode(self: &Arc<Self>, query: InodeQuery) -> InodeResult {
        let (_guard, should_batch) = self.begin_lookup();
        let is_waiting = || self.lookups.waiting_queries.get_start_time(&query).is_some();
        if should_batch
            && !is_waiting()
            && let Some(result) = self.join_batch(query.build_path()).await?.pop()
        {
            return Ok(PromptAttributes::Current(result.ok_or(MetadataError::NotFound)?));
        }
        loop {
            let result = match should_batch {
                true => self.join_waiting_query(&query).await,
                false => self.attempt_inode_query(query.clone()).await,
            };
            if result != Err(MetadataError::Pending.into()) {
                return result;
            }
        }
    }

    async fn join_batch(self: &Arc<Self>, path: Path) -> PathResult {
        let session = self.clone();
        let send_paths = move |paths: Vec<Path>| {
            let session = session.clone();
            async move {
                let batches = paths.chunks(MAX_LOOKUP_STEP_COUNT / MAX_BATCHED_NAME_COUNT);
                join_all(batches.map(|paths| session.send_batch(paths))).await.into_iter().flatten().collect()
            }
        };
        // The runtime is shutting down.
        self.lookups.batcher.submit(path, send_paths).await.unwrap_or(Err(Error::SessionEnded))
    }

    async fn send_batch(self: &Arc<Self>, paths: &[Path]) -> Vec<PathResult> {
        record_coverage("lookup: batched");
        let (batch, path_indexes) = build_batch(paths);
        match self.time_round_trip(self.query_with_leases(batch)).await {
            Ok(results) => path_indexes.iter().map(|indexes| collect_path_result(indexes, &results)).collect(),
            Err(error) => vec![Err(error); paths.len()],
        }
    }

    /// Returns the result of the next attempt of `query`, which equal lookups share.
    async fn join_waiting_query(self: &Arc<Self>, query: &InodeQuery) -> InodeResult {
        let (session, sent_query) = (self.clone(), query.clone());
        let send_query = move || {
            let (session, query) = (session.clone(), sent_query.clone());
            async move { session.attempt_inode_query(query).await }
        };
        record_coverage("lookup: shared");
        self.lookups.waiting_queries.join_query(query.clone(), send_query).await.unwrap_or(Err(Error::SessionEnded))
    }

    /// Sends `query` until a leader answers it, possibly with `Pending`.
    async fn attempt_inode_query(self: &Arc<Self>, query: InodeQuery) -> InodeResult {
        let session_id = Some(self.id);
        let needs_only_size = matches!(query, InodeQuery::OpenedFile(_) | InodeQuery::OpenedEntry(..));
        let attributes = match query {
            InodeQuery::Attributes(inode_id) | InodeQuery::OpenedFile(inode_id) => {
                self.attempt_with_leases(GetAttributes { session_id, inode_id, needs_only_size }).await
            }
            InodeQuery::Entry(parent_id, name) => {
                self.attempt_with_leases(Lookup { session_id, parent_id, name, needs_only_size }).await
            }
            InodeQuery::PromptEntry(parent_id, name) | InodeQuery::OpenedEntry(parent_id, name) => {
                return self
                    .attempt_with_leases(LookupPromptly(Lookup { session_id, parent_id, name, needs_only_size }))
                    .await;
            }
        };
        attributes.map(PromptAttributes::Current)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_has_each_prefix_once() {
        let build_path =
            |start_id, names: &[&str]| (InodeId(start_id), names.iter().map(|name| (*name).into()).collect());
        let paths = [
            build_path(1, &["job", "a"]),
            build_path(1, &["job", "b"]),
            build_path(2, &["job", "a"]),
            build_path(1, &[]),
            build_path(1, &["job", "a"]),
        ];
        let (LookupBatch(steps), indexes) = build_batch(&paths);
        assert_eq!(indexes, [vec![0, 1], vec![0, 2], vec![3, 4], vec![5], vec![0, 1]]);
        assert_eq!(steps[4..], [LookupStep::NextEntry(3, "a".into()), LookupStep::Inode(InodeId(1))]);
    }
}
