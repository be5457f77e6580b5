//! Reclamation of deleted data, and a full pool.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::support::*;
use crate::workload::Checkpoint;

pub fn sum_stored_bytes(cluster: &TestCluster) -> u64 {
    let status = cluster.get_status();
    status["servers"].as_array().unwrap().iter().map(|server| server["stored_bytes"].as_u64().unwrap()).sum()
}

/// Returns the space that the files of the storage servers occupy.
fn sum_disk_bytes(cluster: &TestCluster) -> u64 {
    let servers = cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("storage-"));
    let entries = servers.flat_map(|node| std::fs::read_dir(node.directory).unwrap());
    // A server can remove a file after it was listed.
    entries.filter_map(|entry| entry.unwrap().metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}

fn save_file(path: &Path, data: &[u8]) -> std::io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(data)?;
    file.sync_all()
}

#[test]
fn write_and_delete_loop_does_not_grow_disk_use() {
    const CHECKPOINT_BYTES: u64 = 64 * MIB;
    let cluster = TestCluster::start(3, 2);
    let kept_checkpoint = Checkpoint::new(0, CHECKPOINT_BYTES).write(&cluster);
    let run_cycles = |seeds: std::ops::Range<u64>| {
        for seed in seeds {
            Checkpoint::new(seed, CHECKPOINT_BYTES).write(&cluster).delete(&cluster);
            wait_until("the deleted data is gone", || sum_stored_bytes(&cluster) == 3 * CHECKPOINT_BYTES);
        }
    };
    run_cycles(1..7);
    let initial_disk_bytes = sum_disk_bytes(&cluster);
    run_cycles(7..19);
    // Twelve more checkpoints were written, and the disks may have grown by less than one.
    wait_until("the space is reused or released", || {
        sum_disk_bytes(&cluster) < initial_disk_bytes + 3 * CHECKPOINT_BYTES
    });
    kept_checkpoint.verify(&cluster);
}

/// After a lost write, the next one fails, and returns no count although the kernel splits it.
fn check_that_a_failed_split_write_has_no_count(path: &Path) {
    let program = "import contextlib, errno, mmap, os, sys
first, second = (os.open(sys.argv[1], os.O_WRONLY) for _ in range(2))
with contextlib.suppress(OSError):
    os.pwrite(first, bytes(64 << 20), os.fstat(first).st_size)
    os.fsync(first)
data = memoryview(mmap.mmap(-1, 2 << 20))[100:]
try:
    print(os.write(second, data))
except OSError as error:
    print(errno.errorcode[error.errno])";
    assert_eq!(expect_success(std::process::Command::new("python3").args(["-c", program]).arg(path)).trim(), "ENOSPC");
}

#[test]
fn full_pool_gives_enospc_loses_nothing_and_recovers_after_a_deletion() {
    const CAPACITY_BYTES: u64 = 256 * MIB;
    const FILE_BYTES: u64 = 16 * MIB;
    let cluster = TestCluster::start_with_options(3, 2, &["--capacity", &CAPACITY_BYTES.to_string()]);
    let get_path =
        |mount_index, file_index: usize| cluster.get_mount_point(mount_index).join(format!("file-{file_index}"));
    let mut saved_files = Vec::new();
    let error = loop {
        let data = generate_random_bytes(FILE_BYTES);
        match save_file(&get_path(0, saved_files.len()), &data) {
            Ok(()) => saved_files.push(data),
            Err(error) => break error,
        }
        assert!(saved_files.len() as u64 * FILE_BYTES <= CAPACITY_BYTES);
    };
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(saved_files.len() as u64 * FILE_BYTES >= CAPACITY_BYTES * 3 / 4, "only {} files fit", saved_files.len());
    assert!(sum_disk_bytes(&cluster) <= 3 * CAPACITY_BYTES);
    wait_until("the status shows the full servers", || {
        cluster.get_status()["diagnoses"].to_string().contains("server_full")
    });
    saved_files.iter().enumerate().for_each(|(index, data)| assert_file_equals(&get_path(1, index), data));
    check_that_a_failed_split_write_has_no_count(&get_path(0, 1));

    for index in [0, 1, saved_files.len()] {
        std::fs::remove_file(get_path(1, index)).unwrap();
    }
    saved_files[0] = generate_random_bytes(FILE_BYTES);
    wait_until("a file fits again", || match save_file(&get_path(0, 0), &saved_files[0]) {
        Err(error) if error.kind() == ErrorKind::StorageFull => false,
        result => result.map(|()| true).unwrap(),
    });
    for (index, data) in saved_files.iter().enumerate().filter(|(index, _)| *index != 1) {
        assert_file_equals(&get_path(1, index), data);
    }
}

#[test]
fn many_large_writes_that_overrun_a_small_pool_all_end() {
    let cluster = TestCluster::start_with_options(4, 4, &["--capacity", "256MiB", "--groups", "64"]);
    let start_writer = |index: usize| {
        let output_argument = format!("of={}/file-{index}", cluster.get_mount_point(index % 4).display());
        let mut command = std::process::Command::new("dd");
        command.args(["if=/dev/zero", &output_argument, "bs=4M", "count=100", "conv=fsync"]).env("LC_ALL", "C");
        command.stderr(std::process::Stdio::piped()).spawn().unwrap()
    };
    for writer in Vec::from_iter((0..16).map(start_writer)) {
        assert_contains(&String::from_utf8_lossy(&writer.wait_with_output().unwrap().stderr), "No space left");
    }
}
