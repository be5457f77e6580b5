//! Members that have missed entries, while the service stays under load.

use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::Safeguard;
use epochfs_simulator::world::{World, run_simulation};
use tokio::time::sleep;

use crate::service::Service;

const SNAPSHOT_PATH: &str = "raft: snapshot installed";

/// Inserts 50 numbers per second for `seconds`. Returns the lowest lag of the member `index` meanwhile.
async fn measure_lowest_lag(service: &mut Service, index: usize, seconds: u64) -> u64 {
    let mut lowest_lag = u64::MAX;
    for _ in 0..10 * seconds {
        service.insert_numbers(5).await;
        sleep(Duration::from_millis(100)).await;
        let members = service.list_members().await;
        let member = members.iter().find(|member| *member.name == *service.machines[index].name).unwrap();
        lowest_lag = lowest_lag.min(member.missing_entry_count);
    }
    lowest_lag
}

/// The transfer of 8 MiB to a slow disk outlasts the 20 to 40 entries that the log keeps otherwise.
async fn transfer_snapshot_slowly(world: Arc<World>) {
    let mut service = Service::start(world, 3).await;
    let follower = service.list_leader_first().await[2];
    service.stop_members(&[follower], false).await;
    service.insert_numbers(1000).await;
    sleep(Duration::from_secs(5)).await;
    service.start_member(follower);
    service.machines[follower].set_extra_disk_delay(Duration::from_millis(400));
    let lowest_lag = measure_lowest_lag(&mut service, follower, 40).await;
    assert!(lowest_lag < 60, "the follower does not catch up: lowest_lag is {lowest_lag}");
}

#[test]
fn follower_catches_up_under_load_with_one_slow_snapshot() {
    for seed in 0..2 {
        let outcome = run_simulation(seed, None, transfer_snapshot_slowly);
        assert_eq!((outcome.failure, outcome.coverage.get(SNAPSHOT_PATH)), (None, Some(&1)), "seed {seed}");
    }
}

#[test]
fn purge_during_a_snapshot_transfer_is_detected() {
    let outcome = run_simulation(0, Some(Safeguard::LogRetention), transfer_snapshot_slowly);
    let (failure, snapshot_count) = (outcome.failure, outcome.coverage.get(SNAPSHOT_PATH));
    assert!(failure.as_ref().is_some_and(|text| text.contains("does not catch up")), "{failure:?}, {snapshot_count:?}");
}

#[test]
fn follower_needs_no_snapshot_after_an_outage_within_the_limit() {
    let outcome = run_simulation(0, None, |world| async move {
        let mut service = Service::start(world, 3).await;
        service.unreachable_log_bytes = 1 << 20;
        service.stop_members(&[0, 1, 2], true).await;
        service.start_members(&[0, 1, 2]);
        let follower = service.list_leader_first().await[2];
        service.stop_members(&[follower], false).await;
        measure_lowest_lag(&mut service, follower, 10).await;
        service.start_member(follower);
        assert!(measure_lowest_lag(&mut service, follower, 10).await < 20);
    });
    assert_eq!((outcome.failure, outcome.coverage.get(SNAPSHOT_PATH)), (None, None));
}
