//! Backups of the namespace, and their restoration.
//!
//! A backup has the inodes that have a name, and the directory entries. It has no sessions, handles or locks, so
//! the writers of its files count as evicted.

use std::collections::BTreeSet;

use epochfs_protocol::metadata::{
    InodeId, MetadataError, Name, Policy, Priority, REPEATED_RESTORE_MESSAGE, RESTORE_ID_MARGIN,
};
use epochfs_raft::StateError;
use epochfs_types::{FeatureVersion, Generation, SessionId};
use serde::{Deserialize, Serialize};

use super::attributes::{ExtendedAttributes, load_extended_attributes};
use super::detached_trees::{DetachedTree, load_detached_tree};
use super::directory::Entry;
use super::inode::{Body, Inode};
use super::keys::{HEADER_KEY, RowKind, get_extended_attributes_key, get_replacement_data_key};
use super::open_file::Holder;
use super::policies::DataOwner;
use super::quotas::{DirectoryQuota, load_directory_quota};
use super::{Header, NameHash, SessionPhase, State, StateResult};
use crate::rows::{Key, Rows};

/// The first byte of each part.
const BACKUP_FORMAT_VERSION: u8 = 1;

const MAX_PART_ROW_COUNT: usize = 2048;

/// Only a part with one record exceeds this length. The largest record fits within `MAX_BACKUP_PART_BYTES`.
const TARGET_PART_BYTES: usize = 512 << 10;

/// One part of a backup. It is a stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    backup_id: u64,
    index: u64,
    content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    Start { name_hash: NameHash, last_id: u64 },
    Records(Vec<Record>),
    End,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Record {
    Inode {
        inode_id: InodeId,
        inode: Box<Inode>,
        extended_attributes: ExtendedAttributes,
        /// The unfinished removal of the tree whose root this is. It continues after a restore.
        #[serde(with = "epochfs_types::since_v4")]
        detached_tree: Option<Box<DetachedTree>>,
        #[serde(with = "epochfs_types::since_v4")]
        quota: Option<Box<DirectoryQuota>>,
    },
    Bucket {
        directory_id: InodeId,
        hash: u64,
        entries: Vec<Entry>,
    },
}

impl Part {
    /// Returns the encoding of `version`, which every release that may run in such a cluster can restore.
    pub fn encode(&self, version: FeatureVersion) -> Vec<u8> {
        version.append_stored(vec![BACKUP_FORMAT_VERSION], self)
    }

    /// Returns the part as a restore must propose it.
    pub fn decode(bytes: &[u8]) -> Result<Self, MetadataError> {
        let message = match bytes.split_first() {
            Some((&BACKUP_FORMAT_VERSION, rest)) => match epochfs_types::decode_stored(rest) {
                Ok(part) => return Ok(Self::raise_allocated_bytes(part)),
                Err(error) => format!("the backup is damaged: {error}"),
            },
            _ => format!(
                "the backup's format version is {:?}; this service reads {BACKUP_FORMAT_VERSION}",
                bytes.first()
            ),
        };
        Err(MetadataError::Invalid(message))
    }

    /// Returns the version whose fields the result of [`Self::encode`] has.
    pub fn detect_version(bytes: &[u8]) -> FeatureVersion {
        FeatureVersion::detect_stored(bytes.get(1..).unwrap_or_default())
    }

    /// Keeps `allocated_bytes` an upper bound, because any hole may have been written after the backup.
    fn raise_allocated_bytes(mut self) -> Self {
        let Content::Records(records) = &mut self.content else { return self };
        for record in records {
            if let Record::Inode { inode, .. } = record
                && let Inode { body: Body::Regular(data), size, .. } = &mut **inode
            {
                data.allocated_bytes = *size;
                // A backup has no allocated ranges.
                (data.allocation, data.piece_count) = Default::default();
            }
        }
        self
    }

    /// Returns the parts of a backup without files. All such backups have one ID, so that their restore can be repeated.
    pub fn create_empty_backup(name_hash: NameHash) -> [Self; 2] {
        [(0, Content::Start { name_hash, last_id: 0 }), (1, Content::End)].map(|(index, content)| Self {
            backup_id: 0,
            index,
            content,
        })
    }

    pub fn is_first(&self) -> bool {
        matches!(self.content, Content::Start { .. })
    }

    pub fn is_last(&self) -> bool {
        matches!(self.content, Content::End)
    }
}

/// Produces the parts of one backup from rows that no longer change.
pub struct BackupReader {
    pub backup_id: u64,
    /// `None` after the last part, because a view keeps the database from reusing pages.
    rows: Option<Rows>,
    /// The first key of each part from index 1 on, as far as known. Keeping them lets a request be repeated.
    start_keys: Vec<Key>,
    /// The files that are open for writing.
    written_ids: BTreeSet<InodeId>,
}

impl BackupReader {
    pub fn new(backup_id: u64, rows: Rows) -> Self {
        Self {
            backup_id,
            rows: Some(rows),
            start_keys: vec![RowKind::Inode.get_key(0, 0)],
            written_ids: BTreeSet::new(),
        }
    }

    pub fn read_part(&mut self, index: u64) -> StateResult<Part> {
        let content = match index.checked_sub(1) {
            None => self.read_start()?,
            Some(_) if self.rows.is_none() && index == self.start_keys.len() as u64 => Content::End,
            Some(position) if position < self.start_keys.len() as u64 => self.read_records(position as usize)?,
            Some(_) => return Err(MetadataError::Invalid(format!("part_index {index} is not the next one")).into()),
        };
        self.rows.take_if(|_| matches!(content, Content::End));
        Ok(Part { backup_id: self.backup_id, index, content })
    }

    fn get_rows(&self) -> Result<&Rows, MetadataError> {
        self.rows.as_ref().ok_or_else(|| MetadataError::Invalid(format!("backup {} has ended", self.backup_id)))
    }

    fn read_start(&mut self) -> StateResult<Content> {
        let holders = self.get_rows()?.scan::<Holder>(RowKind::Holder.get_keys_from(0, 0), usize::MAX)?.into_iter();
        self.written_ids = holders.filter(|(_, holder)| holder.has_writer()).map(|(key, _)| InodeId(key.1)).collect();
        let header: Header = self.get_rows()?.get(HEADER_KEY)?.unwrap_or_default();
        header.check_not_restoring()?;
        let Header { name_hash, last_id, .. } = header;
        Ok(Content::Start { name_hash, last_id })
    }

    fn read_records(&mut self, position: usize) -> StateResult<Content> {
        let keys = self.start_keys[position]..=RowKind::Bucket.get_key(u64::MAX, u64::MAX);
        let (mut records, mut part_bytes, mut last_key) = (Vec::new(), 0, None);
        for (key, ()) in self.get_rows()?.scan(keys, MAX_PART_ROW_COUNT)? {
            if let Some(record) = self.read_record(key)? {
                part_bytes += postcard::to_vec(&record).map_err(StateError::from)?.len();
                if part_bytes > TARGET_PART_BYTES && !records.is_empty() {
                    break;
                }
                records.push(record);
            }
            last_key = Some(key);
        }
        let Some(Key(kind, first, second)) = last_key else { return Ok(Content::End) };
        self.start_keys.truncate(position + 1);
        self.start_keys.push(Key(kind, first, second + 1));
        Ok(Content::Records(records))
    }

    fn read_record(&self, key: Key) -> StateResult<Option<Record>> {
        let inode_id = InodeId(key.1);
        if key.0 == RowKind::Bucket as u8 {
            return Ok(self.get_rows()?.get(key)?.map(|entries| Record::Bucket {
                directory_id: inode_id,
                hash: key.2,
                entries,
            }));
        }
        let Some(mut inode) = self.get_rows()?.get::<Inode>(key)?.filter(|inode| inode.link_count > 0) else {
            return Ok(None);
        };
        if self.written_ids.contains(&inode_id) {
            inode.set_lost_write(true);
        }
        let extended_attributes = load_extended_attributes(self.get_rows()?, inode_id, &inode)?;
        let detached_tree = load_detached_tree(self.get_rows()?, inode_id, &inode)?.map(Box::new);
        let quota = load_directory_quota(self.get_rows()?, inode_id, &inode)?.map(Box::new);
        Ok(Some(Record::Inode { inode_id, inode: Box::new(inode), extended_attributes, detached_tree, quota }))
    }
}

/// The progress of the last restore.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restore {
    backup_id: u64,
    /// `None` when it has finished.
    next_index: Option<u64>,
}

impl Header {
    pub(super) fn check_not_restoring(&self) -> Result<(), MetadataError> {
        match self.restore.and_then(|restore| restore.next_index) {
            Some(_) => {
                Err(MetadataError::Invalid("a restore is unfinished; run `epochfs restore namespace` again".to_owned()))
            }
            None => Ok(()),
        }
    }
}

impl State {
    pub fn is_restoring(&self) -> bool {
        self.header.check_not_restoring().is_err()
    }

    pub fn check_not_restoring(&self) -> Result<(), MetadataError> {
        self.header.check_not_restoring()
    }

    pub(super) fn check_restoring(&self) -> StateResult<()> {
        super::require(
            self.is_restoring(),
            MetadataError::Invalid("another command has finished the restore".to_owned()),
        )
    }

    /// Call it when the feature version reaches 5. Earlier restores have not set `has_priority_policy`.
    pub(super) fn migrate_restored_header(&mut self) {
        let header = &mut self.header;
        // Those have set the revision for every policy, and a flag that is set without need costs only time.
        header.has_priority_policy |= header.restore.is_some() && header.policy_revision != 0;
    }

    pub fn has_finished_restore(&self) -> bool {
        self.header.restore.is_some() && !self.is_restoring()
    }

    /// Returns an error if `part` would count as a repetition, although a client may have changed the namespace.
    pub fn check_repeated_restore(&self, part: &Part) -> StateResult<()> {
        let Header { restore, last_session_id, protected_id_end, .. } = self.header;
        let is_repeated = self.has_finished_restore() && restore.is_some_and(|last| last.backup_id == part.backup_id);
        // The counters have the values of `restore_first_part`.
        let is_unchanged = protected_id_end == last_session_id + 1;
        super::require(!is_repeated || is_unchanged, MetadataError::Invalid(REPEATED_RESTORE_MESSAGE.to_owned()))
    }

    /// Returns the name of the quarantine directory. It has the backup's random ID, so the backup cannot contain it.
    pub fn get_quarantine_name(&self) -> Name {
        format!("lost+found-{:016x}", self.header.restore.map_or(0, |restore| restore.backup_id)).into_bytes()
    }

    /// Starts the inode, data and session IDs and the generations at one base. The map then ends the sessions up to it,
    /// which is how the next restore learns of it.
    pub(super) fn restore_first_part(&mut self, part: Part, last_ended_session_id: SessionId) -> StateResult<()> {
        let is_repeated = self.header.restore.is_some_and(|restore| restore.backup_id == part.backup_id);
        self.restore_part(part)?;
        if !is_repeated {
            let header = &mut self.header;
            let base = header.last_id.max(header.last_session_id).max(last_ended_session_id.0);
            let base = base.saturating_add(RESTORE_ID_MARGIN).min(u64::MAX - 1);
            (header.last_id, header.last_session_id, header.protected_id_end) = (base, base, base + 1);
            // The earlier entries may name restored files, and no server may mistake its old cursor for one of this log.
            header.deletion_positions = base..base;
            if header.feature_version >= FeatureVersion::V5 {
                // The contents of files that the backup lacks stay coded, also if it has no policy.
                header.policy_revision = base;
            }
            for (key, ()) in self.rows.scan(RowKind::RestoreReport.get_keys_from(0, 0), usize::MAX)? {
                self.rows.remove(key);
            }
        }
        Ok(())
    }

    pub(super) fn restore_part(&mut self, Part { backup_id, index, content }: Part) -> StateResult<()> {
        let next_index = match self.header.restore {
            Some(restore) if restore.backup_id == backup_id => restore.next_index,
            _ => Some(0),
        };
        match next_index {
            Some(next_index) if index == next_index && (index == 0) == matches!(content, Content::Start { .. }) => {}
            Some(next_index) if index >= next_index => {
                return Err(MetadataError::Invalid(format!(
                    "the backup's part {index} is not the expected part {next_index}"
                ))
                .into());
            }
            _ => return Ok(()),
        }
        let next_index = (!matches!(content, Content::End)).then_some(index + 1);
        match content {
            Content::Start { name_hash, last_id } => self.start_restore(name_hash, last_id)?,
            Content::Records(records) => records.into_iter().try_for_each(|record| self.restore_record(record))?,
            Content::End => self.finish_quota_restore(),
        }
        self.header.restore = Some(Restore { backup_id, next_index });
        // A query may have cached the marks of a directory whose ancestors were still missing.
        self.discard_tree_marks();
        Ok(())
    }

    fn start_restore(&mut self, name_hash: NameHash, last_id: u64) -> StateResult<()> {
        if self.header.inode_count > 1 || self.is_restoring() {
            let message = format!(
                "the namespace is not empty (inode_count {}); to replace it, stop all metadata members, empty their directories and start them",
                self.header.inode_count
            );
            return Err(MetadataError::Invalid(message).into());
        }
        for (session_id, _) in self.list_sessions(SessionPhase::Active).collect::<Vec<_>>() {
            self.end_session(session_id, SessionPhase::Evicting);
        }
        // The margin covers what the lost namespace issued after the backup, even if the clock is now behind.
        const ID_MARGIN: u64 = 1 << 40;
        self.header.last_id = self.header.last_id.max(last_id.saturating_add(ID_MARGIN));
        // A file that was created after the backup can have an ID that was reserved before it.
        (self.header.name_hash, self.header.protected_id_end) = (name_hash, self.header.last_id + 1);
        self.rows.remove(get_extended_attributes_key(InodeId::ROOT));
        self.start_quota_restore();
        Ok(())
    }

    fn restore_record(&mut self, record: Record) -> StateResult<()> {
        let (inode_id, mut inode, extended_attributes) = match record {
            Record::Bucket { directory_id, hash, entries } => {
                self.rows.put(RowKind::Bucket.get_key(directory_id.0, hash), &entries);
                return Ok(());
            }
            Record::Inode { inode_id, inode, extended_attributes, detached_tree, quota } => {
                quota.into_iter().for_each(|quota| self.restore_quota(inode_id, *quota));
                detached_tree.into_iter().for_each(|tree| self.put_detached_tree(inode_id, Some(*tree)));
                (inode_id, inode, extended_attributes)
            }
        };
        if inode.policy != Policy::default() {
            self.header.policy_revision = self.header.last_id;
            self.header.has_priority_policy |=
                inode.policy.priority == Some(Priority::High) && self.header.feature_version >= FeatureVersion::V5;
        }
        if let Body::Regular(data) = &mut inode.body {
            // The file may have been written or shrunk after the backup. No file is shrunk as often as IDs advance.
            (data.is_written, data.contents.generation) = (true, Generation(self.header.last_id));
            if data.contents.layout.data_id.0 != inode_id.0 {
                self.rows.put(get_replacement_data_key(data.contents.layout.data_id), &DataOwner { inode_id });
            }
        }
        if !extended_attributes.is_empty() {
            self.rows.put(get_extended_attributes_key(inode_id), &extended_attributes);
        }
        self.header.inode_count += u64::from(inode_id != InodeId::ROOT);
        self.restore_protection(inode_id, &inode);
        self.restore_purge_policy(inode_id, &mut inode)?;
        self.put_new_inode(inode_id, &inode);
        Ok(())
    }
}
