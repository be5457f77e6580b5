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

#[test]
fn discard_of_an_intact_copy_is_detected() {
    require_failure(Safeguard::SuspectedCopyRetention, "intact_copy_beside_two_losses", "intact copy is discarded");
}

#[test]
fn skip_of_a_log_without_consent_is_detected() {
    for scenario_name in ["two_snapshots_beside_a_missing_member", "missing_metadata_member_after_a_power_loss"] {
        require_failure(Safeguard::LogSkipConsent, scenario_name, "without consent");
    }
}

#[test]
fn erasure_of_abandoned_writes_is_detected() {
    require_failure(Safeguard::DivergedCopyRetention, "return_of_a_skipped_member", "not kept and listed");
}

#[test]
fn restore_whose_fence_misses_the_old_members_is_detected() {
    require_failure(Safeguard::RestoreFenceQuorum, "restore_beside_cut_off_members", "replaced members have confirmed");
}
