//! Writes a [`Config`] as a commented file.

use bytesize::ByteSize;
use toml::Value;

use crate::{Address, Config, LogFormat, NodeConfig, NodeRole};

/// The text of a file under construction.
struct Template(String);

impl Template {
    fn add_table(&mut self, name: &str) {
        self.0 += &format!("\n[{name}]\n");
    }

    fn add_comment(&mut self, comment: &str) {
        self.0.extend(comment.lines().map(|line| format!("# {line}\n")));
    }

    fn add_key(&mut self, comment: &str, key: &str, value: impl Into<Value>) {
        self.add_comment(comment);
        self.0 += &format!("{key} = {}\n", value.into());
    }

    /// Adds the key if it has a value, and otherwise a comment with `example`.
    fn add_optional_key(&mut self, comment: &str, key: &str, value: Option<impl Into<Value>>, example: &str) {
        match value {
            Some(value) => self.add_key(comment, key, value),
            None => self.add_comment(&format!("{comment}\n{key} = {example}")),
        }
    }

    fn add_node_table(&mut self, node: &NodeConfig) {
        self.add_table("node");
        self.add_key("map, metadata or storage.", "role", node.role.to_string());
        self.add_key("Name in `epochfs status` and in commands.", "name", node.name.as_str());
        self.add_key("HOST:PORT at which other machines reach this node.", "address", node.address.to_string());
        self.add_optional_key(
            "Address to bind. Default: `address`, or every interface if `address` has a host name.",
            "listen_address",
            node.listen_address.as_ref().map(Address::to_string),
            &format!("\"[::]:{}\"", node.address.port),
        );
        let directories: Vec<String> = node.directories.iter().map(|path| path.display().to_string()).collect();
        let comment = match node.role {
            NodeRole::Storage => "Data directories, one per disk. The list is fixed at the first start.",
            _ => "The data directory. Put it on a disk with fast synchronous writes.",
        };
        self.add_key(
            &format!("{comment}\nA relative path starts at this file's directory."),
            "directories",
            directories,
        );
        if node.role != NodeRole::Storage {
            let comment = "true: wait for `epochfs member add`. false: form the service with the members in [cluster].";
            self.add_key(comment, "join_existing", node.join_existing);
        }
    }

    fn add_map_table(&mut self, config: &Config) {
        self.add_table("map");
        let comment =
            "Number of placement groups, fixed at the cluster's first start. Allow at least 16 per storage server.";
        self.add_optional_key(comment, "group_count", config.map.group_count, "16384");
    }

    fn add_metadata_table(&mut self, config: &Config) {
        self.add_table("metadata");
        let stripe_size = config.metadata.stripe_size.map(format_exact_size);
        self.add_optional_key(
            "Stripe size of new files: a multiple of 64 KiB.",
            "stripe_size",
            stripe_size,
            "\"4 MiB\"",
        );
        let timeout = config.metadata.session_timeout.map(|timeout| humantime::format_duration(timeout).to_string());
        self.add_optional_key("Time after which a silent client is evicted.", "session_timeout", timeout, "\"60s\"");
        let comment = "Whether threads poll while changes of the namespace are frequent, which shortens each one.";
        self.add_optional_key(comment, "busy_poll", config.metadata.busy_poll, "false");
    }

    fn add_storage_table(&mut self, config: &Config) {
        self.add_table("storage");
        self.add_optional_key(
            "The rack, or another unit that can fail as a whole. The three copies of data are in different ones.\n\
             Default: the server alone. After the first start, change it with `epochfs server set`.",
            "failure_domain",
            config.storage.failure_domain.clone(),
            "\"rack-1\"",
        );
        let comment = "Limit on the space of all directories together. Default: the size of their file systems.";
        self.add_optional_key(comment, "capacity", config.storage.capacity.map(format_exact_size), "\"10 TiB\"");
        let memory_limit = config.storage.memory_limit.map(format_exact_size);
        self.add_optional_key(
            "Limit on the server's memory, apart from its index.",
            "memory_limit",
            memory_limit,
            "\"4 GiB\"",
        );
        let comment = "Whether large writes and first reads bypass the page cache. Default: true.";
        self.add_optional_key(comment, "direct_io", config.storage.direct_io, "false");
        let comment = "Keep the files of deleted data for reuse, which is faster. For dedicated disks. Default: false.";
        self.add_optional_key(comment, "keep_free_segments", config.storage.keep_free_segments, "true");
        let comment = "For benchmarks: limit on the bytes per second of each directory. Default: none.";
        self.add_optional_key(
            comment,
            "disk_bandwidth",
            config.storage.disk_bandwidth.map(format_exact_size),
            "\"100 MB\"",
        );
    }

    fn add_process_table(&mut self, config: &Config) {
        self.add_table("process");
        let comment =
            "Number of threads that run tasks. Default: one per core, and at most 8 except on a storage server.";
        self.add_optional_key(comment, "worker_threads", config.process.worker_threads.map(|count| count as i64), "8");
        self.add_optional_key(
            "Serves Prometheus metrics at /metrics on this address, without authentication. Default: disabled.",
            "metrics_address",
            config.process.metrics_address.as_ref().map(Address::to_string),
            "\"0.0.0.0:8400\"",
        );
        let log_format = match config.process.log_format {
            LogFormat::Text => "text",
            LogFormat::Json => "json",
        };
        self.add_key(
            "text or json. The variable EPOCHFS_LOG sets the level, for example to debug.",
            "log_format",
            log_format,
        );
    }

    fn add_cluster_tables(&mut self, config: &Config) {
        self.add_table("cluster");
        let comment = "Members of the two services. A process learns the current members from any that answers.";
        self.add_key(comment, "map_addresses", config.cluster.get_map_addresses());
        self.add_key("", "metadata_addresses", config.cluster.get_metadata_addresses());
        let comment = "Encrypts and authenticates file data on the network, like all other traffic. With false at both ends\n\
                       of a connection, anyone on the network can read and forge the data.";
        self.add_key(comment, "encrypt_file_data", config.cluster.encrypt_file_data);
        self.add_table("credentials");
        self.add_key("Certificate of the cluster's authority.", "authority", config.credentials.authority.as_str());
        self.add_key("Certificate and private key of this process.", "identity", config.credentials.identity.as_str());
    }
}

/// Formats `size` without rounding.
fn format_exact_size(ByteSize(size): ByteSize) -> String {
    let units = [(40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")];
    let (shift, unit) = units.into_iter().find(|(shift, _)| size.trailing_zeros() >= *shift).unwrap_or((0, "B"));
    format!("{} {unit}", size >> shift)
}

/// Returns the text of a file that [`Config::parse`] reads as `config`.
pub(crate) fn render_config(config: &Config) -> String {
    let mut template = Template(String::new());
    template.add_comment("epochfs configuration. This file contains a private key: keep its mode at 0600.");
    if let Some(node) = &config.node {
        template.add_node_table(node);
        match node.role {
            NodeRole::Map => template.add_map_table(config),
            NodeRole::Metadata => template.add_metadata_table(config),
            NodeRole::Storage => template.add_storage_table(config),
        }
    }
    template.add_process_table(config);
    template.add_cluster_tables(config);
    template.0
}
