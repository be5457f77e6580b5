//! Checks and commits checkpoints.

use std::num::NonZeroU32;
use std::time::Duration;

use epochfs_protocol::metadata::{
    CheckpointDefect, CheckpointPage, CheckpointRefusal, CheckpointSummary, CommittedCheckpoint, DescribeWriter,
    EntryRange, FileTotals, GetCheckpoint, InodeId, MAX_SCAN_RANGE_COUNT, MetadataError, Operation,
    RecallDetachedTrees, ScanCheckpoint, User,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::immutability::CloseWait;
use crate::namespace::build_entry;
use crate::session::Session;
use crate::{Client, Error};

const FEATURE_NAME: &str = "the commit of a checkpoint";
const MAX_CONCURRENT_PAGE_COUNT: usize = 8;

/// The arguments of [`Client::commit_checkpoint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointOptions {
    /// Any number of files above 0 is complete, and no older checkpoint is removed.
    AnyFileCount,
    /// The tree must have `file_count` regular files.
    ExpectedFiles {
        /// Number of names of regular files.
        file_count: u64,
        /// Number of committed checkpoints that stay, with this one. With `None`, all do.
        keep_count: Option<NonZeroU32>,
    },
}

/// The commit of a checkpoint, or the reason why it has none.
pub type CheckpointResult<T = CommittedCheckpoint> = Result<T, CheckpointRefusal>;

fn check_file_count(file_count: u64, expected_count: Option<u64>) -> CheckpointResult<()> {
    match expected_count {
        _ if file_count == 0 => Err(CheckpointDefect::Empty.into()),
        Some(expected_count) if expected_count != file_count => {
            Err(CheckpointDefect::WrongFileCount { file_count, expected_count }.into())
        }
        _ => Ok(()),
    }
}

/// Reads all entries of the tree `root_id`, and returns the ID of its check with its totals.
async fn scan_tree(
    session: &Session,
    root_id: InodeId,
    user: &Option<User>,
) -> Result<CheckpointResult<(u64, FileTotals)>, Error> {
    let (mut ranges, mut check_id, mut totals) = (vec![EntryRange::new(root_id)], None, FileTotals::default());
    let (mut pages, mut close_wait) = (FuturesUnordered::new(), None);
    loop {
        while pages.len() < MAX_CONCURRENT_PAGE_COUNT && !ranges.is_empty() {
            let range_count = (ranges.len() / MAX_CONCURRENT_PAGE_COUNT).clamp(1, MAX_SCAN_RANGE_COUNT);
            let ranges = ranges.split_off(ranges.len() - range_count);
            let request = ScanCheckpoint { root_id, check_id, user: user.clone(), ranges };
            pages.push(async move { (session.call_metadata(&request).await, request.ranges) });
        }
        let Some((result, requested_ranges)) = pages.next().await else {
            return Ok(Ok((check_id.expect("the first page has the ID"), totals)));
        };
        match result? {
            Ok(CheckpointPage { check_id: page_check_id, totals: page_totals, remaining_ranges }) => {
                check_id = Some(page_check_id);
                totals.add_totals(page_totals);
                ranges.extend(remaining_ranges);
            }
            Err(CheckpointRefusal { defect: CheckpointDefect::OpenForWriting, .. })
                if close_wait.get_or_insert_with(CloseWait::new).wait_for_retry().await =>
            {
                ranges.extend(requested_ranges);
            }
            Err(refusal) => return Ok(Err(refusal)),
        }
    }
}

impl Client {
    /// Seals the directory `name`, points the symbolic link `latest` beside it there, and removes older checkpoints.
    ///
    /// All three happen in one commit. For a committed checkpoint, it changes nothing and returns that commit.
    pub async fn commit_checkpoint(
        &self,
        parent_id: InodeId,
        name: &[u8],
        options: CheckpointOptions,
    ) -> Result<CheckpointResult, Error> {
        let (expected_count, keep_count) = match options {
            CheckpointOptions::AnyFileCount => (None, None),
            CheckpointOptions::ExpectedFiles { file_count, keep_count } => (Some(file_count), keep_count),
        };
        let directory_id = self.lookup(parent_id, name).await?.inode_id;
        loop {
            if let Some(result) = self.check_checkpoint(None, directory_id, expected_count).await?.transpose() {
                return Ok(result);
            }
            match self.commit_checked_checkpoint(None, (parent_id, name), directory_id, keep_count).await {
                Err(Error::Metadata(MetadataError::CheckCancelled)) => {
                    return Ok(Err(CheckpointDefect::Changed.into()));
                }
                result => result?,
            }
        }
    }

    /// Returns the commit of the tree `directory_id`, or `None` if it has none and `user` may now commit it.
    pub async fn check_checkpoint(
        &self,
        user: Option<User>,
        directory_id: InodeId,
        expected_file_count: Option<u64>,
    ) -> Result<CheckpointResult<Option<CommittedCheckpoint>>, Error> {
        let session = self.get_upgraded_session(FEATURE_NAME).await?;
        let (query, mut refusal) = (GetCheckpoint { directory_id, user: user.clone() }, None);
        // The second query finds a concurrent commit, which cancels this check.
        loop {
            match (session.call_metadata(&query).await?, refusal) {
                (Ok(Some(commit)), _) => {
                    return Ok(check_file_count(commit.summary.file_count, expected_file_count).map(|()| Some(commit)));
                }
                (Err(refusal), _) | (Ok(None), Some(refusal)) => return Ok(Err(refusal)),
                (Ok(None), None) => match self.run_check(&session, &user, directory_id, expected_file_count).await? {
                    Ok(()) => return Ok(Ok(None)),
                    Err(new_refusal) => refusal = Some(new_refusal),
                },
            }
        }
    }

    async fn run_check(
        &self,
        session: &Session,
        user: &Option<User>,
        directory_id: InodeId,
        expected_file_count: Option<u64>,
    ) -> Result<CheckpointResult<()>, Error> {
        self.mutate(Operation::BeginCheckpointCheck(directory_id)).await?;
        let result = scan_tree(session, directory_id, user).await?;
        let result = result.and_then(|scan| check_file_count(scan.1.file_count, expected_file_count).map(|()| scan));
        let (check_id, FileTotals { file_count, byte_count, period, last_save, .. }) = match result {
            Ok(scan) => scan,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let (start_time, last_change_time) = period.unwrap_or_default();
        let end_time = last_save.map_or(last_change_time, |(time, _)| time.max(last_change_time));
        let slowest_writer = match last_save {
            Some((_, session_id)) => {
                session.call_metadata(&DescribeWriter { session_id, period: (start_time, end_time) }).await?
            }
            None => None,
        };
        let duration = Duration::from_nanos(end_time.0.abs_diff(start_time.0));
        let summary = Box::new(CheckpointSummary { file_count, byte_count, duration, slowest_writer });
        match self.mutate(Operation::PassCheckpointCheck { directory_id, check_id, user: user.clone(), summary }).await
        {
            Err(Error::Metadata(MetadataError::CheckCancelled)) => Ok(Err(CheckpointDefect::Changed.into())),
            result => result.map(Ok),
        }
    }

    /// The commit of [`Self::commit_checkpoint`]. It fails with `EBUSY` unless [`Self::check_checkpoint`] has passed for
    /// `user`, and the tree is unchanged since.
    pub async fn commit_checked_checkpoint(
        &self,
        user: Option<User>,
        (parent_id, name): (InodeId, &[u8]),
        directory_id: InodeId,
        keep_count: Option<NonZeroU32>,
    ) -> Result<(), Error> {
        let session = self.get_upgraded_session(FEATURE_NAME).await?;
        self.mutate(Operation::CommitCheckpoint {
            entry: build_entry(parent_id, name)?,
            directory_id,
            user,
            keep_count,
        })
        .await?;
        // The checkpoint is committed, so the end of the session is no error.
        if keep_count.is_some() { session.resources.call_metadata(&RecallDetachedTrees).await } else { Ok(()) }
    }
}
