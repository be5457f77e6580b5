//! Snapshots of a clean shutdown, when only the witness has seen the later restart.

use std::collections::BTreeMap;
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use epochfs_raft::Witness;
use epochfs_simulator::world::{World, run_simulation};
use epochfs_types::LogPosition;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::run_seeds;
use crate::service::Service;

/// Longer than a survey's wait for silent members, and than an election.
const SETTLING_TIME: Duration = Duration::from_secs(12);

/// It never receives a position, as if it failed directly after the restarts.
#[derive(Debug)]
struct RestartWitness {
    /// `None` makes it forget them.
    incarnations: Mutex<Option<BTreeMap<u64, u64>>>,
}

impl Witness for RestartWitness {
    fn read_position(&self) -> BoxFuture<'_, Option<LogPosition>> {
        Box::pin(ready(None))
    }

    fn record_position(&self, _: LogPosition, _: bool) -> BoxFuture<'_, ()> {
        Box::pin(pending())
    }

    fn read_incarnations(&self) -> BoxFuture<'_, BTreeMap<u64, u64>> {
        Box::pin(ready(self.incarnations.lock().clone().unwrap_or_default()))
    }

    fn record_incarnation(&self, member_id: u64, number: u64) -> BoxFuture<'_, ()> {
        self.incarnations.lock().iter_mut().for_each(|numbers| _ = numbers.insert(member_id, number));
        Box::pin(ready(()))
    }

    fn is_recording(&self) -> bool {
        true
    }

    fn wait_for_restore(&self) -> BoxFuture<'_, ()> {
        Box::pin(pending())
    }
}

/// Members 0 and 1 return on snapshots, with member 4, which has missed their restart.
async fn restart_from_snapshots(world: Arc<World>, is_recorded: bool) {
    let mut service = Service::start(world, 5).await;
    sleep(SETTLING_TIME).await;
    service.stop_members(&[0, 1, 2, 3, 4], true).await;
    let snapshots = [0, 1].map(|index| (index, service.machines[index].copy_disks()));
    service.witness = Some(Arc::new(RestartWitness { incarnations: Mutex::new(is_recorded.then(BTreeMap::new)) }));
    service.start_members(&[0, 1, 2, 3]);
    service.insert_numbers(10).await;
    service.stop_members(&[0, 1, 2, 3], false).await;
    snapshots.into_iter().for_each(|(index, disks)| service.machines[index].replace_disks(disks));
    service.start_members(&[0, 1, 4]);
    assert!(!service.check_numbers().await);
    assert_eq!(service.list_awaited_members(4).await, [2, 3]);
    service.start_members(&[2, 3]);
    assert!(service.check_numbers().await);
}

#[test]
fn two_snapshots_wait_for_two_missing_members() {
    run_seeds(&["raft: incarnation recorded with the witness"], |world| restart_from_snapshots(world, true));
}

#[test]
fn numbers_are_lost_if_the_witness_forgets_restarts() {
    let failure = run_simulation(0, None, |world| restart_from_snapshots(world, false)).failure;
    assert!(failure.as_ref().is_some_and(|text| text.contains("the leader's numbers differ")), "{failure:?}");
}
