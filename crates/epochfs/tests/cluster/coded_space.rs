//! Conversion and release in a pool that runs out of space.

use std::fs::File;
use std::io::{ErrorKind, Write};

use crate::support::*;

const FILE_BYTES: u64 = 4 * MIB;
const CAPACITY_BYTES: u64 = 256 * MIB;

#[test]
fn write_fails_only_when_a_server_is_full_without_fragments() {
    let cluster = TestCluster::start_with_options(6, 2, &["--capacity", &CAPACITY_BYTES.to_string(), "--groups", "64"]);
    cluster.run_command(&["coding", "on"]);
    // Only a waiting write then starts a conversion.
    cluster.run_command(&["migration", "pause"]);
    let data = generate_random_bytes(FILE_BYTES + MIB);
    let get_contents = |index: usize| &data[index..][..FILE_BYTES as usize];
    let (mut file_count, mut max_fragment_bytes) = (0usize, 0);
    let error = loop {
        let mut file = File::create(cluster.get_mount_point(0).join(file_count.to_string())).unwrap();
        if let Err(error) = file.write_all(get_contents(file_count)).and_then(|()| file.sync_all()) {
            break error;
        }
        file_count += 1;
        max_fragment_bytes = max_fragment_bytes.max(cluster.get_status()["coding"]["fragment_bytes"].as_u64().unwrap());
    };
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    for index in 0..file_count {
        assert_file_equals(&cluster.get_mount_point(1).join(index.to_string()), get_contents(index));
    }
    assert!(max_fragment_bytes > CAPACITY_BYTES / 2, "the fragments had at most {max_fragment_bytes} bytes");
    // Fragments would take a quarter of each server.
    wait_until("copies fill a server", || {
        let status = cluster.get_status();
        let mut servers = status["servers"].as_array().unwrap().iter();
        servers.any(|server| server["stored_bytes"].as_u64().unwrap() > CAPACITY_BYTES / 100 * 88)
    });
}
