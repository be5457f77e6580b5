//! Shows that the scenario of reserved space fails without its safeguards.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

const SCENARIO_NAME: &str = "allocations_in_a_full_pool";

#[test]
fn allocation_beyond_the_pool_is_detected() {
    require_failure(Safeguard::AllocationCheck, SCENARIO_NAME, "exceed the pool");
}

#[test]
fn write_into_withheld_space_is_detected() {
    require_failure(Safeguard::WithheldSpace, SCENARIO_NAME, "a write into an allocated range has failed");
}

#[test]
fn unreleased_reservation_is_detected() {
    require_failure(Safeguard::ReservationRelease, SCENARIO_NAME, "written space is still reserved");
}
