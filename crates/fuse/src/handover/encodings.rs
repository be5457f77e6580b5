//! The `serde(with)` modules of the snapshot's foreign types. serde's own encoding of a time fails before 1970.

use std::time::SystemTime;

use fuser::{FileAttr, FileType, INodeNo};
use serde::{Deserialize, Serialize};

pub mod signed_time {
    use std::time::SystemTime;

    use epochfs_client::metadata::Timestamp;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(time: &SystemTime, serializer: S) -> Result<S::Ok, S::Error> {
        Timestamp::from(*time).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<SystemTime, D::Error> {
        Timestamp::deserialize(deserializer).map(SystemTime::from)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "FileAttr")]
pub struct FileAttrEncoding {
    ino: INodeNo,
    size: u64,
    blocks: u64,
    #[serde(with = "signed_time")]
    atime: SystemTime,
    #[serde(with = "signed_time")]
    mtime: SystemTime,
    #[serde(with = "signed_time")]
    ctime: SystemTime,
    #[serde(with = "signed_time")]
    crtime: SystemTime,
    kind: FileType,
    perm: u16,
    nlink: u32,
    uid: u32,
    gid: u32,
    rdev: u32,
    blksize: u32,
    flags: u32,
}
