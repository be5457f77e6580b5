//! Names and replies of extended attributes.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use epochfs_client::metadata::Name;
use fuser::{Errno, ReplyXattr};

const PRIVILEGED_PREFIX: &[u8] = b"trusted.";

/// Returns `name` if its namespace is stored. Storing an ACL, capability or security label would be a false success,
/// because nothing enforces it. Refusing them here also saves `ls` and `cp` a round trip per file.
pub fn check_name(name: &OsStr) -> Result<Name, Errno> {
    let name = name.as_bytes();
    if name.starts_with(b"user.") || name.starts_with(PRIVILEGED_PREFIX) {
        Ok(name.to_vec())
    } else {
        Err(Errno::EOPNOTSUPP)
    }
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
