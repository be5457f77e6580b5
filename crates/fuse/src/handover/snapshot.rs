//! What a successor must know about the kernel. Each pattern names all fields, so that a new one needs a decision here.
//!
//! A field is omitted if it is a cache, or only exists during a request. One that links two requests of a system call
//! is either sent, or must be empty. Give a new field of a released snapshot `since_vN`, as in
//! `docs/developers/formats.md`.

use std::sync::Arc;

use epochfs_client::File;
use epochfs_client::metadata::InodeId;
use epochfs_types::{Epoch, FeatureVersion, SessionId};
use fuser::{FileHandle, INodeNo};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::inode_tables::{InodeChanges, ReceivedTables};
use super::{FileReference, Obstacle, TableChanges};
use crate::caller::SystemCall;
use crate::io_uring::IoUringSnapshot;
use crate::kernel_file::{KernelFile, KernelFileEntry, KernelFilesSnapshot};
use crate::kernel_inodes::KernelInode;
use crate::kernel_nodes::NodeTables;
use crate::kernel_permissions::InodePermissions;
use crate::mount_state::MountState;
use crate::open_file::FileSnapshot;
use crate::open_inode::InodeSnapshot;

#[derive(Serialize, Deserialize)]
pub(super) struct MountSnapshot {
    pub session_id: SessionId,
    /// That of the map. A mount never returns to an older one.
    pub epoch: Epoch,
    /// The page guard's last fence. The kernel's sizes are those of the snapshot only while it has started no other.
    pub fence_id: u64,
    last_handle: u64,
    pub files: Vec<FileSnapshot>,
    pub open_inodes: FxHashMap<InodeId, InodeSnapshot>,
    /// A predecessor of feature version 4 sends no earlier changes, and its whole tables here.
    file_changes: TableChanges<InodeId, KernelFileEntry>,
    kernel_files: KernelFilesSnapshot,
    other_inode_changes: TableChanges<INodeNo, KernelInode>,
    permission_changes: TableChanges<INodeNo, InodePermissions>,
    nodes: NodeTables,
    generations: Vec<(InodeId, u64, bool)>,
    failed_calls: Vec<(u32, Option<SystemCall>)>,
    io_uring: IoUringSnapshot,
    has_foreign_callers: bool,
}

impl MountState {
    pub(super) fn list_file_references(&self) -> Vec<FileReference> {
        self.files.list_files().iter().map(|file| file.get_reference()).collect()
    }

    /// Fails for an obstacle that does not end by itself.
    pub(super) fn check_lasting_obstacles(&self) -> Result<(), Obstacle> {
        if self.client.get_feature_version() < FeatureVersion::V4 {
            return Err("the cluster's upgrade is not finished. Run `epochfs upgrade finish`".to_owned());
        }
        self.files.list_files().iter().try_for_each(|file| file.check_unreported_errors())
    }

    /// The mount must be frozen. It can block in reads of `/proc`.
    pub(super) fn take_snapshot(&self) -> Result<MountSnapshot, Obstacle> {
        let Self {
            client,
            files,
            inspector,
            io_uring,
            generations,
            guard_table,
            kernel_files,
            deferred_creates,
            nodes,
            pending_moves,
            repeated_calls,
            // `list_unsent_changes` reads them.
            kernel_inodes: _,
            kernel_permissions: _,
            // It is empty from feature version 4.
            refused_acls: _,
            // The pause waits for them.
            removals: _,
            // Caches, predictions and counters.
            attribute_cache: _,
            concurrent_opens: _,
            paths: _,
            predictor: _,
            poller: _,
            jobs: _,
            // Each process has its own.
            inode_aliases: _,
            notifier: _,
            path_descriptors: _,
            gate: _,
            reader_pause: _,
            handover_address: _,
        } = self;
        let (fence_id, is_fence_required) = guard_table.get_fence_status();
        let session_id = client.find_clean_session().filter(|_| !is_fence_required);
        let session_id = session_id.ok_or("its session is not renewed, or has unsaved writes")?;
        if !deferred_creates.is_empty() || !pending_moves.is_empty() {
            return Err("a create or a rename has not ended".to_owned());
        }
        let (open_files, mut open_inodes) = (files.list_files(), FxHashMap::default());
        for file in &open_files {
            open_inodes
                .entry(file.get_file().get_inode())
                .or_insert_with(|| file.get_inode().take_snapshot(file.get_file()));
        }
        let changes = self.list_unsent_changes()?;
        Ok(MountSnapshot {
            session_id,
            epoch: client.get_epoch(),
            fence_id,
            last_handle: files.allocate_handle().0,
            files: open_files.iter().map(|file| file.take_snapshot()).collect::<Result<_, _>>()?,
            open_inodes,
            file_changes: changes.files,
            kernel_files: kernel_files.take_snapshot(),
            other_inode_changes: changes.other_inodes,
            permission_changes: changes.permissions,
            nodes: nodes.take_snapshot(),
            generations: generations.take_snapshot(),
            failed_calls: repeated_calls.take_snapshot()?,
            io_uring: io_uring.take_snapshot()?,
            has_foreign_callers: inspector.has_foreign_callers(),
        })
    }

    /// Fills a new state, whose gate is frozen. `files` has each handle of `snapshot`.
    /// The result includes every open file.
    pub(super) fn restore_snapshot(
        self: &Arc<Self>,
        snapshot: MountSnapshot,
        mut tables: ReceivedTables,
        mut files: FxHashMap<FileHandle, File>,
    ) -> Vec<Arc<KernelFile>> {
        let MountSnapshot {
            session_id: _,
            epoch: _,
            fence_id: _,
            last_handle,
            files: file_snapshots,
            mut open_inodes,
            file_changes,
            kernel_files,
            other_inode_changes,
            permission_changes,
            nodes,
            generations,
            failed_calls,
            io_uring,
            has_foreign_callers,
        } = snapshot;
        self.kernel_files.restore_snapshot(kernel_files);
        let changes =
            InodeChanges { files: file_changes, other_inodes: other_inode_changes, permissions: permission_changes };
        let changed_files = tables.apply_changes(self, changes);
        tables.install_tables(self);
        self.nodes.restore_snapshot(nodes);
        self.generations.restore_snapshot(generations);
        failed_calls.into_iter().for_each(|(thread_id, call)| self.repeated_calls.record_failure(thread_id, call));
        self.io_uring.restore_snapshot(io_uring);
        if has_foreign_callers {
            self.inspector.record_caller(crate::kernel_nodes::FOREIGN_THREAD_ID);
        }
        self.files.skip_handles(last_handle);
        for snapshot in file_snapshots {
            let FileReference { handle, inode_id, .. } = snapshot.reference;
            let file = files.remove(&handle).expect("the successor has opened each file");
            let file = self.restore_file(snapshot, file);
            if let Some(snapshot) = open_inodes.remove(&inode_id) {
                file.get_inode().restore_snapshot(snapshot);
            }
        }
        changed_files
    }
}
