//! Shows that the scenarios of drains and full pools with coded data fail without their safeguards.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn replicated_write_in_a_rack_failure_is_detected() {
    require_failure(Safeguard::UnreachableHolderMove, "rack_failure_during_coded_writes", "because of a failure");
}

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

#[test]
fn drain_without_a_reservation_is_detected() {
    require_failure(Safeguard::DrainReservation, "drain_of_a_pool_that_fills", "the drain lacks space");
}

#[test]
fn write_into_the_repair_reserve_is_detected() {
    require_failure(Safeguard::RepairReserve, "two_failures_in_a_pool_of_fragments", "the repair lacks space");
}

#[test]
fn conversion_without_room_is_detected() {
    require_failure(Safeguard::ConversionRoom, "two_failures_in_a_pool_of_fragments", "converted without room");
}

#[test]
fn full_server_without_a_loan_is_detected() {
    require_failure(Safeguard::ReserveLoan, "checkpoint_in_a_pool_of_uneven_copies", "spurious ENOSPC");
}

#[test]
fn enospc_beside_uncommitted_fragments_is_detected() {
    require_failure(Safeguard::GarbageBeforeNoSpace, "pool_of_uncommitted_fragments", "spurious ENOSPC");
}

#[test]
fn missing_priority_is_detected() {
    require_failure(Safeguard::PriorityGate, "high_priority_beside_other_writers", "no priority");
}

#[test]
fn reservation_of_copies_that_do_not_fit_is_detected() {
    require_failure(Safeguard::CopyReservationCheck, "larger_servers_in_a_pool_of_fragments", "lacks space");
}

#[test]
fn conversion_in_the_repair_reserve_is_detected() {
    require_failure(Safeguard::RebuildBeforeConversion, "two_failures_during_a_requested_conversion", "lacks space");
}

#[test]
fn conversion_beside_a_spare_that_is_down_is_detected() {
    require_failure(Safeguard::MoveWaitsForSpare, "move_to_a_spare_that_is_down", "wrong redundancy");
}

#[test]
fn epoch_for_each_coordinator_is_detected() {
    require_failure(Safeguard::ActivationBackoff, "drain_with_uneven_coordinators", "too many epochs");
}

#[test]
fn verdict_on_a_congested_server_is_detected() {
    require_failure(Safeguard::LoadReport, "writes_behind_a_long_input_queue", "false verdict");
}

#[test]
fn late_verdict_in_a_saturated_pool_is_detected() {
    require_failure(Safeguard::FurtherPings, "cut_off_member_behind_saturated_links", "late verdict");
}

#[test]
fn false_alarm_of_a_new_primary_is_detected() {
    require_failure(Safeguard::ConfirmedHolder, "new_primary_after_a_holder_restart", "false alarm");
}
