//! Clients keep the size of a file without a lease, as a kernel does, while another client changes and saves it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, RenameMode};
use epochfs_client::{Error, ExternalCache, File, OpenOptions};
use epochfs_runtime::spawn_owned;
use futures::future::{BoxFuture, join, join3};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::run_without_error;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::world::World;

const PATH: &str = "/cached";
pub(super) const MAX_INHERITED_ENTRY_COUNT: u64 = 4;
const SAVE_COUNT: u8 = 30;
const PAUSE_TIME: Duration = Duration::from_secs(25);
/// It exceeds the leases of a directory.
const SHORT_PAUSE_TIME: Duration = Duration::from_secs(5);
/// The limit on a save, without the time for which a client is paused.
const MAX_SAVE_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
struct CachedFile {
    /// No read extends beyond it.
    size: u64,
}

#[derive(Default)]
struct Cache(Mutex<BTreeMap<InodeId, CachedFile>>);

impl Cache {
    fn update_file<T>(&self, inode_id: InodeId, update: impl FnOnce(&mut CachedFile) -> T) -> T {
        update(self.0.lock().entry(inode_id).or_default())
    }
}

impl ExternalCache for Cache {
    fn invalidate_file(&self, inode_id: InodeId, size: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            sleep(Duration::from_millis(epochfs_runtime::get_random_u64() % 50)).await;
            self.update_file(inode_id, |file| file.size = file.size.max(size));
        })
    }
}

#[derive(Clone)]
struct OpenFile {
    node: Arc<Node>,
    file: Arc<File>,
    cache: Arc<Cache>,
}

impl OpenFile {
    async fn open(node: Arc<Node>, options: OpenOptions) -> Self {
        run_without_error(&node.clone(), |client| async move {
            let cache = Arc::new(Cache::default());
            client.set_external_cache(cache.clone())?;
            Ok(Self { node, file: Arc::new(client.open_path(PATH, options).await?), cache })
        })
        .await
    }

    async fn read_through_cache(&self) -> Vec<u8> {
        let Self { file, cache, .. } = self.clone();
        run_without_error(&self.node, |_| async move {
            let size = cache.update_file(file.get_inode(), |cached| cached.size);
            Ok(file.read(0, size).await?.concat())
        })
        .await
    }

    async fn save_change<F: Future<Output = Result<(), Error>> + Send + 'static>(
        &self,
        start_change: impl FnOnce(Arc<File>) -> F,
    ) {
        let (file, change) = (self.file.clone(), start_change(self.file.clone()));
        run_without_error(&self.node, |_| async move { change.await.and(file.sync().await) }).await;
    }

    async fn save_write(&self, expected: &mut Vec<u8>, offset: usize, data: Vec<u8>) {
        expected.splice(offset..expected.len().min(offset + data.len()), data.clone());
        self.save_change(|file| async move { file.write(offset as u64, data.into()).await }).await;
    }

    async fn save_random_change(&self, world: &World, expected: &mut Vec<u8>, value: u8) {
        let (offset, size) = (world.draw_value(0..=expected.len()), expected.len());
        match world.draw_value(0..6) {
            0 => {
                expected.truncate(offset);
                self.save_change(|file| async move { file.set_size(offset as u64).await }).await;
            }
            1 => {
                expected[offset..].fill(0);
                self.save_change(|file| async move { file.punch_hole(offset as u64, size as u64 + 1).await }).await;
            }
            2 => self.save_write(expected, size, vec![value; 1000]).await,
            _ => self.save_write(expected, offset, vec![value; 100]).await,
        }
    }
}

async fn check_caches(files: &[OpenFile], expected: &[u8]) {
    for file in files {
        assert!(file.read_through_cache().await == expected, "{} has a stale cache of {PATH}", file.node.machine.name);
    }
}

/// Every cache is current when a save returns. That includes the cache of a paused client, also if the leader that had
/// its notifications restarts.
pub(super) async fn saves_beside_external_caches(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [first_node, second_node, third_node] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let files = [
        OpenFile::open(first_node, OpenOptions::CREATE).await,
        OpenFile::open(second_node, OpenOptions::WRITE).await,
        OpenFile::open(third_node, world.draw_option([OpenOptions::READ, OpenOptions::WRITE])).await,
    ];
    let (reader, reader_world, mut expected) = (files[2].clone(), world.clone(), Vec::new());
    let _concurrent_reads = spawn_owned(async move {
        loop {
            sleep(reader_world.draw_duration(100)).await;
            reader.read_through_cache().await;
        }
    });
    for value in 1..=SAVE_COUNT {
        files[world.draw_value(0..2)].save_random_change(world, &mut expected, value).await;
        // A save does not invalidate the cache of its own client.
        if world.draw_bool(0.7) {
            check_caches(&files[2..], &expected).await;
        }
    }

    let save_during_pause = async {
        let resume_time = Instant::now() + PAUSE_TIME;
        for value in 1..=2 {
            let (start_time, size) = (Instant::now().max(resume_time), expected.len());
            files[0].save_write(&mut expected, size, vec![value; 100]).await;
            assert!(start_time.elapsed() < MAX_SAVE_TIME, "a save of {PATH} has outlasted the pause");
            let cached = files[2].cache.update_file(files[2].file.get_inode(), |cached| cached.clone());
            let is_current = cached.size >= expected.len() as u64;
            assert!(is_current, "the paused client has a stale cache of {PATH}");
            check_caches(&files[1..2], &expected).await;
        }
    };
    let restart_during_pause = async {
        if world.draw_bool(0.5) {
            sleep(SHORT_PAUSE_TIME).await;
            injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::from_secs(1)).await;
        }
    };
    join3(injector.pause_node(&files[2].node, PAUSE_TIME), save_during_pause, restart_during_pause).await;
    check_caches(&files[1..], &expected).await;
}

/// Writers under claims save without a commit. The caches have the end of each save, and a crash loses no saved byte.
pub(super) async fn saves_within_the_announced_size(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let mut files = Vec::new();
    for node in cluster.list_nodes(&[NodeKind::Client]) {
        files.push(OpenFile::open(node, OpenOptions::CREATE).await);
    }
    let (inode_id, mut expected) = (files[0].file.get_inode(), Vec::new());
    for value in 1..=SAVE_COUNT {
        let (index, size) = (world.draw_value(0..2), expected.len());
        let offset = if world.draw_bool(0.2) { size } else { world.draw_value(0..=size) };
        files[index].save_write(&mut expected, offset, vec![value; 100]).await;
        let cached_size = files[2].cache.update_file(inode_id, |cached| cached.size);
        assert!(cached_size >= offset as u64 + 100, "stale size of {PATH} after a save");
    }
    files[0].save_write(&mut expected, 0, vec![0; 100]).await;
    files[0].node.machine.lose_power();
    assert!(world.get_coverage_count("sync: commit delayed") > 0, "each save of {PATH} has sent a commit");
    let file = files[1].file.clone();
    let data = run_without_error(&files[1].node, |_| async move { file.read(0, 1 << 20).await }).await;
    assert!(data.concat() == expected, "the eviction of a writer has changed saved bytes of {PATH}");
}

/// Opens the file `name` repeatedly, so that the last open needs no handle.
async fn open_without_handle(node: &Node, directory_id: InodeId, name: &'static str) -> File {
    sleep(Duration::from_secs(2)).await;
    run_without_error(node, |client| async move {
        let inode_id = client.lookup(directory_id, name.as_bytes()).await?.inode_id;
        for _ in 0..5 {
            client.open_inode(inode_id, OpenOptions::READ).await?.close().await?;
        }
        client.open_inode(inode_id, OpenOptions::READ).await
    })
    .await
}

/// A file that is open without a handle gets the invalidation of a save, and survives a removal during a pause.
pub(super) async fn changes_of_a_file_without_a_handle(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [reader, writer] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let append_byte = || {
        run_without_error(&writer, |client| async move {
            let file = client.open_path(PATH, OpenOptions::CREATE).await?;
            file.set_size(file.get_size().await? + 1).await?;
            file.close().await
        })
    };
    let cache = Arc::new(Cache::default());
    run_without_error(&reader, |client| std::future::ready(client.set_external_cache(cache.clone()))).await;
    append_byte().await;
    for size in 2..=10 {
        let file = open_without_handle(&reader, InodeId::ROOT, &PATH[1..]).await;
        append_byte().await;
        assert_eq!(cache.update_file(file.get_inode(), |cached| cached.size), size, "stale size of {PATH}");
    }

    let file = open_without_handle(&reader, InodeId::ROOT, &PATH[1..]).await;
    let removal = run_without_error(&writer, |client| async move { client.remove_path(PATH).await });
    join(injector.pause_node(&reader, SHORT_PAUSE_TIME), removal).await;
    let data = run_without_error(&reader, |_| async move { file.read(0, 100).await }).await;
    assert_eq!(data.concat(), [0; 10], "an open file has changed after its removal");
}

/// How the file of [`saves_beside_a_paused_deferred_open`] gets a name in another directory.
#[derive(Clone, Copy, Debug, PartialEq)]
enum NameChange {
    None,
    RenameByWriter,
    /// It recalls no lease of the reader.
    RenameByReader,
    /// The link precedes the pause, and a third client has a retention lease of its directory.
    LinkByReader,
}

/// A save waits for a paused client that has just opened the file without a handle. That includes a file that has
/// moved, and a new leader that does not read the file's directory.
pub(super) async fn saves_beside_a_paused_deferred_open(injector: Arc<Injector>) {
    use NameChange::*;
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [reader, writer, other] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let cache = Arc::new(Cache::default());
    run_without_error(&reader, |client| std::future::ready(client.set_external_cache(cache.clone()))).await;
    for (round, change) in [None, RenameByWriter, RenameByReader, LinkByReader].into_iter().enumerate() {
        let (filler_count, restarts_leader) = (world.draw_option([0, MAX_INHERITED_ENTRY_COUNT]), world.draw_bool(0.6));
        let [source_id, target_id] = run_without_error(&writer, |client| async move {
            let source = client.create_directories(&format!("/source-{round}")).await?;
            let target = client.create_directories(&format!("/target-{round}")).await?;
            let fillers = (0..filler_count).map(|index| format!("/source-{round}/{index}"));
            for path in fillers.chain([format!("/source-{round}/file"), format!("/target-{round}/other")]) {
                client.open_path(&path, OpenOptions::CREATE).await?.close().await?;
            }
            Ok([source.inode_id, target.inode_id])
        })
        .await;
        // The pause must follow the reader's open before that gets its handle, and within the other client's lease.
        let open_last = async {
            sleep(Duration::from_millis(400)).await;
            open_without_handle(&reader, source_id, "file").await
        };
        let (file, _other_file) = join(open_last, open_without_handle(&other, target_id, "other")).await;
        let file_id = file.get_inode();
        let change_name = move |client: epochfs_client::Client| async move {
            match change {
                LinkByReader => client.link(file_id, target_id, b"file").await.map(drop),
                _ => client.rename(source_id, b"file", target_id, b"file", RenameMode::Replace).await,
            }
        };
        if matches!(change, RenameByReader | LinkByReader) {
            run_without_error(&reader, change_name).await;
        }
        let save_during_pause = async {
            if restarts_leader {
                injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
            }
            if change == RenameByWriter {
                run_without_error(&writer, change_name).await;
            }
            sleep(Duration::from_secs(1)).await;
            run_without_error(&other, |client| async move { client.read_directory(target_id, 0, 100).await }).await;
            let opens_by_name = change != None && world.draw_bool(0.5);
            run_without_error(&writer, |client| async move {
                let file = match opens_by_name {
                    true => client.open_path(&format!("/target-{round}/file"), OpenOptions::CREATE).await?,
                    false => client.open_inode(file_id, OpenOptions::WRITE).await?,
                };
                file.set_size(1).await?;
                file.close().await
            })
            .await;
            let size = cache.update_file(file_id, |cached| cached.size);
            assert_eq!(size, 1, "stale size after {change:?}, with {filler_count} further entries");
        };
        join(injector.pause_node(&reader, PAUSE_TIME), save_during_pause).await;
    }
}
