//! The calls that set purge policies, and apply them at once.

use std::time::Duration;

use epochfs_protocol::metadata::{
    CollectAccesses, GetPurgePolicy, InodeId, ListUnusedFiles, Operation, PurgeBatch, PurgeLogPage, PurgePolicy,
    ReadPurgeLog, UnusedPage,
};

use crate::{Client, Error};

const FEATURE_NAME: &str = "a purge";

impl Client {
    /// Makes the service remove the files below a directory that nobody has used for `period`. `None` turns that off.
    ///
    /// With `owner_id`, which must own the directory, the rule applies only to that user's files, beside root's rule.
    pub async fn set_purge_rule(
        &self,
        directory_id: InodeId,
        owner_id: Option<u32>,
        period: Option<Duration>,
    ) -> Result<(), Error> {
        self.get_upgraded_session(FEATURE_NAME).await?;
        self.mutate(Operation::SetPurgeRule { directory_id, owner_id, period }).await
    }

    /// Returns the rules that apply to the files of a directory.
    pub async fn get_purge_policy(&self, directory_id: InodeId) -> Result<PurgePolicy, Error> {
        self.get_upgraded_session(FEATURE_NAME).await?.call_metadata(&GetPurgePolicy { directory_id }).await
    }

    /// Makes a leader of the previous release collect the reads of every client. Later leaders need no such call.
    pub async fn collect_accesses(&self) -> Result<(), Error> {
        let (session, mut request) = (self.get_upgraded_session(FEATURE_NAME).await?, CollectAccesses(None));
        while let Some(time) = session.call_metadata(&request).await? {
            request = CollectAccesses(Some(time));
        }
        Ok(())
    }

    /// Returns one page of the files that [`Self::purge_files`] would remove. Call [`Self::collect_accesses`] first.
    pub async fn list_unused_files(&self, request: ListUnusedFiles) -> Result<UnusedPage, Error> {
        self.get_upgraded_session(FEATURE_NAME).await?.call_metadata(&request).await
    }

    /// Removes those files of `batch` that are still unused. The log says which.
    pub async fn purge_files(&self, batch: PurgeBatch) -> Result<(), Error> {
        self.get_upgraded_session(FEATURE_NAME).await?;
        self.mutate(Operation::PurgeFiles(Box::new(batch))).await
    }

    /// Returns one page of the log of the purged files.
    pub async fn read_purge_log(&self, request: ReadPurgeLog) -> Result<PurgeLogPage, Error> {
        self.get_upgraded_session(FEATURE_NAME).await?.call_metadata(&request).await
    }
}
