//! Formatting for people. Results go to standard output, and everything else to standard error.

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{Table, presets};

/// The status with which a shell reports a process that SIGPIPE ended.
const BROKEN_PIPE_EXIT_STATUS: i32 = 141;

/// Prints a result. If the reader of the pipe has exited, the process ends without a message.
pub fn print_line(line: impl Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => std::process::exit(BROKEN_PIPE_EXIT_STATUS),
        result => Ok(result?),
    }
}

/// Prints progress or a warning.
pub fn print_message(message: impl Display) {
    // There is nowhere to report a failure of standard error.
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// Joins the messages of `error` and its causes, except those that an outer message already includes.
pub fn format_error(error: &anyhow::Error) -> String {
    let messages = error.chain().map(|cause| cause.to_string());
    messages
        .reduce(|text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
        .unwrap_or_default()
}

pub fn format_bytes(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn format_seconds(seconds: u64) -> String {
    humantime::format_duration(Duration::from_secs(seconds)).to_string()
}

pub fn format_percent(part: u64, total: u64) -> String {
    format!("{:.1}%", 100.0 * part as f64 / total.max(1) as f64)
}

/// Escapes control characters, so that a name which a user chose cannot command the terminal or forge a line.
pub fn escape_text(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.to_string() }).collect()
}

pub fn format_path(path: &Path) -> String {
    escape_text(&path.to_string_lossy())
}

pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| escape_text(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}
