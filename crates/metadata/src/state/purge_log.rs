//! The log of the files that purges have removed. It is written in the commit that removes them.

use epochfs_protocol::metadata::{InodeId, MAX_LINK_TARGET_BYTES, PurgeLogPage, PurgeRecord, ReadPurgeLog, UnusedFile};

use super::keys::RowKind;
use super::tree_scan::may_list;
use super::{State, StateResult};

/// Records that one page examines.
const SCAN_RECORD_COUNT: usize = 16;
/// A directory's path takes as much of the log as one file for this many of its bytes.
const PATH_BYTES_PER_FILE: usize = 64;

fn compute_weight(record: &PurgeRecord) -> u64 {
    (record.files.len() + record.directory_path.len() / PATH_BYTES_PER_FILE) as u64
}

impl State {
    fn build_logged_path(&self, directory_id: InodeId) -> StateResult<Vec<u8>> {
        let mut path = self.build_directory_path(directory_id, usize::MAX)?;
        path.truncate(MAX_LINK_TARGET_BYTES);
        Ok(path)
    }

    /// The log keeps as many files as the deletion log.
    pub(super) fn append_purge_record(&mut self, directory_id: InodeId, files: Vec<UnusedFile>) -> StateResult<()> {
        let record =
            PurgeRecord { time: self.now, directory_id, directory_path: self.build_logged_path(directory_id)?, files };
        let totals = &mut self.header.purge;
        totals.log_weight += compute_weight(&record);
        while totals.log_weight > self.header.settings.max_deletion_count
            && let Some(position) = totals.log_positions.next()
        {
            let key = RowKind::PurgeRecord.get_key(position, 0);
            totals.log_weight -= self.rows.get(key)?.as_ref().map_or(0, compute_weight);
            self.rows.remove(key);
        }
        self.rows.put(RowKind::PurgeRecord.get_key(totals.log_positions.end, 0), &record);
        totals.log_positions.end += 1;
        Ok(())
    }

    pub fn read_purge_log(
        &self,
        ReadPurgeLog { directory_id, user, position }: &ReadPurgeLog,
    ) -> StateResult<PurgeLogPage> {
        let (directory, path) = (self.get_directory(*directory_id)?, self.build_logged_path(*directory_id)?);
        let mut page = PurgeLogPage { record: None, next_position: None };
        for (key, mut record) in
            self.rows.scan::<PurgeRecord>(RowKind::PurgeRecord.get_keys_from(*position, 0), SCAN_RECORD_COUNT)?
        {
            page.next_position = Some(key.1 + 1).filter(|next| *next < self.header.purge.log_positions.end);
            let is_same_directory = record.directory_id == *directory_id;
            record.directory_path = match record.directory_path.strip_prefix(path.as_slice()) {
                _ if is_same_directory => Vec::new(),
                Some([]) => Vec::new(),
                Some([b'/', relative_path @ ..]) => relative_path.to_vec(),
                _ => continue,
            };
            if let Some(user) = user.as_ref().filter(|user| !is_same_directory || !may_list(user, &directory)) {
                record.files.retain(|file| file.user_id == user.user_id);
            }
            if !record.files.is_empty() {
                page.record = Some(record);
                break;
            }
        }
        Ok(page)
    }
}
