//! Shows that the scenarios of full pools and torn sectors fail without their safeguards.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn wait_for_space_beyond_its_limit_is_detected() {
    require_failure(Safeguard::SharedSpaceDeadline, "write_that_waits_for_space", "unbounded wait for space");
}

#[test]
fn write_to_the_sector_of_a_saved_payload_is_detected() {
    require_failure(Safeguard::SectorPadding, "power_losses_during_small_writes", "damaged a saved payload");
}

#[test]
fn destroyed_database_header_is_detected() {
    require_failure(Safeguard::HeaderCopy, "power_losses_during_database_commits", "cannot open raft-");
}

#[test]
fn copy_without_a_reservation_is_detected() {
    require_failure(Safeguard::BackfillReservation, "exchange_of_groups_in_a_full_pool", "the migration is deadlocked");
}

#[test]
fn repair_that_overlooks_unlisted_groups_is_detected() {
    require_failure(Safeguard::UnlistedGroupEstimate, "repair_with_delayed_activations", "taken the write reserve");
}

#[test]
fn refused_group_that_does_not_return_is_detected() {
    require_failure(Safeguard::RefusedGroupReturn, "group_that_exceeds_its_server", "the migration is deadlocked");
}

#[test]
fn wait_for_a_blocked_conversion_is_detected() {
    require_failure(Safeguard::BlockedConversionReport, "failure_that_blocks_conversions", "a write is blocked");
}
