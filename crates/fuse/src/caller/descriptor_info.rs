//! The state of another thread's file descriptor, from `/proc/TID/fdinfo`. Reading it sends no request to the mount.

use epochfs_client::metadata::InodeId;

use crate::caller::thread_paths::find_thread_path;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorInfo {
    pub offset: u64,
    /// `None` before Linux 5.14.
    inode_id: Option<InodeId>,
}

/// Returns the state of `descriptor` in `thread_id`, unless it is closed or refers to another file than `inode_id`.
pub fn find_descriptor(thread_id: u32, descriptor: i32, inode_id: InodeId) -> Option<DescriptorInfo> {
    let text = std::fs::read_to_string(find_thread_path(thread_id, &format!("fdinfo/{descriptor}"))?).ok()?;
    let parse_field = |name| text.lines().find_map(|line| line.strip_prefix(name))?.trim().parse().ok();
    let info = DescriptorInfo { offset: parse_field("pos:")?, inode_id: parse_field("ino:").map(InodeId) };
    info.inode_id.is_none_or(|found_id| found_id == inode_id).then_some(info)
}
