//! `epochfs coding`.

use std::time::Duration;

use anyhow::Result;
use epochfs_admin::{CodingView, Service};
use epochfs_protocol::admin::Status;
use epochfs_protocol::coding::SetCoding;

use super::migration::{WaitArguments, wait_for_status};
use crate::arguments::{GlobalArguments, parse_duration};
use crate::output::{escape_text, format_bytes, format_seconds};

#[derive(clap::Subcommand)]
pub enum CodingCommand {
    /// Show the settings, the code, and how much data is coded
    Show,
    /// Save large writes as data fragments and two parity fragments
    On,
    /// Save new writes as three copies. Coded data stays so until its age or `convert`
    Off,
    /// Change the age at which coded data gets three copies
    Set {
        /// Such as 2h. Choose more than the lifetime of a checkpoint
        #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
        replicate_after: Duration,
    },
    /// Make three copies of all data that is coded now
    Convert {
        /// Return when that data has three copies
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        limit: WaitArguments,
    },
}

impl CodingCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let unchanged = SetCoding::default();
        let request = match self {
            Self::Show => unchanged,
            Self::On => SetCoding { is_enabled: Some(true), ..unchanged },
            Self::Off => SetCoding { is_enabled: Some(false), ..unchanged },
            Self::Set { replicate_after } => SetCoding { replicate_after: Some(replicate_after), ..unchanged },
            Self::Convert { .. } => SetCoding { should_convert: true, ..unchanged },
        };
        let admin = global.create_admin_client()?;
        if request != unchanged {
            admin.call_service(Service::Map, &request).await??;
        }
        let status = match self {
            Self::Convert { wait: true, limit } => {
                let is_done = |status: &Status| Ok(status.coding.is_conversion_complete);
                wait_for_status(global, &limit, "converting", describe_conversion, is_done).await?
            }
            _ => admin.get_status().await?,
        };
        global.print_advice(&CodingView::from(&status.coding), format_settings)
    }
}

fn format_settings(coding: &CodingView) -> String {
    format!(
        "coding:          {}\nreplicate after: {}\ncoded:           {}",
        describe_code(coding),
        format_seconds(coding.replicate_after_seconds),
        describe_coded_data(coding)
    )
}

fn describe_conversion(status: &Status) -> (u64, String) {
    let remedy = if status.migration.settings.is_paused { "; paused until `epochfs migration resume`" } else { "" };
    (status.coding.requested_bytes, format!("{} left{remedy}", format_bytes(status.coding.requested_bytes)))
}

pub fn describe_coded_data(coding: &CodingView) -> String {
    let [coded, fragments, due] = [coding.coded_bytes, coding.fragment_bytes, coding.due_bytes].map(format_bytes);
    let mut text = match (coding.coded_bytes, coding.fragment_bytes) {
        (0, 0) => "nothing".to_owned(),
        (0, _) => format!("nothing reported; {fragments} of fragments await a commit or their release"),
        _ => format!("{coded} in {fragments} of fragments"),
    };
    if coding.permanent_bytes > 0 {
        text += &format!("; {} stays coded by policy", format_bytes(coding.permanent_bytes));
    }
    if coding.due_bytes > 0 {
        text += &format!("; {due} is due for three copies or other holders");
    }
    if coding.lacks_conversion_room && coding.coded_bytes > 0 {
        text += "; it stays coded until a quarter of the pool is free";
    }
    if coding.repair_reserve_bytes > 0 {
        text += &format!("; the servers keep {} free for repairs", format_bytes(coding.repair_reserve_bytes));
    }
    if coding.unreported_group_count > 0 {
        text += &format!("; {} groups have no current report", coding.unreported_group_count);
    }
    text
}

/// Says how new writes are saved, and why.
pub fn describe_code(coding: &CodingView) -> String {
    let state = match &coding.code {
        Some(code) if coding.full_holder_count > 1 => format!(
            "on, {code}, but {} servers have no space for fragments, so writes can get three copies",
            coding.full_holder_count
        ),
        Some(code) => format!("on, {code}"),
        None if coding.is_enabled => "on, but new writes get three copies".to_owned(),
        None => "off".to_owned(),
    };
    coding.width_limit.as_ref().map_or(state.clone(), |limit| format!("{state} ({})", escape_text(limit)))
}
