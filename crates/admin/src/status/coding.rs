//! The JSON form of the state of coded writes.

use epochfs_map::WidthLimit;
use epochfs_protocol::coding::CodingStatus;
use epochfs_types::{MAX_WIDTH, MIN_WIDTH, PARITY_COUNT};
use serde::Serialize;

/// The output of `epochfs coding show --json`. See [`CodingStatus`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct CodingView {
    pub is_enabled: bool,
    pub replicate_after_seconds: u64,
    pub width: Option<usize>,
    /// The numbers of data and parity fragments, such as `8+2`.
    pub code: Option<String>,
    /// Why the width is reduced, or why new writes are replicated.
    pub width_limit: Option<String>,
    pub fragment_bytes: u64,
    pub coded_bytes: u64,
    /// The part of `coded_bytes` whose policy keeps it coded.
    pub permanent_bytes: u64,
    pub due_bytes: u64,
    pub degraded_bytes: u64,
    pub damaged_file_count: u64,
    pub unreported_group_count: u32,
    pub is_conversion_complete: bool,
    pub repair_reserve_bytes: u64,
    pub lacks_conversion_room: bool,
    pub full_holder_count: u32,
}

impl From<&CodingStatus> for CodingView {
    fn from(status: &CodingStatus) -> Self {
        Self {
            is_enabled: status.settings.is_enabled,
            replicate_after_seconds: status.settings.replicate_after.as_secs(),
            width: status.width,
            code: status.width.map(format_code),
            width_limit: status.width_limit.as_ref().map(|limit| describe_width_limit(limit, status.width)),
            fragment_bytes: status.fragment_bytes,
            coded_bytes: status.coded_bytes,
            permanent_bytes: status.permanent_bytes,
            due_bytes: status.due_bytes,
            degraded_bytes: status.degraded_bytes,
            damaged_file_count: status.damaged_file_count,
            unreported_group_count: status.unreported_group_count,
            is_conversion_complete: status.is_conversion_complete,
            repair_reserve_bytes: status.repair_reserve_bytes,
            lacks_conversion_room: status.lacks_conversion_room,
            full_holder_count: status.full_holder_count,
        }
    }
}

fn format_code(width: usize) -> String {
    format!("{}+{PARITY_COUNT}", width.saturating_sub(PARITY_COUNT))
}

fn describe_width_limit(limit: &WidthLimit, width: Option<usize>) -> String {
    let (goal, goal_width) =
        if width.is_some() { (format_code(MAX_WIDTH), MAX_WIDTH) } else { ("coding".to_owned(), MIN_WIDTH) };
    match limit {
        WidthLimit::UpgradeUnfinished | WidthLimit::Disabled => "`epochfs coding on` enables it".to_owned(),
        WidthLimit::DomainCount(count) => {
            format!("{count} failure domains have an active, healthy server, and {goal} needs {goal_width}")
        }
        WidthLimit::HeavyDomain { failure_domain, weight, total_weight } => format!(
            "failure domain {failure_domain} has weight {weight} of {total_weight}, and {goal} allows at most 1/{goal_width}"
        ),
    }
}
