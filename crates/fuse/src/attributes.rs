//! Conversion of attributes between the kernel and the metadata service, and the rules for set-ID bits.

use std::time::SystemTime;

use epochfs_client::metadata::{AttributeChanges, Attributes, FileType, InodeId, NewNode, NewPermissions, Permissions};
use epochfs_client::{Client, Error, prevent_withdrawal};
use fuser::{FileAttr, INodeNo, Mode, Owner, SetAttr};

/// `st_blksize`. `cp`, stdio and netCDF size their buffers by it.
pub const PREFERRED_IO_BYTES: u32 = 1024 * 1024;

const FILE_TYPES: [(FileType, fuser::FileType); 7] = [
    (FileType::Regular, fuser::FileType::RegularFile),
    (FileType::Directory, fuser::FileType::Directory),
    (FileType::SymbolicLink, fuser::FileType::Symlink),
    (FileType::Fifo, fuser::FileType::NamedPipe),
    (FileType::Socket, fuser::FileType::Socket),
    (FileType::CharacterDevice, fuser::FileType::CharDevice),
    (FileType::BlockDevice, fuser::FileType::BlockDevice),
];

/// Python's `open` reads `st_blksize` bytes at each seek, so a file without writers has the size of a block.
fn select_io_bytes(attributes: &Attributes) -> u32 {
    let is_only_read = attributes.file_type == FileType::Regular && !attributes.has_writers;
    if is_only_read { epochfs_types::BLOCK_SIZE_BYTES as u32 } else { PREFERRED_IO_BYTES }
}

pub fn convert_file_type(file_type: FileType) -> fuser::FileType {
    FILE_TYPES.iter().find(|pair| pair.0 == file_type).expect("FILE_TYPES lists every type").1
}

pub fn build_node(kind: fuser::FileType, device: u32) -> NewNode {
    match FILE_TYPES.iter().find(|pair| pair.1 == kind).expect("FILE_TYPES lists every type").0 {
        FileType::Regular => NewNode::Regular,
        file_type => NewNode::Special { file_type, device },
    }
}

pub fn build_permissions(mode: Mode, umask: Mode, owner: Owner) -> NewPermissions {
    NewPermissions::new(Permissions { mode: mode.bits(), user_id: owner.uid, group_id: owner.gid }, umask.bits())
}

/// Returns the attributes of a new file, for the time until the kernel has the committed ones.
pub fn build_provisional_attributes(inode_id: InodeId, permissions: Permissions) -> FileAttr {
    let time = SystemTime::UNIX_EPOCH;
    FileAttr {
        ino: INodeNo(inode_id.0),
        size: 0,
        blocks: 0,
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: fuser::FileType::RegularFile,
        perm: permissions.mode,
        nlink: 1,
        uid: permissions.user_id,
        gid: permissions.group_id,
        rdev: 0,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

pub fn convert_attributes(attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino: INodeNo(attributes.inode_id.0),
        size: attributes.size,
        blocks: attributes.get_occupied_bytes().div_ceil(512),
        atime: attributes.access_time.into(),
        mtime: attributes.modification_time.into(),
        ctime: attributes.change_time.into(),
        crtime: SystemTime::UNIX_EPOCH,
        kind: convert_file_type(attributes.file_type),
        perm: attributes.mode,
        nlink: attributes.link_count,
        uid: attributes.user_id,
        gid: attributes.group_id,
        rdev: attributes.device,
        blksize: select_io_bytes(attributes),
        flags: 0,
    }
}

/// Returns `mode` without the bits that a write, truncation or change of owner clears. Without group execute
/// permission, the setgid bit grants nothing and stays.
pub fn remove_set_id_bits(mode: u16) -> u16 {
    let mut mode = Mode::from_bits_retain(mode) - Mode::S_ISUID;
    if mode.contains(Mode::S_IXGRP) {
        mode -= Mode::S_ISGID;
    }
    mode.bits()
}

/// Clears the setuid and setgid bits of `inode_id`, if it has any.
pub async fn clear_set_id_bits(client: &Client, inode_id: InodeId) -> Result<(), Error> {
    let mode = client.get_attributes(inode_id).await?.mode;
    if remove_set_id_bits(mode) != mode {
        // The write of a killed caller may have taken effect.
        let _change_guard = prevent_withdrawal();
        let changes = AttributeChanges { mode: Some(remove_set_id_bits(mode)), ..AttributeChanges::default() };
        client.set_attributes(inode_id, changes).await?;
    }
    Ok(())
}

/// Returns whether `request` is a `chown(path, -1, -1)` that clears the set-ID bits. The kernel does not flag it.
pub async fn is_empty_owner_change(
    client: &Client,
    inode_id: InodeId,
    request: &SetAttr,
    user_id: Option<u32>,
) -> bool {
    matches!(request, SetAttr { mode: None, uid: None, gid: None, size: None, atime: None, mtime: None, .. })
        && client.get_attributes(inode_id).await.is_ok_and(|attributes| {
            attributes.file_type != FileType::Directory && [Some(0), Some(attributes.user_id)].contains(&user_id)
        })
}
