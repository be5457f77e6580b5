//! Shows that the scenarios of drains beside coded data fail without their safeguards.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn replicated_write_in_a_drain_is_detected() {
    require_failure(Safeguard::HolderReplacement, "drain_during_coded_writes", "replicated because of a drain");
}

#[test]
fn early_conversion_is_detected() {
    require_failure(
        Safeguard::BackfillBeforeConversion,
        "drain_of_old_and_coded_data",
        "converted before the old data",
    );
}

#[test]
fn starved_background_work_is_detected() {
    require_failure(Safeguard::YieldLimit, "background_work_under_sustained_load", "starved");
}
