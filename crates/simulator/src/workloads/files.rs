//! Overlapping writes, reads, holes and truncations of a few files, from all clients.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochfs_client::{Client, File, OpenOptions};
use epochfs_map::Layout;
use epochfs_types::BLOCK_SIZE_BYTES;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, open_or_create, read_bytes, wait_between_calls};
use crate::cluster::Cluster;
use crate::copies::SavedData;
use crate::history::{CellLayout, Effect, FileHistory, Mutation, NEVER, SizeObservation};

struct TrackedFile {
    path: String,
    history: Mutex<FileHistory>,
    /// The layout under which each write was sent, by mutation ID.
    layouts: Mutex<BTreeMap<usize, Layout>>,
}

#[derive(Default)]
struct Files {
    /// The files that steps use. Each is replaced from time to time, so that older data lies unchanged.
    active: Vec<Arc<TrackedFile>>,
    all: Vec<Arc<TrackedFile>>,
}

pub(super) struct FileWorkload {
    cluster: Arc<Cluster>,
    files: Mutex<Files>,
    active_file_count: usize,
    /// The probability that a call punches a hole or sets the size. Where it is 0, every zero byte is suspect.
    zeroing_probability: f64,
    /// The probability that a session never reads and mostly writes sequentially, which keeps `Range` leases in use.
    write_only_probability: f64,
}

impl FileWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            files: Mutex::default(),
            active_file_count: cluster.world.draw_option([1, 1, 2, 5]),
            zeroing_probability: cluster.world.draw_option([0.0, 0.05, 0.2]),
            write_only_probability: cluster.world.draw_option([0.0, 0.0, 0.5, 0.9]),
        }
    }

    fn draw_file(&self) -> Arc<TrackedFile> {
        let world = &self.cluster.world;
        let mut files = self.files.lock();
        if files.active.len() == self.active_file_count && world.draw_bool(0.08) {
            files.active.remove(0);
        }
        if files.active.len() < self.active_file_count {
            let (file_id, block_count) = (files.all.len() as u16, world.draw_option([1, 2, 3, 5]));
            let offsets: Vec<_> =
                (0..block_count * 3).map(|_| world.draw_value(0..block_count * BLOCK_SIZE_BYTES)).collect();
            let history = FileHistory::new(CellLayout::new(file_id, block_count, offsets));
            let history =
                FileHistory { has_unordered_blocks: self.cluster.settings.buffer_shared_writes, ..history }.into();
            let file = Arc::new(TrackedFile { path: format!("/file-{file_id}"), history, layouts: Mutex::default() });
            files.active.push(file.clone());
            files.all.push(file);
        }
        world.draw_item(&files.active).expect("a file was just added")
    }

    /// Returns the start of a random cell, if its last mutation is a saved write.
    pub fn draw_saved_data(&self) -> Option<SavedData> {
        let world = &self.cluster.world;
        let file = world.draw_item(&self.files.lock().all)?;
        let history = file.history.lock();
        let cell = world.draw_value(0..history.layout.get_cell_count());
        let id = history.find_last_saved_write(cell)?;
        let bytes = *history.layout.encode_cells(id, cell..cell + 1).first_chunk()?;
        let layout = file.layouts.lock()[&id];
        Some(SavedData { layout, offset: history.layout.get_offsets(cell..cell + 1).start, bytes })
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let tracked_file = self.draw_file();
        let is_write_only = world.draw_bool(self.write_only_probability);
        let is_writable = is_write_only || world.draw_bool(0.75);
        let mut next_cell_index = 0;
        let mut handle = Handle::open(cluster, client, &tracked_file, is_writable, self.zeroing_probability).await?;
        for _ in 0..world.draw_option([1, 3, 8, 20]) {
            wait_between_calls(cluster).await;
            let mut cells = handle.draw_cells();
            if is_write_only && (1..handle.cell_count).contains(&next_cell_index) {
                cells = next_cell_index..handle.cell_count.min(next_cell_index + world.draw_value(1..=2));
            }
            next_cell_index = cells.end;
            match world.draw_value(0..10) {
                _ if is_writable && world.draw_bool(self.zeroing_probability) => {
                    handle.mutate(world.draw_option([Effect::PunchHole, Effect::SetSize]), cells).await;
                }
                0..4 if is_writable => handle.mutate(Effect::Write, cells).await,
                4..6 if is_writable => handle.sync().await,
                6 => handle.query_size(client).await,
                _ if is_write_only => handle.mutate(Effect::Write, cells).await,
                _ => handle.read(cells).await,
            }
        }
        handle.close().await;
        Some(())
    }
}

impl Workload for FileWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let files = self.files.lock().all.clone();
            for file in files {
                let handle =
                    Handle::open(&self.cluster, &client, &file, true, 0.0).await.expect("errors are forbidden");
                handle.read(0..handle.cell_count).await;
                handle.query_size(&client).await;
                handle.close().await;
                let result = file.history.lock().check();
                file.require_valid(result);
            }
        })
    }
}

impl TrackedFile {
    fn require_valid<T>(&self, result: Result<T, String>) -> T {
        result.unwrap_or_else(|violation| panic!("{}: {violation}", self.path))
    }

    /// Records the start of a call, and returns the mutation's ID.
    fn start_mutation(&self, cluster: &Cluster, effect: Effect, cells: Range<usize>) -> usize {
        let mutations = &mut self.history.lock().mutations;
        let mutation = Mutation { effect, cells, ticks: cluster.take_tick()..NEVER, is_saved: false };
        tracing::info!("{}: mutation {} starts: {mutation:?}", self.path, mutations.len());
        mutations.push(mutation);
        mutations.len() - 1
    }

    fn finish_mutation(&self, cluster: &Cluster, id: usize) {
        let tick = cluster.take_tick();
        self.history.lock().finish_mutation(id, tick);
        tracing::info!("{}: mutation {id} returned at tick {tick}", self.path);
    }

    fn mark_saved(&self, cluster: &Cluster, ids: &[usize]) {
        tracing::info!("{}: mutations {ids:?} are saved", self.path);
        for &id in ids {
            // With `buffer_shared_writes`, a write takes effect at any time until it is saved.
            let mutation = &mut self.history.lock().mutations[id];
            (mutation.ticks.end, mutation.is_saved) = (mutation.ticks.end.min(cluster.take_tick()), true);
            cluster.world.record_coverage("workload: write saved");
            cluster.save_events.notify_waiters();
        }
    }
}

/// An open file that records its calls.
struct Handle<'a> {
    cluster: &'a Cluster,
    tracked_file: &'a TrackedFile,
    file: File,
    cell_count: usize,
    /// The mutations that the next successful sync saves.
    unsaved_ids: Vec<usize>,
}

impl<'a> Handle<'a> {
    async fn open(
        cluster: &'a Cluster,
        client: &Client,
        tracked_file: &'a TrackedFile,
        is_writable: bool,
        truncation_probability: f64,
    ) -> Option<Self> {
        let (path, cell_count) = (&tracked_file.path, tracked_file.history.lock().layout.get_cell_count());
        let is_created = tracked_file.history.lock().mutations.iter().skip(1).any(|mutation| mutation.is_saved);
        let mut unsaved_ids = Vec::new();
        let file = if !is_writable && is_created {
            cluster.check_result(client.open_path(path, OpenOptions::READ).await)?
        } else if cluster.world.draw_bool(truncation_probability) {
            let id = tracked_file.start_mutation(cluster, Effect::SetSize, 0..cell_count);
            let file = cluster
                .check_result(client.open_path(path, OpenOptions { truncate: true, ..OpenOptions::CREATE }).await)?;
            tracked_file.finish_mutation(cluster, id);
            unsaved_ids.push(id);
            file
        } else {
            open_or_create(cluster, client, path).await?
        };
        tracing::info!("{path}: opened data_id {}, is_writable {is_writable}", file.get_layout().data_id);
        Some(Self { cluster, tracked_file, file, cell_count, unsaved_ids })
    }

    fn draw_cells(&self) -> Range<usize> {
        let world = &self.cluster.world;
        let start = if world.draw_bool(0.2) { 0 } else { world.draw_value(0..self.cell_count) };
        let max_length = world.draw_option([1, 3, 6, self.cell_count]);
        start..self.cell_count.min(start + world.draw_value(1..=max_length))
    }

    fn get_offsets(&self, cells: &Range<usize>) -> Range<u64> {
        self.tracked_file.history.lock().layout.get_offsets(cells.clone())
    }

    async fn mutate(&mut self, effect: Effect, mut cells: Range<usize>) {
        if effect == Effect::SetSize {
            cells.end = self.cell_count;
        }
        let offsets = self.get_offsets(&cells);
        let id = self.tracked_file.start_mutation(self.cluster, effect, cells.clone());
        let result = match effect {
            Effect::Write => {
                let data = self.tracked_file.history.lock().layout.encode_cells(id, cells);
                self.file.write(offsets.start, data.into()).await
            }
            Effect::PunchHole => self.file.punch_hole(offsets.start, offsets.end - offsets.start).await,
            Effect::SetSize => self.file.set_size(offsets.start).await,
        };
        if self.cluster.check_result(result).is_some() {
            if effect == Effect::SetSize || !self.cluster.settings.buffer_shared_writes {
                self.tracked_file.finish_mutation(self.cluster, id);
            }
            self.tracked_file.layouts.lock().insert(id, self.file.get_layout());
            self.unsaved_ids.push(id);
        }
    }

    async fn sync(&mut self) {
        let ids = std::mem::take(&mut self.unsaved_ids);
        if self.cluster.check_result(self.file.sync().await).is_some() {
            self.tracked_file.mark_saved(self.cluster, &ids);
        }
    }

    async fn close(self) {
        if self.cluster.check_result(self.file.close().await).is_some() {
            self.tracked_file.mark_saved(self.cluster, &self.unsaved_ids);
        }
    }

    async fn read(&self, cells: Range<usize>) {
        let (offsets, start_tick) = (self.get_offsets(&cells), self.cluster.take_tick());
        tracing::info!(
            "{}: read of cells {cells:?} (offsets {offsets:?}) starts at tick {start_tick}",
            self.tracked_file.path
        );
        if let Some(data) = read_bytes(self.cluster, &self.file, offsets.start, offsets.end - offsets.start).await {
            let mut history = self.tracked_file.history.lock();
            let ticks = start_tick..self.cluster.take_tick();
            self.tracked_file.require_valid(history.add_read(cells, &data, ticks));
            tracing::info!("{}: {:?}", self.tracked_file.path, history.reads.last());
            self.cluster.world.record_coverage("workload: read checked");
        }
    }

    async fn query_size(&self, client: &Client) {
        let start_tick = self.cluster.take_tick();
        let result = match self.cluster.world.draw_bool(0.5) {
            true => self.file.get_size().await,
            false => client.resolve_path(&self.tracked_file.path).await.map(|attributes| attributes.size),
        };
        if let Some(size) = self.cluster.check_result(result) {
            let mut history = self.tracked_file.history.lock();
            let cell_count = self.tracked_file.require_valid(history.layout.count_cells(size));
            let ticks = start_tick..self.cluster.take_tick();
            tracing::info!("{}: the size is {cell_count} cells during ticks {ticks:?}", self.tracked_file.path);
            history.sizes.push(SizeObservation { min_cell_count: cell_count, max_cell_count: cell_count, ticks });
        }
    }
}
