//! Shows that each comparison of a command's answer with the disks detects the fault that it was written for.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

const MAINTENANCE_SCENARIO: &str = "approved_stops_and_removals";

#[test]
fn status_that_counts_empty_substitutes_is_detected() {
    require_failure(Safeguard::IdleGroupCopies, MAINTENANCE_SCENARIO, "false status");
}

#[test]
fn counted_copy_of_a_hung_server_is_detected() {
    require_failure(Safeguard::UnreachableCopies, "approvals_beside_a_hung_server", "false status");
}

#[test]
fn unlisted_damaged_file_is_detected() {
    require_failure(Safeguard::DamagedGroupList, MAINTENANCE_SCENARIO, "unlisted damage");
}

#[test]
fn unreported_shared_domain_is_detected() {
    require_failure(Safeguard::SharedDomainReport, MAINTENANCE_SCENARIO, "unreported shared domain");
}

#[test]
fn stop_of_the_last_copy_is_detected() {
    require_failure(Safeguard::StopAvailability, MAINTENANCE_SCENARIO, "unsafe stop");
}

#[test]
fn stop_while_a_server_catches_up_is_detected() {
    require_failure(Safeguard::StopAfterRecovery, MAINTENANCE_SCENARIO, "early stop");
}

#[test]
fn removal_of_the_last_copy_is_detected() {
    require_failure(Safeguard::LastCopyCheck, MAINTENANCE_SCENARIO, "unsafe removal");
}

#[test]
fn early_end_of_a_drain_is_detected() {
    require_failure(Safeguard::ReleaseRule, "forecast_of_a_change", "early end of a drain");
}

#[test]
fn unreported_corrupt_data_is_detected() {
    require_failure(Safeguard::UnrepairableReport, "unrepairable_block", "false report of corrupt data");
}

#[test]
fn false_forecast_is_detected() {
    require_failure(Safeguard::ExistingCopyForecast, "forecast_of_a_change", "false forecast");
}
