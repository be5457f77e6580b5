//! `epochfs client`.

use anyhow::{Result, ensure};
use epochfs_admin::{ClientView, Service};
use epochfs_protocol::metadata::{EvictClient, MetadataError};

use crate::arguments::GlobalArguments;
use crate::output::{format_bytes, format_table, print_message};

const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// List the sessions of mounts and library clients, with their current rates
    List,
    /// End a session within 20 s, and release its files and locks. Its unsaved writes fail with EIO
    Evict {
        /// A session ID, or the name of exactly one client
        client: String,
    },
}

impl ClientCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let admin = global.create_admin_client()?;
        let mut clients: Vec<_> = admin.list_clients().await?.iter().map(ClientView::from).collect();
        let Self::Evict { client: key } = self else {
            return global.print_result(&clients, |clients| format_clients(clients));
        };
        clients.retain(|client| client.name == key || client.session_id.to_string() == key);
        let session_ids: Vec<_> = clients.iter().map(|client| client.session_id.0).collect();
        ensure!(clients.len() <= 1, "{key:?} matches the sessions {session_ids:?}; pass one session ID");
        // An ID without a session was evicted before. A name without one is more likely misspelled.
        ensure!(
            !clients.is_empty() || key.parse::<u64>().is_ok(),
            "no client is named {key:?}; see `epochfs client list`"
        );
        for client in &clients {
            let request = EvictClient { session_id: client.session_id };
            print_message(format_args!("Waiting until session {} no longer uses its cache.", request.session_id));
            // A new leader does not know of an earlier request.
            while admin.list_clients().await?.iter().any(|other| other.session_id == request.session_id) {
                let result = admin.call_service(Service::Metadata, &request).await?;
                result.or_else(|error| if error == MetadataError::Pending { Ok(()) } else { Err(error) })?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        global.print_result(&clients, |clients| match clients.first() {
            Some(client) => format!("Evicted session {}.", client.session_id),
            None => format!("Session {key} does not exist, or has already ended."),
        })
    }
}

fn format_clients(clients: &[ClientView]) -> String {
    let format_rate =
        |rate: Option<u64>| rate.map_or_else(|| "unknown".to_owned(), |rate| format!("{}/s", format_bytes(rate)));
    let rows = clients.iter().map(|client| {
        [
            client.session_id.to_string(),
            client.name.clone(),
            if client.is_evicting { "evicting".to_owned() } else { format!("{}s", client.idle_seconds) },
            format_rate(client.written_bytes_per_second),
            format_rate(client.read_bytes_per_second),
            client.open_file_count.to_string(),
            client.recalled_lease_count.to_string(),
        ]
    });
    format_table(["SESSION", "NAME", "IDLE", "WRITE", "READ", "OPEN FILES", "FILES THAT OTHERS WAIT FOR"], rows)
}
