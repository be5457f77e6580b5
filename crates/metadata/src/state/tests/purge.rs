//! Which files a purge removes, and its log.

use super::paths::*;
use super::*;
use crate::state::purge::OWNER_RULE_LIMIT;

const DAY: Duration = Duration::from_secs(86_400);

impl Namespace {
    fn advance_days(&mut self, day_count: u32) {
        self.shift_wall_clock(day_count.into());
        self.fixture.elapsed_time += day_count * DAY;
    }

    fn shift_wall_clock(&mut self, day_count: i64) {
        self.fixture.time.0 += day_count * DAY.as_nanos() as i64;
    }

    fn set_period(
        &mut self,
        path: &str,
        owner_id: Option<u32>,
        day_count: Option<u32>,
    ) -> Result<Outcome, MetadataError> {
        let (directory_id, period) = (self.resolve_path(path).unwrap(), day_count.map(|count| count * DAY));
        self.mutate(Operation::SetPurgeRule { directory_id, owner_id, period })
    }

    fn list_unused(&self, path: &str, user: Option<User>) -> Vec<String> {
        let request = ListUnusedFiles { directory_id: self.resolve_path(path).unwrap(), user, after_cookie: 0 };
        let files = self
            .fixture
            .state
            .list_unused_files(&request, self.fixture.time.get_next(), self.fixture.elapsed_time)
            .unwrap()
            .files;
        let mut names = Vec::from_iter(files.into_iter().map(|file| String::from_utf8(file.name).unwrap()));
        names.sort();
        names
    }

    fn purge_names(&mut self, path: &str, names: &[&str]) {
        let names = names.iter().map(|name| Name::from(*name)).collect();
        let batch = PurgeBatch { directory_id: self.resolve_path(path).unwrap(), user: None, names };
        self.fixture.apply(Change::PurgeFiles(Box::new(batch))).unwrap();
    }

    fn read_log(&self, path: &str, user: Option<User>) -> Vec<String> {
        let (mut request, mut paths) =
            (ReadPurgeLog { directory_id: self.resolve_path(path).unwrap(), user, position: 0 }, Vec::new());
        loop {
            let page = self.fixture.state.read_purge_log(&request).unwrap();
            if let Some(PurgeRecord { directory_path, files, .. }) = page.record {
                paths.extend(
                    files
                        .into_iter()
                        .map(|file| String::from_utf8([&directory_path[..], &file.name].join(&b'/')).unwrap()),
                );
            }
            let Some(position) = page.next_position else { return paths };
            request.position = position;
        }
    }
}

#[test]
fn each_file_is_checked_again_in_the_commit() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [_, read_id, flagged_id, linked_id, ..] = namespace.create_paths([
        "/s/",
        "/s/read",
        "/s/flagged",
        "/s/linked",
        "/s/open",
        "/s/old",
        "/s/replaced",
        "/s/empty/",
    ]);
    namespace.link(linked_id, "/link");
    namespace.set_immutable(flagged_id, true).unwrap();
    namespace.write_checkpoint("/s/sealed", USER_ID, 0);
    namespace.advance_days(10);
    assert!(matches!(namespace.set_period("/s", None, Some(1)), Err(MetadataError::Invalid(_))));
    namespace.set_period("/s", None, Some(2)).unwrap();
    namespace.advance_days(1);
    assert_eq!(namespace.list_unused("/s", None), [""; 0], "the age counts from the start of the policy");
    namespace.set_period("/s", None, Some(2)).unwrap();
    namespace.advance_days(1);
    assert_eq!(namespace.list_unused("/s", None), ["linked", "old", "open", "read", "replaced"]);

    namespace.fixture.apply(Change::RecordAccesses(vec![(read_id, namespace.fixture.time)])).unwrap();
    namespace.open_path("/s/open", Access::Read).unwrap();
    namespace.create_paths(["/new"]);
    namespace.rename("/new", "/s/replaced");
    namespace.purge_names(
        "/s",
        &["read", "flagged", "linked", "open", "old", "old", "replaced", "empty", "latest", "missing"],
    );
    namespace.purge_names("/s/sealed", &["file"]);
    namespace.purge_names("/", &["link"]);
    let expected = ["/link", "/s/flagged", "/s/open", "/s/read", "/s/replaced", "/s/sealed/file"];
    assert_eq!(Vec::from_iter(namespace.list_files()), expected);
    assert_eq!(namespace.read_log("/", None), ["s/linked", "s/old"]);
    assert_eq!(namespace.read_log("/", Some(User::new(OTHER_ID))), [""; 0]);
}

#[test]
fn move_and_restore_start_the_period_again() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.create_paths([
        "/s/",
        "/s/inner/",
        "/s/inner/file",
        "/s/kept/",
        "/s/kept/file",
        "/home/",
        "/home/deep/",
        "/home/deep/file",
    ]);
    namespace.set_period("/s", None, Some(2)).unwrap();
    namespace.set_period("/s/kept", None, None).unwrap();
    namespace.advance_days(3);
    namespace.rename("/home", "/s/inner/home");
    let count_unused = |namespace: &Namespace| {
        ["/s/inner", "/s/kept", "/s/inner/home/deep"].map(|path| namespace.list_unused(path, None).len())
    };
    assert_eq!(count_unused(&namespace), [1, 0, 0]);
    let mut restored = namespace.restore_backup();
    assert_eq!(count_unused(&restored), [0, 0, 0]);
    restored.advance_days(2);
    assert_eq!(count_unused(&restored), [1, 0, 1]);
    let root_id = restored.resolve_path("/s").unwrap();
    assert_eq!(restored.fixture.state.find_next_purge_root(InodeId(0)).unwrap(), Some((root_id, true)));
    restored.detach_tree("/s").unwrap();
    restored.finish_removals(100);
    assert_eq!(restored.fixture.state.find_next_purge_root(InodeId(0)).unwrap(), None);
}

#[test]
fn owner_purges_only_own_files_and_cannot_lengthen_the_period_of_root() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.create_paths(["/s/", "/s/own"]);
    namespace.create_as("/s/foreign", OTHER_ID, 0o644);
    assert_eq!(namespace.set_period("/s", Some(OTHER_ID), Some(2)), Err(MetadataError::NotPermitted));
    namespace.set_period("/", None, Some(5)).unwrap();
    namespace.set_period("/s", Some(USER_ID), Some(2)).unwrap();
    namespace.advance_days(3);
    assert_eq!(namespace.list_unused("/s", None), ["own"]);
    namespace.set_period("/s", Some(USER_ID), None).unwrap();
    namespace.advance_days(3);
    assert_eq!(namespace.list_unused("/s", Some(build_user())), ["foreign", "own"]);
    assert_eq!(namespace.list_unused("/s", Some(User { user_id: OTHER_ID, ..build_user() })), [""; 0]);
}

#[test]
fn no_clock_shortens_a_period() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.advance_days(100);
    namespace.create_paths(["/s/", "/s/old", "/s/read", "/s/renamed", "/moved/", "/moved/file", "/t/", "/t/file"]);
    namespace.set_period("/s", None, Some(2)).unwrap();
    namespace.shift_wall_clock(10);
    namespace.purge_names("/s", &["old"]);
    assert_eq!(namespace.list_unused("/s", None), [""; 0], "the wall clock is ahead");
    namespace.shift_wall_clock(-10);
    namespace.fixture.elapsed_time += 5 * DAY;
    assert_eq!(namespace.list_unused("/s", None), [""; 0], "the monotonic clock has jumped");

    // Five days have passed, and the wall clock is behind by as much.
    namespace.create_paths(["/s/new"]);
    let handle = namespace.open_path("/s/read", Access::Read).unwrap();
    namespace.fixture.close_file(handle, None);
    namespace.rename("/s/renamed", "/s/other");
    namespace.rename("/moved", "/s/moved");
    namespace.set_period("/t", None, Some(2)).unwrap();
    namespace.shift_wall_clock(5);
    let list_all =
        |namespace: &Namespace| ["/s", "/s/moved", "/t"].map(|path| namespace.list_unused(path, None)).concat();
    assert_eq!(list_all(&namespace), ["old"]);
    namespace.advance_days(3);
    assert_eq!(list_all(&namespace), ["new", "old", "other", "read", "file", "file"]);
}

#[test]
fn each_open_is_a_use_without_the_report_of_a_read() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [named_id, opened_id, _, evicted_id, linked_id, ..] =
        namespace.create_paths(["/s/", "/s/opened", "/s/old", "/t/", "/t/file", "/s/held"]);
    namespace.link(linked_id, "/s/link");
    namespace.set_period("/", None, Some(2)).unwrap();
    namespace.open_path("/s/held", Access::Read).unwrap();
    namespace.advance_days(3);
    namespace.mutate(Operation::AcquireRetentionLease(named_id)).unwrap();
    namespace.mutate(Operation::AcquireRetentionLease(evicted_id)).unwrap();
    namespace.purge_names("/s", &["opened"]);
    namespace.mutate(Operation::ReturnRetentionLease(named_id, Some(vec![opened_id]))).unwrap();
    namespace.purge_names("/s", &["link"]);
    namespace.fixture.evict_session(namespace.session_id, Epoch(1));
    assert_eq!(namespace.list_files().len(), 5, "a file was removed under a retention lease");
    assert_eq!(["/s", "/t"].map(|path| namespace.list_unused(path, None)).concat(), ["old"]);
    namespace.advance_days(3);
    assert_eq!(namespace.list_unused("/s", None), ["held", "link", "old", "opened"]);
}

#[test]
fn upgrade_starts_each_period_again() {
    let mut namespace = Namespace::new(FeatureVersion::V4);
    namespace.create_paths(["/file"]);
    namespace.set_period("/", None, Some(2)).unwrap();
    namespace.shift_wall_clock(10);
    namespace.fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V5)).unwrap();
    namespace.advance_days(1);
    assert_eq!(namespace.list_unused("/", None), [""; 0]);
    namespace.advance_days(1);
    assert_eq!(namespace.list_unused("/", None), ["file"]);
}

#[test]
fn rules_of_one_owner_leave_room_for_those_of_others() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    for path in (0..OWNER_RULE_LIMIT).map(|index| format!("/{index}/")) {
        namespace.create_paths([&path]);
        namespace.set_period(&path, Some(USER_ID), Some(2)).unwrap();
    }
    namespace.create_paths(["/own/"]);
    namespace.create_as("/foreign/", OTHER_ID, 0o755);
    assert_eq!(namespace.set_period("/own", Some(USER_ID), Some(2)), Err(MetadataError::NoSpace));
    assert_eq!(namespace.restore_backup().set_period("/own", Some(USER_ID), Some(2)), Err(MetadataError::NoSpace));
    for (path, owner_id) in [("/own", None), ("/foreign", Some(OTHER_ID)), ("/0", Some(USER_ID))] {
        namespace.set_period(path, owner_id, Some(3)).unwrap();
    }
    namespace.mutate(Operation::RemoveDirectory(namespace.get_entry("/0"), None, None)).unwrap();
    namespace.set_period("/own", Some(USER_ID), Some(2)).unwrap();
}

#[test]
fn log_keeps_its_last_records() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let names = Vec::from_iter((0..70).map(|index| format!("/{index}")));
    names.iter().for_each(|name| _ = namespace.create_paths([name]));
    namespace.set_period("/", None, Some(2)).unwrap();
    namespace.advance_days(2);
    names.iter().for_each(|name| namespace.purge_names("/", &[&name[1..]]));
    assert_eq!(namespace.read_log("/", None), names[6..]);
}
