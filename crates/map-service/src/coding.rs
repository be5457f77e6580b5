//! Answers the requests about coded writes, and commits what follows from the groups' reports.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::LeaderResponse;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::coding::{ListDamagedCodedGroups, ReportCodedGroups, SetCoding};
use epochfs_protocol::map::HEARTBEAT_INTERVAL;
use epochfs_types::GroupIndex;
use tokio::time::{Instant, sleep, timeout};

use crate::coded_reports::CodedSummary;
use crate::replica::View;
use crate::service::Service;
use crate::state::{Operation, Outcome};

/// Longest time for which a request waits for the reports that follow a failure, a restart or an election.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Shortest time between two evaluations of all reports.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(20);

impl Service {
    pub async fn set_coding(self: Arc<Self>, request: SetCoding) -> LeaderResponse<Result<(), AdminRefusal>> {
        match self.commit_operation(Operation::SetCoding(request)).await? {
            Outcome::CodingSet(result) => Ok(result),
            outcome => unreachable!("a coding setting has the outcome {outcome:?}"),
        }
    }

    pub async fn record_coded_reports(self: Arc<Self>, request: ReportCodedGroups) -> LeaderResponse<()> {
        let view = self.get_view();
        self.access_observations(|observations| observations.coded_reports.record_reports(&view.state, request))?;
        if view.state.has_leaving_holder() {
            self.coded_reports_received.notify_one();
        }
        Ok(())
    }

    pub async fn list_damaged_coded_groups(
        self: Arc<Self>,
        _: ListDamagedCodedGroups,
    ) -> LeaderResponse<Vec<GroupIndex>> {
        self.node.confirm_leadership().await?;
        let may_have_discarded = self.get_view().state.map.coding.discard_before_epoch.0 > 0;
        let should_wait = may_have_discarded || self.get_view().state.may_lack_fragments();
        let (view, summary) = self.wait_for_coded_reports(should_wait).await?;
        let mut groups = view.state.list_undecodable_groups(&summary, |_| true);
        groups.extend(summary.discarded_groups);
        groups.extend(summary.unreported_groups.into_iter().filter(|_| may_have_discarded));
        Ok(Vec::from_iter(groups))
    }

    /// Returns the current view and its summary. With `should_wait`, it first waits a little for missing reports.
    pub async fn wait_for_coded_reports(&self, should_wait: bool) -> LeaderResponse<(Arc<View>, CodedSummary)> {
        let deadline = Instant::now() + REPORT_TIMEOUT;
        loop {
            let view = self.get_view();
            let summary =
                self.access_observations(|observations| observations.coded_reports.create_summary(&view.state))?;
            if !should_wait || summary.unreported_groups.is_empty() || Instant::now() >= deadline {
                return Ok((view, summary));
            }
            sleep(EVALUATION_INTERVAL).await;
        }
    }

    /// Requests the missing reports, and records the leaving servers that no descriptor names, and the confirmed holders.
    pub async fn monitor_holders(&self) -> LeaderResponse<Infallible> {
        loop {
            let view = self.get_view();
            let unused_holders = self.access_observations(|observations| {
                observations.awaited_primaries = observations.coded_reports.list_awaited_primaries(&view.state);
                observations.coded_reports.list_unused_holders(&view.state)
            })?;
            if !unused_holders.is_empty() {
                self.commit_operation(Operation::RecordUnusedHolders(unused_holders)).await?;
            }
            if view.state.server_records.values().any(|record| record.is_unconfirmed_holder) {
                let (_, summary) = self.wait_for_coded_reports(false).await?;
                if summary.is_fully_redundant() {
                    self.commit_operation(Operation::ConfirmHolders(summary.holder_epoch)).await?;
                }
            }
            if timeout(HEARTBEAT_INTERVAL, self.coded_reports_received.notified()).await.is_ok() {
                sleep(EVALUATION_INTERVAL).await;
            }
        }
    }
}
