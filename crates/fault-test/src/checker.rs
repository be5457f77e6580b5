//! Checks a history against the promises.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::history::{BlockValue, Event, FIRST_VICTIM_THREAD_ID, Operation};

/// What the faults of a run allow.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Tolerance {
    /// Largest difference between the clients' clocks
    #[arg(long, default_value_t = 0)]
    pub clock_skew_microseconds: u64,
    /// All members of a group may have lost power together, so unsaved writes may fail or disappear
    #[arg(long)]
    pub allow_unsaved_loss: bool,
}

impl Tolerance {
    fn may_lose_unsaved_writes(self, event: &Event) -> bool {
        self.allow_unsaved_loss || event.thread_id >= FIRST_VICTIM_THREAD_ID
    }
}

/// The result of a check.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub block_write_count: u64,
    pub block_read_count: u64,
    pub saved_checkpoint_count: u64,
    pub checkpoint_read_count: u64,
    pub epoch_observation_count: u64,
    pub tolerated_error_count: u64,
    pub longest_operation_seconds: f64,
    pub violations: Vec<String>,
}

/// One write to one block.
#[derive(Clone, Copy)]
struct BlockWrite {
    write_id: u64,
    start_time: u64,
    /// Time by which the write is ordered. It is `u64::MAX` for a write that failed.
    end_time: u64,
    /// Time from which every read must return this write or a newer one.
    visible_time: u64,
}

/// The writes to one block.
#[derive(Default)]
struct BlockHistory {
    by_id: BTreeMap<u64, BlockWrite>,
    /// For each visible time, the write that started last among those that are visible by then.
    latest_visible: BTreeMap<u64, BlockWrite>,
}

/// Checks `events`, which are ordered by start time and must end with a read of everything.
pub fn check_history(events: &[Event], tolerance: Tolerance) -> Report {
    let mut report = Report::default();
    check_errors(events, tolerance, &mut report);
    check_blocks(events, tolerance, &mut report);
    check_checkpoints(events, &mut report);
    check_epochs(events, &mut report);
    if [report.block_read_count, report.checkpoint_read_count, report.epoch_observation_count].contains(&0) {
        report.violations.push("the history lacks successful reads or epoch observations, so it proves nothing".into());
    }
    report
}

fn check_errors(events: &[Event], tolerance: Tolerance, report: &mut Report) {
    let mut deletion_times = BTreeMap::new();
    for event in events {
        if let Operation::DeleteCheckpoint { checkpoint_id } = event.operation {
            deletion_times.insert(checkpoint_id, event.start_time);
        }
    }
    for event in events {
        let seconds = event.end_time.saturating_sub(event.start_time) as f64 / 1e6;
        report.longest_operation_seconds = report.longest_operation_seconds.max(seconds);
        match (&event.error, &event.operation) {
            (None, _) => {}
            (Some(_), Operation::ReadCheckpoint { checkpoint_id, .. })
                if deletion_times
                    .get(checkpoint_id)
                    .is_some_and(|time| *time <= event.end_time + tolerance.clock_skew_microseconds) => {}
            (Some(_), Operation::Sync | Operation::WriteBlocks { .. }) if tolerance.may_lose_unsaved_writes(event) => {
                report.tolerated_error_count += 1;
            }
            (Some(_), _) => report.violations.push(format!("an operation failed: {event:?}")),
        }
    }
}

fn collect_block_writes(events: &[Event], tolerance: Tolerance) -> BTreeMap<u64, BlockHistory> {
    // Going backward gives each write the next `fsync` of its thread.
    let mut save_times = BTreeMap::new();
    let mut blocks: BTreeMap<u64, BlockHistory> = BTreeMap::new();
    for event in events.iter().rev() {
        let end_time =
            if event.error.is_none() { event.end_time + tolerance.clock_skew_microseconds } else { u64::MAX };
        match event.operation {
            Operation::Sync => drop(save_times.insert(event.thread_id, end_time)),
            Operation::WriteBlocks { write_id, first_block, block_count } => {
                let save_time = save_times.get(&event.thread_id).map_or(u64::MAX, |time| end_time.max(*time));
                let visible_time = if tolerance.may_lose_unsaved_writes(event) { save_time } else { end_time };
                let write = BlockWrite { write_id, start_time: event.start_time, end_time, visible_time };
                for block in first_block..first_block + block_count {
                    blocks.entry(block).or_default().by_id.insert(write_id, write);
                }
            }
            _ => {}
        }
    }
    for block in blocks.values_mut() {
        let mut writes: Vec<_> = block.by_id.values().copied().collect();
        writes.sort_by_key(|write| write.visible_time);
        for write in writes {
            if block.latest_visible.last_key_value().is_none_or(|(_, latest)| latest.start_time < write.start_time) {
                block.latest_visible.insert(write.visible_time, write);
            }
        }
    }
    blocks
}

/// Promises 1 to 3: a read returns one whole write, which no write that was visible at its start has replaced.
fn check_blocks(events: &[Event], tolerance: Tolerance, report: &mut Report) {
    let (blocks, empty_block) = (collect_block_writes(events, tolerance), BlockHistory::default());
    for event in events.iter().filter(|event| event.error.is_none()) {
        report.block_write_count += u64::from(matches!(event.operation, Operation::WriteBlocks { .. }));
        let Operation::ReadBlock { block, value } = event.operation else { continue };
        report.block_read_count += 1;
        let history = blocks.get(&block).unwrap_or(&empty_block);
        let value_end_time = match value {
            BlockValue::Zeros => Some(0),
            BlockValue::Mixed => None,
            BlockValue::Write(write_id) => {
                let write = history.by_id.get(&write_id);
                write
                    .filter(|write| write.start_time <= event.end_time + tolerance.clock_skew_microseconds)
                    .map(|write| write.end_time)
            }
        };
        let latest_write = history.latest_visible.range(..event.start_time).next_back().map(|(_, write)| write);
        match (value_end_time, latest_write) {
            (None, _) => report.violations.push(format!("a block is mixed, or from no earlier write: {event:?}")),
            (Some(end_time), Some(latest)) if end_time < latest.start_time => {
                report
                    .violations
                    .push(format!("stale read, expected write_id {} or newer: {event:?}", latest.write_id));
            }
            _ => {}
        }
    }
}

/// Promises 1 and 5: every saved checkpoint reads back whole, also after the last fault.
fn check_checkpoints(events: &[Event], report: &mut Report) {
    let final_thread_id = events.last().map(|event| event.thread_id);
    let (mut saved_ids, mut accounted_ids) = (BTreeSet::new(), BTreeSet::new());
    for event in events.iter().filter(|event| event.error.is_none()) {
        match event.operation {
            Operation::SaveCheckpoint { checkpoint_id } => drop(saved_ids.insert(checkpoint_id)),
            Operation::DeleteCheckpoint { checkpoint_id } => drop(accounted_ids.insert(checkpoint_id)),
            Operation::ReadCheckpoint { checkpoint_id, is_correct } => {
                report.checkpoint_read_count += 1;
                if !is_correct {
                    report.violations.push(format!("a saved checkpoint has wrong bytes: {event:?}"));
                }
                if Some(event.thread_id) == final_thread_id {
                    accounted_ids.insert(checkpoint_id);
                }
            }
            _ => {}
        }
    }
    report.saved_checkpoint_count = saved_ids.len() as u64;
    let missing_ids = saved_ids.difference(&accounted_ids);
    report.violations.extend(missing_ids.map(|checkpoint_id| format!("saved checkpoint {checkpoint_id} is missing")));
}

/// Promise 4: no mount's epoch goes backward.
fn check_epochs(events: &[Event], report: &mut Report) {
    let mut epochs = BTreeMap::new();
    for event in events {
        if let Operation::ObserveEpoch { epoch } = event.operation {
            report.epoch_observation_count += 1;
            if let Some(previous_epoch) = epochs.insert(event.thread_id, epoch).filter(|previous| *previous > epoch) {
                report.violations.push(format!("the epoch went backward from {previous_epoch}: {event:?}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE_1: Operation = Operation::WriteBlocks { write_id: 1, first_block: 0, block_count: 1 };
    const WRITE_2: Operation = Operation::WriteBlocks { write_id: 2, first_block: 0, block_count: 1 };

    fn create_read(value: BlockValue) -> Operation {
        Operation::ReadBlock { block: 0, value }
    }

    /// Checks `operations`, run one after the other, followed by the correct read of a checkpoint.
    fn count_violations(operations: &[Operation], allow_unsaved_loss: bool) -> usize {
        let final_read = Operation::ReadCheckpoint { checkpoint_id: 0, is_correct: true };
        let final_operations = [Operation::ObserveEpoch { epoch: 9 }, final_read];
        let events: Vec<_> = (operations.iter().cloned().chain(final_operations).zip((10..).step_by(10)))
            .map(|(operation, start_time)| Event {
                thread_id: 0,
                start_time,
                end_time: start_time + 5,
                operation,
                error: None,
            })
            .collect();
        check_history(&events, Tolerance { allow_unsaved_loss, ..Tolerance::default() }).violations.len()
    }

    #[test]
    fn only_the_latest_write_may_be_read() {
        let values =
            [BlockValue::Write(2), BlockValue::Write(1), BlockValue::Write(3), BlockValue::Zeros, BlockValue::Mixed];
        assert_eq!(
            values.map(|value| count_violations(&[WRITE_1, WRITE_2, create_read(value)], false)),
            [0, 1, 1, 1, 1]
        );
    }

    #[test]
    fn power_loss_may_take_only_an_unsaved_write() {
        let stale_read = create_read(BlockValue::Write(1));
        assert_eq!(count_violations(&[WRITE_1, WRITE_2, stale_read.clone()], true), 0);
        assert_eq!(count_violations(&[WRITE_1, WRITE_2, Operation::Sync, stale_read], true), 1);
    }

    #[test]
    fn missing_checkpoint_wrong_bytes_and_lower_epoch_are_violations() {
        let operations = [
            create_read(BlockValue::Zeros),
            Operation::SaveCheckpoint { checkpoint_id: 7 },
            Operation::ReadCheckpoint { checkpoint_id: 8, is_correct: false },
            Operation::ObserveEpoch { epoch: 5 },
            Operation::ObserveEpoch { epoch: 4 },
        ];
        assert_eq!(count_violations(&operations, false), 3);
    }
}
