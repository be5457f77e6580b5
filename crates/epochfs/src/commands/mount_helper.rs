//! `mount.epochfs`, which `mount` runs for an entry of `/etc/fstab`. It is a symbolic link to this binary.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use rustix::mount::MountFlags;

use crate::output::print_message;

/// Options that `mount` or systemd interpret, or that describe what every epochfs mount does.
const IGNORED_OPTIONS: &[&str] = &[
    "",
    "defaults",
    "rw",
    "auto",
    "noauto",
    "nofail",
    "_netdev",
    "nouser",
    "nosuid",
    "nodev",
    "exec",
    "async",
    "atime",
    "relatime",
    "nodiratime",
    "remount",
];
/// Options that restrict or protect a mount, and that are not implemented. Not even `-s` ignores them.
const UNSUPPORTED_OPTIONS: &[&str] =
    &["sync", "dirsync", "nosymfollow", "mand", "fscontext", "defcontext", "rootcontext"];
/// Options that have the name of an option of `epochfs mount`, with `_` for `-`.
const FORWARDED_OPTIONS: &[&str] = &[
    "allow_other",
    "noexec",
    "noatime",
    "context",
    "name",
    "job_variable",
    "write_buffer",
    "read_cache",
    "buffer_shared_writes",
    "busy_poll",
    "no_busy_poll",
    "max_pages",
    "no_loop_device",
    "metrics_address",
    "connect_timeout",
];

/// Mounts epochfs. `mount -t epochfs CONFIG MOUNT_POINT` runs this program.
#[derive(Parser)]
#[command(name = "mount.epochfs", version)]
pub struct HelperArguments {
    /// The client's configuration file
    config: PathBuf,
    /// An existing directory
    mount_point: PathBuf,
    /// `ro`, or options of `epochfs mount` such as `write_buffer=1GiB`
    #[arg(short, value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options
    #[arg(short = 's')]
    is_sloppy: bool,
    /// Check the options, and do not mount
    #[arg(short = 'f')]
    is_fake: bool,
    #[arg(short = 'n', short_alias = 'v', action = clap::ArgAction::Count, hide = true)]
    _ignored_flags: u8,
    #[arg(short = 't', hide = true)]
    _file_system_type: Option<String>,
}

impl HelperArguments {
    /// Returns the equivalent command line of `epochfs mount`.
    fn translate_arguments(&self) -> Result<Vec<OsString>> {
        let mut arguments = vec!["epochfs".into(), "mount".into(), "--config".into(), self.config.clone().into()];
        for option in &self.options {
            let (key, value) = option.split_at(option.find('=').unwrap_or(option.len()));
            ensure!(!UNSUPPORTED_OPTIONS.contains(&key), "the mount option {key:?} is not supported; remove it");
            ensure!(
                value.matches('"').count() % 2 == 0,
                "the value of the mount option {key:?} must not contain a comma"
            );
            if key == "ro" {
                arguments.push("--read-only".into());
            } else if FORWARDED_OPTIONS.contains(&key) {
                arguments.push(format!("--{}{value}", key.replace('_', "-")).into());
            } else if !(IGNORED_OPTIONS.contains(&key) || key.starts_with("x-") || self.is_sloppy) {
                bail!("unknown mount option {key:?}; expected ro, {}", FORWARDED_OPTIONS.join(", "));
            }
        }
        arguments.extend(["--".into(), self.mount_point.clone().into()]);
        Ok(arguments)
    }

    fn has_option(&self, name: &str) -> bool {
        self.options.iter().any(|option| option.split('=').next() == Some(name))
    }

    /// Changes the kernel's flags of the running mount.
    fn change_flags(&self) -> Result<()> {
        let mut flags = MountFlags::NOSUID | MountFlags::NODEV;
        flags.set(MountFlags::RDONLY, self.has_option("ro"));
        flags.set(MountFlags::NOEXEC, self.has_option("noexec"));
        for name in FORWARDED_OPTIONS.iter().filter(|name| **name != "noexec" && self.has_option(name)) {
            print_message(format_args!("{name} keeps its value until the file system is mounted again"));
        }
        rustix::mount::mount_remount(&self.mount_point, flags, "")
            .with_context(|| format!("cannot remount {}", self.mount_point.display()))
    }
}

pub fn is_invoked_as_helper() -> bool {
    let program = std::env::args_os().next().unwrap_or_default();
    Path::new(&program).file_name().is_some_and(|name| name.to_string_lossy().starts_with("mount."))
}

/// Returns the command line of `epochfs` that is equivalent to this process's.
pub fn list_effective_arguments() -> Result<Vec<OsString>> {
    if is_invoked_as_helper() {
        HelperArguments::parse().translate_arguments()
    } else {
        Ok(std::env::args_os().collect())
    }
}

pub fn run_helper() -> Result<()> {
    let helper_arguments = HelperArguments::parse();
    let crate::Arguments { global, command } = crate::Arguments::parse_from(helper_arguments.translate_arguments()?);
    if helper_arguments.is_fake {
        Ok(())
    } else if helper_arguments.has_option("remount") {
        helper_arguments.change_flags()
    } else {
        command.run(&global)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn translate_options(options: &str) -> Result<Vec<OsString>> {
        HelperArguments::parse_from(["mount.epochfs", "/c.toml", "/mnt", "-n", "-v", "-o", options])
            .translate_arguments()
    }

    #[test]
    fn fstab_options_become_arguments() {
        let expected = ["epochfs", "mount", "--config", "/c.toml", "--read-only", "--write-buffer=1GiB", "--", "/mnt"];
        assert_eq!(translate_options("_netdev,ro,write_buffer=1GiB,x-systemd.automount").unwrap(), expected);
        assert!(translate_options("soft").unwrap_err().to_string().contains("unknown mount option \"soft\""));
    }

    #[test]
    fn sloppy_mode_drops_no_restriction() {
        let translate_sloppily = |options| {
            HelperArguments::parse_from(["mount.epochfs", "/c.toml", "/mnt", "-s", "-o", options]).translate_arguments()
        };
        let arguments = translate_sloppily("soft,noexec,nodiratime,context=a:b:c:s0").unwrap();
        assert_eq!(arguments[4..], ["--noexec", "--context=a:b:c:s0", "--", "/mnt"]);
        for options in ["sync", "nosymfollow", "context=\"a:b:c:s0:c1,c2\""] {
            assert!(translate_sloppily(options).is_err(), "{options} was accepted");
        }
    }
}
