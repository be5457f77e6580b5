//! The recent checkpoints and the quotas, as the status page shows them.

use anyhow::{Result, ensure};
use epochfs_protocol::metadata::{CommittedCheckpoint, ListCheckpoints, ListQuotas, ListedQuota, QuotaUsage};
use epochfs_types::FeatureVersion;
use serde::Serialize;

use crate::AdminClient;

/// See [`CommittedCheckpoint`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct CheckpointView {
    pub path: String,
    /// The time of its commit, in seconds since 1970.
    pub time: f64,
    pub byte_count: u64,
    pub file_count: u64,
    pub duration_seconds: f64,
    pub slowest_client: Option<String>,
}

/// See [`ListedQuota`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct QuotaView {
    pub path: String,
    pub user_id: Option<u32>,
    #[serde(flatten)]
    pub usage: QuotaUsage,
    pub reserved_bytes: u64,
}

/// The result of [`AdminClient::get_directory_overview`].
#[derive(Clone, Debug, Serialize)]
pub struct DirectoryOverview {
    /// The oldest is first.
    pub checkpoints: Vec<CheckpointView>,
    /// The fullest is first.
    pub quotas: Vec<QuotaView>,
}

fn convert_checkpoint(
    (path, CommittedCheckpoint { summary, commit_time, .. }): (Vec<u8>, CommittedCheckpoint),
) -> CheckpointView {
    CheckpointView {
        path: String::from_utf8_lossy(&path).into_owned(),
        time: commit_time.0 as f64 / 1e9,
        byte_count: summary.byte_count,
        file_count: summary.file_count,
        duration_seconds: summary.duration.as_secs_f64(),
        slowest_client: summary.slowest_writer.map(|writer| writer.client_name),
    }
}

fn convert_quota(ListedQuota { path, user_id, usage, reserved_bytes }: ListedQuota) -> QuotaView {
    QuotaView { path: String::from_utf8_lossy(&path).into_owned(), user_id, usage, reserved_bytes }
}

impl AdminClient {
    /// Returns the recent checkpoints and the quotas.
    pub async fn get_directory_overview(&self) -> Result<DirectoryOverview> {
        let is_upgraded = self.get_map().await?.feature_version >= FeatureVersion::V4;
        ensure!(is_upgraded, "checkpoint commits and quotas work only after `epochfs upgrade finish`");
        let (checkpoints, quotas) =
            tokio::try_join!(self.call_metadata(&ListCheckpoints), self.call_metadata(&ListQuotas))?;
        Ok(DirectoryOverview {
            checkpoints: checkpoints.into_iter().map(convert_checkpoint).collect(),
            quotas: quotas.into_iter().map(convert_quota).collect(),
        })
    }
}
