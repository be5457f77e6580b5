//! The record of what clients did to one file, and the checks of promises 1 and 2 against it.
//!
//! A file is divided into cells, and every operation covers whole cells. The bytes of a cell identify the write that
//! stored them. The checks require that each block, and the size, behave like a linearizable object. The one exception
//! is that a write which was never reported as saved may disappear.

mod blocks;
mod cells;
mod sizes;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use cells::{CellLayout, CellValue};

/// Position of an event in the order of all events of a simulation.
pub type Tick = u64;

/// The end of an operation that has failed or not returned, and that can therefore take effect at any later time.
pub const NEVER: Tick = Tick::MAX;

/// What a [`Mutation`] does to its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Stores data that names the mutation.
    Write,
    /// Stores zeros, and keeps the size.
    PunchHole,
    /// Sets the size to the start of the first cell. The mutation covers all later cells.
    SetSize,
}

/// A call that changes the file.
#[derive(Clone, Debug)]
pub struct Mutation {
    /// The kind of call.
    pub effect: Effect,
    /// The affected cells. Until its offset is known, an append has the empty range after the last cell.
    pub cells: Range<usize>,
    /// From the call to its successful return.
    pub ticks: Range<Tick>,
    /// Whether the file system has promised to keep it.
    pub is_saved: bool,
}

/// The result of a read.
#[derive(Clone, Debug)]
pub struct Read {
    /// Index of the cell of the first value.
    pub first_cell: usize,
    /// The returned cells.
    pub values: Vec<CellValue>,
    /// From the call to its return.
    pub ticks: Range<Tick>,
}

/// What a call revealed about the size, in cells.
#[derive(Clone, Debug)]
pub struct SizeObservation {
    /// The size was at least this.
    pub min_cell_count: usize,
    /// The size was at most this.
    pub max_cell_count: usize,
    /// From the call to its return.
    pub ticks: Range<Tick>,
}

/// All calls on one file.
#[derive(Debug)]
pub struct FileHistory {
    /// The file's cells.
    pub layout: CellLayout,
    /// The index is the ID that [`CellValue::Data`] names. The first mutation is the creation of the file.
    pub mutations: Vec<Mutation>,
    /// The reads that succeeded.
    pub reads: Vec<Read>,
    /// What reads and size queries revealed about the size.
    pub sizes: Vec<SizeObservation>,
    /// Whether the blocks of one write can arrive in any order, as with `buffer_shared_writes`.
    pub has_unordered_blocks: bool,
}

impl Mutation {
    /// Returns the size in cells that the file has at least, directly after the mutation.
    fn get_resulting_size(&self) -> usize {
        match self.effect {
            Effect::Write => self.cells.end,
            Effect::PunchHole => 0,
            Effect::SetSize => self.cells.start,
        }
    }
}

/// Returns whether the operation during `first` ended before the one during `second` started.
fn precedes(first: &Range<Tick>, second: &Range<Tick>) -> bool {
    first.end < second.start
}

impl FileHistory {
    /// Creates the history of an empty file.
    pub fn new(layout: CellLayout) -> Self {
        let creation =
            Mutation { effect: Effect::SetSize, cells: 0..layout.get_cell_count(), ticks: 0..0, is_saved: true };
        Self { layout, mutations: vec![creation], reads: Vec::new(), sizes: Vec::new(), has_unordered_blocks: false }
    }

    /// Records that mutation `id` returned at `tick`. If it has certainly shrunk the file, that saves it.
    pub fn finish_mutation(&mut self, id: usize, tick: Tick) {
        self.mutations[id].ticks.end = tick;
        self.mutations[id].is_saved |= self.is_certain_shrink(id);
    }

    /// Returns whether mutation `id` sets a size below that of a saved mutation, which no other one can have undone.
    fn is_certain_shrink(&self, id: usize) -> bool {
        let Mutation { effect: Effect::SetSize, cells, ticks, .. } = &self.mutations[id] else { return false };
        let other_mutations = || self.mutations[..id].iter().chain(&self.mutations[id + 1..]);
        let is_truncation = |other: &&Mutation| other.effect == Effect::SetSize && other.cells.start <= cells.start;
        other_mutations().any(|extension| {
            extension.is_saved
                && extension.get_resulting_size() > cells.start
                && precedes(&extension.ticks, ticks)
                && other_mutations().filter(is_truncation).all(|other| precedes(&other.ticks, &extension.ticks))
        })
    }

    /// Records a read of `cells` that returned `data`, and fails if a cell is not exactly what some write stored.
    pub fn add_read(&mut self, cells: Range<usize>, data: &[u8], ticks: Range<Tick>) -> Result<(), String> {
        let values = self.layout.decode_cells(cells.clone(), data)?;
        for (cell, value) in (cells.start..).zip(&values) {
            if let CellValue::Data(id) = *value {
                self.locate_append(id, cell);
            }
        }
        let end_cell = cells.start + values.len();
        let min_cell_count = if values.is_empty() { 0 } else { end_cell };
        let max_cell_count = if end_cell < cells.end { end_cell } else { usize::MAX };
        self.sizes.push(SizeObservation { min_cell_count, max_cell_count, ticks: ticks.clone() });
        self.reads.push(Read { first_cell: cells.start, values, ticks });
        Ok(())
    }

    /// Records that the append `id` returned `offset` at `tick`, which was therefore the size during the call.
    pub fn add_append_offset(&mut self, id: usize, offset: u64, tick: Tick) -> Result<(), String> {
        let cell = self.layout.count_cells(offset)?;
        self.locate_append(id, cell);
        let Mutation { cells, ticks, .. } = &self.mutations[id];
        self.sizes.push(SizeObservation { min_cell_count: cell, max_cell_count: cell, ticks: ticks.start..tick });
        if cells.start == cell { Ok(()) } else { Err(format!("append {id} returned cell {cell}, and is in {cells:?}")) }
    }

    /// Sets the cell of mutation `id`, if it is an append whose offset is unknown.
    fn locate_append(&mut self, id: usize, cell: usize) {
        if let Some(append) = self.mutations.get_mut(id).filter(|mutation| mutation.cells.is_empty()) {
            append.cells = cell..cell + 1;
        }
    }

    /// Returns the ID of the saved write that `cell` must hold, if it follows every other mutation of the cell.
    pub fn find_last_saved_write(&self, cell: usize) -> Option<usize> {
        let mut mutations = self.mutations.iter().enumerate().filter(|(_, mutation)| mutation.cells.contains(&cell));
        let (id, write) = mutations.next_back().filter(|(_, last)| last.effect == Effect::Write && last.is_saved)?;
        mutations.all(|(_, other)| precedes(&other.ticks, &write.ticks)).then_some(id)
    }

    /// Returns the first violation.
    pub fn check(&self) -> Result<(), String> {
        self.layout.iter_blocks().try_for_each(|cells| blocks::check_block(self, cells))?;
        self.sizes.iter().try_for_each(|observation| sizes::check_size(self, observation))
    }

    fn describe_mutation(&self, id: usize) -> String {
        format!("mutation {id} {:?}", self.mutations[id])
    }
}
