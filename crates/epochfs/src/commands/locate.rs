//! `epochfs locate` and `epochfs discard-lost-data`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use epochfs_admin::{AdminClient, DamagedFile, FileLocation};
use epochfs_config::Config;
use epochfs_fuse::commands::{CommandError, Locator, Query, StripeRange, send_query};

use crate::arguments::GlobalArguments;
use crate::output::{escape_text, format_bytes, format_error, format_table};

/// About this many stripes without fragments fit into one reply of a mount.
const MAX_REPLY_STRIPE_COUNT: u16 = 256;

#[derive(clap::Args)]
pub struct LocateArguments {
    /// A file in a mount, or its path from the file system's root
    #[arg(required_unless_present = "damaged")]
    path: Option<PathBuf>,
    /// Start with the stripe that contains this offset
    #[arg(long, default_value = "0", value_name = "SIZE")]
    offset: ByteSize,
    /// Largest number of stripes to list
    #[arg(long, default_value_t = 16_384, value_parser = clap::value_parser!(u32).range(1..=1_000_000), value_name = "COUNT")]
    limit: u32,
    /// List the files that may have data with no copy, or too few fragments, on servers that are up
    #[arg(long, conflicts_with_all = ["path", "offset", "limit"])]
    damaged: bool,
}

pub async fn locate_files(global: &GlobalArguments, arguments: LocateArguments) -> Result<()> {
    let Some(path) = arguments.path else {
        let files = global.create_admin_client()?.list_damaged_files().await?;
        return global.print_result(&files, |files| format_damaged_files(files));
    };
    let mut global = global.clone();
    let path = match translate_mounted_path(&path)? {
        Some((root_path, config_path)) => {
            // An ordinary user can read no configuration file.
            if global.config.as_ref().is_none_or(|config_path| std::fs::File::open(config_path).is_err()) {
                match locate_through_mount(&path.canonicalize()?, arguments.offset.0, arguments.limit as usize) {
                    Err(CommandError::Unsupported) => {}
                    result => {
                        let location = result.with_context(|| format!("cannot locate {}", path.display()))?;
                        let location = FileLocation { path: root_path.display().to_string(), ..location };
                        return global.print_result(&location, format_location);
                    }
                }
            }
            // The mount names its cluster, and a client's credentials suffice.
            check_same_cluster(global.config.get_or_insert(config_path.clone()), &config_path)?;
            root_path
        }
        None => path,
    };
    let location =
        global.create_admin_client()?.locate_file(&path, arguments.offset.0, arguments.limit as usize).await?;
    global.print_result(&location, format_location)
}

/// Asks the mount of `path` for up to `limit` stripes from `offset` on, in as many replies as they need.
fn locate_through_mount(path: &Path, offset: u64, limit: usize) -> Result<FileLocation, CommandError> {
    let mut range = StripeRange { offset, max_stripe_count: MAX_REPLY_STRIPE_COUNT };
    let (mut stripes, mut data_id) = (Vec::new(), None);
    loop {
        range.max_stripe_count = (limit - stripes.len()).min(range.max_stripe_count.into()) as u16;
        let mut page: FileLocation = match send_query(path, Query::Locate(range)) {
            Err(CommandError::ReplyTooLong) if range.max_stripe_count > 1 => {
                range.max_stripe_count /= 2;
                continue;
            }
            result => result?,
        };
        if *data_id.get_or_insert(page.data_id) != page.data_id {
            return Err(CommandError::Refused("the file was replaced meanwhile; repeat the command".to_owned()));
        }
        let next_index = page.stripes.last().map_or(page.stripe_count, |stripe| stripe.index + 1);
        stripes.append(&mut page.stripes);
        if next_index >= page.stripe_count || stripes.len() >= limit {
            return Ok(FileLocation { stripes, ..page });
        }
        range.offset = next_index * u64::from(page.stripe_size_bytes);
    }
}

/// Returns the function with which a mount answers [`locate_through_mount`].
pub fn create_locator(config: &Config) -> Locator {
    // Any user can send the query, and each fetches the map, so they run one at a time.
    let config = Arc::new(tokio::sync::Mutex::new(config.clone()));
    Arc::new(move |attributes, StripeRange { offset, max_stripe_count }| {
        let config = config.clone();
        let locate = async move {
            let (config, stripe_count) = (config.lock().await, max_stripe_count.min(MAX_REPLY_STRIPE_COUNT).into());
            let location = AdminClient::new(&config)?.locate_contents(&attributes, offset, stripe_count).await?;
            anyhow::Ok(serde_json::to_value(location)?)
        };
        Box::pin(async { locate.await.map_err(|error| format_error(&error)) })
    })
}

pub async fn discard_lost_data(global: &GlobalArguments, erases_suspected_copies: bool) -> Result<()> {
    let admin = global.create_admin_client()?;
    let has_damaged_extents = admin.get_status().await?.coding.damaged_file_count > 0;
    let diverged_count = admin.get_map().await?.groups.iter().flat_map(|group| group.iter_diverged_ids()).count();
    let group_count = admin.discard_lost_data(erases_suspected_copies).await?;
    let mut text = match group_count {
        0 if has_damaged_extents => {
            "No group has lost a last copy. Coded data with too few fragments stays unreadable. \
            `epochfs locate --damaged` lists the files, and the servers whose return or missing disks may help. \
            Otherwise, delete or overwrite the files."
                .to_owned()
        }
        0 => "No group has data without any copy.".to_owned(),
        _ => format!(
            "{group_count} groups continue without their older data. Delete the files that `epochfs locate --damaged` lists."
        ),
    };
    if diverged_count > 0 {
        text += &format!(" Skipped servers erase {diverged_count} copies with saved writes that their groups lack.");
    }
    let result = serde_json::json!({ "group_count": group_count, "diverged_copy_count": diverged_count });
    global.print_advice(&result, |_| text.clone())
}

/// Fails if the mount belongs to another cluster. A user who cannot read its file needs the other configuration.
fn check_same_cluster(config_path: &Path, mount_config_path: &Path) -> Result<()> {
    let load_cluster_id = |path| anyhow::Ok(Config::load(path)?.load_credentials()?.get_cluster_id());
    let cluster_id = load_cluster_id(config_path)?;
    ensure!(
        load_cluster_id(mount_config_path).ok().is_none_or(|mount_cluster_id| mount_cluster_id == cluster_id),
        "the path is in a mount of another cluster than that of {}; pass --config {}",
        config_path.display(),
        mount_config_path.display()
    );
    Ok(())
}

/// If `path` exists in a mount, returns its path from the file system's root, and the mount's configuration file.
fn translate_mounted_path(path: &Path) -> Result<Option<(PathBuf, PathBuf)>> {
    let Ok(path) = path.canonicalize() else { return Ok(None) };
    let Some(mount) = epochfs_local::find_mount(&path)? else { return Ok(None) };
    Ok(Some((mount.root.join(path.strip_prefix(&mount.mount_point)?), mount.source)))
}

fn format_location(location: &FileLocation) -> String {
    let rows = location.stripes.iter().map(|stripe| {
        let mut servers = stripe.servers.join(" ");
        if !stripe.former_servers.is_empty() {
            servers += &format!(" (older data on {})", stripe.former_servers.join(" "));
        }
        match &stripe.coded_extents {
            None => servers += " (fragments unknown)",
            Some(extents) if extents.is_empty() => {}
            Some(extents) => {
                let names = BTreeSet::from_iter(extents.iter().flat_map(|extent| &extent.holders).map(String::as_str));
                servers += &format!(" (fragments on {})", Vec::from_iter(names).join(" "));
            }
        }
        [stripe.index.to_string(), stripe.offset.to_string(), stripe.group.to_string(), servers]
    });
    let mut text = format!(
        "{}: {} in {} stripes of {}, data_id {}, at epoch {}\n\n{}",
        escape_text(&location.path),
        format_bytes(location.size_bytes),
        location.stripe_count,
        format_bytes(location.stripe_size_bytes.into()),
        location.data_id,
        location.epoch,
        format_table(["STRIPE", "OFFSET", "GROUP", "SERVERS (PRIMARY FIRST)"], rows)
    );
    if location.stripes.last().is_some_and(|stripe| stripe.index + 1 < location.stripe_count) {
        text += "\n\nMore stripes follow; pass --offset or --limit.";
    }
    text
}

fn format_damaged_files(files: &[DamagedFile]) -> String {
    if files.is_empty() {
        return "No file has data without a copy, or enough fragments, on servers that are up.".to_owned();
    }
    let rows = files.iter().map(|file| {
        let join_names = |names: &BTreeSet<String>| Vec::from_iter(names.iter().map(String::as_str)).join(" ");
        let state = match file.down_servers.is_empty() {
            _ if file.is_lost => "lost".to_owned(),
            true if !file.diverged_servers.is_empty() => format!("newer on {}", join_names(&file.diverged_servers)),
            _ => format!("needs {}", join_names(&file.down_servers)),
        };
        [file.path.clone(), format_bytes(file.size_bytes), file.damaged_stripe_count.to_string(), state]
    });
    format_table(["FILE", "SIZE", "DAMAGED STRIPES", "STATE"], rows)
}
