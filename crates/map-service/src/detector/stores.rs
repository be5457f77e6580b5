//! Finds the servers that run, but whose stores cannot take writes.
//!
//! No timer readmits such a server. It returns when its heartbeats show that the stalled work has completed, or that it
//! has space again.

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_protocol::map::{MIN_STALL_TIMEOUT, StoreStall};
use epochfs_types::{REPLICA_COUNT, ServerId};

use super::evidence::Evidence;
use super::latency::compute_median;
use super::{Detector, JITTER_FACTOR, Verdicts, compute_upper_decile};
use crate::state::{Liveness, MapState};

/// Up to this limit, the timeout is [`JITTER_FACTOR`] times the recent stalls of the pool's upper decile.
pub const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Age from which a proposal counts as waiting for a stalled member.
const MIN_BLOCKED_TIME: Duration = Duration::from_secs(5);
pub(super) const MAX_PROPOSAL_TIMEOUT: Duration = Duration::from_secs(120);
/// Any stall is normal up to this multiple of those that half of the pool has recently ended.
const COMMON_STALL_FACTOR: u32 = 4;

impl Evidence {
    pub fn get_stall_duration(&self) -> Duration {
        self.stall.as_ref().map_or(Duration::ZERO, |stall| stall.duration)
    }

    /// Returns how long a proposal waits for this store. One whose syncs are slow, but end, must be able to finish one.
    fn get_proposal_timeout(&self, now: Duration) -> Duration {
        match self.get_finished_stall_duration(now) {
            duration if duration < MAX_STALL_TIMEOUT => MAX_STALL_TIMEOUT,
            duration => (duration * 2).min(MAX_PROPOSAL_TIMEOUT),
        }
    }
}

impl Detector {
    /// Sets the servers that others must replace because they are full.
    pub fn set_full_servers(&mut self, server_ids: BTreeSet<ServerId>) {
        self.full_ids = server_ids;
    }

    /// Returns the stalls that count as failures, whether or not their servers are excluded.
    pub fn list_stalls(&self) -> Vec<(ServerId, StoreStall)> {
        let servers = self.servers.iter().filter(|(_, evidence)| {
            evidence.liveness != Liveness::Down && evidence.get_stall_duration() >= MIN_STALL_TIMEOUT
        });
        servers.filter_map(|(server_id, evidence)| Some((*server_id, evidence.stall.clone()?))).collect()
    }

    /// Adds the servers that become full or stalled to `verdicts`, and those that must stay so despite them.
    pub(super) fn add_store_verdicts(&self, state: &MapState, verdicts: &mut Verdicts) {
        let usable_ids: BTreeSet<_> = (self.servers.iter())
            .filter(|(server_id, evidence)| verdicts.get(server_id).unwrap_or(&evidence.liveness).is_usable())
            .map(|(server_id, _)| *server_id)
            .collect();
        verdicts.extend(self.full_ids.intersection(&usable_ids).map(|server_id| (*server_id, Liveness::Full)));

        let is_suspect = |server_id: &ServerId| self.servers[server_id].get_stall_duration() >= MIN_STALL_TIMEOUT;
        let (excluded_ids, mut member_ids): (Vec<_>, Vec<_>) =
            usable_ids.into_iter().partition(|id| is_suspect(id) && !self.servers[id].liveness.is_usable());
        verdicts.extend(excluded_ids.into_iter().map(|server_id| (server_id, Liveness::Stalled)));
        member_ids.retain(|server_id| state.map.servers[server_id].is_in_service());
        let common_timeout = self.compute_common_stall_timeout(state);
        // A proposal seals its group until each member has synced. Without the stalled one, reads can continue.
        let is_blocking = |server_id: &&ServerId| {
            // A stall that the proposal does not wait for, such as that of one read, lets it finish sooner.
            let start_time = self.now.saturating_sub(MIN_BLOCKED_TIME);
            let proposals = state.map.groups.iter().filter_map(|group| group.proposal.as_ref());
            let old_proposals =
                proposals.filter(|proposal| self.revision_times.was_known_at(proposal.revision, start_time));
            let mut proposals = old_proposals.filter_map(|proposal| proposal.members);
            let evidence = &self.servers[server_id];
            evidence.get_stall_duration() >= evidence.get_proposal_timeout(self.now).max(common_timeout)
                && proposals.any(|members| members.iter().any(|member| member.server_id == **server_id))
        };
        verdicts.extend(member_ids.iter().filter(is_blocking).map(|server_id| (*server_id, Liveness::Stalled)));
        // If most stores stall, they share the cause, and the others could not take their load.
        if 2 * member_ids.iter().filter(|server_id| is_suspect(server_id)).count() > member_ids.len() {
            return;
        }
        let recent_stalls =
            member_ids.iter().map(|server_id| self.servers[server_id].recent_stalls.get_lateness(self.now));
        let timeout =
            (compute_upper_decile(recent_stalls.collect()) * JITTER_FACTOR).clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);
        let stalled_ids = member_ids.iter().filter(|server_id| {
            let evidence = &self.servers[server_id];
            let own_timeout = evidence.overload.get_work_timeout(self.now).min(MAX_STALL_TIMEOUT);
            evidence.get_stall_duration() >= timeout.max(common_timeout).max(own_timeout)
        });
        verdicts.extend(
            stalled_ids.take(member_ids.len().saturating_sub(REPLICA_COUNT)).map(|id| (*id, Liveness::Stalled)),
        );
    }

    /// Returns the duration up to which a stall is common in the pool, so that another server would be no faster.
    fn compute_common_stall_timeout(&self, state: &MapState) -> Duration {
        let servers = self.servers.iter().filter(|(server_id, _)| state.map.servers[server_id].is_in_service());
        let durations = servers.map(|(_, evidence)| evidence.ended_stalls.get_lateness(self.now));
        (compute_median(durations).unwrap_or_default() * COMMON_STALL_FACTOR).min(MAX_PROPOSAL_TIMEOUT)
    }
}
