//! Shows that the simulator detects the absence of each safeguard of the commands on trees.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

const SCENARIO: &str = "tree_removals_beside_leader_changes";
const CHECKPOINT_SCENARIO: &str = "checkpoint_commits_during_crashes";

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

#[test]
fn change_between_the_check_and_the_commit_is_detected() {
    require_failure(Safeguard::CheckCancellation, CHECKPOINT_SCENARIO, "partial checkpoint");
}

#[test]
fn checkpoint_of_an_evicted_writer_is_detected() {
    require_failure(Safeguard::LostWriteRecord, CHECKPOINT_SCENARIO, "partial checkpoint");
}

#[test]
fn write_to_a_committed_checkpoint_is_detected() {
    require_failure(Safeguard::CheckpointSeal, CHECKPOINT_SCENARIO, "partial checkpoint");
}

#[test]
fn overshoot_of_uncommitted_writes_is_detected() {
    require_failure(Safeguard::HeldQuotaCredit, "quota_during_crashes", "quota overshoot");
}

#[test]
fn use_of_a_reservation_by_others_is_detected() {
    require_failure(Safeguard::TreeReservation, "reserved_tree_in_a_full_pool", "in a reserved tree has failed");
}

#[test]
fn purge_of_a_file_whose_read_is_unreported_is_detected() {
    require_failure(Safeguard::DeferredOpenUse, "purge_beside_readers", "wrong purge");
}

#[test]
fn purge_by_wall_clocks_alone_is_detected() {
    require_failure(Safeguard::ElapsedTimeAge, "purge_with_wrong_clocks", "wrong purge");
}
