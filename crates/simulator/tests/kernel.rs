//! Shows that the model kernel detects the absence of each safeguard of the mount's pages and size.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

const SCENARIO: &str = "mappings_on_model_kernels";

#[test]
fn invalidation_that_waits_for_a_held_read_is_detected() {
    require_failure(Safeguard::HeldReadExclusion, SCENARIO, "stuck call");
}

#[test]
fn truncation_that_waits_for_a_recall_is_detected() {
    require_failure(Safeguard::TruncationDuringRecall, SCENARIO, "stuck call");
}

#[test]
fn write_beside_its_cached_page_is_detected() {
    require_failure(Safeguard::DropBeforeChange, SCENARIO, "wrong data");
}

#[test]
fn reply_that_changes_the_kernels_size_is_detected() {
    require_failure(Safeguard::UnchangedKernelSize, SCENARIO, "unexpected size");
}

#[test]
fn size_change_before_the_adoption_of_a_reply_is_detected() {
    require_failure(Safeguard::ReplyStamp, SCENARIO, "unexpected size");
}

#[test]
fn growth_that_clears_other_mounts_data_is_detected() {
    require_failure(Safeguard::RaiseBeforeGrowth, "growth_on_model_kernels", "wrong data");
}

#[test]
fn late_write_of_a_page_is_detected() {
    require_failure(Safeguard::NullRead, SCENARIO, "page write without the lease");
}

#[test]
fn save_that_leaves_watched_pages_is_detected() {
    require_failure(Safeguard::WatchRecall, "mappings_before_the_upgrade", "wrong data");
}

#[test]
fn write_of_a_whole_watched_page_is_detected() {
    require_failure(Safeguard::PageComparison, "mappings_before_the_upgrade", "wrong data");
}

#[test]
fn unnoticed_size_fence_is_detected() {
    require_failure(Safeguard::SizeFence, "size_fences_on_model_kernels", "unexpected size");
}
