//! `epochfs upgrade`.

use anyhow::Result;
use epochfs_admin::UpgradeStatus;

use crate::arguments::GlobalArguments;
use crate::output::escape_text;

#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Show the cluster's feature version, and the nodes and clients that still run an older release
    Status,
    /// Raise the feature version. Older releases can then no longer connect, and this cannot be undone
    Finish,
}

impl UpgradeCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let client = global.create_admin_client()?;
        let status = match self {
            Self::Status => client.get_upgrade_status().await?,
            Self::Finish => client.finish_upgrade().await?,
        };
        global.print_advice(&status, format_status)
    }
}

fn format_status(status: &UpgradeStatus) -> String {
    let UpgradeStatus { feature_version, latest_feature_version, outdated_names, unreachable_names, .. } = status;
    let mut lines =
        vec![format!("The cluster uses feature version {feature_version}; the latest is {latest_feature_version}.")];
    lines.extend(outdated_names.iter().map(|name| format!("runs an older release: {}", escape_text(name))));
    lines.extend(unreachable_names.iter().map(|name| format!("does not answer: {}", escape_text(name))));
    if feature_version == latest_feature_version && !unreachable_names.is_empty() {
        lines.push("When a metadata member returns, run `epochfs upgrade finish` to compare its state.".to_owned());
    }
    if feature_version < latest_feature_version && outdated_names.is_empty() {
        lines.push("To raise it, run `epochfs upgrade finish`.".to_owned());
    }
    lines.join("\n")
}
