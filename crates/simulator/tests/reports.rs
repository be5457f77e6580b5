//! Shows that each comparison of a command's answer with the disks detects the fault that it was written for.

use epochfs_runtime::Safeguard;
use epochfs_simulator::{find_scenario, run_scenario};

const MAINTENANCE_SCENARIO: &str = "approved_stops_and_removals";

/// Searches for a seed that fails with `expected_message` without `safeguard`, and checks that it passes with it.
fn require_failure(safeguard: Safeguard, scenario_name: &str, expected_message: &str) {
    let scenario = find_scenario(scenario_name).unwrap();
    let run_seed =
        |seed, safeguard| std::thread::spawn(move || run_scenario(scenario, seed, safeguard)).join().unwrap().failure;
    let seed = (0..400)
        .find(|seed| run_seed(*seed, Some(safeguard)).is_some_and(|message| message.contains(expected_message)));
    let seed = seed.unwrap_or_else(|| panic!("no seed fails with {expected_message:?} without {safeguard:?}"));
    assert_eq!(run_seed(seed, None), None);
}

#[test]
fn status_that_counts_empty_substitutes_is_detected() {
    require_failure(Safeguard::IdleGroupCopies, MAINTENANCE_SCENARIO, "false status");
}

#[test]
fn unlisted_damaged_file_is_detected() {
    require_failure(Safeguard::DamagedGroupList, MAINTENANCE_SCENARIO, "unlisted damage");
}

#[test]
fn unreported_shared_domain_is_detected() {
    require_failure(Safeguard::SharedDomainReport, MAINTENANCE_SCENARIO, "unreported shared domain");
}

#[test]
fn stop_of_the_last_copy_is_detected() {
    require_failure(Safeguard::StopAvailability, MAINTENANCE_SCENARIO, "unsafe stop");
}

#[test]
fn stop_while_a_server_catches_up_is_detected() {
    require_failure(Safeguard::StopAfterRecovery, MAINTENANCE_SCENARIO, "early stop");
}

#[test]
fn removal_of_the_last_copy_is_detected() {
    require_failure(Safeguard::LastCopyCheck, MAINTENANCE_SCENARIO, "unsafe removal");
}

#[test]
fn early_end_of_a_drain_is_detected() {
    require_failure(Safeguard::ReleaseRule, "forecast_of_a_change", "early end of a drain");
}

#[test]
fn unreported_corrupt_data_is_detected() {
    require_failure(Safeguard::UnrepairableReport, "unrepairable_block", "false report of corrupt data");
}

#[test]
fn false_forecast_is_detected() {
    require_failure(Safeguard::ExistingCopyForecast, "forecast_of_a_change", "false forecast");
}
