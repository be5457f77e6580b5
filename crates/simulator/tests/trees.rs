//! Shows that the simulator detects the absence of each safeguard of the removal of a tree.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

const SCENARIO: &str = "tree_removals_beside_leader_changes";

#[test]
fn lease_on_a_removed_directory_is_detected() {
    require_failure(Safeguard::DetachedTreeRecall, SCENARIO, "a removed tree has an entry");
}

#[test]
fn access_to_a_detached_tree_is_detected() {
    require_failure(Safeguard::DetachedTreeCheck, SCENARIO, "a removed tree has");
}

#[test]
fn removal_of_a_protected_file_is_detected() {
    require_failure(Safeguard::SweepPermissionCheck, SCENARIO, "wrong removal");
}
