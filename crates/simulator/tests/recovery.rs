//! Shows that the simulator detects the absence of each rule of recovery.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn read_error_that_counts_as_a_copy_is_detected() {
    require_failure(Safeguard::CopyEvidence, "read_error_at_a_start_beside_two_losses", "intact disk does not count");
}

#[test]
fn continuation_from_copies_is_detected() {
    require_failure(Safeguard::CopyDetection, "two_copies_beside_a_missing_member", "undetected copy");
}

#[test]
fn suppressed_leadership_transfer_is_detected() {
    require_failure(Safeguard::ExposureUpdate, "overdue_leader_after_lagging_followers", "/second");
}
