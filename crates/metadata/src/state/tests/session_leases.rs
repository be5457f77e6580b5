//! Leases that move on demand.

use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

const DEMANDS: [LeaseDemand; 6] = {
    use LeaseDemand::*;
    [Read, Write, UnclaimedWrite, Growth, CachedRead, Exclusive]
};

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    fixture
}

/// Returns the handles of new sessions, none of which has a lease.
fn open_suspended<const N: usize>(fixture: &mut Fixture, access: Access) -> [TestHandle; N] {
    let handles = [(); N].map(|()| fixture.open_in_new_session("file", access));
    handles.iter().for_each(|handle| release_lease(fixture, *handle));
    handles
}

fn release_lease(fixture: &mut Fixture, TestHandle { session_id, inode_id, .. }: TestHandle) {
    fixture.mutate(session_id, Operation::ReleaseLease { inode_id, commit: None }).unwrap();
}

fn demand_lease(fixture: &mut Fixture, handle: TestHandle, demand: LeaseDemand) -> (SessionId, DemandResult) {
    match fixture.mutate(handle.session_id, Operation::DemandLease { inode_id: handle.inode_id, demand }) {
        Ok(Outcome::Demanded(result)) => (handle.session_id, result),
        result => panic!("expected a demand, got {result:?}"),
    }
}

fn find_grant(fixture: &Fixture, (session_id, result): (SessionId, DemandResult)) -> Option<Grant> {
    fixture.state.complete_demand(session_id, &result).unwrap().map(|result| result.grant.unwrap())
}

fn find_lease(fixture: &Fixture, demand: (SessionId, DemandResult)) -> Option<Lease> {
    find_grant(fixture, demand).map(|grant| grant.lease)
}

fn list_recalled_sessions(notifications: Vec<(SessionId, Notification)>) -> Vec<SessionId> {
    let is_recall =
        |(_, notification): &(SessionId, Notification)| matches!(notification, Notification::RecallLease { .. });
    notifications.into_iter().filter(is_recall).map(|(session_id, _)| session_id).collect()
}

#[test]
fn demands_are_granted_in_their_order_and_waiting_readers_share_one_grant() {
    let mut fixture = create_fixture();
    let handles = open_suspended::<5>(&mut fixture, Access::Write);
    let kinds = {
        use LeaseDemand::*;
        [Exclusive, Exclusive, CachedRead, Exclusive, CachedRead]
    };
    let demands = [0, 1, 2, 3, 4].map(|index| demand_lease(&mut fixture, handles[index], kinds[index]));
    for granted_indexes in [&[0][..], &[1], &[2, 4]] {
        let expected_ids = Vec::from_iter(granted_indexes.iter().map(|index| handles[*index].session_id));
        assert_eq!(list_recalled_sessions(fixture.state.list_recalls()), expected_ids);
        assert!(
            granted_indexes.iter().all(|index| find_lease(&fixture, demands[*index]).unwrap().satisfies(kinds[*index]))
        );
        assert_eq!(find_lease(&fixture, demands[3]), None);
        granted_indexes.iter().for_each(|index| release_lease(&mut fixture, handles[*index]));
    }
    assert_eq!((find_lease(&fixture, demands[3]), fixture.state.list_recalls()), (Some(Lease::Exclusive), Vec::new()));
}

#[test]
fn demand_waits_for_the_trim_after_an_eviction() {
    let mut fixture = create_fixture();
    let [holder, waiter] = open_suspended(&mut fixture, Access::Write);
    demand_lease(&mut fixture, holder, LeaseDemand::Exclusive);
    let commit = fixture.build_commit(holder, 500);
    fixture.mutate(holder.session_id, Operation::Commit { inode_id: holder.inode_id, commit }).unwrap();
    let demand = demand_lease(&mut fixture, waiter, LeaseDemand::CachedRead);
    fixture.evict_session(holder.session_id, Epoch(9));
    assert_eq!(find_lease(&fixture, demand), None);
    let Ok(Some(Repair::Truncate { contents, .. } | Repair::TruncateStoredGroups { contents, .. })) =
        fixture.state.get_repair(holder.inode_id)
    else {
        panic!("the file is not trimmed")
    };
    fixture.apply(Change::FinishTruncation { inode_id: holder.inode_id, contents }).unwrap();
    let result = fixture.state.complete_demand(demand.0, &demand.1).unwrap().unwrap();
    assert_eq!(
        (result.attributes.contents, result.attributes.size, result.minimum_epoch),
        (Some(contents), 500, Epoch(9))
    );
}

#[test]
fn sessions_that_all_shrink_a_file_need_one_exclusive_lease() {
    let mut fixture = create_fixture();
    let [first, queued, late] = open_suspended(&mut fixture, Access::Write);
    let (inode_id, commit) = (first.inode_id, fixture.build_commit(first, 500));
    let shrink = LeaseDemand::Shrink(commit.contents);
    let [first_demand, queued_demand] = [first, queued].map(|handle| demand_lease(&mut fixture, handle, shrink));
    assert_eq!(find_lease(&fixture, first_demand), Some(Lease::Exclusive));
    let operation = Operation::Resize { inode_id, size: 0, is_grow_only: false, commit: Some(commit) };
    fixture.mutate(first.session_id, operation).unwrap();
    let late_demand = demand_lease(&mut fixture, late, shrink);
    release_lease(&mut fixture, first);
    assert_eq!([queued_demand, late_demand].map(|demand| find_lease(&fixture, demand)), [Some(Lease::Range); 2]);
}

#[test]
fn eviction_of_a_suspended_writer_changes_nothing() {
    let mut fixture = create_fixture();
    let [writer, idle_writer] = open_suspended(&mut fixture, Access::Write);
    let demand = demand_lease(&mut fixture, writer, LeaseDemand::Write);
    fixture.evict_session(idle_writer.session_id, Epoch(9));
    assert_eq!((find_lease(&fixture, demand), fixture.state.list_recalls()), (Some(Lease::Range), Vec::new()));
}

#[test]
fn open_recalls_only_a_lease_whose_sharing_it_exceeds() {
    let mut fixture = create_fixture();
    let [writer] = open_suspended(&mut fixture, Access::Write);
    for (sharing, access) in [(Sharing::None, Access::Write), (Sharing::Writers, Access::Read)] {
        let demand = demand_lease(&mut fixture, writer, LeaseDemand::Exclusive);
        assert_eq!(find_grant(&fixture, demand).unwrap().sharing, sharing);
        let own_handle = fixture.open_file(writer.session_id, "file", access);
        assert!(fixture.complete_open(own_handle).is_some() && fixture.state.list_recalls().is_empty());
        let other_handle = fixture.open_in_new_session("file", access);
        assert_eq!(list_recalled_sessions(fixture.list_notifications()), [writer.session_id]);
        assert_eq!(fixture.complete_open(other_handle), None);
        let is_returned = |id: &SessionId| fixture.state.find_returned_handle(writer.inode_id, *id).is_some();
        let mut notified_ids = fixture.state.iter_holder_ids(writer.inode_id).filter(is_returned);
        assert!(notified_ids.all(|id| id != other_handle.session_id), "an announcement would wait for the open");
        drop(notified_ids);
        release_lease(&mut fixture, writer);
        assert_eq!(fixture.complete_open(other_handle).unwrap().grant, None);
    }
    let demand = demand_lease(&mut fixture, writer, LeaseDemand::Exclusive);
    assert_eq!(find_grant(&fixture, demand).unwrap().sharing, Sharing::Any);
    let reader = fixture.open_in_new_session("file", Access::Read);
    assert!(fixture.complete_open(reader).is_some() && fixture.state.list_recalls().is_empty());
}

#[test]
fn first_demand_after_the_upgrade_suspends_the_handles() {
    let mut fixture = Fixture::new();
    let [first, second] = [(); 2].map(|()| fixture.open_in_new_session("file", Access::Read));
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    let demand = demand_lease(&mut fixture, first, LeaseDemand::Exclusive);
    assert_eq!(list_recalled_sessions(fixture.state.list_recalls()), [second.session_id]);
    assert_eq!(fixture.open_file(second.session_id, "file", Access::Read).opened.lease, Lease::Suspended);
    assert_eq!(find_lease(&fixture, demand), None);
    demand_lease(&mut fixture, second, LeaseDemand::Read);
    assert_eq!(fixture.return_lease(second, None), Lease::Suspended);
    assert_eq!(find_lease(&fixture, demand), Some(Lease::Exclusive));
}

/// A client with one handle. It releases its lease only after a recall.
struct ModelClient {
    handle: TestHandle,
    demand: Option<(LeaseDemand, DemandResult)>,
    lease: Lease,
    is_recalled: bool,
}

fn open_client(fixture: &mut Fixture, is_writer: bool) -> ModelClient {
    let handle = fixture.open_in_new_session("file", if is_writer { Access::Write } else { Access::Read });
    ModelClient { handle, demand: None, lease: handle.opened.get_granted_lease(), is_recalled: false }
}

/// Passes the results of the last change to `clients`, and checks that their leases are compatible.
fn deliver_results(fixture: &Fixture, clients: &mut [ModelClient]) {
    let recalled_ids = list_recalled_sessions(fixture.list_notifications());
    for client in clients.iter_mut() {
        if let Some((demand, result)) = client.demand
            && let Some(lease) = find_lease(fixture, (client.handle.session_id, result))
        {
            assert!(lease.satisfies(demand), "{lease:?} does not satisfy {demand:?}");
            (client.lease, client.demand) = (lease, None);
        }
        client.is_recalled |= recalled_ids.contains(&client.handle.session_id) && client.lease != Lease::Suspended;
    }
    let leases = Vec::from_iter(clients.iter().map(|client| client.lease).filter(|lease| *lease != Lease::Suspended));
    assert!(
        leases.windows(2).all(|pair| pair[0] == pair[1] && pair[0] != Lease::Exclusive),
        "leases {leases:?} conflict"
    );
    let is_waiting = |client: &ModelClient| client.demand.is_some() || fixture.complete_open(client.handle).is_none();
    assert!(
        !clients.iter().any(is_waiting) || clients.iter().any(|client| client.is_recalled),
        "no recall ends the wait"
    );
}

proptest! {
    #![proptest_config(build_config(64))]

    #[test]
    fn leases_never_conflict_and_each_wait_has_a_recall(steps in prop::collection::vec((0..12usize, any::<Index>()), 0..80)) {
        let mut fixture = create_fixture();
        // It stays open, so that the file's state is kept.
        let [handle] = open_suspended(&mut fixture, Access::Write);
        let mut clients = vec![ModelClient { handle, demand: None, lease: Lease::Suspended, is_recalled: false }];
        for (kind, index) in steps {
            let index = index.index(clients.len());
            let client = &mut clients[index];
            match kind {
                0..6 if client.demand.is_none() => {
                    let demand = Some((DEMANDS[kind], demand_lease(&mut fixture, client.handle, DEMANDS[kind]).1));
                    *client = ModelClient { handle: client.handle, demand, lease: Lease::Suspended, is_recalled: false };
                }
                6..9 if client.is_recalled => {
                    release_lease(&mut fixture, client.handle);
                    (client.lease, client.is_recalled) = (Lease::Suspended, false);
                }
                9 if index > 0 => fixture.close_file(clients.remove(index).handle, None),
                10 | 11 if clients.len() < 5 => clients.push(open_client(&mut fixture, kind == 10)),
                _ => continue,
            }
            deliver_results(&fixture, &mut clients);
        }
    }
}
