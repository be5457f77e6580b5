//! The benchmark of the forecast cycle, at a small size.

use crate::support::TestCluster;

#[test]
fn cycle_replaces_a_server_and_verifies_every_checkpoint() {
    let cluster = TestCluster::start(5, 0);
    cluster.run_command(&["server", "drain", "storage-4", "--wait"]);
    let arguments = "bench cycle --clients 4 --size 16MiB --fill 2 --interval 1s --rounds 1 --quiet-intervals 1";
    let report = cluster.run_json(&arguments.split(' ').collect::<Vec<_>>());
    let checkpoint_count = 2 + report["intervals"].as_array().unwrap().len() as u64;
    assert_eq!(report["wrong_bytes"], 0);
    assert!(report["verified_bytes"].as_u64().unwrap() >= checkpoint_count * (16 << 20), "{report}");
    assert!(report["events"][0]["moved_bytes"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(cluster.get_server_status("storage-4")["state"], "active");
}
