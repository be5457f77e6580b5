//! Configuration files, as `epochfs init` writes them and as people edit them.

use std::time::Duration;

use bytesize::ByteSize;
use epochfs_config::{ClusterConfig, ClusterDirectory, Config, LogFormat, NodeRole, plan_nodes};
use epochfs_protocol::Role;

/// Returns the configuration of a node of `role` after `edit`, and the text of its file.
fn write_node_file(role: NodeRole, edit: impl FnOnce(&mut Config)) -> (Config, String) {
    let directory = tempfile::tempdir().unwrap();
    let files = ClusterDirectory::open_or_generate(directory.path()).unwrap();
    let mut nodes = Vec::new();
    plan_nodes(&mut nodes, role, &["node=host:1".parse().unwrap()], &["/a \"quoted\" \\ path"]).unwrap();
    let addresses = vec![nodes[0].address.clone()];
    let cluster =
        ClusterConfig { map_addresses: addresses.clone(), metadata_addresses: addresses, encrypt_file_data: true };
    let mut config = Config { node: nodes.pop(), ..files.issue_config(&cluster, Role::Server).unwrap() };
    edit(&mut config);
    let paths = files.write_configs(&[("node".to_owned(), config.clone())]).unwrap();
    (config, std::fs::read_to_string(&paths[0]).unwrap())
}

#[test]
fn written_values_read_back_exactly() {
    let files = [
        write_node_file(NodeRole::Map, |config| config.map.group_count = Some(7)),
        write_node_file(NodeRole::Metadata, |config| {
            config.metadata.stripe_size = Some(ByteSize::kib(192));
            config.metadata.session_timeout = Some(Duration::from_millis(90_500));
        }),
        write_node_file(NodeRole::Storage, |config| {
            config.storage.capacity = Some(ByteSize(10_000_000_001));
            config.storage.failure_domain = Some("rack \"1\"\n[node]".to_owned());
            config.process.log_format = LogFormat::Json;
        }),
    ];
    for (expected, text) in files {
        assert_eq!(Config::parse(&text).unwrap(), expected);
    }
}

#[test]
fn commented_examples_are_valid() {
    for role in [NodeRole::Map, NodeRole::Metadata, NodeRole::Storage] {
        let (config, text) = write_node_file(role, |_| {});
        let is_example = |line: &&str| line.split_whitespace().nth(1) == Some("=");
        let lines: Vec<_> =
            text.lines().map(|line| line.strip_prefix("# ").filter(is_example).unwrap_or(line)).collect();
        assert_ne!(Config::parse(&lines.join("\n")).unwrap(), config);
    }
}

#[test]
fn values_are_read_as_people_type_them() {
    let (_, text) = write_node_file(NodeRole::Storage, |_| {});
    for (value, expected_bytes) in
        [("\"10GiB\"", 10 << 30), ("\"10 G\"", 10_000_000_000), ("\"1.5 gib\"", 3 << 29), ("100_000_000", 100_000_000)]
    {
        let text = text.replace("# capacity = \"10 TiB\"", &format!("capacity = {value}"));
        let text = text.replace("\"storage\"", "\"Storage\"").replace("\"text\"", "\"JSON\"").replace('\n', "\r\n");
        let config = Config::parse(&format!("\u{feff}{text}")).unwrap();
        assert_eq!(
            (config.storage.capacity, config.process.log_format),
            (Some(ByteSize(expected_bytes)), LogFormat::Json)
        );
        config.create_endpoint().unwrap();
    }
}

#[test]
fn parse_error_omits_the_private_key() {
    let (config, text) = write_node_file(NodeRole::Storage, |_| {});
    let identity = config.credentials.identity;
    let key_line = identity.lines().skip_while(|line| !line.contains("BEGIN PRIVATE KEY")).nth(1).unwrap();
    let prefix = text.split("[credentials]").next().unwrap();
    for invalid_text in [
        text.replace(key_line, &format!("{key_line}\\q")),
        format!("{prefix}[credentials]\nidentty = {identity:?}"),
        format!("{prefix}[credentials]\nidentity = {identity:?} x"),
        format!("credentials = {identity:?}\n{prefix}"),
    ] {
        let message = format!("{:?}", Config::parse(&invalid_text).unwrap_err());
        assert!(!message.contains(key_line) && message.contains("line "), "{message}");
    }
}

#[test]
fn pem_error_omits_the_private_key() {
    let (mut config, _) = write_node_file(NodeRole::Storage, |_| {});
    config.credentials.identity =
        config.credentials.identity.replace("BEGIN PRIVATE KEY-----\n", "BEGIN PRIVATE KEY----- ");
    let message = format!("{:#}", config.create_endpoint().err().unwrap());
    assert!(message.contains("[credentials]") && !message.contains("45, 45"), "{message}");
}
