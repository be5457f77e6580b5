//! Tests of the detector, on a simulated clock.

use epochfs_protocol::map::{PeerFailure, ServerStatistics};
use epochfs_types::Revision;

use super::*;
use crate::state::Operation;
use crate::state::tests::Cluster;

const SERVER_COUNT: u32 = 6;
const TICK_MILLISECONDS: u64 = 50;

/// How the servers behave. By default, all are healthy.
#[derive(Default)]
struct Faults {
    killed: Vec<u32>,
    frozen: Vec<u32>,
    /// Servers that answer probes, and have not found the leader.
    redirecting: Vec<u32>,
    /// Pairs that cannot reach each other.
    broken_links: Vec<[u32; 2]>,
    slow: Vec<u32>,
}

struct Leader {
    cluster: Cluster,
    detector: Detector,
}

impl Leader {
    fn new() -> Self {
        let mut leader = Self { cluster: Cluster::new(SERVER_COUNT, 8), detector: Detector::default() };
        assert_eq!(leader.run(1000, &Faults::default()), []);
        leader
    }

    fn send_heartbeat(&mut self, index: u32, faults: &Faults) {
        let peers = || (0..SERVER_COUNT).filter(move |peer| *peer != index);
        let is_cut = |peer: &u32| faults.broken_links.iter().any(|link| link.contains(&index) && link.contains(peer));
        let get_latency = |peer| if faults.slow.contains(&peer) || faults.slow.contains(&index) { 400 } else { 30 };
        self.detector.record_heartbeat(Heartbeat {
            member: self.cluster.get_member(index),
            revision: Revision(0),
            log_position: 0,
            statistics: ServerStatistics::default(),
            unreachable_peers: peers()
                .filter(is_cut)
                .map(|id| PeerFailure { server_id: ServerId(id), is_refused: false })
                .collect(),
            peer_latencies: peers().map(|peer| (ServerId(peer), Duration::from_millis(get_latency(peer)))).collect(),
        });
    }

    /// Returns each verdict with its server and its time in milliseconds. Faults start just after a heartbeat.
    fn run(&mut self, milliseconds: u64, faults: &Faults) -> Vec<(u32, Liveness, u64)> {
        let mut verdicts = Vec::new();
        for time in (TICK_MILLISECONDS..=milliseconds).step_by(TICK_MILLISECONDS as usize) {
            let Actions { probes, verdicts: new_verdicts } =
                self.detector.evaluate(&self.cluster.state, Duration::from_millis(TICK_MILLISECONDS));
            verdicts.extend(new_verdicts.iter().map(|(member, liveness)| (member.server_id.0, *liveness, time)));
            self.cluster.apply(Operation::SetLiveness(new_verdicts));
            for member in probes {
                let result = match member.server_id.0 {
                    index if faults.killed.contains(&index) => ProbeResult::Refused,
                    index if faults.frozen.contains(&index) => ProbeResult::Unanswered,
                    _ => ProbeResult::Answered,
                };
                self.detector.record_probe(member, result);
            }
            let is_silent = |index: &u32| {
                [&faults.killed, &faults.frozen, &faults.redirecting].iter().any(|list| list.contains(index))
            };
            if time % HEARTBEAT_INTERVAL.as_millis() as u64 == 0 {
                (0..SERVER_COUNT)
                    .filter(|index| !is_silent(index))
                    .for_each(|index| self.send_heartbeat(index, faults));
            }
        }
        verdicts
    }
}

#[test]
fn killed_and_frozen_servers_are_marked_down() {
    let verdicts = Leader::new().run(3000, &Faults { killed: vec![1], frozen: vec![2], ..Faults::default() });
    assert_eq!(verdicts, [(1, Liveness::Down, 400), (2, Liveness::Down, 1600)]);
}

#[test]
fn pause_of_the_leader_marks_nobody_down() {
    let mut leader = Leader::new();
    assert_eq!(leader.detector.evaluate(&leader.cluster.state, Duration::from_secs(30)), Actions::default());
    assert_eq!(leader.run(3000, &Faults::default()), []);
}

#[test]
fn new_leader_waits_for_servers_that_have_not_found_it() {
    let mut leader = Leader::new();
    leader.detector = Detector::default();
    assert_eq!(leader.run(5000, &Faults { redirecting: vec![0, 1], ..Faults::default() }), []);
}

#[test]
fn leader_that_hears_few_servers_doubts_itself() {
    assert_eq!(Leader::new().run(5000, &Faults { frozen: vec![0, 1, 2, 3], ..Faults::default() }), []);
}

#[test]
fn partitions_exclude_the_fewest_servers_until_they_heal() {
    for (broken_links, expected_index) in [((1..SERVER_COUNT).map(|peer| [0, peer]).collect(), 0), (vec![[2, 4]], 4)] {
        let mut leader = Leader::new();
        let verdicts = leader.run(20_000, &Faults { broken_links, ..Faults::default() });
        assert_eq!(verdicts, [(expected_index, Liveness::Partitioned, 2300)]);
        assert_eq!(leader.run(1000, &Faults::default()), [(expected_index, Liveness::Healthy, 300)]);
    }
}

#[test]
fn many_unreachable_pairs_are_taken_for_overload_at_first() {
    let verdicts = Leader::new().run(20_000, &Faults { broken_links: vec![[0, 1], [2, 3]], ..Faults::default() });
    assert_eq!(verdicts, [(1, Liveness::Partitioned, 15_300), (3, Liveness::Partitioned, 15_300)]);
}

#[test]
fn flapping_server_returns_later_each_time() {
    let mut leader = Leader::new();
    let return_times = [(); 4].map(|()| {
        assert_eq!(leader.run(2000, &Faults { frozen: vec![3], ..Faults::default() }).len(), 1);
        leader.run(6000, &Faults::default())[0].2
    });
    assert_eq!(return_times, [550, 1050, 2050, 4050]);
}

#[test]
fn slow_server_is_excluded_quickly_only_if_it_slows_the_pool() {
    for (write_rate, expected_time) in [(10, 2500), (70, 60_000)] {
        let mut leader = Leader::new();
        [100, write_rate].into_iter().for_each(|rate| leader.detector.latencies.record_write_rate(rate));
        let verdicts = leader.run(70_000, &Faults { slow: vec![5], ..Faults::default() });
        assert_eq!(verdicts[0], (5, Liveness::Slow, expected_time));
        assert!(verdicts.iter().all(|(index, ..)| *index == 5), "the slow server's own reports accused another");
    }
}
