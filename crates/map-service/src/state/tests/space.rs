//! Unequal and full servers, and servers that start without their disks.

use epochfs_protocol::admin::{DiagnosisKind, Health};
use epochfs_protocol::map::{RefusedGroup, ReportRefusedGroups};

use super::*;
use crate::space_monitor::{SpaceDecisions, SpaceMonitor};

const MIB: u64 = 1 << 20;
const GROUP_COUNT: u32 = 600;

/// A cluster whose migrations finish at once.
struct Pool {
    cluster: Cluster,
    monitor: SpaceMonitor,
    usable_mib: Vec<u64>,
    plan_count: u32,
}

impl Pool {
    fn new(capacities_mib: &[u64]) -> Self {
        let mut cluster = Cluster::format_without_coding(GROUP_COUNT);
        for (index, capacity_mib) in (0..).zip(capacities_mib) {
            let request = cluster.create_registration(index);
            cluster.register(RegisterServer { capacity_bytes: capacity_mib * MIB, ..request }).unwrap();
        }
        let changes = (0..capacities_mib.len() as u32).map(|index| (get_name(index), ServerChange::Add));
        cluster.change_servers(changes.collect()).unwrap();
        cluster.finish_migration();
        Self { cluster, monitor: SpaceMonitor::default(), usable_mib: capacities_mib.to_vec(), plan_count: 0 }
    }

    /// Reports that the pool holds `data_mib`, which must fit, and returns the decisions of one second later.
    fn store_data(&mut self, data_mib: u64) -> SpaceDecisions {
        let counts = self.cluster.state.count_targets();
        for (index, usable_mib) in (0..).zip(&self.usable_mib) {
            let group_count = counts.get(&ServerId(index)).copied().unwrap_or(0);
            let stored_bytes = data_mib * MIB * u64::from(group_count) / u64::from(GROUP_COUNT);
            assert!(stored_bytes <= usable_mib * MIB, "server {index} overflows at {data_mib} MiB");
            let statistics = ServerStatistics {
                stored_bytes,
                available_bytes: usable_mib * MIB - stored_bytes,
                ..Default::default()
            };
            let report = ServerReport { member: self.cluster.get_member(index), log_position: 1, statistics };
            self.cluster.state.record_reports(&[report]);
        }
        let decisions = [(); 4].map(|()| self.monitor.evaluate(&self.cluster.state, &[]));
        if decisions.iter().any(|decisions| decisions.needs_balancing) {
            self.cluster.apply(Operation::BalanceSpace);
            self.cluster.finish_migration();
            self.plan_count += 1;
        }
        let [.., last_decisions] = decisions;
        last_decisions
    }

    fn list_group_counts(&self) -> Vec<u32> {
        self.cluster.state.count_targets().into_values().collect()
    }
}

#[test]
fn unequal_servers_start_with_equal_shares_and_fill_together() {
    let mut pool = Pool::new(&[300, 1000, 1000, 1000, 1350, 1350]);
    assert_eq!(pool.list_group_counts(), [300; 6]);
    for data_mib in (0..=1840).step_by(20) {
        assert!(pool.store_data(data_mib).full_ids.is_empty());
        pool.store_data(data_mib);
        let capacity = pool.cluster.get_status().capacity;
        assert_eq!([capacity.total_bytes, capacity.available_bytes].map(|bytes| bytes / MIB), [2000, 2000 - data_mib]);
    }
    assert!(pool.plan_count <= 12, "the groups were planned {} times", pool.plan_count);
    pool.store_data(0);
    assert_eq!(pool.list_group_counts(), [300; 6]);
}

#[test]
fn checkpoints_that_come_and_go_move_no_data() {
    for data_mib in [400, 800, 1200, 1600] {
        let mut pool = Pool::new(&[300, 1000, 1000, 1000, 1350, 1350]);
        (0..=data_mib).step_by(50).for_each(|data_mib| _ = pool.store_data(data_mib));
        let plan_count = pool.plan_count;
        [data_mib / 8 * 7, data_mib].repeat(3).into_iter().for_each(|data_mib| _ = pool.store_data(data_mib));
        assert_eq!(pool.plan_count, plan_count, "at {data_mib} MiB");
    }
}

#[test]
fn equal_servers_are_rebalanced_only_for_differences_above_the_noise() {
    let mut pool = Pool::new(&[1000; 6]);
    pool.usable_mib = vec![920, 950, 980, 950, 935, 965];
    for data_mib in (1600..=1840).step_by(20) {
        pool.usable_mib.rotate_left(1);
        let decisions = pool.store_data(data_mib);
        assert_eq!((pool.plan_count, decisions.full_ids.len()), (0, 0), "at {data_mib} MiB");
        // From 1,760 MiB, the server with 920 MiB is full.
        assert!(data_mib < 1760 || !decisions.policy.is_shortage_temporary, "writes wait at {data_mib} MiB");
    }
    assert_eq!(pool.cluster.get_status().capacity.available_bytes, 0);

    // Another program occupies a tenth of one file system.
    pool.usable_mib = vec![850, 950, 950, 950, 950, 950];
    pool.store_data(1580);
    assert!(pool.list_group_counts()[0] < 300);
}

#[test]
fn full_server_is_replaced_only_while_the_others_have_space() {
    let mut pool = Pool::new(&[1000; 6]);
    pool.usable_mib[0] = 50;
    let decisions = pool.store_data(100);
    assert_eq!((decisions.full_ids, decisions.policy.is_shortage_temporary), ([ServerId(0)].into(), true));
    assert_eq!(pool.store_data(100).full_ids, [ServerId(0)].into());
    pool.usable_mib[0] = 1000;
    assert!(pool.store_data(100).full_ids.is_empty());

    let (plan_count, decisions) = (pool.plan_count, pool.store_data(2000));
    assert!(decisions.full_ids.is_empty() && !decisions.policy.is_shortage_temporary);
    let status = pool.cluster.get_status();
    assert_eq!((pool.plan_count, status.health, status.capacity.available_bytes), (plan_count, Health::Degraded, 0));
    assert!(status.diagnoses.iter().any(|diagnosis| diagnosis.kind == DiagnosisKind::PoolFull));
}

#[test]
fn empty_store_replaces_a_server_only_on_its_disks() {
    let mut cluster = Cluster::new(4, 8);
    let register_store = |cluster: &mut Cluster, store_id, mount_point: &str, capacity_bytes| {
        let mount_points = [("/disks/1/data".to_owned(), mount_point.to_owned())].into();
        let mut request = RegisterServer { store_id, mount_points, capacity_bytes, ..cluster.create_registration(0) };
        if store_id != 0 {
            (request.stored_incarnation, request.log_position) = (Incarnation(0), 0);
        }
        cluster.register(request)
    };
    register_store(&mut cluster, 0, "/disks/1", CAPACITY_BYTES).unwrap();
    cluster.report_usage(0, 100 * MIB);
    let state = cluster.state.clone();
    for (mount_point, capacity_bytes) in [("/", CAPACITY_BYTES), ("/disks/1", 99 * MIB)] {
        let message = register_store(&mut cluster, 99, mount_point, capacity_bytes).unwrap_err();
        assert!(message.contains("seem not to be mounted") && cluster.state == state, "{message}");
    }
    register_store(&mut cluster, 99, "/disks/1", CAPACITY_BYTES / 2).unwrap();

    cluster.set_liveness(&[4], Liveness::Down);
    cluster.change_server(0, ServerChange::RemoveLost).unwrap();
    register_store(&mut cluster, 100, "/", CAPACITY_BYTES).unwrap();
}

/// Returns the number of plans that follow the first one, for an empty pool in which other programs occupy a server.
fn count_corrections(is_space_registered: bool) -> u32 {
    const USABLE_MIB: [u64; 5] = [2, 100, 100, 100, 100];
    let mut cluster = Cluster::format_without_coding(GROUP_COUNT);
    for (index, usable_mib) in (0..).zip(USABLE_MIB) {
        let (request, available_bytes) =
            (cluster.create_registration(index), is_space_registered.then_some(usable_mib * MIB));
        cluster.register(RegisterServer { capacity_bytes: 150 * MIB, available_bytes, ..request }).unwrap();
    }
    cluster.change_servers((0..5).map(|index| (get_name(index), ServerChange::Add)).collect()).unwrap();
    cluster.finish_migration();
    let mut pool = Pool { cluster, monitor: SpaceMonitor::default(), usable_mib: USABLE_MIB.to_vec(), plan_count: 0 };
    for _ in 0..10 {
        pool.store_data(0);
    }
    pool.plan_count
}

#[test]
fn first_plan_uses_the_space_that_servers_have_registered() {
    assert_eq!([false, true].map(count_corrections), [1, 0]);
}

/// Reports `stored_mib` for each server as the leader does, which moves the groups that have waited for space.
fn commit_usage(cluster: &mut Cluster, stored_mib: impl Fn(u32) -> u64) {
    let reports = (0..cluster.state.map.servers.len() as u32).map(|index| {
        let stored_bytes = stored_mib(index) * MIB;
        let statistics =
            ServerStatistics { stored_bytes, available_bytes: CAPACITY_BYTES - stored_bytes, ..Default::default() };
        ServerReport { member: cluster.get_member(index), log_position: 100, statistics }
    });
    let (reports, operation) = (reports.collect(), Operation::RecordReports);
    cluster.state.apply_command(Command { time: SystemTime::UNIX_EPOCH, reports, operation });
    cluster.activate_proposals();
}

fn count_displaced_groups(cluster: &Cluster) -> usize {
    (0..cluster.state.map.groups.len()).filter(|index| cluster.state.is_displaced(*index)).count()
}

/// Returns a cluster in which two empty servers have each become a member of a group that the other has left.
fn start_exchange() -> (Cluster, [ServerId; 2]) {
    let mut cluster = Cluster::new(8, 2);
    let [first, second] = &mut cluster.state.group_records[..] else { unreachable!("group_count is 2") };
    let [first_id, second_id] = [first, second].map(|record| &mut record.target.as_mut().unwrap()[2]);
    std::mem::swap(first_id, second_id);
    let server_ids = [*first_id, *second_id];
    commit_usage(&mut cluster, |_| 0);
    assert!(cluster.state.map.groups.iter().all(|group| group.former_members.len() == 1));
    (cluster, server_ids)
}

fn refuse_group(cluster: &mut Cluster, server_id: ServerId, index: u32, missing_mib: u64) {
    let epoch = cluster.state.map.groups[index as usize].configuration.as_ref().unwrap().epoch;
    let groups = vec![RefusedGroup { group: GroupIndex(index), epoch, missing_bytes: missing_mib * MIB }];
    cluster
        .apply(Operation::ReportRefusedGroups(ReportRefusedGroups { member: cluster.get_member(server_id.0), groups }));
    cluster.activate_proposals();
}

#[test]
fn refused_groups_return_although_no_other_server_can_hold_one_and_move_when_there_is_space() {
    let (mut cluster, full_ids) = start_exchange();
    let get_stored_mib = |index| if full_ids.contains(&ServerId(index)) { 1000 } else { 900 };
    commit_usage(&mut cluster, get_stored_mib);
    (0..2).for_each(|index| refuse_group(&mut cluster, full_ids[index as usize], index, 900));
    for (group, returned_id) in cluster.state.map.groups.iter().zip([full_ids[1], full_ids[0]]) {
        assert!(group.configuration.as_ref().unwrap().find_member(returned_id).is_some(), "{group:?}");
    }
    cluster.complete_backfill();
    commit_usage(&mut cluster, get_stored_mib);
    assert_eq!((cluster.get_status().groups.clean, count_displaced_groups(&cluster)), (2, 2));

    commit_usage(&mut cluster, |_| 100);
    cluster.finish_migration();
    assert_eq!(count_displaced_groups(&cluster), 0);
    assert!(cluster.state.group_records.iter().all(|record| record.space_refusals.is_empty()));
}

#[test]
fn group_that_both_full_servers_refuse_goes_to_one_with_space() {
    let (mut cluster, full_ids) = start_exchange();
    commit_usage(&mut cluster, |index| if full_ids.contains(&ServerId(index)) { 1000 } else { 100 });
    full_ids.into_iter().for_each(|server_id| refuse_group(&mut cluster, server_id, 0, 100));
    let active = cluster.state.map.groups[0].configuration.as_ref().unwrap();
    assert_eq!(full_ids.map(|server_id| active.find_member(server_id)), [None, None]);
}

#[test]
fn refusal_without_a_substitute_is_reported_until_it_is_withdrawn() {
    let mut cluster = Cluster::new(4, GROUP_COUNT);
    cluster.set_liveness(&[3], Liveness::Down);
    cluster.activate_proposals();
    commit_usage(&mut cluster, |_| 800);
    let (index, active) = (cluster.state.map.iter_groups())
        .find_map(|(index, group)| Some((index, group.configuration.clone().filter(|active| !active.is_complete[2])?)))
        .unwrap();
    let (server_id, epoch) = (active.members[2].server_id, cluster.state.map.epoch);
    refuse_group(&mut cluster, server_id, index.0, 100);
    assert_eq!(cluster.state.map.epoch, epoch, "no other server can take the group");
    let diagnoses = cluster.get_status().diagnoses;
    let stall = diagnoses.iter().find(|diagnosis| diagnosis.kind == DiagnosisKind::MigrationStalled).unwrap();
    assert_eq!(stall.server_names, [get_name(server_id.0)]);

    let report = ReportRefusedGroups { member: active.members[2], groups: Vec::new() };
    cluster.apply(Operation::ReportRefusedGroups(report));
    assert!(cluster.get_status().diagnoses.iter().all(|diagnosis| diagnosis.kind != DiagnosisKind::MigrationStalled));
}

#[test]
fn drain_starts_only_the_moves_that_fit_and_is_not_complete_before_the_others() {
    let mut cluster = Cluster::new(4, GROUP_COUNT);
    commit_usage(&mut cluster, |_| 600);
    cluster.set_liveness(&[0, 1, 2], Liveness::Down);
    cluster.state.map.servers.get_mut(&ServerId(3)).unwrap().state = epochfs_map::ServerState::Draining;
    cluster.state.plan_targets();
    // Another program has taken most of the free space.
    for index in 0..3 {
        let statistics = ServerStatistics { stored_bytes: 600 * MIB, available_bytes: 100 * MIB, ..Default::default() };
        cluster.state.record_reports(&[ServerReport {
            member: cluster.get_member(index),
            log_position: 100,
            statistics,
        }]);
    }
    cluster.set_liveness(&[0, 1, 2], Liveness::Healthy);
    cluster.activate_proposals();
    // A group has 4/3 MiB, so each server can take half of its 150 new ones.
    assert!((225..=228).contains(&count_displaced_groups(&cluster)), "{}", count_displaced_groups(&cluster));
    for index in 0..3 {
        let statistics = ServerStatistics { stored_bytes: 700 * MIB, ..Default::default() };
        cluster.state.record_reports(&[ServerReport {
            member: cluster.get_member(index),
            log_position: 100,
            statistics,
        }]);
    }
    cluster.complete_backfill();
    let status = cluster.get_status();
    assert_eq!((status.groups.clean, status.migration.is_complete), (GROUP_COUNT, false));
}

#[test]
fn outdated_heartbeat_of_a_full_server_fails_no_write() {
    let (mut cluster, mut monitor) = (Cluster::new(6, GROUP_COUNT), SpaceMonitor::default());
    (0..6).for_each(|index| cluster.report_usage(index, 800 * MIB));
    monitor.evaluate(&cluster.state, &[]);
    // The map has released the former copies of server 0, and its last heartbeat still includes them.
    cluster.report_usage(0, CAPACITY_BYTES);
    let decisions = [(); 4].map(|()| monitor.evaluate(&cluster.state, &[]).policy.is_shortage_temporary);
    assert_eq!(decisions, [true, true, true, false]);
}

#[test]
fn election_during_a_repair_keeps_the_write_reserve() {
    let mut cluster = Cluster::new(4, 8);
    (0..4).for_each(|index| cluster.report_usage(index, 840 * MIB));
    for _ in 0..3 {
        let write_reserve_permille =
            SpaceMonitor::default().evaluate(&cluster.state, &[]).policy.write_reserve_permille;
        assert_eq!(write_reserve_permille, 80);
        let statistics = ServerStatistics {
            stored_bytes: 920 * MIB,
            available_bytes: 80 * MIB,
            backfill_remaining_bytes: MIB,
            write_reserve_permille,
            ..Default::default()
        };
        let reports =
            [0, 1, 2, 3].map(|index| ServerReport { member: cluster.get_member(index), log_position: 1, statistics });
        cluster.state.record_reports(&reports);
    }
}
