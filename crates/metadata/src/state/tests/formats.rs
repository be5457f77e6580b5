//! Backups, and the stored formats.

use epochfs_raft::fixtures::FormatFixtures;
use epochfs_types::DataId;

use super::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/format-1");

/// A time in 2027, so that IDs have their real magnitude.
const FORMAT_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);
const DAY_NANOSECONDS: i64 = 86_400_000_000_000;

fn create_production_fixture(day: i64) -> Fixture {
    Fixture::format(Timestamp(FORMAT_TIME.0 + day * DAY_NANOSECONDS), NameHash::new(day as u64))
}

/// Returns a namespace that has every kind of row.
fn build_sample() -> Fixture {
    let mut fixture = create_production_fixture(0);
    let session_id = fixture.open_session();
    for (name, size) in [("forecast.nc", 10), ("forecast.nc", 5000), ("unlinked", 7)] {
        let writer = fixture.open_file(session_id, name, Access::Truncate);
        fixture.close_file(writer, Some(fixture.build_commit(writer, size)));
    }
    fixture.open_file(session_id, "unlinked", Access::Read);
    let inode_id = fixture.open_file(session_id, "forecast.nc", Access::Write).inode_id;
    let build_create = |name, node| Operation::Create {
        entry: build_entry(InodeId::ROOT, name),
        node,
        permissions: PERMISSIONS.into(),
    };
    let lock = Lock {
        kind: LockKind::Range,
        owner: 3,
        process_id: 4,
        mode: LockMode::Shared,
        first_offset: 5,
        last_offset: 6,
    };
    for operation in [
        Operation::Unlink(build_entry(InodeId::ROOT, "unlinked"), None),
        build_create("directory", NewNode::Directory),
        build_create("latest", NewNode::SymbolicLink(b"forecast.nc".to_vec())),
        build_create("null", NewNode::Special { file_type: FileType::CharacterDevice, device: 259 }),
        Operation::SetExtendedAttribute { inode_id, name: "user.model".into(), value: "icon".into(), must_exist: None },
        Operation::SetLock { inode_id, lock, is_blocking: false },
        Operation::Resize { inode_id, size: 4000, is_grow_only: false, commit: None },
    ] {
        fixture.mutate(session_id, operation).unwrap();
    }
    fixture
}

fn assert_has_sample_files(state: &State) {
    let file = state.lookup(InodeId::ROOT, b"forecast.nc").unwrap();
    assert_eq!((file.size, file.mode, file.user_id), (4000, 0o755, 1000));
    assert_eq!(state.get_extended_attributes(file.inode_id).unwrap()[&b"user.model"[..]], b"icon");
    assert_eq!(state.find_deleted_data(&[file.contents.unwrap().layout.data_id]).unwrap().data_ids, []);
    assert_eq!(state.read_link(state.lookup(InodeId::ROOT, b"latest").unwrap().inode_id).unwrap(), b"forecast.nc");
    assert_eq!(state.lookup(InodeId::ROOT, b"null").unwrap().device, 259);
    assert_eq!(state.resolve_path(InodeId::ROOT, &["directory".into(), "..".into()]).unwrap().attributes.link_count, 3);
}

fn assert_is_sample(state: &State) {
    assert_has_sample_files(state);
    let inode_id = state.lookup(InodeId::ROOT, b"forecast.nc").unwrap().inode_id;
    assert!(matches!(state.get_repair(inode_id).unwrap(), Some(Repair::Truncate { size: 4000, used_size: 5000, .. })));
    assert_eq!(state.open_files[&inode_id].holders.values().next().unwrap().locks[0].last_offset, 6);
    assert_eq!((state.list_clients()[0].open_file_count, state.get_sizes().inode_count), (2, 6));
}

fn read_backup(database: &Database, backup_id: u64) -> Vec<Vec<u8>> {
    let (mut reader, mut parts) = (BackupReader::new(backup_id, load_rows(database)), Vec::<Part>::new());
    while !parts.last().is_some_and(Part::is_last) {
        parts.push(reader.read_part(parts.len() as u64).unwrap());
    }
    parts.iter().map(|part| part.encode(epochfs_types::FeatureVersion::LATEST)).collect()
}

fn restore_parts(fixture: &mut Fixture, parts: &[Vec<u8>]) -> Result<(), MetadataError> {
    parts.iter().try_for_each(|bytes| fixture.apply(Change::RestorePart(Box::new(Part::decode(bytes)?))).map(drop))
}

fn store_sample(database: &Database) -> (Vec<Command>, Vec<u8>) {
    let mut sample = build_sample();
    flush_rows(&mut sample.state.rows, database);
    (sample.commands, postcard::to_vec(&read_backup(&sample.database, 1)).unwrap())
}

#[test]
fn stored_formats_are_readable() {
    let FormatFixtures { database, commands, backup } = FormatFixtures::load(FIXTURE_DIRECTORY, store_sample).unwrap();
    assert_is_sample(&State::load(load_rows(&database)).unwrap());

    let mut state = State::default();
    for command in commands {
        state.apply_command(command).unwrap();
    }
    assert_is_sample(&state);

    let mut restored = create_production_fixture(1);
    restore_parts(&mut restored, &postcard::from_bytes::<Vec<Vec<u8>>>(&backup).unwrap()).unwrap();
    assert_has_sample_files(&restored.state);
}

#[test]
fn restore_reuses_no_id_and_keeps_newer_data_until_it_is_released() {
    // On day -1 the clock of the new service is behind that of the lost one.
    for day in [1, -1] {
        let mut lost = build_sample();
        let parts = read_backup(&lost.database, 1);
        let newer_id = DataId(lost.open_in_new_session("newer", Access::Write).inode_id.0);
        let mut restored = create_production_fixture(day);
        assert_eq!(restored.state.find_deleted_data(&[newer_id]).unwrap().data_ids, []);
        restore_parts(&mut restored, &parts).unwrap();
        assert_has_sample_files(&restored.state);
        assert_eq!(restored.state.get_sizes().inode_count, 5);
        assert!(restored.open_in_new_session("newer", Access::Write).inode_id.0 > newer_id.0 + 1_000_000);
        assert_eq!(restored.state.find_deleted_data(&[newer_id]).unwrap().data_ids, []);
        restored.apply(Change::ReleaseUnreferencedData).unwrap();
        assert_eq!(restored.state.find_deleted_data(&[newer_id]).unwrap().data_ids, [newer_id]);
        assert_has_sample_files(&restored.state);
    }
}

#[test]
fn interrupted_restore_admits_no_client_and_can_be_repeated() {
    let sample = build_sample();
    let (parts, mut restored) = (read_backup(&sample.database, 1), create_production_fixture(1));
    let session_id = restored.open_session();
    restore_parts(&mut restored, &parts[..1]).unwrap();
    assert_eq!(restored.state.check_session(session_id), Err(MetadataError::SessionEnded));
    let request = OpenSession { nonce: 1, client_name: String::new() };
    assert!(restored.apply(Change::OpenSession { request, timeout: Duration::MAX }).is_err());
    let live_id = sample.state.lookup(InodeId::ROOT, b"forecast.nc").unwrap().contents.unwrap().layout.data_id;
    assert_eq!(restored.state.find_deleted_data(&[live_id]).unwrap().data_ids, []);
    assert!(restore_parts(&mut restored, &parts[2..]).is_err());

    restore_parts(&mut restored, &parts).unwrap();
    let session_id = restored.open_session();
    restored.mutate(session_id, Operation::Unlink(build_entry(InodeId::ROOT, "null"), None)).unwrap();
    restore_parts(&mut restored, &parts).unwrap();
    assert!(restore_parts(&mut restored, &read_backup(&sample.database, 2)).is_err());
    assert_eq!(restored.state.get_sizes().inode_count, 4);
}

#[test]
fn repeated_adjustments_of_restored_files_have_one_effect() {
    let (parts, mut restored) = (read_backup(&build_sample().database, 1), create_production_fixture(1));
    let (last_part, first_parts) = parts.split_last().unwrap();
    restore_parts(&mut restored, first_parts).unwrap();
    let entry = build_entry(InodeId::ROOT, "forecast.nc");
    let inode_id = restored.state.lookup(InodeId::ROOT, &entry.name).unwrap().inode_id;
    let files = vec![(entry.clone(), FileAdjustment::LimitSize(100)), (entry, FileAdjustment::Quarantine)];
    for _ in 0..2 {
        restored.apply(Change::AdjustRestoredFiles(files.clone())).unwrap();
    }
    let directory = restored.state.lookup(InodeId::ROOT, &restored.state.get_quarantine_name()).unwrap();
    let moved_entry = build_entry(directory.inode_id, &inode_id.0.to_string());
    restored.apply(Change::AdjustRestoredFiles(vec![(moved_entry.clone(), FileAdjustment::Quarantine)])).unwrap();
    let file = restored.state.lookup(directory.inode_id, &moved_entry.name).unwrap();
    assert_eq!((directory.mode, file.inode_id, file.size, file.link_count), (0o700, inode_id, 100, 1));

    restore_parts(&mut restored, std::slice::from_ref(last_part)).unwrap();
    assert!(restored.apply(Change::AdjustRestoredFiles(files)).is_err());
    let session_id = restored.open_session();
    restored.mutate(session_id, Operation::Open { inode_id, access: Access::Read }).unwrap();
    assert_eq!(restored.state.get_repair(inode_id).unwrap(), None);
    restored.mutate(session_id, Operation::Open { inode_id, access: Access::Write }).unwrap();
    assert!(matches!(restored.state.get_repair(inode_id).unwrap(), Some(Repair::Truncate { size: 100, .. })));
}
