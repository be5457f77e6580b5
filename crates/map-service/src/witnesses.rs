//! Keeps members that may be on old or empty disks from acting before the storage servers have confirmed their state.
//!
//! Members that have all restarted cannot tell whether their map is the latest. If it is not, any change would start
//! a second history, in which groups continue from outdated servers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::quorums::list_missing_witnesses;
use epochfs_protocol::LeaderResponse;
use epochfs_protocol::admin::{AdminRefusal, ContinueWithoutServers, Diagnosis, DiagnosisKind};
use epochfs_protocol::map::{GetRevision, HEARTBEAT_INTERVAL};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::service::Service;
use crate::state::describe_log_skip;
use crate::text::join_names;

/// Time in which a server that runs finds a leader.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

epochfs_protocol::define_methods! {
    345, Server: GetConfirmedLeader => Option<String>;
}

/// Asks a follower for its leader's address, which it returns only if its own map is confirmed.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct GetConfirmedLeader;

impl Service {
    /// Sets `is_map_confirmed` once a leader answers, which it does only with a confirmed map.
    pub async fn adopt_confirmation(&self) -> Infallible {
        while !*self.is_map_confirmed.borrow() {
            if let Some(address) = self.node.get_not_leader().leader_address
                && let Ok(Ok(_)) = self.endpoint.get_channel(&address, 0).call(&GetRevision, 2 * CONTACT_TIMEOUT).await
            {
                self.is_map_confirmed.send_replace(true);
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
        self.node.confirm_directory().await;
        std::future::pending().await
    }

    pub async fn get_confirmed_leader(self: Arc<Self>, _: GetConfirmedLeader) -> Option<String> {
        self.node.get_not_leader().leader_address.filter(|_| *self.is_map_confirmed.borrow())
    }

    /// As the leader, sets `is_map_confirmed` once a follower has it.
    pub async fn poll_followers(&self) -> Infallible {
        loop {
            let queries = self.node.get_not_leader().member_addresses.into_iter().map(async |address| {
                let answer = self.endpoint.get_channel(&address, 0).call(&GetConfirmedLeader, CONTACT_TIMEOUT).await;
                if answer.ok().flatten().as_ref() == Some(&self.address) {
                    self.is_map_confirmed.send_replace(true);
                }
            });
            join_all(queries).await;
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// As the leader, returns when the servers have confirmed the map, or one has a newer map.
    pub async fn wait_for_witnesses(&self) -> LeaderResponse<()> {
        while !self.is_state_lost() {
            // The last witness may be the one with the newer map.
            if self.list_awaited_witnesses()?.is_empty() && !self.is_state_lost() {
                self.is_map_confirmed.send_replace(true);
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Fails if the map is not confirmed within [`CONTACT_TIMEOUT`].
    pub async fn wait_for_confirmation(&self) -> LeaderResponse<()> {
        let mut receiver = self.is_map_confirmed.subscribe();
        // Only a leader has applied its log. Before that, a map that is in use can look empty.
        let is_leader = self.node.watch_leadership().borrow().is_some();
        if *receiver.borrow() || (is_leader && !self.get_view().state.map.is_in_use()) {
            return Ok(());
        }
        let is_confirmed = is_leader && timeout(CONTACT_TIMEOUT, receiver.wait_for(|value| *value)).await.is_ok();
        is_confirmed.then_some(()).ok_or_else(|| self.node.get_not_leader())
    }

    fn list_awaited_witnesses(&self) -> LeaderResponse<Vec<String>> {
        let map = &self.get_view().state.map;
        if *self.is_map_confirmed.borrow() || !map.is_in_use() {
            return Ok(Vec::new());
        }
        self.access_observations(|observations| {
            let running_ids = &observations.offers.confirming_ids;
            list_missing_witnesses(map, true, |server_id, server| {
                running_ids.contains(&server_id) || observations.registering_names.contains(&server.name)
            })
        })
    }

    pub fn diagnose_awaited_witnesses(&self) -> LeaderResponse<Option<Diagnosis>> {
        let mut server_names = self.list_awaited_witnesses()?;
        server_names.sort();
        let (names, advice) = (join_names(&server_names), describe_log_skip("continue-without", &server_names));
        Ok((!server_names.is_empty()).then(|| Diagnosis {
            kind: DiagnosisKind::DataUnreadable,
            message: format!(
                "The map service has restarted, and changes nothing while it waits for {names}, which may have a \
                 newer map."
            ),
            remedy: format!("Start all but two storage servers, and at least three. {advice}"),
            server_names,
        }))
    }

    /// Refuses an operator's request if the service waits for a server that is not in `skipped_names`.
    pub async fn check_awaited_witnesses(&self, skipped_names: &[String]) -> LeaderResponse<Result<(), AdminRefusal>> {
        _ = self.wait_for_confirmation().await;
        if self.is_state_lost() {
            return Ok(Err(AdminRefusal(crate::backup::LOST_STATE_REFUSAL.to_owned())));
        }
        Ok(match self.diagnose_awaited_witnesses()? {
            Some(diagnosis) if diagnosis.server_names.iter().any(|name| !skipped_names.contains(name)) => {
                Err(AdminRefusal(format!("{} {}", diagnosis.message, diagnosis.remedy)))
            }
            _ => Ok(()),
        })
    }

    /// Ends the wait for the servers `names`, and gives the detector time to mark them down. Returns whether the
    /// service has waited.
    pub async fn skip_witnesses(&self, request: &ContinueWithoutServers) -> LeaderResponse<Result<bool, AdminRefusal>> {
        if let Err(refusal) = self.check_awaited_witnesses(&request.names).await? {
            return Ok(Err(refusal));
        }
        let awaited_names = self.list_awaited_witnesses()?;
        if !awaited_names.is_empty() {
            if !request.accepts_stale_data && self.node.has_directory_copy().await {
                return Ok(Err(AdminRefusal(format!(
                    "the map service has started from copies of its directories, and {} may have data under a newer \
                     map. Start all but two storage servers, and at least three. If their disks are gone, pass \
                     --accept-stale-data: what was saved after the copies then reads as older data or zeros.",
                    join_names(&awaited_names)
                ))));
            }
            if !request.has_consent()
                && let Some(diagnosis) = self.diagnose_awaited_witnesses()?
            {
                return Ok(Err(AdminRefusal(format!("{} {}", diagnosis.message, diagnosis.remedy))));
            }
            tracing::warn!(servers = ?awaited_names, "continuing without servers, as an operator has requested");
            self.is_map_confirmed.send_replace(true);
            self.wait_for_view(2 * CONTACT_TIMEOUT, |view| {
                let mut servers = view.state.map.servers.values();
                servers.all(|server| server.down_since.is_some() || !awaited_names.contains(&server.name))
            })
            .await;
        }
        Ok(Ok(!awaited_names.is_empty()))
    }
}
