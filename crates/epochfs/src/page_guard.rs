//! The entry point of a mount's page guard, which the mount starts as `epochfs page-guard DEVICE TABLE`.

use std::ffi::OsString;
use std::os::fd::RawFd;

use anyhow::{Context, Result, bail};

const COMMAND_NAME: &str = "page-guard";

pub fn build_command() -> Result<Vec<OsString>> {
    Ok(vec![std::env::current_exe().context("cannot find the path of this program")?.into(), COMMAND_NAME.into()])
}

pub fn is_invoked_as_guard() -> bool {
    std::env::args_os().nth(1).is_some_and(|name| name == COMMAND_NAME)
}

#[allow(unsafe_code)]
pub fn run_guard() -> Result<()> {
    let descriptors = Vec::from_iter(std::env::args_os().skip(2).map(|text| text.to_str()?.parse::<RawFd>().ok()));
    let [Some(device @ 3..), Some(table @ 3..)] = descriptors[..] else {
        bail!("{COMMAND_NAME} is an internal command of `epochfs mount`, and needs two descriptors");
    };
    // SAFETY: the mount has passed these descriptors, and this process has opened no file.
    Ok(unsafe { epochfs_fuse::run_page_guard(device, table) }?)
}
