//! `epochfs verify`.

use anyhow::{Result, ensure};
use epochfs_admin::VerifyReport;

use crate::arguments::GlobalArguments;
use crate::output::{escape_text, format_bytes};
use crate::progress::Progress;

const MAX_LISTED_PROBLEM_COUNT: usize = 20;

pub async fn verify_copies(global: &GlobalArguments) -> Result<()> {
    let report = {
        let progress = Progress::new("verifying");
        let show_progress = |count: usize, total: usize| {
            progress.update(count as u64, total as u64, format!("{count} of {total} groups"))
        };
        global.create_admin_client()?.verify_copies(show_progress).await?
    };
    global.print_result(&report, format_report)?;
    let (problem_count, group_count) = (report.problems.len(), report.group_count);
    ensure!(
        problem_count == 0,
        "{problem_count} of {group_count} groups do not have three equal, valid copies or all fragments; see `epochfs status`"
    );
    Ok(())
}

fn format_report(report: &VerifyReport) -> String {
    let listed_problems = report.problems.iter().take(MAX_LISTED_PROBLEM_COUNT);
    let mut lines: Vec<_> =
        listed_problems.map(|problem| escape_text(&format!("group {}: {}", problem.group, problem.message))).collect();
    if report.problems.len() > lines.len() {
        lines.push(format!("{} more; --json lists all", report.problems.len() - lines.len()));
    }
    if report.coded_bytes > 0 {
        lines.push(format!(
            "{} is coded, and has all its fragments, with valid parity.",
            format_bytes(report.coded_bytes)
        ));
    }
    lines.push(format!(
        "{} in {} groups has three equal, valid copies. Extents repaired: {}.",
        format_bytes(report.verified_bytes - report.coded_bytes),
        report.group_count - report.problems.len(),
        report.repaired_extent_count
    ));
    lines.join("\n")
}
