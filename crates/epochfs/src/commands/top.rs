//! `epochfs top`.

use std::io::IsTerminal;

use anyhow::Result;
use epochfs_admin::{LoadGrouping, LoadView, rank_loads};

use super::status::{CLEAR_SCREEN, WATCH_INTERVAL};
use crate::arguments::GlobalArguments;
use crate::output::{format_bytes, format_table, print_line, print_message};

/// Upper limit of the rows of a table that is refreshed.
const MAX_WATCHED_ROW_COUNT: usize = 20;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Grouping {
    Job,
    User,
    Mount,
}

#[derive(clap::Args)]
pub struct TopArguments {
    /// What each row sums up
    #[arg(long, value_enum, default_value = "job")]
    by: Grouping,
    /// Print all rows once [default: the first 20 every second; with --json, all in one array per line]
    #[arg(long)]
    once: bool,
}

pub async fn show_loads(global: &GlobalArguments, arguments: TopArguments) -> Result<()> {
    let admin = global.create_admin_client()?;
    let (grouping, title) = match arguments.by {
        Grouping::Job => (LoadGrouping::Job, "JOB"),
        Grouping::User => (LoadGrouping::User, "USER"),
        Grouping::Mount => (LoadGrouping::Mount, "MOUNT"),
    };
    let fetch_loads = async || anyhow::Ok(rank_loads(&admin.list_clients().await?, grouping));
    if arguments.once {
        return global.print_result(&fetch_loads().await?, |loads| format_loads(title, loads));
    }
    let prefix = if std::io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    loop {
        match fetch_loads().await {
            Ok(loads) if global.json => print_line(serde_json::to_string(&loads)?)?,
            Ok(mut loads) => {
                loads.truncate(MAX_WATCHED_ROW_COUNT);
                print_line(format_args!("{prefix}{}\n", format_loads(title, &loads)))?;
            }
            Err(error) => print_message(format_args!("error: {error:#}")),
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn format_loads(title: &str, loads: &[LoadView]) -> String {
    let format_row = |load: &LoadView| {
        let [read_rate, write_rate] =
            [load.read_bytes_per_second, load.written_bytes_per_second].map(|rate| format!("{}/s", format_bytes(rate)));
        [load.name.clone(), format!("{}/s", load.operations_per_second), read_rate, write_rate]
    };
    format_table([title, "OPERATIONS", "READ", "WRITE"], loads.iter().map(format_row))
}
