//! A client clears the immutable flag and rewrites a file, while another one has pinned the flag.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_client::metadata::InodeId;
use futures::future::join;
use tokio::time::sleep;

use super::run_without_error;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};

const PATH: &str = "/immutable";
const ROUND_COUNT: u8 = 12;

async fn write_value(node: &Node, value: u8) -> InodeId {
    run_without_error(node, |client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        let inode_id = file.get_inode();
        file.write(0, vec![value].into()).await?;
        file.close().await.map(|()| inode_id)
    })
    .await
}

async fn set_flag(node: &Node, inode_id: InodeId, is_immutable: bool) {
    run_without_error(node, |client| async move { client.set_immutable(inode_id, is_immutable).await }).await;
}

/// A pinned file does not change, also beside a pause of its reader and a restart of the service. The flag can be
/// cleared once the pin is dropped, whether or not the file stays open.
pub(super) async fn flag_changes_beside_pins(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [reader, other] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let inode_id = write_value(&other, 0).await;
    for value in 0..ROUND_COUNT {
        set_flag(&other, inode_id, true).await;
        // The second pin is taken before, during or after the release of the first.
        let delay = world.draw_duration(100);
        let (file, pin) = run_without_error(&reader, |client| async move {
            let first_file = client.open_inode(inode_id, OpenOptions::READ).await?;
            let file = Arc::new(client.open_inode(inode_id, OpenOptions::READ).await?);
            drop(first_file.pin_immutable_flag().await?);
            sleep(delay).await;
            let pin = file.pin_immutable_flag().await?.expect("the file has the flag");
            first_file.close().await.map(|()| (file, pin))
        })
        .await;
        let writer = if world.draw_bool(0.3) { &reader } else { &other };
        let rewrite_file = async {
            set_flag(writer, inode_id, false).await;
            write_value(writer, value + 1).await;
        };
        let read_file = async {
            match world.draw_value(0..4) {
                0 => injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await,
                1 => injector.pause_node(&reader, Duration::from_secs(3)).await,
                _ => {}
            }
            sleep(Duration::from_secs(1)).await;
            let pinned_file = file.clone();
            let data = run_without_error(&reader, |_| async move { pinned_file.read(0, 1).await }).await;
            assert_eq!(data.concat(), [value], "{PATH} has changed while its flag was pinned");
            drop(pin);
            Some(file).filter(|_| world.draw_bool(0.5))
        };
        if let ((), Some(file)) = join(rewrite_file, read_file).await {
            let pin = run_without_error(&reader, |_| async move { file.pin_immutable_flag().await }).await;
            assert!(pin.is_none(), "{PATH} was pinned without the flag");
        }
    }
}
