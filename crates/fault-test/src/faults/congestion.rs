//! Makes the storage servers' links the bottleneck of a checkpoint.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::thread::{JoinHandle, spawn};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::FaultInjector;
use crate::cluster::retry_until_success;
use crate::network::Network;

/// A switch port of 2.5 MB/s, with a queue of 40 ms.
const SLOW_QUEUE: &str = "tbf rate 20mbit burst 20000 limit 100000";
const FAST_QUEUE: &str = "noqueue";
/// The files of three mounts need 6 s of 12 links, which the load and its conversions also use.
const FILE_BYTES: usize = 48 << 20;
const PARTITION_CAUSE: &str = " is partitioned";

/// Returns the path and the data of its file.
type Writer = JoinHandle<Result<(PathBuf, Vec<u8>)>>;

fn write_file(path: PathBuf, seed: u64) -> Result<(PathBuf, Vec<u8>)> {
    let (mut file, mut data) = (File::create(&path)?, vec![0; FILE_BYTES]);
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    file.write_all(&data)?;
    file.sync_all()?;
    Ok((path, data))
}

impl FaultInjector<'_> {
    pub(super) fn congest_links(&mut self) -> Result<()> {
        let hosts = Vec::from_iter(self.cluster.list_nodes("storage").iter().map(|name| self.cluster.get_host(name)));
        let old_count = self.cluster.count_epoch_causes(PARTITION_CAUSE)?;
        hosts.iter().try_for_each(|host| Network::set_link_queue(*host, SLOW_QUEUE))?;
        let first_checkpoint = self.start_checkpoint("congested");
        wait_for_writers(&first_checkpoint)?;
        let count = self.cluster.count_epoch_causes(PARTITION_CAUSE)? - old_count;
        ensure!(count == 0, "congestion has excluded servers in {count} epochs");

        let ([server], second_checkpoint) = (self.choose_nodes("storage"), self.start_checkpoint("cut-off"));
        let (cause, host) = (format!("{server}{PARTITION_CAUSE}"), self.cluster.get_host(&server));
        let old_count = self.cluster.count_epoch_causes(&cause)?;
        self.wait_random_time();
        let other_hosts = Vec::from_iter(hosts.iter().copied().filter(|other| *other != host));
        self.cluster.network.partition_hosts(&[host], &other_hosts)?;
        wait_for_writers(&second_checkpoint)?;
        retry_until_success(|| {
            ensure!(self.cluster.count_epoch_causes(&cause)? > old_count, "{server} is not excluded");
            Ok(())
        })?;

        self.cluster.network.heal_partitions()?;
        hosts.iter().try_for_each(|host| Network::set_link_queue(*host, FAST_QUEUE))?;
        let [reader] = self.choose_nodes("mount");
        for writer in first_checkpoint.into_iter().chain(second_checkpoint) {
            let (path, expected_data) = writer.join().expect("the thread does not panic")?;
            let path = self.cluster.get_directory(&reader).join(path.file_name().unwrap_or_default());
            ensure!(fs::read(&path)? == expected_data, "{} has wrong bytes", path.display());
            fs::remove_file(path)?;
        }
        self.cluster.wait_until_healthy()
    }

    /// Starts to write one file through each mount.
    fn start_checkpoint(&mut self, name: &str) -> Vec<Writer> {
        let start_writer = |mount: String| {
            let (path, seed) =
                (self.cluster.get_directory(&mount).join(format!("{name}-{mount}")), self.generator.random());
            spawn(move || write_file(path, seed))
        };
        self.cluster.list_nodes("mount").into_iter().map(start_writer).collect()
    }
}

fn wait_for_writers(writers: &[Writer]) -> Result<()> {
    retry_until_success(|| {
        ensure!(writers.iter().all(JoinHandle::is_finished), "the checkpoint does not finish");
        Ok(())
    })
}
