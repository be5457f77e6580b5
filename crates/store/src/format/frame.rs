//! Checksummed frames, the container of labels, journals and snapshots.
//!
//! Each frame is stored twice. A damaged copy is therefore distinguishable from a torn write, and is repaired from the
//! other copy. The second copy starts a new sector, so the copies share no sector, and the write of a later frame
//! touches no sector of the first copy.

use std::collections::BTreeMap;
use std::io::IoSlice;
use std::sync::Arc;

use epochfs_runtime::{Buffer, Disk, DiskFile, record_coverage};
use epochfs_types::compute_checksum;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::StoreError;
use crate::error::{FilePath, sync_directory};

const MAGIC: [u8; 4] = *b"EPFS";
const SECTOR_BYTES: u64 = epochfs_runtime::SECTOR_BYTES as u64;
/// Each copy starts at a multiple of this.
const COPY_ALIGNMENT_BYTES: u64 = 512;
const HEADER_BYTES: usize = size_of::<FrameHeader>();
const READ_AHEAD_BYTES: u64 = 1 << 20;
/// More read errors in one file are a failure of the disk, on which each further attempt can take long.
const MAX_UNREADABLE_SECTOR_COUNT: usize = 64;
/// Writers start a new frame when the body has reached this length.
pub(crate) const TARGET_BODY_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FrameHeader {
    /// Covers the rest of the header.
    header_checksum: U32,
    magic: [u8; 4],
    /// A random number that clients never see, so that they cannot make a body contain a valid frame.
    salt: U64,
    /// File offset of the first copy.
    frame_offset: U64,
    body_bytes: U32,
    body_checksum: U32,
}

impl FrameHeader {
    fn compute_checksum(&self) -> u32 {
        compute_checksum(&self.as_bytes()[size_of::<U32>()..])
    }

    /// Returns the file offsets of the first copy, the second copy and the next frame.
    fn get_offsets(&self) -> [u64; 3] {
        let (first_offset, copy_bytes) = (self.frame_offset.get(), HEADER_BYTES as u64 + u64::from(self.body_bytes));
        let second_offset = (first_offset + copy_bytes).next_multiple_of(SECTOR_BYTES);
        [first_offset, second_offset, (second_offset + copy_bytes).next_multiple_of(COPY_ALIGNMENT_BYTES)]
    }

    /// Returns the buffers that write the copy with `copy_index`, 0 or 1, and its padding.
    fn list_buffers<'a>(&'a self, body: &'a [u8], copy_index: usize) -> [IoSlice<'a>; 3] {
        let offsets = self.get_offsets();
        let padding_bytes = (offsets[copy_index + 1] - offsets[copy_index]) as usize - HEADER_BYTES - body.len();
        [self.as_bytes(), body, &[0; SECTOR_BYTES as usize][..padding_bytes]].map(IoSlice::new)
    }
}

/// A file that consists of frames, with the offset of the next one.
pub(crate) struct FrameFile {
    disk: Arc<dyn Disk>,
    name: String,
    file: Arc<dyn DiskFile>,
    salt: u64,
    offset: u64,
}

impl FrameFile {
    pub fn open(disk: &Arc<dyn Disk>, name: &str, salt: u64) -> Result<Self, StoreError> {
        let file = FilePath(&**disk, name).check_io("open", disk.open_file(name))?;
        Ok(Self { disk: disk.clone(), name: name.to_owned(), file, salt, offset: 0 })
    }

    /// Opens the file and discards its content.
    pub fn create(disk: &Arc<dyn Disk>, name: &str, salt: u64) -> Result<Self, StoreError> {
        let file = Self::open(disk, name, salt)?;
        file.get_path().check_io("truncate", file.file.set_length(0))?;
        Ok(file)
    }

    pub fn get_path(&self) -> FilePath<'_> {
        FilePath(&*self.disk, &self.name)
    }

    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    pub fn get_length(&self) -> Result<u64, StoreError> {
        self.get_path().check_io("read", self.file.get_length())
    }

    /// Writes a frame. After an error, a retry overwrites the partial frame.
    pub fn append_frame(&mut self, body: &[u8]) -> Result<(), StoreError> {
        let body_bytes = u32::try_from(body.len())
            .map_err(|_| StoreError::InvalidArgument(format!("a record of {} bytes exceeds 4 GiB", body.len())))?;
        let mut header = FrameHeader {
            header_checksum: 0.into(),
            magic: MAGIC,
            salt: self.salt.into(),
            frame_offset: self.offset.into(),
            body_bytes: body_bytes.into(),
            body_checksum: compute_checksum(body).into(),
        };
        header.header_checksum = header.compute_checksum().into();
        let mut buffers = [0, 1].map(|copy_index| header.list_buffers(body, copy_index));
        self.get_path().check_io("write", self.file.write_at(self.offset, buffers.as_flattened_mut()))?;
        self.offset = header.get_offsets()[2];
        Ok(())
    }

    /// Durably writes the only frame of the file `name`, in place.
    pub fn overwrite_file(disk: &Arc<dyn Disk>, name: &str, salt: u64, body: &[u8]) -> Result<(), StoreError> {
        let mut file = Self::open(disk, name, salt)?;
        match file.append_frame(body) {
            // A partial write of a torn sector fails if that is unreadable.
            Err(error) if !error.is_out_of_space() && !file.is_readable() => {
                file.get_path().check_io("truncate", file.file.set_length(0))?;
                file.append_frame(body)?;
            }
            result => result?,
        }
        file.sync_data()
    }

    fn is_readable(&self) -> bool {
        self.file.get_length().and_then(|length| self.file.read_to_vec(0, length as usize)).is_ok()
    }

    /// Writes and syncs one copy of a frame. A torn write cannot damage the other copy.
    fn rewrite_copy(&self, header: &FrameHeader, body: &[u8], copy_index: usize) -> Result<(), StoreError> {
        let result = self.file.write_at(header.get_offsets()[copy_index], &mut header.list_buffers(body, copy_index));
        self.get_path().check_io("write", result)?;
        self.sync_data()
    }

    /// Like [`Self::rewrite_copy`], but returns `false` if the file system is full.
    fn try_rewrite_copy(&self, header: &FrameHeader, body: &[u8], copy_index: usize) -> Result<bool, StoreError> {
        match self.rewrite_copy(header, body, copy_index) {
            Err(error) if error.is_out_of_space() => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Durably removes what a failed [`Self::append_frame`] has written. Returns the file's new length.
    pub fn remove_partial_frame(&self) -> Result<u64, StoreError> {
        let length = self.get_length()?.min(self.offset);
        self.get_path().check_io("truncate", self.file.set_length(length))?;
        self.sync_data().map(|()| length)
    }

    /// Returns the file for a transfer of `length` bytes at the start of a sector.
    ///
    /// The page cache can read several sectors as one unit, so a whole sector bypasses it.
    fn open_for_sector(&self, length: u64) -> Result<Arc<dyn DiskFile>, StoreError> {
        match length {
            SECTOR_BYTES => self.get_path().check_io("open", self.disk.open_direct_file(&self.name)),
            _ => Ok(self.file.clone()),
        }
    }

    /// Appends `length` zeros to the file, so that later frames need no new blocks. Returns the file's new length.
    pub fn preallocate_bytes(&self, length: u64) -> Result<u64, StoreError> {
        let end_offset = self.get_length()?;
        let result = self.file.write_at(end_offset, &mut [IoSlice::new(&vec![0; length as usize])]);
        self.get_path().check_io("write", result).map(|()| end_offset + length)
    }

    pub fn sync_data(&self) -> Result<(), StoreError> {
        self.get_path().check_io("sync", self.file.sync_data())
    }

    /// Durably replaces the file `new_name` with this one, which must be synced.
    pub fn publish_as(self, new_name: &str) -> Result<(), StoreError> {
        self.get_path().check_io("rename", self.disk.rename_file(&self.name, new_name))?;
        sync_directory(&*self.disk)
    }
}

/// Reads the frames of a file in order, and repairs those that have only one valid copy.
pub(crate) struct FrameReader {
    file: FrameFile,
    is_read_only: bool,
    file_bytes: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The frame that was returned last.
    last_frame: Option<(FrameHeader, Vec<u8>)>,
    /// The error of each unreadable sector, by its offset. Such a sector reads as zeros.
    read_errors: BTreeMap<u64, StoreError>,
    /// The frames with one valid copy, and the index of the other one.
    damaged_frames: Vec<(FrameHeader, Vec<u8>, usize)>,
    /// Whether the frames may end with one whose two copies are unreadable, as after a power loss during its write.
    pub accepts_torn_frame: bool,
    /// The read error of such a frame. The file is unchanged until [`Self::finish_reading`] erases that frame.
    pub torn_frame_error: Option<StoreError>,
}

impl FrameReader {
    pub fn open(disk: &Arc<dyn Disk>, name: &str, salt: u64) -> Result<Self, StoreError> {
        Self::new(FrameFile::open(disk, name, salt)?, false)
    }

    /// Returns the first body of the existing file `name`. It repairs the file only if that is writable.
    pub fn read_first_frame(disk: &Arc<dyn Disk>, name: &str, salt: u64) -> Result<Option<Vec<u8>>, StoreError> {
        let read_frame = |mut reader: Self| Ok(reader.read_frame()?.map(<[u8]>::to_vec));
        Self::open(disk, name, salt).and_then(read_frame).or_else(|_| {
            let file = FilePath(&**disk, name).check_io("open", disk.open_existing_file(name))?;
            read_frame(Self::new(FrameFile { disk: disk.clone(), name: name.to_owned(), file, salt, offset: 0 }, true)?)
        })
    }

    /// Returns the length of the frames that were read, and the checksum of the last one.
    pub fn get_end(&self) -> (u64, Option<u32>) {
        (self.file.offset, self.last_frame.as_ref().map(|(header, _)| header.body_checksum.get()))
    }

    fn new(file: FrameFile, is_read_only: bool) -> Result<Self, StoreError> {
        Ok(Self {
            is_read_only,
            file_bytes: file.get_length()?,
            file,
            buffer: Vec::new(),
            buffer_offset: 0,
            last_frame: None,
            read_errors: BTreeMap::new(),
            damaged_frames: Vec::new(),
            accepts_torn_frame: false,
            torn_frame_error: None,
        })
    }

    /// Returns the next frame's body, or `None` if no valid frame follows.
    pub fn read_frame(&mut self) -> Result<Option<&[u8]>, StoreError> {
        let frame_offset = self.file.offset;
        for copy_offset in (frame_offset..self.file_bytes).step_by(COPY_ALIGNMENT_BYTES as usize) {
            let Some((header, body)) = self.read_copy(copy_offset)? else { continue };
            if header.frame_offset.get() != frame_offset {
                let reason = format!("both copies of the frame at offset {frame_offset} are invalid");
                let read_error = self.find_read_error(round_to_sector(frame_offset)..header.frame_offset.get());
                return Err(read_error.unwrap_or_else(|| self.file.get_path().report_damage(reason)));
            }
            let [_, second_offset, end_offset] = header.get_offsets();
            if copy_offset == second_offset || self.read_copy(second_offset)?.is_none() {
                record_coverage("store_frame_repaired");
                tracing::warn!(path = %self.file.get_path(), frame_offset, "rewriting a frame with one valid copy");
                self.damaged_frames.push((header, body.clone(), usize::from(copy_offset == frame_offset)));
            }
            self.file.offset = end_offset;
            if end_offset >= self.file_bytes {
                self.repair_file()?;
            }
            return Ok(Some(&self.last_frame.insert((header, body)).1));
        }
        match self.find_hidden_frame_error()? {
            None => self.repair_file()?,
            Some(error) if self.accepts_torn_frame && !self.may_hide_several_frames()? => {
                self.torn_frame_error = Some(error)
            }
            Some(error) => return Err(error),
        }
        Ok(None)
    }

    fn find_read_error(&self, offsets: std::ops::Range<u64>) -> Option<StoreError> {
        self.read_errors.iter().find(|(offset, _)| offsets.contains(offset)).map(|(_, error)| error.clone())
    }

    /// Returns a read error if unreadable sectors may hide the second copy of a frame that follows, and it has no first one.
    fn find_hidden_frame_error(&mut self) -> Result<Option<StoreError>, StoreError> {
        let frame_offset = self.file.offset;
        let header_sector_offset = round_to_sector(frame_offset);
        let second_copy_offsets = match self.read_header(frame_offset)? {
            Some(header) => header.get_offsets()[1]..header.get_offsets()[2],
            None if self.read_errors.contains_key(&header_sector_offset) => header_sector_offset + 1..u64::MAX,
            None => return Ok(None),
        };
        Ok(self.find_read_error(second_copy_offsets))
    }

    /// Returns whether a sector beyond the next frame is unreadable. Without its header, that frame counts as the shortest.
    fn may_hide_several_frames(&mut self) -> Result<bool, StoreError> {
        let frame_offset = self.file.offset;
        let shortest_end_offset = round_to_sector(frame_offset) + 2 * SECTOR_BYTES;
        let end_offset = self.read_header(frame_offset)?.map_or(shortest_end_offset, |header| header.get_offsets()[2]);
        Ok(self.find_read_error(end_offset..u64::MAX).is_some())
    }

    /// Overwrites the unreadable sectors and the invalid copies. Every synced frame must have a valid copy.
    fn repair_file(&mut self) -> Result<(), StoreError> {
        if self.is_read_only {
            return Ok(());
        }
        for (offset, error) in std::mem::take(&mut self.read_errors) {
            tracing::warn!(%error, offset, "overwriting an unreadable sector");
            // The write of a part of a sector would have to read the rest.
            let length = SECTOR_BYTES.min(self.file_bytes - offset);
            let mut zeros = Buffer::allocate_aligned(SECTOR_BYTES as usize);
            zeros.fill(0);
            let buffers = &mut [IoSlice::new(&zeros[..length as usize])];
            self.file.get_path().check_io("write", self.file.open_for_sector(length)?.write_at(offset, buffers))?;
            self.file.sync_data()?;
        }
        // On a full file system, a frame keeps its one copy until a later start or a snapshot.
        for (header, body, copy_index) in std::mem::take(&mut self.damaged_frames) {
            self.file.try_rewrite_copy(&header, &body, copy_index)?;
        }
        Ok(())
    }

    /// Makes the frames that were read durable, and returns the file for appending.
    pub fn finish_reading(mut self) -> Result<FrameFile, StoreError> {
        if self.torn_frame_error.is_some() {
            record_coverage("store_unreadable_frame_dropped");
            self.repair_file()?;
        }
        // After a failed sync, the page cache can hold a frame that the disk lacks and that a sync would not write.
        if let Some((header, body)) = &self.last_frame {
            if self.file.try_rewrite_copy(header, body, 0)? {
                self.file.try_rewrite_copy(header, body, 1)?;
            } else {
                self.file.rewrite_copy(header, body, 1)?;
            }
        }
        Ok(self.file)
    }

    fn read_header(&mut self, copy_offset: u64) -> Result<Option<FrameHeader>, StoreError> {
        let header = self.read_bytes(copy_offset, HEADER_BYTES as u64)?;
        let Some(header) = header.and_then(|bytes| FrameHeader::read_from_bytes(bytes).ok()) else { return Ok(None) };
        let is_header_valid = header.magic == MAGIC
            && header.salt.get() == self.file.salt
            && header.header_checksum.get() == header.compute_checksum()
            && header.frame_offset.get() <= copy_offset
            && header.get_offsets()[..2].contains(&copy_offset);
        Ok(is_header_valid.then_some(header))
    }

    fn read_copy(&mut self, copy_offset: u64) -> Result<Option<(FrameHeader, Vec<u8>)>, StoreError> {
        let Some(header) = self.read_header(copy_offset)? else { return Ok(None) };
        let body = self.read_bytes(copy_offset + HEADER_BYTES as u64, header.body_bytes.get().into())?;
        Ok(body.filter(|body| compute_checksum(body) == header.body_checksum.get()).map(|body| (header, body.to_vec())))
    }

    /// Returns `None` if the file ends before `offset + length`.
    fn read_bytes(&mut self, offset: u64, length: u64) -> Result<Option<&[u8]>, StoreError> {
        if offset + length > self.file_bytes {
            return Ok(None);
        }
        if offset < self.buffer_offset || offset + length > self.buffer_offset + self.buffer.len() as u64 {
            let start_offset = round_to_sector(offset);
            let end_offset =
                (offset + length.max(READ_AHEAD_BYTES)).next_multiple_of(SECTOR_BYTES).min(self.file_bytes);
            // A sector that has failed once stays invalid, so that no frame depends on one that is overwritten later.
            let is_readable = self.find_read_error(start_offset..end_offset).is_none();
            let read_all = || self.file.file.read_to_vec(start_offset, (end_offset - start_offset) as usize).ok();
            self.buffer = match is_readable.then(read_all).flatten() {
                Some(bytes) => bytes,
                None => self.read_sectors(start_offset..end_offset)?,
            };
            self.buffer_offset = start_offset;
        }
        Ok(Some(&self.buffer[(offset - self.buffer_offset) as usize..][..length as usize]))
    }

    /// Reads each sector of `offsets` by itself, and records those that fail.
    fn read_sectors(&mut self, offsets: std::ops::Range<u64>) -> Result<Vec<u8>, StoreError> {
        let (mut bytes, mut sector) = (Vec::new(), Buffer::allocate_aligned(SECTOR_BYTES as usize));
        for offset in offsets.clone().step_by(SECTOR_BYTES as usize) {
            let length = SECTOR_BYTES.min(offsets.end - offset);
            let sector = &mut sector[..length as usize];
            if !self.read_errors.contains_key(&offset) {
                let result = self.file.open_for_sector(length)?.read_at(offset, sector);
                match self.file.get_path().check_io("read", result) {
                    // An earlier frame may have relied on a sector that was readable then.
                    Err(error) if offset < self.file.offset => return Err(error),
                    Err(error) if self.read_errors.len() >= MAX_UNREADABLE_SECTOR_COUNT => return Err(error),
                    Err(error) => _ = self.read_errors.insert(offset, error),
                    Ok(()) => (),
                }
            }
            if self.read_errors.contains_key(&offset) {
                sector.fill(0);
            }
            bytes.extend_from_slice(sector);
        }
        Ok(bytes)
    }
}

/// Returns the offset of the sector that contains `offset`.
fn round_to_sector(offset: u64) -> u64 {
    offset - offset % SECTOR_BYTES
}
