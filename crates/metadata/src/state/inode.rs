//! The stored form of an inode.

use std::time::Duration;

use epochfs_protocol::metadata::{
    Allocation, Attributes, Contents, FileType, InodeAcls, InodeId, MetadataError, Name, Permissions, Policy, Priority,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use super::checkpoints::Seal;
use super::keys::get_inode_key;
use super::policies::ParentCounts;
use super::{State, StateResult};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inode {
    pub permissions: Permissions,
    pub link_count: u32,
    /// Bytes, or the number of entries of a directory.
    pub size: u64,
    pub access_time: Timestamp,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    pub has_extended_attributes: bool,
    pub body: Body,
    /// `permissions` replaces the `mode` of the access ACL.
    #[serde(with = "epochfs_types::since_v4")]
    pub acls: InodeAcls,
    /// When a call last set `access_time`. The report of an earlier read must not replace that.
    #[serde(with = "epochfs_types::since_v4")]
    pub access_time_set_at: Timestamp,
    #[serde(with = "epochfs_types::since_v4")]
    pub parents: ParentCounts,
    /// Only a directory has settings.
    #[serde(with = "epochfs_types::since_v4")]
    pub policy: Policy,
    /// The flag of `chattr +i`.
    #[serde(with = "epochfs_types::since_v4")]
    pub is_immutable: bool,
    /// Only the root of a committed checkpoint has one.
    #[serde(with = "epochfs_types::since_v4")]
    pub seal: Option<Box<Seal>>,
    /// Only a directory has one.
    #[serde(with = "epochfs_types::since_v4")]
    pub purge_policy: Option<Box<epochfs_protocol::metadata::PurgePolicy>>,
    /// The directory whose quota counts this inode. Only [`State::assign_quota`] changes it.
    #[serde(with = "epochfs_types::since_v4")]
    pub quota_id: Option<InodeId>,
    /// An upper bound of the elapsed time of a file's last use. That of a directory applies to each of its files.
    #[serde(with = "epochfs_types::since_v5")]
    pub used_until: Duration,
    /// It is 0 in an inode from before feature version 5.
    #[serde(with = "epochfs_types::since_v5")]
    pub creation_time: Timestamp,
    /// Orders the last change of a file's owner or flag after the removals that were then unfinished.
    #[serde(with = "epochfs_types::since_v5")]
    pub protection_id: u64,
    /// Whether the file has neither a name nor a handle, so that its quota does not count it.
    #[serde(with = "epochfs_types::since_v5")]
    pub is_uncharged: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Regular(FileData),
    /// A directory and its only entry. The root is its own parent.
    Directory {
        parent_id: InodeId,
        name: Name,
    },
    SymbolicLink(Vec<u8>),
    Special {
        file_type: FileType,
        device: u32,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileData {
    pub contents: Contents,
    pub allocated_bytes: u64,
    /// Whether a storage server may have an extent of `contents`.
    pub is_written: bool,
    /// Whether a restore has left bytes after the size, which growing the file must not reveal.
    pub has_excess_bytes: bool,
    #[serde(with = "epochfs_types::since_v4")]
    pub allocation: Allocation,
    /// Number of the rows of the allocated ranges.
    #[serde(with = "epochfs_types::since_v4")]
    pub piece_count: u64,
    /// Whether a hole was punched while another session had the file open. That session's commit can name the hole.
    #[serde(with = "epochfs_types::since_v4")]
    pub has_shared_hole_punch: bool,
    /// Whether a write that had returned may be missing. A truncation to zero by a client clears it.
    #[serde(with = "epochfs_types::since_v4")]
    pub has_lost_write: bool,
    /// Whether the file has outlived its checkpoint. It stays immutable, because its readers may cache it.
    #[serde(with = "epochfs_types::since_v4")]
    pub was_sealed: bool,
    /// Whether `allocated_bytes` can already omit a hole whose punch its writer has yet to commit.
    #[serde(with = "epochfs_types::since_v5")]
    pub was_measured_beside_writer: bool,
}

impl Inode {
    pub fn new(body: Body, permissions: Permissions, now: Timestamp) -> Self {
        let (link_count, size) = match &body {
            Body::Directory { .. } => (2, 0),
            Body::SymbolicLink(target) => (1, target.len() as u64),
            Body::Regular(_) | Body::Special { .. } => (1, 0),
        };
        let (access_time, modification_time, change_time) = (now, now, now);
        let has_extended_attributes = false;
        Self {
            permissions,
            link_count,
            size,
            access_time,
            modification_time,
            change_time,
            has_extended_attributes,
            body,
            acls: InodeAcls::default(),
            access_time_set_at: Timestamp::default(),
            parents: ParentCounts::default(),
            policy: Policy::default(),
            is_immutable: false,
            seal: None,
            purge_policy: None,
            quota_id: None,
            used_until: Duration::ZERO,
            creation_time: now,
            protection_id: 0,
            is_uncharged: false,
        }
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.body, Body::Directory { .. })
    }

    pub fn get_data(&self) -> Result<FileData, MetadataError> {
        match self.body {
            Body::Regular(data) => Ok(data),
            Body::Directory { .. } => Err(MetadataError::IsDirectory),
            Body::SymbolicLink(_) | Body::Special { .. } => Err(MetadataError::NotRegularFile),
        }
    }

    pub fn get_data_mut(&mut self) -> Result<&mut FileData, MetadataError> {
        match &mut self.body {
            Body::Regular(data) => Ok(data),
            _ => Err(MetadataError::NotRegularFile),
        }
    }

    /// Sets [`FileData::has_lost_write`] of a regular file.
    pub fn set_lost_write(&mut self, has_lost_write: bool) {
        if let Body::Regular(data) = &mut self.body {
            data.has_lost_write = has_lost_write;
        }
    }

    /// Sets the change time. That of a regular file always rises, because it orders replies and the timestamps of
    /// writes.
    pub fn mark_changed(&mut self, now: Timestamp) {
        let is_regular = matches!(self.body, Body::Regular(_));
        self.change_time = if is_regular { now.max(self.change_time.get_next()) } else { now };
    }

    /// Sets the modification time and the change time.
    pub fn mark_modified(&mut self, now: Timestamp) {
        self.modification_time = now;
        self.mark_changed(now);
    }
}

impl State {
    pub(super) fn get_inode(&self, inode_id: InodeId) -> StateResult<Inode> {
        let inode = self.read_inode(inode_id)?;
        if inode.is_directory() {
            self.check_attached(inode_id)?;
        }
        Ok(inode)
    }

    /// Like [`Self::get_inode`], but it also returns the directories of a detached tree.
    pub(super) fn read_inode(&self, inode_id: InodeId) -> StateResult<Inode> {
        Ok(self.find_inode(inode_id)?.ok_or(MetadataError::StaleInode)?)
    }

    /// Like [`Self::read_inode`], but it returns `None` for a deleted inode.
    pub(super) fn find_inode(&self, inode_id: InodeId) -> StateResult<Option<Inode>> {
        if let Some(directory) = self.changed_directories.get(&inode_id) {
            return Ok(Some(directory.clone()));
        }
        Ok(self.rows.get(get_inode_key(inode_id))?)
    }

    /// Replaces an inode, and counts the difference in its quota.
    pub(super) fn put_inode(&mut self, inode_id: InodeId, inode: &Inode) {
        if inode.quota_id.is_some() {
            self.uncharge_stored_inode(inode_id);
        }
        self.put_new_inode(inode_id, inode);
    }

    /// Like [`Self::put_inode`], for an inode that no quota counts yet.
    pub(super) fn put_new_inode(&mut self, inode_id: InodeId, inode: &Inode) {
        self.charge_inode(inode);
        if inode.is_directory() {
            self.changed_directories.remove(&inode_id);
        } else if inode.link_count == 0 {
            self.open_files.entry(inode_id).and_modify(|file| file.may_lack_name = true);
        }
        self.rows.put(get_inode_key(inode_id), self.record_use_by_change(inode).as_ref().unwrap_or(inode));
    }

    pub(super) fn store_changed_directories(&mut self) {
        for (inode_id, directory) in std::mem::take(&mut self.changed_directories) {
            self.rows.put(get_inode_key(inode_id), &directory);
        }
    }

    pub(super) fn build_attributes(&self, inode_id: InodeId, inode: &Inode) -> Attributes {
        let (file_type, device) = match inode.body {
            Body::Regular(_) => (FileType::Regular, 0),
            Body::Directory { .. } => (FileType::Directory, 0),
            Body::SymbolicLink(_) => (FileType::SymbolicLink, 0),
            Body::Special { file_type, device } => (file_type, device),
        };
        let (data, open_file) = (inode.get_data().ok(), self.open_files.get(&inode_id));
        Attributes {
            inode_id,
            file_type,
            mode: inode.permissions.mode,
            user_id: inode.permissions.user_id,
            group_id: inode.permissions.group_id,
            link_count: inode.link_count,
            device,
            size: inode.size,
            committed_size: inode.size,
            allocated_bytes: data.map_or(0, |data| data.allocated_bytes),
            access_time: inode.access_time,
            modification_time: inode.modification_time,
            change_time: inode.change_time,
            minimum_write_timestamp: open_file.map_or(inode.change_time, |file| file.status.minimum_write_timestamp),
            contents: data.map(|data| data.contents),
            has_writers: open_file.is_some_and(|file| file.summary.has_writer),
            quota_id: inode.quota_id,
            acl_ids: inode.acls.get_ids(),
            allocation: data.map(|data| data.allocation).unwrap_or_default(),
            // After an error of the disk, false is the safe value. A sealed file has no writer.
            is_immutable: inode.is_immutable
                || (open_file.is_none_or(|file| !file.summary.has_writer)
                    && self.is_sealed(inode_id, inode).unwrap_or(false)),
            is_high_priority: data.is_some() && self.resolve_priority(inode_id, inode) == Priority::High,
        }
    }
}
