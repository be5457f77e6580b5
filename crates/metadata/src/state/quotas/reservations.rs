//! The space that the servers withhold for a tree, like that of an allocation which is spread over all groups.

use std::ops::Range;

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Allocate, InodeId};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, MAX_FILE_SIZE_BYTES};

use super::{Quota, Quotas};
use crate::state::allocations::{AllocationPlan, Piece};
use crate::state::inode::Inode;
use crate::state::{State, StateResult};

/// A tree's files do not fill the servers evenly, so this part of its reservation is withheld in addition.
const MARGIN_DIVISOR: u64 = 8;
/// The plan of a reservation has stripes this short, so that each group gets the same share.
const PLAN_STRIPE_BYTES: u32 = 4096;

/// Returns the plan of the request of [`State::build_reservation_request`].
pub fn plan_reservation(request: &Allocate) -> AllocationPlan {
    let layout = Layout { data_id: request.data_id, stripe_size_bytes: PLAN_STRIPE_BYTES };
    let piece = Piece { start: request.range.start, end: request.range.end, is_written: false };
    AllocationPlan { layout, pieces: vec![piece], replaced_bytes: 0, is_reserved: false }
}

impl Quotas {
    pub(super) fn get_unused_bytes(&self, quota_id: InodeId, reserved_bytes: u64) -> u64 {
        (i128::from(reserved_bytes) - self.get_totals((quota_id, None)).usage.bytes).max(0) as u64
    }

    /// Returns the credits that the reservations nested in `outer_id` cover, without those that enclose `own_id`.
    pub(super) fn sum_reserved_credits(&self, outer_id: InodeId, own_id: InodeId) -> i128 {
        let is_other_reservation = |id: InodeId, quota: &Quota| {
            quota.reserved_bytes > 0
                && self.get_unused_bytes(id, quota.reserved_bytes) > 0
                && !self.encloses_quota(id, Some(own_id))
        };
        let outermost = self.quotas.iter().filter(|(id, quota)| {
            is_other_reservation(**id, quota)
                && self.encloses_quota(outer_id, quota.parent_id)
                && !self.iter_chain(quota.parent_id).any(|(id, quota)| is_other_reservation(id, quota))
        });
        let covered_bytes = outermost.map(|(id, quota)| {
            self.get_totals((*id, None)).credit_bytes.min(self.get_unused_bytes(*id, quota.reserved_bytes).into())
        });
        covered_bytes.sum()
    }

    fn get_withheld_bytes(&self, quota_id: InodeId, reserved_bytes: u64) -> u64 {
        self.get_unused_bytes(quota_id, reserved_bytes).saturating_add(reserved_bytes / MARGIN_DIVISOR)
    }
}

impl State {
    /// Returns the allocation that the servers must grant before `directory_id` has `reserved_bytes`, if it needs one.
    pub fn build_reservation_request(
        &self,
        directory_id: InodeId,
        reserved_bytes: u64,
    ) -> StateResult<Option<Allocate>> {
        self.get_directory(directory_id)?;
        let old_bytes = self.quotas.quotas.get(&directory_id).map_or(0, |quota| quota.reserved_bytes);
        let [old_bytes, new_bytes] =
            [old_bytes, reserved_bytes].map(|bytes| self.quotas.get_withheld_bytes(directory_id, bytes));
        let range = 0..new_bytes.saturating_sub(old_bytes).min(MAX_FILE_SIZE_BYTES);
        let (data_id, stored_ranges) = (DataId(directory_id.0), Vec::new());
        Ok((!range.is_empty()).then_some(Allocate {
            inode_id: directory_id,
            range,
            stored_ranges,
            data_id,
            grant: None,
            is_zeroed: false,
        }))
    }

    /// Returns the bytes that the servers must withhold for all trees, or `None` if none has a reservation.
    pub fn sum_withheld_bytes(&self) -> Option<u64> {
        let quotas = self.quotas.quotas.iter().filter(|(_, quota)| quota.reserved_bytes > 0);
        let bytes = quotas.map(|(id, quota)| self.quotas.get_withheld_bytes(*id, quota.reserved_bytes));
        bytes.reduce(u64::saturating_add).filter(|_| is_safeguard_enabled(Safeguard::TreeReservation))
    }

    /// Returns whether `file` is under a reservation that has `added_bytes` left, and at least one.
    pub(in crate::state) fn fits_reservation(&self, file: &Inode, added_bytes: u64) -> bool {
        let mut quotas = self.quotas.iter_chain(file.quota_id);
        quotas.any(|(id, quota)| self.quotas.get_unused_bytes(id, quota.reserved_bytes) >= added_bytes.max(1))
    }

    /// Returns all offsets if the writes to `data_id` may use the withheld space.
    pub fn find_reserved_range(&self, data_id: DataId) -> StateResult<Option<Range<u64>>> {
        let file = if self.has_quotas() { self.find_inode(self.find_data_owner(data_id)?)? } else { None };
        Ok(file.filter(|file| self.fits_reservation(file, 1)).map(|_| 0..u64::MAX))
    }
}
