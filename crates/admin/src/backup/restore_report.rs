//! The report of a namespace restore. The metadata service stores it, so that each run of the command prints all of it.

use std::collections::BTreeMap;

use anyhow::Result;
use epochfs_protocol::metadata::{
    AdjustedPath, FileAdjustment, MAX_BACKUP_PART_BYTES, ReadRestoreReport, RestoreReportPage, WriteRestoreReport,
};
use serde::Serialize;

use crate::AdminClient;
use crate::files::format_path;

/// Upper limit of the encoded size of an [`AdjustedPath`] without its path.
const FIXED_PATH_BYTES: usize = 32;
/// A longer path is reported without its middle, so that it fits into a page.
const MAX_PATH_BYTES: usize = MAX_BACKUP_PART_BYTES / 2;
/// Length of the start and of the end that are reported of such a path.
const PATH_EXCERPT_BYTES: usize = 2048;

/// The files of a backup of which the storage servers no longer have all data.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MissingDataReport {
    /// Files of which no data is left. They are not restored.
    pub omitted_paths: Vec<String>,
    /// Files whose end is gone, with their new sizes.
    pub shortened_sizes: BTreeMap<String, u64>,
    /// Files that have data after a part that is gone, with their paths in the quarantine directory.
    pub quarantine_paths: BTreeMap<String, String>,
}

impl AdminClient {
    pub(crate) async fn read_report_pages(&self) -> Result<Vec<RestoreReportPage>> {
        let mut pages = Vec::new();
        while let Some(page) = self.call_metadata(&ReadRestoreReport { min_page_id: get_next_page_id(&pages) }).await? {
            pages.push(page);
        }
        Ok(pages)
    }

    pub(crate) async fn extend_restore_report(&self, mut paths: Vec<AdjustedPath>) -> Result<()> {
        paths.iter_mut().for_each(shorten_path);
        let (mut page_id, mut remainder) = (get_next_page_id(&self.read_report_pages().await?), &paths[..]);
        while !remainder.is_empty() {
            let mut page_bytes = 0;
            let has_space = |line: &&AdjustedPath| {
                page_bytes += line.path.len() + FIXED_PATH_BYTES;
                page_bytes <= MAX_BACKUP_PART_BYTES / 4
            };
            let (page, rest) = remainder.split_at(remainder.iter().take_while(has_space).count().max(1));
            self.call_metadata(&WriteRestoreReport { page_id, paths: page.to_vec() }).await?;
            (page_id, remainder) = (page_id + 1, rest);
        }
        Ok(())
    }
}

/// The inode ID keeps the lines of different files distinct.
fn shorten_path(AdjustedPath { path, inode_id, .. }: &mut AdjustedPath) {
    if path.len() > MAX_PATH_BYTES {
        let middle = PATH_EXCERPT_BYTES..path.len() - PATH_EXCERPT_BYTES;
        let marker = format!("[{} bytes of the path of inode {} are omitted]", middle.len(), inode_id.0);
        path.splice(middle, marker.into_bytes());
    }
}

fn get_next_page_id(pages: &[RestoreReportPage]) -> u64 {
    pages.last().map_or(0, |page| page.page_id + 1)
}

impl MissingDataReport {
    /// A later line about a path replaces an earlier one, which an interrupted command has not applied.
    pub(crate) fn from_pages(pages: &[RestoreReportPage]) -> Self {
        let lines = pages.iter().flat_map(|page| page.paths.iter().map(move |line| (&line.path, (line, page))));
        let mut report = Self::default();
        for (line, page) in BTreeMap::from_iter(lines).into_values() {
            let path = format_path(&line.path);
            match line.adjustment {
                FileAdjustment::Remove | FileAdjustment::Omit => report.omitted_paths.push(path),
                FileAdjustment::LimitSize(size) => drop(report.shortened_sizes.insert(path, size)),
                FileAdjustment::Quarantine => {
                    let target = format!("/{}/{}", String::from_utf8_lossy(&page.quarantine_name), line.inode_id.0);
                    // A repeated command also finds the files that have been moved.
                    report.quarantine_paths.extend((path != target).then_some((path, target)));
                }
                FileAdjustment::RenewDataId => {}
            }
        }
        report
    }
}
