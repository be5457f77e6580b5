//! `mount --replace`, also by an ordinary user. `tests/regressions/replacement` has the cases that need root.

use std::fs::{File, TryLockError};
use std::io::Write;

use crate::support::{TestCluster, assert_file_equals, create_command};

/// An overloaded machine can miss any pause.
const MAX_ATTEMPT_COUNT: usize = 5;

fn replace_first_mount(cluster: &TestCluster) {
    let mut command = create_command(&["mount", "--replace", "--max-pause", "10s"]);
    command.arg(cluster.get_mount_point(0));
    for _ in 0..MAX_ATTEMPT_COUNT {
        let output = command.output().unwrap();
        if output.status.success() {
            return;
        }
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("did not take over within") || message.contains("another replacement"), "{message}");
    }
    panic!("{MAX_ATTEMPT_COUNT} replacements have missed their pause");
}

#[test]
fn descriptor_keeps_its_writes_and_its_lock() {
    let cluster = TestCluster::start_with_options(3, 2, &["--groups", "16"]);
    let [path, other_path] = [0, 1].map(|index| cluster.get_mount_point(index).join("file"));
    let mut file = File::create(path).unwrap();
    file.lock().unwrap();
    for text in ["first ", "second "] {
        file.write_all(text.as_bytes()).unwrap();
        let former_pid = cluster.get_node("mount-0").pid;
        replace_first_mount(&cluster);
        assert_ne!(cluster.get_node("mount-0").pid, former_pid);
        assert!(matches!(File::open(&other_path).unwrap().try_lock(), Err(TryLockError::WouldBlock)));
    }
    file.write_all(b"third").unwrap();
    drop(file);
    File::open(&other_path).unwrap().lock().unwrap();
    assert_file_equals(&other_path, b"first second third");
}
