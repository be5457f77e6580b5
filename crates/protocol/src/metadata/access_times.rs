//! Updates of `st_atime`, by the rule of `relatime`. They need feature version 4.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Attributes, FileType, InodeId, Timestamp};

/// A read replaces an access time of this age.
///
/// A client decides with cached attributes, and reports a file that stays open once an hour. Both delays and this age
/// add up to less than a day.
pub const MAX_ACCESS_TIME_AGE: Duration = Duration::from_secs(12 * 3600);

/// Upper limit of the accesses in one [`RecordAccesses`].
pub const MAX_ACCESS_BATCH_COUNT: usize = 4096;

/// Reports reads. Repeating it has no effect, and the service commits only the accesses that are due.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordAccesses {
    /// Each inode, and the time of its read on the service's clock. A later `utimensat` takes precedence.
    pub accesses: Vec<(InodeId, Timestamp)>,
}

/// The attributes that decide whether a read updates the access time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccessState {
    /// `st_atime`.
    pub access_time: Timestamp,
    /// `st_ctime`.
    pub change_time: Timestamp,
    /// Only a regular file's first read after a change counts. Each create would otherwise cost a directory an update.
    pub is_regular_file: bool,
}

impl From<&Attributes> for AccessState {
    fn from(Attributes { access_time, change_time, file_type, .. }: &Attributes) -> Self {
        Self { access_time: *access_time, change_time: *change_time, is_regular_file: *file_type == FileType::Regular }
    }
}

impl AccessState {
    /// Returns whether a read at `time` replaces the access time.
    pub fn is_update_due(self, time: Timestamp) -> bool {
        let is_changed = self.is_regular_file && self.access_time <= self.change_time && self.access_time < time;
        is_changed || self.is_outdated(time)
    }

    /// Returns whether the access time has [`MAX_ACCESS_TIME_AGE`] at `time`.
    pub fn is_outdated(self, time: Timestamp) -> bool {
        time.0.saturating_sub(self.access_time.0) >= MAX_ACCESS_TIME_AGE.as_nanos() as i64
    }
}
