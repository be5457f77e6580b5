//! A file whose calls are recorded in a history, from all clients.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use epochfs_client::{Client, File, OpenOptions};
use epochfs_map::Layout;
use parking_lot::Mutex;

use super::{open_or_create, read_bytes};
use crate::cluster::Cluster;
use crate::copies::SavedData;
use crate::history::{CellLayout, Effect, FileHistory, Mutation, NEVER, SizeObservation};

pub(super) struct TrackedFile {
    path: String,
    /// Set when an open has succeeded.
    is_created: AtomicBool,
    history: Mutex<FileHistory>,
    /// The layout under which each write was sent, by mutation ID.
    layouts: Mutex<BTreeMap<usize, Layout>>,
}

impl TrackedFile {
    pub fn new(cluster: &Cluster, path: String, layout: CellLayout) -> Self {
        let has_unordered_blocks = cluster.settings.buffer_shared_writes;
        let history = FileHistory { has_unordered_blocks, ..FileHistory::new(layout) };
        Self { path, is_created: AtomicBool::new(false), history: history.into(), layouts: Mutex::default() }
    }

    /// Returns the start of a random cell, if its last mutation is a saved write.
    pub fn draw_saved_data(&self, cluster: &Cluster) -> Option<SavedData> {
        let history = self.history.lock();
        let cell = cluster.world.draw_value(0..history.layout.get_cell_count());
        let id = history.find_last_saved_write(cell)?;
        let bytes = *history.layout.encode_cells(id, cell..cell + 1).first_chunk()?;
        let layout = self.layouts.lock()[&id];
        Some(SavedData { layout, offset: history.layout.get_offsets(cell..cell + 1).start, bytes })
    }

    /// Reads the whole file, and checks its history.
    pub async fn check_final_state(&self, cluster: &Cluster, client: &Client) {
        let handle = Handle::open(cluster, client, self, true, 0.0).await.expect("errors are forbidden");
        if !handle.read(0..handle.cell_count).await {
            // Some data was discarded, and the other blocks must still be readable.
            let blocks = Vec::from_iter(self.history.lock().layout.iter_blocks());
            for cells in blocks {
                handle.read(cells).await;
            }
        }
        handle.query_size(client).await;
        handle.close().await;
        let result = self.history.lock().check();
        self.require_valid(result);
    }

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
pub(super) struct Handle<'a> {
    cluster: &'a Cluster,
    tracked_file: &'a TrackedFile,
    pub file: File,
    pub cell_count: usize,
    /// The mutations that the next successful sync saves.
    unsaved_ids: Vec<usize>,
}

impl<'a> Handle<'a> {
    pub async fn open(
        cluster: &'a Cluster,
        client: &Client,
        tracked_file: &'a TrackedFile,
        is_writable: bool,
        truncation_probability: f64,
    ) -> Option<Self> {
        let (path, cell_count) = (&tracked_file.path, tracked_file.history.lock().layout.get_cell_count());
        let mut unsaved_ids = Vec::new();
        let file = if !is_writable && tracked_file.is_created.load(Ordering::Relaxed) {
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
        tracked_file.is_created.store(true, Ordering::Relaxed);
        tracing::info!("{path}: opened data_id {}, is_writable {is_writable}", file.get_layout().data_id);
        Some(Self { cluster, tracked_file, file, cell_count, unsaved_ids })
    }

    pub fn draw_cells(&self) -> Range<usize> {
        let world = &self.cluster.world;
        let start = if world.draw_bool(0.2) { 0 } else { world.draw_value(0..self.cell_count) };
        let max_length = world.draw_option([1, 3, 6, self.cell_count]);
        start..self.cell_count.min(start + world.draw_value(1..=max_length))
    }

    fn get_offsets(&self, cells: &Range<usize>) -> Range<u64> {
        self.tracked_file.history.lock().layout.get_offsets(cells.clone())
    }

    pub async fn mutate(&mut self, effect: Effect, mut cells: Range<usize>) {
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
            self.record_success(id, effect);
        }
    }

    /// Appends one cell. The file's cells must have equal sizes, and at least one must lie beyond its end.
    pub async fn append(&mut self) {
        let (cluster, file) = (self.cluster, self.tracked_file);
        let id = file.start_mutation(cluster, Effect::Write, self.cell_count..self.cell_count);
        let data = file.history.lock().layout.encode_cells(id, 0..1);
        if let Some(offset) = cluster.check_result(self.file.append(data.into()).await) {
            tracing::info!("{}: mutation {id} appended at offset {offset}", file.path);
            let result = file.history.lock().add_append_offset(id, offset, cluster.take_tick());
            file.require_valid(result);
            self.record_success(id, Effect::Write);
        }
    }

    fn record_success(&mut self, id: usize, effect: Effect) {
        if effect == Effect::SetSize || !self.cluster.settings.buffer_shared_writes {
            self.tracked_file.finish_mutation(self.cluster, id);
        }
        self.tracked_file.layouts.lock().insert(id, self.file.get_layout());
        self.unsaved_ids.push(id);
    }

    pub async fn sync(&mut self) {
        let ids = std::mem::take(&mut self.unsaved_ids);
        if self.cluster.check_result(self.file.sync().await).is_some() {
            self.tracked_file.mark_saved(self.cluster, &ids);
        }
    }

    pub async fn close(self) {
        if self.cluster.check_result(self.file.close().await).is_some() {
            self.tracked_file.mark_saved(self.cluster, &self.unsaved_ids);
        }
    }

    /// Returns whether the read succeeded.
    pub async fn read(&self, cells: Range<usize>) -> bool {
        self.read_data(cells).await.is_some()
    }

    /// Returns `None` after a permitted error.
    pub async fn read_data(&self, cells: Range<usize>) -> Option<Vec<u8>> {
        let (offsets, start_tick) = (self.get_offsets(&cells), self.cluster.take_tick());
        tracing::info!(
            "{}: read of cells {cells:?} (offsets {offsets:?}) starts at tick {start_tick}",
            self.tracked_file.path
        );
        let data = read_bytes(self.cluster, &self.file, offsets.start, offsets.end - offsets.start).await;
        data.inspect(|data| self.record_read(cells, data, start_tick))
    }

    /// Records a read of `cells` that has started at `start_tick`, and returns `data` now.
    pub fn record_read(&self, cells: Range<usize>, data: &[u8], start_tick: u64) {
        let mut history = self.tracked_file.history.lock();
        let ticks = start_tick..self.cluster.take_tick();
        self.tracked_file.require_valid(history.add_read(cells, data, ticks));
        tracing::info!("{}: {:?}", self.tracked_file.path, history.reads.last());
        self.cluster.world.record_coverage("workload: read checked");
    }

    pub async fn query_size(&self, client: &Client) {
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
