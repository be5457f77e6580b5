//! Runs the first seeds of every scenario, with one test for each scenario.

use std::ops::Range;

use epochfs_simulator::{Campaign, SCENARIOS, Scenario};
use libtest_mimic::{Arguments, Trial};

fn get_seeds(scenario_name: &str) -> Range<u64> {
    match scenario_name {
        "random_faults" => 0..24,
        // A missing check of the lease shows in about 5% of the seeds.
        "appends_beside_size_changes" => 0..25,
        // It is expensive.
        "changes_of_a_full_size_map" => 0..1,
        // Only half of the seeds lose a whole group.
        "discard_after_three_losses" => 0..6,
        // Only a quarter of the seeds wait for the release of all fragments.
        "discard_after_three_losses_with_coding" => 0..8,
        _ => 0..2,
    }
}

fn create_trial(scenario: &'static Scenario) -> Trial {
    Trial::test(scenario.name, move || {
        let seeds = get_seeds(scenario.name);
        let campaign = Campaign { scenario, seeds, disabled_safeguard: None, max_failure_count: 1, thread_count: 2 };
        campaign.run(|_| {}).failures.pop_first().map_or(Ok(()), |(_, failure)| Err(failure.into()))
    })
}

fn main() {
    libtest_mimic::run(&Arguments::from_args(), SCENARIOS.iter().map(create_trial).collect()).exit();
}
