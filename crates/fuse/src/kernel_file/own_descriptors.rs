//! The mount's own descriptors of its files. Each lasts for one call, because it would make `umount` fail.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use fuser::FileHandle;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags};

use super::KernelFile;
use crate::kernel_calls::run_kernel_call;
use crate::mount_state::MountState;

/// The handle of each such descriptor. No read through it sends a request.
pub const OWN_HANDLE: FileHandle = FileHandle(u64::MAX - 2);
/// The lookup of an alias needs the root directory's lock, whose holder can wait for the request that needs the call.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// A call can wait for another mount, and a `close` must not.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OwnCall {
    /// The `statx` of a [`epochfs_kernel_cache::KernelCall::Refresh`].
    Refresh,
    /// The replies to its requests must have no effect on the kernel's inode, and must not wait for its state.
    Other,
}

/// The threads of this process that are using a descriptor.
#[derive(Default)]
pub(super) struct OwnThreads(Mutex<FxHashMap<u32, OwnCall>>);

impl OwnThreads {
    pub fn find_call(&self, thread_id: u32) -> Option<OwnCall> {
        self.0.lock().get(&thread_id).copied()
    }

    fn run_call<T>(&self, kind: OwnCall, call: impl FnOnce() -> T) -> T {
        let thread_id = nix::unistd::gettid().as_raw() as u32;
        self.0.lock().insert(thread_id, kind);
        let result = call();
        self.0.lock().remove(&thread_id);
        result
    }
}

impl MountState {
    /// Returns whether `thread_id` is one of the mount's, and is using a descriptor for a kernel call.
    pub fn is_own_thread(&self, thread_id: u32) -> bool {
        self.kernel_files.own_threads.find_call(thread_id).is_some()
    }
}

/// Opens the inode of an `O_PATH` descriptor for reading.
pub(super) fn open_for_reading(descriptor: &OwnedFd) -> Option<OwnedFd> {
    let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
    rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()
}

impl KernelFile {
    /// Waits until the mount has closed its descriptors, so that an `umount` after the last `close` succeeds.
    pub async fn wait_for_own_descriptors(&self) {
        tokio::time::timeout(CLOSE_TIMEOUT, self.descriptor_users.closed()).await.ok();
    }

    /// Runs `call` with an `O_PATH` descriptor of the file. Without `may_wait`, it opens that without a directory's lock.
    pub(super) async fn run_with_descriptor<T: Send + 'static>(
        self: &Arc<Self>,
        mount: &Arc<MountState>,
        (kind, may_wait): (OwnCall, bool),
        call: impl FnOnce(&OwnedFd) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let (file, mount, user) = (self.clone(), mount.clone(), self.descriptor_users.subscribe());
        let (open_sender, open_receiver) = tokio::sync::oneshot::channel();
        let result = run_kernel_call(move || {
            let (_user, threads) = (user, &mount.kernel_files.own_threads);
            let descriptor = threads.run_call(OwnCall::Other, || file.open_descriptor(&mount, may_wait))?;
            open_sender.send(()).ok()?;
            threads.run_call(kind, || call(&descriptor))
        });
        // The call does not start once the receiver is closed.
        let timeout = async {
            let mut open_receiver = open_receiver;
            if tokio::time::timeout(OPEN_TIMEOUT, &mut open_receiver).await.is_err() {
                open_receiver.close();
                if open_receiver.try_recv().is_err() {
                    return None;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            result = result => result,
            result = timeout => result,
        }
    }

    fn open_descriptor(&self, mount: &MountState, may_wait: bool) -> Option<OwnedFd> {
        let (inode_id, descriptors, thread_ids) =
            (self.inode_id, &mount.path_descriptors, self.state.lock().thread_ids);
        let generation = mount.generations.find_generation(inode_id)?;
        let open_alias = || descriptors.open_inode_by_path(inode_id, &mount.inode_aliases.get_path(inode_id));
        (descriptors.open_inode(inode_id, generation, &mount.inspector, thread_ids[0]))
            .or_else(|| thread_ids.into_iter().find_map(|thread_id| descriptors.search_process(inode_id, thread_id)))
            .or_else(|| may_wait.then(open_alias)?)
    }
}
