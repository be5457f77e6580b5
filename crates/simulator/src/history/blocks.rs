//! Checks that one order of the mutations of a block explains every read of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{CellValue, Effect, FileHistory, Mutation, Read, Tick, precedes};

/// The mutations that touch one block, with what the reads imply about their order.
struct BlockOrder<'a> {
    history: &'a FileHistory,
    /// For each mutation, the ticks within which it took effect. A read that returns it ends them.
    effect_ticks: BTreeMap<usize, Range<Tick>>,
    /// For each mutation, those that took effect earlier, each with the read that implies it.
    predecessors: BTreeMap<usize, BTreeMap<usize, Option<&'a Read>>>,
}

/// Returns the cells of `block` that `read` returned, with their values.
fn iter_values<'a>(read: &'a Read, block: &'a Range<usize>) -> impl Iterator<Item = (usize, CellValue)> + 'a {
    (read.first_cell..).zip(read.values.iter().copied()).filter(|(cell, _)| block.contains(cell))
}

pub(super) fn check_block(history: &FileHistory, block: Range<usize>) -> Result<(), String> {
    let touches_block = |mutation: &Mutation| mutation.cells.start < block.end && block.start < mutation.cells.end;
    let mutations = history.mutations.iter().enumerate().filter(|(_, mutation)| touches_block(mutation));
    let effect_ticks = mutations.map(|(id, mutation)| (id, mutation.ticks.clone())).collect();
    let mut order = BlockOrder { history, effect_ticks, predecessors: BTreeMap::new() };
    history.reads.iter().try_for_each(|read| order.narrow_effect_ticks(read, &block))?;
    order.add_time_order();
    history.reads.iter().try_for_each(|read| order.add_read_order(read, &block))?;
    let mut finished_ids = BTreeSet::new();
    order.effect_ticks.keys().try_for_each(|&id| order.find_cycle(id, &mut Vec::new(), &mut finished_ids))
}

impl<'a> BlockOrder<'a> {
    fn narrow_effect_ticks(&mut self, read: &Read, block: &Range<usize>) -> Result<(), String> {
        for (cell, value) in iter_values(read, block) {
            let CellValue::Data(id) = value else { continue };
            let is_possible = self.history.mutations.get(id).is_some_and(|write| {
                write.effect == Effect::Write && write.cells.contains(&cell) && !precedes(&read.ticks, &write.ticks)
            });
            let ticks = self.effect_ticks.get_mut(&id).filter(|_| is_possible);
            let ticks =
                ticks.ok_or_else(|| format!("wrong bytes: mutation {id} did not write cell {cell} of {read:?}"))?;
            ticks.end = ticks.end.min(read.ticks.end);
        }
        Ok(())
    }

    fn add_time_order(&mut self) {
        for (&id, ticks) in &self.effect_ticks {
            let earlier_mutations = self.effect_ticks.iter().filter(|(_, other_ticks)| precedes(other_ticks, ticks));
            self.predecessors.insert(id, earlier_mutations.map(|(&other_id, _)| (other_id, None)).collect());
        }
    }

    /// Orders the write that `read` returned for a cell after every other one that the read must have seen there.
    fn add_read_order(&mut self, read: &'a Read, block: &Range<usize>) -> Result<(), String> {
        let values: Vec<_> = iter_values(read, block).collect();
        if values.is_empty() {
            return Ok(());
        }
        let is_returned = |id| values.iter().any(|(_, value)| *value == CellValue::Data(id));
        let is_visible =
            |id: usize, ticks| is_returned(id) || self.history.mutations[id].is_saved && precedes(ticks, &read.ticks);
        let visible_ids: Vec<_> =
            self.effect_ticks.iter().filter(|(id, ticks)| is_visible(**id, ticks)).map(|(id, _)| *id).collect();
        for (cell, value) in values {
            let covering_ids =
                visible_ids.iter().copied().filter(|&id| self.history.mutations[id].cells.contains(&cell));
            match value {
                CellValue::Zeros => self.check_zeros(read, cell, covering_ids)?,
                CellValue::Data(id) => {
                    let predecessors = self.predecessors.entry(id).or_default();
                    for other_id in covering_ids.filter(|&other_id| other_id != id) {
                        predecessors.entry(other_id).or_insert(Some(read));
                    }
                }
            }
        }
        Ok(())
    }

    /// Checks that a mutation can have left zeros in `cell` after all saved writes among `visible_ids`.
    fn check_zeros(&self, read: &Read, cell: usize, visible_ids: impl Iterator<Item = usize>) -> Result<(), String> {
        let mutations = &self.history.mutations;
        let visible_writes = visible_ids.filter(|&id| mutations[id].effect == Effect::Write && mutations[id].is_saved);
        let last_write_id = visible_writes.max_by_key(|&id| mutations[id].ticks.start);
        let mut sources = mutations.iter().filter(|source| {
            source.effect != Effect::Write
                && source.cells.contains(&cell)
                && !precedes(&read.ticks, &source.ticks)
                && last_write_id.is_none_or(|id| !precedes(&source.ticks, &mutations[id].ticks))
        });
        // After a truncation, the cell is a hole only if the file has grown past it without a write to it.
        let creates_hole = |truncation: &Mutation, extension: &Mutation| {
            let fills_cell = extension.effect == Effect::Write && extension.cells.contains(&cell);
            let can_be_between =
                !precedes(&extension.ticks, &truncation.ticks) && !precedes(&read.ticks, &extension.ticks);
            let may_be_partial = self.history.has_unordered_blocks && !precedes(&extension.ticks, &read.ticks);
            let leaves_data =
                fills_cell && extension.is_saved && !may_be_partial && precedes(&truncation.ticks, &extension.ticks);
            extension.get_resulting_size() > cell && can_be_between && !leaves_data
        };
        if sources.any(|source| {
            source.effect == Effect::PunchHole || mutations.iter().any(|other| creates_hole(source, other))
        }) {
            return Ok(());
        }
        let expected = last_write_id.map_or("data or a short read".to_owned(), |id| self.history.describe_mutation(id));
        Err(format!("zeros in cell {cell} of {read:?}; expected {expected}"))
    }

    /// Searches depth first for a cycle through the predecessors of `id`, which `path` leads to.
    fn find_cycle(&self, id: usize, path: &mut Vec<usize>, finished_ids: &mut BTreeSet<usize>) -> Result<(), String> {
        if finished_ids.contains(&id) {
            return Ok(());
        }
        path.push(id);
        // Preferring a predecessor on the path keeps the reported cycle short.
        if let Some(index) = path.iter().rposition(|other_id| self.predecessors[&id].contains_key(other_id)) {
            return Err(self.describe_cycle(&path[index..]));
        }
        self.predecessors[&id].keys().rev().try_for_each(|&other_id| self.find_cycle(other_id, path, finished_ids))?;
        path.pop();
        finished_ids.insert(id);
        Ok(())
    }

    fn describe_cycle(&self, cycle: &[usize]) -> String {
        let mut text = "stale read or mixed block: no order of the mutations explains the reads".to_owned();
        for (&id, &earlier_id) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            let reason = match self.predecessors[&id][&earlier_id] {
                Some(read) => format!("{read:?}"),
                None => format!("its effect during ticks {:?}", self.effect_ticks[&earlier_id]),
            };
            text += &format!(
                "\n  {} follows mutation {earlier_id} because of {reason}",
                self.history.describe_mutation(id)
            );
        }
        text
    }
}
