//! Directory entries.
//!
//! Entries are ordered by a keyed hash of their names, so one index serves both lookups and listings. The entries with
//! one hash form a bucket, which is one row. A cookie is the hash followed by the entry's index in its bucket.

use epochfs_protocol::metadata::{EntryName, InodeId, MAX_NAME_BYTES, MetadataError, Name};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::inode::Inode;
use super::keys::RowKind;
use super::{State, StateResult, require};
use crate::rows::Key;

const INDEX_BITS: u32 = 4;

/// The hash function of a namespace's names.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NameHash {
    pub seed: u64,
    /// Number of low bits that are dropped. Tests drop more, so that names collide.
    pub dropped_bit_count: u8,
}

impl NameHash {
    /// Returns the longest hash with which a cookie is a positive `i64`.
    pub fn new(seed: u64) -> Self {
        Self { seed, dropped_bit_count: INDEX_BITS as u8 + 2 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    index: u8,
    pub name: Name,
    pub inode_id: InodeId,
    /// Whether the inode is known not to be a directory. It is false in an entry from before feature version 4.
    #[serde(with = "epochfs_types::since_v4")]
    pub is_file: bool,
}

impl Entry {
    fn get_cookie(&self, hash: u64) -> u64 {
        hash << INDEX_BITS | u64::from(self.index)
    }
}

/// An entry that a scan has found.
pub struct ScannedEntry {
    pub directory_id: InodeId,
    pub cookie: u64,
    pub entry: Entry,
}

/// The bucket of one name, which need not exist.
pub struct Bucket<'a> {
    key: Key,
    name: &'a [u8],
    /// Ordered by index.
    entries: Vec<Entry>,
}

impl Bucket<'_> {
    /// Returns the inode that the name refers to.
    pub fn get_target(&self) -> Option<InodeId> {
        self.entries.iter().find(|entry| entry.name == self.name).map(|entry| entry.inode_id)
    }

    /// Returns the cookie of the name's entry.
    pub fn get_cookie(&self) -> Option<u64> {
        self.entries.iter().find(|entry| entry.name == self.name).map(|entry| entry.get_cookie(self.key.2))
    }

    /// Returns the lowest unused index, which is also the position for a new entry.
    fn find_free_index(&self) -> usize {
        self.entries.iter().enumerate().take_while(|(index, entry)| usize::from(entry.index) == *index).count()
    }

    /// Returns an error unless the name can be added.
    pub fn check_vacant(&self) -> StateResult<()> {
        require(self.get_target().is_none(), MetadataError::AlreadyExists)?;
        require(self.entries.len() < 1 << INDEX_BITS, MetadataError::NoSpace)
    }
}

fn check_name(name: &[u8]) -> StateResult<()> {
    require(name.len() <= MAX_NAME_BYTES, MetadataError::NameTooLong)?;
    if matches!(name, b"" | b"." | b"..") || name.iter().any(|byte| matches!(byte, b'/' | 0)) {
        return Err(MetadataError::Invalid(format!("\"{}\" is not a valid file name", name.escape_ascii())).into());
    }
    Ok(())
}

impl State {
    pub(super) fn get_directory(&self, inode_id: InodeId) -> StateResult<Inode> {
        let inode = self.get_inode(inode_id)?;
        require(inode.is_directory(), MetadataError::NotDirectory)?;
        Ok(inode)
    }

    pub(super) fn get_bucket_key(&self, directory_id: InodeId, name: &[u8]) -> Key {
        let NameHash { seed, dropped_bit_count } = self.header.name_hash;
        let hash = SipHasher13::new_with_keys(seed, directory_id.0).hash(name);
        // Hash 0 is unused, because its cookies are reserved.
        RowKind::Bucket.get_key(directory_id.0, (hash >> dropped_bit_count) + 1)
    }

    /// Returns the highest hash that a name can have.
    pub(super) fn get_max_name_hash(&self) -> u64 {
        (u64::MAX >> self.header.name_hash.dropped_bit_count) + 1
    }

    /// Returns the bucket of `name`, without checking that `directory_id` is a directory.
    pub(super) fn get_bucket<'a>(&self, directory_id: InodeId, name: &'a [u8]) -> StateResult<Bucket<'a>> {
        check_name(name)?;
        let key = self.get_bucket_key(directory_id, name);
        Ok(Bucket { key, name, entries: self.rows.get(key)?.unwrap_or_default() })
    }

    /// Returns the parent directory and the bucket of `entry`.
    pub(super) fn locate_entry<'a>(&self, entry: &'a EntryName) -> StateResult<(Inode, Bucket<'a>)> {
        Ok((self.get_directory(entry.parent_id)?, self.get_bucket(entry.parent_id, &entry.name)?))
    }

    /// Makes the name of `bucket` refer to `target`, or removes it. A replaced entry keeps its cookie.
    pub(super) fn put_entry(&mut self, mut bucket: Bucket, target: Option<(InodeId, &Inode)>) {
        let position = bucket.entries.iter().position(|entry| entry.name == bucket.name);
        match (position, target.map(|(inode_id, inode)| (inode_id, !inode.is_directory()))) {
            (Some(position), Some(target)) => {
                (bucket.entries[position].inode_id, bucket.entries[position].is_file) = target
            }
            (Some(position), None) => drop(bucket.entries.remove(position)),
            (None, Some((inode_id, is_file))) => {
                let index = bucket.find_free_index();
                bucket
                    .entries
                    .insert(index, Entry { index: index as u8, name: bucket.name.to_vec(), inode_id, is_file });
            }
            (None, None) => {}
        }
        match bucket.entries.is_empty() {
            true => self.rows.remove(bucket.key),
            false => self.rows.put(bucket.key, &bucket.entries),
        }
    }

    /// Returns up to `limit` entries after `after_cookie` of `directory_id`, continuing through `last_directory_id`.
    pub(super) fn scan_entries(
        &self,
        directory_id: InodeId,
        after_cookie: u64,
        last_directory_id: InodeId,
        limit: usize,
    ) -> StateResult<Vec<ScannedEntry>> {
        let first_key = RowKind::Bucket.get_key(directory_id.0, after_cookie >> INDEX_BITS);
        let keys = first_key..=RowKind::Bucket.get_key(last_directory_id.0, u64::MAX);
        // The first bucket may have no entry after the cookie.
        let buckets = self.rows.scan::<Vec<Entry>>(keys, limit + 1)?;
        let entries = buckets.into_iter().flat_map(|(Key(_, directory_id, hash), entries)| {
            entries.into_iter().map(move |entry| {
                let cookie = entry.get_cookie(hash);
                ScannedEntry { directory_id: InodeId(directory_id), cookie, entry }
            })
        });
        let is_after_cookie = |entry: &ScannedEntry| (entry.directory_id, entry.cookie) > (directory_id, after_cookie);
        Ok(entries.filter(is_after_cookie).take(limit).collect())
    }
}
