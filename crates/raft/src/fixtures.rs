//! The set-up of the services' tests of their stored formats.
//!
//! A service's `fixtures/format-N` has a state database, log entries and a backup. To add those of a new format, name a
//! new directory in the test and run it with `EPOCHFS_WRITE_FIXTURES=1`.

use std::path::Path;

use epochfs_types::{FeatureVersion, decode_stored};
use redb::{CompactionMode, Database};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::StateError;

/// The contents of one directory of fixtures, for a service whose log has commands of type `C`.
pub struct FormatFixtures<C> {
    /// A temporary copy of the state database.
    pub database: Database,
    /// The commands that produce the state.
    pub commands: Vec<C>,
    /// A backup of the state.
    pub backup: Vec<u8>,
}

impl<C: Serialize + DeserializeOwned> FormatFixtures<C> {
    /// Reads `directory`. To write a missing one, `store_sample` fills a database and returns its commands and backup.
    pub fn load(
        directory: &str,
        store_sample: impl FnOnce(&Database) -> (Vec<C>, Vec<u8>),
    ) -> Result<Self, StateError> {
        let directory = Path::new(directory);
        if std::env::var_os("EPOCHFS_WRITE_FIXTURES").is_some() && !directory.exists() {
            std::fs::create_dir_all(directory)?;
            let mut database = Database::create(directory.join("state"))?;
            let (commands, backup) = store_sample(&database);
            database.compact(CompactionMode::Maximum)?;
            std::fs::write(directory.join("log"), FeatureVersion::LATEST.encode_stored(&commands))?;
            std::fs::write(directory.join("backup"), backup)?;
        }
        // Opening a database modifies its file. The copy stays usable after its name is removed.
        let state_copy = NamedTempFile::new()?;
        std::fs::copy(directory.join("state"), &state_copy)?;
        Ok(Self {
            database: Database::open(&state_copy)?,
            commands: decode_stored(&std::fs::read(directory.join("log"))?)?,
            backup: std::fs::read(directory.join("backup"))?,
        })
    }
}
