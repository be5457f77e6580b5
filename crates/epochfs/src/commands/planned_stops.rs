//! `epochfs server ok-to-stop` and `epochfs server maintenance`.

use std::time::Duration;

use anyhow::{Result, ensure};
use epochfs_protocol::admin::{CheckStop, SetMaintenance};
use epochfs_types::FeatureVersion;

use crate::arguments::GlobalArguments;
use crate::output::format_seconds;

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct ServerSelection {
    /// Names of the servers
    #[arg(value_delimiter = ',', value_name = "NAME")]
    names: Vec<String>,
    /// All servers of this failure domain. It can be repeated
    #[arg(long = "rack", visible_alias = "failure-domain", value_delimiter = ',', value_name = "RACK")]
    racks: Vec<String>,
}

impl ServerSelection {
    async fn list_names(self, global: &GlobalArguments) -> Result<Vec<String>> {
        let mut names = self.names;
        if !self.racks.is_empty() {
            let map = global.create_admin_client()?.get_map().await?;
            for rack in &self.racks {
                let servers = Vec::from_iter(map.servers.values().filter(|server| server.failure_domain == *rack));
                ensure!(!servers.is_empty(), "no server is in the rack {rack}. See `epochfs status`");
                names.extend(servers.into_iter().map(|server| server.name.clone()));
            }
        }
        Ok(names)
    }

    pub async fn check_stop(self, global: &GlobalArguments) -> Result<()> {
        let request = CheckStop { names: self.list_names(global).await? };
        let verdict = global.create_admin_client()?.request_approval(&request).await?;
        let result = serde_json::json!({ "is_ok_to_stop": verdict.is_ok(), "reason": verdict.as_ref().err() });
        global.print_advice(&result, |_| match verdict {
            Ok(()) => format!("Stopping {} now keeps all data readable and writable.", request.names.join(", ")),
            Err(_) => String::new(),
        })?;
        Ok(verdict?)
    }

    /// Without a `duration`, it ends the maintenance.
    pub async fn set_maintenance(self, global: &GlobalArguments, duration: Option<Duration>) -> Result<()> {
        let admin = global.create_admin_client()?;
        let version = admin.get_map().await?.feature_version;
        ensure!(version >= FeatureVersion::V4, "a maintenance can start only after `epochfs upgrade finish`");
        let request = SetMaintenance { names: self.list_names(global).await?, duration };
        admin.request_approval(&request).await??;
        let (names, seconds) = (request.names.join(", "), duration.map(|duration| duration.as_secs()));
        global.print_advice(&serde_json::json!({ "servers": request.names, "duration_seconds": seconds }), |_| {
            match seconds {
                Some(seconds) => format!(
                    "You may stop {names} now. Their data is not repaired for {}, unless another server fails.",
                    format_seconds(seconds)
                ),
                None => format!("{names}: no maintenance is in effect."),
            }
        })
    }
}
