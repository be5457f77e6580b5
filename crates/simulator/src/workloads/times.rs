//! Programs that have one file open, and take turns to write it and to set its modification time.
//!
//! Whatever the clocks show, every client must see the time of the last such call.

use std::sync::Arc;

use epochfs_client::metadata::{AttributeChanges, NewTime, Timestamp};
use epochfs_client::{Client, File, OpenOptions};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, has_lost_all_members, open_or_create, wait_between_calls};
use crate::cluster::Cluster;

/// The number of programs that use each file.
const FILE_PROGRAM_COUNT: usize = 6;

/// The times that programs set are ticks, and so below this. Every clock is above it.
const EXPLICIT_TIME_LIMIT: Timestamp = Timestamp(1 << 40);

#[derive(Clone, Copy, Debug, Default)]
enum LastChange {
    #[default]
    Write,
    SetTime(Timestamp),
}

#[derive(Default)]
struct FileHistory {
    /// Is locked for each call.
    last_change: tokio::sync::Mutex<LastChange>,
    /// The programs that have started, and have not closed the file without an error.
    unfinished_count: Mutex<usize>,
    /// The times that contradicted the last change.
    wrong_times: Mutex<Vec<(LastChange, Timestamp)>>,
}

pub(super) struct TimeWorkload {
    cluster: Arc<Cluster>,
    /// The file of each program so far.
    histories: Mutex<Vec<Arc<FileHistory>>>,
}

fn get_path(program_index: usize) -> String {
    format!("/times-{}", program_index / FILE_PROGRAM_COUNT)
}

impl TimeWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), histories: Mutex::default() }
    }

    fn start_program(&self) -> (String, Arc<FileHistory>) {
        let mut histories = self.histories.lock();
        let program_index = histories.len();
        let is_new_file = program_index.is_multiple_of(FILE_PROGRAM_COUNT);
        let history = histories.last().filter(|_| !is_new_file).cloned().unwrap_or_default();
        histories.push(history.clone());
        *history.unfinished_count.lock() += 1;
        (get_path(program_index), history)
    }

    async fn run_program(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let (path, history) = self.start_program();
        let mut file = open_or_create(cluster, client, &path).await?;
        // A reader takes the writers' `Range` leases away.
        let is_writer = world.draw_bool(0.75);
        if !is_writer {
            let reader = cluster.check_result(client.open_inode(file.get_inode(), OpenOptions::READ).await)?;
            cluster.check_result(std::mem::replace(&mut file, reader).close().await)?;
        }
        let offset = world.draw_value(0..4u64) * 1000;
        for _ in 0..world.draw_value(1..12) {
            wait_between_calls(cluster).await;
            let mut last_change = history.last_change.lock().await;
            if is_writer && world.draw_bool(0.5) {
                cluster.check_result(file.write(offset, "written".into()).await)?;
                *last_change = LastChange::Write;
            }
            if world.draw_bool(0.4) {
                *last_change = LastChange::SetTime(self.set_time(client, &file).await?);
            }
            if world.draw_bool(0.6) {
                let time = cluster.check_result(client.get_attributes(file.get_inode()).await)?.modification_time;
                if !self.is_time_allowed(*last_change, time) {
                    tracing::info!("{path}: {time:?} after {last_change:?}");
                    history.wrong_times.lock().push((*last_change, time));
                }
            }
        }
        cluster.check_result(file.close().await)?;
        *history.unfinished_count.lock() -= 1;
        Some(())
    }

    async fn set_time(&self, client: &Client, file: &File) -> Option<Timestamp> {
        let time = Timestamp(self.cluster.take_tick() as i64);
        let changes = AttributeChanges { modification_time: Some(NewTime::At(time)), ..Default::default() };
        self.cluster.check_result(client.set_attributes(file.get_inode(), changes).await)?;
        Some(time)
    }

    fn is_time_allowed(&self, last_change: LastChange, time: Timestamp) -> bool {
        match last_change {
            LastChange::SetTime(expected_time) => time == expected_time,
            // In these cases, other clients need not see a write before it is saved.
            LastChange::Write if self.cluster.settings.buffer_shared_writes || has_lost_all_members(&self.cluster) => {
                true
            }
            LastChange::Write => time > EXPLICIT_TIME_LIMIT,
        }
    }
}

impl Workload for TimeWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_program(&client).await;
        })
    }

    /// Skips the files of programs that failed: their calls can be lost or late, and an eviction sets the time.
    fn check_final_state(self: Arc<Self>, _: Client) -> BoxFuture<'static, ()> {
        for (program_index, history) in self.histories.lock().iter().enumerate().step_by(FILE_PROGRAM_COUNT) {
            if *history.unfinished_count.lock() == 0 {
                let (path, wrong_times) = (get_path(program_index), history.wrong_times.lock());
                assert!(wrong_times.is_empty(), "{path} had wrong times after its last changes: {wrong_times:?}");
                self.cluster.world.record_coverage("workload: times checked");
            }
        }
        Box::pin(async {})
    }
}
