//! A service whose state is a set of numbers.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_protocol::raft::{
    ChangeMembers, ContinueWithoutMembers, GetMemberState, ListMembers, MemberChangeError, MemberRole, MemberStatus,
};
use epochfs_protocol::{LeaderResponse, Method, Role, define_methods};
use epochfs_raft::{Changes, Options, RaftError, RaftNode, StateError, StateMachine, Table};
use epochfs_runtime::Disk;
use epochfs_simulator::world::{CrashKind, Machine, World};
use epochfs_transport::{Credentials, Endpoint, EndpointOptions, Router, ServerOptions, ServiceClient};
use epochfs_types::ClusterId;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable, TableError};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

const NUMBERS: Table = Table::new("numbers");
/// Makes a snapshot of a few hundred numbers span several chunks.
const PADDING: [u8; 8192] = [7; 8192];
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// It records every number that it applies, in a set that all members share.
struct NumberSet {
    applied_numbers: Arc<Mutex<BTreeSet<u64>>>,
    unstored_numbers: Mutex<Vec<u64>>,
}

/// Returns the stored numbers, and checks their values.
fn read_numbers(transaction: &ReadTransaction) -> Result<BTreeSet<u64>, StateError> {
    let table = match transaction.open_table(NUMBERS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(BTreeSet::new()),
        table => table?,
    };
    let mut numbers = BTreeSet::new();
    for row in table.iter()? {
        let (key, value) = row?;
        assert!(value.value() == PADDING, "the database returned a value that was never stored");
        numbers.insert(u64::from_be_bytes(key.value().try_into()?));
    }
    Ok(numbers)
}

impl StateMachine for NumberSet {
    const SERVICE_NAME: &'static str = "numbers";
    const FORMAT_VERSION: u32 = 1;
    type Command = u64;
    type Response = ();

    fn load(&self, transaction: &ReadTransaction) -> Result<(), StateError> {
        self.unstored_numbers.lock().clear();
        read_numbers(transaction).map(drop)
    }

    fn apply(&self, number: u64) -> Result<(), StateError> {
        self.applied_numbers.lock().insert(number);
        self.unstored_numbers.lock().push(number);
        Ok(())
    }

    fn take_changes(&self) -> Changes {
        let numbers = std::mem::take(&mut *self.unstored_numbers.lock());
        Box::new(move |transaction| {
            let mut table = transaction.open_table(NUMBERS)?;
            for number in numbers {
                table.insert(&number.to_be_bytes()[..], &PADDING[..])?;
            }
            Ok(())
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct InsertNumber(pub u64);

#[derive(Serialize, Deserialize)]
struct ListNumbers;

#[derive(Serialize, Deserialize)]
pub struct ConfirmState;

define_methods! {
    1, Client: InsertNumber => LeaderResponse<()>;
    2, Client: ListNumbers => LeaderResponse<BTreeSet<u64>>;
    3, Client: ConfirmState => LeaderResponse<u64>;
}

pub fn create_endpoint(role: Role) -> Endpoint {
    Endpoint::new(Credentials::simulated(ClusterId(1), role), EndpointOptions::default())
}

pub struct Service {
    pub world: Arc<World>,
    pub machines: Vec<Arc<Machine>>,
    pub initial_members: Vec<String>,
    pub client: ServiceClient,
    /// Every number below it was acknowledged.
    pub next_number: u64,
    /// The numbers that any member has applied.
    applied_numbers: Arc<Mutex<BTreeSet<u64>>>,
    /// Whether a member may stop without a crash.
    pub has_corrupt_disk: Arc<AtomicBool>,
    /// The numbers whose loss the operator has accepted.
    pub lost_numbers: Range<u64>,
    /// See [`Options::unreachable_log_bytes`]. It applies to the members that start later.
    pub unreachable_log_bytes: u64,
    /// See [`Options::witness`]. It applies to the members that start later.
    pub witness: Option<Arc<dyn epochfs_raft::Witness>>,
    /// By machine.
    shutdown_requests: Vec<Arc<Notify>>,
}

impl Service {
    /// Starts `member_count` members, and has one more machine that is not started.
    pub async fn start(world: Arc<World>, member_count: usize) -> Self {
        let machines: Vec<_> = (0..=member_count).map(|index| Machine::new(&world, &format!("m{index}"), 1)).collect();
        let initial_members: Vec<_> = machines[..member_count].iter().map(|machine| machine.get_address()).collect();
        let client = ServiceClient::new(create_endpoint(Role::Administrator), initial_members.clone());
        let mut service = Self {
            world,
            machines,
            initial_members,
            client,
            next_number: 0,
            applied_numbers: Arc::default(),
            has_corrupt_disk: Arc::default(),
            lost_numbers: 0..0,
            unreachable_log_bytes: 0,
            witness: None,
            shutdown_requests: (0..=member_count).map(|_| Arc::default()).collect(),
        };
        (0..member_count).for_each(|index| service.start_member(index));
        if member_count < epochfs_protocol::raft::MIN_BOOTSTRAP_MEMBER_COUNT {
            service.create_service(0).await;
        }
        service.insert_numbers(1).await;
        service
    }

    /// Makes the empty member `index` create a service of the initial members.
    pub async fn create_service(&self, index: usize) {
        let request = epochfs_protocol::raft::CreateService { addresses: self.initial_members.clone() };
        let channel = create_endpoint(Role::Administrator).get_channel(&self.machines[index].get_address(), 0);
        while channel.call(&request, Duration::from_secs(5)).await != Ok(Ok(())) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn start_member(&self, index: usize) {
        let machine = &self.machines[index];
        let options = Options {
            name: machine.name.to_string(),
            address: machine.get_address(),
            initial_members: self.initial_members.clone(),
            snapshot_entry_count: 20,
            unreachable_log_bytes: self.unreachable_log_bytes,
            witness: self.witness.clone(),
            reserve_bytes: 4096,
            cache_size_bytes: self.world.draw_option([0, 1 << 20]),
            shutdown_request: self.shutdown_requests[index].clone(),
            ..Options::default()
        };
        let process = machine.start_process();
        let disk = process.open_disks().remove(0);
        let (state, has_corrupt_disk) = (
            Arc::new(NumberSet { applied_numbers: self.applied_numbers.clone(), unstored_numbers: Mutex::default() }),
            self.has_corrupt_disk.clone(),
        );
        process.clone().spawn(async move {
            let Err(error) = run_member(options, state, disk).await;
            if matches!(error, RaftError::ShutDown) {
                process.crash(CrashKind::PowerLoss);
            } else if !process.has_crashed() {
                assert!(has_corrupt_disk.load(Ordering::Relaxed), "{error}");
                process.machine.world.record_coverage("node: exited because its disk is corrupt");
                process.crash(CrashKind::Kill);
            }
        });
    }

    pub fn start_members(&self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.start_member(index));
    }

    /// Powers the machines off. With `is_clean`, their members shut down first.
    pub async fn stop_members(&self, indexes: &[usize], is_clean: bool) {
        for &index in indexes {
            if is_clean {
                self.shutdown_requests[index].notify_one();
                self.machines[index].get_process().unwrap().wait_crashed().await;
            }
            self.machines[index].lose_power();
        }
    }

    pub async fn call_member<M: Method>(&self, index: usize, request: &M) -> M::Response {
        let channel = create_endpoint(Role::Administrator).get_channel(&self.machines[index].get_address(), 0);
        channel.call(request, PROGRESS_TIMEOUT).await.unwrap()
    }

    /// Returns the indexes of the members for which the member `index` waits.
    pub async fn list_awaited_members(&self, index: usize) -> Vec<usize> {
        let state = self.call_member(index, &GetMemberState).await;
        state.awaited_names.iter().map(|name| name[1..].parse().unwrap()).collect()
    }

    pub async fn continue_without(&self, running_indexes: &[usize], missing_indexes: &[usize]) {
        let names = missing_indexes.iter().map(|&index| self.machines[index].name.to_string()).collect();
        let request = ContinueWithoutMembers { names };
        for &index in running_indexes {
            self.call_member(index, &request).await;
        }
    }

    pub async fn insert_numbers(&mut self, count: u64) {
        for _ in 0..count {
            let request = InsertNumber(self.next_number);
            let result = timeout(PROGRESS_TIMEOUT, self.client.call_leader(&request, ATTEMPT_TIMEOUT)).await;
            result.expect("the service accepts no write").unwrap();
            self.next_number += 1;
        }
    }

    /// Checks that the leader has every acknowledged or applied number, and returns `false` if no leader answers.
    pub async fn check_numbers(&self) -> bool {
        let result = timeout(PROGRESS_TIMEOUT, self.client.call_leader(&ListNumbers, ATTEMPT_TIMEOUT)).await;
        let expected_numbers = (0..self.next_number).chain(self.applied_numbers.lock().clone());
        let expected_numbers = expected_numbers.filter(|number| !self.lost_numbers.contains(number)).collect();
        result.map(|numbers| assert_eq!(numbers.unwrap(), expected_numbers, "the leader's numbers differ")).is_ok()
    }

    pub async fn list_members(&self) -> Vec<MemberStatus> {
        self.client.call_leader(&ListMembers, ATTEMPT_TIMEOUT).await.unwrap()
    }

    pub async fn count_voters(&self) -> usize {
        self.list_members().await.iter().filter(|member| member.role != MemberRole::Learner).count()
    }

    /// Returns the indexes of the machines of the members, with the leader first.
    pub async fn list_leader_first(&self) -> Vec<usize> {
        let mut members = self.list_members().await;
        members.sort_by_key(|member| member.role != MemberRole::Leader);
        members.iter().map(|member| member.name[1..].parse().unwrap()).collect()
    }

    pub async fn change_members(
        &self,
        added: Option<usize>,
        removed: Option<usize>,
    ) -> Result<usize, MemberChangeError> {
        let request = ChangeMembers {
            add_address: added.map(|index| self.machines[index].get_address()),
            remove_member: removed.map(|index| self.machines[index].name.to_string()),
        };
        Ok(self.client.call_leader(&request, PROGRESS_TIMEOUT).await.unwrap()?.len())
    }

    /// Returns the links between the machines `first` and the machines `second`, in both directions.
    pub fn list_links(&self, first: &[usize], second: &[usize]) -> Vec<(Arc<str>, Arc<str>)> {
        let pairs = first.iter().flat_map(|&a| second.iter().flat_map(move |&b| [(a, b), (b, a)]));
        pairs.map(|(a, b)| (self.machines[a].name.clone(), self.machines[b].name.clone())).collect()
    }
}

async fn run_member(options: Options, state: Arc<NumberSet>, disk: Arc<dyn Disk>) -> Result<Infallible, RaftError> {
    let (endpoint, mut router) = (create_endpoint(Role::Server), Router::default());
    let listener = epochfs_runtime::listen(&options.address).await.unwrap();
    let node = RaftNode::start(options, state, disk, &endpoint, &mut router).await?;
    add_handlers(&node, &mut router);
    let _server = endpoint.serve(listener, router, ServerOptions::default());
    Err(node.run_until_failed().await)
}

fn add_handlers(node: &RaftNode<NumberSet>, router: &mut Router) {
    let writer = node.clone();
    router.add_method(move |request: InsertNumber| {
        let node = writer.clone();
        async move { node.write(&request.0).await }
    });
    let confirmer = node.clone();
    router.add_method(move |_: ConfirmState| {
        let node = confirmer.clone();
        async move { node.confirm_applied_state().await }
    });
    let reader = node.clone();
    router.add_method(move |_: ListNumbers| {
        let node = reader.clone();
        async move {
            node.confirm_leadership().await?;
            match node.begin_read().and_then(|transaction| read_numbers(&transaction)) {
                Ok(numbers) => Ok(numbers),
                // The write fails too, which stops the member.
                Err(_) => node.write(&0).await.and(Err(node.get_not_leader())),
            }
        }
    });
}
