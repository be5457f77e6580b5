//! Sends the tables that have an entry for each of the kernel's inodes, which can be millions.
//!
//! They are sent while calls continue. The pause then handles only the entries that have changed since, or are in use.

use std::io;
use std::sync::Arc;

use epochfs_client::metadata::InodeId;
use fuser::INodeNo;
use serde::{Deserialize, Serialize};

use super::channel::Channel;
use super::pause::wait_for_callers;
use super::{Instruction, Obstacle, TableChanges};
use crate::kernel_file::{KernelFile, KernelFileEntry, ReceivedFiles};
use crate::kernel_inodes::{KernelInode, KernelInodeTable};
use crate::kernel_permissions::{InodePermissions, PermissionTable};
use crate::mount_state::MountState;

/// Entries of one message, which are copied under one lock of their table.
const BATCH_ENTRY_COUNT: usize = 2048;
/// Each round sends what has changed during the previous one. The last is one with at most this many entries.
const SMALL_ROUND_ENTRY_COUNT: usize = 8192;
const MAX_ROUND_COUNT: usize = 5;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct InodeChanges {
    pub files: TableChanges<InodeId, KernelFileEntry>,
    pub other_inodes: TableChanges<INodeNo, KernelInode>,
    pub permissions: TableChanges<INodeNo, InodePermissions>,
}

/// The tables record their changes until it is dropped.
pub(super) struct TableTransfer<'a>(&'a MountState);

impl Drop for TableTransfer<'_> {
    fn drop(&mut self) {
        self.0.set_table_tracking(false);
    }
}

impl<'a> TableTransfer<'a> {
    pub fn start(state: &'a MountState) -> Self {
        state.set_table_tracking(true);
        Self(state)
    }

    /// If it fails or is cancelled, the successor's tables are incomplete for good.
    pub async fn send_changes(&self, channel: &mut Channel) -> io::Result<()> {
        for _ in 0..MAX_ROUND_COUNT {
            if self.send_round(channel).await? <= SMALL_ROUND_ENTRY_COUNT {
                break;
            }
        }
        Ok(())
    }

    /// Returns the number of entries that it has sent.
    async fn send_round(&self, channel: &mut Channel) -> io::Result<usize> {
        let MountState { kernel_files, kernel_inodes, kernel_permissions, .. } = self.0;
        let (inode_ids, mut sent_files) = (kernel_files.take_changed_ids(), Vec::new());
        for inode_ids in inode_ids.chunks(BATCH_ENTRY_COUNT) {
            let files = kernel_files.copy_unused_entries(inode_ids, &mut sent_files);
            send_batch(channel, InodeChanges { files, ..Default::default() }).await?;
        }
        let other_nodes = kernel_inodes.lock_table().take_changed_keys();
        for nodes in other_nodes.chunks(BATCH_ENTRY_COUNT) {
            let other_inodes = kernel_inodes.lock_table().copy_entries(nodes);
            send_batch(channel, InodeChanges { other_inodes, ..Default::default() }).await?;
        }
        let all_nodes = kernel_permissions.lock_table().take_changed_keys();
        for nodes in all_nodes.chunks(BATCH_ENTRY_COUNT) {
            let permissions = kernel_permissions.lock_table().copy_entries(nodes);
            send_batch(channel, InodeChanges { permissions, ..Default::default() }).await?;
        }
        wait_for_callers(&sent_files).await;
        Ok(sent_files.len() + other_nodes.len() + all_nodes.len())
    }
}

async fn send_batch(channel: &mut Channel, changes: InodeChanges) -> io::Result<()> {
    channel.send_message(&Instruction::UpdateInodes(changes)).await?;
    tokio::task::yield_now().await;
    Ok(())
}

impl MountState {
    fn set_table_tracking(&self, is_enabled: bool) {
        self.kernel_files.set_tracking(is_enabled);
        self.kernel_inodes.lock_table().set_tracking(is_enabled);
        self.kernel_permissions.lock_table().set_tracking(is_enabled);
    }

    /// Returns what the running [`TableTransfer`] has not sent. The mount must be frozen.
    pub(super) fn list_unsent_changes(&self) -> Result<InodeChanges, Obstacle> {
        let files = self.kernel_files.copy_changed_entries()?;
        let other_inodes = {
            let table = self.kernel_inodes.lock_table();
            table.copy_entries(&table.list_changed_keys())
        };
        let table = self.kernel_permissions.lock_table();
        Ok(InodeChanges { files, other_inodes, permissions: table.copy_entries(&table.list_changed_keys()) })
    }
}

/// The successor's copy. It is apart from the mount's state, so that no notification acts on an outdated entry.
#[derive(Default)]
pub(super) struct ReceivedTables {
    files: ReceivedFiles,
    other_inodes: KernelInodeTable,
    permissions: PermissionTable,
}

impl ReceivedTables {
    /// Returns the regular files that `changes` has added or replaced.
    pub fn apply_changes(&mut self, state: &Arc<MountState>, changes: InodeChanges) -> Vec<Arc<KernelFile>> {
        let InodeChanges { files, other_inodes, permissions } = changes;
        state.renew_guard_table();
        self.other_inodes.apply_changes(other_inodes);
        self.permissions.apply_changes(permissions);
        self.files.apply_changes(state, files)
    }

    pub fn install_tables(self, state: &MountState) {
        state.kernel_files.install_files(self.files);
        *state.kernel_inodes.lock_table() = self.other_inodes;
        *state.kernel_permissions.lock_table() = self.permissions;
    }
}
