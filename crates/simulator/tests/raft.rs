//! Tests the Raft crate under faults, with a state machine that stores a list of numbers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::raft::{ChangeMembers, ListMembers, MemberChangeError, MemberRole, MemberStatus};
use epochfs_protocol::{LeaderResponse, Role, define_methods};
use epochfs_raft::{Options, RaftNode, StateError, StateMachine, Table};
use epochfs_simulator::world::{CrashKind, CrashTrigger, Machine, World, run_simulation};
use epochfs_transport::{Credentials, Endpoint, EndpointOptions, Router, ServerOptions, ServiceClient};
use epochfs_types::ClusterId;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable, TableError, WriteTransaction};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const NUMBERS: Table = Table::new("numbers");
/// Makes a snapshot of a few hundred numbers span several chunks.
const PADDING: [u8; 8192] = [7; 8192];
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct NumberSet(Mutex<BTreeSet<u64>>);

impl StateMachine for NumberSet {
    const SERVICE_NAME: &'static str = "numbers";
    const FORMAT_VERSION: u32 = 1;
    type Command = u64;
    type Response = ();

    fn load(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        let mut numbers = self.0.lock();
        numbers.clear();
        match transaction.open_table(NUMBERS) {
            Err(TableError::TableDoesNotExist(_)) => Ok(()),
            table => table?.iter()?.try_for_each(|row| {
                numbers.insert(u64::from_be_bytes(row?.0.value().try_into()?));
                Ok(())
            }),
        }
    }

    fn apply(&self, transaction: &WriteTransaction, numbers: Vec<u64>) -> Result<Vec<()>, StateError> {
        let mut table = transaction.open_table(NUMBERS)?;
        for &number in &numbers {
            table.insert(&number.to_be_bytes()[..], &PADDING[..])?;
            self.0.lock().insert(number);
        }
        Ok(vec![(); numbers.len()])
    }
}

#[derive(Serialize, Deserialize)]
struct InsertNumber(u64);

#[derive(Serialize, Deserialize)]
struct ListNumbers;

define_methods! {
    1, Client: InsertNumber => LeaderResponse<()>;
    2, Client: ListNumbers => LeaderResponse<BTreeSet<u64>>;
}

fn create_endpoint(role: Role) -> Endpoint {
    Endpoint::new(Credentials::simulated(ClusterId(1), role), EndpointOptions::default())
}

struct Service {
    world: Arc<World>,
    machines: Vec<Arc<Machine>>,
    initial_members: Vec<String>,
    client: ServiceClient,
    /// Every number below it was acknowledged.
    next_number: u64,
}

impl Service {
    /// Starts `member_count` members, and has one more machine that is not started.
    async fn start(world: Arc<World>, member_count: usize) -> Self {
        let machines: Vec<_> = (0..=member_count).map(|index| Machine::new(&world, &format!("m{index}"), 1)).collect();
        let initial_members: Vec<_> = machines[..member_count].iter().map(|machine| machine.get_address()).collect();
        let client = ServiceClient::new(create_endpoint(Role::Administrator), initial_members.clone());
        let mut service = Self { world, machines, initial_members, client, next_number: 0 };
        (0..member_count).for_each(|index| service.start_member(index));
        service.insert_numbers(1).await;
        service
    }

    fn start_member(&self, index: usize) {
        let machine = &self.machines[index];
        let options = Options {
            name: machine.name.to_string(),
            address: machine.get_address(),
            initial_members: self.initial_members.clone(),
            snapshot_entry_count: 20,
            ..Options::default()
        };
        let process = machine.start_process();
        let disk = process.open_disks().remove(0);
        process.clone().spawn(async move {
            let (endpoint, mut router) = (create_endpoint(Role::Server), Router::default());
            let listener = epochfs_runtime::listen(&options.address).await.unwrap();
            let node =
                match RaftNode::start(options, Arc::new(NumberSet::default()), disk, &endpoint, &mut router).await {
                    Ok(node) => node,
                    Err(error) => return assert!(process.has_crashed(), "{error}"),
                };
            add_handlers(&node, &mut router);
            let _server = endpoint.serve(listener, router, ServerOptions::default());
            let error = node.wait_failed().await;
            assert!(process.has_crashed(), "{error}");
        });
    }

    async fn insert_numbers(&mut self, count: u64) {
        for _ in 0..count {
            let request = InsertNumber(self.next_number);
            let result = timeout(PROGRESS_TIMEOUT, self.client.call_leader(&request, ATTEMPT_TIMEOUT)).await;
            result.expect("the service accepts no write").unwrap();
            self.next_number += 1;
        }
    }

    /// Checks that the leader has every acknowledged number, and returns `false` if no leader answers.
    async fn check_numbers(&self) -> bool {
        let result = timeout(PROGRESS_TIMEOUT, self.client.call_leader(&ListNumbers, ATTEMPT_TIMEOUT)).await;
        result.map(|numbers| assert_eq!(numbers.unwrap(), (0..self.next_number).collect())).is_ok()
    }

    async fn list_members(&self) -> Vec<MemberStatus> {
        self.client.call_leader(&ListMembers, ATTEMPT_TIMEOUT).await.unwrap()
    }

    async fn count_voters(&self) -> usize {
        self.list_members().await.iter().filter(|member| member.role != MemberRole::Learner).count()
    }

    /// Returns the indexes of the machines of the members, with the leader first.
    async fn list_leader_first(&self) -> Vec<usize> {
        let mut members = self.list_members().await;
        members.sort_by_key(|member| member.role != MemberRole::Leader);
        members.iter().map(|member| member.name[1..].parse().unwrap()).collect()
    }

    async fn change_members(&self, added: Option<usize>, removed: Option<usize>) -> Result<usize, MemberChangeError> {
        let request = ChangeMembers {
            add_address: added.map(|index| self.machines[index].get_address()),
            remove_member: removed.map(|index| self.machines[index].name.to_string()),
        };
        Ok(self.client.call_leader(&request, PROGRESS_TIMEOUT).await.unwrap()?.len())
    }

    /// Returns the links between the machines `first` and the machines `second`, in both directions.
    fn list_links(&self, first: &[usize], second: &[usize]) -> Vec<(Arc<str>, Arc<str>)> {
        let pairs = first.iter().flat_map(|&a| second.iter().flat_map(move |&b| [(a, b), (b, a)]));
        pairs.map(|(a, b)| (self.machines[a].name.clone(), self.machines[b].name.clone())).collect()
    }
}

fn add_handlers(node: &RaftNode<NumberSet>, router: &mut Router) {
    let writer = node.clone();
    router.add_method(move |request: InsertNumber| {
        let node = writer.clone();
        async move { node.write(&request.0).await }
    });
    let reader = node.clone();
    router.add_method(move |_: ListNumbers| {
        let node = reader.clone();
        async move { node.confirm_leadership().await.map(|_| node.get_state().0.lock().clone()) }
    });
}

/// Runs `scenario` with several seeds, and checks that it reaches each of `expected_paths` with one of them.
fn run_seeds<F: Future<Output = ()> + Send + 'static>(expected_paths: &[&str], scenario: fn(Arc<World>) -> F) {
    let mut reached_paths = BTreeSet::new();
    for seed in 0..8 {
        let outcome = run_simulation(seed, None, scenario);
        assert_eq!(outcome.failure, None, "seed {seed}");
        reached_paths.extend(outcome.coverage.into_keys());
    }
    assert!(expected_paths.iter().all(|path| reached_paths.contains(path)), "reached only {reached_paths:?}");
}

#[test]
fn single_member_keeps_leading_when_idle_and_survives_a_power_loss() {
    run_seeds(&[], |world| async move {
        let mut service = Service::start(world, 1).await;
        sleep(Duration::from_secs(10)).await;
        service.insert_numbers(50).await;
        service.machines[0].lose_power();
        service.start_member(0);
        assert!(service.check_numbers().await);
    });
}

#[test]
fn new_leader_takes_over_within_three_seconds_of_virtual_time() {
    run_seeds(&[], |world| async move {
        let mut service = Service::start(world, 5).await;
        for _ in 0..2 {
            sleep(Duration::from_secs(1)).await;
            service.machines[service.list_leader_first().await[0]].get_process().unwrap().crash(CrashKind::Kill);
            let crash_time = service.world.get_time();
            service.insert_numbers(1).await;
            let failover_time = service.world.get_time() - crash_time;
            assert!(failover_time < Duration::from_secs(3), "failover_time is {failover_time:?}");
        }
        assert!(service.check_numbers().await);
    });
}

#[test]
fn service_restarts_with_all_members_or_a_bare_majority() {
    run_seeds(&[], |world| async move {
        let mut service = Service::start(world, 5).await;
        for started_indexes in [0..5, 0..3, 2..5] {
            service.insert_numbers(30).await;
            service.machines.iter().for_each(|machine| machine.lose_power());
            started_indexes.for_each(|index| service.start_member(index));
            assert!(service.check_numbers().await);
        }
    });
}

#[test]
fn member_with_an_old_or_empty_disk_does_not_elect_a_short_log() {
    run_seeds(&["raft: vote withheld"], |world| async move {
        let mut service = Service::start(world, 5).await;
        let [leader, holder, victim, first_outsider, second_outsider] = service.list_leader_first().await[..] else {
            panic!("the service has five members");
        };
        sleep(Duration::from_secs(1)).await;
        let old_disks = service.machines[victim].copy_disks();
        let outsiders = [first_outsider, second_outsider];
        let outsider_links = service.list_links(&outsiders, &[leader, holder, victim]);
        service.world.network.block_links(&outsider_links);
        service.insert_numbers(5).await;

        // Only `holder` still has the numbers. It is too slow to be elected before the other three could elect one.
        service.machines[leader].lose_power();
        match service.world.draw_bool(0.7) {
            true => service.machines[victim].replace_disks(old_disks),
            false => service.machines[victim].erase_disks(),
        }
        let stale_links = service.list_links(&outsiders, &[leader, holder]);
        service.world.network.block_links(&stale_links);
        service.world.network.heal_links(&service.world, &outsider_links);
        service.start_member(victim);
        sleep(Duration::from_secs(20)).await;
        service.world.network.heal_links(&service.world, &service.list_links(&outsiders, &[holder]));
        assert!(service.check_numbers().await);
    });
}

#[test]
fn members_with_empty_disks_are_swapped_in_one_after_another() {
    run_seeds(&["raft: empty member found", "raft: snapshot installed"], |world| async move {
        let mut service = Service::start(world, 3).await;
        service.insert_numbers(300).await;
        for index in 0..3 {
            service.machines[index].erase_disks();
            service.start_member(index);
            sleep(Duration::from_secs(15)).await;
            assert!(service.check_numbers().await);
        }
        assert_eq!(service.list_members().await.len(), 3);
    });
}

#[test]
fn service_is_not_created_again_by_a_majority_of_empty_members() {
    run_seeds(&[], |world| async move {
        let service = Service::start(world, 3).await;
        sleep(Duration::from_secs(1)).await;
        for index in 0..2 {
            service.machines[index].erase_disks();
            service.start_member(index);
        }
        assert!(!service.check_numbers().await);
    });
}

#[test]
fn leader_is_replaced_online_and_unsafe_changes_are_refused() {
    run_seeds(&["raft: voters changed"], |world| async move {
        let mut service = Service::start(world, 3).await;
        service.insert_numbers(100).await;
        let leader = service.list_leader_first().await[0];
        let result = service.change_members(Some(3), Some(leader)).await;
        assert_eq!(result, Err(MemberChangeError::Unreachable { address: "m3:7000".to_owned() }));
        service.start_member(3);
        for _ in 0..2 {
            assert_eq!(service.change_members(Some(3), Some(leader)).await, Ok(3));
        }
        service.insert_numbers(1).await;
        service.machines[leader].erase_disks();
        service.initial_members = vec![service.machines[leader].get_address()];
        service.start_member(leader);
        sleep(Duration::from_secs(1)).await;
        service.client = ServiceClient::new(create_endpoint(Role::Administrator), vec!["m3:7000".to_owned()]);
        let result = service.change_members(Some(leader), None).await;
        assert!(matches!(result, Err(MemberChangeError::NotEmpty { .. })), "{result:?}");

        service.machines[leader].lose_power();
        let members = service.list_leader_first().await;
        service.machines[members[0]].lose_power();
        sleep(Duration::from_secs(5)).await;
        let result = service.change_members(None, Some(members[1])).await;
        assert_eq!(result, Err(MemberChangeError::NoMajority { reachable_count: 1, voter_count: 2 }));
        assert!(service.check_numbers().await);
    });
}

#[test]
fn next_leader_finishes_an_interrupted_replacement() {
    run_seeds(&["raft: interrupted change finished"], |world| async move {
        let mut service = Service::start(world, 3).await;
        service.start_member(3);
        let [leader, follower, _] = service.list_leader_first().await[..] else { panic!("it has three members") };
        let process = service.machines[leader].get_process().unwrap();
        // The slow disks widen the time between the joint configuration and the final one.
        service.machines.iter().for_each(|machine| machine.set_extra_disk_delay(Duration::from_millis(30)));
        tokio::select! {
            _ = service.change_members(Some(3), Some(follower)) => {}
            () = async { while service.count_voters().await < 4 {} } => {}
        }
        process.crash(CrashKind::Kill);
        service.start_member(leader);
        sleep(Duration::from_secs(15)).await;
        assert_eq!(service.count_voters().await, 3);
        service.insert_numbers(1).await;
        assert!(service.check_numbers().await);
    });
}

#[test]
fn crashes_within_disk_operations_lose_no_acknowledged_command() {
    run_seeds(&["fault: triggered crash"], |world| async move {
        let mut service = Service::start(world.clone(), 3).await;
        for _ in 0..15 {
            let index = world.draw_value(0..3);
            let process = service.machines[index].get_process().unwrap();
            let kind = world.draw_option([CrashKind::Kill, CrashKind::PowerLoss]);
            process.plan_crash(CrashTrigger::DiskOperation, world.draw_value(0..200), kind);
            while !process.has_crashed() {
                service.insert_numbers(1).await;
            }
            service.start_member(index);
            assert!(service.check_numbers().await);
        }
    });
}
