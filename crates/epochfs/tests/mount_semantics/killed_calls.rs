//! The call of a killed process takes effect before the calls that follow its end, on any mount, or not at all.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_config::Config;

use crate::directory::SharedDirectory;
use crate::support::{Signal, TestCluster, WAIT_TIMEOUT, wait_until};

/// The statements of the killed processes. Each has its own directory, with the files `file` and `other`.
const STATEMENTS: [&str; 8] = [
    "os.unlink('file')",
    "os.rename('other', 'file')",
    "os.rename('file', 'other')",
    "os.open('file', os.O_WRONLY | os.O_TRUNC)",
    "os.ftruncate(descriptor, 1)",
    "os.posix_fallocate(descriptor, 0, 1000)",
    "os.fchmod(descriptor, 0)",
    "os.setxattr(descriptor, 'user.name', b'killed')",
];

/// Returns the names of the members that it has killed.
fn kill_metadata_members(cluster: &TestCluster) -> Vec<String> {
    let members = cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("metadata"));
    // It does not wait for their ends, so that the clients' leases are still valid afterwards.
    let kill_member = |pid| rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), Signal::KILL);
    members.inspect(|node| kill_member(node.pid.unwrap()).unwrap()).map(|node| node.name).collect()
}

/// Starts a process that runs `statement` in the directory `name` of mount 0, once it can read a line. Until then it
/// repeats `idle_statement`.
fn start_process(directory: &SharedDirectory, name: &str, idle_statement: &str, statement: &str) -> Child {
    let program = format!(
        "import os, select
descriptor = os.open('file', os.O_RDWR)
print(flush=True)
while not select.select([0], [], [], 0.1)[0]:
    {idle_statement}
{statement}"
    );
    let mut command = Command::new("python3");
    command.args(["-c", &program]).current_dir(directory.get_path(0, name));
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    child
}

#[test]
fn killed_calls_keep_what_another_mount_saves_afterwards() {
    let cluster = Arc::new(TestCluster::start(3, 2));
    let directory = SharedDirectory::create_on(cluster.clone());
    let get_path = |index: usize, name| directory.get_path(1, &format!("{index}/{name}"));
    let mut children = Vec::from_iter(STATEMENTS.iter().enumerate().map(|(index, statement)| {
        fs::create_dir(get_path(index, "")).unwrap();
        ["file", "other"].into_iter().for_each(|name| fs::write(get_path(index, name), "old").unwrap());
        // It keeps the lease of the directory, so that the lookups of `statement` need no request.
        start_process(&directory, &index.to_string(), "os.stat('file'), os.stat('other'), os.listdir()", statement)
    }));
    let readers = Vec::from_iter((0..STATEMENTS.len()).map(|index| fs::File::open(get_path(index, "file")).unwrap()));
    std::thread::sleep(Duration::from_secs(1));
    let member_names = kill_metadata_members(&cluster);
    children.iter_mut().for_each(|child| child.stdin.as_mut().unwrap().write_all(b"\n").unwrap());
    std::thread::sleep(Duration::from_secs(1));
    children.iter_mut().for_each(|child| child.kill().unwrap());
    wait_until("the processes have ended", || children.iter_mut().all(|child| child.try_wait().unwrap().is_some()));

    // Mount 0 can repeat its requests only after mount 1 has saved.
    cluster.pause_node("mount-0");
    member_names.iter().for_each(|name| _ = cluster.run_local("start", &[name]));
    for index in 0..STATEMENTS.len() {
        fs::write(get_path(index, "new"), "saved").unwrap();
        fs::rename(get_path(index, "new"), get_path(index, "file")).unwrap();
    }
    cluster.send_signal("mount-0", Signal::CONT);
    fs::create_dir(directory.get_path(0, "probe")).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    for (index, (statement, reader)) in STATEMENTS.iter().zip(&readers).enumerate() {
        assert_eq!(fs::read(get_path(index, "file")).ok(), Some("saved".into()), "{statement}");
        let metadata = reader.metadata().unwrap();
        assert_eq!((metadata.len(), metadata.permissions().readonly()), (3, false), "{statement}");
        assert!(rustix::fs::fgetxattr(reader, "user.name", &mut [0; 8]).is_err(), "{statement}");
    }
}

#[test]
fn write_to_a_shared_file_does_not_take_effect_after_the_end_of_its_process() {
    let cluster = Arc::new(TestCluster::start(3, 2));
    let directory = SharedDirectory::create_on(cluster.clone());
    let reader = ["other", "file"].map(|name| directory.open_file(1, name));
    reader[1].set_len(10).unwrap();
    let _reader = fs::File::open(directory.get_path(1, "file")).unwrap();
    // A `stat` of the shared file would wait for the paused servers, and keep the process from its write.
    let mut child = start_process(&directory, "", "pass", "os.pwrite(descriptor, b'killed', 0)");
    let servers = Vec::from_iter(cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("storage")));
    servers.iter().for_each(|node| cluster.pause_node(&node.name));
    child.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    wait_until("the process waits in pwrite", || {
        let call = fs::read_to_string(format!("/proc/{}/syscall", child.id())).unwrap();
        call.starts_with(&format!("{} ", libc::SYS_pwrite64))
    });
    std::thread::sleep(Duration::from_millis(300));
    child.kill().unwrap();
    std::thread::sleep(Duration::from_millis(1500));
    let has_ended_early = child.try_wait().unwrap().is_some();
    servers.iter().for_each(|node| cluster.send_signal(&node.name, Signal::CONT));
    child.wait().unwrap();
    let read_file = || fs::read(directory.get_path(1, "file")).unwrap();
    let bytes_at_exit = if has_ended_early { vec![0; 10] } else { read_file() };
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(read_file(), bytes_at_exit);
}

#[test]
fn timed_out_truncating_opens_keep_what_their_retry_saves() {
    let cluster = TestCluster::start(3, 0);
    let config = Config::load(&cluster.get_directory().join("client.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let client = config.connect_client(config.create_client_options("retry".into()), WAIT_TIMEOUT).await.unwrap();
        let open_file = || client.open_path("file", OpenOptions { truncate: true, ..OpenOptions::CREATE });
        let member_names = kill_metadata_members(&cluster);
        for _ in 0..20 {
            assert!(tokio::time::timeout(Duration::from_millis(100), open_file()).await.is_err());
        }
        member_names.iter().for_each(|name| _ = cluster.run_local("start", &[name]));
        let file = loop {
            if let Ok(result) = tokio::time::timeout(Duration::from_millis(200), open_file()).await {
                break result.unwrap();
            }
        };
        file.write(0, "saved".into()).await.unwrap();
        file.close().await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(client.resolve_path("file").await.unwrap().size, 5);
    });
}
