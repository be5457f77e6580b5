//! Storage outside the service for the position of its log.
//!
//! Old disks and missing members can look exactly like a service that has lost nothing. Only a witness tells them apart.

use std::collections::BTreeMap;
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

    /// Returns, by member ID, the highest recorded incarnation.
    fn read_incarnations(&self) -> BoxFuture<'_, BTreeMap<u64, u64>>;

    /// Records that the member `member_id` has started its incarnation `number`, so that its earlier disks are old.
    fn record_incarnation(&self, member_id: u64, number: u64) -> BoxFuture<'_, ()>;

    /// Returns whether, by the last answer, the witness records positions and no operator has accepted a loss.
    fn is_recording(&self) -> bool;

    /// Returns when the witness has been restored since the call, and so may have lost recorded positions.
    fn wait_for_restore(&self) -> BoxFuture<'_, ()>;
}
