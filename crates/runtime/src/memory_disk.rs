//! An in-memory [`Disk`] with the failure behavior of a real one, for tests and simulations.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Disk, DiskFile, DiskSpace, SECTOR_BYTES};

/// A power loss keeps or loses each such part of an unsynced write independently.
const LOGICAL_SECTOR_BYTES: usize = 512;
/// The probability that a torn write destroys one of its sectors, with the bytes that are outside the write.
const DESTRUCTION_PROBABILITY: f64 = 0.3;
/// The unit of [`MemoryDisk::make_unreadable`].
const PAGE_BYTES: u64 = 4096;

/// The operations of a [`MemoryDisk`] that fail with an I/O error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskFaults {
    /// Reads fail.
    pub fail_reads: bool,
    /// Writes fail without effect.
    pub fail_writes: bool,
    /// Syncs fail. As in Linux, the unsynced writes stay readable, but no later sync makes them durable.
    pub fail_syncs: bool,
}

#[derive(Clone)]
enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

impl FileChange {
    fn apply_to(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_bytes(content, *offset, bytes),
            Self::SetLength(length) => content.resize(*length, 0),
        }
    }

    /// Applies all, none or some parts of the change. In the last case, it can destroy whole sectors.
    fn apply_partly(&self, content: &mut Vec<u8>, random: &mut StdRng) {
        match (self, random.random_range(0..3)) {
            (_, 0) => self.apply_to(content),
            (Self::Write { offset, bytes }, 1) => {
                let (head, rest) =
                    bytes.split_at(bytes.len().min(LOGICAL_SECTOR_BYTES - offset % LOGICAL_SECTOR_BYTES));
                let mut sector_offset = *offset;
                for sector in [head].into_iter().chain(rest.chunks(LOGICAL_SECTOR_BYTES)) {
                    if random.random_bool(0.7) {
                        write_bytes(content, sector_offset, sector);
                    }
                    sector_offset += sector.len();
                }
                let sectors = content.chunks_mut(SECTOR_BYTES).take(sector_offset.div_ceil(SECTOR_BYTES));
                for sector in sectors.skip(offset / SECTOR_BYTES) {
                    if random.random_bool(DESTRUCTION_PROBABILITY) {
                        if random.random() { sector.fill(0) } else { random.fill(sector) }
                    }
                }
            }
            _ => (),
        }
    }
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..offset + bytes.len()].copy_from_slice(bytes);
}

#[derive(Clone, Default)]
struct Inode {
    identity: u128,
    content: Vec<u8>,
    durable_content: Vec<u8>,
    unsynced_changes: Vec<FileChange>,
    /// The offsets of the pages of [`MemoryDisk::make_unreadable`].
    unreadable_offsets: BTreeSet<u64>,
}

impl Inode {
    fn has_unreadable_page(&self, start_offset: u64, end_offset: u64) -> bool {
        self.unreadable_offsets.range(start_offset - start_offset % PAGE_BYTES..end_offset).next().is_some()
    }
}

type Entries = BTreeMap<String, Arc<Mutex<Inode>>>;

#[derive(Default)]
struct DiskState {
    capacity_bytes: u64,
    /// The initial capacity, which includes what other programs have filled since.
    size_bytes: u64,
    faults: DiskFaults,
    /// Number of power losses. Files that were opened before the last one are unusable.
    boot_count: u64,
    written_bytes: u64,
    /// The identity of the last file that was created.
    last_identity: u128,
    entries: Entries,
    /// The entries before each unsynced change of the directory, oldest first.
    earlier_entries: Vec<Entries>,
}

impl DiskState {
    fn get_used_bytes(&self) -> u64 {
        self.entries.values().map(|inode| inode.lock().content.len() as u64).sum()
    }

    fn change_entries(&mut self) -> io::Result<&mut Entries> {
        check_fault(self.faults.fail_writes)?;
        self.earlier_entries.push(self.entries.clone());
        Ok(&mut self.entries)
    }

    fn get_inode(&self, name: &str) -> io::Result<Arc<Mutex<Inode>>> {
        self.entries.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// Returns independent copies of the files that a power loss could leave.
    fn copy_surviving_files(&self, seed: u64) -> Entries {
        let mut random = StdRng::seed_from_u64(seed);
        let entries = self.earlier_entries.get(random.random_range(0..=self.earlier_entries.len()));
        let copy_file = |(name, inode): (&String, &Arc<Mutex<Inode>>)| {
            let inode = inode.lock();
            let mut content = inode.durable_content.clone();
            inode.unsynced_changes.iter().for_each(|change| change.apply_partly(&mut content, &mut random));
            let copy =
                Inode { identity: inode.identity, durable_content: content.clone(), content, ..Inode::default() };
            (name.clone(), Arc::new(Mutex::new(copy)))
        };
        entries.unwrap_or(&self.entries).iter().map(copy_file).collect()
    }
}

fn check_fault(should_fail: bool) -> io::Result<()> {
    if should_fail { Err(io::Error::other("simulated I/O error")) } else { Ok(()) }
}

/// A [`Disk`] in memory. Clones refer to the same disk.
#[derive(Clone)]
pub struct MemoryDisk {
    name: Arc<str>,
    state: Arc<Mutex<DiskState>>,
}

impl MemoryDisk {
    /// Returns an empty disk whose files can hold `capacity_bytes` in all.
    pub fn new(name: &str, capacity_bytes: u64) -> Self {
        let state = DiskState { capacity_bytes, size_bytes: capacity_bytes, ..DiskState::default() };
        Self { name: name.into(), state: Arc::new(Mutex::new(state)) }
    }

    /// Loses or tears unsynced writes, and loses a suffix of the unsynced directory changes, as `seed` decides.
    pub fn lose_power(&self, seed: u64) {
        let mut state = self.state.lock();
        state.entries = state.copy_surviving_files(seed);
        state.earlier_entries.clear();
        state.boot_count += 1;
    }

    /// Returns an independent disk, without faults, with what [`Self::lose_power`] would leave.
    pub fn copy_after_power_loss(&self, seed: u64) -> Self {
        let state = self.state.lock();
        let copy = Self::new(&self.name, state.size_bytes);
        copy.set_capacity(state.capacity_bytes);
        copy.state.lock().entries = state.copy_surviving_files(seed);
        copy.state.lock().last_identity = state.last_identity;
        copy
    }

    /// Gives every file a new identity, as a file-level copy of the directory does.
    pub fn replace_file_identities(&self) {
        let DiskState { entries, last_identity, .. } = &mut *self.state.lock();
        for inode in entries.values() {
            *last_identity += 1;
            inode.lock().identity = *last_identity;
        }
    }

    /// Inverts one bit of the file `name`, durably. `bit_index` is taken modulo the file's length in bits.
    pub fn flip_bit(&self, name: &str, bit_index: u64) -> io::Result<()> {
        let inode = self.state.lock().get_inode(name)?;
        let Inode { content, durable_content, .. } = &mut *inode.lock();
        let byte_index = (bit_index / 8) as usize % content.len().max(1);
        for byte in [content.get_mut(byte_index), durable_content.get_mut(byte_index)].into_iter().flatten() {
            *byte ^= 1 << (bit_index % 8);
        }
        Ok(())
    }

    /// Makes reads and partial writes of one 4 KiB page of the file `name` fail, until all of it is overwritten.
    pub fn make_unreadable(&self, name: &str, page_index: u64) -> io::Result<()> {
        self.state.lock().get_inode(name)?.lock().unreadable_offsets.insert(page_index * PAGE_BYTES);
        Ok(())
    }

    /// Returns whether `predicate` accepts the synced content of some file.
    pub fn has_durable_content(&self, mut predicate: impl FnMut(&[u8]) -> bool) -> bool {
        self.state.lock().entries.values().any(|inode| predicate(&inode.lock().durable_content))
    }

    /// Replaces the active faults.
    pub fn set_faults(&self, faults: DiskFaults) {
        self.state.lock().faults = faults;
    }

    /// Changes the capacity, as another program that fills or frees the file system would.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the total length of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Returns the total length of all writes.
    pub fn get_written_bytes(&self) -> u64 {
        self.state.lock().written_bytes
    }
}

impl std::fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.state.lock();
        if !state.entries.contains_key(name) {
            state.last_identity += 1;
            let inode = Inode { identity: state.last_identity, ..Inode::default() };
            state.change_entries()?.insert(name.to_owned(), Arc::new(Mutex::new(inode)));
        }
        Ok(Arc::new(MemoryFile { disk: self.clone(), boot_count: state.boot_count, inode: state.get_inode(name)? }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().entries.keys().cloned().collect())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        let inode = state.get_inode(old_name)?;
        let entries = state.change_entries()?;
        entries.remove(old_name);
        entries.insert(new_name.to_owned(), inode);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.get_inode(name)?;
        state.change_entries()?.remove(name);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        check_fault(state.faults.fail_syncs)?;
        state.earlier_entries.clear();
        Ok(())
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let state = self.state.lock();
        let available_bytes = state.capacity_bytes.saturating_sub(state.get_used_bytes());
        Ok(DiskSpace { total_bytes: state.size_bytes.max(state.capacity_bytes), available_bytes })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    boot_count: u64,
    inode: Arc<Mutex<Inode>>,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.state.lock();
        check_fault(state.boot_count != self.boot_count)?;
        Ok(state)
    }

    /// Applies `change`, which extends the file to at least `end_offset`.
    fn apply_change(&self, change: FileChange, end_offset: u64) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        check_fault(state.faults.fail_writes)?;
        let added_bytes = end_offset.saturating_sub(self.inode.lock().content.len() as u64);
        if added_bytes > 0 && state.get_used_bytes() + added_bytes > state.capacity_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if let FileChange::Write { bytes, .. } = &change {
            state.written_bytes += bytes.len() as u64;
        }
        let mut inode = self.inode.lock();
        change.apply_to(&mut inode.content);
        inode.unsynced_changes.push(change);
        Ok(())
    }
}

impl std::fmt::Debug for MemoryFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "file on {:?}", self.disk)
    }
}

impl DiskFile for MemoryFile {
    fn get_identity(&self) -> io::Result<u128> {
        Ok(self.inode.lock().identity)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        check_fault(self.lock_disk()?.faults.fail_reads)?;
        let inode = self.inode.lock();
        check_fault(inode.has_unreadable_page(offset, offset + buffer.len() as u64))?;
        let bytes = inode.content.get(offset as usize..).and_then(|bytes| bytes.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        let bytes = buffers.iter().map(|buffer| &**buffer).collect::<Vec<_>>().concat();
        let end_offset = offset + bytes.len() as u64;
        if bytes.is_empty() {
            return Ok(());
        }
        let mut inode = self.inode.lock();
        let length = inode.content.len() as u64;
        inode.unreadable_offsets.retain(|&start| start < offset || (start + PAGE_BYTES).min(length) > end_offset);
        check_fault(inode.has_unreadable_page(offset, end_offset))?;
        drop(inode);
        self.apply_change(FileChange::Write { offset: offset as usize, bytes }, end_offset)
    }

    fn reload_from_disk(&self) -> io::Result<()> {
        self.sync_data()?;
        let Inode { content, durable_content, .. } = &mut *self.inode.lock();
        content.clone_from(durable_content);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().content.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.apply_change(FileChange::SetLength(length as usize), length)
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = self.lock_disk()?;
        let Inode { content, durable_content, unsynced_changes, .. } = &mut *self.inode.lock();
        let changes = std::mem::take(unsynced_changes);
        check_fault(state.faults.fail_syncs)?;
        changes.iter().for_each(|change| change.apply_to(durable_content));
        durable_content.resize(content.len(), 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_file(disk: &MemoryDisk, offset: u64, bytes: &[u8]) -> Arc<dyn DiskFile> {
        let file = disk.open_file("file").unwrap();
        file.write_at(offset, &mut [IoSlice::new(bytes)]).unwrap();
        file
    }

    fn read_file(disk: &MemoryDisk) -> Vec<u8> {
        let file = disk.open_file("file").unwrap();
        file.read_to_vec(0, file.get_length().unwrap() as usize).unwrap()
    }

    #[test]
    fn power_loss_keeps_any_subset_of_an_unsynced_write_or_destroys_its_sector() {
        let disk = MemoryDisk::new("disk", 3 * SECTOR_BYTES as u64);
        write_file(&disk, 0, &[1; 3 * SECTOR_BYTES]).sync_data().unwrap();
        disk.sync_directory().unwrap();
        write_file(&disk, (SECTOR_BYTES + LOGICAL_SECTOR_BYTES) as u64, &[2; 2 * LOGICAL_SECTOR_BYTES]);
        let describe_sector = |seed| {
            let content = read_file(&disk.copy_after_power_loss(seed));
            let ([first, sector, last], []) = content.as_chunks::<SECTOR_BYTES>() else { panic!("wrong length") };
            assert!(first == &[1; SECTOR_BYTES] && last == first, "seed {seed} damages another sector");
            let get_value = |part: &[u8]| part.iter().all(|byte| *byte == part[0]).then_some(part[0]);
            sector.chunks(LOGICAL_SECTOR_BYTES).take(3).map(get_value).collect()
        };
        let outcomes: BTreeSet<Option<Vec<u8>>> = (0..400).map(describe_sector).collect();
        let expected_values = [[0, 0, 0], [1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]];
        assert_eq!(outcomes, expected_values.map(|values| Some(values.into())).into_iter().chain([None]).collect());
    }

    #[test]
    fn power_loss_can_lose_a_file_whose_directory_is_not_synced() {
        let disk = MemoryDisk::new("disk", 4096);
        write_file(&disk, 0, b"data").sync_data().unwrap();
        let outcomes: BTreeSet<_> = (0..50).map(|seed| read_file(&disk.copy_after_power_loss(seed))).collect();
        assert_eq!(outcomes, [Vec::new(), b"data".to_vec()].into());
    }

    #[test]
    fn write_before_a_failed_sync_is_readable_but_never_durable() {
        let disk = MemoryDisk::new("disk", 4096);
        let file = write_file(&disk, 0, b"data");
        disk.sync_directory().unwrap();
        disk.set_faults(DiskFaults { fail_syncs: true, ..DiskFaults::default() });
        assert!(file.sync_data().is_err());
        disk.set_faults(DiskFaults::default());
        file.sync_data().unwrap();
        assert_eq!(read_file(&disk), b"data");
        disk.lose_power(0);
        assert_eq!(read_file(&disk), [0; 4]);
        assert!(file.get_length().is_err());
    }
}
