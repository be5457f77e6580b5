//! Decides whether a lookup gets a [secondary node](crate::kernel_nodes), and serves the requests for such a node.

use epochfs_client::Error;
use epochfs_client::metadata::{Attributes, EntryName, FileType, InodeId, MetadataError};
use fuser::{Errno, INodeNo, SetAttr};

use crate::convert_error;
use crate::kernel_nodes::{NodeEntry, is_secondary_node};
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;

/// Prepares `attributes` for an entry reply with the secondary `node`.
///
/// fuser sends one number as the node ID and as `st_ino`. Without a lifetime, `stat` gets the latter from a `GETATTR`.
pub fn build_secondary_entry(node: INodeNo, attributes: &Attributes) -> KernelAttributes {
    let mut result = KernelAttributes::without_lifetime(attributes);
    result.attributes.ino = node;
    result
}

impl MountState {
    /// Returns the inode of a request's `node`.
    ///
    /// The secondary node of a file stays unchanged. No inode has that ID, so the request fails with `ESTALE`.
    pub fn resolve_node(&self, node: INodeNo) -> INodeNo {
        match self.nodes.resolve_node(node) {
            (inode_id, Some(FileType::Directory | FileType::SymbolicLink)) => INodeNo(inode_id.0),
            _ => node,
        }
    }

    pub fn resolve_entry(&self, parent: INodeNo, name: &[u8]) -> NodeEntry {
        NodeEntry { parent, name: EntryName { parent_id: InodeId(self.resolve_node(parent).0), name: name.to_vec() } }
    }

    /// Returns the secondary node for the lookup of `thread_id` that has `found` an inode at `entry`, if it needs one.
    pub async fn choose_secondary_node(
        &self,
        thread_id: u32,
        entry: &NodeEntry,
        found: &Attributes,
    ) -> Result<Option<INodeNo>, Error> {
        let (inode_id, file_type) = (found.inode_id, found.file_type);
        let list_conflicts = || self.nodes.list_conflicts(thread_id, entry, inode_id, file_type);
        let conflicts = list_conflicts();
        if conflicts.is_empty() {
            return Ok(self.reuse_secondary_node(self.nodes.get_node(inode_id)));
        }
        let call = (!conflicts.is_foreign).then(|| self.inspector.find_system_call(thread_id)).flatten();
        let is_rename = call.filter(|call| call.number != libc::SYS_io_uring_enter).map(|call| call.is_rename());
        if is_rename == Some(false) {
            return Ok(self.reuse_secondary_node(self.nodes.get_node(inode_id)));
        }
        if file_type != FileType::Directory && found.link_count > 1 && !conflicts.has_unknown_entry {
            // A `rename` between two names that are hard links at one time succeeds without effect.
            let mut entries = conflicts.entries;
            entries.push(entry.name.clone());
            let are_links = self.client.check_links(inode_id, entries.clone()).await?;
            // This mount may have removed a source during the query.
            let remaining_entries = list_conflicts().entries;
            let is_required = |name: &EntryName| *name == entry.name || remaining_entries.contains(name);
            if entries.iter().zip(are_links).all(|(name, is_link)| is_link || !is_required(name)) {
                return Ok(None);
            }
        }
        // Another call can make the directory its working directory, without a request that the mount could refuse.
        let is_lasting = file_type == FileType::Directory && is_rename.is_none();
        Ok(Some(self.nodes.create_node(entry.parent, inode_id, file_type, is_lasting)))
    }

    /// Returns `node` if it is a secondary one, and counts its reply.
    pub fn reuse_secondary_node(&self, node: INodeNo) -> Option<INodeNo> {
        (is_secondary_node(node) && self.nodes.reuse_node(node)).then_some(node)
    }

    /// Answers a `GETATTR` of the secondary `node`.
    pub async fn get_secondary_attributes(&self, node: INodeNo) -> Result<KernelAttributes, Errno> {
        // The kernel keeps a pipe or a socket in its node, and opens it without another request.
        let (inode_id, Some(FileType::Regular | FileType::Directory | FileType::SymbolicLink)) =
            self.nodes.resolve_node(node)
        else {
            return Err(Errno::ESTALE);
        };
        let error = match self.client.get_attributes(inode_id).await {
            Ok(attributes) => return Ok(KernelAttributes::without_lifetime(&attributes)),
            Err(error) => error,
        };
        let is_deleted = error == Error::Metadata(MetadataError::StaleInode);
        let attributes = is_deleted.then(|| self.kernel_inodes.change_deleted_inode(node, &SetAttr::default()));
        let attributes =
            fuser::FileAttr { ino: INodeNo(inode_id.0), ..attributes.flatten().ok_or(convert_error(error))? };
        Ok(KernelAttributes::from_local_copy(attributes))
    }
}
