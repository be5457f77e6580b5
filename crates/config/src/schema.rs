//! The keys of a configuration file, and their validation.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use epochfs_types::{BLOCK_SIZE_BYTES, MAX_GROUP_COUNT};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer};

use crate::Address;

/// The value of [`ClusterConfig::encrypt_file_data`] in a new cluster, unless the operator chooses one.
pub const DEFAULT_ENCRYPT_FILE_DATA: bool = true;

const MAX_NAME_LENGTH: usize = 64;
const MAX_STRIPE_SIZE: ByteSize = ByteSize::gib(1);
const MIN_CAPACITY: ByteSize = ByteSize::mib(64);
const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(128);
const MAX_WORKER_THREADS: usize = 1024;

/// One configuration file. A key that is `None` has the default of the component that it configures.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Present in the file of a server; absent in those of clients and operators.
    pub node: Option<NodeConfig>,
    /// Used by members of the map service.
    #[serde(default)]
    pub map: MapConfig,
    /// Used by members of the metadata service.
    #[serde(default)]
    pub metadata: MetadataConfig,
    /// Used by storage servers.
    #[serde(default)]
    pub storage: StorageConfig,
    /// Threads, logs and metrics.
    #[serde(default)]
    pub process: ProcessConfig,
    /// How to reach the cluster.
    pub cluster: ClusterConfig,
    /// The process's identity.
    pub credentials: CredentialsConfig,
}

/// The kind of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// A member of the map service.
    Map,
    /// A member of the metadata service.
    Metadata,
    /// A storage server.
    Storage,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Map => "map",
            Self::Metadata => "metadata",
            Self::Storage => "storage",
        })
    }
}

/// The `[node]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The kind of server.
    #[serde(deserialize_with = "deserialize_ignoring_case")]
    pub role: NodeRole,
    /// Name that operators use.
    pub name: String,
    /// Address at which other machines reach the node.
    pub address: Address,
    /// Address to bind. The default is [`Address::get_listen_address`].
    pub listen_address: Option<Address>,
    /// The data directories. A member of a service has exactly one.
    pub directories: Vec<PathBuf>,
    /// Whether a member of a service waits to be added to it, instead of forming it with the listed members.
    #[serde(default)]
    pub join_existing: bool,
}

/// The `[map]` table.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MapConfig {
    /// Number of placement groups, fixed when the cluster first starts.
    pub group_count: Option<u32>,
}

/// The `[metadata]` table.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MetadataConfig {
    /// Stripe size of new files.
    pub stripe_size: Option<ByteSize>,
    /// Time after which a silent client is evicted.
    #[serde(default, with = "humantime_serde")]
    pub session_timeout: Option<Duration>,
    /// Whether threads of the member poll while commits are frequent, which shortens them.
    pub busy_poll: Option<bool>,
}

/// The `[storage]` table.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorageConfig {
    /// The rack, or another unit that can fail as a whole.
    pub failure_domain: Option<String>,
    /// Limit on the disk space of all directories together.
    pub capacity: Option<ByteSize>,
    /// Limit on the server's memory, apart from its index and its connections.
    pub memory_limit: Option<ByteSize>,
    /// Whether large writes and first reads bypass the page cache.
    pub direct_io: Option<bool>,
    /// Whether the files of deleted data stay allocated, so that later writes reuse them.
    pub keep_free_segments: Option<bool>,
    /// Limit on the bytes per second that each directory reads and writes, for benchmarks of many servers on one machine.
    pub disk_bandwidth: Option<ByteSize>,
}

/// The `[process]` table.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProcessConfig {
    /// Number of threads that run tasks.
    pub worker_threads: Option<usize>,
    /// Address of the HTTP endpoint for Prometheus. `None` disables it.
    pub metrics_address: Option<Address>,
    /// Format of the log on standard error.
    #[serde(default, deserialize_with = "deserialize_ignoring_case")]
    pub log_format: LogFormat,
}

/// Format of a process's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// One line per event, with `key=value` fields.
    #[default]
    Text,
    /// One JSON object per event.
    Json,
}

/// The `[cluster]` table.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// Members of the map service.
    pub map_addresses: Vec<Address>,
    /// Members of the metadata service.
    pub metadata_addresses: Vec<Address>,
    /// Whether file data is encrypted on the network. A file without the key keeps the behavior of version 0.1.0.
    #[serde(default)]
    pub encrypt_file_data: bool,
}

impl ClusterConfig {
    /// Returns `map_addresses` as `host:port` strings.
    pub fn get_map_addresses(&self) -> Vec<String> {
        self.map_addresses.iter().map(Address::to_string).collect()
    }

    /// Returns `metadata_addresses` as `host:port` strings.
    pub fn get_metadata_addresses(&self) -> Vec<String> {
        self.metadata_addresses.iter().map(Address::to_string).collect()
    }
}

/// The `[credentials]` table.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CredentialsConfig {
    /// PEM certificate of the cluster's authority.
    pub authority: String,
    /// PEM certificate and private key of the process.
    pub identity: String,
}

impl fmt::Debug for CredentialsConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CredentialsConfig").finish_non_exhaustive()
    }
}

impl Config {
    /// Reads and validates the file at `path`. Relative directories start at the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the configuration file {}", path.display()))?;
        let mut config =
            Self::parse(&text).with_context(|| format!("invalid configuration file {}", path.display()))?;
        let absolute_path = std::path::absolute(path)?;
        for directory in config.node.iter_mut().flat_map(|node| &mut node.directories) {
            *directory = absolute_path.parent().unwrap_or(&absolute_path).join(&directory);
        }
        Ok(config)
    }

    /// Parses and validates the contents of a file.
    pub fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text).map_err(|error| convert_parse_error(error, text))?;
        config.validate()?;
        Ok(config)
    }

    /// Returns an error that names the first key with an invalid value.
    pub fn validate(&self) -> Result<()> {
        ensure!(!self.cluster.map_addresses.is_empty(), "cluster.map_addresses is empty");
        ensure!(!self.cluster.metadata_addresses.is_empty(), "cluster.metadata_addresses is empty");
        check_range("map.group_count", self.map.group_count, 1, MAX_GROUP_COUNT)?;
        check_range("process.worker_threads", self.process.worker_threads, 1, MAX_WORKER_THREADS)?;
        check_range("storage.capacity", self.storage.capacity, MIN_CAPACITY, ByteSize::eib(1))?;
        check_range("storage.memory_limit", self.storage.memory_limit, MIN_MEMORY_LIMIT, ByteSize::tib(16))?;
        check_range("storage.disk_bandwidth", self.storage.disk_bandwidth, ByteSize::kib(64), ByteSize::tib(1))?;
        check_range("metadata.stripe_size", self.metadata.stripe_size, ByteSize(BLOCK_SIZE_BYTES), MAX_STRIPE_SIZE)?;
        if let Some(ByteSize(size)) = self.metadata.stripe_size {
            ensure!(
                size.is_multiple_of(BLOCK_SIZE_BYTES),
                "metadata.stripe_size is {size} bytes; expected a multiple of 64 KiB"
            );
        }
        let timeout_seconds = self.metadata.session_timeout.map(|timeout| timeout.as_secs());
        check_range("metadata.session_timeout, in seconds,", timeout_seconds, 1, 24 * 3600)?;
        self.node.as_ref().map_or(Ok(()), |node| node.validate(&self.cluster))
    }
}

impl NodeConfig {
    fn validate(&self, cluster: &ClusterConfig) -> Result<()> {
        check_name(&self.name)?;
        ensure!(!self.directories.is_empty(), "node.directories is empty");
        ensure!(self.directories.iter().all(|path| !path.as_os_str().is_empty()), "node.directories has an empty path");
        let member_addresses = match self.role {
            NodeRole::Map => &cluster.map_addresses,
            NodeRole::Metadata => &cluster.metadata_addresses,
            NodeRole::Storage => return Ok(()),
        };
        let (role, count) = (self.role, self.directories.len());
        ensure!(count == 1, "node.directories has {count} entries; a {role} node has exactly one");
        ensure!(
            self.join_existing || member_addresses.contains(&self.address),
            "node.address {} is not in cluster.{role}_addresses; add it there, or set node.join_existing = true",
            self.address
        );
        Ok(())
    }
}

/// Names become file names and command-line arguments, so their characters are restricted.
pub fn check_name(name: &str) -> Result<()> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
    ensure!(
        is_valid,
        "invalid name {name:?}; expected up to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '.' and '_', starting \
         with a letter or a digit"
    );
    Ok(())
}

/// Replaces the quoted line of `text` with its number, because that line can hold the private key.
fn convert_parse_error(mut error: toml::de::Error, text: &str) -> anyhow::Error {
    let offset = error.span().map_or(0, |span| span.start);
    let line_number = text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
    error.set_input(None);
    match error.to_string() {
        message if message.contains("PRIVATE KEY") => anyhow!("line {line_number}: unexpected private key"),
        message => anyhow!("line {line_number}: {}", message.trim_end().replace('\n', " ")),
    }
}

fn deserialize_ignoring_case<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::deserialize(String::deserialize(deserializer)?.trim().to_lowercase().into_deserializer())
}

fn check_range<T: PartialOrd + fmt::Display>(key: &str, value: Option<T>, minimum: T, maximum: T) -> Result<()> {
    let Some(value) = value else { return Ok(()) };
    ensure!(minimum <= value && value <= maximum, "{key} is {value}; expected {minimum} to {maximum}");
    Ok(())
}
