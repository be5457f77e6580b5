use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Duration;
use epochfs_runtime::{Disk, DiskFile, DiskSpace};
#[derive(Debug)] pub struct NullDisk(pub Arc<dyn Disk>);
#[derive(Debug)] struct NullFile(Arc<dyn DiskFile>, bool);
impl Disk for NullDisk {
    fn open_file(&self, n: &str) -> io::Result<Arc<dyn DiskFile>> { Ok(Arc::new(NullFile(self.0.open_file(n)?, false))) }
    fn open_direct_file(&self, n: &str) -> io::Result<Arc<dyn DiskFile>> { Ok(Arc::new(NullFile(self.0.open_file(n)?, n.starts_with("segment")))) }
    fn list_files(&self) -> io::Result<Vec<String>> { self.0.list_files() }
    fn rename_file(&self, a: &str, b: &str) -> io::Result<()> { self.0.rename_file(a, b) }
    fn remove_file(&self, n: &str) -> io::Result<()> { self.0.remove_file(n) }
    fn sync_directory(&self) -> io::Result<()> { self.0.sync_directory() }
    fn get_space(&self) -> io::Result<DiskSpace> { self.0.get_space().map(|_| DiskSpace { total_bytes: 1 << 40, available_bytes: 1 << 40 }) }
    fn get_name(&self) -> String { self.0.get_name() }
}
impl DiskFile for NullFile {
    fn read_at(&self, o: u64, b: &mut [u8]) -> io::Result<()> { self.0.read_at(o, b) }
    fn write_at(&self, o: u64, b: &mut [IoSlice<'_>]) -> io::Result<()> {
        if !self.1 { return self.0.write_at(o, b); }
        std::thread::sleep(Duration::from_nanos(b.iter().map(|b| b.len() as u64).sum::<u64>() / 4));
        Ok(())
    }
    fn reload_from_disk(&self) -> io::Result<()> { self.0.reload_from_disk() }
    fn get_identity(&self) -> io::Result<u128> { self.0.get_identity() }
    fn get_length(&self) -> io::Result<u64> { self.0.get_length() }
    fn set_length(&self, l: u64) -> io::Result<()> { self.0.set_length(l) }
    fn sync_data(&self) -> io::Result<()> { std::thread::sleep(Duration::from_micros(100)); Ok(()) }
}
