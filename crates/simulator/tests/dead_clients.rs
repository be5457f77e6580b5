//! Shows that the checks detect the absence of each rule for dead and stalled clients.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn stalled_client_that_blocks_others_is_detected() {
    require_failure(Safeguard::StallEviction, "stalled_requests_of_a_lease_holder", "no progress");
}

#[test]
fn restarted_timeout_is_detected() {
    require_failure(Safeguard::InheritedSilence, "leader_changes_beside_a_dead_client", "no eviction");
}

#[test]
fn eviction_before_the_expiry_of_a_renewal_is_detected() {
    require_failure(Safeguard::SilenceEnd, "late_renewal_before_a_leader_change", "early eviction");
}

#[test]
fn delayed_trim_of_an_awaited_file_is_detected() {
    require_failure(Safeguard::AwaitedFilesFirst, "eviction_with_many_files", "no progress");
}

#[test]
fn needless_wait_for_a_paused_client_is_detected() {
    require_failure(Safeguard::OpenedSize, "saves_within_the_size_beside_a_paused_client", "no progress");
}
