//! A caller's groups and capabilities, which FUSE does not send, for the checks that the kernel cannot make.

use std::ops::RangeInclusive;

use epochfs_client::metadata::{MAX_USER_LIST_LENGTH, User};
use procfs::FromRead;
use procfs::process::Status;

use crate::caller::Caller;
use crate::caller::thread_paths::find_thread_path;

pub const CAP_CHOWN_MASK: u64 = 1;
pub const CAP_DAC_OVERRIDE_MASK: u64 = 1 << 1;
pub const CAP_DAC_READ_SEARCH_MASK: u64 = 1 << 2;
pub const CAP_FOWNER_MASK: u64 = 1 << 3;
pub const CAP_FSETID_MASK: u64 = 1 << 4;
pub const CAP_LINUX_IMMUTABLE_MASK: u64 = 1 << 9;

fn read_thread_status(thread_id: u32) -> Option<Status> {
    // The thread's name can be any bytes.
    let bytes = std::fs::read(find_thread_path(thread_id, "status")?).ok()?;
    Status::from_read(String::from_utf8_lossy(&bytes).as_bytes()).ok()
}

/// Returns `None` if the kernel acts for `user_id` in a thread of another user, as io_uring and overlayfs can.
fn read_status(thread_id: u32, user_id: u32) -> Option<Status> {
    read_thread_status(thread_id).filter(|status| status.fuid == user_id)
}

/// Returns whether the kernel acts for `user_id` in a visible thread of another user.
pub fn has_other_user(thread_id: u32, user_id: u32) -> bool {
    read_thread_status(thread_id).is_some_and(|status| status.fuid != user_id)
}

/// Returns whether a change of a file's contents by `caller` keeps its setuid and setgid bits.
///
/// As in Linux, the capability of a nested user namespace does not count. Only root keeps them if the thread is not visible.
pub fn may_keep_set_id_bits(caller: Caller) -> bool {
    match caller.user_id.and_then(|user_id| read_status(caller.thread_id, user_id)) {
        Some(status) => {
            status.capeff & CAP_FSETID_MASK != 0 && read_user_map(caller.thread_id).is_some_and(|map| is_own_map(&map))
        }
        None => caller.user_id == Some(0),
    }
}

fn read_user_map(thread_id: u32) -> Option<String> {
    std::fs::read_to_string(find_thread_path(thread_id, "uid_map")?).ok()
}

/// Returns whether `user_map` is that of the mount's user namespace, or of a nested one with all of its IDs.
fn is_own_map(user_map: &str) -> bool {
    std::fs::read_to_string("/proc/self/uid_map").is_ok_and(|own_map| own_map == user_map)
}

/// Returns `None` for a thread outside the mount's PID namespace, or of another user than `user_id`.
pub fn read_user(thread_id: u32, user_id: u32) -> Option<User> {
    let status = read_status(thread_id, user_id)?;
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

/// Returns whether `thread_id` of `user_id` has a capability of `capability_mask` for the inodes of `owner_id`.
pub fn has_capability(thread_id: u32, user_id: u32, capability_mask: u64, owner_id: u32) -> bool {
    read_status(thread_id, user_id).is_some_and(|status| status.capeff & capability_mask != 0)
        && read_mapped_user_ids(thread_id).is_some_and(|ranges| ranges.iter().any(|ids| ids.contains(&owner_id)))
}

/// Returns the IDs that the user namespace of `thread_id` maps. Its capabilities apply only to their inodes.
fn read_mapped_user_ids(thread_id: u32) -> Option<Vec<RangeInclusive<u32>>> {
    let user_map = read_user_map(thread_id)?;
    // The second field has the reader's IDs, or those of the parent namespace if the reader shares the namespace.
    let is_own_map = is_own_map(&user_map);
    let parse_range = |line: &str| {
        let mut numbers = line.split_ascii_whitespace().map(|field| field.parse::<u32>().ok());
        let (inner_id, outer_id, id_count) = (numbers.next()??, numbers.next()??, numbers.next()??);
        let first_id = if is_own_map { inner_id } else { outer_id };
        Some(first_id..=first_id.checked_add(id_count.checked_sub(1)?)?)
    };
    user_map.lines().map(parse_range).collect()
}
