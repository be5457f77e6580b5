//! One primary, and one extent of width 4 at the offsets 0..100. Its holders are the servers 0 to 3.

use std::time::{SystemTime, UNIX_EPOCH};

use epochfs_map::*;
use epochfs_protocol::coding::InventoryEntry;
use epochfs_protocol::peer::RecordOrigin;
use epochfs_types::*;

use super::ConversionReason::{BlockedWrite, Degraded, Idle, Migration, NoRedundancy};
use super::*;

const VERSION: Version = create_version(5);
const GAP: VersionRange = VersionRange { after: create_version(6), until: create_version(8) };

const fn create_version(sequence: u64) -> Version {
    Version { epoch: Epoch(1), sequence }
}

fn get_time(seconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(seconds)
}

struct TestIndex {
    descriptor: Arc<Descriptor>,
    pieces: Vec<(Range<u64>, Version)>,
}

impl CodedIndex for TestIndex {
    fn list_descriptors(&self, versions: VersionRange) -> Vec<(Version, Arc<Descriptor>)> {
        Vec::from_iter(versions.contains(VERSION).then(|| (VERSION, self.descriptor.clone())))
    }

    fn resolve_versions(&self, _: DataId, _: Range<u64>) -> Vec<(Range<u64>, Version)> {
        self.pieces.clone()
    }
}

struct Primary {
    replica: Replica,
    index: TestIndex,
    servers: BTreeMap<ServerId, Server>,
    coding: CodingSettings,
    fenced_request_ids: Vec<RequestId>,
}

impl Primary {
    fn new() -> Self {
        let servers = crate::test_servers::create_servers(5);
        let create_receipt =
            |index| Receipt { server_id: ServerId(index), incarnation: Incarnation(1), epoch: Epoch(1) };
        let descriptor = Arc::new(Descriptor {
            group: GroupIndex(0),
            data_id: DataId(9),
            session_id: SessionId(1),
            request_id: RequestId(7),
            ranges: PayloadRanges::from_contiguous(0, &[1; 100]),
            receipts: (0..4).map(create_receipt).collect(),
            commit_time: UNIX_EPOCH,
        });
        let (replica, coding, fenced_request_ids) = Default::default();
        let index = TestIndex { descriptor, pieces: vec![(0..100, VERSION)] };
        let mut primary = Self { replica, index, servers, coding, fenced_request_ids };
        primary.install_configuration(Epoch(2));
        primary
    }

    fn install_configuration(&mut self, epoch: Epoch) {
        let members = [0, 1, 2].map(|index| Member { server_id: ServerId(index), incarnation: Incarnation(1) });
        let (proposal_revision, base_version) = (Revision(1), create_version(9));
        let configuration = Configuration { epoch, proposal_revision, base_version, members, is_complete: [true; 3] };
        (self.replica.history.installed_epoch, self.replica.history.log_end) =
            (Some(epoch), Version { epoch, sequence: 0 });
        self.replica.set_row(members[0], Group { configuration: Some(configuration), ..Group::default() });
    }

    fn change_servers(mut self, indexes: &[u32], change_server: fn(&mut Server)) -> Self {
        indexes.iter().for_each(|index| change_server(self.servers.get_mut(&ServerId(*index)).unwrap()));
        self
    }

    fn list_descriptors(&self) -> Option<LiveDescriptors> {
        self.replica.list_live_descriptors(&self.index, VersionRange::ALL)
    }

    /// Scans at the time `seconds`, with a repair delay of 60 s.
    fn scan_group(&mut self, seconds: u64) -> Scan {
        let [repair_delay, uptime] = [60, seconds].map(Duration::from_secs);
        let conditions = Conditions {
            servers: &self.servers,
            coding: self.coding,
            feature_version: FeatureVersion::LATEST,
            policy_revision: 0,
            repair_delay,
            wall_time: get_time(seconds),
            uptime,
        };
        self.replica.scan_descriptors((GroupIndex(0), Epoch(2)), &self.list_descriptors().unwrap(), &conditions)
    }

    fn get_reason(&mut self, seconds: u64) -> Option<ConversionReason> {
        self.scan_group(seconds).conversions.first().map(|due| due.reason)
    }

    fn create_entry(&self, index: usize) -> InventoryEntry {
        InventoryEntry { key: self.index.descriptor.get_fragment_key(index), is_corrupt: false, is_offered: true }
    }

    fn answer_inventory(
        &mut self,
        (server_index, incarnation): (u32, Incarnation),
        entries: &[InventoryEntry],
    ) -> InventoryAnswer {
        let (descriptors, holder) =
            (self.list_descriptors().unwrap(), Member { server_id: ServerId(server_index), incarnation });
        self.replica
            .answer_inventory(&descriptors, (holder, entries), |_, request_id| self.fenced_request_ids.push(request_id))
    }
}

fn stop_server(server: &mut Server) {
    server.down_since = Some(UNIX_EPOCH);
}

fn restart_server(server: &mut Server) {
    server.incarnation.0 += 1;
}

#[test]
fn primary_with_gaps_is_ready_once_it_has_copied_their_descriptors_in_this_configuration() {
    let mut primary = Primary::new();
    primary.replica.history.gaps.insert(GAP);
    assert!(primary.list_descriptors().is_none());
    primary.replica.record_copied_descriptors(Epoch(2));
    assert_eq!(primary.list_descriptors().unwrap().len(), 1);
    primary.replica.row.require_new_configuration(Revision(2));
    assert!(!primary.replica.is_ready());
    primary.install_configuration(Epoch(3));
    assert!(!primary.replica.is_ready());
}

#[test]
fn only_offered_fragments_that_no_descriptor_names_on_their_holder_are_released_and_fenced() {
    let mut primary = Primary::new();
    // The tail supersedes the extent, which is therefore still live.
    primary.index.pieces[0].1 = create_version(9);
    let named = primary.create_entry(1);
    let create_orphan = |request_id, is_offered| InventoryEntry {
        key: FragmentKey { request_id: RequestId(request_id), ..named.key },
        is_offered,
        ..named
    };
    let answer =
        primary.answer_inventory((1, Incarnation(1)), &[named, create_orphan(3, true), create_orphan(8, false)]);
    assert_eq!((answer.released_keys, answer.has_unoffered_garbage), (vec![create_orphan(3, true).key], true));
    assert_eq!(primary.answer_inventory((4, Incarnation(1)), &[named]).released_keys, [named.key]);
    assert_eq!(primary.fenced_request_ids, [3, 7].map(RequestId));
}

#[test]
fn descriptor_that_a_lost_record_may_supersede_is_released_and_never_converted() {
    let mut primary = Primary::new();
    let files = ExistingFiles { last_data_id: DataId(9), generations: Default::default() };
    primary.replica.row.data_loss = Some(Box::new(DataLoss { epoch: Epoch(2), last_version: VERSION, files }));
    assert_eq!(primary.replica.assign_conversion(&primary.index, VERSION, &[0..50, 50..100]), None);
    assert_eq!(primary.answer_inventory((1, Incarnation(1)), &[primary.create_entry(1)]).released_keys.len(), 1);
}

#[test]
fn conversion_skips_the_ranges_that_were_superseded_during_its_fetch() {
    let mut primary = Primary::new();
    primary.index.pieces =
        vec![(0..20, VERSION), (20..60, create_version(8)), (60..90, VERSION), (90..100, create_version(9))];
    let (record, ranges) = primary.replica.assign_conversion(&primary.index, VERSION, &[10..70, 80..100]).unwrap();
    assert_eq!((record.origin, record.extent.get_range()), (RecordOrigin::Conversion, 10..90));
    assert_eq!(ranges, [10..20, 60..70, 80..90]);
    assert_eq!(primary.replica.assign_conversion(&primary.index, VERSION, &[20..60, 90..100]), None);
}

#[test]
fn repair_delay_applies_only_while_a_single_active_holder_is_silent() {
    let mut primary = Primary::new().change_servers(&[3], stop_server);
    let scan = primary.scan_group(59);
    assert_eq!((scan.report.degraded_bytes, scan.report.due_bytes, scan.valid_duration.as_secs()), (100, 0, 1));
    assert_eq!(primary.get_reason(60), Some(Degraded));
    assert_eq!(
        primary.change_servers(&[3], |server| server.state = ServerState::Draining).get_reason(0),
        Some(Degraded)
    );
    assert_eq!(
        Primary::new().change_servers(&[3], |server| server.state = ServerState::Lost).get_reason(0),
        Some(Degraded)
    );
    assert_eq!(Primary::new().change_servers(&[2, 3], stop_server).get_reason(0), Some(NoRedundancy));
}

#[test]
fn restarted_holder_must_list_the_fragment_in_its_current_incarnation() {
    let mut primary = Primary::new().change_servers(&[3], restart_server);
    let entries = [primary.create_entry(3)];
    primary.answer_inventory((3, Incarnation(1)), &entries);
    let scan = primary.scan_group(0);
    assert_eq!((scan.report.degraded_bytes, scan.unconfirmed_holders), (100, [ServerId(3)].into()));
    assert!(primary.answer_inventory((3, Incarnation(2)), &entries).has_new_evidence);
    assert_eq!(primary.scan_group(0).report.degraded_bytes, 0);
    let mut primary = primary.change_servers(&[3], restart_server);
    assert_eq!((primary.scan_group(0).report.degraded_bytes, primary.get_reason(0)), (100, None));
    primary.answer_inventory((3, Incarnation(3)), &[]);
    assert_eq!(primary.get_reason(0), Some(Degraded));
}

#[test]
fn inventory_that_preceded_the_put_is_no_loss_and_cannot_withdraw_a_corruption() {
    let mut primary = Primary::new();
    let (holder, entry) = ((3, Incarnation(1)), primary.create_entry(3));
    primary.answer_inventory(holder, &[]);
    assert_eq!(primary.get_reason(0), None);
    primary.answer_inventory(holder, &[InventoryEntry { is_corrupt: true, ..entry }]);
    primary.answer_inventory(holder, &[entry]);
    assert_eq!(primary.get_reason(0), Some(Degraded));
}

#[test]
fn drain_shared_domain_and_request_have_migration_priority() {
    let mut primary = Primary::new().change_servers(&[3, 4], |server| server.state = ServerState::Draining);
    assert_eq!(
        (primary.scan_group(0).report.inactive_holders, primary.get_reason(0)),
        (vec![(ServerId(3), 100)], Some(Migration))
    );
    let mut primary = Primary::new().change_servers(&[3], |server| server.failure_domain = "1".to_owned());
    assert_eq!((primary.scan_group(0).report.has_shared_domain, primary.get_reason(0)), (true, Some(Migration)));
    let mut primary = Primary::new();
    primary.coding.convert_before_epoch = Epoch(2);
    assert_eq!((primary.scan_group(0).report.requested_bytes, primary.get_reason(0)), (100, Some(Migration)));
}

#[test]
fn age_and_lack_of_space_use_idle_time_unless_a_write_waits() {
    let mut primary = Primary::new();
    assert_eq!([7199, 7200].map(|seconds| primary.get_reason(seconds)), [None, Some(Idle)]);
    for (server_index, need, expected) in [
        (4, SpaceNeed::BlockedWrite, None),
        (3, SpaceNeed::RefusedPuts, Some(Idle)),
        (2, SpaceNeed::BlockedWrite, Some(BlockedWrite)),
    ] {
        assert!(primary.replica.record_space_need(ServerId(server_index), Some(need), Duration::ZERO));
        assert_eq!([29, 30].map(|seconds| primary.get_reason(seconds)), [expected, None]);
    }
}

#[test]
fn three_failed_holders_damage_an_extent_and_three_restarts_do_not() {
    let scan = Primary::new().change_servers(&[1, 2, 3], stop_server).scan_group(0);
    assert_eq!(
        (scan.report.damaged_files, scan.report.needed_holders.len(), scan.conversions),
        (vec![DataId(9)], 3, vec![])
    );
    let scan = Primary::new().change_servers(&[1, 2, 3], restart_server).scan_group(0);
    assert_eq!(
        (scan.report.damaged_files, scan.report.max_unusable_fragment_count, scan.conversions),
        (vec![], 3, vec![])
    );
}

#[test]
fn missing_fragments_are_damage_only_after_a_confirmation() {
    let mut primary = Primary::new();
    for index in 0..3 {
        primary.replica.record_fragment_state(VERSION, index, Incarnation(1), FragmentState::Missing);
    }
    assert_eq!((primary.scan_group(0).report.damaged_files, primary.get_reason(0)), (vec![], Some(NoRedundancy)));
    primary.replica.confirm_damage(VERSION);
    assert_eq!((primary.scan_group(0).report.damaged_files, primary.get_reason(0)), (vec![DataId(9)], None));
}

#[test]
fn failed_conversion_is_retried_after_a_bounded_delay() {
    let mut primary = Primary::new().change_servers(&[2, 3], stop_server);
    (0..100).for_each(|_| primary.replica.record_failed_conversion(VERSION, Duration::ZERO, false));
    assert_eq!([29, 30].map(|seconds| primary.get_reason(seconds)), [None, Some(NoRedundancy)]);
}

#[test]
fn blocked_write_shortens_the_delay_after_failed_conversions() {
    let mut primary = Primary::new().change_servers(&[2, 3], stop_server);
    (0..100).for_each(|_| primary.replica.record_failed_conversion(VERSION, Duration::ZERO, false));
    primary.replica.record_space_need(ServerId(2), Some(SpaceNeed::BlockedWrite), Duration::ZERO);
    assert_eq!([0, 1].map(|seconds| primary.get_reason(seconds)), [None, Some(NoRedundancy)]);
}

#[test]
fn scan_of_newer_versions_keeps_the_evidence_about_older_ones() {
    let mut primary = Primary::new();
    primary.replica.record_fragment_state(VERSION, 0, Incarnation(1), FragmentState::Corrupt);
    let (servers, coding, [repair_delay, uptime]) = (&primary.servers, primary.coding, [Duration::ZERO; 2]);
    let conditions = Conditions {
        servers,
        coding,
        feature_version: FeatureVersion::LATEST,
        policy_revision: 0,
        repair_delay,
        wall_time: UNIX_EPOCH,
        uptime,
    };
    let descriptors = primary.replica.list_live_descriptors(&primary.index, GAP).unwrap();
    assert_eq!(
        primary.replica.scan_descriptors((GroupIndex(0), Epoch(2)), &descriptors, &conditions).report.coded_bytes,
        0
    );
    assert_eq!(primary.get_reason(0), Some(Degraded));
}

#[test]
fn valid_fragments_are_kept_while_a_skipped_member_may_name_them() {
    let mut primary = Primary::new();
    let skipped = SkippedMember {
        server_id: ServerId(4),
        coordinator_log_end: VERSION,
        is_coordinator_stale: false,
        is_diverged: false,
    };
    primary.replica.row.skipped_members.push(skipped);
    // The descriptor names both fragments on other holders.
    let entries = [primary.create_entry(2), InventoryEntry { is_corrupt: true, ..primary.create_entry(3) }];
    assert_eq!(primary.answer_inventory((1, Incarnation(1)), &entries).released_keys, [entries[1].key]);
    primary.replica.row.skipped_members.clear();
    assert_eq!(primary.answer_inventory((1, Incarnation(1)), &entries[..1]).released_keys, [entries[0].key]);
}
