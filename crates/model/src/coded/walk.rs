//! Random walks through the states of coded writes.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::state::{HOLDER_COUNT, State, WIDTH};
use super::{Rule, Violation};
use crate::Counterexample;
use crate::rule::Rules;
use crate::walk::{choose_message, draw_distribution};

const WRITE_COUNT: usize = 8;
const STEP_COUNT: usize = 1500;

/// One atomic step. A field without a name is the index of the holder, primary or message that the variant concerns.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Action {
    PutFragment { index: usize, holder_index: usize, map_age: usize },
    EncodeAgain,
    SendCommit { receipt_ages: [usize; WIDTH] },
    SendReplicatedWrite,
    OrderRequest(usize),
    SyncRecord,
    ReceiveSavedReply,
    FailWrite,
    SendInventory(usize),
    AnswerInventory { primary_index: usize, inventory_index: usize },
    ApplyAnswer(usize),
    CopyDescriptors,
    PullGap,
    StartConversion { descriptor_index: usize },
    FinishConversion,
    StartRebuild { descriptor_index: usize, index: usize, spare_index: usize },
    StoreRebuiltFragment(usize),
    FinishRebuild,
    SelectExtents(usize),
    DecodeExtents,
    ApplyMap(usize),
    SendReport(usize),
    DeliverReport(usize),
    ReplacePrimary { tail_length: usize, is_empty: bool },
    ToggleDrain(usize),
    FinishDrain(usize),
    ToggleLiveness(usize),
    CreateBackup(usize),
    RestartHolder { holder_index: usize, has_old_disk: bool },
    CorruptFragment(usize),
}

impl State {
    /// Returns `None` if `action` is not enabled. A primary may have caught up with the map even then.
    fn apply_action(&mut self, action: Action) -> Option<()> {
        match action {
            Action::PutFragment { index, holder_index, map_age } => self.put_fragment(index, holder_index, map_age)?,
            Action::EncodeAgain => self.encode_again()?,
            Action::SendCommit { receipt_ages } => self.send_commit(receipt_ages)?,
            Action::SendReplicatedWrite => self.send_replicated_write()?,
            Action::OrderRequest(index) => self.order_request(index)?,
            Action::SyncRecord => self.sync_record()?,
            Action::ReceiveSavedReply => self.receive_saved_reply()?,
            Action::FailWrite => self.fail_write()?,
            Action::SendInventory(index) => self.send_inventory(index)?,
            Action::AnswerInventory { primary_index, inventory_index } => {
                self.answer_inventory(primary_index, inventory_index)?
            }
            Action::ApplyAnswer(index) => self.apply_answer(index)?,
            Action::CopyDescriptors => self.copy_descriptors()?,
            Action::PullGap => self.pull_gap()?,
            Action::StartConversion { descriptor_index } => self.start_conversion(descriptor_index)?,
            Action::FinishConversion => self.finish_conversion()?,
            Action::StartRebuild { descriptor_index, index, spare_index } => {
                self.start_rebuild(descriptor_index, index, spare_index)?
            }
            Action::StoreRebuiltFragment(index) => self.store_rebuilt_fragment(index)?,
            Action::FinishRebuild => self.finish_rebuild()?,
            Action::SelectExtents(index) => self.select_extents(index)?,
            Action::DecodeExtents => self.decode_extents()?,
            Action::ApplyMap(index) => self.apply_map(index)?,
            Action::SendReport(index) => self.send_report(index)?,
            Action::DeliverReport(index) => self.deliver_report(index)?,
            Action::ReplacePrimary { tail_length, is_empty } => self.replace_primary(tail_length, is_empty),
            Action::ToggleDrain(index) => self.toggle_drain(index),
            Action::FinishDrain(index) => self.finish_drain(index)?,
            Action::ToggleLiveness(index) => self.toggle_liveness(index),
            Action::CreateBackup(index) => self.holders[index].backup = self.holders[index].fragments.clone(),
            Action::RestartHolder { holder_index, has_old_disk } => self.restart_holder(holder_index, has_old_disk)?,
            Action::CorruptFragment(index) => self.corrupt_fragment(index)?,
        }
        Some(())
    }
}

type Generator = fn(&State, &mut SmallRng) -> Action;

/// Each kind of action, with its typical weight.
const GENERATORS: &[(f64, Generator)] = &[
    (20.0, |state, random| {
        let (index, rows) = (random.random_range(0..WIDTH), state.maps[state.get_epoch()].rows);
        // The last holder is the spare.
        let spare_probability = if rows[index].is_down || rows[index].is_leaving { 0.9 } else { 0.1 };
        let holder_index = if random.random_bool(spare_probability) { WIDTH } else { index };
        Action::PutFragment { index, holder_index, map_age: choose_age(random) }
    }),
    (0.3, |_, _| Action::EncodeAgain),
    (5.0, |_, random| Action::SendCommit { receipt_ages: std::array::from_fn(|_| choose_age(random)) }),
    (0.2, |_, _| Action::SendReplicatedWrite),
    (6.0, |state, random| Action::OrderRequest(choose_message(state.requests.len(), random))),
    (4.0, |_, _| Action::SyncRecord),
    (1.0, |_, _| Action::ReceiveSavedReply),
    (0.3, |_, _| Action::FailWrite),
    (3.0, |state, random| Action::SendInventory(choose_spare(state, random))),
    (2.0, |state, random| Action::AnswerInventory {
        primary_index: choose_primary(state, random),
        inventory_index: choose_message(state.inventories.len(), random),
    }),
    (4.0, |state, random| Action::ApplyAnswer(choose_message(state.answers.len(), random))),
    (3.0, |_, _| Action::CopyDescriptors),
    (1.0, |_, _| Action::PullGap),
    (0.7, |_, random| Action::StartConversion { descriptor_index: random.random_range(0..2) }),
    (1.0, |_, _| Action::FinishConversion),
    (1.5, |state, random| {
        let (descriptor_index, index) = (choose_age(random), random.random_range(0..WIDTH));
        let record = state.get_primary().iter_live_descriptors(state.rules).nth(descriptor_index);
        let is_unused = |spare_index: &usize| {
            record
                .is_some_and(|(_, record)| record.iter_fragments().all(|(_, other)| other.holder_index != *spare_index))
        };
        let unused_index = (0..HOLDER_COUNT).find(is_unused).filter(|_| random.random_bool(0.6));
        let spare_index = unused_index.unwrap_or_else(|| choose_holder(random));
        Action::StartRebuild { descriptor_index, index, spare_index }
    }),
    (6.0, |state, random| Action::StoreRebuiltFragment(choose_primary(state, random))),
    (3.0, |_, _| Action::FinishRebuild),
    (3.0, |state, random| Action::SelectExtents(choose_primary(state, random))),
    (0.5, |_, _| Action::DecodeExtents),
    (3.0, |state, random| Action::ApplyMap(choose_primary(state, random))),
    (5.0, |state, random| Action::SendReport(choose_primary(state, random))),
    (5.0, |state, random| Action::DeliverReport(choose_message(state.reports.len(), random))),
    (0.6, |_, random| Action::ReplacePrimary { tail_length: random.random_range(0..3), is_empty: random.random() }),
    (0.5, |state, random| Action::ToggleDrain(choose_unusable_holder(state, random, |row| row.is_leaving))),
    (3.0, |_, random| Action::FinishDrain(choose_holder(random))),
    (0.2, |state, random| Action::ToggleLiveness(choose_unusable_holder(state, random, |row| row.is_down))),
    (0.3, |_, random| Action::CreateBackup(choose_holder(random))),
    (0.5, |state, random| Action::RestartHolder {
        holder_index: choose_spare(state, random),
        has_old_disk: random.random(),
    }),
    (0.1, |_, random| Action::CorruptFragment(choose_holder(random))),
];

fn choose_holder(random: &mut SmallRng) -> usize {
    random.random_range(0..HOLDER_COUNT)
}

/// Prefers the spare of the running rebuild.
fn choose_spare(state: &State, random: &mut SmallRng) -> usize {
    let rebuild = state.get_primary().rebuild.filter(|_| random.random_bool(0.6));
    rebuild.map_or_else(|| choose_holder(random), |rebuild| rebuild.spare_index)
}

/// Prefers a holder for which `is_unusable` holds, so that enough stay usable for commits.
fn choose_unusable_holder(
    state: &State,
    random: &mut SmallRng,
    is_unusable: fn(&super::map::HolderRow) -> bool,
) -> usize {
    let index = state.maps[state.get_epoch()].rows.iter().position(is_unusable);
    index.filter(|_| random.random_bool(0.9)).unwrap_or_else(|| choose_holder(random))
}

fn choose_primary(state: &State, random: &mut SmallRng) -> usize {
    choose_message(state.primaries.len(), random)
}

fn choose_age(random: &mut SmallRng) -> usize {
    if random.random_bool(0.9) { 0 } else { random.random_range(1..4) }
}

/// Totals over walks without a violation.
#[derive(Debug, Default)]
pub struct Statistics {
    /// Actions that were enabled.
    pub action_count: u64,
    /// Descriptors that a primary has ordered.
    pub coded_commit_count: u64,
    /// Conversions that have appended a record.
    pub conversion_count: u64,
    /// Rebuilds that have appended a record.
    pub rebuild_count: u64,
    /// Answers that have released a fragment.
    pub release_count: u64,
    /// Holders that were erased after their drain.
    pub drain_count: u64,
}

/// Runs one walk for each of `seeds`, with every rule except `removed_rule`, and stops at the first violation.
pub fn run_walks(
    seeds: Range<u64>,
    removed_rule: Option<Rule>,
) -> Result<Statistics, Counterexample<Violation, Action>> {
    let mut statistics = Statistics::default();
    for seed in seeds {
        let (random, mut actions) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        let distribution = draw_distribution(GENERATORS, random);
        let writes = (0..WRITE_COUNT).map(|_| [[true, false], [false, true], [true, true]][random.random_range(0..3)]);
        let mut state = State::new(Rules { removed_rule }, writes.collect());
        for _ in 0..STEP_COUNT {
            let action = GENERATORS[random.sample(&distribution)].1(&state, random);
            if state.apply_action(action).is_none() {
                continue;
            }
            actions.push(action);
            if let Err(violation) = state.check_invariants() {
                return Err(Counterexample { seed, violation, actions });
            }
            statistics.action_count += 1;
            match action {
                Action::OrderRequest(index) if state.requests[index].descriptor.is_some() => {
                    statistics.coded_commit_count += 1
                }
                Action::FinishConversion => statistics.conversion_count += 1,
                Action::FinishRebuild => statistics.rebuild_count += 1,
                Action::ApplyAnswer(_) => statistics.release_count += 1,
                Action::FinishDrain(_) => statistics.drain_count += 1,
                _ => {}
            }
        }
    }
    Ok(statistics)
}
