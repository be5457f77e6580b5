//! A reference model of the namespace, which stores only the entries and derives everything else.

use MetadataError::*;

use super::*;

type Location = (InodeId, Name);

pub struct Model {
    pub entries: BTreeMap<Location, InodeId>,
    pub directories: BTreeSet<InodeId>,
}

fn get_location(entry: &EntryName) -> Location {
    (entry.parent_id, entry.name.clone())
}

impl Model {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), directories: BTreeSet::from([InodeId::ROOT]) }
    }

    pub fn contains_inode(&self, inode_id: InodeId) -> bool {
        inode_id == InodeId::ROOT || self.entries.values().any(|target| *target == inode_id)
    }

    pub fn list_children(&self, directory_id: InodeId) -> BTreeMap<Name, InodeId> {
        let entries = self.entries.iter().filter(|((parent_id, _), _)| *parent_id == directory_id);
        entries.map(|((_, name), inode_id)| (name.clone(), *inode_id)).collect()
    }

    pub fn count_links(&self, inode_id: InodeId) -> usize {
        match self.directories.contains(&inode_id) {
            true => 2 + self.list_children(inode_id).values().filter(|child| self.directories.contains(child)).count(),
            false => self.entries.values().filter(|target| **target == inode_id).count(),
        }
    }

    /// Returns the paths of the files below a directory.
    pub fn list_paths(&self, directory_id: InodeId, prefix: &[u8]) -> BTreeSet<Vec<u8>> {
        let children = self.list_children(directory_id).into_iter();
        let paths = children.flat_map(|(name, inode_id)| {
            let path = [prefix, b"/", &name].concat();
            if self.directories.contains(&inode_id) { self.list_paths(inode_id, &path) } else { BTreeSet::from([path]) }
        });
        paths.collect()
    }

    fn is_within(&self, inode_id: InodeId, ancestor_id: InodeId) -> bool {
        inode_id == ancestor_id
            || self.list_children(ancestor_id).values().any(|child| self.is_within(inode_id, *child))
    }

    fn find_entry(&self, entry: &EntryName) -> Result<Option<InodeId>, MetadataError> {
        match (self.contains_inode(entry.parent_id), self.directories.contains(&entry.parent_id)) {
            (false, _) => Err(StaleInode),
            (true, false) => Err(NotDirectory),
            (true, true) => Ok(self.entries.get(&get_location(entry)).copied()),
        }
    }

    fn check_removable(&self, inode_id: InodeId, is_directory: bool) -> Result<(), MetadataError> {
        match (is_directory, self.directories.contains(&inode_id)) {
            (true, false) => Err(NotDirectory),
            (false, true) => Err(IsDirectory),
            _ if !self.list_children(inode_id).is_empty() => Err(NotEmpty),
            _ => Ok(()),
        }
    }

    /// Applies `operation`. A new inode gets `new_id`.
    pub fn apply(&mut self, operation: &Operation, new_id: InodeId) -> Result<(), MetadataError> {
        match operation {
            Operation::Link { inode_id, .. } if !self.contains_inode(*inode_id) => return Err(StaleInode),
            Operation::Create { entry, .. } | Operation::Link { entry, .. } if self.find_entry(entry)?.is_some() => {
                return Err(AlreadyExists);
            }
            Operation::Link { inode_id, .. } if self.directories.contains(inode_id) => return Err(NotPermitted),
            Operation::Link { inode_id, entry } => drop(self.entries.insert(get_location(entry), *inode_id)),
            Operation::Create { entry, node, .. } => {
                self.entries.insert(get_location(entry), new_id);
                self.directories.extend((*node == NewNode::Directory).then_some(new_id));
            }
            Operation::Unlink(entry, None) | Operation::RemoveDirectory(entry, None, None) => {
                let inode_id = self.find_entry(entry)?.ok_or(NotFound)?;
                self.check_removable(inode_id, matches!(operation, Operation::RemoveDirectory(..)))?;
                self.entries.remove(&get_location(entry));
            }
            Operation::Rename { source, target, mode, user: None, replaced_id: None } => {
                self.rename(source, target, *mode)?
            }
            _ => unreachable!("the test generates only namespace operations"),
        }
        Ok(())
    }

    fn rename(&mut self, source: &EntryName, target: &EntryName, mode: RenameMode) -> Result<(), MetadataError> {
        let (moved_id, replaced_id) = (self.find_entry(source)?, self.find_entry(target)?);
        let moved_id = moved_id.ok_or(NotFound)?;
        let is_exchange = mode == RenameMode::Exchange;
        match replaced_id {
            None if is_exchange => return Err(NotFound),
            Some(_) if mode == RenameMode::NoReplace => return Err(AlreadyExists),
            Some(replaced_id) if replaced_id == moved_id => return Ok(()),
            _ if self.is_within(target.parent_id, moved_id) => return Err(Invalid(String::new())),
            Some(replaced_id) if is_exchange && self.is_within(source.parent_id, replaced_id) => {
                return Err(Invalid(String::new()));
            }
            Some(replaced_id) if !is_exchange => {
                self.check_removable(replaced_id, self.directories.contains(&moved_id))?
            }
            _ => {}
        }
        self.entries.remove(&get_location(source));
        self.entries.extend(replaced_id.filter(|_| is_exchange).map(|replaced_id| (get_location(source), replaced_id)));
        self.entries.insert(get_location(target), moved_id);
        Ok(())
    }
}
