//! Applies a `setattr` request.

use std::sync::Arc;

use epochfs_client::metadata::{AttributeChanges, Attributes, InodeId, NewTime, WRITE_ACCESS};
use epochfs_client::{Error, OpenOptions};
use fuser::{SetAttr, TimeOrNow};

use crate::caller::Caller;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::size_changes::SizeChange;

/// Applies `request`. `file` is the descriptor of an `ftruncate`. A truncation needs its `size_change`.
pub async fn change_attributes(
    state: &MountState,
    caller: Caller,
    inode_id: InodeId,
    file: Option<Arc<OpenFile>>,
    request: SetAttr,
    size_change: Option<&SizeChange<'_>>,
) -> Result<Attributes, Error> {
    let client = &state.client;
    let convert_time = |time| match time {
        TimeOrNow::Now => NewTime::Now,
        TimeOrNow::SpecificTime(time) => NewTime::At(time.into()),
    };
    let mut changes = AttributeChanges {
        mode: request.mode.map(|mode| state.refused_acls.limit_mode(caller.thread_id, inode_id, mode.bits())),
        user_id: request.uid,
        group_id: request.gid,
        access_time: request.atime.map(convert_time),
        modification_time: request.mtime.map(convert_time),
    };
    if let Some((size, size_change)) = request.size.zip(size_change) {
        match file {
            Some(file) => {
                size_change.truncate_file(state, file.get_file(), size).await?;
                file.sync_size_change().await?;
            }
            None => {
                let file = client.open_inode(inode_id, OpenOptions::WRITE).await?;
                caller.check_mode(client, &file.get_known_attributes(), WRITE_ACCESS).await?;
                size_change.truncate_file(state, &file, size).await?;
            }
        }
        // Setting the size has set the modification time.
        changes.modification_time.take_if(|time| *time == NewTime::Now);
        let attributes = match changes == AttributeChanges::default() {
            true => client.get_attributes(inode_id).await?,
            false => caller.set_attributes(client, inode_id, changes).await?,
        };
        size_change.finish_truncation(state, size, &attributes).await;
        return Ok(attributes);
    }
    caller.set_attributes(client, inode_id, changes).await
}
