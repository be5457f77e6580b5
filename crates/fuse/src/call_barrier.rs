//! Detects the end of a file's write calls without inspecting their callers.
//!
//! The kernel holds a file's inode lock throughout each write call, and exclusively during `removexattr`. The mount
//! therefore calls `removexattr` on the file itself. When that request arrives, no write call is running.

use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use epochfs_client::metadata::InodeId;
use fuser::{Errno, FileAttr, FileType, INodeNo};

use crate::attributes::PREFERRED_IO_BYTES;
use crate::io_uring::probe::{PROBE_INODE_ID, build_probe_attributes};
use crate::mount_state::MountState;
use crate::open_inode::OpenInode;
use crate::replies::KernelAttributes;

/// The kernel checks no permission for this namespace, and the mount stores nothing in it.
const BARRIER_ATTRIBUTE_NAME: &str = "system.epochfs_barrier";
/// The name in a barrier of the page guard, which keeps the inode lock until the size fence is removed.
pub const FENCE_ATTRIBUTE_NAME: &str = "system.epochfs_fence";

/// Unlisted names in the root directory, through which the mount reaches the kernel's inode of any open file.
///
/// Unlike a file handle they need no privilege, and unlike the file's own name they survive `rename` and `unlink`.
pub struct InodeAliases {
    mount_point: PathBuf,
    /// It is random, so that no other process uses these names.
    name_prefix: String,
}

impl InodeAliases {
    pub fn new(mount_point: PathBuf) -> Self {
        Self { mount_point, name_prefix: format!(".epochfs-{:016x}-", RandomState::new().hash_one(0)) }
    }

    pub fn get_path(&self, inode_id: InodeId) -> PathBuf {
        self.mount_point.join(format!("{}{}", self.name_prefix, inode_id.0))
    }

    pub fn parse_name(&self, name: &OsStr) -> Option<InodeId> {
        name.to_str()?.strip_prefix(&self.name_prefix)?.parse().ok().map(InodeId)
    }
}

/// The barriers of one inode. One runs at a time, and at most one more is queued.
#[derive(Default)]
pub struct CallBarrier {
    is_queued: AtomicBool,
    mutex: tokio::sync::Mutex<()>,
}

impl OpenInode {
    /// Waits until the present barriers have ended. One would make an `umount` after the last `close` fail with `EBUSY`.
    pub async fn wait_for_call_barriers(&self) {
        drop(self.call_barrier.mutex.lock().await);
    }
}

impl MountState {
    /// Answers the lookup of an alias without a request to the cluster.
    pub fn lookup_alias(self: &Arc<Self>, inode_id: InodeId) -> Result<KernelAttributes, Errno> {
        if inode_id == PROBE_INODE_ID {
            return Ok(build_probe_attributes());
        }
        let attributes = self.kernel_files.find_file(inode_id).ok_or(Errno::ENOENT)?.get_last_attributes();
        self.record_file_entry(attributes);
        // The kernel then ignores all attributes of the reply except the type.
        self.notifier.invalidate_attributes(inode_id);
        Ok(KernelAttributes::from_local_copy(attributes))
    }

    /// Waits until the running write calls of `inode_id` have ended. The barrier continues if the future is dropped.
    pub async fn run_call_barrier(&self, inode_id: InodeId, inode: Arc<OpenInode>) {
        let path = self.inode_aliases.get_path(inode_id);
        let barrier = async move {
            let _guard = inode.call_barrier.mutex.lock().await;
            send_barrier(path).await
        };
        tokio::spawn(barrier).await.ok();
    }

    /// Ends the unfinished write call of `inode` as soon as the kernel has ended it.
    pub fn start_call_barrier(&self, inode_id: InodeId, inode: &Arc<OpenInode>) {
        if inode.call_barrier.is_queued.swap(true, Ordering::SeqCst) {
            return;
        }
        let (inode, path) = (inode.clone(), self.inode_aliases.get_path(inode_id));
        epochfs_runtime::start_detached_task(async move {
            let _guard = inode.call_barrier.mutex.lock().await;
            inode.call_barrier.is_queued.store(false, Ordering::SeqCst);
            let result = send_barrier(path).await;
            if result != Err(rustix::io::Errno::OPNOTSUPP) && inode.split_calls.has_protection() {
                tracing::warn!(
                    ?result,
                    "cannot reach an open file through the mount point, so other calls on it can wait for 10 s. \
                     Do not move, cover or detach a mount that is in use"
                );
            }
        });
    }
}

pub fn build_alias_attributes(inode_id: InodeId, size: u64) -> FileAttr {
    FileAttr {
        ino: INodeNo(inode_id.0),
        size,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: FileType::RegularFile,
        perm: 0,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

/// Waits for the inode lock of the file that `descriptor` refers to, and returns whether it has got that.
pub fn send_barrier_through(descriptor: &OwnedFd) -> bool {
    let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
    rustix::fs::removexattr(path, BARRIER_ATTRIBUTE_NAME) == Err(rustix::io::Errno::OPNOTSUPP)
}

pub fn send_fence_barrier(descriptor: &OwnedFd) {
    rustix::fs::removexattr(format!("/proc/self/fd/{}", descriptor.as_raw_fd()), FENCE_ATTRIBUTE_NAME).ok();
}

async fn send_barrier(alias_path: PathBuf) -> rustix::io::Result<()> {
    epochfs_runtime::run_blocking(|| rustix::fs::lremovexattr(alias_path, BARRIER_ATTRIBUTE_NAME)).await
}
