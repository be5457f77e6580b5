//! Finds the current size of a file that has writers.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochfs_protocol::metadata::{Attributes, Contents, InodeId, Notification, ReportSize, SizeCommit};
use epochfs_protocol::storage::WriteSummary;
use epochfs_types::{MAX_FILE_SIZE_BYTES, SessionId};
use futures::future::try_join_all;
use tokio::time::Instant;

use super::awaited_reports::AwaitedReports;
use super::shared_queries::SharedQueries;
use super::{Leader, RequestResult};
use crate::state::{EndOffset, Event, SizeReport, SizeSource, Topic};

#[derive(Default)]
pub struct SizeQueries {
    shared: SharedQueries<SizeReport>,
    /// The queries of files under claims for callers that need only the size.
    shared_without_times: SharedQueries<SizeReport>,
    pub awaited_reports: AwaitedReports,
}

impl SizeQueries {
    fn select_queries(&self, omits_times: bool) -> &SharedQueries<SizeReport> {
        if omits_times { &self.shared_without_times } else { &self.shared }
    }
}

/// Returns what the storage servers would report about the writes of `commit`.
pub(super) fn summarize_commit(commit: SizeCommit) -> WriteSummary {
    WriteSummary {
        end_offset: commit.end_offset.min(MAX_FILE_SIZE_BYTES),
        last_write_time: Some(commit.modification_time),
    }
}

impl Leader {
    /// Returns attributes that include every write that returned before the call, with `needs_only_size` in their size.
    pub(super) async fn get_current_attributes(
        self: &Arc<Self>,
        inode_id: InodeId,
        session_id: Option<SessionId>,
        needs_only_size: bool,
    ) -> RequestResult<Attributes> {
        loop {
            let (source, mut attributes) = self.read_state(|state| {
                let source = state.get_size_source(inode_id, session_id);
                let attributes = (source == SizeSource::Committed).then(|| state.get_committed_attributes(inode_id));
                Ok((source, attributes.transpose()?))
            })?;
            if attributes.is_none()
                && let Some(report) =
                    self.join_size_query(inode_id, needs_only_size && source == SizeSource::Claims).await
            {
                attributes = self.read_state(|state| state.merge_size_report(inode_id, report))?;
            }
            if let Some(attributes) = attributes {
                return Ok(attributes);
            }
        }
    }

    /// Waits until the state machine can execute a `Resize`, and returns the end offset that it needs.
    pub(super) async fn prepare_resize(
        self: &Arc<Self>,
        inode_id: InodeId,
        session_id: SessionId,
        is_grow_only: bool,
    ) -> RequestResult<Option<EndOffset>> {
        let topics = [Topic::File(inode_id)];
        let source = self.wait_for_state(&topics, |state| {
            Ok(Some(state.get_size_source(inode_id, Some(session_id))).filter(|source| *source != SizeSource::Repair))
        });
        if source.await? == SizeSource::Storage
            && !is_grow_only
            && let Some(SizeReport::Shared(end_offset)) = self.join_size_query(inode_id, false).await
        {
            return Ok(Some(end_offset));
        }
        Ok(None)
    }

    pub fn report_size(&self, report: ReportSize) -> RequestResult<()> {
        self.record_probe_answer(report.query_id);
        self.size_queries.awaited_reports.deliver_report(report);
        Ok(())
    }

    /// Returns the time since which the file, or its `source`, has had a size query without an answer.
    pub(super) fn get_size_wait_start_time(
        &self,
        inode_id: InodeId,
        source: SizeSource,
        needs_only_size: bool,
    ) -> Option<Instant> {
        match source {
            SizeSource::Holder(session_id) => self.size_queries.awaited_reports.get_oldest_start_time(session_id),
            _ => self
                .size_queries
                .select_queries(needs_only_size && source == SizeSource::Claims)
                .get_start_time(&inode_id),
        }
    }

    /// Returns the report of a query that starts after this call, or `None` if the caller must check the state again.
    async fn join_size_query(self: &Arc<Self>, inode_id: InodeId, omits_times: bool) -> Option<SizeReport> {
        let run_query = move |leader: Arc<Self>| async move { leader.query_size(inode_id, omits_times).await };
        self.join_query(self.size_queries.select_queries(omits_times), inode_id, run_query).await
    }

    async fn query_size(&self, inode_id: InodeId, omits_times: bool) -> RequestResult<Option<SizeReport>> {
        let (source, has_uncached_writer, attributes) = self.read_state(|state| {
            let source = state.get_size_source(inode_id, None);
            Ok((source, state.has_uncached_writer(inode_id), state.get_committed_attributes(inode_id)?))
        })?;
        self.service.metrics.size_queries.inc();
        match (source, attributes.contents) {
            (SizeSource::Holder(session_id), _) => self.query_holder(inode_id, session_id).await,
            (SizeSource::Claims, Some(contents)) => {
                let mut end_offset = match omits_times {
                    true => self.query_claimed_size(inode_id, contents).await?,
                    false => self.query_all_claims(inode_id, contents).await?,
                };
                if has_uncached_writer {
                    end_offset.writes = end_offset.writes.merge(self.query_end_offset(contents, false).await?.writes);
                }
                Ok(Some(SizeReport::Shared(end_offset)))
            }
            (SizeSource::Storage, Some(contents)) => {
                Ok(Some(SizeReport::Shared(self.query_end_offset(contents, false).await?)))
            }
            (SizeSource::Repair, _) => self.wait_for_source_change(inode_id, source).await.map(|()| None),
            _ => Ok(None),
        }
    }

    async fn query_holder(&self, inode_id: InodeId, session_id: SessionId) -> RequestResult<Option<SizeReport>> {
        let source_change = self.wait_for_source_change(inode_id, SizeSource::Holder(session_id));
        let report =
            self.request_report(session_id, |query_id| Notification::QuerySize { inode_id, query_id }, source_change);
        Ok(report.await?.map(SizeReport::Holder))
    }

    pub(super) async fn query_all_claims(&self, inode_id: InodeId, contents: Contents) -> RequestResult<EndOffset> {
        self.query_claim_holders(inode_id, contents, self.list_claim_holders(inode_id)).await
    }

    /// Summarizes the uncommitted writes of `session_ids`. A session commits its writes before its `Range` lease ends.
    pub(super) async fn query_claim_holders(
        &self,
        inode_id: InodeId,
        contents: Contents,
        session_ids: BTreeSet<SessionId>,
    ) -> RequestResult<EndOffset> {
        let build_query = |query_id| Notification::QuerySize { inode_id, query_id };
        let holder_ids = session_ids.into_iter();
        let reports = try_join_all(holder_ids.map(|id| self.query_range_holder(inode_id, id, build_query))).await?;
        let commits = reports.into_iter().flatten().filter(|commit| commit.contents == contents);
        let summaries = commits.map(summarize_commit);
        Ok(EndOffset { contents, writes: summaries.fold(WriteSummary::default(), WriteSummary::merge) })
    }

    /// Returns a session's answer to a notification, or `None` once the session has no `Range` handle of the file.
    pub(super) async fn query_range_holder(
        &self,
        inode_id: InodeId,
        session_id: SessionId,
        build_notification: impl FnOnce(u64) -> Notification,
    ) -> RequestResult<Option<SizeCommit>> {
        let (topics, _wait) = ([Topic::Session(session_id)], self.notifier.topics.mark_awaited(inode_id));
        let lease_end =
            self.wait_for_state(&topics, |state| Ok((!state.is_range_holder(inode_id, session_id)).then_some(())));
        Ok(self.request_report(session_id, build_notification, lease_end).await?.flatten())
    }

    /// Notifies a session and returns its report, or `None` if `cancellation` completes first.
    pub(super) async fn request_report(
        &self,
        session_id: SessionId,
        build_notification: impl FnOnce(u64) -> Notification,
        cancellation: impl Future<Output = RequestResult<()>>,
    ) -> RequestResult<Option<Option<SizeCommit>>> {
        let send_query =
            |query_id| self.notifier.handle_events([Event::Notify(session_id, build_notification(query_id))]);
        tokio::select! {
            biased;
            result = cancellation => result.map(|()| None),
            report = self.size_queries.awaited_reports.await_report(session_id, send_query) => Ok(Some(report)),
        }
    }

    async fn wait_for_source_change(&self, inode_id: InodeId, source: SizeSource) -> RequestResult<()> {
        let topics = [Topic::File(inode_id)];
        self.wait_for_state(&topics, |state| Ok((state.get_size_source(inode_id, None) != source).then_some(()))).await
    }
}
