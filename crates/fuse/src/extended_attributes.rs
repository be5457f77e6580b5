//! Names and replies of extended attributes.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use epochfs_client::metadata::{InodeId, MetadataError, Name};
use epochfs_client::{Client, Error};
use fuser::{Errno, INodeNo, ReplyXattr, XattrFlags};

use crate::caller::Caller;
use crate::convert_error;

const PRIVILEGED_PREFIX: &[u8] = b"trusted.";

/// Returns `name` if its namespace is stored. Storing a capability or security label would be a false success,
/// because nothing enforces it. Refusing them here also saves `ls` and `cp` a round trip per file.
pub fn check_name(name: &OsStr) -> Result<Name, Errno> {
    let name = name.as_bytes();
    match name.strip_prefix(b"user.").or(name.strip_prefix(PRIVILEGED_PREFIX)) {
        Some(b"") => Err(Errno::EINVAL),
        Some(_) => Ok(name.to_vec()),
        None => Err(Errno::EOPNOTSUPP),
    }
}

/// Returns `name` if the inode's mode grants `access_bits` to `caller`. The privileged namespace needs no mode bit.
pub async fn check_access(
    client: &Client,
    caller: Caller,
    inode: INodeNo,
    name: Name,
    access_bits: u16,
) -> Result<Name, Errno> {
    if !name.starts_with(PRIVILEGED_PREFIX) {
        caller.check_access(client, InodeId(inode.0), access_bits).await.map_err(convert_error)?;
    }
    Ok(name)
}

/// `setxattr`. With both `XATTR_CREATE` and `XATTR_REPLACE` it fails as the flag does whose condition is not met.
pub async fn set_value(
    client: &Client,
    inode_id: InodeId,
    name: &[u8],
    value: Vec<u8>,
    flags: XattrFlags,
) -> Result<(), Error> {
    if flags.contains(XattrFlags::XATTR_CREATE | XattrFlags::XATTR_REPLACE) {
        return client.get_xattr(inode_id, name).await.and(Err(MetadataError::AlreadyExists.into()));
    }
    let must_exist = (!flags.is_empty()).then_some(flags.contains(XattrFlags::XATTR_REPLACE));
    client.set_xattr(inode_id, name, value, must_exist).await
}

/// Returns the `listxattr` result for `user_id`.
pub fn encode_names(names: Vec<Name>, user_id: Option<u32>) -> Vec<u8> {
    let visible_names = names.into_iter().filter(|name| user_id == Some(0) || !name.starts_with(PRIVILEGED_PREFIX));
    visible_names.flat_map(|name| name.into_iter().chain([0])).collect()
}

/// Sends `value`, or only its length if `buffer_bytes` is 0.
pub fn send_value(reply: ReplyXattr, buffer_bytes: u32, value: &[u8]) {
    if buffer_bytes == 0 {
        reply.size(value.len() as u32);
    } else if value.len() > buffer_bytes as usize {
        reply.error(Errno::ERANGE);
    } else {
        reply.data(value);
    }
}
