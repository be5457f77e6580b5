//! Keeps a service that `restore map` has superseded from confirming changes.
//!
//! Its members can still have a majority after a pause or a partition. Only the storage servers know of the restore.

use std::convert::Infallible;
use std::time::Duration;

use epochfs_map::quorums::{has_restore_between, is_restore_quorum};
use epochfs_protocol::LeaderResponse;
use epochfs_types::{Epoch, REPLICA_COUNT, Revision};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::service::Service;

const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(750);
const REVISION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Limits each wait of a request for the storage servers, so that it is answered within its attempt's timeout.
const SERVER_TIMEOUT: Duration = Duration::from_secs(1);
/// Number of servers that a request asks for their epochs.
const MAX_QUERIED_SERVER_COUNT: usize = 16;

/// A storage server's last heartbeat with a revision that this service has published.
#[derive(Clone, Copy)]
pub struct ReportedRevision {
    /// The revision that the server has saved.
    pub revision: Revision,
    pub time: Instant,
}

impl Service {
    /// Stops this member if `server_epoch` shows a restore that its service has not made.
    ///
    /// The restored service may still run, and the two would take the servers from each other.
    pub async fn check_replacement(&self, server_epoch: Epoch) -> LeaderResponse<()> {
        let is_restored = || has_restore_between(self.get_view().state.map.epoch.0, server_epoch.0);
        if is_restored() && self.node.confirm_leadership().await.map(|_| is_restored())? {
            self.replacement_found.notify_one();
            return Err(self.node.get_not_leader());
        }
        Ok(())
    }

    fn has_server_quorum(&self, predicate: impl Fn(&ReportedRevision) -> bool) -> LeaderResponse<bool> {
        let server_ids = self.access_observations(|observations| {
            let reports = observations.reported_revisions.iter();
            reports.filter(|(_, report)| predicate(report)).map(|(server_id, _)| *server_id).collect()
        })?;
        let map = &self.get_view().state.map;
        Ok(!map.is_in_use() || is_restore_quorum(map, &server_ids))
    }

    /// Returns whether the servers that are up suffice for [`Self::wait_for_distribution`].
    pub fn is_distribution_possible(&self) -> bool {
        let map = &self.get_view().state.map;
        let up_servers = map.servers.iter().filter(|(_, server)| server.down_since.is_none());
        !map.is_in_use() || is_restore_quorum(map, &up_servers.map(|(server_id, _)| *server_id).collect())
    }

    /// Returns when so many servers have `revision` that no restore lacks it. Fails after [`SERVER_TIMEOUT`].
    pub async fn wait_for_distribution(&self, revision: Revision) -> LeaderResponse<()> {
        let deadline = Instant::now() + SERVER_TIMEOUT;
        while !self.has_server_quorum(|report| report.revision >= revision)? {
            if Instant::now() >= deadline {
                return Err(self.node.get_not_leader());
            }
            sleep(REVISION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Checks the epochs of up to `max_server_count` servers, until a quorum or all of them have answered.
    async fn check_server_epochs(&self, max_server_count: usize) -> LeaderResponse<()> {
        let map = &self.get_view().state.map;
        let mut servers = Vec::from_iter(&map.servers);
        servers.sort_by_key(|(_, server)| (!server.is_in_service(), server.down_since.is_some()));
        let mut queries = FuturesUnordered::new();
        for (&server_id, server) in servers.into_iter().take(max_server_count) {
            queries.push(async move { (server_id, self.query_empty_delta(server_id, &server.address).await) });
        }
        let mut answer_count = 0;
        while let Some((server_id, delta)) = queries.next().await {
            let Some(delta) = delta else { continue };
            self.check_replacement(delta.epoch).await?;
            answer_count += usize::from(map.servers[&server_id].is_in_service());
            // After a restart, any number of servers can have old disks.
            if answer_count >= REPLICA_COUNT && *self.is_map_confirmed.borrow() {
                break;
            }
        }
        Ok(())
    }

    /// Checks the epochs of the servers, which send nothing to this service if they follow another one.
    pub async fn poll_server_epochs(&self) -> LeaderResponse<Infallible> {
        loop {
            let start_time = Instant::now();
            sleep(EPOCH_POLL_INTERVAL).await;
            if !*self.is_map_confirmed.borrow() || !self.has_server_quorum(|report| report.time >= start_time)? {
                self.check_server_epochs(usize::MAX).await?;
            }
        }
    }

    /// Fails if a server shows a restore. Silent servers do not fail it, because an operator must be able to remove them.
    pub async fn check_not_superseded(&self) -> LeaderResponse<()> {
        if !self.get_view().state.map.is_in_use() {
            return Ok(());
        }
        self.access_observations(|_| ())?;
        let start_time = Instant::now();
        let wait_for_heartbeats = async {
            while !self.has_server_quorum(|report| report.time > start_time + REVISION_POLL_INTERVAL)? {
                sleep(REVISION_POLL_INTERVAL).await;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = timeout(SERVER_TIMEOUT, self.check_server_epochs(MAX_QUERIED_SERVER_COUNT)) => {
                result.unwrap_or(Ok(()))
            }
            result = wait_for_heartbeats => result,
        }
    }
}
