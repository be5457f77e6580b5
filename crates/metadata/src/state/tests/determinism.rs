//! Members that apply the same log have the same state, whenever they restart and whichever queries they have answered.

use epochfs_types::decode_stored;

use super::paths::Namespace;
use super::random_commands::Generator;
use super::*;
use crate::rows::Key;

const HISTORY_COUNT: u64 = 120;
const COMMAND_COUNT: usize = 400;

/// The encoded values of all rows.
pub type RowValues = BTreeMap<Key, Vec<u8>>;

/// Returns everything in memory that an apply can read, apart from the rows and the caches.
///
/// The pattern has no `..`, so a new field must be either loaded from the rows or listed as one that no apply reads.
fn describe_memory(state: &State) -> Vec<String> {
    let State {
        rows,
        header,
        sessions,
        sessions_by_nonce,
        open_files,
        files_to_repair,
        files_with_queued_locks,
        removal_leases,
        retention,
        detached,
        quotas,
        checkpoint_checks,
        unwritten_group_bytes,
        // These belong to one command.
        now: _,
        is_full,
        changed_directories,
        events,
        // These have copies of what the rows say, or serve only queries.
        tree_marks: _,
        deletion_tail: _,
        recent_checkpoints: _,
    } = state;
    assert!(!is_full && changed_directories.is_empty() && events.is_empty());
    let parts: [&dyn std::fmt::Debug; _] = [
        &rows.feature_version,
        header,
        sessions,
        sessions_by_nonce,
        &BTreeMap::from_iter(open_files),
        files_to_repair,
        files_with_queued_locks,
        removal_leases,
        retention,
        detached,
        // No limit applies during a restore, whose last part rebuilds the totals.
        &Some(quotas).filter(|_| !state.is_restoring()),
        checkpoint_checks,
        unwritten_group_bytes,
    ];
    parts.map(|part| format!("{part:?}")).into()
}

fn record_changes(values: &mut RowValues, changes: &RowChanges) {
    for (key, value) in changes.list_journal_changes() {
        match value {
            Some(value) => values.insert(key, value.to_vec()),
            None => values.remove(&key),
        };
    }
}

/// A leader that never restarts, and a follower that does so at random.
pub struct Members {
    pub generator: Generator,
    pub leader: State,
    pub leader_rows: RowValues,
    follower: State,
    follower_rows: RowValues,
    /// The follower's.
    pub database: Database,
    seed: u64,
}

impl Members {
    pub fn new(seed: u64, version: FeatureVersion) -> Self {
        let (leader, leader_rows, follower, follower_rows) = Default::default();
        let (generator, database) = (Generator::new(seed), create_database());
        let mut members = Self { generator, leader, leader_rows, follower, follower_rows, database, seed };
        let settings = Settings { stripe_size_bytes: 16, max_inode_count: 24, max_deletion_count: 8 };
        members.apply_change(Change::Configure { settings, name_hash: NameHash::new(seed) }).unwrap();
        members.apply_change(Change::RaiseFeatureVersion(version)).unwrap();
        members
    }

    pub fn apply_change(&mut self, change: Change) -> ChangeResult {
        let command = self.generator.build_command(vec![change]);
        self.apply_command(command).remove(0)
    }

    pub fn apply_random_commands(&mut self, command_count: usize) {
        for _ in 0..command_count {
            let command = self.generator.draw_command(&self.leader);
            self.apply_command(command);
        }
    }

    /// Evicts all sessions, and finishes the repairs and recounts.
    pub fn finish_sessions(&mut self) {
        for (session_id, _) in Vec::from_iter(self.leader.list_sessions(SessionPhase::Active)) {
            self.apply_change(Change::StartEviction(session_id)).unwrap();
        }
        let session_ids = self.leader.sessions.keys().copied().collect();
        self.apply_change(Change::RemoveSessions { session_ids, epoch: Epoch(9) }).unwrap();
        while let Some(&inode_id) = self.leader.open_files.keys().min() {
            let change = match self.leader.get_repair(inode_id).unwrap().expect("only a repair keeps it open") {
                Repair::FindUsedSize { contents, .. }
                | Repair::Truncate { contents, .. }
                | Repair::TruncateStoredGroups { contents, .. } => Change::FinishTruncation { inode_id, contents },
                Repair::RecoverSize { contents, eviction_epoch } => {
                    let end_offset = EndOffset { contents, writes: Default::default() };
                    Change::FinishSizeRecovery { inode_id, eviction_epoch, end_offset, save_epoch: eviction_epoch }
                }
            };
            self.apply_change(change).unwrap();
        }
        while self.leader.has_recounts() {
            self.apply_change(Change::CountQuotas).unwrap();
        }
    }

    fn apply_command(&mut self, command: Command) -> Vec<ChangeResult> {
        let (seed, entry) = (self.seed, self.leader.get_feature_version().encode_stored(&command));
        let [leader_outputs, follower_outputs] = [&mut self.leader, &mut self.follower]
            .map(|state| (state.apply_command(decode_stored(&entry).unwrap()).unwrap(), state.take_events()));
        assert_eq!(leader_outputs, follower_outputs, "seed {seed}: the results or events of {command:?} differ");

        record_changes(&mut self.leader_rows, &self.leader.rows.take_changes(usize::MAX));
        let changes = self.follower.rows.take_changes(SWEEP_THRESHOLD_BYTES);
        record_changes(&mut self.follower_rows, &changes);
        commit_changes(&mut self.follower.rows, changes, &self.database);
        assert!(self.leader_rows == self.follower_rows, "seed {seed}: the rows differ after {command:?}");

        self.generator.run_queries(&self.leader);
        if self.generator.draw_below(3) == 0 {
            self.follower = State::load(load_rows(&self.database)).unwrap();
            for (running, loaded) in describe_memory(&self.leader).iter().zip(&describe_memory(&self.follower)) {
                assert_eq!(running, loaded, "seed {seed}: a restart changes the state, at or before {command:?}");
            }
        }
        leader_outputs.0
    }
}

#[test]
fn restarts_change_no_result_of_random_commands() {
    let history_count = std::env::var("EPOCHFS_HISTORY_COUNT").map_or(HISTORY_COUNT, |count| count.parse().unwrap());
    for seed in 0..history_count {
        let mut members = Members::new(seed, FeatureVersion::OLDEST_RUNNING);
        let upgrade_index = [0, COMMAND_COUNT / 2, COMMAND_COUNT][seed as usize % 3];
        members.apply_random_commands(upgrade_index);
        members.apply_change(Change::RaiseFeatureVersion(FeatureVersion::LATEST)).unwrap();
        members.apply_random_commands(COMMAND_COUNT - upgrade_index);
    }
}

/// The fixture compares each result with that of a member that has just restarted.
#[test]
fn open_file_of_a_detached_tree_stays_out_of_the_quota_that_enclosed_a_removed_one() {
    let mut namespace = Namespace::new(FeatureVersion::OLDEST_RUNNING);
    namespace.create_as("/outer/", 0, 0o777);
    let [inner_id, _] = namespace.create_paths(["/outer/inner/", "/outer/inner/tree/"]);
    let changes = Box::new(QuotaChanges { files: Some(QuotaLimit::AtMost(3)), ..Default::default() });
    for directory_id in [namespace.resolve_path("/outer").unwrap(), inner_id] {
        namespace.mutate(Operation::SetQuota { directory_id, changes: changes.clone(), has_space: true }).unwrap();
    }
    namespace.open_path("/outer/inner/tree/file", Access::Read).unwrap();
    namespace.detach_tree("/outer/inner/tree").unwrap();
    namespace.mutate(Operation::RemoveDirectory(namespace.get_entry("/outer/inner"), None, None)).unwrap();
    namespace.create_paths(["/outer/1", "/outer/2", "/outer/3"]);
}

#[test]
fn credits_from_before_a_quota_count_in_it() {
    let mut namespace = Namespace::new(FeatureVersion::OLDEST_RUNNING);
    let [quota_id] = namespace.create_paths(["/tree/"]);
    let handles = ["a", "b"].map(|name| namespace.fixture.open_in_new_session(name, Access::Write));
    let acquire_credit = |fixture: &mut Fixture, TestHandle { session_id, inode_id, .. }| {
        let account = QuotaAccount { quota_id, user_id: 0 };
        let request = CreditRequest { account, inode_id, range: 0..1, is_append: true, preferred_bytes: 100 };
        fixture.mutate(session_id, Operation::AcquireQuotaCredit(Box::new(request)))
    };
    handles.iter().for_each(|handle| _ = acquire_credit(&mut namespace.fixture, *handle).unwrap());
    let changes = Box::new(QuotaChanges { bytes: Some(QuotaLimit::AtMost(100)), ..Default::default() });
    namespace.mutate(Operation::SetQuota { directory_id: quota_id, changes, has_space: true }).unwrap();
    for handle in handles {
        namespace.fixture.mutate(handle.session_id, Operation::ReleaseQuotaCredits).unwrap();
    }
    assert_eq!(acquire_credit(&mut namespace.fixture, handles[0]), Ok(Outcome::Credit(50)));
}
