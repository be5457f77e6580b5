//! What each configuration file's credentials allow.

use std::path::Path;

use crate::support::*;

/// Returns the text of `node_path` with the credentials of `credentials_path`.
fn replace_credentials(node_path: &Path, credentials_path: &Path) -> String {
    let [node_text, credentials_text] =
        [node_path, credentials_path].map(|path| std::fs::read_to_string(path).unwrap());
    let split_text = |text: &str| {
        text.split_once("[credentials]").map(|(before, after)| (before.to_owned(), after.to_owned())).unwrap()
    };
    format!("{}[credentials]{}", split_text(&node_text).0, split_text(&credentials_text).1)
}

/// Runs a storage server with `config_text`, which must exit with an error, and returns its log.
fn run_refused_server(cluster: &TestCluster, config_text: &str) -> String {
    let path = cluster.get_directory().join("refused.conf");
    std::fs::write(
        &path,
        config_text.replace("\"storage-3\"", "\"refused\"").replace("data/storage-3", "data/refused"),
    )
    .unwrap();
    let log = expect_failure(create_command(&["serve", "storage", "--config"]).arg(path));
    assert!(!cluster.get_status()["servers"].to_string().contains("refused"));
    log
}

#[test]
fn client_cannot_drain_or_join() {
    let cluster = TestCluster::start(4, 0);
    let client_path = cluster.get_directory().join("client.toml");
    for command in [&["server", "drain", "storage-0"][..], &["migration", "pause"], &["status"]] {
        assert_contains(&expect_failure(create_command(command).arg("--config").arg(&client_path)), "admin.toml");
    }
    assert_eq!(cluster.get_server_status("storage-0")["state"], "active");
    assert_eq!(cluster.get_status()["migration"]["is_paused"], false);

    cluster.kill_node("storage-3");
    let config_text = replace_credentials(&cluster.get_directory().join("storage-3.toml"), &client_path);
    assert_contains(&run_refused_server(&cluster, &config_text), "Client");
}

#[test]
fn node_and_operator_of_another_cluster_are_refused() {
    let cluster = TestCluster::start(4, 0);
    let other_directory = tempfile::tempdir().unwrap();
    expect_success(create_command(&["init", "--map", "localhost"]).arg(other_directory.path()));

    let admin_path = other_directory.path().join("foreign.conf");
    let admin_text =
        replace_credentials(&cluster.get_directory().join("admin.toml"), &other_directory.path().join("admin.toml"));
    std::fs::write(&admin_path, admin_text).unwrap();
    assert_contains(
        &expect_failure(create_command(&["server", "drain", "storage-0", "--config"]).arg(admin_path)),
        "cluster",
    );
    assert_eq!(cluster.get_server_status("storage-0")["state"], "active");

    cluster.kill_node("storage-3");
    let config_text = replace_credentials(
        &cluster.get_directory().join("storage-3.toml"),
        &other_directory.path().join("map-0.toml"),
    );
    assert_contains(&run_refused_server(&cluster, &config_text), "cluster");
}
