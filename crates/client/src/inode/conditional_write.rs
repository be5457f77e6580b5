//! Writes that must not replace another client's data. The primary of each piece checks that as it orders the piece.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_data_client::{DataError, RangeLock};
use epochfs_protocol::metadata::{Contents, Lease};
use epochfs_protocol::storage::Occupation;
use epochfs_runtime::{Backoff, record_coverage};
use epochfs_types::FeatureVersion;
use parking_lot::Mutex;

use super::Inode;
use super::extension::Predecessors;
use super::write::WriteOptions;
use crate::call_token::{begin_change, prevent_withdrawal, run_until_withdrawn};
use crate::write_pattern::WritePattern;
use crate::{Error, get_total_length};

/// After this many attempts, an append waits in the queue of the append lock, which is fair.
const MAX_UNLOCKED_ATTEMPT_COUNT: u64 = 16;
const INITIAL_LOCK_CHECK_DELAY: Duration = Duration::from_millis(2);
const MAX_LOCK_CHECK_DELAY: Duration = Duration::from_millis(50);

/// The result of one attempt to append.
enum AppendOutcome {
    Written,
    /// Other writes have extended the file to at least this size, within the same stripe.
    Preceded(u64),
    NeedsSizeQuery,
}

impl Inode {
    /// Returns whether all servers check the conditions of writes, and all clients use them for appends.
    pub fn has_conditional_writes(&self) -> bool {
        *self.session.feature_version.lock() >= FeatureVersion::V3
    }

    /// Appends `chunks`, and returns their offset. The lease lock must be held.
    ///
    /// Without the append lock or the exclusive lease, it returns `None` if it needs one. That is so for an append of
    /// several pieces, between which the file has sizes at which no other append may start.
    pub(super) async fn write_at_end(self: &Arc<Self>, chunks: &[Bytes], has_lock: bool) -> Result<Option<u64>, Error> {
        self.publish_shared_writes().await;
        let (mut next_attempt, mut backoff) = (None, Backoff::new(INITIAL_LOCK_CHECK_DELAY, MAX_LOCK_CHECK_DELAY));
        for _ in 0..if has_lock { u64::MAX } else { MAX_UNLOCKED_ATTEMPT_COUNT } {
            let query_epoch = Some(self.session.resources.storage.get_epoch());
            let (predecessors, (contents, size)) = match next_attempt.take() {
                Some(attempt) => attempt,
                None => (
                    Predecessors { known_error_count: self.get_error_count(), query_epoch },
                    self.resolve_size().await?,
                ),
            };
            if self.get_lease() == Lease::Exclusive {
                let _buffering_guard = run_until_withdrawn(self.buffering_lock.write()).await?;
                let size = self.get_known_size().1;
                return self.write_buffered(size, chunks, size).await.map(|()| Some(size));
            }
            let pieces = self.split_into_pieces(size, chunks)?;
            if !has_lock && pieces.len() > 1 {
                break;
            }
            if !self.save_previous_stripe(predecessors, (contents, size)).await? {
                continue;
            }
            // If `size` lies within another append, that one has the lock now, or has written the bytes that follow.
            if !has_lock && self.is_append_lock_held().await? {
                backoff.wait_for_retry().await;
                continue;
            }
            match self.append_pieces((contents, size), pieces, chunks, predecessors).await? {
                AppendOutcome::Written => return Ok(Some(size)),
                // A size query takes longer than a write, so it could lose against a sequential writer each time.
                AppendOutcome::Preceded(size) => next_attempt = Some((predecessors, (contents, size))),
                AppendOutcome::NeedsSizeQuery => {}
            }
        }
        Ok(None)
    }

    async fn append_pieces(
        self: &Arc<Self>,
        (contents, size): (Contents, u64),
        mut pieces: Vec<Range<u64>>,
        chunks: &[Bytes],
        predecessors: Predecessors,
    ) -> Result<AppendOutcome, Error> {
        // An append is written whole.
        let _change_guards = if pieces.len() > 1 { Some((begin_change()?, prevent_withdrawal())) } else { None };
        let options = WriteOptions { preserved_size: Some(size), ..Default::default() };
        loop {
            let result =
                self.write_shared((contents, size), &mut pieces, size, chunks, Some(predecessors), options).await;
            let is_unwritten = pieces.first().is_some_and(|piece| piece.start == size);
            return Ok(match result {
                Err(Error::Data(DataError::Occupied(Occupation { shared_end_offset, .. }))) if is_unwritten => {
                    record_coverage("append: preceded by a concurrent write");
                    let is_in_stripe = shared_end_offset < contents.layout.get_stripe_range(size).end;
                    if is_in_stripe {
                        AppendOutcome::Preceded(shared_end_offset)
                    } else {
                        AppendOutcome::NeedsSizeQuery
                    }
                }
                // The append has taken effect with its first piece, so the other write follows it and keeps its bytes.
                Err(Error::Data(DataError::Occupied(Occupation { range, .. }))) => {
                    record_coverage("append: partly replaced by a concurrent write");
                    let parts = [pieces[0].start..range.start, range.end..pieces[0].end];
                    pieces.splice(..1, parts.into_iter().filter(|part| !part.is_empty()));
                    continue;
                }
                Err(Error::Data(DataError::WriteLost)) if is_unwritten => AppendOutcome::NeedsSizeQuery,
                _ if self.prepare_retry(&result).await? => AppendOutcome::NeedsSizeQuery,
                _ => result.map(|()| AppendOutcome::Written)?,
            });
        }
    }

    /// Like [`Self::write`], but it ends before the first piece that would replace data. Returns the end offset.
    pub async fn write_into_hole(
        self: &Arc<Self>,
        offset: u64,
        chunks: &[Bytes],
        pattern: &Mutex<WritePattern>,
        known_error_count: u64,
    ) -> Result<u64, Error> {
        let end_offset = offset + get_total_length(chunks);
        let _lease_guard = self.lock_lease_shared().await?;
        let buffering_guard = run_until_withdrawn(self.buffering_lock.write()).await?;
        if self.get_lease() == Lease::Exclusive && offset < self.resolve_size().await?.1 {
            return Ok(offset);
        }
        let pieces = self.split_into_pieces(offset, chunks)?;
        let (previous_end_offset, _, predecessors) =
            self.record_pattern(offset..end_offset, pattern, known_error_count);
        self.check_hole(offset, known_error_count).await?;
        if self.get_lease() == Lease::Exclusive {
            return self.write_buffered(offset, chunks, previous_end_offset).await.map(|()| end_offset);
        }
        drop(buffering_guard);
        self.publish_shared_writes().await;
        let options = WriteOptions { preserved_size: Some(u64::MAX), ..Default::default() };
        for piece in pieces {
            match self.write_unbuffered(vec![piece.clone()], offset, chunks, predecessors, options).await {
                Err(Error::Data(DataError::Occupied(_))) => return Ok(piece.start),
                result => result?,
            }
        }
        Ok(end_offset)
    }

    /// Locks `range` on its storage servers. It ends the `Range` leases, whose writes would not wait for it.
    pub async fn lock_stored_range(self: &Arc<Self>, range: Range<u64>) -> Result<RangeLock, Error> {
        drop(self.lock_lease_shared().await?);
        self.session.observe_result(self.session.writer.lock_range(self.get_layout(), range).await)
    }
}
