//! Metrics and the data of the status page.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::support::*;
use crate::workload::Checkpoint;

const ALERT_RULES: &str = include_str!("../../../../packaging/prometheus-alerts.yml");

/// Returns the names that start with `epochfs_` in `text`.
fn list_metric_names(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').filter(|word| word.starts_with("epochfs_"))
}

#[test]
fn every_node_serves_metrics_and_the_alert_rules_use_existing_ones() {
    let cluster = TestCluster::start(3, 1);
    Checkpoint::new(0, 16 * MIB).write(&cluster);
    let mut pages = String::new();
    for node in cluster.list_nodes() {
        let page = cluster.fetch_metrics(&node.name);
        assert_contains(&page, &format!("epochfs_node_info{{name=\"{}\",role=\"{}\"", node.name, node.role));
        pages += &page;
    }
    assert_contains(&pages, &format!("epochfs_client_written_bytes_total {}\n", 16 * MIB));
    for name in list_metric_names(ALERT_RULES) {
        assert!(list_metric_names(&pages).any(|served_name| served_name == name), "no node serves {name}");
    }
}

#[test]
fn status_page_is_read_only_and_refuses_foreign_host_names() {
    let cluster = TestCluster::start(3, 0);
    let mut command = cluster.create_command(&["web", "--listen", &format!("{}:7080", generate_loopback_host())]);
    let mut server = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let url = BufReader::new(server.0.stdout.take().unwrap()).lines().next().unwrap().unwrap() + "overview.json";
    let agent = create_http_agent();

    let overview: Value = serde_json::from_reader(agent.get(&url).call().unwrap().into_body().into_reader()).unwrap();
    assert_eq!(overview["status"]["servers"].as_array().unwrap().len(), 3);
    assert_contains(&overview["epochs"].to_string(), "storage-2");
    assert!(matches!(agent.post(&url).send_empty(), Err(ureq::Error::StatusCode(405))));
    assert!(matches!(agent.get(&url).header("Host", "other.example").call(), Err(ureq::Error::StatusCode(403))));
}
