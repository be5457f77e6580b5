//! Scripted histories of one group. The simulator checks the same code under random faults.

use epochfs_map::{Configuration, FormerMember, Group, Layout, Member, Proposal};
use epochfs_protocol::metadata::Timestamp;
use epochfs_protocol::peer::{PeerRefusal, Tail};
use epochfs_protocol::storage::{Fence, Refusal, Truncate, Write, WriteContent, WriteSummary};
use epochfs_types::PayloadRanges;
use epochfs_types::*;

use crate::*;

const SESSION_ID: SessionId = SessionId(7);
const DATA_ID: DataId = DataId(9);

fn create_member(index: usize) -> Member {
    Member { server_id: ServerId(index as u32), incarnation: Incarnation(1) }
}

fn create_version(epoch: u64, sequence: u64) -> Version {
    Version { epoch: Epoch(epoch), sequence }
}

fn apply_row(replica: &mut Replica, identity: Member, row: &Group) {
    while let Some(update) = replica.plan_row_update(identity.server_id, row) {
        replica.apply_update(&update);
    }
    replica.set_row(identity, row.clone());
}

/// Four servers and the row of their group. The first configuration has the members 0, 1 and 2, and epoch 1.
#[derive(Default)]
struct TestGroup {
    replicas: [Replica; 4],
    row: Group,
    epoch: Epoch,
    session: SessionState,
}

impl TestGroup {
    fn new() -> Self {
        let mut group = Self::default();
        group.change_members(0, [0, 1, 2]);
        group
    }

    fn publish_row(&mut self) {
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            apply_row(replica, create_member(index), &self.row);
        }
    }

    fn propose_members(&mut self, coordinator: usize, members: [usize; 3]) -> Tail {
        let revision = Revision(self.epoch.0 + 1);
        let coordinator_candidates = [create_member(coordinator)].into();
        let members = Some(members.map(create_member));
        self.row.proposal = Some(Box::new(Proposal { revision, coordinator_candidates, members }));
        self.publish_row();
        let coordinator = &mut self.replicas[coordinator];
        coordinator.start_coordination(revision, coordinator.get_log_end().sequence > 0).unwrap()
    }

    /// Returns the versions that each new member had to fetch.
    fn change_members(&mut self, coordinator: usize, members: [usize; 3]) -> [VersionRange; 3] {
        let tail = self.propose_members(coordinator, members);
        let fetched_versions = members.map(|index| self.replicas[index].plan_staging(&tail).unwrap());
        let is_complete = std::array::from_fn(|position| {
            let replica = &mut self.replicas[members[position]];
            let (update, copy) = replica.finish_staging(tail.clone(), fetched_versions[position]).unwrap();
            replica.apply_update(&update);
            copy.is_complete
        });
        let (members, base_version) = (members.map(create_member), tail.versions.after);
        let previous_members = self.row.configuration.iter().flat_map(|configuration| configuration.members);
        self.row.former_members.extend(previous_members.filter(|member| !members.contains(member)).map(|member| {
            FormerMember {
                server_id: member.server_id,
                last_version: base_version,
                was_complete: true,
                coordinator_log_end: None,
            }
        }));
        self.epoch.0 += 1;
        let (epoch, proposal_revision) = (self.epoch, tail.proposal_revision);
        self.row.configuration = Some(Configuration { epoch, proposal_revision, base_version, members, is_complete });
        self.row.proposal = None;
        self.publish_row();
        fetched_versions
    }

    fn create_fence(&self) -> Fence {
        Fence { epoch: self.epoch, server_id: ServerId(0), session_id: Some(SESSION_ID) }
    }

    fn create_write(&self, request_id: u64) -> Write {
        Write {
            fence: self.create_fence(),
            request_id: RequestId(request_id),
            lowest_unsaved_request_id: RequestId(0),
            layout: Layout { data_id: DATA_ID, stripe_size_bytes: 1 << 20 },
            generation: Generation(0),
            shared_write_time: Some(Timestamp(request_id as i64)),
            offset: request_id * 100,
            preserved_size: None,
            ignores_range_locks: false,
            append_token: None,
            deadline: None,
            content: WriteContent::Data(PayloadRanges::from_contiguous(request_id * 100, &[1; 100])),
        }
    }

    fn assign_write(&mut self, primary: usize, write: &Write, has_space: bool) -> Result<Assignment, Refusal> {
        self.replicas[primary].assign_write(write, (SESSION_ID, &mut self.session), &Default::default(), has_space)
    }

    fn append_assignment(&mut self, assignment: Assignment, receivers: &[usize]) {
        let Assignment::New(record) = assignment else { panic!("expected a new record, got {assignment:?}") };
        for index in receivers {
            assert_eq!(self.replicas[*index].check_append(record.extent.version), Ok(Acceptance::Next));
            self.replicas[*index].apply_update(&Update::Append(record.clone()));
        }
    }

    /// The first of `receivers` is the primary.
    fn append_write(&mut self, request_id: u64, receivers: &[usize]) {
        let assignment = self.assign_write(receivers[0], &self.create_write(request_id), true).unwrap();
        self.append_assignment(assignment, receivers);
    }

    fn advance_durable(&mut self, version: Version) {
        for replica in &mut self.replicas {
            if let Some(update) = replica.advance_durable(version) {
                replica.apply_update(&update);
            }
        }
    }
}

#[test]
fn proposal_seals_the_configuration() {
    let mut group = TestGroup::new();
    group.propose_members(0, [0, 1, 3]);
    assert_eq!(group.assign_write(0, &group.create_write(1), true), Err(Refusal::Unavailable));
    assert_eq!(group.replicas[1].check_append(create_version(1, 1)), Err(PeerRefusal::WrongConfiguration));
}

#[test]
fn restart_seals_the_configuration() {
    let mut group = TestGroup::new();
    apply_row(&mut group.replicas[1], Member { incarnation: Incarnation(2), ..create_member(1) }, &group.row);
    assert_eq!(group.replicas[1].check_append(create_version(1, 1)), Err(PeerRefusal::WrongConfiguration));
}

#[test]
fn members_fetch_only_the_part_of_the_tail_that_they_lack() {
    let mut group = TestGroup::new();
    group.append_write(1, &[0, 1, 2]);
    group.advance_durable(create_version(1, 1));
    group.append_write(2, &[0, 1]);
    group.append_write(3, &[0]);
    let fetched_versions = group.change_members(0, [0, 1, 3]);
    let expected_versions =
        [3, 2, 1].map(|sequence| VersionRange { after: create_version(1, sequence), until: create_version(1, 3) });
    assert_eq!(fetched_versions, expected_versions);
    assert_eq!(group.row.configuration.unwrap().is_complete, [true, true, false]);
    let expected_gaps = [VersionRange { after: Version::ZERO, until: create_version(1, 1) }];
    assert_eq!(group.replicas[3].get_gaps(), &VersionSet::from_iter(expected_gaps));
}

#[test]
fn retry_is_deduplicated_only_if_the_coordinator_had_the_write() {
    let mut group = TestGroup::new();
    group.append_write(1, &[0, 1, 2]);
    group.append_write(2, &[0, 1]);
    group.change_members(2, [1, 2, 3]);
    assert_eq!(group.assign_write(1, &group.create_write(1), true), Ok(Assignment::Existing(create_version(2, 0))));
    let acknowledged_write = Write { content: WriteContent::Acknowledged, ..group.create_write(2) };
    assert_eq!(group.assign_write(1, &acknowledged_write, true), Err(Refusal::WriteLost));
}

#[test]
fn delayed_copy_of_an_abandoned_write_is_refused() {
    let mut group = TestGroup::new();
    let write = group.create_write(1);
    assert_eq!(group.assign_write(0, &write, false), Err(Refusal::NoSpace));
    assert_eq!(group.assign_write(0, &write, true), Err(Refusal::NoSpace));
    group.session.raise_bound(RequestId(2));
    assert_eq!(group.assign_write(0, &write, true), Err(Refusal::Duplicate));
}

#[test]
fn generation_and_end_offset_reach_a_new_member() {
    let mut group = TestGroup::new();
    group.append_write(5, &[0, 1, 2]);
    let (fence, generation) = (group.create_fence(), Generation(1));
    let truncate = Truncate { fence, groups: Vec::new(), data_id: DATA_ID, generation, size: 550 };
    group.append_assignment(group.replicas[0].assign_truncate(&truncate).unwrap(), &[0, 1, 2]);
    assert_eq!(group.replicas[0].get_file_state(DATA_ID).shared_writes.end_offset, 0);
    let write = Write { generation, request_id: RequestId(9), ..group.create_write(2) };
    let assignment = group.assign_write(0, &write, true).unwrap();
    group.append_assignment(assignment, &[0, 1, 2]);
    group.advance_durable(create_version(1, 3));
    group.change_members(0, [3, 0, 1]);
    let expected_summary = WriteSummary { end_offset: 300, last_write_time: Some(Timestamp(5)) };
    assert_eq!(group.replicas[3].get_file_state(DATA_ID).shared_writes, expected_summary);
    assert_eq!(group.assign_write(3, &group.create_write(6), true), Err(Refusal::StaleGeneration { generation }));
}

#[test]
fn returning_member_lacks_only_what_it_missed() {
    let mut group = TestGroup::new();
    group.append_write(1, &[0, 1, 2]);
    group.advance_durable(create_version(1, 1));
    group.change_members(0, [0, 1, 3]);
    group.append_write(2, &[0, 1, 3]);
    group.advance_durable(create_version(2, 1));
    group.change_members(0, [0, 1, 2]);
    let expected_gaps = [VersionRange { after: create_version(1, 1), until: create_version(2, 1) }];
    assert_eq!(group.replicas[2].get_gaps(), &VersionSet::from_iter(expected_gaps));
}

#[test]
fn disk_from_an_earlier_configuration_covers_nothing() {
    let mut old_group = TestGroup::new();
    old_group.append_write(1, &[0, 1]);
    let mut group = TestGroup::new();
    group.change_members(2, [0, 1, 2]);
    group.append_write(2, &[0, 1, 2]);
    group.advance_durable(create_version(2, 1));
    group.change_members(2, [0, 1, 2]);
    apply_row(&mut old_group.replicas[1], create_member(1), &group.row);
    assert!(old_group.replicas[1].intersect_coverage([VersionRange::ALL]).is_empty());
}

#[test]
fn first_candidate_with_the_longest_log_coordinates() {
    assert_eq!(select_coordinator(&[create_version(1, 4), create_version(1, 5), create_version(1, 5)]), Some(1));
}

#[test]
fn request_table_stays_bounded_over_100_000_epochs() {
    let mut group = TestGroup::new();
    for request_id in 0..100_000 {
        let write = Write { lowest_unsaved_request_id: RequestId(request_id), ..group.create_write(request_id) };
        let assignment = group.assign_write(0, &write, true).unwrap();
        group.append_assignment(assignment, &[0, 1, 2]);
        group.advance_durable(group.replicas[0].get_log_end());
        group.change_members(0, [0, 1, 2]);
        assert_eq!(group.replicas.each_ref().map(|replica| replica.history.tables.requests.len()), [1, 1, 1, 0]);
    }
}
