//! Keeps the journal and the snapshot in two directories, so that the store survives the loss of either.
//!
//! A new mirror gets the journal from a new file on, and is *complete* once it has a snapshot that precedes that file.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::StoreError;
use crate::directories::directory::Directory;
use crate::directories::stall::OperationKind;
use crate::format::journal::{Journal, JournalStart, remove_index_files};
use crate::format::roster::IndexLayout;
use crate::log::tail::Log;

const MIRROR_COUNT: usize = 2;

#[derive(Clone)]
struct Mirror {
    directory: Arc<Directory>,
    /// An operation that hangs keeps its lock. The mirror is then dropped.
    journal: Arc<Mutex<Journal>>,
    is_complete: bool,
}

pub(crate) struct Mirrors {
    log: Arc<Log>,
    store_id: u64,
    /// The complete ones are first. It is locked during each change of a journal file or a label.
    mirrors: tokio::sync::Mutex<Vec<Mirror>>,
    /// Whether a mirror may be added. A new journal file ends the evidence that the directories are copies.
    pub may_grow: AtomicBool,
}

impl Mirrors {
    pub fn new(log: Arc<Log>, store_id: u64, journals: Vec<Journal>) -> Self {
        let create_mirror = |journal: Journal| Mirror {
            directory: log.files.directories[journal.home_index].clone(),
            journal: Arc::new(Mutex::new(journal)),
            is_complete: true,
        };
        let mirrors = Vec::from_iter(journals.into_iter().map(create_mirror)).into();
        Self { log, store_id, mirrors, may_grow: AtomicBool::new(false) }
    }

    /// Returns a guard that excludes the journal's changes of labels.
    pub async fn lock_labels(&self) -> impl Send {
        self.mirrors.lock().await
    }

    /// Runs `operation` on each journal, and drops the mirrors in which it fails, except for the last complete one.
    async fn change_journals<T: Send + 'static>(
        &self,
        mirrors: &mut Vec<Mirror>,
        operation_size: (OperationKind, u64),
        operation: impl FnOnce(&mut Journal) -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> Result<T, StoreError> {
        let changes = mirrors.iter().map(|mirror| {
            let (journal, operation) = (mirror.journal.clone(), operation.clone());
            self.log.run_sized_write(&mirror.directory, operation_size, move |_, _| operation(&mut journal.lock()))
        });
        let results = join_all(changes).await;
        if let Some(error) =
            results.iter().filter_map(|result| result.as_ref().err()).find(|error| !error.is_out_of_space())
        {
            return Err(error.clone());
        }
        let is_changed = Vec::from_iter(results.iter().map(|result| matches!(result, Ok(Some(_)))));
        let find_complete_mirror = |predicate: &dyn Fn(usize) -> bool| {
            (0..mirrors.len()).find(|index| mirrors[*index].is_complete && predicate(*index))
        };
        let index = find_complete_mirror(&|index| is_changed[index])
            .or_else(|| find_complete_mirror(&|index| results[index].is_err()))
            .ok_or(StoreError::IndexLost)?;
        let is_kept = |other_index: &usize| *other_index == index || (is_changed[index] && is_changed[*other_index]);
        if !(0..mirrors.len()).all(|index| is_kept(&index)) {
            record_coverage("store_mirror_dropped");
            *mirrors = (0..mirrors.len()).filter(is_kept).map(|index| mirrors[index].clone()).collect();
        }
        self.publish_layout(mirrors)?;
        let result = results.into_iter().nth(index).expect("each mirror has a result");
        result.map(|value| value.expect("the mirror has not failed"))
    }

    /// Makes `mirrors` the layout of the next roster.
    fn publish_layout(&self, mirrors: &[Mirror]) -> Result<(), StoreError> {
        let overflow_indexes = mirrors.first().map(|mirror| mirror.journal.lock().overflow_indexes.clone());
        let state = &mut *self.log.state.lock();
        let complete_mirrors = mirrors.iter().filter(|mirror| mirror.is_complete && mirror.directory.is_writable());
        let mirror_indexes = Vec::from_iter(complete_mirrors.map(|mirror| mirror.directory.index));
        if mirror_indexes.is_empty() {
            return Err(StoreError::IndexLost);
        }
        let layout = IndexLayout { mirror_indexes, overflow_indexes: overflow_indexes.unwrap_or_default() };
        if state.layout != layout {
            state.layout = layout;
            self.log.record_change(state);
        }
        Ok(())
    }

    /// Writes and syncs a frame of `record_count` records. Returns the bytes that it took in one mirror.
    ///
    /// The records are durable once the roster is saved too.
    pub async fn append_frame(&self, body: Bytes, record_count: u64) -> Result<u64, StoreError> {
        let (mirrors, journal_bytes) = (&mut *self.mirrors.lock().await, self.log.geometry.journal_bytes);
        loop {
            let (body, may_overflow) = (body.clone(), mirrors.len() == 1);
            let operation_size = (OperationKind::JournalWrite, body.len() as u64);
            let append =
                move |journal: &mut Journal| journal.append_frame(&body, record_count, journal_bytes, may_overflow);
            match self.change_journals(mirrors, operation_size, append).await {
                // The journal can continue in the directory of a former mirror.
                Err(error) if error.is_out_of_space() && !may_overflow => self.log.save_roster().await?,
                result => return result,
            }
        }
    }

    /// Returns a directory that should get a mirror: the first with room, on another file system if there is one.
    fn select_new_directory(&self) -> Option<&Arc<Directory>> {
        let (state, directories) = (self.log.state.lock(), &self.log.files.directories);
        let mirrors =
            state.layout.mirror_indexes.iter().map(|index| &directories[*index]).filter(|item| item.is_active());
        let is_needed = state.has_roster
            && self.may_grow.load(Ordering::Relaxed)
            && mirrors.clone().count() < MIRROR_COUNT
            && is_safeguard_enabled(Safeguard::IndexMirror);
        let has_room = |item: &&Arc<Directory>| {
            item.is_active() && !state.layout.contains(item.index) && state.allocator.has_room_for_index(item.index)
        };
        let candidates = directories.iter().filter(|_| is_needed).filter(has_room);
        candidates.min_by_key(|item| mirrors.clone().any(|mirror| mirror.shares_file_system(item)))
    }

    /// Returns whether a snapshot would add a mirror, remove one, or end an overflow.
    pub fn needs_snapshot(&self) -> bool {
        let IndexLayout { mirror_indexes, overflow_indexes } = self.log.state.lock().layout.clone();
        let active_count =
            mirror_indexes.iter().filter(|index| self.log.files.directories[**index].is_active()).count();
        !overflow_indexes.is_empty()
            || (1..mirror_indexes.len()).contains(&active_count)
            || self.select_new_directory().is_some()
    }

    /// Starts the next journal file. Returns that point, and the directories that need a snapshot of it.
    pub async fn begin_snapshot(&self) -> Result<(JournalStart, Vec<Arc<Directory>>), StoreError> {
        let (mirrors, journal_bytes) = (&mut *self.mirrors.lock().await, self.log.geometry.journal_bytes);
        let start_file = move |journal: &mut Journal| journal.start_next_file(journal_bytes);
        let start = self.change_journals(mirrors, (OperationKind::Probe, u64::MAX), start_file).await?;
        if let Some(directory) = self.select_new_directory() {
            // The saved roster must not name the directory while it lacks its former snapshot.
            self.log.save_roster().await?;
            let (files, store_id, index) = (self.log.files.clone(), self.store_id, directory.index);
            let create = move |disk: &Arc<_>| {
                remove_index_files(disk).and_then(|()| Journal::create(files, index, store_id, start))
            };
            match self.log.run_write(directory, OperationKind::Probe, create).await {
                Err(error) if error.is_out_of_space() => {}
                result => mirrors.extend(result?.map(|journal| Mirror {
                    directory: directory.clone(),
                    journal: Arc::new(Mutex::new(journal)),
                    is_complete: false,
                })),
            }
        }
        let has_active_mirror = mirrors.iter().any(|mirror| mirror.directory.is_active());
        let targets = mirrors.iter().filter(|mirror| mirror.directory.is_active() || !has_active_mirror);
        Ok((start, targets.map(|mirror| mirror.directory.clone()).collect()))
    }

    /// Keeps only the mirrors in `published_indexes`, which have a snapshot of `start`. Without any, it keeps the complete ones.
    pub async fn finish_snapshot(&self, start: JournalStart, published_indexes: &[usize]) -> Result<(), StoreError> {
        let mirrors = &mut *self.mirrors.lock().await;
        let is_published =
            |mirror: &Mirror| published_indexes.contains(&mirror.directory.index) && mirror.directory.is_writable();
        if !mirrors.iter().any(is_published) {
            mirrors.retain(|mirror| mirror.is_complete);
            return Ok(());
        }
        mirrors.retain(is_published);
        mirrors.iter_mut().for_each(|mirror| mirror.is_complete = true);
        let has_roster = self.log.state.lock().has_roster;
        let remove_files = move |journal: &mut Journal| journal.finish_overflow(start.number, has_roster);
        self.change_journals(mirrors, (OperationKind::Probe, u64::MAX), remove_files).await?;
        self.log.save_roster().await?;
        let layout = self.log.state.lock().layout.clone();
        for directory in self.log.files.directories.iter().filter(|item| has_roster && !layout.contains(item.index)) {
            self.log.run_write(directory, OperationKind::Probe, remove_index_files).await?;
        }
        Ok(())
    }
}
