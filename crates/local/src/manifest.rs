//! The list of a local cluster's nodes.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use epochfs_config::{Address, NodeRole};
use serde::{Deserialize, Serialize};

pub(crate) const MANIFEST_FILE_NAME: &str = "local.json";
const FORMAT_VERSION: u32 = 1;

/// The kind of a local cluster's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LocalRole {
    /// A member of the map service.
    Map,
    /// A member of the metadata service.
    Metadata,
    /// A storage server.
    Storage,
    /// A FUSE mount.
    Mount,
}

impl LocalRole {
    /// Returns `None` for a mount.
    pub(crate) fn get_node_role(self) -> Option<NodeRole> {
        match self {
            Self::Map => Some(NodeRole::Map),
            Self::Metadata => Some(NodeRole::Metadata),
            Self::Storage => Some(NodeRole::Storage),
            Self::Mount => None,
        }
    }
}

impl std::fmt::Display for LocalRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.get_node_role() {
            Some(role) => role.fmt(formatter),
            None => formatter.write_str("mount"),
        }
    }
}

/// Settings that are fixed when the cluster is created. `None` is the production default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LocalSettings {
    /// Capacity of each storage server, in bytes.
    pub capacity_bytes: Option<u64>,
    /// Limit on each storage server's memory, in bytes.
    pub memory_limit_bytes: Option<u64>,
    /// Limit on the bandwidth of each storage server's disk.
    pub disk_bytes_per_second: Option<u64>,
    /// Number of data directories of each storage server.
    pub directory_count: Option<std::num::NonZero<u8>>,
    /// Number of placement groups.
    pub group_count: Option<u32>,
    /// Stripe size of new files, in bytes.
    pub stripe_size_bytes: Option<u64>,
    /// Time after which a silent client is evicted.
    pub session_timeout: Option<Duration>,
    /// Whether file data is encrypted on the network.
    pub encrypt_file_data: Option<bool>,
}

impl LocalSettings {
    /// Returns an error if `requested` sets a value that differs from this one.
    pub(crate) fn check_unchanged(&self, requested: &Self) -> Result<()> {
        let format_size = |size: Option<u64>| size.map(|size| format!("{} ({size} bytes)", ByteSize(size)));
        let list_values = |settings: &Self| {
            [
                ("--capacity", format_size(settings.capacity_bytes)),
                ("--memory-limit", format_size(settings.memory_limit_bytes)),
                ("--disk-bandwidth", format_size(settings.disk_bytes_per_second)),
                ("--directories", settings.directory_count.map(|count| count.to_string())),
                ("--stripe-size", format_size(settings.stripe_size_bytes)),
                ("--groups", settings.group_count.map(|count| count.to_string())),
                ("--session-timeout", settings.session_timeout.map(|timeout| format!("{timeout:?}"))),
                ("--encrypt-file-data", settings.encrypt_file_data.map(|choice| choice.to_string())),
            ]
        };
        for ((option, current), (_, requested)) in list_values(self).into_iter().zip(list_values(requested)) {
            ensure!(
                requested.is_none() || requested == current,
                "the existing cluster has {option} {}, not {}; omit the option, or use a new directory",
                current.as_deref().unwrap_or("at its default"),
                requested.unwrap_or_default()
            );
        }
        Ok(())
    }
}

/// One process of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LocalNode {
    pub name: String,
    pub role: LocalRole,
    /// `None` for a mount.
    pub address: Option<Address>,
    pub metrics_address: Address,
    /// Whether the node is a storage server that has yet to be put into service.
    pub is_pending_add: bool,
}

/// The contents of `local.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    format_version: u32,
    pub settings: LocalSettings,
    /// The loopback host of all nodes, and the lowest port that is not assigned.
    pub next_address: Address,
    pub nodes: Vec<LocalNode>,
}

impl Manifest {
    pub fn new(settings: LocalSettings, next_address: Address) -> Self {
        Self { format_version: FORMAT_VERSION, settings, next_address, nodes: Vec::new() }
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let text = std::fs::read(&path).with_context(|| {
            format!(
                "{} is not a local cluster (`epochfs local up` creates one): cannot read {MANIFEST_FILE_NAME}",
                directory.display()
            )
        })?;
        let manifest: Self = serde_json::from_slice(&text).with_context(|| format!("invalid {}", path.display()))?;
        let version = manifest.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{} has format_version {version}; expected {FORMAT_VERSION}",
            path.display()
        );
        Ok(manifest)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        write_json_atomically(&directory.join(MANIFEST_FILE_NAME), self)
    }

    pub fn iter_role(&self, role: LocalRole) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn find_node(&self, name: &str) -> Result<&LocalNode> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("the cluster has no node named {name:?}; `epochfs local list` shows the names"))
    }
}

pub(crate) fn write_json_atomically(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
