//! Runs random walks through the protocol model.

use std::fmt::{Debug, Display};
use std::process::ExitCode;

use clap::Parser;
use epochfs_model::{Counterexample, Rule, coded, run_walks};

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
    /// Walks through the model of coded writes instead.
    #[arg(long, conflicts_with = "remove_rule")]
    coded: bool,
    /// A rule of coded writes to leave out.
    #[arg(long, requires = "coded")]
    remove_coded_rule: Option<coded::Rule>,
}

fn main() -> ExitCode {
    let Arguments { first_seed, walk_count, remove_rule, coded, remove_coded_rule } = Arguments::parse();
    let seeds = first_seed..first_seed.saturating_add(walk_count);
    match coded {
        true => print_result(walk_count, coded::run_walks(seeds, remove_coded_rule)),
        false => print_result(walk_count, run_walks(seeds, remove_rule)),
    }
}

fn print_result(walk_count: u64, result: Result<impl Debug, Counterexample<impl Display, impl Debug>>) -> ExitCode {
    match result {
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
