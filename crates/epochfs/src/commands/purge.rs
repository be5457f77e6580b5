//! `epochfs purge`, and the purge settings of `epochfs policy`.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use epochfs_client::metadata::{
    InodeId, MAX_OWNER_RULE_COUNT, MIN_PURGE_PERIOD, PurgeLogPage, PurgePolicy, PurgeRecord, Timestamp, UnusedFile,
    UnusedPage,
};
use epochfs_fuse::commands::{Command, CommandError, Query, send_command, send_query};
use serde::Serialize;

use crate::arguments::{GlobalArguments, parse_duration};
use crate::output::{escape_text, format_bytes, format_error, format_path, print_line, print_message};

const SECONDS_PER_DAY: f64 = 86_400.0;

/// The argument of `--purge-unused-after`. `None` is `off`.
#[derive(Clone, Copy)]
pub struct PurgePeriod(Option<Duration>);

pub fn parse_purge_period(text: &str) -> Result<PurgePeriod> {
    let period =
        (text != "off").then(|| parse_duration(text).context("expected a period such as 30d, or `off`")).transpose()?;
    ensure!(
        period.is_none_or(|period| period >= MIN_PURGE_PERIOD),
        "expected at least 2d, so that no file in daily use is removed"
    );
    Ok(PurgePeriod(period))
}

pub fn set_purge_period(directory: &Path, PurgePeriod(period): PurgePeriod) -> Result<()> {
    match send_command(directory, &Command::SetPurgeRule(period)) {
        Err(CommandError::Failed(error)) if error.kind() == ErrorKind::PermissionDenied => {
            bail!("only root and the owner of the directory may set its purge policy")
        }
        Err(CommandError::Failed(error)) if error.kind() == ErrorKind::StorageFull => {
            bail!(
                "a user can set a purge period on at most {MAX_OWNER_RULE_COUNT} directories; set one on their parent"
            )
        }
        result => Ok(result?),
    }
}

/// The purge policy in the output of `epochfs policy`.
#[derive(Serialize)]
pub struct PurgeView {
    /// The shortest period that applies to the files of the path's owner.
    purge_unused_after_seconds: Option<u64>,
    /// Whether that is the rule of a directory's owner, which leaves other users' files.
    is_purge_set_by_owner: bool,
}

impl PurgeView {
    pub fn query(path: &Path) -> Result<Self> {
        let path = path.canonicalize()?;
        let (metadata, parent) = (path.metadata()?, path.parent().unwrap_or(&path));
        let policy: PurgePolicy = send_query(if metadata.is_dir() { &path } else { parent }, Query::GetPurgePolicy)?;
        let owner_rule =
            policy.owner_rule.filter(|(user_id, _)| *user_id == metadata.uid()).map(|(_, rule)| (rule, true));
        let rules = policy.rule.map(|rule| (rule, false)).into_iter().chain(owner_rule);
        let shortest = rules.filter_map(|(rule, is_owners)| Some((rule.period?, is_owners))).min();
        Ok(Self {
            purge_unused_after_seconds: shortest.map(|(period, _)| period.as_secs()),
            is_purge_set_by_owner: shortest.is_some_and(|(_, is_owners)| is_owners),
        })
    }

    pub fn format_line(&self) -> String {
        let scope = if self.is_purge_set_by_owner { "the owner's files" } else { "files" };
        match self.purge_unused_after_seconds {
            Some(seconds) => format!("purge: {scope} that are unused for {} days", seconds as f64 / SECONDS_PER_DAY),
            None => "purge: off".to_owned(),
        }
    }
}

#[derive(clap::Args)]
pub struct PurgeArguments {
    /// A directory in a mount. Only the files that you may remove are removed
    directory: PathBuf,
    /// List the files, and remove none
    #[arg(long)]
    dry_run: bool,
    /// List the files that earlier purges have removed, and remove none. Below the directory itself, a user sees only own files
    #[arg(long, conflicts_with = "dry_run")]
    log: bool,
}

#[derive(Serialize)]
struct ListedFile {
    path: String,
    size: u64,
    user_id: u32,
    last_used: String,
    /// `None` in a dry run.
    removed: Option<String>,
}

/// Prints each file at once, or collects them for JSON.
#[derive(Serialize)]
struct Listing {
    files: Vec<ListedFile>,
    file_count: u64,
    bytes: u64,
    /// Number of directories that could not be examined.
    skipped_directory_count: u64,
    #[serde(skip)]
    is_json: bool,
    #[serde(skip)]
    shows_times: bool,
}

fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(SystemTime::from(time).max(SystemTime::UNIX_EPOCH)).to_string()
}

impl Listing {
    fn add_files(&mut self, directory: &Path, files: Vec<UnusedFile>, removal_time: Option<Timestamp>) -> Result<()> {
        for UnusedFile { name, user_id, size, last_use_time, .. } in files {
            (self.file_count, self.bytes) = (self.file_count + 1, self.bytes.saturating_add(size));
            let path = directory.join(OsStr::from_bytes(&name)).to_string_lossy().into_owned();
            let file = ListedFile {
                path,
                size,
                user_id,
                last_used: format_time(last_use_time),
                removed: removal_time.map(format_time),
            };
            match &file.removed {
                _ if self.is_json => self.files.push(file),
                Some(time) if self.shows_times => print_line(format_args!("{time} {}", escape_text(&file.path)))?,
                _ => print_line(escape_text(&file.path))?,
            }
        }
        Ok(())
    }

    /// Adds the records about `directory` from `position` on that `is_selected` accepts. `path` is its name in the output.
    fn add_records(
        &mut self,
        (directory, path): (&Path, &Path),
        position: u64,
        is_selected: impl Fn(&PurgeRecord) -> bool,
    ) -> Result<()> {
        let mut next_position = Some(position);
        while let Some(position) = next_position {
            let page: PurgeLogPage = send_query(directory, Query::ReadPurgeLog(position))?;
            if let Some(record) = page.record.filter(&is_selected) {
                self.add_files(&path.join(OsStr::from_bytes(&record.directory_path)), record.files, Some(record.time))?;
            }
            next_position = page.next_position;
        }
        Ok(())
    }
}

impl PurgeArguments {
    pub fn run(self, global: &GlobalArguments) -> Result<()> {
        let mut listing = Listing {
            files: Vec::new(),
            file_count: 0,
            bytes: 0,
            skipped_directory_count: 0,
            is_json: global.json,
            shows_times: self.log,
        };
        self.list_files(&mut listing).with_context(|| format!("cannot purge {}", format_path(&self.directory)))?;
        let action = if self.dry_run { "Would remove" } else { "Removed" };
        print_message(format_args!("{action} {} files with {}", listing.file_count, format_bytes(listing.bytes)));
        global.print_result(&listing, |_| String::new())?;
        ensure!(listing.skipped_directory_count == 0, "{} directories were skipped", listing.skipped_directory_count);
        Ok(())
    }

    fn list_files(&self, listing: &mut Listing) -> Result<()> {
        let root = self.directory.canonicalize()?;
        let metadata = root.metadata()?;
        ensure!(metadata.is_dir(), "it is not a directory");
        let policy: PurgePolicy = send_query(&root, Query::GetPurgePolicy)?;
        if self.log {
            return listing.add_records((&root, &self.directory), 0, |_| true);
        }
        let mut rules = policy.rule.into_iter().chain(policy.owner_rule.map(|(_, rule)| rule));
        ensure!(
            rules.any(|rule| rule.period.is_some()),
            "it has no purge policy; see `epochfs policy set --purge-unused-after`"
        );
        send_query::<()>(&root, Query::CollectAccesses)?;
        let mut subdirectories = self.purge_directory((&root, &self.directory), listing)?;
        while let Some((directory, path, inode_id)) = subdirectories.pop() {
            // It has been removed or replaced, or another file system is mounted on it.
            match directory.symlink_metadata() {
                Ok(found) if (found.dev(), found.ino()) != (metadata.dev(), inode_id.0) => continue,
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                _ => {}
            }
            match self.purge_directory((&directory, &path), listing) {
                Ok(found) => subdirectories.extend(found),
                Err(error) => {
                    print_message(format_args!("Skipping {}: {}", format_path(&path), format_error(&error)));
                    listing.skipped_directory_count += 1;
                }
            }
        }
        Ok(())
    }

    /// Purges the files of one directory, and returns its subdirectories. `path` is its name in the output.
    fn purge_directory(
        &self,
        (directory, path): (&Path, &Path),
        listing: &mut Listing,
    ) -> Result<Vec<(PathBuf, PathBuf, InodeId)>> {
        let (mut subdirectories, mut next_cookie) = (Vec::new(), Some(0));
        while let Some(cookie) = next_cookie {
            let page: UnusedPage = send_query(directory, Query::ListUnusedFiles(cookie))?;
            if self.dry_run {
                listing.add_files(path, page.files, None)?;
            } else if !page.files.is_empty() {
                send_command(directory, &Command::PurgeFiles(page.files.into_iter().map(|file| file.name).collect()))?;
                listing.add_records((directory, path), page.log_position, |record| record.directory_path.is_empty())?;
            }
            let names = page.subdirectories.iter().map(|(name, inode_id)| (OsStr::from_bytes(name), *inode_id));
            subdirectories.extend(names.map(|(name, inode_id)| (directory.join(name), path.join(name), inode_id)));
            next_cookie = page.next_cookie;
        }
        Ok(subdirectories)
    }
}
