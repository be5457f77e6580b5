//! The file in which a server keeps its map, for the restore of a map service that has lost its state.
//!
//! The server never acts on this map. The file starts with its own [`DiskFile::get_identity`], which only releases
//! of format version 3 read. Deltas follow, each after its length and its checksum. The first is the whole map, so every valid prefix
//! is a map. Zeros reserve the space of later deltas and of the next file, because an eviction waits for a save.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_map::{ClusterMap, MapDelta};
use epochfs_runtime::{Disk, DiskFile};
use epochfs_types::{Revision, compute_checksum, decode_stored};

const FILE_NAME: &str = "map";
const TEMPORARY_FILE_NAME: &str = "map.new";
/// The file is replaced when it exceeds twice its initial length plus this.
const MIN_APPENDED_BYTES: u64 = 128 << 10;

/// Returns an empty map if there is no file.
pub fn read_map(disk: &dyn Disk) -> io::Result<ClusterMap> {
    let mut map = ClusterMap::default();
    if disk.list_files()?.iter().any(|name| name == FILE_NAME) {
        let file = disk.open_file(FILE_NAME)?;
        let bytes = file.read_to_vec(0, file.get_length()? as usize)?;
        let mut remaining_bytes = bytes.get(size_of::<u128>()..).unwrap_or_default();
        while let Some(delta) = take_delta(&mut remaining_bytes) {
            map.apply_delta(delta);
        }
    }
    Ok(map)
}

fn take_delta(bytes: &mut &[u8]) -> Option<MapDelta> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *bytes = rest;
    (compute_checksum(body) == u32::from_le_bytes(*checksum)).then(|| decode_stored(body).ok())?
}

/// Appends zeros to `file` until it has `length` bytes.
fn reserve_space(file: &dyn DiskFile, length: u64) -> io::Result<()> {
    let offset = file.get_length()?;
    if offset >= length {
        return Ok(());
    }
    file.write_at(offset, &mut [IoSlice::new(&vec![0; (length - offset) as usize])])
}

/// The open file. After an error, it must be created again.
pub struct MapFile {
    file: Arc<dyn DiskFile>,
    length: u64,
    max_length: u64,
    revision: Revision,
}

impl MapFile {
    /// Atomically and durably replaces the file with `whole_map`.
    pub fn create(disk: &dyn Disk, whole_map: &MapDelta) -> io::Result<Self> {
        let file = disk.open_file(TEMPORARY_FILE_NAME)?;
        let identity = file.get_identity()?.to_le_bytes();
        file.write_at(0, &mut [IoSlice::new(&identity)])?;
        let map_file = Self { file, length: identity.len() as u64, max_length: 0, revision: Revision(0) }
            .append_delta(whole_map)?;
        disk.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
        disk.sync_directory()?;
        let max_length = 2 * map_file.length + MIN_APPENDED_BYTES;
        // The map is saved, also if the disk has no room for the reservations.
        drop(reserve_space(&*map_file.file, max_length));
        drop(disk.open_file(TEMPORARY_FILE_NAME).and_then(|next_file| reserve_space(&*next_file, max_length)));
        Ok(Self { max_length, ..map_file })
    }

    /// Durably appends `delta`, whose base is [`Self::get_revision`].
    pub fn append_delta(self, delta: &MapDelta) -> io::Result<Self> {
        let mut body = delta.feature_version.encode_stored(delta);
        // The decoder ignores the padding, which keeps a torn write of the next delta out of this one's last sector.
        let body_offset = self.length as usize + 2 * size_of::<u32>();
        body.resize((body_offset + body.len()).next_multiple_of(epochfs_runtime::SECTOR_BYTES) - body_offset, 0);
        let frame = [&(body.len() as u32).to_le_bytes(), &compute_checksum(&body).to_le_bytes(), &body[..]].concat();
        self.file.write_at(self.length, &mut [IoSlice::new(&frame)])?;
        self.file.sync_data()?;
        Ok(Self { length: self.length + frame.len() as u64, revision: delta.revision, ..self })
    }

    pub fn get_revision(&self) -> Revision {
        self.revision
    }

    pub fn is_full(&self) -> bool {
        self.length > self.max_length
    }
}

#[cfg(test)]
mod tests {
    use epochfs_map::Group;
    use epochfs_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn torn_delta_leaves_the_previous_map() {
        let disk = MemoryDisk::new("disk", 1 << 20);
        let map = ClusterMap { revision: Revision(1), ..ClusterMap::default() };
        let file = MapFile::create(&disk, &map.compute_delta(Revision(0))).unwrap();
        let saved_bytes = file.file.read_to_vec(0, file.length as usize).unwrap();
        file.file.write_at(file.length, &mut [IoSlice::new(&[1; 100])]).unwrap();
        for seed in 0..100 {
            let copy = disk.copy_after_power_loss(seed).open_file(FILE_NAME).unwrap();
            assert!(copy.read_to_vec(0, saved_bytes.len()).unwrap() == saved_bytes, "seed {seed}");
        }
    }

    #[test]
    fn damaged_delta_leaves_the_previous_map() {
        let disk = MemoryDisk::new("disk", 1 << 20);
        assert_eq!(read_map(&disk).unwrap(), ClusterMap::default());
        let group = Group { changed_revision: Revision(1), ..Group::default() };
        let first_map = ClusterMap { revision: Revision(1), groups: vec![group; 3], ..ClusterMap::default() };
        let mut second_map = ClusterMap { revision: Revision(2), ..first_map.clone() };
        second_map.groups[1].changed_revision = Revision(2);
        let file = MapFile::create(&disk, &first_map.compute_delta(Revision(0))).unwrap();
        let file = file.append_delta(&second_map.compute_delta(Revision(1))).unwrap();
        assert_eq!(read_map(&disk).unwrap(), second_map);
        disk.flip_bit(FILE_NAME, 8 * file.length - 1).unwrap();
        assert_eq!(read_map(&disk).unwrap(), first_map);
    }
}
