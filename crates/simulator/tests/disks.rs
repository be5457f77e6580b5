//! Shows that the scenarios of failed disks and of maintenance detect the faults that they were written for.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn index_on_one_disk_is_detected() {
    require_failure(Safeguard::IndexMirror, "dead_disks_in_three_servers", "no progress");
}

#[test]
fn missing_payloads_that_count_as_a_lost_history_are_detected() {
    require_failure(Safeguard::PartialHolders, "dead_disks_in_three_servers", "false loss");
}

#[test]
fn maintenance_that_outlasts_a_failure_is_detected() {
    require_failure(Safeguard::MaintenanceAbort, "maintenance_delays_repair", "late repair");
}
