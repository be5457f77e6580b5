//! Runs openraft's storage test suite against the log and the state database.

use std::sync::Arc;

use epochfs_runtime::DirectoryDisk;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use redb::ReadTransaction;
use tempfile::TempDir;

use crate::log::store::LogStore;
use crate::state::store::StateStore;
use crate::types::TypeConfig;
use crate::{Changes, Options, StateError, StateMachine};

struct EmptyState;

impl StateMachine for EmptyState {
    const SERVICE_NAME: &'static str = "empty";
    const FORMAT_VERSION: u32 = 1;
    type Command = ();
    type Response = ();

    fn load(&self, _: &ReadTransaction) -> Result<(), StateError> {
        Ok(())
    }

    fn apply(&self, (): ()) -> Result<(), StateError> {
        Ok(())
    }

    fn take_changes(&self) -> Changes {
        Box::new(|_| Ok(()))
    }
}

struct Builder;

impl StoreBuilder<TypeConfig, LogStore, StateStore, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateStore), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let disk = Arc::new(DirectoryDisk::open(directory.path()).unwrap());
        let log = LogStore::open(disk.clone(), "empty", 1).await.unwrap();
        Ok((directory, log, StateStore::open(disk, Arc::new(EmptyState), &Options::default(), None).await.unwrap()))
    }
}

#[tokio::test]
async fn stores_pass_the_openraft_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn directory_of_another_service_or_version_is_refused() {
    for (service_name, version) in [("metadata", 1), ("map", 2)] {
        let directory = TempDir::new().unwrap();
        let disk = Arc::new(DirectoryDisk::open(directory.path()).unwrap());
        drop(LogStore::open(disk.clone(), "map", 1).await.unwrap());
        tokio::task::yield_now().await;
        let message = LogStore::open(disk, service_name, version).await.err().unwrap().to_string();
        assert!(message.contains(r#"service_name: "map", service_version: 1"#), "{message}");
    }
}
