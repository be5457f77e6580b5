//! Tests the Raft crate under faults.

mod catch_up;
mod conditions;
mod restarts;
mod service;
mod witness;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::Role;
use epochfs_protocol::raft::MemberChangeError;
use epochfs_runtime::{Disk, DiskFaults, spawn_owned};
use epochfs_simulator::world::{CrashKind, CrashTrigger, World, flip_used_bit, run_simulation};
use epochfs_transport::ServiceClient;
use service::{ConfirmState, InsertNumber, PROGRESS_TIMEOUT, Service, create_endpoint};
use tokio::time::sleep;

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
fn leader_behind_a_queue_refuses_no_write() {
    run_seeds(&["raft: write waited for the lease"], |world| async move {
        let service = Service::start(world, 5).await;
        let leader = &service.machines[service.list_leader_first().await[0]];
        let channel = create_endpoint(Role::Client).get_channel(&leader.get_address(), 0);
        sleep(Duration::from_secs(1)).await;
        // The last acknowledgement is between one and two delays old, and openraft's lease has 900 ms.
        service.world.network.set_input_delay(&leader.name, Duration::from_millis(600));
        for number in 1..30 {
            sleep(number * Duration::from_millis(37)).await;
            assert_eq!(channel.call(&InsertNumber(number.into()), PROGRESS_TIMEOUT).await, Ok(Ok(())));
        }
    });
}

#[test]
fn leader_confirms_its_state_with_any_majority_and_never_without_one() {
    run_seeds(&[], |world| async move {
        let service = Service::start(world, 5).await;
        let members = service.list_leader_first().await;
        let channel = create_endpoint(Role::Client).get_channel(&service.machines[members[0]].get_address(), 0);
        let is_confirmed = async || channel.call(&ConfirmState, PROGRESS_TIMEOUT).await.unwrap().is_ok();
        sleep(Duration::from_secs(1)).await;
        for (silent_count, expected) in [(0, true), (1, true), (2, true), (3, false)] {
            service.world.network.block_links(&service.list_links(&members[..1], &members[1..=silent_count]));
            for _ in 0..3 {
                assert_eq!(is_confirmed().await, expected, "silent_count is {silent_count}");
            }
        }
    });
}

#[test]
fn power_loss_needs_all_members_or_the_operator() {
    run_seeds(&[], |world| async move {
        let mut service = Service::start(world, 5).await;
        for started_indexes in [0..5, 0..3, 2..5, 0..5] {
            service.insert_numbers(30).await;
            service.machines.iter().for_each(|machine| machine.lose_power());
            let (running, missing): (Vec<_>, Vec<_>) = (0..5).partition(|index| started_indexes.contains(index));
            service.start_members(&running);
            if !missing.is_empty() {
                assert!(!service.check_numbers().await);
                assert_eq!(service.list_awaited_members(running[0]).await, missing);
                service.continue_without(&running, &missing).await;
            }
            assert!(service.check_numbers().await);
        }
    });
}

#[test]
fn member_with_an_old_or_empty_disk_does_not_elect_a_short_log() {
    run_seeds(&["raft: vote withheld"], |world| async move {
        let mut service = Service::start(world, 5).await;
        let [leader, holder, restarted, first_lagging, second_lagging] = service.list_leader_first().await[..] else {
            panic!("the service has five members");
        };
        sleep(Duration::from_secs(1)).await;
        let old_disks = service.machines[restarted].copy_disks();
        let lagging_members = [first_lagging, second_lagging];
        let lagging_links = service.list_links(&lagging_members, &[leader, holder, restarted]);
        service.world.network.block_links(&lagging_links);
        service.insert_numbers(5).await;

        // Only `holder` still has the numbers. It is too slow to be elected before the other three could elect one.
        service.machines[leader].lose_power();
        match service.world.draw_bool(0.7) {
            true => service.machines[restarted].replace_disks(old_disks),
            false => service.machines[restarted].erase_disks(),
        }
        let stale_links = service.list_links(&lagging_members, &[leader, holder]);
        service.world.network.block_links(&stale_links);
        service.world.network.heal_links(&service.world, &lagging_links);
        service.start_member(restarted);
        sleep(Duration::from_secs(20)).await;
        service.world.network.heal_links(&service.world, &service.list_links(&lagging_members, &[holder]));
        assert!(service.check_numbers().await);
    });
}

#[test]
fn leader_does_not_commit_with_an_acknowledgement_that_an_old_disk_has_lost() {
    run_seeds(&["raft: fenced member refused"], |world| async move {
        let service = Service::start(world, 5).await;
        let [leader, restarted, delayed, fourth, fifth] = service.list_leader_first().await[..] else {
            panic!("the service has five members");
        };
        let (world, network) = (&service.world, &service.world.network);
        sleep(Duration::from_secs(1)).await;
        let old_disks = service.machines[restarted].copy_disks();

        // Only `restarted` acknowledges the number, and the other followers cannot elect a leader.
        let (delayed_links, fourth_links) =
            (service.list_links(&[delayed], &[leader]), service.list_links(&[fourth], &[fifth]));
        for links in [&delayed_links, &fourth_links, &service.list_links(&[leader, delayed], &[fourth, fifth])] {
            network.block_links(links);
        }
        let channel = create_endpoint(Role::Client).get_channel(&service.machines[leader].get_address(), 0);
        let _insertion = spawn_owned(async move { channel.call(&InsertNumber(1), PROGRESS_TIMEOUT).await });
        sleep(Duration::from_millis(500)).await;

        // It loses the number, and reaches every member but the leader.
        network.block_links(&service.list_links(&[leader], &[restarted]));
        service.machines[restarted].replace_disks(old_disks);
        service.start_member(restarted);
        sleep(Duration::from_secs(5)).await;
        network.block_links(&service.list_links(&[delayed], &[restarted]));
        if world.draw_bool(0.5) {
            service.machines[delayed].lose_power();
            service.start_member(delayed);
        }

        // An acknowledgement by `delayed` would be the third.
        network.heal_links(world, &delayed_links);
        sleep(Duration::from_secs(10)).await;
        network.heal_links(world, &fourth_links);
        // `restarted` waits for the two. The fence is the reason why continuing loses nothing.
        service.continue_without(&[restarted], &[leader, delayed]).await;
        assert!(service.check_numbers().await);
    });
}

#[test]
fn member_that_cannot_store_a_fence_exits() {
    run_seeds(&["node: exited because its disk is corrupt"], |world| async move {
        let service = Service::start(world, 3).await;
        let [leader, restarted, lost] = service.list_leader_first().await[..] else { panic!("it has three members") };
        sleep(Duration::from_secs(1)).await;
        service.has_corrupt_disk.store(true, Ordering::Relaxed);
        let disk = service.machines[leader].get_disks().remove(0);
        disk.set_faults(DiskFaults { fail_writes: true, ..DiskFaults::default() });
        [lost, restarted].iter().for_each(|&index| service.machines[index].lose_power());
        service.start_member(restarted);
        sleep(Duration::from_secs(3)).await;
        assert!(service.machines[leader].get_process().is_none());
        disk.set_faults(DiskFaults::default());
        service.start_members(&[leader, lost]);
        assert!(service.check_numbers().await);
    });
}

#[test]
fn changed_bit_stops_a_single_member_or_changes_no_answer() {
    run_seeds(&["raft: corrupt page detected", "raft: lost commit detected"], |world| async move {
        let mut service = Service::start(world.clone(), 1).await;
        service.has_corrupt_disk.store(true, Ordering::Relaxed);
        service.insert_numbers(world.draw_value(1..50)).await;
        let machine = &service.machines[0];
        let intact_disk = machine.copy_disks().remove(0);
        for _ in 0..40 {
            machine.replace_disks(vec![Arc::new(intact_disk.copy_after_power_loss(0))]);
            // A start commits again, so only a change before it can hit the commit with the last number.
            let is_running = world.draw_bool(0.5);
            if is_running {
                service.start_member(0);
                assert!(service.check_numbers().await);
            }
            let disk = machine.get_disks().remove(0);
            let name = world.draw_item(&disk.list_files().unwrap()).unwrap();
            flip_used_bit(&world, &disk, &name).unwrap();
            if !is_running {
                service.start_member(0);
            }
            assert!(service.check_numbers().await || machine.get_process().is_none());
        }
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
fn empty_member_is_not_swapped_in_after_its_replacement() {
    run_seeds(&["raft: empty member found"], |world| async move {
        let mut service = Service::start(world, 3).await;
        service.start_member(3);
        service.insert_numbers(100).await;
        let follower = service.list_leader_first().await[1];
        // The slow disk keeps the replacement running until the leader has found the empty member.
        service.machines[3].set_extra_disk_delay(Duration::from_millis(500));
        service.machines[follower].erase_disks();
        sleep(Duration::from_millis(service.world.draw_value(2000..4000))).await;
        service.start_member(follower);
        service.change_members(Some(3), Some(follower)).await.unwrap();
        service.machines[3].set_extra_disk_delay(Duration::ZERO);
        sleep(Duration::from_secs(15)).await;
        assert_eq!(service.list_members().await.len(), 3, "the replaced member is back");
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
        service.create_service(leader).await;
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
            // The member that restarted before may wait for this one.
            tokio::select! {
                biased;
                () = process.wait_crashed() => {}
                () = service.insert_numbers(u64::MAX) => {}
            }
            service.start_member(index);
            service.insert_numbers(1).await;
            assert!(service.check_numbers().await);
        }
    });
}
