//! The calls that take paths. A path starts at the root directory, with or without a leading `/`.

use epochfs_protocol::metadata::{
    Attributes, DirectoryEntry, FileType, InodeId, MAX_PAGE_ENTRY_COUNT, MetadataError, Name, NewNode, Permissions,
    RenameMode, ResolvePath,
};

use crate::{Client, Error, File, OpenOptions};

const MAX_PATH_BYTES: usize = 4095;
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;
const FILE_MODE: u16 = 0o644;
const DIRECTORY_MODE: u16 = 0o755;

fn split_path(path: &[u8]) -> Result<Vec<Name>, Error> {
    if path.len() > MAX_PATH_BYTES {
        return Err(MetadataError::NameTooLong.into());
    }
    Ok(path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec).collect())
}

/// Like [`split_path`], for a path whose last name is followed. A trailing slash then requires a directory.
fn split_followed_path(path: &[u8]) -> Result<Vec<Name>, Error> {
    let mut names = split_path(path)?;
    names.extend(path.ends_with(b"/").then(|| b".".to_vec()));
    Ok(names)
}

/// Repeats `call` while an inode is deleted between two of its requests. The path may lead to another one by then.
async fn repeat_while_stale<T, F: Future<Output = Result<T, Error>>>(call: impl Fn() -> F) -> Result<T, Error> {
    loop {
        match call().await {
            Err(Error::Metadata(MetadataError::StaleInode)) => {}
            result => return result,
        }
    }
}

impl Client {
    /// Returns the attributes of `path`, following symbolic links.
    pub async fn resolve_path(&self, path: &str) -> Result<Attributes, Error> {
        let names = split_followed_path(path.as_bytes())?;
        let query = || repeat_while_stale(|| self.resolve_names(InodeId::ROOT, names.clone()));
        self.get_resources().cancelled_calls.run_query(query, |attributes| attributes.inode_id).await
    }

    /// Opens the regular file at `path`. A new file gets the mode 0644.
    pub async fn open_path(&self, path: &str, options: OpenOptions) -> Result<File, Error> {
        repeat_while_stale(|| self.try_open_path(path, options)).await
    }

    async fn try_open_path(&self, path: &str, options: OpenOptions) -> Result<File, Error> {
        let (mut start_id, mut path) = (InodeId::ROOT, path.as_bytes().to_vec());
        for _ in 0..=MAX_SYMBOLIC_LINK_COUNT {
            let (parent_id, name) = self.resolve_parent(start_id, &path).await?;
            if path.ends_with(b"/") {
                if !options.create {
                    self.resolve_names(parent_id, vec![name, b".".to_vec()]).await?;
                }
                return Err(MetadataError::IsDirectory.into());
            }
            match self.create_file(parent_id, &name, self.build_permissions(FILE_MODE), options).await {
                Err(Error::Metadata(MetadataError::NotRegularFile)) => {}
                result => return Ok(result?.0),
            }
            let entry = match self.lookup(parent_id, &name).await {
                Err(Error::Metadata(MetadataError::NotFound)) => return Err(MetadataError::StaleInode.into()),
                result => result?,
            };
            match entry.file_type {
                FileType::SymbolicLink => (start_id, path) = (parent_id, self.read_link(entry.inode_id).await?),
                _ => return self.open_inode(entry.inode_id, options).await,
            }
            if path.starts_with(b"/") {
                start_id = InodeId::ROOT;
            }
        }
        Err(Error::TooManySymbolicLinks)
    }

    /// Creates the directory `path` and its missing ancestors with the mode 0755, and returns its attributes.
    pub async fn create_directories(&self, path: &str) -> Result<Attributes, Error> {
        repeat_while_stale(|| self.try_create_directories(path)).await
    }

    async fn try_create_directories(&self, path: &str) -> Result<Attributes, Error> {
        let names = split_path(path.as_bytes())?;
        let mut directory = self.get_attributes(InodeId::ROOT).await?;
        for (index, name) in names.iter().enumerate() {
            let permissions = self.build_permissions(DIRECTORY_MODE);
            directory = match self.resolve_names(InodeId::ROOT, names[..=index].to_vec()).await {
                Err(Error::Metadata(MetadataError::NotFound)) => {
                    match self.create_node(directory.inode_id, name, NewNode::Directory, permissions).await {
                        Err(Error::Metadata(MetadataError::AlreadyExists)) => {
                            self.lookup(directory.inode_id, name).await
                        }
                        result => result,
                    }
                }
                result => result,
            }?;
        }
        if directory.file_type == FileType::Directory { Ok(directory) } else { Err(MetadataError::NotDirectory.into()) }
    }

    /// Removes the file, symbolic link or empty directory at `path`.
    pub async fn remove_path(&self, path: &str) -> Result<(), Error> {
        repeat_while_stale(|| self.try_remove_path(path)).await
    }

    async fn try_remove_path(&self, path: &str) -> Result<(), Error> {
        let (parent_id, name) = self.resolve_parent(InodeId::ROOT, path.as_bytes()).await?;
        if path.ends_with('/') {
            return self.remove_directory(parent_id, &name).await;
        }
        match self.unlink(parent_id, &name).await {
            Err(Error::Metadata(MetadataError::IsDirectory)) => self.remove_directory(parent_id, &name).await,
            result => result,
        }
    }

    /// Renames `path` to `new_path` atomically, and replaces what is there.
    pub async fn rename_path(&self, path: &str, new_path: &str) -> Result<(), Error> {
        repeat_while_stale(|| self.try_rename_path(path, new_path)).await
    }

    async fn try_rename_path(&self, path: &str, new_path: &str) -> Result<(), Error> {
        let (parent_id, name) = self.resolve_parent(InodeId::ROOT, path.as_bytes()).await?;
        let (new_parent_id, new_name) = self.resolve_parent(InodeId::ROOT, new_path.as_bytes()).await?;
        if (path.ends_with('/') || new_path.ends_with('/'))
            && self.lookup(parent_id, &name).await?.file_type != FileType::Directory
        {
            return Err(MetadataError::NotDirectory.into());
        }
        self.rename(parent_id, &name, new_parent_id, &new_name, RenameMode::Replace).await
    }

    /// Returns all entries of the directory at `path`, without `.` and `..`.
    pub async fn list_path(&self, path: &str) -> Result<Vec<DirectoryEntry>, Error> {
        repeat_while_stale(|| self.try_list_path(path)).await
    }

    async fn try_list_path(&self, path: &str) -> Result<Vec<DirectoryEntry>, Error> {
        let inode_id = self.resolve_path(path).await?.inode_id;
        let mut entries = Vec::<DirectoryEntry>::new();
        loop {
            let page = self
                .read_directory(inode_id, entries.last().map_or(0, |entry| entry.cookie), MAX_PAGE_ENTRY_COUNT)
                .await?;
            entries.extend(page.entries);
            if page.is_last {
                return Ok(entries);
            }
        }
    }

    fn build_permissions(&self, mode: u16) -> Permissions {
        let options = &self.get_resources().options;
        Permissions { mode, user_id: options.user_id, group_id: options.group_id }
    }

    /// Returns the directory that contains `path`, and the last name of `path`.
    async fn resolve_parent(&self, start_id: InodeId, path: &[u8]) -> Result<(InodeId, Name), Error> {
        let mut names = split_path(path)?;
        let name = names.pop().ok_or(MetadataError::IsDirectory)?;
        let parent_id = if names.is_empty() { start_id } else { self.resolve_names(start_id, names).await?.inode_id };
        Ok((parent_id, name))
    }

    async fn resolve_names(&self, start_id: InodeId, names: Vec<Name>) -> Result<Attributes, Error> {
        let session = self.get_session().await?.session;
        let _request_guard = session.begin_request();
        let mut request = ResolvePath { session_id: Some(session.id), start_id, names };
        for _ in 0..=MAX_SYMBOLIC_LINK_COUNT {
            let resolved = session.call_metadata(&request).await?;
            if resolved.attributes.file_type != FileType::SymbolicLink {
                return Ok(session.merge_attributes(session.wait_until_mergeable(resolved.attributes).await));
            }
            let target = self.read_link(resolved.attributes.inode_id).await?;
            request.start_id = if target.starts_with(b"/") { InodeId::ROOT } else { resolved.parent_id };
            let resolved_count = request.names.len().min(resolved.resolved_count as usize);
            request.names.splice(..resolved_count, split_followed_path(&target)?);
        }
        Err(Error::TooManySymbolicLinks)
    }
}
