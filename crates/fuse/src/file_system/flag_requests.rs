//! The `ioctl` requests of `chattr` and `lsattr`. The only flag is the immutable one.

use std::sync::Arc;

use epochfs_client::metadata::InodeId;
use fuser::{Errno, INodeNo, ReplyIoctl, Request};
use linux_raw_sys::general::{FS_IMMUTABLE_FL, FS_XFLAG_IMMUTABLE};
use linux_raw_sys::ioctl::{FS_IOC_FSGETXATTR, FS_IOC_FSSETXATTR, FS_IOC_GETFLAGS, FS_IOC_SETFLAGS};

use super::FileSystem;
use crate::caller::Caller;
use crate::convert_error;
use crate::credentials::{CAP_LINUX_IMMUTABLE_MASK, has_capability};
use crate::mount_state::MountState;

/// The argument of each request starts with 32 bits of flags.
const FLAG_BYTES: usize = size_of::<u32>();

/// Returns whether `input` has `immutable_flag`, or `EOPNOTSUPP` if it has another flag or field.
fn decode_flags(input: &[u8], immutable_flag: u32, has_fields: bool) -> Result<bool, Errno> {
    let (flags, fields) = input.split_first_chunk::<FLAG_BYTES>().ok_or(Errno::EINVAL)?;
    let flags = u32::from_ne_bytes(*flags);
    let is_supported = flags & !immutable_flag == 0 && (!has_fields || fields.iter().all(|byte| *byte == 0));
    is_supported.then_some(flags != 0).ok_or(Errno::EOPNOTSUPP)
}

impl MountState {
    async fn get_immutable_flag(&self, inode_id: InodeId) -> Result<bool, Errno> {
        self.client.is_immutable(inode_id).await.map_err(convert_error)
    }

    async fn set_immutable_flag(&self, caller: Caller, inode_id: InodeId, is_immutable: bool) -> Result<(), Errno> {
        // A committed checkpoint is shown with the flag, but only the flag itself keeps it from being removed.
        let is_unchanged = match is_immutable {
            true => self.client.has_immutable_flag(inode_id).await.map_err(convert_error)?,
            false => !self.get_immutable_flag(inode_id).await?,
        };
        if is_unchanged {
            return Ok(());
        }
        // The kernel checks the capability only if it has seen another value, which another mount can have changed since.
        let has_permission =
            |user_id| user_id == 0 || has_capability(caller.thread_id, user_id, CAP_LINUX_IMMUTABLE_MASK, 0);
        if !caller.user_id.is_some_and(has_permission) {
            return Err(Errno::EPERM);
        }
        self.client.set_immutable(inode_id, is_immutable).await.map_err(convert_error)
    }
}

impl FileSystem {
    pub(super) fn answer_ioctl(
        &self,
        request: &Request,
        node: INodeNo,
        command: u32,
        input: &[u8],
        output_bytes: u32,
        reply: ReplyIoctl,
    ) {
        let (immutable_flag, new_value) = match command {
            FS_IOC_GETFLAGS => (FS_IMMUTABLE_FL, None),
            FS_IOC_FSGETXATTR => (FS_XFLAG_IMMUTABLE, None),
            FS_IOC_SETFLAGS => (0, Some(decode_flags(input, FS_IMMUTABLE_FL, false))),
            FS_IOC_FSSETXATTR => (0, Some(decode_flags(input, FS_XFLAG_IMMUTABLE, true))),
            _ => return reply.error(Errno::ENOTTY),
        };
        let (caller, inode_id) = (request.into(), InodeId(self.state.resolve_node(node).0));
        let operation = async move |state: Arc<MountState>| match new_value {
            Some(is_immutable) => state.set_immutable_flag(caller, inode_id, is_immutable?).await.map(|()| Vec::new()),
            None => {
                let flags = if state.get_immutable_flag(inode_id).await? { immutable_flag } else { 0 };
                let mut output = flags.to_ne_bytes().to_vec();
                // Before Linux 5.13, `FS_IOC_GETFLAGS` has room for 8 bytes, although its callers pass an `int`.
                if command == FS_IOC_FSGETXATTR {
                    output.resize(output_bytes as usize, 0);
                }
                Ok(output)
            }
        };
        self.run(request, reply, operation, |reply, output| reply.ioctl(0, &output));
    }
}
