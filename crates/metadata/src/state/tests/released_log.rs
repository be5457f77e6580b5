//! Members of this release and of the previous one apply the same log during an upgrade, and must get the same rows.
//!
//! `fixtures/log-3` has random histories with the checksums that release `5a3ec60` computed. `fixtures/log-3-writer.rs`
//! wrote it, as a test module of that release.

use std::collections::BTreeMap;

use epochfs_types::{compute_checksum, decode_stored};

use super::*;
use crate::rows::Key;

/// Each command, with the result of [`Replay::apply_command`].
pub type History = Vec<(Command, u32)>;

#[derive(Default)]
pub struct Replay {
    pub state: State,
    row_checksums: BTreeMap<Key, u32>,
}

impl Replay {
    /// Returns the result of the only change of `command`, and a checksum of it and of all rows.
    pub fn apply_command(&mut self, command: Command) -> (ChangeResult, u32) {
        let result = self.state.apply_command(command).unwrap().remove(0);
        self.state.take_events();
        for (key, value) in self.state.rows.take_changes(usize::MAX).list_journal_changes() {
            match value {
                Some(value) => self.row_checksums.insert(key, compute_checksum(value)),
                None => self.row_checksums.remove(&key),
            };
        }
        let is_complete = result.as_ref().map(|applied| matches!(applied, Applied::Complete(_)));
        let checksum = compute_checksum(&FeatureVersion::V3.encode_stored(&(is_complete, &self.row_checksums)));
        (result, checksum)
    }
}

#[test]
fn logs_of_earlier_versions_give_the_rows_of_the_previous_release() {
    let histories: Vec<History> = decode_stored(&std::fs::read("fixtures/log-3").unwrap()).unwrap();
    assert!(!histories.is_empty());
    for (history_index, history) in histories.into_iter().enumerate() {
        let mut replay = Replay::default();
        for (index, (command, expected_checksum)) in history.into_iter().enumerate() {
            let (result, checksum) = replay.apply_command(command.clone());
            assert_eq!(
                checksum, expected_checksum,
                "command {index} of history {history_index} has another effect than in the previous release. A new rule \
                 needs the latest feature version.\n{command:?}\n{result:?}"
            );
        }
    }
}
