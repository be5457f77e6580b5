//! Shows that a seed replays, and that the checks detect the absence of each safeguard.

use std::ops::Range;

use epochfs_runtime::Safeguard;
use epochfs_simulator::{Campaign, SCENARIOS, Summary, find_scenario, run_scenario};

fn run_campaign(scenario_name: &str, seeds: Range<u64>, disabled_safeguard: Option<Safeguard>) -> Summary {
    let scenario = find_scenario(scenario_name).unwrap();
    Campaign { scenario, seeds, disabled_safeguard, max_failure_count: 1, thread_count: 2 }.run(|_| {})
}

fn require_success(scenario_name: &str, seeds: Range<u64>) {
    if let Some((_, failure)) = run_campaign(scenario_name, seeds, None).failures.pop_first() {
        panic!("{failure}");
    }
}

#[test]
fn seed_replays_exactly() {
    let run_seed = |seed| std::thread::spawn(move || run_scenario(&SCENARIOS[0], seed, None));
    let outcomes = [1, 1, 2, 2].map(run_seed).map(|thread| thread.join().unwrap());
    assert_eq!((&outcomes[0], &outcomes[2]), (&outcomes[1], &outcomes[3]));
    assert_ne!(outcomes[0].trace_hash, outcomes[2].trace_hash);
}

/// Searches for a seed that fails without `safeguard`, and checks that it replays and passes with it.
fn require_detection(safeguard: Safeguard, scenario_name: &str) {
    let failure = run_campaign(scenario_name, 0..400, Some(safeguard)).failures.pop_first();
    let (seed, message) = failure.unwrap_or_else(|| panic!("no seed fails without {safeguard:?}"));
    let outcome = run_scenario(find_scenario(scenario_name).unwrap(), seed, Some(safeguard));
    assert!(message.contains(&outcome.failure.expect("the failure does not replay")), "{message}");
    require_success(scenario_name, seed..seed + 1);
}

#[test]
fn missing_epoch_check_is_detected() {
    require_detection(Safeguard::EpochCheck, "paused_client_and_isolated_owner");
}

#[test]
fn unordered_append_is_detected() {
    require_detection(Safeguard::AppendToken, "appends_beside_size_changes");
    require_detection(Safeguard::ResizeLock, "appends_beside_size_changes");
    require_detection(Safeguard::ResizeLock, "appends_beside_size_changes_before_the_upgrade");
}

#[test]
fn late_dropped_write_is_detected() {
    require_detection(Safeguard::WriteDeadline, "dropped_calls_before_later_writes");
}

#[test]
fn late_dropped_truncation_is_detected() {
    require_detection(Safeguard::DroppedTruncationLease, "dropped_calls_before_later_writes");
}

#[test]
fn missing_session_fence_is_detected() {
    require_detection(Safeguard::SessionFence, "buffered_shared_writes");
}

#[test]
fn missing_wait_for_a_member_is_detected() {
    require_detection(Safeguard::MemberWait, "restart_with_two_old_members");
}

#[test]
fn missing_seal_is_detected() {
    require_detection(Safeguard::Seal, "overlapping_changes");
}

#[test]
fn missing_read_confirmation_is_detected() {
    require_detection(Safeguard::ReadConfirmation, "paused_client_and_isolated_owner");
}

#[test]
fn lease_without_its_epoch_is_detected() {
    require_detection(Safeguard::LeaseEpoch, "paused_client_and_isolated_owner");
}

#[test]
fn missing_third_sync_is_detected() {
    require_detection(Safeguard::ThirdSync, "two_losses_after_sync");
}

#[test]
fn comparison_of_only_two_logs_is_detected() {
    require_detection(Safeguard::ThirdLog, "two_disk_losses_in_a_restart");
}

#[test]
fn missing_directory_watermark_is_detected() {
    require_detection(Safeguard::DirectoryWatermark, "old_directory_then_two_losses");
}

#[test]
fn missing_deduplication_is_detected() {
    require_detection(Safeguard::Deduplication, "fallback_after_a_lost_reply");
    require_detection(Safeguard::Deduplication, "duplicated_requests");
}

#[test]
fn missing_release_rule_is_detected() {
    require_detection(Safeguard::ReleaseRule, "overlapping_changes");
}

#[test]
fn missing_truncate_generation_is_detected() {
    require_detection(Safeguard::TruncateGeneration, "shrinks_of_a_shared_file");
}

#[test]
fn missing_write_fence_is_detected() {
    require_detection(Safeguard::WriteFence, "shrinks_of_a_shared_file");
}

#[test]
fn missing_range_revocation_is_detected() {
    require_detection(Safeguard::RangeRevocation, "eviction_of_a_waiting_open");
}

#[test]
fn missing_save_announcement_is_detected() {
    require_detection(Safeguard::SaveAnnouncement, "saves_beside_external_caches");
}

#[test]
fn missing_predecessor_check_is_detected() {
    require_detection(Safeguard::PredecessorCheck, "growth_during_power_losses");
}

#[test]
fn missing_save_at_the_end_of_a_stripe_is_detected() {
    require_detection(Safeguard::StripeEndSave, "growth_during_power_losses");
}

#[test]
fn missing_rules_of_read_leases_on_directories_are_detected() {
    use Safeguard::{CacheSuspension, DirectoryLeaseExpiry, DirectoryRecall, MutationPin};
    for safeguard in [DirectoryRecall, DirectoryLeaseExpiry, MutationPin, CacheSuspension] {
        require_detection(safeguard, "directory_leases_during_faults");
    }
    require_detection(Safeguard::OutdatedGrantCheck, "grant_after_an_own_removal");
    require_detection(Safeguard::LeaderGracePeriod, "quick_metadata_restarts");
}

#[test]
fn missing_rules_of_deferred_opens_are_detected() {
    require_detection(Safeguard::FileRetention, "changes_of_a_file_without_a_handle");
    require_detection(Safeguard::DeferredOpenRecall, "changes_of_a_file_without_a_handle");
    require_detection(Safeguard::UnreadDirectoryWait, "saves_beside_a_paused_deferred_open");
}
