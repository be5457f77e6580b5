//! A caller's groups and capabilities, which FUSE does not send, for the checks that the kernel cannot make.

use std::ops::RangeInclusive;

use epochfs_client::metadata::{MAX_USER_LIST_LENGTH, User};
use procfs::process::Process;

const CAP_DAC_OVERRIDE_MASK: u64 = 1 << 1;
const CAP_FOWNER_MASK: u64 = 1 << 3;

/// Returns `None` for a thread outside the mount's PID namespace.
pub fn read_user(thread_id: u32) -> Option<User> {
    let status = Process::new(thread_id as i32).ok()?.status().ok()?;
    let list_override_ids = |capability_mask| match status.capeff & capability_mask {
        0 => Some(Vec::new()),
        _ => read_mapped_user_ids(thread_id),
    };
    let group_ids = Vec::from_iter(status.groups.iter().copied().chain([status.fgid]));
    Some(User {
        user_id: status.fuid,
        group_ids: (group_ids.len() <= MAX_USER_LIST_LENGTH).then_some(group_ids),
        owner_override_ids: list_override_ids(CAP_FOWNER_MASK)?,
        mode_override_ids: list_override_ids(CAP_DAC_OVERRIDE_MASK)?,
    })
}

/// Returns the IDs that the user namespace of `thread_id` maps. Its capabilities apply only to their inodes.
fn read_mapped_user_ids(thread_id: u32) -> Option<Vec<RangeInclusive<u32>>> {
    let parse_range = |line: &str| {
        let mut numbers = line.split_ascii_whitespace().skip(1).map(|field| field.parse::<u32>().ok());
        let (first_id, id_count) = (numbers.next()??, numbers.next()??);
        Some(first_id..=first_id.checked_add(id_count.checked_sub(1)?)?)
    };
    std::fs::read_to_string(format!("/proc/{thread_id}/uid_map")).ok()?.lines().map(parse_range).collect()
}
