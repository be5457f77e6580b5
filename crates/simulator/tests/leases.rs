//! Shows that the checks detect the absence of each rule for leases that move on demand.

mod detection;

use epochfs_runtime::Safeguard;

use crate::detection::require_failure;

#[test]
fn grant_before_the_release_of_a_conflicting_lease_is_detected() {
    require_failure(Safeguard::LeaseRecall, "demands_during_faults", "/demanded-");
}

#[test]
fn release_of_a_guarded_lease_is_detected() {
    require_failure(Safeguard::LeaseGuardWait, "demands_during_faults", "/demanded-");
}

#[test]
fn use_of_data_from_an_older_version_is_detected() {
    require_failure(Safeguard::CachedVersion, "readers_beside_writers", "/followed-");
}

#[test]
fn hole_search_on_an_incomplete_primary_is_detected() {
    require_failure(Safeguard::CompleteHoleSearch, "seeks_during_changes", "skipped data");
}

#[test]
fn lookup_that_shares_an_earlier_query_is_detected() {
    require_failure(Safeguard::SharedQueryStart, "concurrent_lookups_of_one_client", "stale lookup");
}
