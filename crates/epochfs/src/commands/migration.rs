//! `epochfs migration`, and the progress display of every command that waits for one.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use epochfs_admin::{MigrationView, Service, StatusView};
use epochfs_protocol::admin::{DiagnosisKind, SetMigration, Status};

use super::status::describe_migration;
use crate::arguments::{GlobalArguments, parse_duration};
use crate::output::{escape_text, format_bytes, format_seconds};
use crate::progress::Progress;

#[derive(clap::Subcommand)]
pub enum MigrationCommand {
    /// Return when every group has three complete members and no former member, and no coded data awaits a repair or a drain
    Wait(WaitArguments),
    /// Stop moving data for drains and rebalancing. Repair after a failure continues
    Pause,
    /// Continue after `pause`
    Resume,
    /// Change the pace of migration. Without options, show it
    Set {
        /// Time within which a migration finishes, even if it must take bandwidth from clients, such as 4h
        #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
        deadline: Option<Duration>,
        /// Limit on the bytes per second that each server receives, such as 500MiB, or `none`
        #[arg(long, value_parser = parse_rate, value_name = "RATE")]
        max_rate: Option<RateLimit>,
        /// Time for which a failed server may return before its data is copied elsewhere
        #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
        repair_delay: Option<Duration>,
        /// With `true`, migration competes with clients on equal terms instead of yielding to them
        #[arg(long, value_parser = clap::builder::BoolishValueParser::new(), value_name = "BOOLEAN")]
        ignore_clients: Option<bool>,
    },
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// Fail if the wait takes longer than this. The migration continues [default: no limit]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    timeout: Option<Duration>,
}

/// Bytes per second. `None` is unlimited.
#[derive(Clone, Copy)]
pub struct RateLimit(Option<u64>);

fn parse_rate(text: &str) -> Result<RateLimit, String> {
    match text.trim().to_lowercase().trim_end_matches("/s") {
        "none" | "unlimited" => Ok(RateLimit(None)),
        size => Ok(RateLimit(Some(size.parse::<ByteSize>()?.0))),
    }
}

impl MigrationCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let request = match self {
            Self::Wait(limit) => {
                let status =
                    wait_with_progress(global, &limit, "migrating", |status| Ok(status.migration.is_complete)).await?;
                let format_text = |status: &StatusView| format!("The migration is complete at epoch {}.", status.epoch);
                return global.print_result(&StatusView::from(&status), format_text);
            }
            Self::Pause => SetMigration { is_paused: Some(true), ..Default::default() },
            Self::Resume => SetMigration { is_paused: Some(false), ..Default::default() },
            Self::Set { deadline, max_rate, repair_delay, ignore_clients } => SetMigration {
                is_paused: None,
                deadline,
                max_bytes_per_second: max_rate.map(|rate| rate.0),
                repair_delay,
                ignores_clients: ignore_clients,
            },
        };
        let admin = global.create_admin_client()?;
        admin.call_service(Service::Map, &request).await??;
        global.print_result(&MigrationView::from(&admin.get_status().await?.migration), format_settings)
    }
}

fn format_settings(migration: &MigrationView) -> String {
    let max_rate = migration.max_bytes_per_second.map(|rate| format!("{}/s per server", format_bytes(rate)));
    format!(
        "migration:    {}\ndeadline:     {}\nmax rate:     {}\nrepair delay: {}",
        describe_migration(migration),
        format_seconds(migration.deadline_seconds),
        max_rate.as_deref().unwrap_or("none"),
        format_seconds(migration.repair_delay_seconds)
    )
}

/// Shows the migration's progress, and whatever holds it up, until `is_done` returns `true`.
pub async fn wait_with_progress(
    global: &GlobalArguments,
    limit: &WaitArguments,
    label: &str,
    is_done: impl Fn(&Status) -> Result<bool>,
) -> Result<Status> {
    let describe_remainder = |status: &Status| {
        let migration = MigrationView::from(&status.migration);
        let groups_left = status.groups.total - status.groups.clean;
        (migration.remaining_bytes, format!("{}, {groups_left} groups", describe_migration(&migration)))
    };
    wait_for_status(global, limit, label, describe_remainder, is_done).await
}

/// Shows the diagnoses, and the bytes and the text that `describe_remainder` returns, until `is_done` returns `true`.
pub async fn wait_for_status(
    global: &GlobalArguments,
    limit: &WaitArguments,
    label: &str,
    describe_remainder: impl Fn(&Status) -> (u64, String),
    is_done: impl Fn(&Status) -> Result<bool>,
) -> Result<Status> {
    let admin = global.create_admin_client()?;
    let progress = Progress::new(label);
    let (mut total_bytes, mut shown_diagnoses) = (0, BTreeSet::new());
    let wait = admin.wait_for_status(|status| {
        let (remaining_bytes, message) = describe_remainder(status);
        total_bytes = remaining_bytes.max(total_bytes);
        progress.update(total_bytes - remaining_bytes, total_bytes, message);
        for diagnosis in status.diagnoses.iter().filter(|diagnosis| diagnosis.kind != DiagnosisKind::ServerStandby) {
            if shown_diagnoses.insert((diagnosis.kind, diagnosis.server_names.clone())) {
                let remedy = global.get_config_option().complete_commands(&diagnosis.remedy);
                progress.print_message(&escape_text(&format!("! {} {remedy}", diagnosis.message)));
            }
        }
        is_done(status)
    });
    let Some(timeout) = limit.timeout else { return wait.await };
    let result = tokio::time::timeout(timeout, wait).await;
    result.map_err(|_| {
        anyhow!("still {label} after --timeout {timeout:?}; it continues, and this command can be run again")
    })?
}
