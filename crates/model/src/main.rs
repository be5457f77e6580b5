//! Runs random walks through the protocol model.

use std::process::ExitCode;

use clap::Parser;
use epochfs_model::{Rule, run_walks};

/// Runs random walks through the protocol model, and prints the first one that violates a property.
#[derive(Parser)]
struct Arguments {
    /// Seed of the first walk.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of walks.
    #[arg(long, default_value_t = 100_000)]
    walk_count: u64,
    /// A rule to leave out.
    #[arg(long)]
    remove_rule: Option<Rule>,
}

fn main() -> ExitCode {
    let Arguments { first_seed, walk_count, remove_rule } = Arguments::parse();
    match run_walks(first_seed..first_seed.saturating_add(walk_count), remove_rule) {
        Ok(statistics) => {
            println!("no violation in {walk_count} walks: {statistics:?}");
            ExitCode::SUCCESS
        }
        Err(counterexample) => {
            counterexample.actions.iter().for_each(|action| println!("{action:?}"));
            println!("{counterexample}");
            ExitCode::FAILURE
        }
    }
}
