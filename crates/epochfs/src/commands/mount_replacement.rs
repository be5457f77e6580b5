//! `epochfs mount --replace`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use epochfs_config::Config;
use epochfs_fuse::{MountOrigin, Predecessor};
use epochfs_transport::extract_certificate_pem;

use super::Command;
use super::mount::{MountArguments, MountPlan};
use crate::arguments::GlobalArguments;

/// Contacts the running mount, and returns the plan of a mount with its settings.
pub(super) fn plan_replacement(global: &GlobalArguments, arguments: MountArguments) -> Result<MountPlan> {
    let mount_point = arguments.mount_point.canonicalize()?;
    let predecessor = Predecessor::connect(&mount_point)?;
    let origin = predecessor.get_origin().clone();
    let parsed =
        crate::Arguments::try_parse_from(&origin.arguments).context("this release lacks one of its options")?;
    let Command::Mount(MountArguments { settings, threads, .. }) = parsed.command else {
        bail!("its arguments {:?} are not those of `epochfs mount`", origin.arguments);
    };
    // An operator's environment names the administrator's file, whose credential a mount must not get by accident.
    let explicit_path = global.find_explicit_config_path();
    let config_path = explicit_path.map_or_else(|| Ok(PathBuf::from(&origin.config_path)), std::path::absolute)?;
    let config = Config::load(&config_path)?;
    let certificates = [&config.credentials.authority, &origin.authority].map(|pem| extract_certificate_pem(pem));
    ensure!(certificates[0] == certificates[1], "{} belongs to another cluster", config_path.display());
    Ok(MountPlan {
        arguments: MountArguments { settings, threads, ..arguments },
        config,
        mount_point,
        origin: MountOrigin { config_path: config_path.into(), ..origin },
        predecessor: Some(predecessor),
    })
}
