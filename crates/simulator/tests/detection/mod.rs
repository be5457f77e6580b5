//! Shows that a particular check detects the absence of a safeguard.

use epochfs_runtime::Safeguard;
use epochfs_simulator::{find_scenario, run_scenario};

/// Searches for a seed that fails with `expected_message` without `safeguard`, and checks that it passes with it.
pub fn require_failure(safeguard: Safeguard, scenario_name: &str, expected_message: &str) {
    let scenario = find_scenario(scenario_name).unwrap();
    let run_seed =
        |seed, safeguard| std::thread::spawn(move || run_scenario(scenario, seed, safeguard)).join().unwrap().failure;
    let seed = (0..400)
        .find(|seed| run_seed(*seed, Some(safeguard)).is_some_and(|message| message.contains(expected_message)));
    let seed = seed.unwrap_or_else(|| panic!("no seed fails with {expected_message:?} without {safeguard:?}"));
    assert_eq!(run_seed(seed, None), None);
}
