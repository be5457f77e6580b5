//! Many tasks of one client look up the same entries at once, while another client changes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_client::metadata::{InodeId, MetadataError, NewNode, Permissions, PromptAttributes};
use epochfs_client::{Client, Error, OpenOptions};
use futures::future::{join3, try_join_all};
use tokio::time::sleep;

use super::run_without_error;
use crate::faults::{Fault, Injector};
use crate::node::NodeKind;
use crate::world::World;

const TASK_COUNT: usize = 24;
const STEP_COUNT: u64 = 40;

/// After `count` steps, the directory has the entries `1` to `count`, and its file has `count` bytes.
struct GrowingDirectory {
    world: Arc<World>,
    directory_id: InodeId,
    file_id: InodeId,
    finished_step_count: AtomicU64,
}

impl GrowingDirectory {
    async fn run_steps(&self, client: &Client) -> Result<(), Error> {
        let file = client.open_inode(self.file_id, OpenOptions::WRITE).await?;
        for step in 1..=STEP_COUNT {
            let permissions = Permissions { mode: 0o644, user_id: step as u32, group_id: 0 };
            client.create_node(self.directory_id, step.to_string().as_bytes(), NewNode::Regular, permissions).await?;
            file.write(step - 1, "x".into()).await?;
            self.finished_step_count.store(step, Ordering::SeqCst);
            sleep(self.world.draw_duration(10)).await;
        }
        file.close().await
    }

    async fn check_lookup(&self, client: &Client, step_count: u64) -> Result<(), Error> {
        let size = match self.world.draw_value(0..5) {
            0 => client.get_attributes(self.file_id).await?.size,
            1 => client.lookup(self.directory_id, b"file").await?.size,
            2 => match client.lookup_promptly(self.directory_id, b"file").await? {
                PromptAttributes::Current(attributes) => attributes.size,
                PromptAttributes::Committed(_) => return Ok(()),
            },
            3 => {
                let result = client.lookup(self.directory_id, b"missing").await;
                assert_eq!(result, Err(MetadataError::NotFound.into()), "wrong lookup of a missing name");
                return Ok(());
            }
            _ => {
                let step = self.world.draw_value(1..STEP_COUNT + 1);
                let path = client.lookup_path(InodeId::ROOT, vec!["growing".into(), step.to_string().into()]).await?;
                let [Some(directory), entry] = path[..] else { panic!("wrong lookup of entry {step}: {path:?}") };
                let is_expected = entry.map_or(step > step_count, |entry| u64::from(entry.user_id) == step);
                assert!(is_expected && directory.size > step_count, "wrong lookup of entry {step}: {path:?}");
                return Ok(());
            }
        };
        assert!(size >= step_count, "stale lookup: the size is {size} after {step_count} steps");
        Ok(())
    }

    async fn check_lookups(&self, client: &Client) -> Result<(), Error> {
        while let step_count @ ..STEP_COUNT = self.finished_step_count.load(Ordering::SeqCst) {
            self.check_lookup(client, step_count).await?;
            sleep(self.world.draw_duration(10)).await;
        }
        Ok(())
    }
}

/// Each lookup shows every step that had finished when it began.
pub(super) async fn concurrent_lookups_of_one_client(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, injector.cluster.world.clone());
    let [reader, writer] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let directory = run_without_error(&writer, |client| async move {
        let directory_id = client.create_directories("/growing").await?.inode_id;
        let file_id = client.open_path("/growing/file", OpenOptions::CREATE).await?.get_inode();
        Ok(Arc::new(GrowingDirectory { world, directory_id, file_id, finished_step_count: AtomicU64::new(0) }))
    })
    .await;
    let written_directory = directory.clone();
    let steps = run_without_error(&writer, |client| async move { written_directory.run_steps(&client).await });
    let lookups = run_without_error(&reader, |client| async move {
        try_join_all((0..TASK_COUNT).map(|_| directory.check_lookups(&client))).await
    });
    let faults = injector.inject_faults(&[Fault::PacketDelay, Fault::BrokenConnections], Duration::from_secs(1));
    join3(steps, lookups, faults).await;
}
