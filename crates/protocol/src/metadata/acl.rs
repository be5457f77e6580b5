//! POSIX access control lists. They need feature version 4.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use super::{InodeId, MetadataError, Permissions};

/// Upper limit of an ACL's named users and groups. The kernel reads an ACL of a FUSE file system into one 4 KiB page.
pub const MAX_NAMED_ENTRY_COUNT: usize = 500;

/// The bits of `st_mode` that an access ACL determines.
pub const ACCESS_MODE_MASK: u16 = 0o777;

const XATTR_VERSION: u32 = 2;
const XATTR_ENTRY_BYTES: usize = 8;
const UNDEFINED_ID: u32 = u32::MAX;

const OWNER_TAG: u16 = 0x01;
const USER_TAG: u16 = 0x02;
const OWNING_GROUP_TAG: u16 = 0x04;
const GROUP_TAG: u16 = 0x08;
const MASK_TAG: u16 = 0x10;
const OTHER_TAG: u16 = 0x20;

/// Which of an inode's ACLs is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AclKind {
    /// The ACL that permission checks use.
    Access,
    /// The ACL that a directory passes on to new inodes.
    Default,
}

impl AclKind {
    /// Both kinds.
    pub const ALL: [Self; 2] = [Self::Access, Self::Default];

    /// Returns the name of the extended attribute that presents the ACL.
    pub fn get_xattr_name(self) -> &'static [u8] {
        match self {
            Self::Access => b"system.posix_acl_access",
            Self::Default => b"system.posix_acl_default",
        }
    }

    /// Returns the kind whose extended attribute has `name`.
    pub fn from_xattr_name(name: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.get_xattr_name() == name)
    }
}

/// An ACL, split into the entries that `chmod` changes and those that it keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl {
    /// Nine mode bits: those of the owner, of the mask, and of others. Without `extended`, the group's replace the mask.
    pub mode: u16,
    /// Present if the ACL has a mask.
    pub extended: Option<Box<ExtendedEntries>>,
}

/// The entries that an ACL's mask limits. Each value has the three bits for reading, writing and executing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtendedEntries {
    /// The entry of the inode's group.
    pub owning_group_bits: u16,
    /// The entries by user ID.
    pub users: BTreeMap<u32, u16>,
    /// The entries by group ID.
    pub groups: BTreeMap<u32, u16>,
}

/// Identifies the [`Acl`] of one [`AclChange`], and the copies that inodes inherit. It is never reused, so clients can
/// cache the ACL by it. Only the `mode` of an access ACL changes, and the inode's attributes have that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AclId(pub NonZeroU64);

/// One optional value for each [`AclKind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AclPair<T> {
    /// Absent if the mode says everything.
    pub access: Option<T>,
    /// Only a directory has one.
    pub default: Option<T>,
}

/// The IDs of an inode's ACLs.
pub type AclIds = AclPair<AclId>;

/// An inode's ACLs with their IDs.
pub type InodeAcls = AclPair<(AclId, Acl)>;

impl<T> Default for AclPair<T> {
    fn default() -> Self {
        Self { access: None, default: None }
    }
}

impl<T> AclPair<T> {
    /// Returns the value for `kind`.
    pub fn select_kind(self, kind: AclKind) -> Option<T> {
        match kind {
            AclKind::Access => self.access,
            AclKind::Default => self.default,
        }
    }
}

impl InodeAcls {
    /// Returns the IDs for the inode's attributes.
    pub fn get_ids(&self) -> AclIds {
        AclIds { access: self.access.as_ref().map(|acl| acl.0), default: self.default.as_ref().map(|acl| acl.0) }
    }
}

/// Returns an inode's ACLs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAcls {
    /// The inode.
    pub inode_id: InodeId,
}

/// Replaces or removes an ACL. A new access ACL also sets the mode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AclChange {
    /// The ACL to change.
    pub kind: AclKind,
    /// `None` removes it.
    pub acl: Option<Acl>,
    /// Whether a new access ACL clears the setgid bit, because the caller is not a member of the inode's group.
    pub clears_set_group_id: bool,
}

/// Owner and mode for a create. The service applies the umask, because a default ACL of the parent replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPermissions {
    /// The result without a default ACL.
    pub permissions: Permissions,
    /// The requested mode bits that the umask has removed.
    #[serde(with = "epochfs_types::since_v4")]
    pub masked_bits: u16,
}

impl From<Permissions> for NewPermissions {
    fn from(permissions: Permissions) -> Self {
        Self::new(permissions, 0)
    }
}

impl NewPermissions {
    /// Returns the permissions for a process that requests `requested` and has `umask`.
    pub fn new(requested: Permissions, umask: u16) -> Self {
        let masked_bits = requested.mode & umask & ACCESS_MODE_MASK;
        Self { permissions: Permissions { mode: requested.mode & !masked_bits, ..requested }, masked_bits }
    }

    /// Returns the permissions of the new inode in a directory that has `default_acl`.
    pub fn apply_default_acl(self, default_acl: Option<&Acl>) -> Permissions {
        let requested_mode = self.permissions.mode | self.masked_bits;
        let mode = default_acl.map_or(self.permissions.mode, |acl| requested_mode & (acl.mode | !ACCESS_MODE_MASK));
        Permissions { mode, ..self.permissions }
    }
}

impl Acl {
    /// Returns this access ACL after a `chmod` to `mode`.
    pub fn with_mode(self, mode: u16) -> Self {
        Self { mode: mode & ACCESS_MODE_MASK, ..self }
    }

    /// Returns the widest nine mode bits that grant nobody more than this ACL does.
    pub fn get_safe_mode(&self) -> u16 {
        let Some(entries) = &self.extended else { return self.mode };
        let mask = self.mode >> 3 & 0o7;
        let intersect_bits = |named: &BTreeMap<u32, u16>| named.values().fold(0o7, |common, bits| common & bits & mask);
        // Without the ACL, a named user is in the group or among the others. A named group's members keep the owning
        // group's entry if they have it, and are otherwise among the others.
        let (user_bits, group_bits) = (intersect_bits(&entries.users), intersect_bits(&entries.groups));
        self.mode & (0o700 | (entries.owning_group_bits & user_bits) << 3 | user_bits & group_bits)
    }

    /// Refuses unknown permission bits, the ID -1, and too many entries.
    pub fn check_entries(&self) -> Result<(), MetadataError> {
        let entries = self.list_entries();
        if entries.len() > MAX_NAMED_ENTRY_COUNT + 4 {
            return Err(MetadataError::ValueTooLarge);
        }
        let is_invalid = |(tag, bits, id): &(u16, u16, u32)| *bits > 0o7 || is_named_tag(*tag) && *id == UNDEFINED_ID;
        match entries.into_iter().find(is_invalid) {
            Some((tag, bits, id)) => Err(build_error(format!("the entry with tag {tag} has bits {bits} and ID {id}"))),
            None => Ok(()),
        }
    }

    /// Returns the tag, bits and ID of each entry, in the kernel's order.
    fn list_entries(&self) -> Vec<(u16, u16, u32)> {
        let mut entries = vec![(OWNER_TAG, self.mode >> 6, UNDEFINED_ID)];
        if let Some(ExtendedEntries { owning_group_bits, users, groups }) = self.extended.as_deref() {
            entries.extend(users.iter().map(|(id, bits)| (USER_TAG, *bits, *id)));
            entries.push((OWNING_GROUP_TAG, *owning_group_bits, UNDEFINED_ID));
            entries.extend(groups.iter().map(|(id, bits)| (GROUP_TAG, *bits, *id)));
        }
        let group_class_tag = if self.extended.is_some() { MASK_TAG } else { OWNING_GROUP_TAG };
        entries.push((group_class_tag, self.mode >> 3 & 0o7, UNDEFINED_ID));
        entries.push((OTHER_TAG, self.mode & 0o7, UNDEFINED_ID));
        entries
    }

    /// Returns the value of Linux's extended attribute.
    pub fn encode_xattr(&self) -> Vec<u8> {
        let mut value = Vec::from(XATTR_VERSION.to_le_bytes());
        for (tag, bits, id) in self.list_entries() {
            value.extend(tag.to_le_bytes().into_iter().chain(bits.to_le_bytes()).chain(id.to_le_bytes()));
        }
        value
    }

    /// Parses the value of Linux's extended attribute. A value without entries removes the ACL.
    pub fn decode_xattr(value: &[u8]) -> Result<Option<Self>, MetadataError> {
        let entries = match value.strip_prefix(&XATTR_VERSION.to_le_bytes()).map(<[u8]>::as_chunks::<XATTR_ENTRY_BYTES>)
        {
            _ if value.is_empty() => return Ok(None),
            Some(([], [])) => return Ok(None),
            Some((entries, [])) => entries,
            _ => return Err(build_error(format!("its {} bytes are not of version {XATTR_VERSION}", value.len()))),
        };
        let mut bits_by_key = BTreeMap::new();
        for &[tag_low, tag_high, bits_low, bits_high, id @ ..] in entries {
            let (tag, bits) = (u16::from_le_bytes([tag_low, tag_high]), u16::from_le_bytes([bits_low, bits_high]));
            let id = if is_named_tag(tag) { u32::from_le_bytes(id) } else { UNDEFINED_ID };
            if bits > 0o7 || bits_by_key.insert((tag, id), bits).is_some() {
                return Err(build_error(format!(
                    "the entry with tag {tag} and ID {id} is repeated or has bits {bits}"
                )));
            }
        }
        let [owner, owning_group, mask, other] =
            [OWNER_TAG, OWNING_GROUP_TAG, MASK_TAG, OTHER_TAG].map(|tag| bits_by_key.remove(&(tag, UNDEFINED_ID)));
        let (Some(owner), Some(owning_group_bits), Some(other)) = (owner, owning_group, other) else {
            return Err(build_error("it lacks the entry of the owner, the group or others".to_owned()));
        };
        let mut extended = mask.map(|_| ExtendedEntries { owning_group_bits, ..ExtendedEntries::default() });
        for ((tag, id), bits) in bits_by_key {
            match (tag, &mut extended) {
                (USER_TAG, Some(entries)) => entries.users.insert(id, bits),
                (GROUP_TAG, Some(entries)) => entries.groups.insert(id, bits),
                _ => return Err(build_error(format!("tag {tag} is unknown, or needs a mask"))),
            };
        }
        let acl = Self {
            mode: owner << 6 | mask.unwrap_or(owning_group_bits) << 3 | other,
            extended: extended.map(Box::new),
        };
        acl.check_entries().map(|()| Some(acl))
    }
}

fn is_named_tag(tag: u16) -> bool {
    matches!(tag, USER_TAG | GROUP_TAG)
}

fn build_error(reason: String) -> MetadataError {
    MetadataError::Invalid(format!("the ACL is malformed: {reason}"))
}

#[cfg(test)]
mod tests;
