//! Shows that a simulation fails without any one rule of coded writes.
//!
//! Only the model needs `ConfirmedReadRetry`. Here, the holders tell a reader with an old map of the new epoch first.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn missing_commit_fence_is_detected() {
    require_failure(Safeguard::CommitFence, "commit_of_released_fragments", "late commit");
}

#[test]
fn missing_queue_report_is_detected() {
    require_failure(Safeguard::QueueReport, "checkpoint_on_busy_servers", "needless retries");
}

#[test]
fn missing_link_scheduling_is_detected() {
    require_failure(Safeguard::LinkScheduling, "checkpoints_on_saturated_links", "congestion collapse");
}

#[test]
fn heartbeats_that_wait_for_replies_are_detected() {
    require_failure(Safeguard::PipelinedHeartbeats, "server_with_a_congested_input", "false verdict");
}

#[test]
fn missing_slow_holder_relief_is_detected() {
    require_failure(Safeguard::SlowHolderRelief, "checkpoint_with_a_slow_holder", "unrelieved holder");
}

#[test]
fn missing_receipt_epoch_is_detected() {
    require_failure(Safeguard::ReceiptEpoch, "commit_of_released_fragments", "late commit");
}

#[test]
fn missing_holder_check_is_detected() {
    require_failure(Safeguard::HolderCheck, "commit_after_a_holder_rollback", "late commit");
}

#[test]
fn missing_inventory_mark_is_detected() {
    require_failure(Safeguard::InventoryMark, "renewal_during_an_inventory", "too few fragments");
}

#[test]
fn missing_inventory_epoch_is_detected() {
    require_failure(Safeguard::InventoryEpoch, "inventory_at_a_replaced_primary", "too few fragments");
}

#[test]
fn missing_durable_liveness_is_detected() {
    require_failure(Safeguard::DurableLiveness, "power_loss_during_a_conversion", "false health");
}

#[test]
fn missing_conversion_selection_is_detected() {
    require_failure(Safeguard::ConversionSelection, "overwrite_during_a_conversion", "wrong bytes");
}

#[test]
fn missing_primary_readiness_is_detected() {
    require_failure(Safeguard::PrimaryReadiness, "repair_by_an_empty_primary", "false health");
}

#[test]
fn missing_conversion_pull_is_detected() {
    require_failure(Safeguard::ConversionPull, "repair_by_an_empty_primary", "wrong bytes");
}

#[test]
fn missing_rebuild_pin_is_detected() {
    require_failure(Safeguard::RebuildPin, "inventories_during_a_rebuild", "false health");
}

#[test]
fn missing_spare_check_is_detected() {
    require_failure(Safeguard::SpareCheck, "drain_of_a_spare_during_a_rebuild", "early end of a drain");
}

#[test]
fn missing_drain_conversion_is_detected() {
    require_failure(Safeguard::DrainConversion, "failure_during_a_drain", "drain without three copies");
}

#[test]
fn ignored_coded_policy_is_detected() {
    require_failure(Safeguard::CodedPolicy, "data_that_stays_coded", "wrong redundancy");
}

#[test]
fn missing_policy_confirmation_is_detected() {
    require_failure(Safeguard::PolicyConfirmation, "rename_out_of_the_policy_during_a_drain", "without three copies");
}

#[test]
fn missing_lost_descriptor_is_detected() {
    require_failure(Safeguard::LostDescriptor, "discard_of_a_superseding_write", "wrong bytes");
}

#[test]
fn missing_restarted_holder_is_detected() {
    require_failure(Safeguard::RestartedHolder, "holder_with_an_old_disk", "false health");
}

#[test]
fn missing_report_epoch_is_detected() {
    require_failure(Safeguard::ReportEpoch, "holder_with_an_old_disk", "false health");
}

#[test]
fn missing_health_report_epoch_is_detected() {
    require_failure(Safeguard::HealthReportEpoch, "holder_with_an_old_disk", "false health");
}

#[test]
fn missing_degraded_extent_report_is_detected() {
    require_failure(Safeguard::DegradedExtentReport, "holder_with_an_old_disk", "false health");
}

#[test]
fn missing_corrupt_fragment_listing_is_detected() {
    require_failure(Safeguard::CorruptFragmentListing, "corrupt_fragment_and_a_new_primary", "false health");
}

#[test]
fn missing_corrupt_fragment_report_is_detected() {
    require_failure(Safeguard::CorruptFragmentReport, "corrupt_fragment_and_a_new_primary", "false health");
}

#[test]
fn missing_fragment_verification_is_detected() {
    require_failure(Safeguard::FragmentVerification, "verification_of_a_corrupt_parity", "unverified fragment");
}

#[test]
fn missing_holder_retirement_is_detected() {
    require_failure(Safeguard::HolderRetirement, "drain_of_a_holder", "early end of a drain");
}

#[test]
fn missing_drain_report_epoch_is_detected() {
    require_failure(Safeguard::DrainReportEpoch, "drain_of_a_holder", "early end of a drain");
}

#[test]
fn missing_stop_domain_limit_is_detected() {
    require_failure(Safeguard::StopDomainLimit, "three_holders_down", "unsafe stop");
}

#[test]
fn missing_damaged_extent_report_is_detected() {
    require_failure(Safeguard::DamagedExtentReport, "three_holders_down", "unreported damage");
}

#[test]
fn missing_last_fragment_check_is_detected() {
    require_failure(Safeguard::LastFragmentCheck, "three_holders_down", "unsafe removal");
}

#[test]
fn missing_restore_report_epoch_is_detected() {
    require_failure(Safeguard::RestoreReportEpoch, "map_restore_during_a_drain", "early end of a drain");
}

#[test]
fn missing_restore_fragment_check_is_detected() {
    require_failure(Safeguard::RestoreFragmentCheck, "namespace_restore_after_a_deletion", "unreported deletion");
}

#[test]
fn missing_whole_read_retry_is_detected() {
    require_failure(Safeguard::WholeReadRetry, "overwrite_during_a_coded_read", "wrong bytes");
}

#[test]
fn missing_fallback_request_id_is_detected() {
    require_failure(Safeguard::FallbackRequestId, "fallback_after_a_lost_reply", "write applied twice");
}

#[test]
fn missing_single_encoding_is_detected() {
    require_failure(Safeguard::SingleEncoding, "width_changes_during_writes", "unequal copies");
}

#[test]
fn missing_holder_refusal_fallback_is_detected() {
    require_failure(Safeguard::HolderRefusalFallback, "coded_data_that_fills_the_pool", "spurious ENOSPC");
}

#[test]
fn missing_conversion_before_no_space_is_detected() {
    require_failure(Safeguard::ConversionBeforeNoSpace, "coded_data_that_fills_the_pool", "no progress");
}

#[test]
fn missing_fragment_space_is_detected() {
    require_failure(Safeguard::FragmentSpace, "coded_data_that_fills_the_pool", "false space");
}

#[test]
fn missing_descriptor_cache_scope_is_detected() {
    require_failure(Safeguard::DescriptorCacheScope, "reads_after_own_overwrites", "wrong bytes");
}
