//! Random walks through the model's states.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::rule::{Rules, require_condition};
use crate::state::{BYTE_COUNT, REPLICA_COUNT, SERVER_COUNT, SESSION_COUNT, State};
use crate::write::{Stage, Write};
use crate::{Rule, Violation};

const WRITE_COUNT: usize = 5;
const STEP_COUNT: usize = 6000;
const RECOVERY_CHECK_INTERVAL: usize = 100;

/// One atomic step. A field without a name is the index of a server, or else of what the variant's name says.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Action {
    RefreshClientMap(usize),
    SendWrite(usize),
    DeliverRequest(usize),
    OrderRequest { server_index: usize, queue_index: usize },
    ReceiveWriteReply(usize),
    ReceiveRecord(usize),
    SyncStore(usize),
    LearnDurableVersion(usize),
    ApplyMap { server_index: usize, revision: usize },
    ProposeMembers { members: Option<[usize; REPLICA_COUNT]>, down_servers: Vec<usize> },
    ElectCoordinator(usize),
    StageTail { transfer_index: usize, position: usize },
    ActivateTransfer(usize),
    Backfill { server_index: usize, source_index: usize, is_partial: bool },
    SendCompletenessReport(usize),
    DeliverReport(usize),
    ReleaseFormerMembers,
    FinishDrain(usize),
    StartRead { server_index: usize, byte: usize },
    ReadSavedFile { server_index: usize, byte: usize, client_revision: usize },
    ConfirmRead(usize),
    PullByte(usize),
    FinishRead,
    EvictSession,
    ChangeOtherGroup,
    IsolateServer(Option<usize>),
    ReportPosition(usize),
    LosePower(usize),
    CreateBackup(usize),
    RestoreBackup(usize),
    DestroyServer(usize),
    DeclareLost(usize),
}

impl State {
    /// Returns `None` if `action` is not enabled. Servers may have caught up with the map even then.
    fn apply_action(&mut self, action: &Action) -> Option<()> {
        match *action {
            Action::RefreshClientMap(session) => {
                let revision = self.rows.len() - 1;
                require_condition(std::mem::replace(&mut self.client_revisions[session], revision) < revision)
            }
            Action::SendWrite(index) => self.send_write(index),
            Action::DeliverRequest(index) => self.deliver_request(index),
            Action::OrderRequest { server_index, queue_index } => self.order_request(server_index, queue_index),
            Action::ReceiveWriteReply(index) => self.receive_reply(index),
            Action::ReceiveRecord(index) => self.receive_record(index),
            Action::SyncStore(index) => {
                self.sync_store(index);
                self.report_progress(index).or(Some(()))
            }
            Action::LearnDurableVersion(index) => self.learn_durable_version(index),
            Action::ApplyMap { server_index, revision } => self.advance_server(server_index, revision),
            Action::ProposeMembers { members, ref down_servers } => self.propose_members(members, down_servers),
            Action::ElectCoordinator(index) => self.elect_coordinator(index),
            Action::StageTail { transfer_index, position } => self.stage_tail(transfer_index, position),
            Action::ActivateTransfer(index) => self.activate_proposal(index),
            Action::Backfill { server_index, source_index, is_partial } => {
                self.backfill_gaps(server_index, source_index, is_partial)
            }
            Action::SendCompletenessReport(index) => self.send_completeness_report(index),
            Action::DeliverReport(index) => self.record_completeness(index),
            Action::ReleaseFormerMembers => self.release_former_members(),
            Action::FinishDrain(index) => self.finish_drain(index),
            Action::StartRead { server_index, byte } => self.start_read(server_index, byte),
            Action::ReadSavedFile { server_index, byte, client_revision } => {
                self.read_saved_file(server_index, byte, client_revision)
            }
            Action::ConfirmRead(index) => self.confirm_read(index),
            Action::PullByte(index) => self.pull_byte(index),
            Action::FinishRead => self.finish_read(),
            Action::EvictSession => self.evict_session(),
            Action::ChangeOtherGroup => self.change_other_group(),
            Action::IsolateServer(index) => {
                require_condition(std::mem::replace(&mut self.isolated_server, index) != index)
            }
            Action::ReportPosition(index) => self.report_position(index),
            Action::LosePower(index) => self.lose_power(index),
            Action::CreateBackup(index) => self.create_backup(index),
            Action::RestoreBackup(index) => self.restore_backup(index),
            Action::DestroyServer(index) => self.destroy_server(index),
            Action::DeclareLost(index) => self.declare_lost(index),
        }
    }
}

type Generator = fn(&State, &mut SmallRng) -> Action;

/// Each kind of action, with its typical weight.
const GENERATORS: &[(f64, Generator)] = &[
    (8.0, |_, random| Action::RefreshClientMap(random.random_range(0..SESSION_COUNT))),
    (3.0, |state, random| Action::SendWrite(choose_write(state, random))),
    (10.0, |state, random| Action::DeliverRequest(choose_message(state.requests.len(), random))),
    (20.0, |state, random| {
        let server_index = choose_server(random);
        Action::OrderRequest {
            server_index,
            queue_index: choose_message(state.servers[server_index].queued_requests.len(), random),
        }
    }),
    (10.0, |_, random| Action::ReceiveWriteReply(random.random_range(0..WRITE_COUNT))),
    (15.0, |_, random| Action::ReceiveRecord(choose_server(random))),
    (15.0, |_, random| Action::SyncStore(choose_server(random))),
    (6.0, |_, random| Action::LearnDurableVersion(choose_server(random))),
    (8.0, |state, random| Action::ApplyMap {
        server_index: choose_server(random),
        revision: choose_message(state.rows.len(), random),
    }),
    (0.3, |_, random| {
        let members = random.random_bool(0.9).then(|| *shuffle_servers(random).first_chunk().expect("there are five"));
        Action::ProposeMembers {
            members,
            down_servers: shuffle_servers(random).split_off(random.random_range(2..=SERVER_COUNT)),
        }
    }),
    (10.0, |_, random| Action::ElectCoordinator(choose_server(random))),
    (25.0, |state, random| Action::StageTail {
        transfer_index: choose_message(state.transfers.len(), random),
        position: random.random_range(0..REPLICA_COUNT),
    }),
    (8.0, |state, random| Action::ActivateTransfer(choose_message(state.transfers.len(), random))),
    (8.0, |_, random| Action::Backfill {
        server_index: choose_server(random),
        source_index: choose_server(random),
        is_partial: random.random(),
    }),
    (4.0, |_, random| Action::SendCompletenessReport(choose_server(random))),
    (6.0, |state, random| Action::DeliverReport(choose_message(state.reports.len(), random))),
    (2.0, |_, _| Action::ReleaseFormerMembers),
    (0.1, |_, random| Action::FinishDrain(choose_server(random))),
    (2.0, |_, random| Action::StartRead {
        server_index: choose_server(random),
        byte: random.random_range(0..BYTE_COUNT),
    }),
    (1.0, |state, random| Action::ReadSavedFile {
        client_revision: choose_message(state.rows.len(), random),
        server_index: choose_server(random),
        byte: random.random_range(0..BYTE_COUNT),
    }),
    (20.0, |_, random| Action::ConfirmRead(choose_server(random))),
    (6.0, |_, random| Action::PullByte(choose_server(random))),
    (6.0, |_, _| Action::FinishRead),
    (0.02, |_, _| Action::EvictSession),
    (0.1, |_, _| Action::ChangeOtherGroup),
    (0.1, |_, random| Action::IsolateServer(random.random_bool(0.3).then(|| choose_server(random)))),
    (2.0, |_, random| Action::ReportPosition(choose_server(random))),
    (0.08, |_, random| Action::LosePower(choose_server(random))),
    (0.15, |_, random| Action::CreateBackup(choose_server(random))),
    (0.05, |_, random| Action::RestoreBackup(choose_server(random))),
    (0.004, |_, random| Action::DestroyServer(choose_server(random))),
    (2.0, |_, random| Action::DeclareLost(choose_server(random))),
];

fn choose_server(random: &mut SmallRng) -> usize {
    random.random_range(0..SERVER_COUNT)
}

fn shuffle_servers(random: &mut SmallRng) -> Vec<usize> {
    let mut servers: Vec<_> = (0..SERVER_COUNT).collect();
    servers.shuffle(random);
    servers
}

/// Prefers the last of `message_count` messages.
pub(crate) fn choose_message(message_count: usize, random: &mut SmallRng) -> usize {
    let last_index = message_count.saturating_sub(1);
    if random.random() { last_index } else { random.random_range(0..=last_index) }
}

/// Prefers the first unsaved write, so that the writes spread over the walk.
fn choose_write(state: &State, random: &mut SmallRng) -> usize {
    let first_index = state.writes.iter().position(|write| write.stage < Stage::Saved).unwrap_or(0);
    if random.random_bool(0.7) { first_index } else { random.random_range(0..WRITE_COUNT) }
}

fn generate_writes(random: &mut SmallRng) -> Vec<Write> {
    let truncation_index = random.random_range(0..2 * WRITE_COUNT);
    let generate_write = |index| Write {
        session: random.random_range(0..SESSION_COUNT),
        bytes: *[[true, false], [false, true], [true, true]].choose(random).expect("the list is not empty"),
        is_truncation: index == truncation_index,
        ..Write::default()
    };
    (0..WRITE_COUNT).map(generate_write).collect()
}

/// A walk that ends in a violation.
#[derive(Debug, thiserror::Error)]
#[error("seed {seed}: {violation}")]
pub struct Counterexample<V = Violation, A = Action> {
    /// The seed that reproduces the walk.
    pub seed: u64,
    /// The violated property.
    pub violation: V,
    /// The walk's enabled actions.
    pub actions: Vec<A>,
}

/// Totals over walks without a violation.
#[derive(Debug, Default)]
pub struct Statistics {
    /// Actions that were enabled.
    pub action_count: u64,
    /// Configurations that became active.
    pub activation_count: u64,
    /// Writes that a client saw saved.
    pub saved_write_count: u64,
    /// Queued requests that were accepted after an epoch that changed only other groups.
    pub outdated_request_count: u64,
    /// Reads that returned.
    pub read_count: u64,
    /// Destroyed servers and old disks.
    pub fault_count: u64,
}

/// Runs one walk for each of `seeds`, with every rule except `removed_rule`, and stops at the first violation.
pub fn run_walks(seeds: Range<u64>, removed_rule: Option<Rule>) -> Result<Statistics, Counterexample> {
    let mut statistics = Statistics::default();
    for seed in seeds {
        let mut actions = Vec::new();
        let state = match run_walk(seed, Rules { removed_rule }, &mut actions) {
            Ok(state) => state,
            Err(violation) => return Err(Counterexample { seed, violation, actions }),
        };
        statistics.action_count += actions.len() as u64;
        statistics.activation_count += u64::from(state.get_current_row().configuration.number) - 1;
        statistics.saved_write_count += state.writes.iter().filter(|write| write.stage == Stage::Saved).count() as u64;
        statistics.read_count += actions.iter().filter(|action| matches!(action, Action::FinishRead)).count() as u64;
        statistics.outdated_request_count += state.outdated_request_count;
        statistics.fault_count += state.fault_count as u64;
    }
    Ok(statistics)
}

/// Makes other kinds of action rare or frequent in each walk, which reaches states that fixed weights do not.
pub(crate) fn draw_distribution<G>(generators: &[(f64, G)], random: &mut SmallRng) -> WeightedIndex<f64> {
    let weights = generators.iter().map(|(weight, _)| weight * [0.2, 1.0, 1.0, 1.0, 4.0][random.random_range(0..5)]);
    WeightedIndex::new(weights).expect("the weights are positive")
}

fn run_walk(seed: u64, rules: Rules, actions: &mut Vec<Action>) -> Result<State, Violation> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let distribution = draw_distribution(GENERATORS, random);
    let mut state = State::new(rules, generate_writes(random));
    for step in 1..=STEP_COUNT {
        let action = GENERATORS[random.sample(&distribution)].1(&state, random);
        if state.apply_action(&action).is_some() {
            actions.push(action);
            state.check_invariants()?;
        }
        if step % RECOVERY_CHECK_INTERVAL == 0 {
            State { isolated_server: None, ..state.clone() }
                .check_recovery(shuffle_servers(random), random.random())?;
        }
    }
    Ok(state)
}
