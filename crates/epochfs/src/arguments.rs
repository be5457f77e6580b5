//! Arguments that every command takes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use epochfs_admin::{AdminClient, ConfigOption};
use epochfs_config::{ADMIN_CONFIG_NAME, Config};
use serde::Serialize;

use crate::output::print_line;

const SYSTEM_CONFIG_DIRECTORY: &str = "/etc/epochfs";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalArguments {
    /// Configuration file [default: /etc/epochfs/admin.toml; for `mount`, client.toml; for `serve ROLE`, ROLE.toml]
    #[arg(long, global = true, env = "EPOCHFS_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// How long each request waits for the leader of a service
    #[arg(long, global = true, default_value = "30s", value_parser = parse_duration, value_name = "DURATION")]
    pub request_timeout: Duration,
}

impl GlobalArguments {
    /// Returns the path that `--config` gives, or else that of the system's file `default_name`.toml.
    pub fn get_config_path(&self, default_name: &str) -> Result<PathBuf> {
        if let Some(path) = &self.config {
            return Ok(std::path::absolute(path)?);
        }
        let path = Path::new(SYSTEM_CONFIG_DIRECTORY).join(format!("{default_name}.toml"));
        ensure!(
            path.try_exists().unwrap_or(true),
            "{} does not exist; pass --config FILE or set EPOCHFS_CONFIG. `epochfs init` and `epochfs local up` create \
             the configuration files",
            path.display()
        );
        Ok(path)
    }

    pub fn create_admin_client(&self) -> Result<AdminClient> {
        let config = Config::load(&self.get_config_path(ADMIN_CONFIG_NAME)?)?;
        Ok(AdminClient::new(&config)?.with_timeout(self.request_timeout))
    }

    /// Returns the path that `--config` gives, unless the environment has the same one.
    pub fn find_explicit_config_path(&self) -> Option<&PathBuf> {
        self.config.as_ref().filter(|path| std::env::var_os("EPOCHFS_CONFIG").is_none_or(|value| **path != value))
    }

    /// Returns the option that a suggested command needs, if the environment does not select this cluster.
    pub fn get_config_option(&self) -> ConfigOption {
        let path = self.find_explicit_config_path();
        path.and_then(|path| std::path::absolute(path).ok()).map(|path| ConfigOption::new(&path)).unwrap_or_default()
    }

    /// Like [`Self::print_result`], for a text that can suggest commands.
    pub fn print_advice<T: Serialize>(&self, value: &T, format_text: impl FnOnce(&T) -> String) -> Result<()> {
        self.print_result(value, |value| self.get_config_option().complete_commands(&format_text(value)))
    }

    /// Prints `value` as JSON with `--json`, and otherwise the text that `format_text` returns.
    pub fn print_result<T: Serialize>(&self, value: &T, format_text: impl FnOnce(&T) -> String) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { format_text(value) };
        if text.is_empty() { Ok(()) } else { print_line(text) }
    }
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct EncryptionArguments {
    /// Encrypt and authenticate file data on the network [default for a new cluster]
    #[arg(long, conflicts_with = "no_encrypt_file_data")]
    encrypt_file_data: bool,
    /// Send file data in plaintext, in a new cluster. It saves CPU time; anyone on the network can read and forge the data
    #[arg(long)]
    no_encrypt_file_data: bool,
}

impl EncryptionArguments {
    /// Returns whether to encrypt file data, or `None` without either option.
    pub fn get_choice(self) -> Option<bool> {
        (self.encrypt_file_data || self.no_encrypt_file_data).then_some(self.encrypt_file_data)
    }
}

/// Parses a duration such as `90s`, `4h` or `1h 30m`. A number without a unit is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration> {
    match text.trim().parse::<f64>() {
        Ok(seconds) => Ok(Duration::try_from_secs_f64(seconds)?),
        // To the parser, `M` is a month.
        Err(_) => Ok(humantime::parse_duration(&text.to_lowercase())?),
    }
}
