//! Changes of a file's size, and hole punches. These functions are not cancel-safe.

use std::ops::Range;
use std::sync::Arc;

use epochfs_data_client::{DataError, Reader, WriteData};
use epochfs_protocol::metadata::{Lease, LeaseDemand, LockMode, MetadataError, Operation, SizeCommit};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::RwLockWriteGuard;

use super::Inode;
use super::size_bounds::Durability;
use super::write::{WriteOptions, clip_pieces, remove_written_pieces};
use crate::Error;
use crate::call_token::{begin_change, run_until_withdrawn};

/// After this many attempts under a `Range` lease, a change of the size demands the `Exclusive` lease.
const MAX_SHARED_RESIZE_COUNT: usize = 2;

impl Inode {
    /// Sets the size. With `is_grow_only`, a larger size is kept. `known_error_count` is for [`Self::check_hole`].
    pub async fn resize(self: &Arc<Self>, size: u64, is_grow_only: bool, known_error_count: u64) -> Result<(), Error> {
        // Only the exclusive lease keeps a committed truncation from cutting the writes that follow a drop.
        let needs_lease_demands =
            !is_grow_only && self.must_order_dropped_call() && is_safeguard_enabled(Safeguard::DroppedTruncationLease);
        if !self.uses_session_lease()
            && !needs_lease_demands
            && self.resize_under_handle_leases(size, is_grow_only, known_error_count).boxed().await?
        {
            return Ok(());
        }
        if !is_safeguard_enabled(Safeguard::ResizeLock) {
            let _lease_guard = self.lock_lease_exclusively(LeaseDemand::UnclaimedWrite).await?;
            return self.apply_resize(size, is_grow_only, known_error_count).await;
        }
        // Ranks often all set the same size, which must not take one handover of the exclusive lease for each of them.
        let is_size_queried = !is_grow_only && !self.get_lease().satisfies(LeaseDemand::Growth);
        let mut may_grow = !is_size_queried || size >= self.get_size().await?;
        for _ in 0..MAX_SHARED_RESIZE_COUNT {
            let demand = if may_grow { LeaseDemand::Growth } else { LeaseDemand::Shrink(self.get_known_size().0) };
            let _lease_guard = self.lock_lease_for_resize(demand).await?;
            if self.get_lease() == Lease::Exclusive {
                return self.apply_resize(size, is_grow_only, known_error_count).await;
            }
            // Only a size from under this lease counts, because an append can have followed an earlier one.
            let is_growth = is_grow_only || size >= self.resolve_size().await?.1;
            if is_growth && self.grow_under_range_lease(size, known_error_count).await? {
                return Ok(());
            }
            may_grow = false;
        }
        let _lease_guard = self.lock_lease_exclusively(LeaseDemand::Exclusive).await?;
        self.apply_resize(size, is_grow_only, known_error_count).await
    }

    /// Holds the lease lock exclusively, under the `Range` or `Exclusive` lease that `demand` gets.
    async fn lock_lease_for_resize(self: &Arc<Self>, demand: LeaseDemand) -> Result<RwLockWriteGuard<'_, ()>, Error> {
        let guard = if self.get_lease().satisfies(demand) { None } else { Some(self.hold_lease(demand).await?) };
        // It must not be held during another demand.
        let _guard = guard.filter(|guard| guard.get_lease().satisfies(LeaseDemand::Growth));
        self.lock_lease_exclusively(LeaseDemand::Growth).await
    }

    /// Returns false if the `Range` lease has been returned, or a trim waits for it. The lease lock must be held
    /// exclusively.
    async fn grow_under_range_lease(self: &Arc<Self>, size: u64, known_error_count: u64) -> Result<bool, Error> {
        if !self.state.lock().holds_range_lease() {
            return Ok(false);
        }
        let (change_guard, time) = (begin_change()?, self.session.estimate_service_time());
        self.state.lock().size.record_change(0, time);
        drop(change_guard);
        match self.send_resize(size, true, known_error_count).await {
            Err(Error::Metadata(MetadataError::LeaseHeld)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Like [`Self::resize`], while the handles have leases. Returns false if the lease has come to belong to the session.
    async fn resize_under_handle_leases(
        self: &Arc<Self>,
        size: u64,
        is_grow_only: bool,
        known_error_count: u64,
    ) -> Result<bool, Error> {
        // Ranks often all set the size before they write, which must not cost them their `Range` leases.
        let keeps_ranges = self.get_lease() == Lease::Range && (is_grow_only || size >= self.get_size().await?);
        if keeps_ranges
            && let _lease_guard = self.lease_lock.write().await
            && self.grow_under_range_lease(size, known_error_count).await?
        {
            return Ok(true);
        }
        let lease_guard = self.lock_lease_exclusively(LeaseDemand::UnclaimedWrite).await?;
        if self.get_lease() == Lease::Exclusive || !is_safeguard_enabled(Safeguard::ResizeLock) {
            return self.apply_resize(size, is_grow_only, known_error_count).await.map(|()| true);
        }
        // The holder of the append lock may wait for a recall.
        drop(lease_guard);
        let _append_guard = run_until_withdrawn(self.append_mutex.lock()).await?;
        let resize = async {
            let _lease_guard = self.lock_lease_exclusively(LeaseDemand::UnclaimedWrite).await?;
            if self.uses_session_lease() {
                return Ok(false);
            }
            run_until_withdrawn(self.fence_appends(size)).await??;
            self.apply_resize(size, is_grow_only, known_error_count).await.map(|()| true)
        };
        self.run_with_append_lock(LockMode::Shared, Box::pin(resize)).await
    }

    /// Makes each append that is on its way take effect now or never, if the file ends before `new_size`.
    ///
    /// The append lock keeps others from starting. A lower size needs no fence, because it starts a generation.
    async fn fence_appends(&self, new_size: u64) -> Result<(), Error> {
        if new_size == 0 {
            return Ok(());
        }
        let (contents, size) = self.resolve_size().await?;
        if new_size <= size {
            return Ok(());
        }
        let reader = Reader { observed_size: new_size, ignores_range_locks: true, ..self.get_reader() };
        match self.session.resources.storage.probe_range(contents.layout, size..size + 1, reader).await {
            // A group that has lost data refuses every read of a hole.
            Err(DataError::Unreadable) => Ok(()),
            result => self.session.observe_result(result).map(drop),
        }
    }

    /// The lease lock must be held exclusively, under a lease other than `Range`.
    async fn apply_resize(
        self: &Arc<Self>,
        size: u64,
        is_grow_only: bool,
        known_error_count: u64,
    ) -> Result<(), Error> {
        // Also an empty file can have lost a write, and only the service's truncation clears that mark.
        if self.state.lock().is_unshared && (size > 0 || is_grow_only) {
            let (contents, old_size) = self.resolve_size().await?;
            if size >= old_size || is_grow_only {
                self.check_hole(size, known_error_count).await?;
                let (_change_guard, time) = (begin_change()?, self.session.estimate_service_time());
                let mut state = self.state.lock();
                state.size.record_end_offset(contents, size, Durability::Stable);
                state.size.record_change(0, time);
                return Ok(());
            }
        }
        self.send_resize(size, is_grow_only, known_error_count).await
    }

    /// The lease lock must be held exclusively.
    async fn send_resize(self: &Arc<Self>, size: u64, is_grow_only: bool, known_error_count: u64) -> Result<(), Error> {
        self.save_or_discard_writes().await?;
        self.check_hole(size, known_error_count).await?;
        let result =
            self.save_and_commit(|commit| Operation::Resize { inode_id: self.id, size, is_grow_only, commit }).await;
        self.discard_cached_data();
        result.map(drop)
    }

    /// Makes `range` read as zeros, and keeps the size.
    pub async fn punch_hole(self: &Arc<Self>, range: Range<u64>) -> Result<(), Error> {
        let demand = if self.uses_session_lease() { LeaseDemand::Exclusive } else { LeaseDemand::UnclaimedWrite };
        let _lease_guard = self.lock_lease_exclusively(demand).await?;
        self.save_writes().await;
        // Without the lease, another client could fill the hole before the commit, and `st_blocks` would be too low.
        let freed_bytes = match self.get_lease() {
            Lease::Exclusive => {
                let (_, size) = self.resolve_size().await?;
                self.count_stored_bytes(range.start.min(size)..range.end.min(size)).await
            }
            _ => 0,
        };
        let error_count = self.get_error_count();
        let mut pieces = self.session.writer.split_hole(self.get_layout(), range);
        let result = loop {
            let result = self.write_zeros(&mut pieces).await;
            if !self.prepare_retry(&result).await? {
                break result;
            }
        };
        // A read has no overlay for the hole, so it must not start while the hole can be lost and applied again.
        let (commit, cursor) = self.save_writes().await;
        result?;
        let has_loss = self.get_error_count() > error_count || self.state.lock().size.bounds.has_uncommitted_loss();
        if let Some(commit) = commit.filter(|_| freed_bytes > 0 && !has_loss) {
            let commit = SizeCommit { freed_bytes, ..commit };
            self.session.send_mutation(Operation::Commit { inode_id: self.id, commit }).await?;
            self.state.lock().size.record_commit(cursor);
        }
        Ok(())
    }

    /// Writes zeros in the parts of `pieces` that lie within the file, and removes the pieces that succeed.
    async fn write_zeros(self: &Arc<Self>, pieces: &mut Vec<Range<u64>>) -> Result<(), Error> {
        let (contents, size) = self.resolve_size().await?;
        let _change_guard = begin_change()?;
        pieces.retain(|piece| piece.start < size);
        // Another client can extend the last stripe before the request arrives.
        let stripe_end_offset = size.next_multiple_of(contents.layout.stripe_size_bytes.into());
        clip_pieces(pieces, if self.get_lease() == Lease::Exclusive { size } else { stripe_end_offset });
        let options = WriteOptions { has_deadline: self.must_order_dropped_call(), ..Default::default() };
        let start_piece =
            |piece: &Range<u64>| self.write_through(contents, WriteData::Zeros(piece.clone()), None, None, options);
        let results = join_all(Vec::from_iter(pieces.iter().map(start_piece))).await;
        remove_written_pieces(pieces, results)
    }
}
