//! A disk with a file that holds space back, so that a member keeps running when another program fills the file system.
//!
//! The file shrinks only when a write has failed, and in small steps, because that program would take any free space.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_runtime::{Disk, DiskFile, DiskSpace, record_coverage};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const FILE_NAME: &str = "raft-reserve";
const STEP_BYTES: u64 = 64 << 10;
/// The reserve is at most the file system's size divided by this.
const FILE_SYSTEM_DIVISOR: u64 = 8;

#[derive(Debug)]
struct Reserve(Mutex<Arc<dyn DiskFile>>);

impl Reserve {
    /// Repeats `operation` with a smaller reserve for as long as it fails for lack of space.
    fn run_with_retries<T>(&self, mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match operation() {
                Err(error) if error.kind() == io::ErrorKind::StorageFull && self.release_step()? => {}
                result => return result,
            }
        }
    }

    /// Returns `false` if the reserve is empty.
    fn release_step(&self) -> io::Result<bool> {
        let file = self.0.lock();
        let length = file.get_length()?;
        if length > 0 {
            record_coverage("raft: reserve used");
            file.set_length(length.saturating_sub(STEP_BYTES))?;
            // Some file systems reuse blocks only after their release is durable.
            file.sync_data()?;
        }
        Ok(length > 0)
    }
}

#[derive(Debug)]
pub(crate) struct DiskWithReserve {
    disk: Arc<dyn Disk>,
    reserve: Arc<Reserve>,
    max_reserve_bytes: u64,
}

impl DiskWithReserve {
    pub fn open(disk: Arc<dyn Disk>, max_reserve_bytes: u64) -> io::Result<Self> {
        let reserve = Arc::new(Reserve(Mutex::new(disk.open_file(FILE_NAME)?)));
        Ok(Self { disk, reserve, max_reserve_bytes })
    }

    /// Restores the reserve, if that takes at most half of the free part of `space`.
    pub fn fill_reserve(&self, space: DiskSpace) -> io::Result<()> {
        let file = self.reserve.0.lock();
        let length = file.get_length()?;
        let missing_bytes = self.max_reserve_bytes.min(space.total_bytes / FILE_SYSTEM_DIVISOR).saturating_sub(length);
        if missing_bytes == 0 || missing_bytes > space.available_bytes / 2 {
            return Ok(());
        }
        // A compressing file system would allocate nothing for zeros.
        let mut bytes = vec![0; missing_bytes as usize];
        SmallRng::seed_from_u64(length).fill_bytes(&mut bytes);
        match file.write_at(length, &mut [IoSlice::new(&bytes)]) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result.and_then(|()| file.sync_data()),
        }
    }
}

impl Disk for DiskWithReserve {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.reserve.run_with_retries(|| self.disk.open_file(name))?;
        Ok(Arc::new(FileWithReserve { file, reserve: self.reserve.clone() }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.disk.get_space()
    }

    fn is_in_memory(&self) -> bool {
        self.disk.is_in_memory()
    }
}

#[derive(Debug)]
struct FileWithReserve {
    file: Arc<dyn DiskFile>,
    reserve: Arc<Reserve>,
}

impl DiskFile for FileWithReserve {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        // A partial write advances the slices.
        self.reserve.run_with_retries(|| self.file.write_at(offset, &mut buffers.to_vec()))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.file.get_allocated_bytes()
    }

    fn get_identity(&self) -> io::Result<u128> {
        self.file.get_identity()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.reserve.run_with_retries(|| self.file.set_length(length))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn reload_from_disk(&self) -> io::Result<()> {
        self.file.reload_from_disk()
    }
}

#[cfg(test)]
mod tests {
    use epochfs_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn writes_to_a_full_file_system_succeed_until_the_reserve_is_empty() {
        let memory_disk = Arc::new(MemoryDisk::new("disk", 100 * STEP_BYTES));
        let disk = DiskWithReserve::open(memory_disk.clone(), 3 * STEP_BYTES).unwrap();
        disk.fill_reserve(disk.get_space().unwrap()).unwrap();
        let (file, bytes) = (disk.open_file("file").unwrap(), vec![1; STEP_BYTES as usize]);
        let results = [0, 1, 2, 3].map(|index| {
            memory_disk.set_capacity(memory_disk.get_used_bytes());
            file.write_at(index * STEP_BYTES, &mut [IoSlice::new(&bytes)]).map_err(|error| error.kind())
        });
        assert_eq!(results, [Ok(()), Ok(()), Ok(()), Err(io::ErrorKind::StorageFull)]);
    }
}
