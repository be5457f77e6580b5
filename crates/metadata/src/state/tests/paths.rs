//! A fixture that names inodes by their paths.

use std::collections::BTreeSet;

use super::*;

pub const USER_ID: u32 = 1000;
pub const OTHER_ID: u32 = 1001;

/// A namespace at the latest feature version, with one session.
pub struct Namespace {
    pub fixture: Fixture,
    pub session_id: SessionId,
}

pub fn build_user() -> User {
    User { group_ids: Some(vec![PERMISSIONS.group_id]), ..User::new(USER_ID) }
}

impl Namespace {
    pub fn new(version: FeatureVersion) -> Self {
        let mut fixture = Fixture::new();
        fixture.apply(Change::RaiseFeatureVersion(version)).unwrap();
        Self { session_id: fixture.open_session(), fixture }
    }

    pub fn mutate(&mut self, operation: Operation) -> Result<Outcome, MetadataError> {
        self.fixture.mutate(self.session_id, operation)
    }

    pub fn resolve_path(&self, path: &str) -> Result<InodeId, MetadataError> {
        let names = Vec::from_iter(path.split('/').filter(|name| !name.is_empty()).map(Name::from));
        get_refusal(self.fixture.state.resolve_path(InodeId::ROOT, &names)).map(|path| path.attributes.inode_id)
    }

    pub fn get_entry(&self, path: &str) -> EntryName {
        let (parent, name) = path.trim_end_matches('/').rsplit_once('/').unwrap();
        build_entry(self.resolve_path(parent).unwrap(), name)
    }

    /// A path that ends with a slash is a directory.
    pub fn create_as(&mut self, path: &str, user_id: u32, mode: u16) -> InodeId {
        let node = if path.ends_with('/') { NewNode::Directory } else { NewNode::Regular };
        let permissions = Permissions { user_id, mode, ..PERMISSIONS }.into();
        self.mutate(Operation::Create { entry: self.get_entry(path), node, permissions }).unwrap();
        self.resolve_path(path).unwrap()
    }

    pub fn create_paths<const N: usize>(&mut self, paths: [&str; N]) -> [InodeId; N] {
        paths.map(|path| self.create_as(path, USER_ID, 0o755))
    }

    pub fn link(&mut self, inode_id: InodeId, path: &str) {
        self.mutate(Operation::Link { inode_id, entry: self.get_entry(path) }).unwrap();
    }

    pub fn rename(&mut self, source: &str, target: &str) {
        let (source, target) = (self.get_entry(source), self.get_entry(target));
        self.mutate(Operation::Rename { source, target, mode: RenameMode::Replace, user: None, replaced_id: None })
            .unwrap();
    }

    pub fn check_removal(&self, path: &str, user: &User) -> Option<ProtectedEntry> {
        match self.fixture.state.check_tree_removal(self.resolve_path(path).unwrap(), Some(user), None).unwrap() {
            TreeCheck::Finished(entry) => entry,
            check => panic!("expected the result of a small tree, got {check:?}"),
        }
    }

    pub fn detach_tree(&mut self, path: &str) -> Result<InodeId, MetadataError> {
        let (entry, directory_id) = (self.get_entry(path), self.resolve_path(path)?);
        self.mutate(Operation::RemoveTree { entry, directory_id, user: Some(build_user()) }).map(|_| directory_id)
    }

    pub fn finish_removals(&mut self, step_count: u32) {
        while let Some((&root_id, tree)) = self.fixture.state.get_detached_trees().first_key_value() {
            let change = if tree.cursor.is_some() {
                Change::SweepTree { root_id, step_count }
            } else {
                Change::ReattachTree(root_id)
            };
            self.fixture.apply(change).unwrap();
        }
    }

    pub fn list_files(&self) -> BTreeSet<String> {
        let files = self.fixture.state.list_files(FileCursor::default()).unwrap().files;
        files.into_iter().map(|file| String::from_utf8(file.path).unwrap()).collect()
    }

    pub fn limit_file_count(&mut self, path: &str, file_count: u64) {
        let changes = Box::new(QuotaChanges { files: Some(QuotaLimit::AtMost(file_count)), ..Default::default() });
        let directory_id = self.resolve_path(path).unwrap();
        self.mutate(Operation::SetQuota { directory_id, changes, has_space: true }).unwrap();
    }

    pub fn get_inode_count(&self) -> u64 {
        self.fixture.state.get_sizes().inode_count
    }

    pub fn restore_backup(&mut self) -> Self {
        self.restore_with_adjustments(Vec::new())
    }

    pub fn restore_with_adjustments(&mut self, adjustments: Vec<(EntryName, FileAdjustment)>) -> Self {
        let mut reader = BackupReader::new(1, load_rows(&self.fixture.database));
        let mut restored = Self::new(FeatureVersion::LATEST);
        restored.fixture.time = self.fixture.time;
        for index in 0.. {
            let part = reader.read_part(index).unwrap();
            let is_last = part.is_last();
            if is_last {
                restored.fixture.apply(Change::AdjustRestoredFiles(adjustments.clone())).unwrap();
            }
            restored.fixture.apply(Change::RestorePart(Box::new(part))).unwrap();
            if is_last {
                break;
            }
        }
        Self { session_id: restored.fixture.open_session(), ..restored }
    }

    pub fn open_path(&mut self, path: &str, access: Access) -> Result<TestHandle, MetadataError> {
        let (entry, create) = (self.get_entry(path), Some(PERMISSIONS.into()));
        match self.mutate(Operation::OpenEntry { entry, create, is_exclusive: false, access })? {
            Outcome::Opened(opened) => {
                Ok(TestHandle { session_id: self.session_id, inode_id: opened.attributes.inode_id, opened })
            }
            outcome => panic!("expected a handle, got {outcome:?}"),
        }
    }

    pub fn set_immutable(&mut self, inode_id: InodeId, is_immutable: bool) -> Result<(), MetadataError> {
        self.mutate(Operation::SetImmutable { inode_id, is_immutable }).map(drop)
    }

    /// Returns one request for each way to change the inode at `path`, its names, or its entries. `/other` must be a file.
    pub fn list_changes(&self, path: &str) -> Vec<Operation> {
        let (inode_id, entry) = (self.resolve_path(path).unwrap(), self.get_entry(path));
        let (other, other_id) = (self.get_entry("/other"), self.resolve_path("/other").unwrap());
        let build_rename = |source: &EntryName, target: &EntryName, mode| Operation::Rename {
            source: source.clone(),
            target: target.clone(),
            mode,
            user: None,
            replaced_id: None,
        };
        let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
        let mut operations = vec![
            Operation::SetAttributes {
                inode_id,
                changes,
                last_timestamp: None,
                required_owner_id: None,
                acl_change: None,
            },
            Operation::SetExtendedAttribute { inode_id, name: b"user.a".to_vec(), value: Vec::new(), must_exist: None },
            Operation::RemoveExtendedAttribute { inode_id, name: b"user.a".to_vec() },
            build_rename(&entry, &self.get_entry("/unused"), RenameMode::Replace),
            build_rename(&other, &entry, RenameMode::Exchange),
        ];
        let new_entry = build_entry(inode_id, "new");
        operations.extend(match path.ends_with('/') {
            true => vec![
                Operation::Create {
                    entry: new_entry.clone(),
                    node: NewNode::Directory,
                    permissions: PERMISSIONS.into(),
                },
                Operation::Link { inode_id: other_id, entry: new_entry.clone() },
                build_rename(&other, &new_entry, RenameMode::Replace),
                Operation::RemoveDirectory(entry, None, None),
            ],
            false => vec![
                Operation::Open { inode_id, access: Access::Write },
                Operation::OpenEntry {
                    entry: entry.clone(),
                    create: None,
                    is_exclusive: false,
                    access: Access::Truncate,
                },
                Operation::Link { inode_id, entry: self.get_entry("/unused") },
                build_rename(&other, &entry, RenameMode::Replace),
                Operation::Unlink(entry, None),
            ],
        });
        operations
    }

    pub fn expect_immutable(&mut self, path: &str) {
        let attributes = self.fixture.get_attributes(self.resolve_path(path).unwrap());
        assert!(attributes.is_immutable, "{path}");
        for operation in self.list_changes(path) {
            assert_eq!(self.mutate(operation.clone()), Err(MetadataError::NotPermitted), "{path}: {operation:?}");
        }
        assert_eq!(self.fixture.get_attributes(attributes.inode_id), attributes);
    }
}
