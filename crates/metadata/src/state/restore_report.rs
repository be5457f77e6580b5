//! The list of the files that a restore has adjusted. It outlives an interrupted command.

use epochfs_protocol::metadata::{AdjustedPath, RestoreReportPage};

use super::keys::RowKind;
use super::{State, StateResult};

impl State {
    pub(super) fn append_restore_report(&mut self, page_id: u64, paths: &Vec<AdjustedPath>) -> StateResult<()> {
        self.check_restoring()?;
        self.rows.put(RowKind::RestoreReport.get_key(page_id, 0), paths);
        Ok(())
    }

    /// Returns the first page whose ID is at least `min_page_id`.
    pub fn read_restore_report(&self, min_page_id: u64) -> StateResult<Option<RestoreReportPage>> {
        let row = self.rows.scan(RowKind::RestoreReport.get_keys_from(min_page_id, 0), 1)?.pop();
        Ok(row.map(|(key, paths)| RestoreReportPage {
            page_id: key.1,
            paths,
            quarantine_name: self.get_quarantine_name(),
        }))
    }
}
