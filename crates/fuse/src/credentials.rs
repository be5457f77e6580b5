//! The permission check of an open that the kernel leaves to the mount.

use epochfs_client::metadata::Attributes;
use fuser::{OpenAccMode, OpenFlags};
use procfs::process::Process;

pub const CAP_DAC_OVERRIDE_MASK: u64 = 1 << 1;

/// The identity with which a thread accesses files.
pub struct Credentials {
    user_id: u32,
    group_ids: Vec<u32>,
    can_override_mode: bool,
}

impl Credentials {
    /// Returns `None` for a thread outside the mount's PID namespace.
    pub fn read_from_thread(thread_id: u32) -> Option<Self> {
        let status = Process::new(thread_id as i32).ok()?.status().ok()?;
        Some(Self {
            user_id: status.fuid,
            group_ids: status.groups.into_iter().chain([status.fgid]).collect(),
            // Another user has the capability only within its own user namespace.
            can_override_mode: status.fuid == 0 && status.capeff & CAP_DAC_OVERRIDE_MASK != 0,
        })
    }

    /// Returns whether the mode of `file` permits an open with `flags`.
    pub fn may_open(&self, file: &Attributes, flags: OpenFlags) -> bool {
        let access_bits = match flags.acc_mode() {
            OpenAccMode::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => 0o4,
            OpenAccMode::O_WRONLY => 0o2,
            _ => 0o6,
        };
        let granted_bits = if file.user_id == self.user_id {
            file.mode >> 6
        } else if self.group_ids.contains(&file.group_id) {
            file.mode >> 3
        } else {
            file.mode
        };
        self.can_override_mode || granted_bits & access_bits == access_bits
    }
}
