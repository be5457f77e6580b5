//! Restarts of a whole service, with old disks and missing members.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_runtime::Safeguard;
use epochfs_simulator::world::{World, run_simulation};
use tokio::time::sleep;

use crate::run_seeds;
use crate::service::Service;

const ALL_INDEXES: [usize; 5] = [0, 1, 2, 3, 4];
/// Longer than a survey's wait for silent members, and than an election.
const SETTLING_TIME: Duration = Duration::from_secs(12);

fn draw_order(world: &World) -> [usize; 5] {
    let mut indexes = ALL_INDEXES;
    indexes.sort_by_cached_key(|_| world.draw_value(0..u64::MAX));
    indexes
}

/// Two members with old or empty disks and two lagging ones start before the only current one.
async fn restart_with_two_old_disks(world: Arc<World>, is_clean: bool) {
    let mut service = Service::start(world.clone(), 5).await;
    let indexes = draw_order(&world);
    let (old_members, lagging_members, current) = (&indexes[..2], &indexes[2..4], indexes[4]);
    service.stop_members(&ALL_INDEXES, is_clean).await;
    let old_disks = Vec::from_iter(old_members.iter().map(|&index| service.machines[index].copy_disks()));
    service.start_members(&ALL_INDEXES);
    sleep(SETTLING_TIME).await;
    service.stop_members(lagging_members, is_clean).await;
    service.insert_numbers(30).await;
    service.stop_members(&[old_members, &[current]].concat(), is_clean).await;
    old_members.iter().zip(old_disks).for_each(|(&index, disks)| service.machines[index].replace_disks(disks));
    if world.draw_bool(0.3) {
        service.machines[old_members[0]].erase_disks();
    }

    // A clean shutdown during the wait must not make an old disk count as current.
    for _ in 0..2 {
        service.start_members(&indexes[..4]);
        assert!(!service.check_numbers().await);
        assert_eq!(service.list_awaited_members(lagging_members[0]).await, [current]);
        service.stop_members(&indexes[..4], true).await;
    }
    service.start_members(&ALL_INDEXES);
    assert!(service.check_numbers().await);
}

#[test]
fn two_old_disks_wait_for_the_current_member_after_a_power_loss() {
    run_seeds(&["raft: waiting for a missing member"], |world| restart_with_two_old_disks(world, false));
}

#[test]
fn two_disks_from_an_earlier_clean_shutdown_wait_for_the_current_member() {
    run_seeds(&["raft: old shutdown record detected"], |world| restart_with_two_old_disks(world, true));
}

#[test]
fn numbers_are_lost_without_either_safeguard() {
    for (safeguard, is_clean) in [(Safeguard::MemberWait, false), (Safeguard::MemberIncarnation, true)] {
        let outcome = run_simulation(0, Some(safeguard), move |world| restart_with_two_old_disks(world, is_clean));
        let failure = outcome.failure.unwrap_or_else(|| panic!("the seed passes without {safeguard:?}"));
        assert!(failure.contains("the leader's numbers differ"), "{failure}");
    }
}

#[test]
fn any_three_members_continue_after_a_clean_shutdown_at_different_positions() {
    run_seeds(&[], |world| async move {
        let mut service = Service::start(world.clone(), 5).await;
        for (stopped_count, index) in draw_order(&world).into_iter().enumerate() {
            service.insert_numbers(if stopped_count < 3 { 10 } else { 0 }).await;
            service.stop_members(&[index], true).await;
        }
        for _ in 0..3 {
            let indexes = &draw_order(&world)[..3];
            service.start_members(indexes);
            assert!(service.check_numbers().await);
            service.insert_numbers(30).await;
            service.stop_members(indexes, true).await;
        }
    });
}

#[test]
fn two_failed_members_need_no_operator() {
    run_seeds(&[], |world| async move {
        let service = Service::start(world.clone(), 5).await;
        let [first, second, third, ..] = draw_order(&world);
        service.stop_members(&[first, second], false).await;
        service.start_member(second);
        sleep(SETTLING_TIME).await;
        // The majority now includes `second`.
        service.stop_members(&[third], false).await;
        assert!(service.check_numbers().await);

        service.stop_members(&ALL_INDEXES, false).await;
        [first, second].iter().for_each(|&index| service.machines[index].erase_disks());
        service.start_members(&ALL_INDEXES);
        assert!(service.check_numbers().await);
    });
}

#[test]
fn member_that_returns_with_lost_entries_does_not_undo_later_ones() {
    run_seeds(&["raft: diverged member stopped"], |world| async move {
        let mut service = Service::start(world.clone(), 5).await;
        let indexes = draw_order(&world);
        let (old_members, lagging_members, current) = (&indexes[..2], &indexes[2..4], indexes[4]);
        sleep(Duration::from_secs(1)).await;
        let old_disks = Vec::from_iter(old_members.iter().map(|&index| service.machines[index].copy_disks()));
        service.stop_members(lagging_members, false).await;
        // The terms of `current` exceed those that the others will remember.
        let running_members = [old_members, &[current]].concat();
        for _ in 0..5 {
            service.stop_members(&running_members, true).await;
            service.start_members(&running_members);
            service.insert_numbers(10).await;
        }
        service.stop_members(&running_members, false).await;
        old_members.iter().zip(old_disks).for_each(|(&index, disks)| service.machines[index].replace_disks(disks));
        service.start_members(&indexes[..4]);
        sleep(SETTLING_TIME).await;
        service.continue_without(&indexes[..4], &[current]).await;
        service.lost_numbers = 1..service.next_number;
        service.insert_numbers(world.draw_option([3, 100])).await;

        service.has_corrupt_disk.store(true, Ordering::Relaxed);
        service.stop_members(&ALL_INDEXES, false).await;
        service.start_members(&ALL_INDEXES);
        sleep(SETTLING_TIME).await;
        assert!(service.check_numbers().await);
        if service.machines[current].get_process().is_none() {
            service.machines[current].erase_disks();
            service.start_member(current);
            sleep(SETTLING_TIME).await;
        }
        for &index in &indexes[..4] {
            while service.change_members(None, Some(index)).await.is_err() {}
        }
        assert!(service.check_numbers().await);
    });
}
