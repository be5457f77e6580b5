//! Writes that must not replace another client's data. The primary of each piece checks that as it orders the piece.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_data_client::{DataError, RangeLock, split_into_requests};
use epochfs_map::Layout;
use epochfs_protocol::metadata::{Contents, GetAppendStatus, Lease, LeaseDemand};
use epochfs_protocol::storage::{AppendToken, Occupation};
use epochfs_runtime::{Backoff, record_coverage};
use epochfs_types::{DataId, MAX_FILE_SIZE_BYTES};
use parking_lot::Mutex;

use super::Inode;
use super::extension::Predecessors;
use super::write::WriteOptions;
use crate::call_token::{begin_change, prevent_withdrawal, run_until_withdrawn};
use crate::write_pattern::WritePattern;
use crate::{Error, get_total_length};

/// After this many attempts, an append waits in the queue of the append lock, which is fair.
const MAX_UNLOCKED_ATTEMPT_COUNT: u64 = 16;
/// After this many attempts with the lock, an append also locks the range at the end of the file.
const MAX_SIZE_QUERY_COUNT: u64 = MAX_UNLOCKED_ATTEMPT_COUNT;
const INITIAL_LOCK_CHECK_DELAY: Duration = Duration::from_millis(2);
const MAX_LOCK_CHECK_DELAY: Duration = Duration::from_millis(50);

/// The result of one attempt to append.
enum AppendOutcome {
    Written,
    /// Other appends have extended the file to at least this size, within the same stripe.
    Preceded(u64),
    /// The same for plain writes, which can have followed a growth beyond the stripe.
    PrecededByWrite(u64),
    NeedsSizeQuery,
}

/// The token of the group that stores a stripe.
#[derive(Clone, Copy)]
pub(super) struct StripeToken {
    stripe_key: (DataId, u64),
    token: AppendToken,
}

fn get_stripe_key(layout: Layout, offset: u64) -> (DataId, u64) {
    (layout.data_id, layout.get_stripe_range(offset).start)
}

/// The result of an append's size query, with what the client knew before it.
#[derive(Clone, Copy)]
struct AppendPosition {
    contents: Contents,
    size: u64,
    predecessors: Predecessors,
    token: AppendToken,
}

impl Inode {
    pub fn has_range_locks(&self) -> bool {
        !self.session.resources.options.buffer_shared_writes
    }

    /// Appends `chunks`, and returns their offset. The lease lock must be held.
    ///
    /// Without the append lock or the exclusive lease, it returns `None` if it needs one. That is so for an append of
    /// several pieces, between which the file has sizes at which no other append may start.
    pub(super) async fn write_at_end(self: &Arc<Self>, chunks: &[Bytes], has_lock: bool) -> Result<Option<u64>, Error> {
        self.publish_shared_writes().await;
        let (mut next_attempt, mut backoff) = (None, Backoff::new(INITIAL_LOCK_CHECK_DELAY, MAX_LOCK_CHECK_DELAY));
        let mut range_lock = None;
        for attempt_index in 0..if has_lock { u64::MAX } else { MAX_UNLOCKED_ATTEMPT_COUNT } {
            let position @ AppendPosition { contents, size, predecessors, .. } = match next_attempt.take() {
                Some(position) => position,
                None => self.query_append_position().await?,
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
            // Likewise, a change of the size has the lock, is committed, or has yet to fence this append.
            // Under a session's lease, both need another lease than this one.
            if !has_lock && !self.uses_session_lease() {
                let request = GetAppendStatus { session_id: self.session.id, inode_id: self.id };
                let status = self.session.call_metadata(&request).await?;
                if status.is_locked {
                    backoff.wait_for_retry().await;
                }
                if status.is_locked || status.committed_size > size {
                    continue;
                }
            }
            let Some(stripe_locks) = Box::pin(self.lock_later_stripes(contents, &pieces)).await? else { continue };
            let outcome = self.append_pieces(position, pieces, chunks).await?;
            drop(stripe_locks);
            match outcome {
                AppendOutcome::Written => return Ok(Some(size)),
                AppendOutcome::Preceded(size) => next_attempt = Some(AppendPosition { size, ..position }),
                // A size query takes longer than a write, so it could lose against a sequential writer each time.
                AppendOutcome::PrecededByWrite(size) if attempt_index >= MAX_SIZE_QUERY_COUNT => {
                    // A second lock would wait behind the writes that wait for the first.
                    drop(range_lock.take());
                    range_lock = Box::pin(self.lock_file_end(contents.layout, size)).await?;
                }
                AppendOutcome::PrecededByWrite(..) | AppendOutcome::NeedsSizeQuery => {}
            }
        }
        Ok(None)
    }

    /// Locks those of an append's `pieces` that lie beyond its first stripe, whose primary knows no write into them.
    ///
    /// It returns `None` if the file no longer ends within that stripe. Otherwise each such write waits for the append.
    async fn lock_later_stripes(
        &self,
        Contents { layout, .. }: Contents,
        pieces: &[Range<u64>],
    ) -> Result<Option<Vec<RangeLock>>, Error> {
        if !self.has_range_locks() {
            return Ok(Some(Vec::new()));
        }
        let stripe_end_offset = pieces.first().map_or(0, |piece| layout.get_stripe_range(piece.start).end);
        let mut locks = Vec::new();
        for piece in pieces.iter().filter(|piece| piece.start >= stripe_end_offset) {
            locks.push(self.lock_piece(layout, piece.clone()).await?);
        }
        let is_overtaken = !locks.is_empty() && self.resolve_size().await?.1 > stripe_end_offset;
        Ok((!is_overtaken).then_some(locks))
    }

    pub(super) async fn lock_piece(&self, layout: Layout, range: Range<u64>) -> Result<RangeLock, Error> {
        self.session.observe_result(run_until_withdrawn(self.session.writer.lock_range(layout, range)).await?)
    }

    /// Makes other clients' writes into the request-sized range from `size` wait.
    async fn lock_file_end(&self, layout: Layout, size: u64) -> Result<Option<RangeLock>, Error> {
        let Some(range) = split_into_requests(layout, size..MAX_FILE_SIZE_BYTES).next() else { return Ok(None) };
        self.lock_piece(layout, range).await.map(Some)
    }

    async fn query_append_position(&self) -> Result<AppendPosition, Error> {
        let (epoch, known_token) = (self.session.resources.storage.get_epoch(), self.state.lock().append_token);
        let predecessors = Predecessors { known_error_count: self.get_error_count(), query_epoch: Some(epoch) };
        let (contents, size) = self.resolve_size().await?;
        let known_token = known_token.filter(|known| known.stripe_key == get_stripe_key(contents.layout, size));
        let token = known_token.map_or(AppendToken { epoch, sequence: 0 }, |known| known.token);
        Ok(AppendPosition { contents, size, predecessors, token })
    }

    async fn append_pieces(
        self: &Arc<Self>,
        AppendPosition { contents, size, predecessors, token }: AppendPosition,
        mut pieces: Vec<Range<u64>>,
        chunks: &[Bytes],
    ) -> Result<AppendOutcome, Error> {
        // An append is written whole.
        let _change_guards = if pieces.len() > 1 { Some((begin_change()?, prevent_withdrawal())) } else { None };
        let options = WriteOptions { preserved_size: Some(size), append_token: Some(token), has_deadline: false };
        loop {
            let result =
                self.write_shared((contents, size), &mut pieces, size, chunks, Some(predecessors), options).await;
            let is_unwritten = pieces.first().is_some_and(|piece| piece.start == size);
            return Ok(match result {
                Err(Error::Data(DataError::Occupied(Occupation { shared_end_offset, new_token, .. })))
                    if is_unwritten =>
                {
                    record_coverage("append: preceded by a concurrent write");
                    if let Some(token) = new_token {
                        record_coverage("append: token replaced");
                        let stripe_key = get_stripe_key(contents.layout, size);
                        self.state.lock().append_token = Some(StripeToken { stripe_key, token });
                    }
                    let is_in_stripe =
                        (size + 1..contents.layout.get_stripe_range(size).end).contains(&shared_end_offset);
                    match new_token {
                        _ if !is_in_stripe => AppendOutcome::NeedsSizeQuery,
                        Some(_) => AppendOutcome::PrecededByWrite(shared_end_offset),
                        None => AppendOutcome::Preceded(shared_end_offset),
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
        let _lease_guard = self.lock_lease_shared(LeaseDemand::UnclaimedWrite).await?;
        let buffering_guard = run_until_withdrawn(self.buffering_lock.write()).await?;
        let counts_holes = self.state.lock().is_unshared;
        let counts_holes = counts_holes || self.may_be_outdated_size(offset);
        if counts_holes && offset < self.resolve_size().await?.1 {
            return Ok(offset);
        }
        let pieces = self.split_into_pieces(offset, chunks)?;
        let (previous_end_offset, predecessors) = self.record_pattern(offset..end_offset, pattern, known_error_count);
        self.check_hole(offset, known_error_count).await?;
        if self.get_lease() == Lease::Exclusive {
            if offset >= self.get_known_size().1 {
                return self.write_buffered(offset, chunks, previous_end_offset).await.map(|()| end_offset);
            }
            return self.fill_stored_hole(pieces, offset, chunks).await;
        }
        drop(buffering_guard);
        self.publish_shared_writes().await;
        let options = WriteOptions { preserved_size: Some(u64::MAX), ..Default::default() };
        let mut volatile_predecessors = self.check_volatile_size(offset, known_error_count).await?;
        for piece in pieces {
            let follows_volatile_size = volatile_predecessors.is_some();
            let predecessors = volatile_predecessors.take().or(predecessors);
            match self.write_unbuffered(&mut vec![piece.clone()], offset, chunks, predecessors, options).await {
                Err(Error::Data(DataError::Occupied(_))) => return Ok(piece.start),
                Err(Error::Data(DataError::WriteLost)) if follows_volatile_size => {
                    return self.check_errors(known_error_count).and(Err(Error::Interrupted));
                }
                result => result?,
            }
        }
        Ok(end_offset)
    }

    /// Like [`Self::write_into_hole`] below the size, under the exclusive lease. `buffering_lock` must be held.
    async fn fill_stored_hole(
        self: &Arc<Self>,
        pieces: Vec<Range<u64>>,
        offset: u64,
        chunks: &[Bytes],
    ) -> Result<u64, Error> {
        // Only the servers know the holes, and cached reads see an unbuffered write only when it is saved.
        self.save_writes().await;
        let options = WriteOptions { preserved_size: Some(u64::MAX), ..Default::default() };
        for piece in pieces {
            let result = self.write_unbuffered(&mut vec![piece.clone()], offset, chunks, None, options).await;
            self.save_writes().await;
            match result {
                Err(Error::Data(DataError::Occupied(_))) => return Ok(piece.start),
                result => result?,
            }
        }
        Ok(offset + get_total_length(chunks))
    }

    /// If `offset` can be a watched size that includes other clients' unsaved writes, returns the predecessors of an
    /// append there. It fails with `Interrupted` if the file has lost them.
    async fn check_volatile_size(&self, offset: u64, known_error_count: u64) -> Result<Option<Predecessors>, Error> {
        let bounds = self.state.lock().size.bounds;
        let query_epoch = bounds.find_volatile_size_epoch(offset).filter(|_| self.is_watching_size());
        let mut predecessors = Predecessors { known_error_count, query_epoch };
        while query_epoch.is_some() && !self.save_previous_stripe(predecessors, (bounds.contents, offset)).await? {
            predecessors.query_epoch = Some(self.session.resources.storage.get_epoch());
            if self.resolve_size().await?.1 < offset {
                return Err(Error::Interrupted);
            }
        }
        Ok(query_epoch.map(|_| predecessors))
    }

    /// Locks `range` on its storage servers. It ends the `Range` leases, whose writes would not wait for it.
    pub async fn lock_stored_range(self: &Arc<Self>, range: Range<u64>) -> Result<RangeLock, Error> {
        let stripe_end_offset = self.get_layout().get_stripe_range(range.start).end;
        if range.is_empty() || range.end > stripe_end_offset.min(epochfs_types::MAX_FILE_SIZE_BYTES) {
            return Err(Error::InvalidArgument(format!("range {range:?} is empty, or not within one stripe")));
        }
        drop(self.lock_lease_shared(LeaseDemand::UnclaimedWrite).await?);
        self.session.observe_result(self.session.writer.lock_range(self.get_layout(), range).await)
    }
}
