//! The flag of `chattr +i`.

use std::time::Duration;

use epochfs_protocol::metadata::{InodeId, IsImmutable, MetadataError, Operation};
use epochfs_runtime::Backoff;
use tokio::time::Instant;

use crate::{Client, Error};

/// A mount closes its handle after `close` has returned, so a refusal because of a writer is repeated for this time.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Paces the attempts of a call that needs a file to have no writer.
pub(crate) struct CloseWait {
    backoff: Backoff,
    deadline: Instant,
}

impl CloseWait {
    /// Call it after the first refusal.
    pub fn new() -> Self {
        Self { backoff: Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY), deadline: Instant::now() + CLOSE_TIMEOUT }
    }

    /// Returns false if the last refusal is final.
    pub async fn wait_for_retry(&mut self) -> bool {
        let should_retry = Instant::now() < self.deadline;
        if should_retry {
            self.backoff.wait_for_retry().await;
        }
        should_retry
    }
}

impl Client {
    /// Makes a regular file or a directory immutable, or mutable again. It fails with `ETXTBSY` if any client keeps the
    /// file open for writing for 3 s.
    ///
    /// The service refuses each change of an immutable inode, of its names and of its entries with `EPERM`.
    pub async fn set_immutable(&self, inode_id: InodeId, is_immutable: bool) -> Result<(), Error> {
        // A new session would wait for the eviction's fence, which needs the inode lock that `chattr` holds.
        let session = self.get_upgraded_session("the immutable flag").await?;
        let mut wait = None;
        loop {
            let (session, operation) = (session.clone(), Operation::SetImmutable { inode_id, is_immutable });
            let change = async move { session.mutate_attributes(operation).await };
            match self.get_resources().cancelled_calls.run_change(None, change).await {
                Err(Error::Metadata(MetadataError::OpenForWriting))
                    if wait.get_or_insert_with(CloseWait::new).wait_for_retry().await => {}
                result => return result.map(drop),
            }
        }
    }

    /// Returns whether the inode is immutable now. Unlike [`Self::get_attributes`], it waits for no writer.
    pub async fn is_immutable(&self, inode_id: InodeId) -> Result<bool, Error> {
        self.query_immutability(IsImmutable { inode_id, ignores_seal: false }).await
    }

    /// Like [`Self::is_immutable`], but from feature version 5 a committed checkpoint does not count.
    pub async fn has_immutable_flag(&self, inode_id: InodeId) -> Result<bool, Error> {
        self.query_immutability(IsImmutable { inode_id, ignores_seal: true }).await
    }

    async fn query_immutability(&self, request: IsImmutable) -> Result<bool, Error> {
        match self.get_upgraded_session("the immutable flag").await {
            Err(Error::UpgradeUnfinished(_)) => Ok(false),
            session => session?.call_metadata(&request).await,
        }
    }
}
