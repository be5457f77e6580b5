//! A process's handles to a disk. The process can crash between any two operations, and then changes nothing more.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, DiskFile, DiskSpace, MemoryDisk};
use epochfs_store::DiskOpener;

use super::{CrashTrigger, Process, World};

/// Returns the content of the file `name`.
pub fn read_file(disk: &MemoryDisk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    file.read_to_vec(0, file.get_length()? as usize)
}

/// Changes a random bit of the file `name`, within 64 bytes that are not all zero. Most of a database file is unused.
pub fn flip_used_bit(world: &World, disk: &MemoryDisk, name: &str) -> io::Result<()> {
    const UNIT_BYTES: usize = 64;
    let content = read_file(disk, name)?;
    let units = content.chunks(UNIT_BYTES).enumerate().filter(|(_, unit)| unit.iter().any(|&byte| byte != 0));
    let used_indexes: Vec<_> = units.map(|(index, _)| index).collect();
    // A uniform choice would almost never hit a file's header.
    let index_count = used_indexes.len().min(world.draw_option([8, usize::MAX, usize::MAX, usize::MAX]));
    let unit_index = world.draw_item(&used_indexes[..index_count]).unwrap_or(0);
    disk.flip_bit(name, (unit_index * UNIT_BYTES * 8 + world.draw_value(0..UNIT_BYTES * 8)) as u64)
}

impl std::fmt::Debug for Process {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.machine.name)
    }
}

#[derive(Debug)]
pub(super) struct ProcessDisk {
    pub disk: Arc<MemoryDisk>,
    pub process: Arc<Process>,
}

impl Disk for ProcessDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        Ok(Arc::new(ProcessFile {
            file: self.process.observe_disk_result(self.disk.open_file(name))?,
            process: self.process.clone(),
        }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.observe_disk_result(self.disk.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.observe_disk_result(self.disk.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.observe_disk_result(self.disk.sync_directory())
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.disk.get_space()
    }

    fn get_name(&self) -> String {
        self.disk.get_name()
    }

    fn get_simulated_delay(&self) -> Option<Duration> {
        self.process.machine.is_disk_hung(&self.disk).then_some(Duration::from_secs(86_400))
    }
}

impl DiskOpener for Process {
    fn open_disk(&self, name: &str, _may_create: bool) -> io::Result<Arc<dyn Disk>> {
        self.open_disks().into_iter().find(|disk| disk.get_name() == name).ok_or(io::ErrorKind::NotFound.into())
    }
}

#[derive(Debug)]
struct ProcessFile {
    file: Arc<dyn DiskFile>,
    process: Arc<Process>,
}

impl DiskFile for ProcessFile {
    fn get_identity(&self) -> io::Result<u128> {
        self.file.get_identity()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.process.observe_disk_result(self.file.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.machine.world.record_trace((offset, buffers.iter().map(|buffer| buffer.len()).sum::<usize>()));
        self.process.observe_disk_result(self.file.write_at(offset, buffers))
    }

    fn reload_from_disk(&self) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.observe_disk_result(self.file.reload_from_disk())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.observe_disk_result(self.file.set_length(length))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.process.pass_trigger(CrashTrigger::DiskOperation)?;
        self.process.observe_disk_result(self.file.sync_data())
    }
}
