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

#[test]
fn release_of_a_whole_span_is_detected() {
    let scenario_name = "scattered_overwrites_of_an_allocation";
    require_failure(Safeguard::ExactReservationRelease, scenario_name, "have lost their reservation");
}
