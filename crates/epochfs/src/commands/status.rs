//! `epochfs status`.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use epochfs_admin::{LeaderlessStatus, MigrationView, ServerView, StatusView};
use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, Health};
use epochfs_protocol::map::ServerStatistics;
use epochfs_protocol::metadata::RemovalBacklog;

use super::coding::{describe_code, describe_coded_data};
use crate::arguments::GlobalArguments;
use crate::output::{
    escape_text, format_bytes, format_percent, format_seconds, format_table, print_line, print_message,
};

pub const WATCH_INTERVAL: Duration = Duration::from_secs(1);
pub const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
/// In a larger cluster, the table omits the servers that are active and up.
const MAX_SERVER_ROW_COUNT: usize = 24;

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Print the status every second; with --json, one object per line
    #[arg(long, short)]
    watch: bool,
    /// List every server, also in a large cluster
    #[arg(long, short)]
    all: bool,
}

pub async fn show_status(global: &GlobalArguments, arguments: StatusArguments) -> Result<()> {
    let admin = global.create_admin_client()?;
    if !arguments.watch {
        return match admin.get_full_status().await {
            Ok(status) => global.print_advice(&status, |status| format_status(status, arguments.all)),
            Err(error) => global.print_advice(&error.downcast()?, format_leaderless_status),
        };
    }
    let prefix = if std::io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    let print_text =
        |text: String| print_line(format_args!("{prefix}{}\n", global.get_config_option().complete_commands(&text)));
    loop {
        match admin.get_full_status().await.map_err(anyhow::Error::downcast::<LeaderlessStatus>) {
            Ok(status) if global.json => print_line(serde_json::to_string(&status)?)?,
            Ok(status) => print_text(format_status(&status, arguments.all))?,
            Err(Ok(status)) if global.json => print_line(serde_json::to_string(&status)?)?,
            Err(Ok(status)) => print_text(format_leaderless_status(&status))?,
            Err(Err(error)) => print_message(format_args!("error: {error:#}")),
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn format_diagnosis(diagnosis: &Diagnosis) -> String {
    format!("\n! {}\n  {}", escape_text(&diagnosis.message), escape_text(&diagnosis.remedy))
}

fn format_leaderless_status(status: &LeaderlessStatus) -> String {
    let diagnoses = Vec::from_iter(status.diagnoses.iter().map(format_diagnosis));
    format!("health:    unavailable (the map service has no leader)\n{}", diagnoses.join("\n"))
}

fn format_status(status: &StatusView, should_list_all: bool) -> String {
    let capacity = status.capacity;
    let mut lines = vec![
        format!("health:    {}", describe_health(status)),
        format!("epoch:     {}", status.epoch),
        format!(
            "capacity:  {} free of {}, with three copies",
            format_bytes(capacity.available_bytes),
            format_bytes(capacity.total_bytes)
        ),
        format!("coding:    {}", describe_code(&status.coding)),
        format!("coded:     {}", describe_coded_data(&status.coding)),
        format!("migration: {}", describe_migration(&status.migration)),
        format!("clients:   {}", status.client_count.map_or_else(|| "unknown".to_owned(), |count| count.to_string())),
    ];
    lines.extend(status.removal.filter(|backlog| backlog.tree_count > 0).map(format_removal));
    lines.extend(status.diagnoses.iter().map(format_diagnosis));
    let is_listed = |server: &&ServerView| {
        should_list_all || status.servers.len() <= MAX_SERVER_ROW_COUNT || describe_state(server) != "active"
    };
    let rows: Vec<_> = status.servers.iter().filter(is_listed).map(format_server).collect();
    let omitted_count = status.servers.len() - rows.len();
    if !rows.is_empty() {
        let header = ["SERVER", "STATE", "RACK", "WEIGHT", "STORED", "FRAGMENTS", "FILL", "GROUPS", "ADDRESS"];
        lines.push(format!("\n{}", format_table(header, rows)));
    }
    if omitted_count > 0 {
        lines.push(format!("\n{omitted_count} servers are active and up; --all lists them."));
    }
    lines.join("\n")
}

fn format_removal(RemovalBacklog { tree_count, waiting_bytes, is_counting }: RemovalBacklog) -> String {
    let bound = if is_counting { "at least " } else { "" };
    format!("removal:   {bound}{} left in {tree_count} removed trees", format_bytes(waiting_bytes))
}

fn describe_health(status: &StatusView) -> String {
    let groups = status.groups;
    match status.health {
        Health::Ok => "ok (all data survives the loss of two more servers)".to_owned(),
        Health::Degraded if status.diagnoses.iter().any(|diagnosis| diagnosis.kind == DiagnosisKind::PoolFull) => {
            "degraded (the pool is full, and writes fail)".to_owned()
        }
        Health::Degraded if groups.degraded == 0 && status.coding.degraded_bytes > 0 => format!(
            "degraded (reads and writes work; {} of coded data has an unusable or unconfirmed fragment)",
            format_bytes(status.coding.degraded_bytes)
        ),
        Health::Degraded if groups.degraded == 0 => "degraded (something below needs attention)".to_owned(),
        Health::Degraded => format!(
            "degraded (reads and writes work; {} of {} groups have data with fewer than three copies)",
            groups.degraded, groups.total
        ),
        Health::Unavailable if groups.unwritable + groups.unreadable == 0 => "unavailable".to_owned(),
        Health::Unavailable => format!(
            "unavailable (of {} groups, {} accept no writes and {} have unreadable data)",
            groups.total, groups.unwritable, groups.unreadable
        ),
    }
}

pub fn describe_migration(migration: &MigrationView) -> String {
    if migration.is_complete {
        return if migration.is_paused { "none (paused)" } else { "none" }.to_owned();
    }
    let pace = match migration.eta_seconds {
        _ if migration.is_paused => "paused".to_owned(),
        Some(seconds) => format!("{}/s, ETA {}", format_bytes(migration.bytes_per_second), format_seconds(seconds)),
        None => "ETA unknown".to_owned(),
    };
    format!("{} left, {pace}", format_bytes(migration.remaining_bytes))
}

fn describe_state(server: &ServerView) -> String {
    let state = match server.drain_percent {
        Some(percent @ ..100) => format!("{} {percent}%", server.state),
        _ => server.state.to_owned(),
    };
    match (server.down_seconds, &server.exclusion_reason) {
        (Some(seconds), _) => format!("{state}, down {}", format_seconds(seconds)),
        (None, Some(_)) => format!("{state}, excluded"),
        (None, None) => state,
    }
}

fn format_server(server: &ServerView) -> [String; 9] {
    let ServerStatistics { stored_bytes, coding, .. } = server.statistics;
    let groups = match (server.member_group_count, server.target_group_count) {
        (current, target) if current == target => current.to_string(),
        (current, target) => format!("{current} -> {target}"),
    };
    [
        server.name.clone(),
        describe_state(server),
        server.failure_domain.clone(),
        server.weight.to_string(),
        format_bytes(stored_bytes),
        format_bytes(coding.fragment_bytes),
        format_percent(stored_bytes + coding.fragment_bytes, server.capacity_bytes),
        groups,
        server.address.clone(),
    ]
}
