//! The queries about quotas.

use epochfs_protocol::metadata::{GetQuota, InodeId, ListedQuota, QuotaAccount, QuotaReport, QuotaUsage};

use super::{Limits, Quotas, Scope, Usage};
use crate::state::queries::MAX_SHOWN_PATH_BYTES;
use crate::state::{State, StateResult};

const MAX_LISTED_QUOTA_COUNT: usize = 1000;

impl Quotas {
    fn describe_scope(&self, scope: Scope, limits: Limits) -> QuotaUsage {
        let usage = self.get_totals(scope).usage;
        let used_bytes = usage.bytes.clamp(0, u64::MAX.into()) as u64;
        QuotaUsage { used_bytes, used_files: usage.files as u64, limit_bytes: limits.bytes, limit_files: limits.files }
    }
}

/// Returns the larger of the used parts of the two limits.
fn compute_fullness(usage: &QuotaUsage) -> f64 {
    let divide = |used: u64, limit: Option<u64>| limit.map_or(0.0, |limit| used as f64 / limit.max(1) as f64);
    divide(usage.used_bytes, usage.limit_bytes).max(divide(usage.used_files, usage.limit_files))
}

impl State {
    fn build_quota_path(&self, quota_id: InodeId) -> StateResult<Vec<u8>> {
        let path = self.build_directory_path(quota_id, MAX_SHOWN_PATH_BYTES)?;
        Ok(if quota_id == InodeId::ROOT { b"/".to_vec() } else { path })
    }

    pub fn get_quota(&self, GetQuota { inode_id, user_id }: GetQuota) -> StateResult<Option<QuotaReport>> {
        let (inode, quotas) = (self.get_inode(inode_id)?, &self.quotas);
        let quota_id = if inode.is_directory() { self.find_enclosing_quota(inode_id)? } else { inode.quota_id };
        let Some((quota_id, quota)) = quotas.iter_chain(quota_id).next() else { return Ok(None) };
        let scopes = quotas.iter_scopes(QuotaAccount { quota_id, user_id }, Usage::default());
        let usages = Vec::from_iter(scopes.map(|(scope, limits)| quotas.describe_scope(scope, limits)));
        let find_tightest = |select_fields: fn(&QuotaUsage) -> (u64, Option<u64>)| {
            let fields = usages.iter().map(select_fields);
            fields
                .min_by_key(|(used, limit)| limit.map_or(u64::MAX, |limit| limit.saturating_sub(*used)))
                .unwrap_or_default()
        };
        let (used_bytes, limit_bytes) = find_tightest(|usage| (usage.used_bytes, usage.limit_bytes));
        let (used_files, limit_files) = find_tightest(|usage| (usage.used_files, usage.limit_files));
        let unused_bytes =
            quotas.iter_chain(Some(quota_id)).map(|(id, quota)| quotas.get_unused_bytes(id, quota.reserved_bytes));
        Ok(Some(QuotaReport {
            quota_id,
            path: self.build_quota_path(quota_id)?,
            tree: usages[0],
            user: usages[1],
            tightest: QuotaUsage { used_bytes, used_files, limit_bytes, limit_files },
            reserved_bytes: quota.reserved_bytes,
            unused_reserved_bytes: unused_bytes.max().unwrap_or(0),
            is_counting: self.has_recounts(),
            has_recalled_credits: quotas.get_totals((quota_id, None)).recalled_count > 0,
        }))
    }

    pub fn list_quotas(&self) -> StateResult<Vec<ListedQuota>> {
        let scopes = self.quotas.quotas.iter().flat_map(|(id, quota)| {
            let users = quota.user_limits.iter().map(|(user_id, limits)| ((*id, Some(*user_id)), *limits, 0));
            users.chain([((*id, None), quota.tree_limits, quota.reserved_bytes)])
        });
        let mut rows =
            Vec::from_iter(scopes.map(|(scope, limits, reserved_bytes)| {
                (scope, self.quotas.describe_scope(scope, limits), reserved_bytes)
            }));
        rows.sort_by(|left, right| compute_fullness(&right.1).total_cmp(&compute_fullness(&left.1)));
        let build_entry = |((id, user_id), usage, reserved_bytes)| {
            Ok(ListedQuota { path: self.build_quota_path(id)?, user_id, usage, reserved_bytes })
        };
        rows.into_iter().take(MAX_LISTED_QUOTA_COUNT).map(build_entry).collect()
    }
}
