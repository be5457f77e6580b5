//! This member's copy of the state: its tables, and the immutable views that requests read.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_map::{Group, MapDelta, RoutingDelta};
use epochfs_raft::{Changes, StateError, StateMachine, Table};
use epochfs_types::{Epoch, FeatureVersion, Revision, compute_checksum, decode_stored};
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable, TableError, WriteTransaction};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::state::{GroupRecord, MapState, StateUpdate};

/// The empty key has the state without its groups. A big-endian `u32` key has that chunk of the groups.
const TABLE: Table = Table::new("map");
/// The parts of an update whose last part is not applied yet, by the update's ID and then the part's index.
const PART_TABLE: Table = Table::new("update-parts");
const GROUPS_PER_CHUNK: usize = 32;
/// Watchers are nearly always at one of the last few revisions.
const MAX_CACHED_DELTAS: usize = 16;

/// One entry of the Raft log: a part of an encoded [`StateUpdate`]. Only very large updates have more than one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdatePart {
    update_id: u64,
    index: u32,
    part_count: u32,
    bytes: Vec<u8>,
}

/// Returns the log entries of `update`, each with at most `max_part_bytes` of it.
pub fn split_update(update: &StateUpdate, update_id: u64, max_part_bytes: usize) -> Vec<UpdatePart> {
    let bytes = update.get_feature_version().encode_stored(update);
    let part_count = bytes.len().div_ceil(max_part_bytes) as u32;
    let parts = (0..).zip(bytes.chunks(max_part_bytes));
    parts.map(|(index, bytes)| UpdatePart { update_id, index, part_count, bytes: bytes.to_vec() }).collect()
}

/// The rows of [`PART_TABLE`].
type PendingParts = BTreeMap<Vec<u8>, Vec<u8>>;

/// Keeps `part`, or returns the whole update if it is the last one. A last part discards all pending ones.
fn assemble_update(pending_parts: &mut PendingParts, part: UpdatePart) -> Result<Option<StateUpdate>, StateError> {
    let id_bytes = part.update_id.to_be_bytes();
    if part.index + 1 < part.part_count {
        pending_parts.insert([&id_bytes[..], &part.index.to_be_bytes()].concat(), part.bytes);
        return Ok(None);
    }
    let rows = std::mem::take(pending_parts).into_iter();
    let mut parts = Vec::from_iter(rows.filter(|(key, _)| key.starts_with(&id_bytes)).map(|(_, bytes)| bytes));
    parts.push(part.bytes);
    Ok((parts.len() == part.part_count as usize).then(|| decode_stored(&parts.concat())).transpose()?)
}

/// The state after one update, with the deltas that were computed from it.
#[derive(Default)]
pub struct View {
    pub state: MapState,
    map_deltas: DeltaCache<Revision, MapDelta>,
    routing_deltas: DeltaCache<Epoch, RoutingDelta>,
}

impl View {
    pub fn get_map_delta(&self, base_revision: Revision) -> Arc<MapDelta> {
        self.map_deltas.get_or_compute(base_revision, || self.state.map.compute_delta(base_revision))
    }

    pub fn get_routing_delta(&self, base_epoch: Epoch) -> Arc<RoutingDelta> {
        self.routing_deltas.get_or_compute(base_epoch, || self.state.map.compute_routing_delta(base_epoch))
    }
}

struct DeltaCache<K, V>(Mutex<BTreeMap<K, Arc<V>>>);

impl<K, V> Default for DeltaCache<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V> DeltaCache<K, V> {
    fn get_or_compute(&self, base: K, compute_delta: impl FnOnce() -> V) -> Arc<V> {
        let mut deltas = self.0.lock();
        if deltas.len() >= MAX_CACHED_DELTAS && !deltas.contains_key(&base) {
            deltas.pop_first();
        }
        deltas.entry(base).or_insert_with(|| Arc::new(compute_delta())).clone()
    }
}

/// The state machine that Raft drives.
#[derive(Default)]
pub struct Replica {
    pub view: watch::Sender<Arc<View>>,
    /// The view whose state the tables have, or are about to have.
    stored_view: Mutex<Arc<View>>,
    pending_parts: Mutex<PendingParts>,
}

impl Replica {
    pub fn get_view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    /// Returns a digest of the stored state. The tables themselves can have the encodings of different versions.
    pub fn compute_digest(transaction: &ReadTransaction) -> Result<u64, StateError> {
        let replica = Self::default();
        replica.load(transaction)?;
        let bytes = FeatureVersion::LATEST.encode_stored(&(&replica.get_view().state, &*replica.pending_parts.lock()));
        Ok(compute_checksum(&bytes).into())
    }

    fn publish_view(&self, state: MapState) {
        self.view.send_replace(Arc::new(View { state, ..View::default() }));
    }
}

impl StateMachine for Replica {
    const SERVICE_NAME: &'static str = "map";
    const FORMAT_VERSION: u32 = 1;
    type Command = UpdatePart;
    /// Whether the part has completed an update of the current state.
    type Response = bool;

    fn load(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        let table = match transaction.open_table(TABLE) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(()),
            result => result?,
        };
        let mut state = MapState::default();
        for entry in table.iter()? {
            let (key, value) = entry?;
            if key.value().is_empty() {
                state = decode_stored(value.value())?;
            } else {
                let (groups, records): (Vec<Group>, Vec<GroupRecord>) = decode_stored(value.value())?;
                state.map.groups.extend(groups);
                state.group_records.extend(records);
            }
        }
        self.publish_view(state);
        *self.stored_view.lock() = self.get_view();
        let part_table = transaction.open_table(PART_TABLE)?;
        let parts =
            part_table.iter()?.map(|row| row.map(|(key, bytes)| (key.value().to_vec(), bytes.value().to_vec())));
        *self.pending_parts.lock() = parts.collect::<Result<_, _>>()?;
        Ok(())
    }

    fn get_feature_version(&self) -> FeatureVersion {
        self.view.borrow().state.map.feature_version
    }

    fn apply(&self, part: UpdatePart) -> Result<bool, StateError> {
        let Some(update) = assemble_update(&mut self.pending_parts.lock(), part)? else { return Ok(false) };
        let mut state = self.get_view().state.clone();
        let is_applied = update.apply(&mut state);
        self.publish_view(state);
        Ok(is_applied)
    }

    fn take_changes(&self) -> Changes {
        let (view, pending_parts) = (self.get_view(), self.pending_parts.lock().clone());
        let previous = std::mem::replace(&mut *self.stored_view.lock(), view.clone());
        Box::new(move |transaction| {
            let mut part_table = transaction.open_table(PART_TABLE)?;
            part_table.retain(|_, _| false)?;
            for (key, bytes) in pending_parts {
                part_table.insert(key.as_slice(), bytes.as_slice())?;
            }
            store_changes(transaction, &previous.state, &mut view.state.clone())
        })
    }
}

fn store_changes(transaction: &WriteTransaction, previous: &MapState, state: &mut MapState) -> Result<(), StateError> {
    let mut table = transaction.open_table(TABLE)?;
    let version = state.map.feature_version;
    let mut previous_chunks = iter_chunks(previous);
    for (index, chunk) in (0u32..).zip(iter_chunks(state)) {
        if previous_chunks.next() != Some(chunk) {
            table.insert(index.to_be_bytes().as_slice(), version.encode_stored(&chunk).as_slice())?;
        }
    }
    // A restore can bring a shorter group table than the one with which the empty service was formatted.
    for index in iter_chunks(state).count()..iter_chunks(previous).count() {
        table.remove((index as u32).to_be_bytes().as_slice())?;
    }
    let groups = (std::mem::take(&mut state.map.groups), std::mem::take(&mut state.group_records));
    let header = version.encode_stored(state);
    (state.map.groups, state.group_records) = groups;
    table.insert([].as_slice(), header.as_slice())?;
    Ok(())
}

fn iter_chunks(state: &MapState) -> impl Iterator<Item = (&[Group], &[GroupRecord])> {
    state.map.groups.chunks(GROUPS_PER_CHUNK).zip(state.group_records.chunks(GROUPS_PER_CHUNK))
}
