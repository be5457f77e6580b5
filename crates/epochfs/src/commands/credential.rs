//! `epochfs credential`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochfs_admin::{AdminClient, CredentialListing, Service};
use epochfs_config::{ADMIN_CONFIG_NAME, Config};
use epochfs_map::{ClusterMap, CredentialKind};
use epochfs_protocol::Role;
use epochfs_protocol::credentials::{CredentialDescription, RevokeCredential};
use epochfs_types::CredentialId;
use serde_json::{Value, json};

use crate::arguments::GlobalArguments;
use crate::output::{format_table, print_message};

#[derive(clap::Args)]
pub struct CredentialArguments {
    #[command(subcommand)]
    command: CredentialCommand,
    /// The directory that `epochfs init` created [default: the directory of --config]
    #[arg(long, global = true)]
    directory: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum CredentialCommand {
    /// List the credentials that the cluster has recorded, and those in the directory's files
    List,
    /// Create NAME.toml in the directory with a new credential, or replace the revoked credential of that file
    Issue {
        /// Name of the credential and of its file
        name: String,
        /// Role of a new file
        #[arg(long, value_enum, ignore_case = true)]
        role: Option<RoleArgument>,
    },
    /// Make every node refuse a credential, also on open connections. It cannot be undone
    Revoke(RevokeArguments),
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RoleArgument {
    Client,
    #[value(alias = "admin")]
    Administrator,
}

#[derive(clap::Args)]
struct RevokeArguments {
    /// An ID, or the name of exactly one valid credential
    #[arg(required_unless_present = "file", conflicts_with = "file")]
    credential: Option<String>,
    /// A configuration file that holds the credential
    #[arg(long)]
    file: Option<PathBuf>,
    /// Also revoke the credential of a running node, which then exits
    #[arg(long)]
    force: bool,
}

fn get_config_directory(global: &GlobalArguments) -> Result<PathBuf> {
    Ok(global.get_config_path(ADMIN_CONFIG_NAME)?.parent().context("--config names no file")?.to_owned())
}

impl CredentialArguments {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let admin = global.create_admin_client()?;
        let directory = self.directory.map_or_else(|| get_config_directory(global), Ok)?;
        ensure!(directory.is_dir(), "--directory {} is not a directory", directory.display());
        match self.command {
            CredentialCommand::List => {
                let listings = admin.list_credentials(&admin.get_map().await?, &directory);
                global.print_result(&Vec::from_iter(listings.iter().map(convert_listing)), |rows| format_rows(rows))
            }
            CredentialCommand::Issue { name, role } => {
                let role = role.map(|role| match role {
                    RoleArgument::Client => Role::Client,
                    RoleArgument::Administrator => Role::Administrator,
                });
                let cluster = Config::load(&global.get_config_path(ADMIN_CONFIG_NAME)?)?.cluster;
                let (listing, is_new) = admin.issue_credential(&directory, &name, role, &cluster).await?;
                let mut result = convert_listing(&listing);
                result["is_changed"] = is_new.into();
                let (path, id) = (listing.path.unwrap_or_default(), listing.description.id);
                let state = if is_new { "has the new" } else { "already has the valid" };
                global.print_result(&result, |_| format!("{} {state} credential {id}.", path.display()))
            }
            CredentialCommand::Revoke(arguments) => arguments.revoke_credential(global, &admin, &directory).await,
        }
    }
}

impl RevokeArguments {
    async fn revoke_credential(self, global: &GlobalArguments, admin: &AdminClient, directory: &Path) -> Result<()> {
        let map = admin.get_map().await?;
        let description = match self.file {
            Some(path) => admin.read_credential_file(&path)?,
            None => find_credential(admin.list_credentials(&map, directory), &self.credential.unwrap_or_default())?,
        };
        let id = description.id;
        ensure!(
            Some(id) != admin.get_own_credential_id(),
            "credential {id} is that of --config, and you would lose access. Run `epochfs credential issue NAME --role \
             administrator`, and repeat this command with --config set to the new file"
        );
        if !self.force {
            ensure!(
                map.is_in_use() || !description.kind.is_node(),
                "the map service has no group table, so it cannot tell whether a node runs with credential {id}; run \
                 `epochfs restore map FILE` first, or pass --force"
            );
            let holder_names = admin.list_running_holders(&map, id).await?.join(", ");
            ensure!(
                holder_names.is_empty(),
                "{holder_names} is running with credential {id}; stop it first, or pass --force"
            );
        }
        let is_changed = map.credentials.get(id).is_none_or(|row| row.revocation.is_none());
        let result = json!({ "id": id.to_string(), "name": description.name, "is_changed": is_changed });
        admin.revoke_credential(description).await?;
        // A service without servers accepts a revocation only while it waits for a restore.
        ensure!(
            !admin.get_map().await?.servers.is_empty(),
            "credential {id} still works, because the map service has lost its state. Its revocation is recorded, and \
             takes effect with `epochfs restore map FILE`"
        );
        global.print_result(&result, |_| {
            format!("Credential {id} {} revoked.", if is_changed { "is" } else { "was already" })
        })
    }
}

/// Returns the credential whose ID or name is `key`. Of several with that name, it prefers the valid one.
fn find_credential(mut listings: Vec<CredentialListing>, key: &str) -> Result<CredentialDescription> {
    listings.retain(|CredentialListing { description, .. }| {
        (description.name == key && !key.is_empty()) || description.id.to_string().eq_ignore_ascii_case(key)
    });
    let valid_listings = listings.iter().filter(|listing| listing.revocation_time.is_none());
    let valid_ids = Vec::from_iter(valid_listings.map(|listing| listing.description.id.to_string()));
    ensure!(valid_ids.len() <= 1, "{key:?} is the name of the credentials {}; pass one ID", valid_ids.join(", "));
    let listing = listings.into_iter().min_by_key(|listing| listing.revocation_time);
    Ok(listing
        .with_context(|| format!("no credential has the name or ID {key:?}; see `epochfs credential list`"))?
        .description)
}

/// Reports the credentials of the servers `names`, which `server remove` has just removed from `previous_map`.
///
/// The map service has revoked those that it had recorded. This function revokes those that are only in the files
/// beside `--config`, because their servers last ran before the cluster reached feature version 2.
pub async fn finish_server_removal(
    global: &GlobalArguments,
    previous_map: &ClusterMap,
    names: &[String],
) -> Result<()> {
    let admin = global.create_admin_client()?;
    let (map, files) = (admin.get_map().await?, admin.read_credential_files(&get_config_directory(global)?));
    // A name with `~` is a replaced disk, whose server keeps its credential.
    for name in names.iter().filter(|name| !name.contains('~')) {
        let is_holder = |server_id| previous_map.servers.get(server_id).is_some_and(|server| server.name == *name);
        let has_name = |other_name: &String, kind| other_name == name && kind == CredentialKind::Storage;
        let rows = map.credentials.iter();
        let rows = rows.filter(|(_, row)| has_name(&row.name, row.kind) || row.server_ids.iter().any(is_holder));
        let is_repeated = previous_map.is_removal_finished(name);
        let rows = rows.filter(|(_, row)| !is_repeated || row.revocation.is_some());
        let mut ids = BTreeSet::from_iter(rows.map(|(id, _)| id));
        for description in files.values().filter(|description| has_name(&description.name, description.kind)) {
            // A map that waits for a restore has no row for any credential.
            if map.is_in_use()
                && !is_repeated
                && ids.insert(description.id)
                && map.credentials.get(description.id).is_none()
            {
                admin.revoke_credential(description.clone()).await?;
            }
        }
        if ids.is_empty() {
            print_message(format_args!(
                "warning: the cluster has recorded no credential of a server {name}. If it had one, pass its file to \
                 `epochfs credential revoke --file`"
            ));
        }
        for id in ids {
            match map.credentials.get(id).filter(|row| row.revocation.is_none()) {
                None if !confirm_revocation(&admin, &map, id).await? => print_message(format_args!(
                    "warning: too few storage servers are up to confirm the revocation of the credential of {name}. \
                     Start or add servers, and run `epochfs credential revoke {id}`"
                )),
                None => print_message(format_args!("The credential {id} of {name} is revoked.")),
                Some(_) => print_message(format_args!(
                    "warning: the credential of {name} stays valid, because another node shares it. Give that node its \
                     own file, and run `epochfs credential revoke {id}`"
                )),
            }
        }
    }
    Ok(())
}

/// Waits until no restore can undo the revocation of `id` in `map`. Returns false if too few servers are up.
async fn confirm_revocation(admin: &AdminClient, map: &ClusterMap, id: CredentialId) -> Result<bool> {
    let Some(row) = map.credentials.get(id).filter(|_| map.is_in_use()) else { return Ok(true) };
    let request = RevokeCredential(CredentialDescription { id, name: row.name.clone(), kind: row.kind });
    Ok(admin.call_service(Service::Map, &request).await?.is_ok())
}

fn convert_listing(CredentialListing { description, revocation_time, path }: &CredentialListing) -> Value {
    json!({
        "id": description.id.to_string(),
        "name": Some(&description.name).filter(|name| !name.is_empty()),
        "role": description.kind,
        "state": if revocation_time.is_some() { "revoked" } else { "valid" },
        "revocation_time": revocation_time.map(|time| humantime::format_rfc3339_seconds(time).to_string()),
        "path": path.as_ref().map(|path| path.display().to_string()),
    })
}

fn format_rows(rows: &[Value]) -> String {
    let keys = ["id", "name", "role", "state", "revocation_time", "path"];
    let rows = rows.iter().map(|row| keys.map(|key| row[key].as_str().unwrap_or("-").escape_debug().to_string()));
    format_table(["ID", "NAME", "ROLE", "STATE", "REVOKED AT", "FILE"], rows)
}
