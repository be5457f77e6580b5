//! The accesses that reach the client library as no read of a file.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{AccessState, InodeId};
use fuser::{FileHandle, INodeNo, OpenAccMode, OpenFlags};

use crate::mount_state::MountState;

/// The handle of each directory that is open with `O_NOATIME`. Other directories have handle 0, and no file has either.
pub const NO_ATIME_DIRECTORY_HANDLE: FileHandle = FileHandle(u64::MAX - 1);

const OPEN_FILE_INTERVAL: Duration = Duration::from_secs(3600);

/// Returns whether a descriptor with `flags` can update the access time.
pub fn updates_access_time(flags: OpenFlags) -> bool {
    flags.0 & libc::O_NOATIME == 0 && flags.acc_mode() != OpenAccMode::O_WRONLY
}

impl MountState {
    /// Counts each open file as read, because loads from a mapping's cached pages reach no file system.
    pub async fn record_open_files(self: Arc<Self>) {
        loop {
            tokio::time::sleep(OPEN_FILE_INTERVAL).await;
            self.files.list_files().iter().for_each(|file| file.get_file().record_access());
        }
    }

    /// Records a read of a directory or a symbolic link.
    pub fn record_access(&self, inode: INodeNo) {
        if let Some(attributes) = self.kernel_inodes.find_attributes(inode) {
            let (access_time, change_time) = (attributes.atime.into(), attributes.ctime.into());
            self.client
                .record_access(InodeId(inode.0), AccessState { access_time, change_time, is_regular_file: false });
        }
    }
}
