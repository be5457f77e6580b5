//! Metrics and the data of the status page.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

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

/// Returns whether `epochfs top --by GROUPING` has a row `name` in which each of `fields` is positive.
fn has_load(cluster: &TestCluster, grouping: &str, name: &str, fields: &[&str]) -> bool {
    let rows = cluster.run_json(&["top", "--by", grouping, "--once"]);
    let is_positive = |row: &Value| fields.iter().all(|field| row[field].as_u64().unwrap() > 0);
    rows.as_array().unwrap().iter().any(|row| row["name"] == name && is_positive(row))
}

#[test]
fn load_is_shown_by_job_user_and_mount_with_names_as_text() {
    const JOB_NAME: &str = "a\"b\\\n\x1b[2J";
    let cluster = TestCluster::start(3, 2);
    let path = cluster.get_mount_point(1).join("output");
    let mut command = Command::new("sh");
    command.args(["-c", "while read -r line; do echo $line; done"]).env("SLURM_JOB_ID", JOB_NAME).stdin(Stdio::piped());
    let own_name = expect_success(Command::new("id").arg("-un")).trim().to_owned();
    // Root opens the file, and a user without a name writes it.
    let user_name = if own_name == "root" { "54321" } else { &own_name };
    if let Ok(user_id) = user_name.parse() {
        command.uid(user_id);
    }
    let mut writer = ChildGuard(command.stdout(std::fs::File::create(&path).unwrap()).spawn().unwrap());
    let input = writer.0.stdin.take().unwrap();
    let write_line = || writeln!(&input, "123456789").is_ok();
    for (grouping, name) in [("job", JOB_NAME), ("user", user_name), ("mount", "mount-1")] {
        let fields = ["operations_per_second", "written_bytes_per_second"];
        wait_until(&format!("top shows the {grouping}"), || {
            write_line() && has_load(&cluster, grouping, name, &fields)
        });
    }
    wait_until("the table shows the job", || {
        write_line() && cluster.run_command(&["top", "--once"]).contains(r#"a"b\\n\u{1b}[2J"#)
    });
    drop(input);
    assert!(writer.0.wait().unwrap().success());

    wait_until("top shows a reader", || {
        std::fs::read(&path).unwrap();
        has_load(&cluster, "user", &own_name, &["read_bytes_per_second"])
    });
    wait_until("top forgets the job", || !has_load(&cluster, "job", JOB_NAME, &[]));
    let page = cluster.fetch_metrics("mount-1");
    let series =
        format!("epochfs_client_job_written_bytes_total{{job_id=\"a\\\"b\\\\\\n\x1b[2J\",user=\"{user_name}\"}}");
    assert_contains(&page, &series);
    wait_until("the counters have each written byte once", || {
        let page = cluster.fetch_metrics("mount-1");
        let counts = page.lines().filter(|line| line.starts_with("epochfs_client_job_written_bytes_total{"));
        let written_bytes: u64 = counts.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum();
        written_bytes == std::fs::metadata(&path).unwrap().len()
    });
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
