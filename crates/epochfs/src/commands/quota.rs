//! `epochfs quota`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use epochfs_client::metadata::{QuotaChanges, QuotaLimit, QuotaReport, QuotaUsage};
use epochfs_fuse::commands::{Command, CommandError, Query, send_command, send_query};
use nix::unistd::{Uid, User};
use serde::Serialize;

use crate::arguments::GlobalArguments;
use crate::output::{escape_text, format_bytes, format_path, format_table, print_message};

const UNLIMITED: &str = "unlimited";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A mount that has failed keeps its credit until its eviction, for which `quota set` does not wait.
const RECALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// Limit a tree or a user in it, or reserve space for it. Other settings stay. Only root may
    #[command(group = clap::ArgGroup::new("settings").required(true).multiple(true))]
    Set {
        /// A directory in a mount
        directory: PathBuf,
        /// The limit of the bytes that `du` counts, or `unlimited`
        #[arg(long, value_name = "SIZE", value_parser = parse_byte_limit, group = "settings")]
        bytes: Option<QuotaLimit>,
        /// The limit of the files, directories and links, or `unlimited`
        #[arg(long, value_name = "COUNT", value_parser = parse_file_limit, group = "settings")]
        files: Option<QuotaLimit>,
        /// Limit what this user owns in the tree, instead of the whole tree
        #[arg(long, value_name = "NAME", value_parser = parse_user)]
        user: Option<u32>,
        /// Let the tree grow to this size even if others fill the pool. 0 ends the reservation
        #[arg(long, value_name = "SIZE", group = "settings", conflicts_with = "user")]
        reserve: Option<ByteSize>,
    },
    /// Show the usage and the limits of the innermost quota of a path
    Show {
        /// A path in a mount
        path: PathBuf,
        /// Show what this user owns in the tree. Only root may name another user
        #[arg(long, value_name = "NAME", value_parser = parse_user)]
        user: Option<u32>,
    },
}

fn parse_byte_limit(text: &str) -> Result<QuotaLimit> {
    let parse_size =
        || text.parse::<ByteSize>().map_err(|_| anyhow!("expected a size such as 10TiB, or `{UNLIMITED}`"));
    Ok(if text == UNLIMITED { QuotaLimit::Unlimited } else { QuotaLimit::AtMost(parse_size()?.0) })
}

fn parse_file_limit(text: &str) -> Result<QuotaLimit> {
    let parse_count = || text.parse().map_err(|_| anyhow!("expected a whole number, or `{UNLIMITED}`"));
    Ok(if text == UNLIMITED { QuotaLimit::Unlimited } else { QuotaLimit::AtMost(parse_count()?) })
}

fn parse_user(text: &str) -> Result<u32> {
    let user_id = User::from_name(text)?.map(|user| user.uid.as_raw()).or(text.parse().ok());
    user_id.context("no such user; expected a name or a numeric ID")
}

/// The output of both commands. Its first fields are those of the tree, or with `--user` of that user.
#[derive(Serialize)]
struct QuotaView {
    #[serde(flatten)]
    usage: QuotaUsage,
    /// The quota's path from the root of the file system.
    directory: String,
    reserved_bytes: u64,
    is_counting: bool,
    tree: QuotaUsage,
    user_id: u32,
    user: QuotaUsage,
    /// Of this quota and the enclosing ones, the limits that the user reaches first.
    tightest: QuotaUsage,
}

impl QuotaCommand {
    pub fn run(self, global: &GlobalArguments) -> Result<()> {
        let (Self::Set { directory: path, user, .. } | Self::Show { path, user }) = &self;
        let describe_error = |verb| format!("cannot {verb} the quota of {}", format_path(path));
        let user_id = user.unwrap_or(Uid::effective().as_raw());
        if let Self::Set { bytes, files, reserve, .. } = self {
            let changes = QuotaChanges { user_id: *user, bytes, files, reserved_bytes: reserve.map(|size| size.0) };
            set_quota(path, changes).with_context(|| describe_error("set"))?;
        }
        let report = get_quota(path, user_id).with_context(|| describe_error("show"))?;
        let view = QuotaView {
            usage: if user.is_some() { report.user } else { report.tree },
            directory: String::from_utf8_lossy(&report.path).into_owned(),
            reserved_bytes: report.reserved_bytes,
            is_counting: report.is_counting,
            tree: report.tree,
            user_id,
            user: report.user,
            tightest: report.tightest,
        };
        global.print_result(&view, format_quota)
    }
}

fn find_quota(path: &Path, user_id: u32) -> Result<Option<QuotaReport>> {
    Ok(send_query(&path.canonicalize()?, Query::GetQuota { user_id })?)
}

fn get_quota(path: &Path, user_id: u32) -> Result<QuotaReport> {
    find_quota(path, user_id)?
        .context("no directory above it has a quota, so its usage is not counted; see `epochfs quota set`")
}

fn set_quota(path: &Path, changes: QuotaChanges) -> Result<()> {
    let user_id = Uid::effective().as_raw();
    find_quota(path, user_id)?;
    ensure!(path.is_dir(), "it is not a directory");
    match send_command(path, &Command::SetQuota(changes)) {
        Err(CommandError::Failed(error)) if error.kind() == ErrorKind::PermissionDenied => {
            bail!("only root may set a quota")
        }
        Err(CommandError::Failed(error)) if error.kind() == ErrorKind::StorageFull => bail!(
            "the pool has too little free space to reserve {} and an eighth more; lower --reserve, or add servers. \
             The tree's existing data counts toward it only once the tree has a quota",
            format_bytes(changes.reserved_bytes.unwrap_or(0))
        ),
        Err(CommandError::Failed(error)) if error.kind() == ErrorKind::InvalidInput => {
            bail!("at most 100,000 directories can have a quota, each with the limits of 4,096 users")
        }
        result => result?,
    }
    let (recall_deadline, mut has_announced_count) = (Instant::now() + RECALL_TIMEOUT, false);
    while let report = get_quota(path, user_id)?
        && (report.is_counting || (report.has_recalled_credits && Instant::now() < recall_deadline))
    {
        if report.is_counting && !std::mem::replace(&mut has_announced_count, true) {
            print_message("Counting the tree. The service continues if you interrupt this command");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn format_quota(view: &QuotaView) -> String {
    let format_row = |name: String, usage: QuotaUsage| {
        let limits = [usage.limit_bytes.map(format_bytes), usage.limit_files.map(|count| count.to_string())];
        let [limit_bytes, limit_files] = limits.map(|limit| limit.unwrap_or_else(|| UNLIMITED.to_owned()));
        [name, format_bytes(usage.used_bytes), limit_bytes, usage.used_files.to_string(), limit_files]
    };
    let user_name =
        User::from_uid(view.user_id.into()).ok().flatten().map_or_else(|| view.user_id.to_string(), |user| user.name);
    let mut rows =
        vec![format_row("whole tree".to_owned(), view.tree), format_row(format!("user {user_name}"), view.user)];
    let is_own_limit = |select_limit: fn(&QuotaUsage) -> Option<u64>| {
        [view.tree, view.user].iter().any(|usage| select_limit(usage) == select_limit(&view.tightest))
    };
    if !is_own_limit(|usage| usage.limit_bytes) || !is_own_limit(|usage| usage.limit_files) {
        rows.push(format_row("with enclosing quotas".to_owned(), view.tightest));
    }
    let mut lines = vec![
        format!("Quota of {}", escape_text(&view.directory)),
        format_table(["SCOPE", "BYTES", "LIMIT", "FILES", "LIMIT"], rows),
    ];
    lines.extend((view.reserved_bytes > 0).then(|| format!("Reserved: {}", format_bytes(view.reserved_bytes))));
    lines.extend(view.is_counting.then(|| "A tree is still being counted, so the usage can be incomplete".to_owned()));
    lines.join("\n")
}
