//! Which clusters encrypt file data.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use epochfs_config::Config;

use crate::support::*;

/// Returns the distinct values of `encrypt_file_data` in the configuration files of `directory`.
fn list_settings(directory: &Path) -> BTreeSet<bool> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
    paths.map(|path| Config::load(&path).unwrap().cluster.encrypt_file_data).collect()
}

#[test]
fn init_encrypts_by_default_and_later_nodes_get_the_existing_setting() {
    let cases =
        [(None, true, "--no-encrypt-file-data"), (Some("--no-encrypt-file-data"), false, "--encrypt-file-data")];
    for (option, expected, opposite_option) in cases {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_str().unwrap();
        expect_success(create_command(&["init", path, "--map", "localhost"]).args(option));
        let mut command = create_command(&["init", path, "--storage", "localhost"]);
        expect_success(&mut command);
        assert_contains(&expect_failure(command.arg(opposite_option)), &format!("has encrypt_file_data = {expected}"));
        assert_eq!(list_settings(directory.path()), [expected].into());
    }
}

#[test]
fn local_cluster_encrypts_by_default_and_keeps_its_setting() {
    for (options, expected) in [(&[][..], true), (&["--no-encrypt-file-data"], false)] {
        let cluster = TestCluster::start_with_options(3, 2, options);
        cluster.run_local("up", &["--servers", "4"]);
        assert_eq!(list_settings(cluster.get_directory()), [expected].into());
        let data = generate_random_bytes(9 * MIB + 1);
        fs::write(cluster.get_mount_point(0).join("file"), &data).unwrap();
        assert_file_equals(&cluster.get_mount_point(1).join("file"), &data);
    }
}
