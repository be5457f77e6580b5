//! The model holds with all rules, and fails without any one of them.

use clap::ValueEnum;
use epochfs_model::{Rule, run_walks};

#[test]
fn walks_with_all_rules_find_no_violation() {
    let statistics = run_walks(0..2000, None).unwrap();
    let counts = [statistics.activation_count, statistics.saved_write_count, statistics.read_count];
    assert!(counts.iter().all(|&count| count > 4000) && statistics.fault_count > 500, "{statistics:?}");
    assert!(statistics.outdated_request_count > 100, "{statistics:?}");
}

/// Returns where the search for a counterexample starts. Few walks depend on these rules, so a search from 0 would
/// take too long. After a change of the model, `epochfs-model --remove-rule RULE` finds the new seed.
fn get_first_seed(rule: Rule) -> u64 {
    match rule {
        Rule::ReadConfirmation => 2106,
        Rule::LeaseEpoch => 7606,
        Rule::ConfirmationEpoch => 8487,
        Rule::ThirdLog => 8594,
        Rule::OldCopyDiscard => 9662,
        Rule::AcknowledgedWithoutPayload => 12_639,
        Rule::EpochCheck => 16_940,
        Rule::DegradedEviction => 169_009,
        _ => 0,
    }
}

#[test]
fn removing_any_rule_causes_a_violation() {
    for &rule in Rule::value_variants() {
        let first_seed = get_first_seed(rule);
        let result = run_walks(first_seed..first_seed + 1000, Some(rule));
        let seed = result.err().unwrap_or_else(|| panic!("no walk needs {rule:?}")).seed;
        assert!(run_walks(seed..seed + 1, None).is_ok(), "seed {seed} also fails with {rule:?}");
    }
}
