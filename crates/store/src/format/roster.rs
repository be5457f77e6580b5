//! The roster: the state of each directory, and which of them have the journal. Each writable directory has a copy.
//!
//! It exists from format version 4, in a store that has had several directories. The highest generation is valid.
//!
//! Invariant: a commit is reported as synced only if each directory of the saved [`IndexLayout`] has it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochfs_runtime::Disk;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::directories::directory::DirectoryState;
use crate::directories::stall::OperationKind;
use crate::error::{list_files, sync_directory};
use crate::format::frame::{FrameFile, FrameReader};
use crate::format::record::{decode_value, encode_value};
use crate::log::tail::Log;

/// Generations alternate between them. They are overwritten in place, which also works on a full file system.
pub(crate) const ROSTER_NAMES: [&str; 2] = ["roster-0", "roster-1"];
/// A start skips generations, because a missing directory can have the next one with other contents.
const GENERATION_STEP_AT_START: u64 = 3;

/// The directories that have the index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexLayout {
    /// Each has a snapshot and all journal files that follow it.
    pub mirror_indexes: Vec<usize>,
    /// Where the journal has continued while its only directory was full.
    pub overflow_indexes: Vec<usize>,
}

impl IndexLayout {
    pub fn contains(&self, directory_index: usize) -> bool {
        self.mirror_indexes.contains(&directory_index) || self.overflow_indexes.contains(&directory_index)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RosterEntry {
    /// Its last name, under which a start looks for it if it is not among the configured directories.
    pub name: String,
    pub state: DirectoryState,
    pub error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub generation: u64,
    /// By directory index.
    pub entries: Vec<RosterEntry>,
    pub layout: IndexLayout,
}

/// Returns the newer of the valid rosters on `disk`. A power loss can leave one of them unreadable.
pub(crate) fn read_roster(disk: &Arc<dyn Disk>, store_id: u64) -> Result<Option<Roster>, StoreError> {
    let (names, mut rosters) = (list_files(&**disk)?, Vec::<Roster>::new());
    let mut read_error = None;
    for name in ROSTER_NAMES.into_iter().filter(|name| names.iter().any(|other| other == name)) {
        match FrameReader::read_first_frame(disk, name, store_id) {
            Err(error @ StoreError::Io { .. }) => read_error = Some(error),
            result => rosters.extend(result.ok().flatten().and_then(|body| decode_value(&mut &body[..]).ok())),
        }
    }
    let is_valid = |Roster { generation, entries, layout }: &Roster| {
        let mut indexes = layout.mirror_indexes.iter().chain(&layout.overflow_indexes);
        *generation < u64::MAX / 2
            && entries.len() <= crate::directories::directory::MAX_DIRECTORY_COUNT
            && !layout.mirror_indexes.is_empty()
            && indexes.all(|index| *index < entries.len())
    };
    let roster = rosters.into_iter().filter(is_valid).max_by_key(|roster| roster.generation);
    read_error.filter(|_| roster.is_none()).map_or(Ok(roster), Err)
}

fn write_roster(disk: &Arc<dyn Disk>, store_id: u64, generation: u64, body: &[u8]) -> Result<(), StoreError> {
    let names = list_files(&**disk)?;
    let is_missing = |name: &str| !names.iter().any(|other| other == name);
    for (index, name) in (0..).zip(ROSTER_NAMES) {
        if generation % 2 == index || is_missing(name) {
            FrameFile::overwrite_file(disk, name, store_id, body)?;
        }
    }
    if ROSTER_NAMES.into_iter().any(is_missing) { sync_directory(&**disk) } else { Ok(()) }
}

pub(crate) struct RosterWriter {
    store_id: u64,
    /// The last roster that all writable directories have, if that is known, and the next generation.
    saved_roster: tokio::sync::Mutex<(Option<Roster>, u64)>,
    /// The value of [`Log::changes`] that is saved.
    saved_change_count: AtomicU64,
}

impl RosterWriter {
    /// `is_uniform` says whether each writable directory has `roster`.
    pub fn new(store_id: u64, roster: Roster, is_uniform: bool) -> Self {
        let next_generation = roster.generation + GENERATION_STEP_AT_START;
        let saved_roster = (is_uniform.then_some(roster), next_generation).into();
        Self { store_id, saved_roster, saved_change_count: AtomicU64::new(0) }
    }
}

impl Log {
    /// Saves all earlier changes of the directories and the layout. Directories that are full keep an older roster.
    pub async fn save_roster(&self) -> Result<(), StoreError> {
        let writer = &self.roster_writer;
        while writer.saved_change_count.load(Ordering::Acquire) < *self.changes.borrow() {
            let (saved_roster, next_generation) = &mut *writer.saved_roster.lock().await;
            let (change_count, roster) = self.describe_directories();
            let is_saved = |roster: &Roster| {
                saved_roster
                    .as_ref()
                    .is_some_and(|old| (&old.entries, &old.layout) == (&roster.entries, &roster.layout))
            };
            if let Some(roster) = roster.filter(|roster| !is_saved(roster)) {
                let roster = Roster { generation: *next_generation, ..roster };
                (*saved_roster, *next_generation) = (None, roster.generation + 1);
                self.write_rosters(&roster).await?;
                *saved_roster = Some(roster);
            }
            writer.saved_change_count.fetch_max(change_count, Ordering::Release);
        }
        Ok(())
    }

    /// Returns the number of changes, and the roster unless the store needs none.
    fn describe_directories(&self) -> (u64, Option<Roster>) {
        let state = self.state.lock();
        let entries = Vec::from_iter(self.files.directories.iter().map(|directory| {
            let condition = directory.condition.borrow();
            RosterEntry { name: directory.name.clone(), state: condition.state, error: condition.error.clone() }
        }));
        let is_needed = state.has_roster && entries.len() > 1;
        (*self.changes.borrow(), is_needed.then(|| Roster { generation: 0, entries, layout: state.layout.clone() }))
    }

    async fn write_rosters(&self, roster: &Roster) -> Result<(), StoreError> {
        let (store_id, generation, body) = (self.roster_writer.store_id, roster.generation, encode_value(roster));
        let writes = self.files.directories.iter_writable().map(|directory| {
            let body = body.clone();
            self.run_write(directory, OperationKind::Sync, move |disk| write_roster(disk, store_id, generation, &body))
        });
        let results = join_all(writes).await;
        let is_written = results.iter().any(|result| matches!(result, Ok(Some(()))));
        let mut errors = results.into_iter().filter_map(Result::err);
        errors.find(|error| !is_written || !error.is_out_of_space()).map_or(Ok(()), Err)
    }
}
