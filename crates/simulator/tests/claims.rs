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
