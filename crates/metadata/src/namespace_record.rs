//! Follows what the map service records about the cluster's namespace, and uses it as the log's witness.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_map::quorums::has_restore_between;
use epochfs_protocol::map::HEARTBEAT_INTERVAL;
use epochfs_protocol::metadata::ATTEMPT_TIMEOUT;
use epochfs_protocol::namespace::{
    ABANDONED_NAMESPACE_ID, GetMemberIncarnations, GetNamespaceRecord, NamespaceRecord, RecordMemberIncarnation,
    RecordNamespacePosition,
};
use epochfs_protocol::{LeaderResponse, Method};
use epochfs_raft::Witness;
use epochfs_transport::{ServiceClient, TransportError};
use epochfs_types::{FeatureVersion, LogPosition};
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::replica::Replica;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Time after which a refresh counts as failed, although it continues.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for which a confirmation of the namespace is valid. A restore waits longer than this after its fence.
const MAX_REFRESH_AGE: Duration = Duration::from_secs(20);

/// Returns whether a restore of the map lies between `earlier` and `later`.
fn is_superseded(earlier: &NamespaceRecord, later: &NamespaceRecord) -> bool {
    has_restore_between(earlier.revision.0, later.revision.0)
}

pub struct RecordFollower {
    map_service: ServiceClient,
    replica: Arc<Replica>,
    /// The answer with the highest revision. An emptied map service therefore does not erase it.
    pub record: watch::Sender<Option<NamespaceRecord>>,
    /// The start of the last query whose answers would have shown a restore of the namespace.
    confirmation_time: watch::Sender<Option<Instant>>,
    has_exclusion: AtomicBool,
}

impl RecordFollower {
    pub fn new(map_service: ServiceClient, replica: Arc<Replica>) -> Self {
        Self {
            map_service,
            replica,
            record: watch::Sender::new(None),
            confirmation_time: watch::Sender::new(None),
            has_exclusion: AtomicBool::new(false),
        }
    }

    /// Returns whether the namespace was replaced at the last refresh. It takes no lock of the state.
    pub fn has_exclusion(&self) -> bool {
        self.has_exclusion.load(Ordering::SeqCst)
    }

    fn is_namespace_replaced(&self) -> bool {
        let record = *self.record.borrow();
        record.is_some_and(|record| record.excludes(&self.replica.read_state().get_identity()))
    }

    /// Returns whether a restore of the namespace may have finished without this member's knowledge.
    pub fn is_refresh_overdue(&self) -> bool {
        self.is_confirmation_older(MAX_REFRESH_AGE)
    }

    /// Returns whether the storage servers must confirm the namespace, because the map service does not.
    pub fn needs_server_confirmation(&self) -> bool {
        self.is_confirmation_older(REFRESH_TIMEOUT)
    }

    /// Records that a query from `start_time` has shown whether the namespace is replaced.
    pub fn record_confirmation(&self, start_time: Instant) {
        self.confirmation_time.send_modify(|time| *time = Some(start_time).max(*time));
    }

    /// Returns the time since the start of the last confirmation.
    pub fn get_confirmation_age(&self) -> Option<Duration> {
        self.confirmation_time.borrow().map(|time| time.elapsed())
    }

    fn is_confirmation_older(&self, max_age: Duration) -> bool {
        self.confirmation_time.borrow().is_none_or(|time| time.elapsed() > max_age)
    }

    /// Returns when [`Self::is_refresh_overdue`] is false, and the namespace is not known to be replaced.
    pub async fn wait_until_current(&self) {
        while self.is_refresh_overdue() || self.is_namespace_replaced() {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Sends `request` until the map service answers, and keeps the answer.
    pub async fn call_map_service(
        &self,
        request: &impl Method<Response = LeaderResponse<NamespaceRecord>>,
    ) -> Result<NamespaceRecord, TransportError> {
        let answer = self.map_service.call_leader(request, ATTEMPT_TIMEOUT).await?;
        self.record.send_modify(|record| {
            *record = Some(record.filter(|record| record.revision > answer.revision).unwrap_or(answer));
        });
        Ok(answer)
    }

    async fn fetch_record(&self) -> NamespaceRecord {
        loop {
            match self.call_map_service(&GetNamespaceRecord).await {
                Ok(record) => return record,
                Err(_) => tokio::time::sleep(REFRESH_INTERVAL).await,
            }
        }
    }

    async fn fetch_confirmed_position(&self) -> Option<LogPosition> {
        loop {
            // The map's members may have started from old disks together with these.
            match self.fetch_record().await {
                record if record.is_unconfirmed => tokio::time::sleep(HEARTBEAT_INTERVAL).await,
                record => return record.log_position,
            }
        }
    }

    /// Sends `request` until the map service answers. Returns the default if that has yet to reach feature version 5.
    async fn call_since_v5<T: Default>(&self, request: &impl Method<Response = LeaderResponse<T>>) -> T {
        while self.fetch_record().await.feature_version >= FeatureVersion::V5 {
            match self.map_service.call_leader(request, ATTEMPT_TIMEOUT).await {
                Ok(answer) => return answer,
                Err(_) => tokio::time::sleep(REFRESH_INTERVAL).await,
            }
        }
        T::default()
    }

    /// Runs on followers too, so that a new leader has the record while the map service is down.
    pub async fn refresh_record(&self) -> Infallible {
        loop {
            let start_time = Instant::now();
            let record = self.fetch_record().await;
            self.has_exclusion.store(self.is_namespace_replaced(), Ordering::SeqCst);
            // An emptied map service knows of no restore. An unused namespace asks again before its first session.
            if record.has_servers || self.replica.read_state().get_identity().is_unused {
                self.record_confirmation(start_time);
            }
            if start_time.elapsed() < REFRESH_TIMEOUT {
                tokio::time::sleep(REFRESH_INTERVAL).await;
            }
        }
    }
}

impl fmt::Debug for RecordFollower {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.record.borrow().fmt(formatter)
    }
}

impl Witness for RecordFollower {
    fn read_position(&self) -> BoxFuture<'_, Option<LogPosition>> {
        Box::pin(self.fetch_confirmed_position())
    }

    fn record_position(&self, position: LogPosition, is_published: bool) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let identity = self.replica.read_state().get_identity();
            let request = RecordNamespacePosition { identity, position, is_published };
            // A permanent refusal stops the member through its other calls.
            while let Ok(answer) = self.call_map_service(&request).await
                && self.record.borrow().is_some_and(|record| is_superseded(&answer, &record))
            {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        })
    }

    fn read_incarnations(&self) -> BoxFuture<'_, BTreeMap<u64, u64>> {
        Box::pin(self.call_since_v5(&GetMemberIncarnations))
    }

    fn record_incarnation(&self, member_id: u64, number: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.call_since_v5(&RecordMemberIncarnation { member_id, number }).await })
    }

    fn is_recording(&self) -> bool {
        self.record.borrow().and_then(|record| record.namespace_id).is_some_and(|id| id != ABANDONED_NAMESPACE_ID)
    }

    fn wait_for_restore(&self) -> BoxFuture<'_, ()> {
        let mut records = self.record.subscribe();
        let mut previous_record = *records.borrow();
        Box::pin(async move {
            let is_restored = |record: &Option<NamespaceRecord>| {
                let records = std::mem::replace(&mut previous_record, *record).zip(*record);
                records.is_some_and(|(earlier, later)| is_superseded(&earlier, &later))
            };
            drop(records.wait_for(is_restored).await);
        })
    }
}
