//! A holder's side of inventories: it lists its fragments to their groups' primaries, and deletes those that they release.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::coding::{InventoryEntry, RequestInventory, SpaceNeed, SubmitInventory};
use epochfs_protocol::peer::PeerRefusal;
use epochfs_runtime::{Batcher, Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_store::FragmentInfo;
use epochfs_types::{FragmentKey, GroupIndex, MAX_EXTENT_BYTES, ServerId};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::CodingIntervals;
use super::release::handle_submit_inventory;
use crate::maintenance::deletion::Deleter;
use crate::node::{CALL_TIMEOUT, Node};
use crate::space::admission::Space;

/// Time between two checks of the store's space, and before an unanswered inventory is repeated.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Number of entries from which a request takes no further group.
const MAX_BATCH_ENTRIES: usize = 16_384;

/// Decides when each group's inventory is due, and sends it.
pub struct InventorySender {
    node: Arc<Node>,
    space: Arc<Space>,
    deleter: Arc<Deleter>,
    intervals: CodingIntervals,
    due_times: Mutex<BTreeMap<GroupIndex, Instant>>,
    requested: Notify,
}

impl InventorySender {
    pub fn new(node: &Arc<Node>, space: &Arc<Space>, deleter: &Arc<Deleter>, intervals: CodingIntervals) -> Arc<Self> {
        let (due_times, requested) = Default::default();
        Arc::new(Self {
            node: node.clone(),
            space: space.clone(),
            deleter: deleter.clone(),
            intervals,
            due_times,
            requested,
        })
    }

    pub async fn handle_request_inventory(self: Arc<Self>, request: RequestInventory) -> Result<(), PeerRefusal> {
        self.node.admit_peer_request(request.server_id, request.epoch, request.groups.clone()).await?;
        self.schedule_groups(request.groups, Duration::ZERO);
        self.requested.notify_one();
        Ok(())
    }

    /// Offers a stored fragment at once if its file's deletion has preceded it.
    pub fn check_new_fragment(&self, key: &FragmentKey) {
        if self.deleter.is_recently_deleted(key.data_id) {
            self.schedule_groups([key.group], Duration::ZERO);
        }
    }

    fn is_in_service(&self) -> bool {
        self.node.follower.get_view().servers.get(&self.node.identity.server_id).is_some_and(|row| row.is_in_service())
    }

    /// Makes the inventories of `groups` due after at most `delay`.
    fn schedule_groups(&self, groups: impl IntoIterator<Item = GroupIndex>, delay: Duration) {
        let (mut due_times, time) = (self.due_times.lock(), Instant::now() + delay);
        for group in groups {
            due_times.entry(group).and_modify(|due_time| *due_time = time.min(*due_time)).or_insert(time);
        }
    }

    /// Makes the inventory of each group due that has a fragment for which `is_selected` returns `true`.
    fn schedule_stored_groups(&self, is_selected: fn(&FragmentInfo) -> bool) {
        let store = &self.node.groups.store;
        if store.get_usage().fragment_bytes > 0 {
            let mut groups = store.list_groups();
            groups.retain(|group| store.list_fragments(*group).iter().any(is_selected));
            self.schedule_groups(groups, Duration::ZERO);
        }
    }

    pub async fn send_inventories(self: Arc<Self>) {
        let serve_writes = async {
            loop {
                self.space.serve_inventory_request(self.submit_stored_groups()).await;
            }
        };
        join(self.send_due_inventories(), serve_writes).await;
    }

    /// Returns once each primary has answered for the groups in which this holder has fragments, or has timed out.
    async fn submit_stored_groups(self: &Arc<Self>) {
        let (store, mut groups_by_primary) = (&self.node.groups.store, BTreeMap::<_, Vec<_>>::new());
        for group in store.list_groups().into_iter().filter(|group| !store.list_fragments(*group).is_empty()) {
            if let Some(primary_id) = self.node.follower.find_primary(group) {
                groups_by_primary.entry(primary_id).or_default().push(group);
            }
        }
        join_all(groups_by_primary.into_iter().map(|(id, groups)| self.clone().submit_groups(id, groups))).await;
    }

    async fn send_due_inventories(self: &Arc<Self>) {
        // Each primary has its own queue, so that a frozen one delays no other.
        let mut queues = BTreeMap::<ServerId, Batcher<GroupIndex, ()>>::new();
        let mut last_full_inventory = None::<(Instant, Option<SpaceNeed>)>;
        let mut was_full = false;
        loop {
            let (need, is_full) = (self.space.get_fragment_space_need(), self.space.needs_garbage_release());
            let has_become_full = !std::mem::replace(&mut was_full, is_full) && is_full;
            if has_become_full
                || last_full_inventory
                    .is_none_or(|(time, sent_need)| time.elapsed() >= self.get_interval(sent_need, need))
            {
                last_full_inventory = Some((Instant::now(), need));
                self.schedule_stored_groups(|_| true);
            }
            let now = Instant::now();
            let due_groups = Vec::from_iter(self.due_times.lock().extract_if(.., |_, time| *time <= now));
            for (group, _) in due_groups {
                let Some(primary_id) = self.node.follower.find_primary(group) else {
                    self.schedule_groups([group], POLL_INTERVAL);
                    continue;
                };
                let sender = self.clone();
                queues
                    .entry(primary_id)
                    .or_default()
                    .submit(group, move |groups| sender.clone().submit_groups(primary_id, groups));
            }
            tokio::select! {
                biased;
                () = self.node.groups.store.wait_for_corrupt_fragment() => self.schedule_stored_groups(|fragment| fragment.is_corrupt),
                () = self.requested.notified() => {}
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    }

    /// Returns the time between a full inventory that has stated `sent_need`, and the next one.
    fn get_interval(&self, sent_need: Option<SpaceNeed>, need: Option<SpaceNeed>) -> Duration {
        match sent_need {
            _ if need > sent_need => Duration::ZERO,
            Some(SpaceNeed::BlockedWrite) => POLL_INTERVAL,
            Some(SpaceNeed::RefusedPuts) => self.intervals.request_interval,
            // No primary asks for an inventory if its predecessor has converted the extent.
            None if !self.is_in_service() || !self.space.has_fragment_space(MAX_EXTENT_BYTES) => {
                self.intervals.request_interval
            }
            None => self.intervals.inventory_interval,
        }
    }

    async fn submit_groups(self: Arc<Self>, primary_id: ServerId, mut groups: Vec<GroupIndex>) -> Vec<()> {
        groups.sort_unstable();
        groups.dedup();
        while !groups.is_empty() {
            self.submit_batch(primary_id, &mut groups).await;
        }
        Vec::new()
    }

    /// Sends one inventory for some of `remaining_groups`, which it removes, and applies the answer.
    async fn submit_batch(&self, primary_id: ServerId, remaining_groups: &mut Vec<GroupIndex>) {
        let store = &self.node.groups.store;
        let mut mark = store.begin_inventory();
        let inventory = self.create_inventory(primary_id, remaining_groups);
        let reply = match self.node.peers.get_peer(primary_id) {
            Some(peer) => peer.call_watched(&inventory, CALL_TIMEOUT).await,
            None => Some(handle_submit_inventory(self.node.clone(), inventory.clone()).await),
        };
        let Some(Ok(mut response)) = reply else {
            return self.schedule_groups(inventory.groups.iter().map(|(group, _)| *group), POLL_INTERVAL);
        };
        self.schedule_groups(response.unanswered_groups, POLL_INTERVAL);
        self.schedule_groups(response.groups_with_garbage, self.intervals.release_age);
        let corrupt_entries = inventory.groups.iter().flat_map(|(_, entries)| entries).filter(|entry| entry.is_corrupt);
        if is_safeguard_enabled(Safeguard::CorruptFragmentListing) {
            // The next primary must learn of them too.
            self.schedule_groups(corrupt_entries.map(|entry| entry.key.group), 2 * POLL_INTERVAL);
        } else {
            response.released_keys.extend(corrupt_entries.map(|entry| entry.key));
        }
        if !is_safeguard_enabled(Safeguard::InventoryMark) {
            mark = store.begin_inventory();
        }
        // A failure of the store stops the server.
        let released_count = store.release_fragments(&response.released_keys, mark).unwrap_or(0);
        self.node.metrics.released_fragments.inc_by(released_count as u64);
        for group in response.blocked_groups {
            record_coverage("inventory: conversions blocked");
            let fragment_bytes = store.list_fragments(group).iter().map(|fragment| fragment.length).sum();
            self.space.record_blocked_fragments(group, fragment_bytes);
        }
        if released_count > 0 {
            record_coverage("inventory: fragments released");
        }
        if released_count < response.released_keys.len() {
            record_coverage("inventory: renewed or deleted fragment skipped");
        }
    }

    fn create_inventory(&self, server_id: ServerId, remaining_groups: &mut Vec<GroupIndex>) -> SubmitInventory {
        let (holder, space_need) = (self.node.identity, self.space.get_fragment_space_need());
        let view = self.node.follower.get_view().clone();
        // A release fences its write, which may still be committed with a spare while this holder is draining.
        let refuses_puts = space_need.is_some() && !self.space.has_fragment_space(0);
        let offers_all = refuses_puts
            || space_need == Some(SpaceNeed::BlockedWrite)
            || self.space.needs_garbage_release()
            || !self.is_in_service();
        let create_entry = |FragmentInfo { key, is_corrupt, put_time, .. }| InventoryEntry {
            key,
            is_corrupt,
            is_offered: offers_all
                || is_corrupt
                || put_time.elapsed() >= self.intervals.release_age
                || self.deleter.is_recently_deleted(key.data_id),
        };
        let (mut groups, mut entry_count) = (Vec::new(), 0);
        while let Some(group) = remaining_groups.pop_if(|_| entry_count < MAX_BATCH_ENTRIES) {
            let entries = Vec::from_iter(self.node.groups.store.list_fragments(group).into_iter().map(create_entry));
            entry_count += entries.len();
            groups.push((group, entries));
        }
        SubmitInventory { server_id, holder, epoch: view.epoch, space_need, groups }
    }
}
