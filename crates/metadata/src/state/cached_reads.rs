//! Keeps a file immutable while another client's kernel may serve its reads. See `journal/design/cached-reads.md`.

use epochfs_protocol::metadata::{Attributes, InodeId};
use epochfs_types::SessionId;

use super::{State, StateResult};

impl State {
    /// The result is still immutable if the caller must repeat the request.
    pub(super) fn try_clear_immutable(&mut self, inode_id: InodeId, session_id: SessionId) -> StateResult<Attributes> {
        let inode = self.get_inode(inode_id)?;
        let has_cached_reads = self.open_files.get(&inode_id).is_some_and(|file| {
            file.holders.values().any(|holder| holder.session_id != session_id && !holder.has_ended_cached_reads)
        });
        if !inode.is_immutable || !has_cached_reads {
            return self.set_immutable(inode_id, false);
        }
        // Two such callers would otherwise wait for each other's handles.
        if self.get_holder(inode_id, session_id).is_ok_and(|holder| !holder.has_ended_cached_reads) {
            self.update_holder(inode_id, session_id, |holder| holder.has_ended_cached_reads = true)?;
        }
        Ok(self.build_attributes(inode_id, &inode))
    }
}
