//! The options of a client and of an open.

use epochfs_protocol::metadata::Access;

use crate::Error;

const MIN_WRITE_BUFFER_BYTES: u64 = 1 << 20;

/// The settings of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// `host:port` of members of the map service.
    pub map_addresses: Vec<String>,
    /// `host:port` of members of the metadata service.
    pub metadata_addresses: Vec<String>,
    /// Identifies this client to operators, for example `host:mount_point`.
    pub name: String,
    /// Upper limit of the written bytes that are not saved yet. Writes wait at the limit. At least 1 MiB.
    pub write_buffer_bytes: u64,
    /// Buffered writes of at least this length are coded, if the cluster allows that.
    ///
    /// A coded write needs a request and a sync on each holder, and pads each fragment to 4 KiB. Tests lower the value.
    /// The writes of a file with a backlog are coded from a sixteenth of it, with fewer fragments.
    pub min_coded_write_bytes: u64,
    /// Upper limit of the cached and prefetched file data.
    pub read_cache_bytes: u64,
    /// Buffers the writes to a shared file even if it has readers.
    ///
    /// Each such write otherwise waits for a round trip; with 47,008-byte records the option gains a factor of 4.6
    /// (`journal/design/shared-writes.md`). It is off because other clients then see a write only after `sync`, `close` or an
    /// unlock, which corrupts the files of programs that order their writes with barriers alone. Turn it on for jobs
    /// whose ranks write disjoint ranges of a file that is being read.
    pub buffer_shared_writes: bool,
    /// Whether a thread polls for the metadata service's replies while mutations are less than 2 ms apart.
    pub busy_poll: bool,
    /// Whether reads update `st_atime`, as with `relatime`.
    pub update_access_times: bool,
    /// Owner of the files and directories that the calls by path create. The default is that of the process.
    pub user_id: u32,
    /// Their group.
    pub group_id: u32,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            map_addresses: Vec::new(),
            metadata_addresses: Vec::new(),
            name: "library client".to_owned(),
            write_buffer_bytes: 256 << 20,
            min_coded_write_bytes: 512 << 10,
            read_cache_bytes: 256 << 20,
            buffer_shared_writes: false,
            busy_poll: true,
            update_access_times: true,
            user_id: rustix::process::geteuid().as_raw(),
            group_id: rustix::process::getegid().as_raw(),
        }
    }
}

impl ClientOptions {
    pub(crate) fn check_values(&self) -> Result<(), Error> {
        let problem = if self.map_addresses.is_empty() || self.metadata_addresses.is_empty() {
            "map_addresses and metadata_addresses each need at least one host:port".to_owned()
        } else if self.write_buffer_bytes < MIN_WRITE_BUFFER_BYTES {
            format!("write_buffer_bytes is {}; use at least {MIN_WRITE_BUFFER_BYTES}", self.write_buffer_bytes)
        } else {
            return Ok(());
        };
        Err(Error::InvalidArgument(problem))
    }
}

/// How to open a file. Every file can be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OpenOptions {
    /// `O_WRONLY` or `O_RDWR`. While one client has a file open for writing, no other may cache it.
    pub write: bool,
    /// `O_CREAT`.
    pub create: bool,
    /// `O_EXCL`.
    pub exclusive: bool,
    /// `O_TRUNC`.
    pub truncate: bool,
}

impl OpenOptions {
    /// Opens an existing file for reading.
    pub const READ: Self = Self { write: false, create: false, exclusive: false, truncate: false };
    /// Opens an existing file for reading and writing.
    pub const WRITE: Self = Self { write: true, ..Self::READ };
    /// Opens a file for reading and writing, and creates it if it does not exist.
    pub const CREATE: Self = Self { create: true, ..Self::WRITE };

    pub(crate) fn get_access(self) -> Access {
        match self {
            Self { truncate: true, .. } => Access::Truncate,
            Self { write: true, .. } => Access::Write,
            _ => Access::Read,
        }
    }
}
