//! Sessions, as `epochfs client list` and the status show them.

use std::cmp::Reverse;

use epochfs_protocol::metadata::ClientStatus;
use epochfs_types::SessionId;
use serde::Serialize;

const MAX_BUSIEST_CLIENT_COUNT: usize = 20;

/// One session. See [`ClientStatus`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ClientView {
    pub session_id: SessionId,
    pub name: String,
    pub idle_seconds: u64,
    pub written_bytes_per_second: Option<u64>,
    pub read_bytes_per_second: Option<u64>,
    pub open_file_count: u64,
    pub recalled_lease_count: u64,
    pub is_evicting: bool,
}

impl From<&ClientStatus> for ClientView {
    fn from(client: &ClientStatus) -> Self {
        Self {
            session_id: client.session_id,
            name: client.client_name.clone(),
            idle_seconds: client.idle_time.as_secs(),
            written_bytes_per_second: client.rates.map(|rates| rates.written_bytes_per_second),
            read_bytes_per_second: client.rates.map(|rates| rates.read_bytes_per_second),
            open_file_count: client.open_file_count,
            recalled_lease_count: client.recalled_lease_count,
            is_evicting: client.is_evicting,
        }
    }
}

/// Returns the clients that transfer the most file data, in descending order and without idle ones.
pub(crate) fn select_busiest_clients(clients: &[ClientStatus]) -> Vec<ClientView> {
    let get_total_rate = |client: &ClientStatus| {
        client.rates.map_or(0, |rates| rates.written_bytes_per_second.saturating_add(rates.read_bytes_per_second))
    };
    let mut busy_clients: Vec<_> = clients.iter().filter(|client| get_total_rate(client) > 0).collect();
    busy_clients.sort_by_key(|client| Reverse(get_total_rate(client)));
    busy_clients.into_iter().take(MAX_BUSIEST_CLIENT_COUNT).map(ClientView::from).collect()
}
