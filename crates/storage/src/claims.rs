//! The tables in which this server grants [claims](epochfs_protocol::claims). They are only in memory.
//!
//! Any table may be dropped at any time. Its clients then get other grantors from the metadata leader.

mod table;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::claims::{
    ClaimOutcome, Grantor, HighestClaims, ListHighestClaims, MAX_OPTIONAL_RANGE_COUNT, OpenClaimTable, RequestClaim,
};
use epochfs_protocol::storage::{Fence, Refusal};
use epochfs_runtime::{Safeguard, get_random_u64, is_safeguard_enabled, record_coverage};
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use self::table::ClaimTable;
use crate::node::Node;

/// A table without a request for this time can be dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// For this time, a holder's request waits for the session that has recalled its range.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// An upper estimate of the memory of one claim.
const ENTRY_BYTES: usize = 64;
/// The memory of a table without its claims, in entries.
const TABLE_ENTRY_COUNT: usize = 16;

#[derive(Default)]
struct State {
    /// By index, each with the time of its last request.
    tables: BTreeMap<u64, (ClaimTable, Instant)>,
    next_index: u64,
    entry_count: usize,
}

impl State {
    /// Removes the oldest tables while they are idle, or all tables exceed `max_entry_count`.
    fn remove_old_tables(&mut self, max_entry_count: usize) -> Vec<ClaimTable> {
        let mut tables = Vec::new();
        while let Some(oldest) = self.tables.first_entry()
            && (self.entry_count > max_entry_count || oldest.get().1.elapsed() > IDLE_TIMEOUT)
        {
            record_coverage("claims: table dropped");
            let (table, _) = oldest.remove();
            self.entry_count -= TABLE_ENTRY_COUNT + table.count_entries();
            tables.push(table);
        }
        tables
    }
}

pub struct ClaimTables {
    node: Arc<Node>,
    /// The ID of the table with the index 0. It is random, so that no ID of an earlier process is valid.
    first_table_id: u64,
    max_entry_count: usize,
    state: Mutex<State>,
    recall_finished: Notify,
}

impl ClaimTables {
    pub fn new(node: &Arc<Node>, budget_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            first_table_id: get_random_u64(),
            max_entry_count: budget_bytes / ENTRY_BYTES,
            state: Mutex::default(),
            recall_finished: Notify::new(),
        })
    }

    pub async fn handle_open_table(self: Arc<Self>, request: OpenClaimTable) -> Result<Grantor, Refusal> {
        self.check_receiver(&request.fence)?;
        let mut state = self.state.lock();
        let (old_tables, index) = (state.remove_old_tables(self.max_entry_count), state.next_index);
        state.tables.insert(index, (ClaimTable::default(), Instant::now()));
        (state.next_index, state.entry_count) = (index + 1, state.entry_count + TABLE_ENTRY_COUNT);
        drop((state, old_tables));
        Ok(Grantor { server_id: request.fence.server_id, table_id: self.first_table_id.wrapping_add(index) })
    }

    pub async fn handle_request_claim(self: Arc<Self>, request: RequestClaim) -> Result<ClaimOutcome, Refusal> {
        self.check_receiver(&request.fence)?;
        let session_id = validate_request(&request)?;
        self.node.metrics.claim_requests.inc();
        let (deadline, mut may_cancel_recalls) = (Instant::now() + TAKEOVER_TIMEOUT, false);
        loop {
            let takeover = self.recall_finished.notified();
            if let Some(outcome) = self.decide_claim(session_id, &request, may_cancel_recalls) {
                if !request.finished_recall_ids.is_empty() {
                    self.recall_finished.notify_waiters();
                }
                return Ok(outcome);
            }
            record_coverage("claims: holder waited for a takeover");
            may_cancel_recalls = timeout_at(deadline, takeover).await.is_err();
        }
    }

    pub async fn handle_list_highest_claims(
        self: Arc<Self>,
        request: ListHighestClaims,
    ) -> Result<Option<HighestClaims>, Refusal> {
        self.check_receiver(&request.fence)?;
        let (state, index) = (self.state.lock(), request.table_id.wrapping_sub(self.first_table_id));
        Ok(state.tables.get(&index).map(|(table, _)| table.list_highest_claims(request.min_end_offset)))
    }

    fn decide_claim(&self, session_id: SessionId, request: &RequestClaim, may_cancel: bool) -> Option<ClaimOutcome> {
        let (mut state, index) = (self.state.lock(), request.table_id.wrapping_sub(self.first_table_id));
        if !is_safeguard_enabled(Safeguard::ClaimTableIdentity) {
            state.tables.entry(index).or_insert_with(|| (ClaimTable::default(), Instant::now()));
        }
        let Some((table, last_request_time)) = state.tables.get_mut(&index) else {
            record_coverage("claims: table missing");
            return Some(ClaimOutcome::TableMissing);
        };
        *last_request_time = Instant::now();
        let (old_count, outcome) = (table.count_entries(), table.decide_claim(session_id, request, may_cancel));
        let new_count = table.count_entries();
        state.entry_count = state.entry_count + new_count - old_count;
        let old_tables = state.remove_old_tables(self.max_entry_count);
        drop((state, old_tables));
        outcome
    }

    /// A claim does not depend on the map, and a client learns of new epochs through its writes.
    fn check_receiver(&self, fence: &Fence) -> Result<(), Refusal> {
        if fence.server_id == self.node.identity.server_id { Ok(()) } else { Err(Refusal::Unavailable) }
    }
}

/// Returns the session of a valid `request`.
fn validate_request(request: &RequestClaim) -> Result<SessionId, Refusal> {
    let RequestClaim { fence, required_range, optional_ranges, region_end_offset, .. } = request;
    let bounds = [required_range].into_iter().chain(optional_ranges).flat_map(|range| [range.start, range.end]);
    let is_valid = optional_ranges.len() <= MAX_OPTIONAL_RANGE_COUNT
        && optional_ranges.iter().all(|range| !range.is_empty())
        && bounds.chain([*region_end_offset]).is_sorted();
    fence.session_id.filter(|_| is_valid).ok_or_else(|| {
        Refusal::Invalid(format!(
            "a claim needs a session, and at most {MAX_OPTIONAL_RANGE_COUNT} ascending optional_ranges between \
             required_range {required_range:?} and region_end_offset {region_end_offset}"
        ))
    })
}
