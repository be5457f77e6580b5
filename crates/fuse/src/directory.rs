//! Directory listings. They keep no state in the mount: an offset is the metadata service's cookie.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use epochfs_client::metadata::DirectoryPage;
use fuser::{FileType, INodeNo, ReplyDirectory};

use crate::attributes::convert_file_type;

/// The offset after the last entry. It saves the round trip that would return an empty page.
pub const END_OFFSET: u64 = i64::MAX as u64;

/// Returns the number of entries with short names that fit into `reply`.
pub fn get_entry_capacity(reply: &ReplyDirectory) -> u32 {
    const MIN_ENTRY_BYTES: usize = 32;
    (reply.remaining_capacity() / MIN_ENTRY_BYTES) as u32
}

/// Sends `.`, `..` and the entries of `page`, as far as they are after `offset` and fit.
pub fn send_page(mut reply: ReplyDirectory, inode: INodeNo, offset: u64, page: &DirectoryPage) {
    let dot_entries = [(inode, 1, "."), (INodeNo(page.parent_id.0), 2, "..")]
        .map(|(inode, cookie, name)| (inode, cookie, FileType::Directory, OsStr::new(name)));
    let entries = page.entries.iter().enumerate().map(|(index, entry)| {
        let cookie = if page.is_last && index + 1 == page.entries.len() { END_OFFSET } else { entry.cookie };
        let file_type = convert_file_type(entry.attributes.file_type);
        (INodeNo(entry.attributes.inode_id.0), cookie, file_type, OsStr::from_bytes(&entry.name))
    });
    for (inode, cookie, file_type, name) in dot_entries.into_iter().chain(entries) {
        if cookie > offset && reply.add(inode, cookie, file_type, name) {
            break;
        }
    }
    reply.ok();
}
