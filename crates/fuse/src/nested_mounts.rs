//! The file systems that are mounted within this one. The kernel drops such a mount when a command removes its directory.

use epochfs_client::Error;
use epochfs_client::metadata::{Attributes, InodeId, Name};

use crate::caller::Caller;
use crate::caller::thread_paths::find_thread_path;
use crate::mount_state::MountState;

/// Splits a path of `mountinfo` into names, and reverses its octal escapes.
fn split_path(path: &[u8]) -> Vec<Name> {
    let decode_name = |name: &[u8]| {
        let mut parts = name.split(|byte| *byte == b'\\');
        let mut decoded = parts.next().unwrap_or_default().to_vec();
        for (digits, rest) in parts.filter_map(<[u8]>::split_first_chunk::<3>) {
            decoded.push(digits.iter().fold(0, |value, digit| value << 3 | digit & 7));
            decoded.extend(rest);
        }
        decoded
    };
    path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()).map(decode_name).collect()
}

/// Returns the mount points of `mountinfo` that lie in the file system `device`, as names from its root.
fn list_mount_points(mountinfo: &[u8], (major, minor): (u32, u32)) -> Vec<Vec<Name>> {
    let split_line =
        |line| <[&[u8]; 5]>::try_from(Vec::from_iter(<[u8]>::split(line, |byte| *byte == b' ').take(5))).ok();
    let (mounts, device) =
        (Vec::from_iter(mountinfo.split(|byte| *byte == b'\n').filter_map(split_line)), format!("{major}:{minor}"));
    let mut paths = Vec::new();
    for [own_id, _, _, root, own_point] in mounts.iter().filter(|fields| fields[2] == device.as_bytes()) {
        for [_, _, _, _, point] in mounts.iter().filter(|fields| fields[1] == *own_id) {
            paths.push(
                [split_path(root), split_path(point).into_iter().skip(split_path(own_point).len()).collect()].concat(),
            );
        }
    }
    paths
}

impl MountState {
    /// Returns the names from `directory_id` to each mount point below it that `caller` has, with the attributes of the first.
    pub async fn list_nested_mounts(
        &self,
        caller: Caller,
        directory_id: InodeId,
    ) -> Result<Vec<(Vec<Name>, Attributes)>, Error> {
        let callers_table = find_thread_path(caller.thread_id, "mountinfo").and_then(|path| std::fs::read(path).ok());
        let table = callers_table.or_else(|| std::fs::read("/proc/self/mountinfo").ok()).unwrap_or_default();
        let paths = self.path_descriptors.get_device().map(|device| list_mount_points(&table, device));
        let mut mounts = Vec::new();
        for names in paths.into_iter().flatten().filter(|names| !names.is_empty()) {
            let inodes =
                Vec::from_iter(self.client.lookup_path(InodeId::ROOT, names.clone()).await?.into_iter().flatten());
            let mut parent_ids = [InodeId::ROOT].into_iter().chain(inodes.iter().map(|inode| inode.inode_id));
            if let Some(index) = parent_ids.position(|id| id == directory_id).filter(|index| *index < inodes.len()) {
                mounts.push((names[index..].to_vec(), inodes[index]));
            }
        }
        Ok(mounts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mount_points_are_relative_to_the_root_also_in_a_bind_mount() {
        let mountinfo = b"1 0 8:1 / / rw - ext4 disk rw
2 1 0:50 / /mnt/pool rw - fuse.epochfs source rw
3 2 0:51 / /mnt/pool/a\\040b/\xff rw - tmpfs tmpfs rw
4 1 0:50 /home /bound rw - fuse.epochfs source rw
5 4 0:52 / /bound/data rw - tmpfs tmpfs rw
6 1 0:53 / /tmp rw - tmpfs tmpfs rw
";
        let expected: [[&[u8]; 2]; 2] = [[b"a b", b"\xff"], [b"home", b"data"]];
        assert_eq!(list_mount_points(mountinfo, (0, 50)), expected);
    }
}
