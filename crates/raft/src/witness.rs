//! Storage outside the service for the position of its log.
//!
//! Old disks and missing members can look exactly like a service that has lost nothing. Only a witness tells them apart.

use std::fmt::Debug;

use epochfs_types::LogPosition;
use futures::future::BoxFuture;

/// Durable storage outside the service. Its calls wait until it answers.
pub trait Witness: Debug + Send + Sync {
    /// Returns the highest recorded position.
    fn read_position(&self) -> BoxFuture<'_, Option<LogPosition>>;

    /// Records that the entry at `position` is committed.
    ///
    /// With `is_published`, the witness also passes it on to its own witnesses. That is set a few times a second at most.
    fn record_position(&self, position: LogPosition, is_published: bool) -> BoxFuture<'_, ()>;

    /// Returns whether, by the last answer, the witness records positions and no operator has accepted a loss.
    fn is_recording(&self) -> bool;

    /// Returns when the witness has been restored since the call, and so may have lost recorded positions.
    fn wait_for_restore(&self) -> BoxFuture<'_, ()>;
}
