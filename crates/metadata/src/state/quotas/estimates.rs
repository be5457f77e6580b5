//! The files under a quota whose `allocated_bytes` can be too high, until the leader has measured their stored bytes.
//!
//! Invariant: `allocated_bytes` stays an upper bound. A measurement includes all writes that were committed before its
//! start, and those of later commits are added to it.

use epochfs_protocol::metadata::{Contents, InodeId, SizeCommit};
use epochfs_types::FeatureVersion;
use serde::{Deserialize, Serialize};

use crate::rows::Key;
use crate::state::inode::Inode;
use crate::state::keys::RowKind;
use crate::state::{State, StateResult};

/// The rows that one search for a quota's estimates reads.
const SEARCHED_ESTIMATE_COUNT: usize = 1024;

/// It is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    pub inode_id: InodeId,
    quota_id: InodeId,
    /// Changes with each event that invalidates the running measurement.
    revision: u64,
    /// The sum over the commits since the start of `revision`, modulo 2^64.
    written_bytes: u64,
}

/// What the leader must measure for an [`Estimate`].
pub enum MeasurementTarget {
    /// The file is deleted.
    Missing,
    /// A repair can still change the stored bytes.
    Unstable,
    File {
        contents: Contents,
        size: u64,
        allocated_bytes: u64,
    },
}

fn get_row_key(inode_id: InodeId) -> Key {
    RowKind::UsageEstimate.get_key(inode_id.0, 0)
}

/// Returns whether an exact `old_bytes` of a file of `old_size` is still exact after `commit`.
fn is_exact_commit(old_size: u64, old_bytes: u64, new_size: u64, commit: &SizeCommit) -> bool {
    let ranges = commit.written_ranges.exact_ranges.into_iter().filter(|(start, end)| start < end);
    let covers_growth = new_size <= old_size || ranges.clone().any(|(start, end)| start <= old_size && new_size <= end);
    let fills_only_holes = commit.written_ranges.remaining_span.is_none()
        && ranges.clone().map(|(start, end)| u128::from(end - start)).sum::<u128>() == commit.written_bytes.into()
        && (old_bytes == 0 || ranges.clone().all(|(start, _)| start >= old_size));
    commit.written_bytes == 0 || (old_bytes >= old_size && covers_growth) || fills_only_holes
}

impl State {
    /// Has `inode` measured, and rejects the result of a measurement that has started.
    pub(in crate::state) fn record_estimate(&mut self, inode_id: InodeId, inode: &Inode) {
        if let Some(quota_id) = inode.quota_id.filter(|_| self.get_feature_version() >= FeatureVersion::V5) {
            let estimate = Estimate { inode_id, quota_id, revision: self.issue_revision(), written_bytes: 0 };
            self.rows.put(get_row_key(inode_id), &estimate);
        }
    }

    /// Call it when `inode` has got another quota, or none. Without one, its commits are not recorded.
    pub(super) fn move_estimate(&mut self, inode_id: InodeId, inode: &Inode) {
        let Ok(data) = inode.get_data() else { return };
        if inode.quota_id.is_some() && (1..inode.size).contains(&data.allocated_bytes) {
            self.record_estimate(inode_id, inode);
        } else if inode.quota_id.is_none() && self.get_feature_version() >= FeatureVersion::V5 {
            self.rows.remove(get_row_key(inode_id));
        }
    }

    /// Call it before `commit` is merged into `inode`. It can drop the `freed_bytes` of `commit`.
    pub(in crate::state) fn record_committed_bytes(
        &mut self,
        inode_id: InodeId,
        inode: &mut Inode,
        commit: &mut SizeCommit,
    ) -> StateResult<()> {
        let (old_size, has_quota) = (inode.size, inode.quota_id.is_some());
        let data = inode.get_data_mut()?;
        let has_punch = commit.freed_bytes > 0;
        let may_repeat_punch = has_punch && std::mem::take(&mut data.was_measured_beside_writer);
        if may_repeat_punch {
            commit.freed_bytes = 0;
        }
        if !has_quota || self.get_feature_version() < FeatureVersion::V5 {
            return Ok(());
        }
        let is_exact = is_exact_commit(old_size, data.allocated_bytes, old_size.max(commit.end_offset), commit);
        match self.rows.get::<Estimate>(get_row_key(inode_id))? {
            Some(estimate) if !has_punch => {
                let written_bytes = estimate.written_bytes.wrapping_add(commit.written_bytes);
                self.rows.put(get_row_key(inode_id), &Estimate { written_bytes, ..estimate });
            }
            None if is_exact && !may_repeat_punch => {}
            _ => self.record_estimate(inode_id, inode),
        }
        Ok(())
    }

    /// Returns up to `max_count` rows from `first_id` on.
    pub fn list_estimates(&self, first_id: InodeId, max_count: usize) -> StateResult<Vec<Estimate>> {
        let rows = self.rows.scan(RowKind::UsageEstimate.get_keys_from(first_id.0, 0), max_count)?;
        Ok(rows.into_iter().map(|(_, estimate)| estimate).collect())
    }

    /// Returns whether the usage of `quota_id`, or of a quota that encloses it, may include an estimate.
    pub fn may_have_estimates(&self, quota_id: InodeId) -> StateResult<bool> {
        let Some((outermost_id, _)) = self.quotas.iter_chain(Some(quota_id)).last() else { return Ok(false) };
        let estimates = self.list_estimates(InodeId(0), SEARCHED_ESTIMATE_COUNT)?;
        Ok(estimates.len() == SEARCHED_ESTIMATE_COUNT
            || estimates.iter().any(|estimate| self.quotas.encloses_quota(outermost_id, Some(estimate.quota_id))))
    }

    pub fn get_measurement_target(&self, inode_id: InodeId) -> StateResult<MeasurementTarget> {
        let Some(inode) = self.find_inode(inode_id)? else { return Ok(MeasurementTarget::Missing) };
        let (data, status) = (inode.get_data()?, self.get_status(inode_id));
        let is_final = self.open_files.get(&inode_id).is_none_or(|file| file.is_size_final());
        Ok(match !is_final && (status.needs_repair() || status.has_deferred_trim) {
            true => MeasurementTarget::Unstable,
            false => MeasurementTarget::File {
                contents: data.contents,
                size: inode.size,
                allocated_bytes: data.allocated_bytes,
            },
        })
    }

    /// Applies a `Change::CorrectEstimate`. `measured` is the row from before the measurement.
    pub(in crate::state) fn correct_estimate(&mut self, measured: Estimate, stored_bytes: u64) -> StateResult<()> {
        let (inode_id, key) = (measured.inode_id, get_row_key(measured.inode_id));
        let Some(current) = self.rows.get::<Estimate>(key)?.filter(|row| row.revision == measured.revision) else {
            return Ok(());
        };
        if let Some(mut inode) = self.find_inode(inode_id)? {
            let has_writer = self.open_files.get(&inode_id).is_some_and(|file| file.summary.has_writer);
            let bound_bytes = stored_bytes.saturating_add(current.written_bytes.wrapping_sub(measured.written_bytes));
            let data = inode.get_data_mut()?;
            if bound_bytes < data.allocated_bytes {
                (data.allocated_bytes, data.was_measured_beside_writer) = (bound_bytes, has_writer);
                self.put_inode(inode_id, &inode);
            }
        }
        if current == measured {
            self.rows.remove(key);
        }
        Ok(())
    }
}
