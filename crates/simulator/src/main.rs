//! The simulator's command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use epochfs_runtime::Safeguard;
use epochfs_simulator::{Campaign, SAFEGUARDS, SCENARIOS, Scenario, find_scenario};

/// Simulates a cluster under faults, once for each seed, and checks what clients observe.
#[derive(Parser)]
struct Arguments {
    /// The sequence of faults.
    #[arg(long, default_value = SCENARIOS[0].name, value_parser = create_scenario_parser())]
    scenario: &'static Scenario,
    /// The lowest seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 100)]
    count: u64,
    /// Runs without a safeguard, which should make some seeds fail.
    #[arg(long, value_name = "SAFEGUARD", value_parser = parse_safeguard)]
    disable: Option<Safeguard>,
    /// Stops after this number of failures.
    #[arg(long, default_value = "20")]
    max_failures: NonZeroUsize,
    /// The number of concurrent simulations [default: the number of cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints log events, for example `info` or `info,epochfs_storage=debug`.
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
    /// Prints, for each rare path, the number of seeds that reached it and the total count.
    #[arg(long)]
    coverage: bool,
}

fn create_scenario_parser() -> impl TypedValueParser<Value = &'static Scenario> {
    let parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| scenario.name));
    parser.map(|name| find_scenario(&name).expect("the parser accepts only existing names"))
}

fn parse_safeguard(name: &str) -> Result<Safeguard, String> {
    let safeguard = SAFEGUARDS.iter().copied().find(|safeguard| format!("{safeguard:?}").eq_ignore_ascii_case(name));
    safeguard.ok_or_else(|| format!("expected one of {SAFEGUARDS:?}"))
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.log {
        epochfs_simulator::world::enable_logging(filter);
    }
    let campaign = Campaign {
        scenario: arguments.scenario,
        seeds: arguments.first_seed..arguments.first_seed.saturating_add(arguments.count),
        disabled_safeguard: arguments.disable,
        max_failure_count: arguments.max_failures.get(),
        thread_count: arguments.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from),
    };
    let summary = campaign.run(|failure| println!("{failure}"));
    if arguments.coverage {
        for (name, counts) in &summary.coverage {
            println!("{:>9} {:>11}  {name}", counts.seed_count, counts.total_count);
        }
    }
    let (seed_count, failure_count) = (summary.seed_count, summary.failures.len());
    println!("{seed_count} seeds, {failure_count} failed, {} s of virtual time", summary.duration.as_secs());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
