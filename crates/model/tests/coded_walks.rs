//! The model of coded writes holds with all rules, and fails without any one of them.

use clap::ValueEnum;
use epochfs_model::coded::{Rule, run_walks};

#[test]
fn walks_with_all_rules_find_no_violation() {
    let statistics = run_walks(0..6000, None).unwrap();
    let counts = [
        statistics.coded_commit_count,
        statistics.conversion_count,
        statistics.rebuild_count,
        statistics.release_count,
        statistics.drain_count,
    ];
    assert!(counts.iter().all(|&count| count > 2000), "{statistics:?}");
}

#[test]
fn removing_any_rule_causes_a_violation() {
    for &rule in Rule::value_variants() {
        let seed = run_walks(0..20_000, Some(rule)).err().unwrap_or_else(|| panic!("no walk needs {rule:?}")).seed;
        assert!(run_walks(seed..seed + 1, None).is_ok(), "seed {seed} also fails with {rule:?}");
    }
}
