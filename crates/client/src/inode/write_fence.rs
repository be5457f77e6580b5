//! The client's part in another client's truncation: it stops sending writes of the old generation.

use std::sync::Arc;

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Contents, InodeId, SizeCommit};
use epochfs_types::{DataId, Generation};

use super::{Inode, State};
use crate::session::Session;

impl State {
    /// Returns the generation that a new write to `layout` needs.
    pub(super) fn get_minimum_generation(&self, layout: Layout) -> Generation {
        self.write_fence.filter(|fence| fence.layout == layout).map(|fence| fence.generation).unwrap_or_default()
    }
}

impl Inode {
    /// Makes later writes wait for `contents`, and reports the end of the earlier ones that can still take effect.
    pub fn fence_writes(session: &Arc<Session>, inode_id: InodeId, contents: Contents) -> SizeCommit {
        // The reply to an open with the old contents may be on its way. Any reply replaces the placeholder.
        let placeholder =
            Contents { layout: Layout { data_id: DataId(0), ..contents.layout }, generation: Generation(0) };
        let inode = session.find_or_insert_inode(inode_id, || Self::new(session.clone(), inode_id, placeholder));
        {
            let fence = &mut inode.state.lock().write_fence;
            *fence = fence.iter().copied().chain([contents]).max_by_key(|contents| contents.get_order_key());
        }
        session.retain_inode(inode);
        let end_offset = session.writer.get_unsettled_end_offset(contents.layout.data_id);
        let (written_bytes, freed_bytes, modification_time, epoch, deferred_changes) = Default::default();
        SizeCommit {
            contents,
            end_offset,
            written_bytes,
            freed_bytes,
            modification_time,
            epoch,
            deferred_changes,
            written_ranges: Default::default(),
            has_lost_write: false,
        }
    }
}
