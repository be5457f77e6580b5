//! Which files a purge removes, and its log.

use super::paths::*;
use super::*;

const DAY: Duration = Duration::from_secs(86_400);

impl Namespace {
    fn advance_days(&mut self, day_count: u32) {
        self.confirm_time();
        self.fixture.time.0 += (day_count * DAY).as_nanos() as i64;
        self.confirm_time();
    }

    fn confirm_time(&mut self) {
        self.fixture.apply(Change::RecordClockCheck(Some(self.fixture.time))).unwrap();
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
        let files = self.fixture.state.list_unused_files(&request).unwrap().files;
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
fn wrong_clock_of_the_leader_removes_no_used_file() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let shift_clock =
        |namespace: &mut Namespace, day_count: i64| namespace.fixture.time.0 += day_count * DAY.as_nanos() as i64;
    namespace.advance_days(100);
    // The first rule is stamped by a clock that is behind.
    shift_clock(&mut namespace, -50);
    namespace.create_paths(["/old"]);
    namespace.set_period("/", None, Some(2)).unwrap();
    shift_clock(&mut namespace, 50);
    namespace.confirm_time();
    assert_eq!(namespace.list_unused("/", None), [""; 0]);

    shift_clock(&mut namespace, 10);
    namespace.purge_names("/", &["old"]);
    assert_eq!(Vec::from_iter(namespace.list_files()), ["/old"], "a command's own time counts");
    namespace.confirm_time();
    assert_eq!(namespace.list_unused("/", None), ["old"]);

    // The clock steps back and returns between two checks.
    shift_clock(&mut namespace, -5);
    namespace.create_paths(["/new"]);
    shift_clock(&mut namespace, 5);
    assert_eq!(namespace.list_unused("/", None), [""; 0]);
    namespace.advance_days(1);
    assert_eq!(namespace.list_unused("/", None), ["old"]);
    namespace.advance_days(2);
    assert_eq!(namespace.list_unused("/", None), ["new", "old"]);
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
