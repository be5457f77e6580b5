//! Unequal and full servers, and servers that start without their disks.

use epochfs_protocol::admin::{DiagnosisKind, Health};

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

/// Returns a cluster in which two full servers each copy a group that the other has left, and those servers.
fn create_exchange_of_full_servers(other_stored_bytes: u64) -> (Cluster, [ServerId; 2]) {
    let mut cluster = Cluster::new(8, 2);
    let [first, second] = &mut cluster.state.group_records[..] else { unreachable!("group_count is 2") };
    let [first_id, second_id] = [first, second].map(|record| &mut record.target.as_mut().unwrap()[2]);
    std::mem::swap(first_id, second_id);
    let full_ids = [*first_id, *second_id];
    reconcile_groups(&mut cluster);
    for index in 0..8 {
        let is_full = full_ids.contains(&ServerId(index));
        cluster.report_usage(index, if is_full { CAPACITY_BYTES } else { other_stored_bytes });
    }
    reconcile_groups(&mut cluster);
    (cluster, full_ids)
}

/// Restarts a server, which reconciles all groups, and activates the proposals.
fn reconcile_groups(cluster: &mut Cluster) {
    cluster.start_server(0);
    cluster.activate_proposals();
}

/// Lets all servers except `full_ids` finish their backfill, and requires that this releases every former copy.
fn require_releases(cluster: &mut Cluster, full_ids: [ServerId; 2]) {
    let mut completions = cluster.list_completions();
    completions.retain(|completion| !full_ids.contains(&completion.member.server_id));
    cluster.apply(Operation::ReportProgress { activations: Vec::new(), completions });
    let groups = &cluster.state.map.groups;
    assert!(groups.iter().all(|group| group.former_members.is_empty()), "the migration is deadlocked: {groups:?}");
}

#[test]
fn full_servers_exchange_groups_through_servers_with_space() {
    let (mut cluster, full_ids) = create_exchange_of_full_servers(100 * MIB);
    require_releases(&mut cluster, full_ids);
    full_ids.iter().for_each(|server_id| cluster.report_usage(server_id.0, 0));
    reconcile_groups(&mut cluster);
    cluster.finish_migration();
    assert_eq!(cluster.get_status().groups.clean, 2);
}

/// Expected failure: see the known issues in the README.
#[test]
#[should_panic(expected = "the migration is deadlocked")]
fn full_servers_exchange_groups_although_no_other_server_can_hold_one() {
    let (mut cluster, full_ids) = create_exchange_of_full_servers(900 * MIB);
    require_releases(&mut cluster, full_ids);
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
