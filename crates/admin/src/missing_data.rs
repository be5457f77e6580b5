//! Finds the files of a namespace backup whose data was deleted after the backup.
//!
//! A storage server cannot tell deleted data from a hole, so such a file would read as zeros.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use epochfs_map::ClusterMap;
use epochfs_protocol::admin::ListDamagedGroups;
use epochfs_protocol::metadata::{FileCursor, ListFiles, ListedFile, RemoveRestoredFile};
use epochfs_protocol::storage::GroupDigest;
use epochfs_types::{DataId, GroupIndex};
use serde::Serialize;

use crate::files::count_stripes_by_group;
use crate::verify::{RETRY_DELAYS, get_batch_size};
use crate::{AdminClient, Service};

/// The files of a backup of which the storage servers have less data than the backup records.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MissingDataReport {
    /// Files of which no data is left. They are not restored.
    pub omitted_paths: Vec<String>,
    /// Restored files of which some data is left. Each was shrunk after the backup, or is sparse.
    pub incomplete_paths: Vec<String>,
}

/// What the storage servers hold.
struct StoredData {
    group_count: u32,
    /// Groups that have lost every copy of some data. Reading that data already fails.
    lost_groups: BTreeSet<GroupIndex>,
    bytes_by_data_id: BTreeMap<DataId, u64>,
}

impl AdminClient {
    /// Removes the files without data from a namespace whose restore lacks only its last part.
    pub(crate) async fn omit_files_without_data(&self) -> Result<MissingDataReport> {
        let stored_data = self.list_stored_data().await?;
        let (mut report, mut next_cursor) = (MissingDataReport::default(), Some(FileCursor::default()));
        while let Some(cursor) = next_cursor {
            let page = self.call_metadata(&ListFiles { cursor }).await?;
            next_cursor = page.next_cursor;
            for file in page.files {
                let stored_bytes = stored_data.get_file_bytes(&file).filter(|bytes| *bytes < file.allocated_bytes);
                let path = String::from_utf8_lossy(&file.path).into_owned();
                match stored_bytes {
                    None => {}
                    Some(0) => {
                        self.call_metadata(&RemoveRestoredFile { entry: file.entry }).await?;
                        report.omitted_paths.push(path);
                    }
                    Some(_) => report.incomplete_paths.push(path),
                }
            }
        }
        report.omitted_paths.sort();
        report.incomplete_paths.sort();
        Ok(report)
    }

    async fn list_stored_data(&self) -> Result<StoredData> {
        let damaged_groups = self.call_service(Service::Map, &ListDamagedGroups).await?.into_iter();
        let lost_groups = damaged_groups.filter(|row| row.down_server_names.is_empty()).map(|row| row.group).collect();
        let mut map = self.get_map().await?;
        let mut data =
            StoredData { group_count: map.groups.len() as u32, lost_groups, bytes_by_data_id: BTreeMap::new() };
        let groups = map.iter_groups().map(|(group, _)| group);
        let groups: Vec<_> = groups.filter(|group| !data.lost_groups.contains(group)).collect();
        for batch in groups.chunks(get_batch_size(&map)) {
            self.add_batch(&mut map, batch.to_vec(), &mut data).await?;
        }
        Ok(data)
    }

    /// Adds `pending_groups` to `data`. It retries with a newer `map`, because servers refuse an old epoch.
    async fn add_batch(
        &self,
        map: &mut ClusterMap,
        mut pending_groups: Vec<GroupIndex>,
        data: &mut StoredData,
    ) -> Result<()> {
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            for (group, copies) in self.read_batch(map, &std::mem::take(&mut pending_groups), true).await? {
                let copies = copies.into_iter().filter_map(|(_, digest)| digest.ok());
                let complete_copies: Vec<_> = copies.filter(|digest| digest.is_complete).collect();
                if complete_copies.is_empty() {
                    pending_groups.push(group);
                } else {
                    data.add_group(&complete_copies);
                }
            }
            let Some(group) = pending_groups.first() else { return Ok(()) };
            let delay = retry_delays.next().with_context(|| {
                format!(
                    "no complete copy of group {group} answered, so deleted files cannot be identified; \
                     start the storage servers, run `epochfs migration wait`, and run the restore again"
                )
            })?;
            tokio::time::sleep(delay).await;
            *map = self.get_map().await?;
        }
    }
}

impl StoredData {
    /// Adds the bytes that all `copies` have. A deletion may have reached only some of them.
    fn add_group(&mut self, copies: &[GroupDigest]) {
        for data_id in copies[0].files.iter().map(|file| file.data_id) {
            let get_bytes = |copy: &GroupDigest| {
                let index = copy.files.binary_search_by_key(&data_id, |file| file.data_id);
                index.map_or(0, |index| copy.files[index].data_bytes)
            };
            *self.bytes_by_data_id.entry(data_id).or_default() += copies.iter().map(get_bytes).min().unwrap_or(0);
        }
    }

    /// Returns the stored bytes of `file`, or `None` if it has a stripe in a lost group.
    fn get_file_bytes(&self, file: &ListedFile) -> Option<u64> {
        let mut groups = count_stripes_by_group(file.layout, file.size, self.group_count);
        let is_known = !groups.any(|(group, _)| self.lost_groups.contains(&group));
        is_known.then(|| self.bytes_by_data_id.get(&file.layout.data_id).copied().unwrap_or(0))
    }
}
