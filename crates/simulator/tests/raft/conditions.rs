//! What the leader reports and approves directly after a member's fault, while its last heartbeat is still recent.

use std::time::Duration;

use epochfs_protocol::raft::{MemberChangeError, MemberCondition};
use tokio::time::{sleep, timeout};

use crate::run_seeds;
use crate::service::{PROGRESS_TIMEOUT, Service};

async fn wait_until_usable(service: &Service) {
    let poll_members = async {
        while service.list_members().await.iter().any(|member| member.get_condition() != MemberCondition::Usable) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PROGRESS_TIMEOUT, poll_members).await.expect("a member stays unusable");
}

async fn get_condition(service: &Service, index: usize) -> MemberCondition {
    let members = service.list_members().await;
    members.iter().find(|member| *member.name == *service.machines[index].name).unwrap().get_condition()
}

#[test]
fn members_can_be_emptied_in_turn_whenever_all_are_usable() {
    run_seeds(&["raft: empty member found"], |world| async move {
        let mut service = Service::start(world, 5).await;
        for index in service.list_leader_first().await.into_iter().rev() {
            service.insert_numbers(30).await;
            wait_until_usable(&service).await;
            service.machines[index].erase_disks();
            service.start_member(index);
        }
        assert!(service.check_numbers().await);
    });
}

#[test]
fn member_on_an_old_disk_is_usable_only_with_the_missed_entries() {
    run_seeds(&[], |world| async move {
        let mut service = Service::start(world, 5).await;
        let follower = service.list_leader_first().await[1];
        let old_disks = service.machines[follower].copy_disks();
        service.insert_numbers(100).await;
        wait_until_usable(&service).await;
        service.machines[follower].replace_disks(old_disks);
        service.start_member(follower);
        // Without a write, the member cannot get the 100 entries.
        sleep(Duration::from_millis(50)).await;
        service.machines[follower].hang_disks(Duration::from_secs(4));
        assert_ne!(get_condition(&service, follower).await, MemberCondition::Usable);
        wait_until_usable(&service).await;
    });
}

#[test]
fn member_without_power_is_not_usable() {
    run_seeds(&[], |world| async move {
        let service = Service::start(world, 5).await;
        wait_until_usable(&service).await;
        let follower = service.list_leader_first().await[1];
        service.machines[follower].lose_power();
        assert_eq!(get_condition(&service, follower).await, MemberCondition::Unreachable);
    });
}

#[test]
fn removal_counts_no_member_that_has_just_failed() {
    for is_emptied in [false, true] {
        let outcome = epochfs_simulator::world::run_simulation(0, None, move |world| async move {
            let mut service = Service::start(world, 3).await;
            wait_until_usable(&service).await;
            let [_, failed, removed] = service.list_leader_first().await[..] else { panic!("it has three members") };
            if is_emptied {
                service.machines[failed].erase_disks();
                service.start_member(failed);
            } else {
                service.machines[failed].lose_power();
            }
            let result = service.change_members(None, Some(removed)).await;
            assert_eq!(result, Err(MemberChangeError::NoMajority { reachable_count: 1, voter_count: 2 }));
            service.insert_numbers(1).await;
        });
        assert_eq!(outcome.failure, None, "is_emptied is {is_emptied}");
    }
}
