//! A checkpoint whose requests wait for seconds, although nothing has failed.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use futures::future::join_all;
use tokio::time::sleep;

use super::{REACTION_TIME, STRIPE_BYTES, generate_data};
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::scenarios::run_without_error;
use crate::settings::Settings;

const STRIPE_COUNT: u64 = 6;
const MAX_DISK_DELAY: Duration = Duration::from_millis(400);

pub fn adjust_settings(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.client_count, settings.write_buffer_bytes, settings.actor_counts) = (4, 64 << 20, Default::default());
}

/// The pool has no spare. The clients wait for its queues, on the connections that they have, and code all data.
pub async fn checkpoint_on_busy_servers(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.list_nodes(&[NodeKind::Storage]));
    sleep(REACTION_TIME).await;
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(MAX_DISK_DELAY));
    let clients = cluster.list_nodes(&[NodeKind::Client]);
    let checkpoints = clients.iter().enumerate().map(|(index, node)| {
        let data = generate_data(cluster, (STRIPE_COUNT * STRIPE_BYTES) as usize).into();
        run_without_error(node, move |client| async move {
            let file = client.open_path(&format!("/rank-{index}"), OpenOptions::CREATE).await?;
            file.write(0, data).await?;
            file.close().await.map(|()| client.get_statistics())
        })
    });
    for statistics in join_all(checkpoints).await {
        let counts = (statistics.replaced_connection_count, statistics.coding_fallback_count);
        assert_eq!(counts, (0, 0), "needless retries: {statistics:?}");
    }
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(Duration::ZERO));
}
