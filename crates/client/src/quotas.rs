//! The calls that set and show quotas.

use epochfs_protocol::metadata::{GetQuota, InodeId, Operation, QuotaChanges, QuotaReport, QuotaUsage, Statistics};

use crate::{Client, Error};

const FEATURE_NAME: &str = "a quota";

/// Returns the pool's `statistics`, with the size and the free space that `report` leaves.
fn apply_quota(mut statistics: Statistics, report: &QuotaReport) -> Statistics {
    let (QuotaUsage { used_bytes, used_files, limit_bytes, limit_files }, capacity) =
        (report.tightest, &mut statistics.capacity);
    capacity.available_bytes =
        capacity.available_bytes.saturating_add(report.unused_reserved_bytes).min(capacity.total_bytes);
    if let Some(limit_bytes) = limit_bytes {
        capacity.available_bytes = capacity.available_bytes.min(limit_bytes.saturating_sub(used_bytes));
        capacity.total_bytes = limit_bytes.min(used_bytes.saturating_add(capacity.available_bytes));
    }
    if let Some(limit_files) = limit_files {
        let free_count = statistics.max_inode_count.saturating_sub(statistics.inode_count);
        (statistics.inode_count, statistics.max_inode_count) = (used_files, limit_files.min(used_files + free_count));
    }
    statistics
}

impl Client {
    /// Changes the limits or the reservation of a tree. It fails with `ENOSPC` if the reservation does not fit.
    ///
    /// The first call starts to count the tree, which [`QuotaReport::is_counting`] shows.
    pub async fn set_quota(&self, directory_id: InodeId, changes: QuotaChanges) -> Result<(), Error> {
        self.get_upgraded_session(FEATURE_NAME).await?;
        self.mutate(Operation::SetQuota { directory_id, changes: Box::new(changes), has_space: false }).await
    }

    /// Returns the innermost quota of a directory or a file, with the part of `user_id`.
    pub async fn get_quota(&self, inode_id: InodeId, user_id: u32) -> Result<Option<QuotaReport>, Error> {
        self.get_upgraded_session(FEATURE_NAME).await?.call_metadata(&GetQuota { inode_id, user_id }).await
    }

    /// Like [`Self::get_capacity`], within the quotas that apply to `user_id` at `inode_id`.
    pub async fn get_capacity_at(&self, inode_id: InodeId, user_id: u32) -> Result<Statistics, Error> {
        let statistics = self.get_capacity().await?;
        match if statistics.has_quotas { self.get_quota(inode_id, user_id).await } else { Ok(None) } {
            Ok(Some(report)) => Ok(apply_quota(statistics, &report)),
            // `statfs` also works on a deleted inode.
            Ok(None) | Err(Error::Metadata(_)) => Ok(statistics),
            Err(error) => Err(error),
        }
    }
}
