//! Members of this release and of the previous one apply the same log during an upgrade, and must get the same rows.
//!
//! `fixtures/log-N` has random histories with the checksums that the release of feature version N computed.
//! `fixtures/log-writer.rs` wrote the last one, as a test module of that release.

use std::collections::BTreeMap;

use epochfs_types::{compute_checksum, decode_stored};

use super::*;
use crate::rows::Key;

/// Each command, with the result of [`Replay::apply_command`].
pub type History = Vec<(Command, u32)>;

#[derive(Default)]
pub struct Replay {
    pub state: State,
    pub row_checksums: BTreeMap<Key, u32>,
}

impl Replay {
    /// Returns the result of the only change of `command`, and a checksum of it and of all rows.
    pub fn apply_command(&mut self, command: Command, release: FeatureVersion) -> (ChangeResult, u32) {
        let result = self.state.apply_command(command).unwrap().remove(0);
        self.state.take_events();
        for (key, value) in self.state.rows.take_changes(usize::MAX).list_journal_changes() {
            match value {
                Some(value) => self.row_checksums.insert(key, compute_checksum(value)),
                None => self.row_checksums.remove(&key),
            };
        }
        let is_complete = result.as_ref().map(|applied| matches!(applied, Applied::Complete(_)));
        let checksum = compute_checksum(&release.encode_stored(&(is_complete, &self.row_checksums)));
        (result, checksum)
    }
}

#[test]
fn logs_of_version_3_give_the_rows_of_their_release() {
    check_histories(FeatureVersion::V3);
}

#[test]
fn logs_of_version_4_give_the_rows_of_their_release() {
    check_histories(FeatureVersion::V4);
}

fn check_histories(release: FeatureVersion) {
    let histories: Vec<History> = decode_stored(&std::fs::read(format!("fixtures/log-{release}")).unwrap()).unwrap();
    assert!(!histories.is_empty());
    for (history_index, history) in histories.into_iter().enumerate() {
        let mut replay = Replay::default();
        for (index, (command, expected_checksum)) in history.into_iter().enumerate() {
            let (result, checksum) = replay.apply_command(command.clone(), release);
            assert_eq!(
                checksum, expected_checksum,
                "command {index} of history {history_index} has another effect than in version {release}. A new rule \
                 needs the latest feature version.\n{command:?}\n{result:?}"
            );
        }
    }
}
