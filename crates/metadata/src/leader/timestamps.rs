//! Orders a call that sets a modification time among the writes of all clients, without relying on their clocks.
//!
//! The leader exchanges timestamps with the file's writers twice. Before the call is applied, it learns the timestamps
//! of their writes, so that the new change time exceeds them. Afterwards they learn that change time, so that the
//! timestamps of their next writes exceed it. See `journal/design/file-times.md`.
//!
//! A call that sets a setuid or setgid bit uses the same exchange, which makes the writers check the mode again.

use std::sync::Arc;

use epochfs_protocol::metadata::{InodeId, Notification, Timestamp};
use epochfs_runtime::record_coverage;
use epochfs_types::{RequestId, SessionId};
use futures::future::try_join_all;

use super::{Leader, RequestError, RequestResult};
use crate::state::{SizeSource, Topic};

impl Leader {
    /// Tells the writers of `inode_id` its change time, and returns the latest timestamp of their uncommitted writes.
    ///
    /// `informed_id` is a session that exchanges its timestamps through its own request.
    pub(super) async fn exchange_timestamps(
        self: &Arc<Self>,
        inode_id: InodeId,
        informed_id: Option<SessionId>,
    ) -> RequestResult<Option<Timestamp>> {
        let is_needed = self.read_state(|state| {
            let has_other_writer = state.list_writers(inode_id).iter().any(|(id, _)| Some(*id) != informed_id);
            Ok(has_other_writer || state.get_size_source(inode_id, None) == SizeSource::Repair)
        })?;
        if !is_needed {
            return Ok(None);
        }
        let run_query = move |leader: Arc<Self>| async move { leader.query_timestamps(inode_id).await.map(Some) };
        self.join_query(&self.timestamp_queries, inode_id, run_query).await.ok_or(RequestError::NotLeader)
    }

    async fn query_timestamps(&self, inode_id: InodeId) -> RequestResult<Option<Timestamp>> {
        record_coverage("metadata_timestamps_exchanged");
        let (writers, minimum_timestamp) =
            self.read_state(|state| Ok((state.list_writers(inode_id), state.get_minimum_write_timestamp(inode_id))))?;
        let queries = writers.into_iter().map(|writer| self.query_timestamp(inode_id, writer, minimum_timestamp));
        let latest_timestamp = try_join_all(queries).await?.into_iter().max().flatten();
        // The repair after an eviction commits the timestamps of a writer that did not answer.
        self.wait_for_state(&[Topic::File(inode_id)], |state| {
            Ok((state.get_size_source(inode_id, None) != SizeSource::Repair).then_some(latest_timestamp))
        })
        .await
    }

    async fn query_timestamp(
        &self,
        inode_id: InodeId,
        (session_id, handle_id): (SessionId, RequestId),
        minimum_timestamp: Timestamp,
    ) -> RequestResult<Option<Timestamp>> {
        let build_notification =
            |query_id| Notification::ExchangeTimestamps { inode_id, handle_id, minimum_timestamp, query_id };
        let report =
            self.request_report(session_id, build_notification, self.wait_for_release(inode_id, session_id)).await?;
        Ok(report.flatten().map(|commit| commit.modification_time))
    }
}
