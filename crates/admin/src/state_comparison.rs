//! Compares the states that the members of a service have after the same log entry.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use epochfs_protocol::Method;
use epochfs_protocol::raft::{CaptureState, GetStateDigest};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::{AdminClient, MemberView, Service};

const FIRST_CAPTURE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_CAPTURE_TIMEOUT: Duration = Duration::from_secs(30);
/// Limit of the attempts to find a log entry at which all members open a view.
const ALIGNMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// Time that a member needs to store its changes before it opens a view.
const STORE_TIMEOUT: Duration = Duration::from_secs(60);
/// A digest reads the whole state.
const DIGEST_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const REACHABILITY_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(230);

/// Chooses a number of log entries that no member has exceeded when the request arrives, and that all of them reach.
struct CapturePlan {
    request: CaptureState,
    /// The entries that the log is expected to gain during a round trip.
    margin: u64,
}

impl CapturePlan {
    fn new() -> Self {
        Self { request: CaptureState { entry_count: 0, timeout: FIRST_CAPTURE_TIMEOUT }, margin: 0 }
    }

    /// Prepares the next attempt after one whose most current view had `max_entry_count` entries.
    fn adjust_request(&mut self, max_entry_count: u64) {
        let CaptureState { entry_count, timeout } = self.request;
        if max_entry_count > entry_count {
            self.margin = (2 * self.margin).max(max_entry_count - entry_count) * u64::from(entry_count > 0);
        } else {
            // The log has stopped to grow, or a member lags.
            self.request.timeout = (2 * timeout).min(MAX_CAPTURE_TIMEOUT);
            self.margin *= u64::from(max_entry_count == entry_count);
        }
        self.request.entry_count = max_entry_count + self.margin;
    }
}

impl AdminClient {
    /// Returns an error if the reachable members of `service` have different states after the same log entries.
    pub async fn compare_member_states(&self, service: Service) -> Result<()> {
        let names = self.list_diverged_members(service).await?;
        ensure!(names.is_empty(), "the members {names:?} of the {service} service have diverged from its leader");
        Ok(())
    }

    /// Returns the names of the reachable members whose state differs from the leader's.
    pub(crate) async fn list_diverged_members(&self, service: Service) -> Result<Vec<String>> {
        loop {
            let (members, entry_count) = self.capture_states(service).await?;
            let request = GetStateDigest { entry_count };
            let digests = try_join_all(members.iter().map(|member| async move {
                let reply = self.call_member(member, &request, DIGEST_TIMEOUT).await;
                anyhow::Ok(reply.transpose()?.flatten())
            }))
            .await?;
            if let Some(digests) = digests.into_iter().collect::<Option<Vec<_>>>()
                && let Some(leader_index) = members.iter().position(|member| member.role == "leader")
            {
                let diverged =
                    members.into_iter().zip(&digests).filter(|(_, digest)| **digest != digests[leader_index]);
                return Ok(diverged.map(|(member, _)| member.name).collect());
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the reachable members, and the number of log entries that the view of each of them has.
    async fn capture_states(&self, service: Service) -> Result<(Vec<MemberView>, u64)> {
        let (mut plan, deadline) = (CapturePlan::new(), Instant::now() + ALIGNMENT_TIMEOUT);
        loop {
            let mut members = self.list_members(service).await?;
            members.retain(|member| member.is_reachable);
            let (request, timeout) = (plan.request, plan.request.timeout + STORE_TIMEOUT);
            let replies = join_all(members.iter().map(|member| self.call_member(member, &request, timeout))).await;
            let entry_counts = replies.into_iter().map(Option::transpose).collect::<Result<Vec<_>>>()?;
            let max_entry_count = entry_counts.iter().flatten().copied().max().unwrap_or(0);
            let lagging = members.iter().zip(&entry_counts).filter(|(_, count)| **count != Some(max_entry_count));
            let lagging_names = Vec::from_iter(lagging.map(|(member, _)| member.name.clone()));
            if lagging_names.is_empty() {
                return Ok((members, max_entry_count));
            }
            ensure!(
                Instant::now() < deadline,
                "cannot compare the states of the {service} service: {lagging_names:?} do not answer, or lag behind the \
                 other members; see `epochfs member list`"
            );
            if entry_counts.contains(&None) {
                sleep(RETRY_INTERVAL).await;
            }
            plan.adjust_request(max_entry_count);
        }
    }

    /// Returns `None` if the call fails, or if the leader no longer reaches `member`.
    async fn call_member<T, M: Method<Response = Result<T, String>>>(
        &self,
        member: &MemberView,
        request: &M,
        timeout: Duration,
    ) -> Option<Result<T>> {
        let wait_until_unreachable = async {
            loop {
                sleep(REACHABILITY_INTERVAL).await;
                let is_reachable = |other: &MemberView| other.name == member.name && other.is_reachable;
                if self.list_members(member.service).await.is_ok_and(|members| !members.iter().any(is_reachable)) {
                    break;
                }
            }
        };
        let channel = self.endpoint.get_channel(&member.address, 0);
        let reply = tokio::select! {
            biased;
            reply = channel.call(request, timeout) => reply.ok()?,
            () = wait_until_unreachable => return None,
        };
        Some(reply.map_err(|error| anyhow!("{} cannot read its state: {error}", member.name)))
    }
}
