//! `O_PATH` descriptors of the mount's own files, through which it reads and updates the kernel's copy of an inode.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use epochfs_client::metadata::InodeId;
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags};

use crate::caller::CallInspector;
use crate::caller::thread_paths::find_thread_path;

/// `FILEID_INO64_GEN`, the type of a FUSE file system's handles.
const HANDLE_TYPE: u32 = 0x81;

pub struct PathDescriptors {
    mount_point: PathBuf,
    /// The major and the minor number of the mount's device.
    device: OnceLock<(u32, u32)>,
}

impl PathDescriptors {
    pub fn new(mount_point: PathBuf) -> Self {
        Self { mount_point, device: OnceLock::new() }
    }

    /// Records the device of the mount, which must have just been attached, and returns the ID of its FUSE connection.
    pub fn identify_mount(&self) -> io::Result<u32> {
        let root = query_attributes(&open_path(&self.mount_point)?, AtFlags::STATX_DONT_SYNC)?;
        let (major, minor) = *self.device.get_or_init(|| (root.stx_dev_major, root.stx_dev_minor));
        // The kernel's own encoding of the device number.
        Ok(major << 20 | minor)
    }

    pub fn get_mount_point(&self) -> &Path {
        &self.mount_point
    }

    /// Opens the root directory without a request, unless the mount point was moved or covered.
    pub fn open_root(&self) -> Option<OwnedFd> {
        let root = open_path(&self.mount_point).ok()?;
        let found = query_attributes(&root, AtFlags::STATX_DONT_SYNC).ok()?;
        (self.get_device() == Some((found.stx_dev_major, found.stx_dev_minor))).then_some(root)
    }

    pub fn get_device(&self) -> Option<(u32, u32)> {
        self.device.get().copied()
    }

    /// Opens `inode_id` through the descriptor that `thread_id` seeks or sends, or else by its handle, which needs root.
    ///
    /// It can wait for a request to the mount.
    pub fn open_inode(
        &self,
        inode_id: InodeId,
        generation: u64,
        inspector: &CallInspector,
        thread_id: u32,
    ) -> Option<OwnedFd> {
        let is_inode = |descriptor: &OwnedFd| self.is_inode(descriptor, inode_id);
        open_caller_descriptor(inspector, thread_id)
            .filter(is_inode)
            .or_else(|| self.open_handle(inode_id, generation).filter(is_inode))
    }

    /// Opens `inode_id` through any descriptor or mapping of `thread_id`. A mapping needs root.
    pub fn search_process(&self, inode_id: InodeId, thread_id: u32) -> Option<OwnedFd> {
        let directories = ["fd", "map_files"].map(|name| std::fs::read_dir(find_thread_path(thread_id, name)?).ok());
        let mut entries = directories.into_iter().flatten().flatten().flatten();
        entries.find_map(|entry| self.open_inode_by_path(inode_id, &entry.path()))
    }

    /// Opens the kernel's directory `node` by its handle, which needs root.
    pub fn open_directory(&self, node: fuser::INodeNo) -> Option<OwnedFd> {
        self.open_handle(InodeId(node.0), 0).filter(|descriptor| {
            let found = query_attributes(descriptor, AtFlags::STATX_DONT_SYNC);
            found.is_ok_and(|found| self.get_device() == Some((found.stx_dev_major, found.stx_dev_minor)))
        })
    }

    /// Opens `path`, which must refer to `inode_id`.
    pub fn open_inode_by_path(&self, inode_id: InodeId, path: &Path) -> Option<OwnedFd> {
        open_path(path).ok().filter(|descriptor| self.is_inode(descriptor, inode_id))
    }

    fn is_inode(&self, descriptor: &OwnedFd, inode_id: InodeId) -> bool {
        query_attributes(descriptor, AtFlags::STATX_DONT_SYNC).is_ok_and(|found| {
            found.stx_ino == inode_id.0 && self.get_device() == Some((found.stx_dev_major, found.stx_dev_minor))
        })
    }

    #[allow(unsafe_code)]
    fn open_handle(&self, inode_id: InodeId, generation: u64) -> Option<OwnedFd> {
        let root = std::fs::File::open(&self.mount_point).ok()?;
        // The layout of `struct file_handle`: the length of the payload, its type, and the payload.
        let mut handle = [12, HANDLE_TYPE, (inode_id.0 >> 32) as u32, inode_id.0 as u32, generation as u32];
        // SAFETY: `handle` has the length that it states, and a non-negative result is a new descriptor.
        unsafe {
            let result =
                libc::open_by_handle_at(root.as_raw_fd(), handle.as_mut_ptr().cast(), libc::O_PATH | libc::O_CLOEXEC);
            (result >= 0).then(|| OwnedFd::from_raw_fd(result))
        }
    }
}

fn open_caller_descriptor(inspector: &CallInspector, thread_id: u32) -> Option<OwnedFd> {
    let call = inspector.find_system_call(thread_id)?;
    let descriptor = match call.number {
        libc::SYS_lseek | libc::SYS_splice | libc::SYS_copy_file_range => call.arguments[0],
        libc::SYS_sendfile => call.arguments[1],
        _ => return None,
    };
    open_path(&find_thread_path(thread_id, &format!("fd/{}", descriptor as u32))?).ok()
}

fn open_path(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// Makes the kernel look `name` up in `directory`, and returns the inode that it finds.
pub fn lookup_name(directory: &OwnedFd, name: &[u8]) -> rustix::io::Result<InodeId> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    Ok(InodeId(rustix::fs::statx(directory, name, flags, StatxFlags::INO)?.stx_ino))
}

/// Returns the attributes of `descriptor`. With `STATX_DONT_SYNC` in `flags`, the kernel sends no request.
pub fn query_attributes(descriptor: &OwnedFd, flags: AtFlags) -> io::Result<Statx> {
    Ok(rustix::fs::statx(descriptor, "", flags | AtFlags::EMPTY_PATH, StatxFlags::SIZE | StatxFlags::INO)?)
}
