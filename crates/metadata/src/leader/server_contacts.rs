//! Keeps the leader's routing map current, and finds the storage servers that do not reach the leader.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use epochfs_protocol::metadata::RoutingSources;
use epochfs_protocol::reclamation::AnnounceServer;
use epochfs_types::ServerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, RequestResult};
use crate::witness_probe::probe_followers;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Number of checks without contact after which a node is silent. A pause of the leader counts as one check.
const MAX_SILENT_CHECK_COUNT: u32 = 20;
/// Time in which a leader reaches a map service that has returned, once a follower has.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STORAGE_SOURCE_COUNT: usize = 16;

/// The leader's contacts with storage servers and the map service.
#[derive(Default)]
pub struct ServerContacts(Mutex<Contacts>);

#[derive(Default)]
struct Contacts {
    /// The address and time of each server's last announcement.
    announcements: BTreeMap<ServerId, (String, Instant)>,
    /// For each server that is up, the number of checks since its last announcement.
    silent_check_counts: BTreeMap<ServerId, u32>,
    map_service_silent_check_count: u32,
}

impl ServerContacts {
    pub fn list_silent_servers(&self) -> Vec<ServerId> {
        let counts = &self.0.lock().silent_check_counts;
        counts.iter().filter(|(_, count)| **count > MAX_SILENT_CHECK_COUNT).map(|(server_id, _)| *server_id).collect()
    }

    pub fn is_map_service_silent(&self) -> bool {
        self.0.lock().map_service_silent_check_count > MAX_SILENT_CHECK_COUNT
    }

    fn record_check(&self, up_ids: impl Iterator<Item = ServerId>, has_map_service_answered: bool) {
        let mut contacts = self.0.lock();
        let count_check = |id| (id, contacts.silent_check_counts.get(&id).map_or(0, |count| count.saturating_add(1)));
        contacts.silent_check_counts = up_ids.map(count_check).collect();
        contacts.announcements.retain(|_, (_, time)| time.elapsed() < CHECK_INTERVAL * MAX_SILENT_CHECK_COUNT);
        let count = &mut contacts.map_service_silent_check_count;
        *count = if has_map_service_answered { 0 } else { count.saturating_add(1) };
    }
}

impl Leader {
    pub fn record_announcement(&self, AnnounceServer { server_id, address }: AnnounceServer) {
        let mut contacts = self.server_contacts.0.lock();
        contacts.announcements.insert(server_id, (address, Instant::now()));
        contacts.silent_check_counts.remove(&server_id);
    }

    pub fn get_routing_sources(&self) -> RoutingSources {
        let mut announcements = Vec::from_iter(self.server_contacts.0.lock().announcements.values().cloned());
        announcements.sort_by_key(|(_, time)| std::cmp::Reverse(*time));
        announcements.truncate(MAX_STORAGE_SOURCE_COUNT);
        let mut storage_addresses = Vec::from_iter(announcements.into_iter().map(|(address, _)| address));
        let mut map_addresses = self.service.map_service.get_addresses();
        // A client rotates through the sources by index.
        storage_addresses.sort();
        map_addresses.sort();
        RoutingSources { map_addresses, storage_addresses }
    }

    /// Gives up the leadership while this member needs the map service, and another one may be able to serve.
    pub(super) async fn monitor_witness(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.monitor_witness_links() => never,
            never = self.monitor_overdue_refresh() => never,
            never = self.confirm_through_servers() => never,
        }
    }

    /// Gives up the leadership while commits wait for a map service that answers only other members.
    ///
    /// The term's first commit waits too, so during an outage of the map service a successor would serve nothing.
    async fn monitor_witness_links(&self) -> Infallible {
        let mut capacity = self.service.capacity.subscribe();
        loop {
            let wait_for_link_failure = async {
                tokio::time::sleep(CHECK_INTERVAL * MAX_SILENT_CHECK_COUNT - RECONNECTION_TIMEOUT).await;
                while !(self.service.raft.needs_witness() && probe_followers(&self.service).await) {
                    tokio::time::sleep(CHECK_INTERVAL).await;
                }
                tokio::time::sleep(RECONNECTION_TIMEOUT).await;
            };
            let has_link_failed = tokio::select! {
                biased;
                _ = capacity.changed() => false,
                () = wait_for_link_failure => true,
            };
            if has_link_failed && self.service.raft.needs_witness() {
                self.transfer_leadership().await;
            }
        }
    }

    pub(super) async fn follow_servers(&self) -> RequestResult<()> {
        let (storage, mut capacity) = (&self.service.storage, self.service.capacity.subscribe());
        let mut unloaded_check_count = 0;
        loop {
            let sources = self.get_routing_sources();
            let has_storage_source = !sources.storage_addresses.is_empty();
            storage.set_routing_sources(sources);
            let map = storage.refresh_routing(CHECK_INTERVAL).await;
            let up_servers = map.servers.iter().filter(|(_, server)| server.is_up);
            self.server_contacts
                .record_check(up_servers.map(|(id, _)| *id), capacity.borrow_and_update().has_changed());
            unloaded_check_count =
                if has_storage_source && map.servers.is_empty() { unloaded_check_count + 1 } else { 0 };
            // A map service that answers also supplies the map, which is empty until the first `server add`.
            if unloaded_check_count > MAX_SILENT_CHECK_COUNT
                && self.server_contacts.is_map_service_silent()
                && self.is_transfer_due()
            {
                self.transfer_leadership().await;
            }
        }
    }
}
