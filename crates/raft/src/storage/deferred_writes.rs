//! Keeps the changes of a database file in memory until a start has accepted what redb has recovered.
//!
//! redb takes a commit with an unreadable page for a torn one, and durably returns to the previous commit while it opens
//! the file. If the read error was temporary, that would destroy an intact commit.

use std::io;

use epochfs_runtime::DiskFile;

use crate::storage::database::read_or_zero_sectors;

#[derive(Debug)]
pub(crate) enum FileOperation {
    /// Writes the first sector from the header's copy, which must stay unchanged meanwhile.
    RestoreHeader(Vec<u8>),
    Write {
        offset: u64,
        bytes: Vec<u8>,
    },
    SetLength(u64),
    Sync,
}

impl FileOperation {
    /// Returns the offset and the bytes that it writes.
    fn get_write(&self) -> Option<(u64, &[u8])> {
        match self {
            Self::RestoreHeader(bytes) => Some((0, bytes)),
            Self::Write { offset, bytes } => Some((*offset, bytes)),
            Self::SetLength(_) | Self::Sync => None,
        }
    }
}

#[derive(Debug)]
pub(crate) struct DeferredWrites {
    /// In the order in which the file must get them.
    pub operations: Vec<FileOperation>,
    /// Set while redb verifies its last commit, whose pages a power loss may have torn. Such a page reads as zeros.
    pub is_recovering: bool,
    /// Whether the database may lack a commit because of a read error.
    pub has_read_errors: bool,
}

impl DeferredWrites {
    /// Returns the length that `file` will have.
    pub fn get_length(&self, file: &dyn DiskFile) -> io::Result<u64> {
        Ok(self.operations.iter().fold(file.get_length()?, |length, operation| match operation {
            FileOperation::SetLength(new_length) => *new_length,
            _ => operation.get_write().map_or(length, |(offset, bytes)| length.max(offset + bytes.len() as u64)),
        }))
    }

    /// Fills `buffer` with the bytes that `file` will have at `offset`.
    pub fn read_at(&mut self, file: &dyn DiskFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end_offset = offset + buffer.len() as u64;
        let mut writes = self.operations.iter().filter_map(FileOperation::get_write);
        if !writes.any(|(start, bytes)| start <= offset && end_offset <= start + bytes.len() as u64) {
            let is_resized = self.operations.iter().any(|operation| matches!(operation, FileOperation::SetLength(_)));
            let stored_end_offset = if is_resized { file.get_length()?.clamp(offset, end_offset) } else { end_offset };
            let (stored_part, added_part) = buffer.split_at_mut((stored_end_offset - offset) as usize);
            added_part.fill(0);
            if offset > 0 && self.is_recovering && !stored_part.is_empty() {
                self.has_read_errors |= !read_or_zero_sectors(file, offset, stored_part)?.is_empty();
            } else if !stored_part.is_empty() {
                file.read_at(offset, stored_part)?;
            }
        }
        let get_index = |file_offset: u64| (file_offset.clamp(offset, end_offset) - offset) as usize;
        for operation in &self.operations {
            if let FileOperation::SetLength(length) = operation {
                buffer[get_index(*length)..].fill(0);
            } else if let Some((start, bytes)) = operation.get_write() {
                let target = &mut buffer[get_index(start)..get_index(start + bytes.len() as u64)];
                let source = bytes.get(offset.saturating_sub(start) as usize..).unwrap_or_default();
                target.copy_from_slice(&source[..target.len()]);
            }
        }
        Ok(())
    }
}
