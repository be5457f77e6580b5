//! Reads of the namespace.

use epochfs_protocol::map::Capacity;
use epochfs_protocol::metadata::FileType;
use epochfs_protocol::metadata::{
    Attributes, DirectoryEntry, DirectoryPage, EntryName, FileCursor, FilePage, InodeId, LeasedEntry, ListedFile,
    MAX_PAGE_ENTRY_COUNT, MetadataError, Name, ReadDirectory, ResolvePath, ResolvedPath, Statistics,
};
use epochfs_types::{Epoch, FeatureVersion};

use super::inode::{Body, Inode};
use super::{Failure, State, StateResult, split_failure};

/// No limit applies to the depth of a tree, so each path in a reply has one. This one is Linux's `PATH_MAX`.
pub(super) const MAX_SHOWN_PATH_BYTES: usize = 4096;
/// The limit for the directory of a listed file.
const MAX_LISTED_PATH_BYTES: usize = 64 << 10;
/// A page of files ends once its paths have this many bytes.
const MAX_PAGE_PATH_BYTES: usize = 1 << 20;

/// The sizes of the state's parts, for metrics.
pub struct StateSizes {
    pub inode_count: u64,
    pub session_count: usize,
    pub open_file_count: usize,
    pub repair_count: usize,
    pub cached_row_count: usize,
}

impl State {
    /// Returns the epoch that a client must reach before it uses a new grant.
    pub fn get_minimum_epoch(&self) -> Epoch {
        self.header.minimum_epoch
    }

    /// Returns the sizes of the state's parts.
    pub fn get_sizes(&self) -> StateSizes {
        StateSizes {
            inode_count: self.header.inode_count,
            session_count: self.sessions.len(),
            open_file_count: self.open_files.len(),
            repair_count: self.files_to_repair.len(),
            cached_row_count: self.rows.get_cached_row_count(),
        }
    }

    /// Returns the figures for `statfs`.
    pub fn get_statistics(&self, capacity: Capacity) -> Statistics {
        let settings = self.header.settings;
        Statistics {
            capacity,
            inode_count: self.header.inode_count,
            max_inode_count: settings.max_inode_count,
            stripe_size_bytes: settings.stripe_size_bytes,
            has_quotas: self.has_quotas(),
        }
    }

    /// Returns the attributes without the writes that are not committed yet.
    pub fn get_committed_attributes(&self, inode_id: InodeId) -> StateResult<Attributes> {
        Ok(self.build_attributes(inode_id, &self.get_inode(inode_id)?))
    }

    pub fn get_parent_and_name(&self, directory_id: InodeId) -> StateResult<(InodeId, Name)> {
        match self.get_inode(directory_id)?.body {
            Body::Directory { parent_id, name } => Ok((parent_id, name)),
            _ => Err(MetadataError::NotDirectory.into()),
        }
    }

    /// Returns the committed attributes of the entry `name`.
    pub fn lookup(&self, parent_id: InodeId, name: &[u8]) -> StateResult<Attributes> {
        self.check_attached(parent_id)?;
        let inode_id = match name {
            b"." => self.get_directory(parent_id).map(|_| parent_id)?,
            b".." => self.get_parent_and_name(parent_id)?.0,
            _ => match self.get_bucket(parent_id, name)?.get_target() {
                Some(inode_id) => inode_id,
                None => return self.get_directory(parent_id).and(Err(MetadataError::NotFound.into())),
            },
        };
        self.get_committed_attributes(inode_id)
    }

    pub fn is_link(&self, entry: &EntryName, inode_id: InodeId) -> StateResult<bool> {
        Ok(split_failure(self.lookup(entry.parent_id, &entry.name))?.is_ok_and(|found| found.inode_id == inode_id))
    }

    /// Returns the reply to a `LookupPath`.
    pub fn lookup_path(&self, request: &ResolvePath) -> StateResult<Vec<Option<Attributes>>> {
        let (mut parent_id, mut results) = (request.start_id, Vec::new());
        for name in request.names.iter().take(MAX_PAGE_ENTRY_COUNT as usize) {
            let attributes = match self.lookup(parent_id, name) {
                Ok(attributes) if !self.is_size_committed(attributes.inode_id, request.session_id) => break,
                Err(Failure::Refused(MetadataError::NotFound)) => None,
                result => Some(result?),
            };
            results.push(attributes);
            match attributes {
                Some(directory) if directory.file_type == FileType::Directory => parent_id = directory.inode_id,
                _ => break,
            }
        }
        Ok(results)
    }

    /// Looks up `names` from `start_id`, up to the first symbolic link.
    pub fn resolve_path(&self, start_id: InodeId, names: &[Name]) -> StateResult<ResolvedPath> {
        let attributes = self.get_committed_attributes(start_id)?;
        let mut path = ResolvedPath { resolved_count: 0, parent_id: start_id, attributes };
        for name in names {
            let parent_id = path.attributes.inode_id;
            path = ResolvedPath {
                resolved_count: path.resolved_count + 1,
                parent_id,
                attributes: self.lookup(parent_id, name)?,
            };
            if path.attributes.file_type == FileType::SymbolicLink {
                break;
            }
        }
        Ok(path)
    }

    /// Returns the inodes of all entries of a directory that are not directories.
    pub fn list_entry_inodes(&self, directory_id: InodeId) -> StateResult<Vec<InodeId>> {
        let directory = split_failure(self.get_directory(directory_id))?;
        let Ok(directory) = directory else { return Ok(Vec::new()) };
        let (mut inode_ids, mut subdirectory_count) = (Vec::new(), directory.link_count - 2);
        for scanned in self.scan_entries(directory_id, 0, directory_id, directory.size as usize)? {
            match subdirectory_count > 0 && self.get_inode(scanned.entry.inode_id)?.is_directory() {
                true => subdirectory_count -= 1,
                false => inode_ids.push(scanned.entry.inode_id),
            }
        }
        Ok(inode_ids)
    }

    /// Returns what a lease on a directory can cover of the entry that has the committed `attributes`.
    pub fn build_leased_entry(&self, attributes: Attributes) -> LeasedEntry {
        let status = self.get_status(attributes.inode_id);
        let is_changing = attributes.has_writers || status.needs_repair() || status.has_deferred_trim;
        match attributes.file_type == FileType::Directory || attributes.link_count != 1 || is_changing {
            true => LeasedEntry::Inode(attributes.inode_id),
            false => LeasedEntry::File(attributes),
        }
    }

    /// Returns one page of a directory.
    pub fn read_directory(&self, request: &ReadDirectory) -> StateResult<DirectoryPage> {
        let (parent_id, _) = self.get_parent_and_name(request.inode_id)?;
        let limit = request.max_entry_count.clamp(1, MAX_PAGE_ENTRY_COUNT) as usize;
        let scanned_entries = self.scan_entries(request.inode_id, request.after_cookie, request.inode_id, limit + 1)?;
        let is_last = scanned_entries.len() <= limit;
        let entries = scanned_entries.into_iter().take(limit).map(|scanned| {
            let attributes = self.get_committed_attributes(scanned.entry.inode_id)?;
            Ok(DirectoryEntry { cookie: scanned.cookie, name: scanned.entry.name, attributes })
        });
        Ok(DirectoryPage { parent_id, entries: entries.collect::<StateResult<_>>()?, is_last })
    }

    /// Returns a symbolic link's target.
    pub fn read_link(&self, inode_id: InodeId) -> StateResult<Vec<u8>> {
        match self.get_inode(inode_id)?.body {
            Body::SymbolicLink(target) => Ok(target),
            _ => Err(MetadataError::Invalid(format!("inode {inode_id} is not a symbolic link")).into()),
        }
    }

    /// Returns the regular files among the directory entries after `cursor`.
    pub fn list_files(&self, cursor: FileCursor) -> StateResult<FilePage> {
        let entries =
            self.scan_entries(cursor.directory_id, cursor.cookie, InodeId(u64::MAX), MAX_PAGE_ENTRY_COUNT as usize)?;
        let mut page = FilePage { files: Vec::new(), next_cursor: None };
        let (mut directory_path, mut path_bytes) = (None, 0);
        // The sweep of a restored tree can return files to the namespace, so the restore must check their data too.
        let has_detached_trees = self.is_restoring() && self.get_feature_version() >= FeatureVersion::V5;
        for scanned in entries {
            if page.next_cursor.is_none_or(|cursor| cursor.directory_id != scanned.directory_id) {
                directory_path = None;
            }
            page.next_cursor = Some(FileCursor { directory_id: scanned.directory_id, cookie: scanned.cookie });
            if !has_detached_trees && self.is_detached(scanned.directory_id)? {
                continue;
            }
            let (inode_id, inode) = (scanned.entry.inode_id, self.read_inode(scanned.entry.inode_id)?);
            if let Body::Regular(data) = inode.body {
                // Only paths that count in `path_bytes` are built, so that its limit bounds the time for a page.
                let directory_path = match &directory_path {
                    Some(path) => path,
                    None => {
                        &*directory_path.insert(self.build_directory_path(scanned.directory_id, MAX_LISTED_PATH_BYTES)?)
                    }
                };
                let path = [&directory_path[..], &scanned.entry.name].join(&b'/');
                path_bytes += path.len();
                page.files.push(ListedFile {
                    path,
                    entry: EntryName { parent_id: scanned.directory_id, name: scanned.entry.name },
                    inode_id,
                    size: inode.size,
                    layout: data.contents.layout,
                });
            }
            if path_bytes >= MAX_PAGE_PATH_BYTES {
                break;
            }
        }
        Ok(page)
    }

    /// Returns the path of a directory without a trailing `/`, so it is empty for the root.
    ///
    /// If the names exceed `max_bytes`, or lie in a detached tree, the path starts with the ID of an ancestor. It thus still
    /// identifies the directory, and the time for it depends only on `max_bytes`.
    pub(super) fn build_directory_path(&self, mut directory_id: InodeId, max_bytes: usize) -> StateResult<Vec<u8>> {
        let (mut names, mut path_bytes) = (Vec::new(), 0);
        let start = loop {
            if directory_id == InodeId::ROOT {
                break Name::new();
            }
            let is_attached = !self.get_detached_trees().contains_key(&directory_id);
            let directory = self.find_inode(directory_id)?.filter(|_| is_attached);
            let Some(Inode { body: Body::Directory { parent_id, name }, .. }) = directory else {
                break format!("/[removed directory {directory_id}]").into_bytes();
            };
            path_bytes += 1 + name.len();
            if path_bytes > max_bytes {
                break format!("/[directory {directory_id}]").into_bytes();
            }
            names.push(name);
            directory_id = parent_id;
        };
        names.push(start);
        names.reverse();
        Ok(names.join(&b'/'))
    }
}
