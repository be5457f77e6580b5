//! A machine: an address, disks and clocks, which outlive its processes.

use std::sync::{Arc, Weak};
use std::time::Duration;

use epochfs_runtime::MemoryDisk;
use parking_lot::Mutex;

use super::{Process, World};

/// Large enough for any workload, so that a disk is full only when a fault makes it so.
const DISK_CAPACITY_BYTES: u64 = 4 << 30;

/// Returns the address at which the process of the machine `name` can listen.
pub fn get_address(name: &str) -> String {
    format!("{name}:7000")
}

/// A machine, which runs one process at a time.
pub struct Machine {
    /// The simulation.
    pub world: Arc<World>,
    /// The host name.
    pub name: Arc<str>,
    disks: Mutex<Vec<Arc<MemoryDisk>>>,
    hung_disks: Mutex<Vec<Arc<MemoryDisk>>>,
    process: Mutex<Weak<Process>>,
    pub(super) conditions: Mutex<Conditions>,
}

/// What distinguishes a machine from an ideal one.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    pub extra_disk_delay: Duration,
    /// No disk operation completes before this time of the simulation.
    pub disk_hang_end_time: Duration,
    pub wall_clock_offset: Duration,
    pub boot_clock_offset: Duration,
    has_old_disks: bool,
}

impl Machine {
    /// Creates a machine with `disk_count` empty disks.
    pub fn new(world: &Arc<World>, name: &str, disk_count: usize) -> Arc<Self> {
        let machine = Self {
            world: world.clone(),
            name: name.into(),
            disks: Mutex::default(),
            hung_disks: Mutex::default(),
            process: Mutex::default(),
            conditions: Mutex::default(),
        };
        machine.install_empty_disks(disk_count);
        Arc::new(machine)
    }

    /// Returns the address at which the machine's process can listen.
    pub fn get_address(&self) -> String {
        get_address(&self.name)
    }

    /// Powers the machine on if necessary, and starts a process without tasks.
    pub fn start_process(self: &Arc<Self>) -> Arc<Process> {
        assert!(self.get_process().is_none(), "{} already runs a process", self.name);
        self.world.network.power_on(&self.world, &self.name);
        let process = Process::new(self.clone());
        *self.process.lock() = Arc::downgrade(&process);
        process
    }

    /// Returns the process, unless it has crashed.
    pub fn get_process(&self) -> Option<Arc<Process>> {
        self.process.lock().upgrade().filter(|process| !process.has_crashed())
    }

    /// Ends the process without closing its connections, and loses or tears what is not synced.
    pub fn lose_power(&self) {
        self.world.network.power_off(&self.name);
        if let Some(process) = self.get_process() {
            process.kill();
        }
        for disk in self.get_disks() {
            disk.lose_power(self.world.draw_value(0..u64::MAX));
        }
    }

    /// Returns the disks.
    pub fn get_disks(&self) -> Vec<Arc<MemoryDisk>> {
        self.disks.lock().clone()
    }

    /// Returns copies of the disks, as a power loss would leave them now.
    pub fn copy_disks(&self) -> Vec<Arc<MemoryDisk>> {
        self.get_disks()
            .iter()
            .map(|disk| Arc::new(disk.copy_after_power_loss(self.world.draw_value(0..u64::MAX))))
            .collect()
    }

    /// Powers the machine off, and replaces its disks.
    pub fn replace_disks(&self, disks: Vec<Arc<MemoryDisk>>) {
        self.lose_power();
        disks.iter().for_each(|disk| disk.set_capacity(DISK_CAPACITY_BYTES));
        *self.disks.lock() = disks;
        self.mark_disks_as_old();
    }

    /// Records that a start may find an earlier state than the last run has left.
    pub fn mark_disks_as_old(&self) {
        self.conditions.lock().has_old_disks = true;
    }

    /// Returns whether [`Machine::mark_disks_as_old`] was called since the disks were last empty.
    pub fn has_old_disks(&self) -> bool {
        self.conditions.lock().has_old_disks
    }

    /// Powers the machine off, and replaces its disks with empty ones.
    pub fn erase_disks(&self) {
        self.lose_power();
        self.install_empty_disks(self.get_disks().len());
    }

    fn install_empty_disks(&self, disk_count: usize) {
        let create_disk = |index| Arc::new(MemoryDisk::new(&format!("{}/{index}", self.name), DISK_CAPACITY_BYTES));
        *self.disks.lock() = (0..disk_count).map(create_disk).collect();
        self.conditions.lock().has_old_disks = false;
    }

    /// Makes every disk operation take up to `delay` longer.
    pub fn set_extra_disk_delay(&self, delay: Duration) {
        self.conditions.lock().extra_disk_delay = delay;
    }

    /// Makes the disk operations that start within `duration` hang until its end.
    pub fn hang_disks(&self, duration: Duration) {
        self.conditions.lock().disk_hang_end_time = self.world.get_time() + duration;
    }

    /// Makes the operations of the disk with `index` hang for ever.
    pub fn hang_disk(&self, index: usize) {
        self.hung_disks.lock().push(self.get_disks()[index].clone());
    }

    pub(super) fn is_disk_hung(&self, disk: &Arc<MemoryDisk>) -> bool {
        self.hung_disks.lock().iter().any(|hung_disk| Arc::ptr_eq(hung_disk, disk))
    }

    /// Exchanges the disk with `index` for an empty one. A process keeps the handles that it has.
    pub fn install_empty_disk(&self, index: usize) {
        self.disks.lock()[index] = Arc::new(MemoryDisk::new(&format!("{}/{index}", self.name), DISK_CAPACITY_BYTES));
    }

    /// Moves the wall clock forward by `step`.
    pub fn advance_wall_clock(&self, step: Duration) {
        self.conditions.lock().wall_clock_offset += step;
    }

    /// Moves the boot clock forward by `step`.
    pub fn advance_boot_clock(&self, step: Duration) {
        self.conditions.lock().boot_clock_offset += step;
    }

    /// Moves the wall clock back by `step`, which earlier steps forward must cover.
    pub fn rewind_wall_clock(&self, step: Duration) {
        self.conditions.lock().wall_clock_offset -= step;
    }

    /// Sets the wall clock to a random time, and advances the boot clock by `boot_clock_step`.
    pub fn jump_clocks(&self, boot_clock_step: Duration) {
        let mut conditions = self.conditions.lock();
        conditions.wall_clock_offset = self.world.draw_duration(10_000_000_000);
        conditions.boot_clock_offset += boot_clock_step;
    }
}
