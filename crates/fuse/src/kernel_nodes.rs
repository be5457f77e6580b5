//! Chooses the node ID of each lookup. This module does no I/O and reads no clock.
//!
//! A `rename` looks up its source and then its target. If both have one node ID, the kernel takes them for hard links and
//! succeeds without a request, although another mount may have renamed the file in between. A lookup that can be such a
//! target therefore gets a *secondary* node ID. All others get the inode's ID. See `journal/design/node-ids.md`.
//!
//! Invariant: no file is opened through a secondary node, so the kernel has its pages and its size only under the inode's ID.
//! Such an open fails with `ESTALE`, and the kernel's repetition gets the inode's ID.

#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;

use epochfs_client::metadata::{EntryName, FileType, InodeId};
use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::caller::is_thread_alive;

/// The metadata service's IDs stay far below it.
const FIRST_SECONDARY_NODE: u64 = 1 << 63;
/// The ID of every thread outside the mount's PID namespace.
pub const FOREIGN_THREAD_ID: u32 = 0;
/// The names that are kept for each inode. Any further one counts as a source that is no hard link.
const MAX_NAME_COUNT: usize = 16;
/// The table of threads drops the ended ones when it has twice as many as after the last time, and at least this many.
const MIN_PRUNED_THREAD_COUNT: usize = 1024;

/// A name in one of the kernel's directories.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeEntry {
    pub parent: INodeNo,
    pub name: EntryName,
}

/// The result of a lookup.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FoundNode {
    node: INodeNo,
    inode_id: InodeId,
    is_directory: bool,
}

/// A reply that can have been the one for the source of a running `rename`.
#[derive(Clone, Serialize, Deserialize)]
struct Source {
    entry: NodeEntry,
    node: INodeNo,
    sequence_number: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct ForeignSources {
    /// Oldest first.
    sources: Vec<Source>,
    /// That of the last source that exceeded [`MAX_NAME_COUNT`].
    dropped_sequence_number: u64,
}

/// The last lookups of a thread. The kernel can send each one twice.
#[derive(Clone, Serialize, Deserialize)]
struct ThreadLookups {
    last: (NodeEntry, Option<FoundNode>),
    /// The last one of another entry.
    previous: Option<(NodeEntry, Option<FoundNode>)>,
    /// Whether another request has followed them, so that neither can be a source.
    have_ended: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct SecondaryNode {
    inode_id: InodeId,
    file_type: FileType,
    /// The entry replies that the kernel has not forgotten.
    lookup_count: u64,
    /// The directory of the first reply, and the sequence number before it.
    origin: (INodeNo, u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeTables {
    sequence_number: u64,
    threads: FxHashMap<u32, ThreadLookups>,
    pruned_thread_count: usize,
    /// Foreign threads cannot be told apart, so each of their lookups is a source until a directory's lock has ended.
    foreign_sources: FxHashMap<InodeId, ForeignSources>,
    /// The directories among `foreign_sources`.
    foreign_directories: FxHashMap<NodeEntry, InodeId>,
    /// No `rename` that locks the directory is between its lookups with a source up to this sequence number.
    unlock_numbers: FxHashMap<INodeNo, u64>,
    secondary_nodes: FxHashMap<INodeNo, SecondaryNode>,
    /// The secondary nodes that replace a directory's own until the kernel forgets them.
    directory_nodes: FxHashMap<InodeId, INodeNo>,
}

/// What a lookup conflicts with.
#[derive(Debug, Default, PartialEq)]
pub struct Conflicts {
    /// The other names of the inode that can be the source of the caller's `rename`.
    pub entries: Vec<EntryName>,
    pub has_unknown_entry: bool,
    /// Whether foreign threads have caused them.
    pub is_foreign: bool,
}

impl Conflicts {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && !self.has_unknown_entry
    }
}

#[derive(Default)]
pub struct KernelNodes(Mutex<NodeTables>);

pub fn is_secondary_node(node: INodeNo) -> bool {
    (FIRST_SECONDARY_NODE..FIRST_SECONDARY_NODE + (1 << 62)).contains(&node.0)
}

impl NodeTables {
    fn get_node(&self, inode_id: InodeId) -> INodeNo {
        self.directory_nodes.get(&inode_id).copied().unwrap_or(INodeNo(inode_id.0))
    }

    fn is_unlocked_since(&self, directory: INodeNo, sequence_number: u64) -> bool {
        self.unlock_numbers.get(&directory).is_some_and(|number| *number >= sequence_number)
    }

    fn record_unlock(&mut self, directory: INodeNo, sequence_number: u64) {
        let number = self.unlock_numbers.entry(directory).or_default();
        *number = sequence_number.max(*number);
    }

    fn list_foreign_conflicts(&self, target: &NodeEntry, inode_id: InodeId, is_directory: bool) -> Conflicts {
        let Some(ForeignSources { sources, dropped_sequence_number }) = self.foreign_sources.get(&inode_id) else {
            return Conflicts::default();
        };
        let may_be_running = |source: &&Source| {
            source.node == self.get_node(inode_id)
                && source.entry.name != target.name
                // The kernel itself fails a `rename` that finds one directory in two parents.
                && (!is_directory || source.entry.parent == target.parent)
                && !self.is_unlocked_since(source.entry.parent, source.sequence_number)
                && !self.is_unlocked_since(target.parent, source.sequence_number)
        };
        Conflicts {
            entries: sources.iter().filter(may_be_running).map(|source| source.entry.name.clone()).collect(),
            has_unknown_entry: *dropped_sequence_number > 0
                && !self.is_unlocked_since(target.parent, *dropped_sequence_number),
            is_foreign: true,
        }
    }

    fn find_thread_conflict(&self, thread_id: u32, target: &NodeEntry, inode_id: InodeId) -> Option<EntryName> {
        let ThreadLookups { last, previous, .. } =
            self.threads.get(&thread_id).filter(|lookups| !lookups.have_ended)?;
        let (source, found) = if last.0 == *target { previous.as_ref()? } else { last };
        (found.as_ref()?.node == self.get_node(inode_id) && source.name != target.name).then(|| source.name.clone())
    }

    fn record_foreign_lookup(&mut self, entry: NodeEntry, found: Option<FoundNode>) {
        self.foreign_directories.remove(&entry);
        let Some(FoundNode { node, inode_id, is_directory }) = found else { return };
        // No later lookup gets this node.
        if node != self.get_node(inode_id) {
            return;
        }
        if is_directory {
            self.foreign_directories.insert(entry.clone(), inode_id);
        }
        self.sequence_number += 1;
        let ForeignSources { sources, dropped_sequence_number } = self.foreign_sources.entry(inode_id).or_default();
        sources.retain(|source| source.entry != entry);
        sources.reserve_exact(1);
        sources.push(Source { entry, node, sequence_number: self.sequence_number });
        if sources.len() > MAX_NAME_COUNT {
            let source = sources.remove(0);
            if self.unlock_numbers.get(&source.entry.parent).is_none_or(|number| *number < source.sequence_number) {
                *dropped_sequence_number = source.sequence_number;
            }
            self.forget_foreign_directory(&source.entry, inode_id);
        }
    }

    fn forget_foreign_directory(&mut self, entry: &NodeEntry, inode_id: InodeId) {
        if self.foreign_directories.get(entry) == Some(&inode_id) {
            self.foreign_directories.remove(entry);
        }
    }

    fn forget_node(&mut self, node: INodeNo, inode_id: InodeId, sequence_number: u64) {
        self.unlock_numbers.remove(&node);
        let Entry::Occupied(mut slot) = self.foreign_sources.entry(inode_id) else { return };
        let is_forgotten = |source: &mut Source| source.node == node && source.sequence_number <= sequence_number;
        let forgotten_sources: Vec<_> = slot.get_mut().sources.extract_if(.., is_forgotten).collect();
        if slot.get().sources.is_empty() {
            slot.remove();
        }
        for source in forgotten_sources {
            self.forget_foreign_directory(&source.entry, inode_id);
        }
    }
}

impl KernelNodes {
    pub fn take_snapshot(&self) -> NodeTables {
        self.0.lock().clone()
    }

    pub fn restore_snapshot(&self, tables: NodeTables) {
        *self.0.lock() = tables;
    }

    /// Returns the inode of the `node` of a request, and its type if that node is secondary.
    pub fn resolve_node(&self, node: INodeNo) -> (InodeId, Option<FileType>) {
        let Some(mut tables) = is_secondary_node(node).then(|| self.0.lock()) else { return (InodeId(node.0), None) };
        let Some(&SecondaryNode { inode_id, file_type, origin, .. }) = tables.secondary_nodes.get(&node) else {
            return (InodeId(node.0), None);
        };
        // The kernel creates a node only from a lookup under its directory's lock.
        tables.record_unlock(origin.0, origin.1);
        (inode_id, Some(file_type))
    }

    /// Returns the node of `inode_id` for a lookup without conflicts.
    pub fn get_node(&self, inode_id: InodeId) -> INodeNo {
        self.0.lock().get_node(inode_id)
    }

    /// Returns the conflicts of a lookup by `thread_id` that has found `inode_id` at `target`.
    pub fn list_conflicts(&self, thread_id: u32, target: &NodeEntry, inode_id: InodeId, kind: FileType) -> Conflicts {
        let (tables, is_directory) = (self.0.lock(), kind == FileType::Directory);
        // A directory has one entry, which a later secondary node would detach from its users.
        if thread_id == FOREIGN_THREAD_ID || is_directory {
            let conflicts = tables.list_foreign_conflicts(target, inode_id, is_directory);
            if !conflicts.is_empty() {
                return conflicts;
            }
        }
        let entries = Vec::from_iter(tables.find_thread_conflict(thread_id, target, inode_id));
        Conflicts { entries, ..Conflicts::default() }
    }

    /// Returns a new node of `inode_id` for one reply in `parent`. If it `is_lasting`, later lookups get it too.
    pub fn create_node(&self, parent: INodeNo, inode_id: InodeId, file_type: FileType, is_lasting: bool) -> INodeNo {
        let tables = &mut *self.0.lock();
        let origin = (parent, tables.sequence_number);
        tables.sequence_number += 1;
        let node = INodeNo(FIRST_SECONDARY_NODE + tables.sequence_number);
        tables.secondary_nodes.insert(node, SecondaryNode { inode_id, file_type, lookup_count: 1, origin });
        if is_lasting {
            tables.directory_nodes.insert(inode_id, node);
        }
        node
    }

    /// Counts another reply with the secondary `node`. Returns false if the kernel has forgotten it.
    pub fn reuse_node(&self, node: INodeNo) -> bool {
        self.0.lock().secondary_nodes.get_mut(&node).map(|secondary| secondary.lookup_count += 1).is_some()
    }

    /// Call it before the reply to each lookup of a name. `found` has the reply's node, and whether that is a directory.
    pub fn record_lookup(&self, thread_id: u32, entry: NodeEntry, found: Option<(INodeNo, bool)>) {
        let tables = &mut *self.0.lock();
        let found = found.map(|(node, is_directory)| {
            let inode_id = tables.secondary_nodes.get(&node).map_or(InodeId(node.0), |secondary| secondary.inode_id);
            FoundNode { node, inode_id, is_directory }
        });
        if thread_id == FOREIGN_THREAD_ID {
            return tables.record_foreign_lookup(entry, found);
        }
        if tables.threads.len() >= MIN_PRUNED_THREAD_COUNT.max(2 * tables.pruned_thread_count) {
            tables.threads.retain(|thread_id, _| is_thread_alive(*thread_id));
            tables.pruned_thread_count = tables.threads.len();
        }
        let previous = (tables.threads.remove(&thread_id))
            .filter(|lookups| !lookups.have_ended)
            .and_then(|ThreadLookups { last, previous, .. }| if last.0 == entry { previous } else { Some(last) });
        tables.threads.insert(thread_id, ThreadLookups { last: (entry, found), previous, have_ended: false });
    }

    /// Call it for a request of `thread_id` that a `rename` does not send between its lookups.
    pub fn end_lookups(&self, thread_id: u32) {
        if let Some(lookups) = self.0.lock().threads.get_mut(&thread_id) {
            lookups.have_ended = true;
        }
    }

    /// Call it at the start of a request that removes or replaces `entry`, for which its caller locks `directories`.
    ///
    /// Returns the directory that the kernel has found at `entry`, and will take for deleted.
    pub fn begin_removal(&self, thread_id: u32, entry: &NodeEntry, directories: &[INodeNo]) -> Option<InodeId> {
        let tables = &mut *self.0.lock();
        for directory in directories {
            tables.record_unlock(*directory, tables.sequence_number);
        }
        if thread_id == FOREIGN_THREAD_ID {
            return tables.foreign_directories.remove(entry);
        }
        let (last_entry, found) = tables.threads.remove(&thread_id)?.last;
        found.filter(|found| found.is_directory && last_entry == *entry).map(|found| found.inode_id)
    }

    /// Handles a `FORGET`. For an inode's own node, `forget_own_node` returns whether the kernel has dropped it.
    pub fn forget_lookups(&self, node: INodeNo, lookup_count: u64, forget_own_node: impl FnOnce() -> bool) {
        if !is_secondary_node(node) {
            // A concurrent lookup creates the node again.
            let sequence_number = self.0.lock().sequence_number;
            if forget_own_node() {
                self.0.lock().forget_node(node, InodeId(node.0), sequence_number);
            }
            return;
        }
        let tables = &mut *self.0.lock();
        let Entry::Occupied(mut slot) = tables.secondary_nodes.entry(node) else { return };
        slot.get_mut().lookup_count = slot.get().lookup_count.saturating_sub(lookup_count);
        if slot.get().lookup_count == 0 {
            let inode_id = slot.remove().inode_id;
            if tables.get_node(inode_id) == node {
                tables.directory_nodes.remove(&inode_id);
            }
            tables.forget_node(node, inode_id, u64::MAX);
        }
    }
}
