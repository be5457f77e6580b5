//! `epochfs remove-tree`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use epochfs_client::metadata::ProtectedEntry;
use epochfs_fuse::commands::{Command, Query, RemovalCheck, send_command, send_query};

use crate::arguments::GlobalArguments;
use crate::output::format_path;

#[derive(clap::Args)]
pub struct RemoveTreeArguments {
    /// A directory in a mount
    path: PathBuf,
}

pub fn remove_tree(global: &GlobalArguments, RemoveTreeArguments { path }: RemoveTreeArguments) -> Result<()> {
    detach_tree(&path).with_context(|| format!("cannot remove {}", format_path(&path)))?;
    global.print_result(&serde_json::json!({ "path": path.to_string_lossy() }), |_| String::new())
}

fn detach_tree(path: &Path) -> Result<()> {
    // `Path::file_name` skips a final `.`, which `rm -r` refuses too.
    let last_name = path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/').find(|name| !name.is_empty());
    let name = path.file_name().filter(|name| Some(name.as_bytes()) == last_name);
    let name = name.context("the path must end with the name of a directory, and not with `.` or `..`")?;
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    // A final slash would follow a symbolic link.
    let path = path.with_file_name(name);
    ensure!(path.symlink_metadata()?.is_dir(), "it is not a directory; use `rm`");
    let canonical_path = path.canonicalize()?;
    let is_mount_point =
        epochfs_local::find_mount(&canonical_path)?.is_some_and(|mount| mount.mount_point == canonical_path);
    ensure!(!is_mount_point, "it is a mount point; remove its entries instead");
    let RemovalCheck { directory_id, protected_entry } = send_query(&path, Query::CheckTreeRemoval)?;
    if let Some(ProtectedEntry { path: entry_path, protection }) = protected_entry {
        let entry_path = if entry_path.is_empty() { path } else { path.join(OsStr::from_bytes(&entry_path)) };
        bail!("permission denied for {}: {protection}. Nothing was removed", format_path(&entry_path));
    }
    Ok(send_command(parent, &Command::RemoveTree { name: name.as_bytes().to_vec(), directory_id })?)
}
