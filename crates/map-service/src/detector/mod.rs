//! Decides which servers are down, partitioned or slow. A wrong verdict costs time, and never data.
//!
//! | Evidence | Verdict | After |
//! |---|---|---|
//! | A missed heartbeat or a peer's refused connection, and a refused probe | Down | At most 0.35 s |
//! | No heartbeat, and no answer to probes | Down | 1.6 s |
//! | No heartbeat, but it answers probes, or most servers are silent and no peer complains | Down | 10 s |
//! | Heartbeats, but servers cannot reach each other | Partitioned: the fewest servers that end it | 2 s; 15 s if many |
//! | Its peers wait much longer for it than for others | Slow | See `latency` |

mod latency;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochfs_map::{Member, ServerState};
use epochfs_protocol::map::{HEARTBEAT_INTERVAL, Heartbeat};
use epochfs_types::{Incarnation, ServerId};

use crate::state::{Liveness, MapState, ServerReport};
use latency::Latencies;

/// Longest step of the detector's clock, so that a pause of the leader does not count as the servers' silence.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(100);
const OVERDUE_TIME: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(50));
/// Time without a heartbeat after which [`Detector::list_silent_servers`] includes a server.
pub const SILENT_TIME: Duration = OVERDUE_TIME.saturating_mul(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1600);
const UNCORROBORATED_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for which a server must send heartbeats while a peer cannot reach it, before the pair counts as partitioned.
const PARTITION_TIME: Duration = Duration::from_secs(2);
/// Servers that are overloaded miss pings too, and excluding them would overload the rest. So if more than one in this
/// many servers would be excluded, the pairs must stay unreachable for [`WIDE_PARTITION_TIME`].
const SERVERS_PER_PARTITIONED_SERVER: usize = 10;
const WIDE_PARTITION_TIME: Duration = Duration::from_secs(15);
/// A server's earlier verdicts are forgotten after it has been healthy for this long.
const FAULT_MEMORY: Duration = Duration::from_secs(300);

/// What the leader must do after an evaluation.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Actions {
    pub probes: Vec<Member>,
    pub verdicts: Vec<(Member, Liveness)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeResult {
    Answered,
    /// No process, or another server, listens at the address.
    Refused,
    Unanswered,
}

/// The evidence about one incarnation. Times are on the detector's clock.
struct Evidence {
    member: Member,
    /// The committed verdict, and when the detector first saw it.
    liveness: (Liveness, Duration),
    /// Verdicts other than `Healthy` within [`FAULT_MEMORY`] of each other.
    fault_count: u32,
    last_report: Option<ServerReport>,
    /// The time of the last heartbeat, or else of this entry's creation.
    heartbeat_time: Duration,
    /// The start of the current series of heartbeats.
    continuous_since: Duration,
    /// The peers that it cannot reach: since when, and whether they refuse connections.
    unreachable_peers: BTreeMap<ServerId, (Duration, bool)>,
    probe_time: Option<Duration>,
    is_probing: bool,
    /// The result of the last probe since the last heartbeat.
    probe_result: Option<ProbeResult>,
}

impl Evidence {
    fn new(member: Member, now: Duration) -> Self {
        Self {
            member,
            liveness: (Liveness::Healthy, now),
            fault_count: 0,
            last_report: None,
            heartbeat_time: now,
            continuous_since: now,
            unreachable_peers: BTreeMap::new(),
            probe_time: None,
            is_probing: false,
            probe_result: None,
        }
    }

    fn observe_liveness(&mut self, liveness: Liveness, now: Duration) {
        let (previous, since) = self.liveness;
        if previous == Liveness::Healthy && now - since > FAULT_MEMORY {
            self.fault_count = 0;
        }
        if liveness != previous {
            self.fault_count += u32::from(liveness != Liveness::Healthy);
            self.liveness = (liveness, now);
        }
    }

    fn is_silent(&self, now: Duration) -> bool {
        now - self.heartbeat_time > OVERDUE_TIME
    }

    /// Returns whether an unhealthy server gets another trial. The delay doubles with each recent verdict.
    fn may_return(&self, now: Duration) -> bool {
        let (liveness, since) = self.liveness;
        let factor = 1 << self.fault_count.saturating_sub(1).min(5);
        let (since, delay) = match liveness {
            Liveness::Healthy => return false,
            Liveness::Down => (since.max(self.continuous_since), Duration::from_millis(500) * (factor - 1)),
            Liveness::Partitioned => (since, Duration::from_secs(2) * factor),
            Liveness::Slow => (since, Duration::from_secs(60) * factor),
        };
        self.last_report.is_some() && self.heartbeat_time > since + delay && !self.is_silent(now)
    }
}

#[derive(Default)]
pub struct Detector {
    now: Duration,
    servers: BTreeMap<ServerId, Evidence>,
    pub latencies: Latencies,
}

impl Detector {
    pub fn record_heartbeat(&mut self, heartbeat: Heartbeat) {
        let Heartbeat { member, log_position, statistics, unreachable_peers, peer_latencies, .. } = heartbeat;
        let now = self.now;
        let known_latencies = peer_latencies.into_iter().filter(|(server_id, _)| self.servers.contains_key(server_id));
        self.latencies.record_latencies(member.server_id, known_latencies);
        let evidence = self.get_evidence(member);
        if now - evidence.heartbeat_time > SILENCE_TIMEOUT {
            evidence.continuous_since = now;
        }
        let get_since = |server_id| evidence.unreachable_peers.get(&server_id).map_or(now, |(since, _)| *since);
        let failures =
            unreachable_peers.iter().map(|peer| (peer.server_id, (get_since(peer.server_id), peer.is_refused)));
        evidence.unreachable_peers = failures.collect();
        (evidence.heartbeat_time, evidence.probe_result) = (now, None);
        evidence.last_report = Some(ServerReport { member, log_position, statistics });
    }

    pub fn record_probe(&mut self, member: Member, result: ProbeResult) {
        if let Some(evidence) = self.servers.get_mut(&member.server_id).filter(|evidence| evidence.member == member) {
            (evidence.is_probing, evidence.probe_result) = (false, Some(result));
        }
    }

    /// Advances the clock by `elapsed_time`, and returns the probes to send and the verdicts that differ from `state`.
    pub fn evaluate(&mut self, state: &MapState, elapsed_time: Duration) -> Actions {
        self.now += elapsed_time.min(MAX_CLOCK_STEP);
        let now = self.now;
        self.servers.retain(|server_id, _| state.map.servers.contains_key(server_id));
        for (server_id, server, record) in state.iter_servers() {
            let evidence = self.get_evidence(Member { server_id, incarnation: server.incarnation });
            evidence.observe_liveness(record.liveness, now);
        }

        let mut verdicts = BTreeMap::new();
        let returning_servers = self.servers.values().filter(|evidence| evidence.may_return(now));
        verdicts.extend(returning_servers.map(|evidence| (evidence.member.server_id, Liveness::Healthy)));
        verdicts.retain(|server_id, _| state.map.servers[server_id].state != ServerState::Lost);
        verdicts.extend(self.latencies.find_slow_servers(state, now).into_iter().map(|id| (id, Liveness::Slow)));
        verdicts.extend(self.find_partitioned_servers(&verdicts).into_iter().map(|id| (id, Liveness::Partitioned)));
        let complaints = self.collect_complaints();
        verdicts.extend(self.find_down_servers(&complaints).into_iter().map(|id| (id, Liveness::Down)));

        let verdicts = verdicts.into_iter().map(|(server_id, liveness)| (&self.servers[&server_id], liveness));
        let verdicts = verdicts.filter(|(evidence, liveness)| evidence.liveness.0 != *liveness);
        let verdicts = verdicts.map(|(evidence, liveness)| (evidence.member, liveness)).collect();
        Actions { probes: self.start_probes(&complaints), verdicts }
    }

    /// Returns the heartbeats that `state` does not have.
    pub fn list_new_reports(&self, state: &MapState) -> Vec<ServerReport> {
        let is_new = |report: &ServerReport| {
            state.is_current(report.member) && {
                let record = &state.server_records[&report.member.server_id];
                (record.stored_incarnation, record.statistics) != (report.member.incarnation, report.statistics)
                    || record.log_position < report.log_position
            }
        };
        self.servers.values().filter_map(|evidence| evidence.last_report).filter(is_new).collect()
    }

    /// Returns the servers that have missed two heartbeats, whether or not they are down yet.
    pub fn list_silent_servers(&self) -> Vec<ServerId> {
        let servers = self.servers.iter().filter(|(_, evidence)| self.now - evidence.heartbeat_time > SILENT_TIME);
        servers.map(|(server_id, _)| *server_id).collect()
    }

    /// Returns each sender and receiver that both send heartbeats, while the receiver does not answer the sender.
    pub fn list_unreachable_pairs(&self) -> Vec<(ServerId, ServerId)> {
        self.list_pairs_unreachable_for(PARTITION_TIME)
    }

    fn list_pairs_unreachable_for(&self, duration: Duration) -> Vec<(ServerId, ServerId)> {
        let mut pairs = Vec::new();
        for (sender_id, sender) in self.servers.iter().filter(|(_, sender)| !sender.is_silent(self.now)) {
            for (receiver_id, (since, _)) in &sender.unreachable_peers {
                let Some(receiver) = self.servers.get(receiver_id) else { continue };
                let since = (*since).max(sender.continuous_since).max(receiver.continuous_since);
                if sender.heartbeat_time.min(receiver.heartbeat_time) >= since + duration {
                    pairs.push((*sender_id, *receiver_id));
                }
            }
        }
        pairs
    }

    /// A heartbeat can arrive before the state that has its incarnation is evaluated, so the later incarnation wins.
    fn get_evidence(&mut self, member: Member) -> &mut Evidence {
        let placeholder = Member { incarnation: Incarnation(0), ..member };
        let evidence = self.servers.entry(member.server_id).or_insert_with(|| Evidence::new(placeholder, self.now));
        if evidence.member.incarnation < member.incarnation {
            *evidence = Evidence::new(member, self.now);
        }
        evidence
    }

    /// Returns the servers that a peer cannot reach, and whether one of the connections was refused.
    fn collect_complaints(&self) -> BTreeMap<ServerId, bool> {
        let mut complaints = BTreeMap::new();
        for sender in self.servers.values().filter(|sender| !sender.is_silent(self.now)) {
            for (server_id, (_, is_refused)) in &sender.unreachable_peers {
                *complaints.entry(*server_id).or_default() |= is_refused;
            }
        }
        complaints
    }

    fn find_down_servers(&self, complaints: &BTreeMap<ServerId, bool>) -> Vec<ServerId> {
        let up_servers = || self.servers.iter().filter(|(_, evidence)| evidence.liveness.0 != Liveness::Down);
        // If most servers are silent, the cause is more likely this leader, or their search for it.
        let is_majority_silent =
            2 * up_servers().filter(|(_, evidence)| evidence.is_silent(self.now)).count() > up_servers().count();
        let is_down = |server_id: &ServerId, evidence: &Evidence| {
            let silence = self.now - evidence.heartbeat_time;
            let is_corroborated = !is_majority_silent || complaints.contains_key(server_id);
            match evidence.probe_result {
                Some(ProbeResult::Refused) => true,
                Some(ProbeResult::Unanswered) if is_corroborated => silence >= SILENCE_TIMEOUT,
                _ => silence >= UNCORROBORATED_SILENCE_TIMEOUT,
            }
        };
        up_servers().filter(|(server_id, evidence)| is_down(server_id, evidence)).map(|(id, _)| *id).collect()
    }

    fn find_partitioned_servers(&self, verdicts: &BTreeMap<ServerId, Liveness>) -> Vec<ServerId> {
        let is_excluded = |server_id: &ServerId| self.servers[server_id].liveness.0 == Liveness::Partitioned;
        // Every current complaint counts here, so that the first of many overloaded servers is not taken for the only one.
        let suspect_ids = self.cover_unreachable_pairs(verdicts, Duration::ZERO);
        let suspect_count = self.servers.keys().filter(|id| is_excluded(id) || suspect_ids.contains(id)).count();
        let is_wide = suspect_count > (self.servers.len() / SERVERS_PER_PARTITIONED_SERVER).max(1);
        let mut server_ids =
            self.cover_unreachable_pairs(verdicts, if is_wide { WIDE_PARTITION_TIME } else { PARTITION_TIME });
        server_ids.extend(suspect_ids.into_iter().filter(is_excluded));
        server_ids
    }

    /// Returns a small set of servers that includes one of each pair that is unreachable for `duration`.
    fn cover_unreachable_pairs(&self, verdicts: &BTreeMap<ServerId, Liveness>, duration: Duration) -> Vec<ServerId> {
        let get_liveness = |server_id: &ServerId| self.servers[server_id].liveness.0;
        let is_usable = |id: &ServerId| {
            matches!(verdicts.get(id).copied().unwrap_or(get_liveness(id)), Liveness::Healthy | Liveness::Slow)
        };
        let mut pairs = self.list_pairs_unreachable_for(duration);
        pairs.retain(|(sender_id, receiver_id)| is_usable(sender_id) && is_usable(receiver_id));
        let mut server_ids = Vec::new();
        loop {
            let mut partners = BTreeMap::<ServerId, BTreeSet<ServerId>>::new();
            for (sender_id, receiver_id) in &pairs {
                partners.entry(*sender_id).or_default().insert(*receiver_id);
                partners.entry(*receiver_id).or_default().insert(*sender_id);
            }
            let get_rank = |id: &&ServerId| (get_liveness(id) != Liveness::Healthy, partners[id].len());
            let Some(server_id) = partners.keys().max_by_key(get_rank).copied() else { return server_ids };
            pairs.retain(|(sender_id, receiver_id)| ![sender_id, receiver_id].contains(&&server_id));
            server_ids.push(server_id);
        }
    }

    fn start_probes(&mut self, complaints: &BTreeMap<ServerId, bool>) -> Vec<Member> {
        let mut members = Vec::new();
        for (server_id, evidence) in &mut self.servers {
            let is_suspected = evidence.is_silent(self.now) || complaints.get(server_id) == Some(&true);
            let is_due =
                !evidence.is_probing && evidence.probe_time.is_none_or(|time| self.now - time >= PROBE_INTERVAL);
            if is_suspected && is_due && evidence.liveness.0 != Liveness::Down {
                (evidence.is_probing, evidence.probe_time) = (true, Some(self.now));
                members.push(evidence.member);
            }
        }
        members
    }
}
