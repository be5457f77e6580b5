//! Shows that the checks detect the absence of each rule for claims.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

const SCENARIO_NAME: &str = "overwrites_of_claimed_ranges";

#[test]
fn recall_without_a_save_is_detected() {
    require_failure(Safeguard::ClaimRecall, SCENARIO_NAME, "/claimed-");
}

#[test]
fn grant_that_a_recall_has_overtaken_is_detected() {
    require_failure(Safeguard::ClaimTicket, SCENARIO_NAME, "/claimed-");
}

#[test]
fn grant_of_a_restarted_server_is_detected() {
    require_failure(Safeguard::ClaimTableIdentity, SCENARIO_NAME, "/claimed-");
}

#[test]
fn replacement_of_grantors_without_a_recall_is_detected() {
    require_failure(Safeguard::GrantorReplacement, SCENARIO_NAME, "/claimed-");
}

#[test]
fn livelock_of_two_claimants_is_detected() {
    require_failure(Safeguard::ClaimTicketRenewal, "contended_claims", "no write has returned");
}

#[test]
fn size_without_the_claims_of_former_grantors_is_detected() {
    require_failure(Safeguard::FormerClaimQuery, "sizes_for_opens_of_a_claimed_file", "wrong size for an open");
}

#[test]
fn size_from_unused_claims_is_detected() {
    require_failure(Safeguard::LowerClaimQuery, "sizes_for_opens_of_a_claimed_file", "wrong size for an open");
}

#[test]
fn replacement_of_a_reachable_grantor_is_detected() {
    require_failure(Safeguard::GrantorProbe, "cut_off_writer_of_a_widely_shared_file", "a write has waited");
}

#[test]
fn save_beyond_the_announced_size_without_a_commit_is_detected() {
    require_failure(Safeguard::AnnouncedSizeCheck, "saves_within_the_announced_size", "stale size");
}
