//! Helpers that all tests share.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use epochfs_runtime::{Disk, MemoryDisk};
use epochfs_store::{
    ExtentContent, GroupMetadata, LogPosition, NewExtent, Operation, Store, StoreError, StoreOptions, StoredExtent,
};
use epochfs_types::{
    DataId, Descriptor, Epoch, Extent, ExtentKind, GroupIndex, Incarnation, MAX_EXTENT_BYTES, PayloadRanges, Receipt,
    RequestId, ServerId, SessionId, Version, VersionRange,
};
use serde::{Deserialize, Serialize};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GROUP: GroupIndex = GroupIndex(7);

/// Records each update, and the highest ID of each deletion, so that a test sees their order and any repetition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventList(pub Vec<u64>);

impl GroupMetadata for EventList {
    type Update = u64;

    fn apply_update(&mut self, update: &u64) {
        self.0.push(*update);
    }

    fn remove_data(&mut self, sorted_data_ids: &[DataId]) {
        self.0.extend(sorted_data_ids.last().map(|data_id| data_id.0));
    }
}

pub type TestStore = Store<EventList>;

pub fn create_version(sequence: u64) -> Version {
    Version { epoch: Epoch(1), sequence }
}

pub fn create_extent(sequence: u64, data_id: u64, range: Range<u64>) -> Extent {
    let (version, data_id) = (create_version(sequence), DataId(data_id));
    Extent { version, data_id, offset: range.start, length: range.end - range.start, kind: ExtentKind::Data }
}

/// Returns pseudorandom bytes that depend on the version and the file offsets. The fixtures depend on the formula.
pub fn get_expected_bytes(version: Version, range: Range<u64>) -> Bytes {
    const PERIOD: u64 = 1_000_003;
    static PATTERN: LazyLock<Bytes> = LazyLock::new(|| {
        let get_byte = |index: u64| ((index % PERIOD).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
        (0..PERIOD + MAX_EXTENT_BYTES).map(get_byte).collect()
    });
    let start = ((version.sequence * 7919 + range.start) % PERIOD) as usize;
    PATTERN.slice(start..start + (range.end - range.start) as usize)
}

pub fn add_payload(extent: Extent) -> NewExtent {
    match extent.kind {
        ExtentKind::Data => NewExtent::from_payload(extent, get_expected_bytes(extent.version, extent.get_range())),
        ExtentKind::Tombstone => NewExtent { extent, content: ExtentContent::Zeros },
        ExtentKind::Coded => NewExtent { extent, content: ExtentContent::Coded(create_descriptor(&[extent])) },
    }
}

/// Returns the descriptor of a write that consists of `extents`.
pub fn create_descriptor(extents: &[Extent]) -> Arc<Descriptor> {
    let chunks = Vec::from_iter(extents.iter().map(|extent| get_expected_bytes(extent.version, extent.get_range())));
    let create_receipt = |index| Receipt { server_id: ServerId(index), incarnation: Incarnation(1), epoch: Epoch(1) };
    Arc::new(Descriptor {
        group: GROUP,
        data_id: extents[0].data_id,
        session_id: SessionId(1),
        request_id: RequestId(extents[0].version.sequence),
        ranges: PayloadRanges::from_chunks(extents.iter().map(Extent::get_range), &chunks),
        receipts: (0..4).map(create_receipt).collect(),
        commit_time: std::time::UNIX_EPOCH,
    })
}

/// Stores `extent` in [`GROUP`] and advances the durable version to it.
pub fn put_durable_extent(store: &TestStore, extent: Extent) -> Result<LogPosition, StoreError> {
    let operations = vec![Operation::Put(add_payload(extent)), Operation::SetDurableVersion(extent.version)];
    store.lock_group(GROUP).commit(operations, None)
}

pub async fn open_store(disks: &[MemoryDisk], options: &StoreOptions) -> Result<TestStore, StoreError> {
    Store::open(disks.iter().map(|disk| Arc::new(disk.clone()) as Arc<dyn Disk>).collect(), options.clone()).await
}

/// Returns a new disk and a store on it, with default options.
pub async fn create_store(capacity_bytes: u64) -> (MemoryDisk, TestStore) {
    let disk = MemoryDisk::new("disk", capacity_bytes);
    (disk.clone(), open_disk(&disk).await.unwrap())
}

pub async fn open_disk(disk: &MemoryDisk) -> Result<TestStore, StoreError> {
    open_store(std::slice::from_ref(disk), &StoreOptions::default()).await
}

pub fn list_stored_extents(store: &TestStore, group: GroupIndex) -> Vec<StoredExtent> {
    store.lock_group(group).list_extents(VersionRange::ALL, None, usize::MAX)
}

pub fn list_extents(store: &TestStore, group: GroupIndex) -> Vec<Extent> {
    list_stored_extents(store, group).iter().map(StoredExtent::get_extent).collect()
}

pub fn list_files(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

pub fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    file.read_to_vec(0, file.get_length().unwrap() as usize).unwrap()
}

pub fn write_file(disk: &MemoryDisk, name: &str, content: &[u8]) {
    let file = disk.open_file(name).unwrap();
    file.set_length(0).unwrap();
    file.write_at(0, &mut [IoSlice::new(content)]).unwrap();
}

/// Reads every payload. Returns the extents that are reported as corrupt, and panics on wrong bytes.
pub async fn find_corrupt_extents(store: &TestStore) -> Vec<Extent> {
    let mut corrupt_extents = Vec::new();
    for stored_extent in store.list_groups().into_iter().flat_map(|group| list_stored_extents(store, group)) {
        let extent = stored_extent.get_extent();
        if extent.kind == ExtentKind::Data {
            match store.read_extent(&stored_extent, extent.get_range()).await {
                Ok(bytes) => assert!(bytes == add_payload(extent).get_payload(), "wrong bytes in {extent:?}"),
                Err(StoreError::Corrupt { .. }) => corrupt_extents.push(extent),
                Err(error) => panic!("cannot read {extent:?}: {error}"),
            }
        }
    }
    corrupt_extents
}
