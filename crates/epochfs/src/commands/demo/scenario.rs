//! The main job: checkpoints while servers are added and drained, and one client is paused.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochfs_admin::{AdminClient, CodingView, are_drained};
use epochfs_bench::{Checkpoint, Operation, Pattern, Runner, Target, connect_client};
use epochfs_client::CheckpointOptions;
use epochfs_client::metadata::InodeId;
use epochfs_local::{LocalCluster, Signal};
use epochfs_protocol::admin::ServerChange;
use epochfs_protocol::map::HEARTBEAT_INTERVAL;
use epochfs_runtime::run_blocking;
use rustix::process::{Pid, kill_process};
use tokio::sync::oneshot;

use super::report::{DemoReport, TimedCheckpoint};
use crate::commands::bench::run_with_progress;
use crate::commands::checkpoint::{CommitReport, commit_checkpoint, convert_refusal};
use crate::commands::coding::describe_coded_data;
use crate::output::{format_bytes, print_message};
use crate::progress::Progress;

pub const SERVER_COUNT: usize = 6;
/// Clients of the timed checkpoints. One more client is paused.
pub const CLIENT_COUNT: usize = 4;
pub const PATTERNS: [Pattern; 3] = [Pattern::FilePerProcess, Pattern::Slabs, Pattern::Interleaved];
const RANK_COUNT: u32 = 16;
const PAUSED_RANK_COUNT: u32 = 4;
const PAUSE_DURATION: Duration = Duration::from_secs(30);
const COMPUTE_DURATION: Duration = Duration::from_secs(2);
const ADDED_SERVER_COUNT: usize = PATTERNS.len() - 1;
const DRAINED_SERVER_NAME: &str = "storage-0";

struct Scenario<'a> {
    cluster: &'a LocalCluster,
    admin: AdminClient,
    runner: Runner,
    paused_runner: Runner,
    checkpoint_bytes: u64,
    verified_bytes: Cell<u64>,
    wrong_bytes: Cell<u64>,
}

pub async fn run_scenario(cluster: &LocalCluster, checkpoint_bytes: u64) -> Result<DemoReport> {
    print_message(format_args!(
        "Starting {SERVER_COUNT} storage servers and two Raft services in {}",
        cluster.get_directory().display()
    ));
    cluster.start_all().await?;
    Scenario::new(cluster, checkpoint_bytes)?.run().await
}

impl<'a> Scenario<'a> {
    fn new(cluster: &'a LocalCluster, checkpoint_bytes: u64) -> Result<Self> {
        let mut mount_points = cluster.list_mount_points()?;
        let create_library_target =
            |client_count| Target::Library { config_path: cluster.get_client_config_path(), client_count };
        let (target, paused_target) = match mount_points.pop() {
            Some(last) => (Target::Mounts(mount_points), Target::Mounts(vec![last])),
            None => (create_library_target(CLIENT_COUNT), create_library_target(1)),
        };
        let executable = std::env::current_exe()?;
        Ok(Self {
            cluster,
            admin: cluster.create_admin_client()?,
            runner: Runner { executable: executable.clone(), target },
            paused_runner: Runner { executable, target: paused_target },
            checkpoint_bytes,
            verified_bytes: Cell::new(0),
            wrong_bytes: Cell::new(0),
        })
    }

    async fn run(&self) -> Result<DemoReport> {
        print_message(format_args!(
            "Writing checkpoints of {} with {RANK_COUNT} ranks",
            format_bytes(self.checkpoint_bytes)
        ));
        let (mut checkpoints, mut before_change) = (Vec::new(), Vec::new());
        for pattern in PATTERNS {
            let (checkpoint, timed) = self.write_checkpoint(pattern).await?;
            checkpoints.push(checkpoint);
            before_change.push(timed);
        }
        tokio::time::sleep(COMPUTE_DURATION).await;
        let initial_status = self.admin.get_status().await?;
        let coding = CodingView::from(&initial_status.coding);
        print_message(format_args!(
            "Coded: {}. A drain converts what it affects to three copies",
            describe_coded_data(&coding)
        ));

        let paused_checkpoint = Checkpoint::generate(
            Pattern::FilePerProcess,
            PAUSED_RANK_COUNT,
            self.checkpoint_bytes / u64::from(PAUSED_RANK_COUNT),
        );
        let (paused_sender, paused_receiver) = oneshot::channel();
        let (changed_sender, changed_receiver) = oneshot::channel();
        let change = async {
            paused_receiver.await?;
            let result = self.write_during_change(&mut checkpoints).await;
            drop(changed_sender);
            result
        };
        let (pause, (change_duration, during_change)) =
            tokio::try_join!(self.write_with_pause(paused_checkpoint, paused_sender, changed_receiver), change)?;

        self.destroy_drained_server()?;
        checkpoints.push(paused_checkpoint);
        self.verify_everything(&checkpoints).await?;
        // The servers' counters arrive with their heartbeats.
        tokio::time::sleep(2 * HEARTBEAT_INTERVAL).await;
        let status = self.admin.get_status().await?;
        Ok(DemoReport {
            checkpoint_bytes: paused_checkpoint.get_total_bytes(),
            coding,
            before_change,
            during_change,
            change_seconds: change_duration.as_secs_f64(),
            pause_seconds: pause.duration.as_secs_f64(),
            epochs_passed: pause.epoch_count,
            stale_requests_refused: status.stale_request_count - initial_status.stale_request_count,
            migrated_bytes: status.migration.moved_bytes - initial_status.migration.moved_bytes,
            verified_bytes: self.verified_bytes.get(),
            wrong_bytes: self.wrong_bytes.get(),
        })
    }

    async fn write_checkpoint(&self, pattern: Pattern) -> Result<(Checkpoint, TimedCheckpoint)> {
        let checkpoint = Checkpoint::generate(pattern, RANK_COUNT, self.checkpoint_bytes / u64::from(RANK_COUNT));
        let phase = self.runner.prepare_phase(checkpoint, Operation::Write, 0..RANK_COUNT).await?;
        let write = run_with_progress(phase, Operation::Write, checkpoint.get_total_bytes()).await?;
        print_message(format_args!(
            "  {pattern} checkpoint: {:.2} s, {:.0} MiB/s",
            write.wall_seconds, write.mib_per_second
        ));
        let commit = self.commit_checkpoint(checkpoint).await?;
        print_message(format_args!("    committed; slowest node: {}", commit.describe_slowest_node()));
        Ok((checkpoint, TimedCheckpoint { pattern, write, commit }))
    }

    /// Runs `epochfs checkpoint commit`, or its library call.
    async fn commit_checkpoint(&self, checkpoint: Checkpoint) -> Result<CommitReport> {
        let (name, file_count) = (checkpoint.get_directory(), u64::from(checkpoint.get_file_count()));
        match &self.runner.target {
            Target::Mounts(mount_points) => {
                let path = mount_points[0].join(name);
                run_blocking(move || commit_checkpoint(&path, Some(file_count), None)).await
            }
            Target::Library { config_path, .. } => {
                let client = connect_client(config_path).await?;
                let options = CheckpointOptions::ExpectedFiles { file_count, keep_count: None };
                let result = client.commit_checkpoint(InodeId::ROOT, name.as_bytes(), options).await?;
                client.close().await?;
                let commit = result.map_err(|refusal| convert_refusal(name.as_ref(), refusal))?;
                Ok(CommitReport::new(name.as_ref(), false, commit))
            }
        }
    }

    /// Removes a committed checkpoint, like `epochfs remove-tree`.
    async fn remove_checkpoint(&self, checkpoint: Checkpoint) -> Result<()> {
        let client = connect_client(&self.cluster.get_client_config_path()).await?;
        client.remove_tree(InodeId::ROOT, checkpoint.get_directory().as_bytes()).await?;
        Ok(client.close().await?)
    }

    async fn verify_checkpoint(&self, checkpoint: Checkpoint) -> Result<()> {
        let phase = self.runner.prepare_phase(checkpoint, Operation::Verify, 0..checkpoint.rank_count).await?;
        let report = run_with_progress(phase, Operation::Verify, checkpoint.get_total_bytes()).await?;
        self.verified_bytes.update(|bytes| bytes + report.bytes);
        self.wrong_bytes.update(|bytes| bytes + report.wrong_bytes);
        Ok(())
    }

    /// Adds or drains a server during one checkpoint of each pattern, and appends those to `kept_checkpoints`.
    /// More checkpoints follow until the migration is complete. Returns the time of the change, and the checkpoints'.
    async fn write_during_change(
        &self,
        kept_checkpoints: &mut Vec<Checkpoint>,
    ) -> Result<(Duration, Vec<TimedCheckpoint>)> {
        let added_names = self.cluster.create_servers(ADDED_SERVER_COUNT, false).await?;
        let (start, mut results) = (Instant::now(), Vec::new());
        for (name, pattern) in added_names.into_iter().zip(PATTERNS) {
            print_message(format_args!("Adding {name}"));
            let addition = self.admin.change_servers(vec![(name, ServerChange::Add)], false);
            results.push(tokio::try_join!(self.write_checkpoint(pattern), addition)?.0);
        }
        let is_complete = Cell::new(false);
        let drain = async {
            self.drain_server().await?;
            is_complete.set(true);
            Ok(start.elapsed())
        };
        let writes = async {
            results.push(self.write_checkpoint(PATTERNS[ADDED_SERVER_COUNT]).await?);
            self.repeat_checkpoints(&is_complete).await
        };
        let (duration, later_timings) = tokio::try_join!(drain, writes)?;
        kept_checkpoints.extend(results.iter().map(|(checkpoint, _)| *checkpoint));
        Ok((duration, results.into_iter().map(|(_, timed)| timed).chain(later_timings).collect()))
    }

    async fn drain_server(&self) -> Result<()> {
        print_message(format_args!("Draining {DRAINED_SERVER_NAME}"));
        let names = [DRAINED_SERVER_NAME.to_owned()];
        self.admin.change_servers(vec![(names[0].clone(), ServerChange::Drain)], false).await?;
        self.admin.wait_for_status(|status| Ok(are_drained(status, &names)? && status.migration.is_complete)).await?;
        print_message(format_args!("The migration is complete, and {DRAINED_SERVER_NAME} is drained"));
        Ok(())
    }

    /// Writes, verifies and deletes checkpoints until `should_stop`. Like a forecast model, it computes in between.
    async fn repeat_checkpoints(&self, should_stop: &Cell<bool>) -> Result<Vec<TimedCheckpoint>> {
        let mut timings = Vec::new();
        loop {
            tokio::time::sleep(COMPUTE_DURATION).await;
            if should_stop.get() {
                return Ok(timings);
            }
            let (checkpoint, timed) = self.write_checkpoint(PATTERNS[timings.len() % PATTERNS.len()]).await?;
            timings.push(timed);
            self.verify_checkpoint(checkpoint).await?;
            self.remove_checkpoint(checkpoint).await?;
        }
    }

    /// Writes `checkpoint` through a client that is stopped in mid-write. The pause's progress is shown after `changed`.
    async fn write_with_pause(
        &self,
        checkpoint: Checkpoint,
        paused: oneshot::Sender<()>,
        changed: oneshot::Receiver<()>,
    ) -> Result<Pause> {
        let phase = self.paused_runner.prepare_phase(checkpoint, Operation::Write, 0..checkpoint.rank_count).await?;
        let pid = match self.paused_runner.target {
            Target::Mounts(_) => {
                self.cluster.find_process(&format!("mount-{CLIENT_COUNT}"))?.map(|process| process.get_pid())
            }
            Target::Library { .. } => phase.list_pids().first().map(|pid| *pid as i32),
        };
        // The process is an unreaped child of this one, so its PID is not reused.
        let pid = pid.and_then(Pid::from_raw).context("the client to pause has ended")?;
        let progress_bytes = AtomicU64::new(0);
        let pause = async {
            while progress_bytes.load(Ordering::Relaxed) == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            kill_process(pid, Signal::STOP)?;
            let (start, first_epoch) = (Instant::now(), self.admin.get_status().await?.epoch);
            let written = format_bytes(progress_bytes.load(Ordering::Relaxed));
            print_message(format_args!("Paused one more client with SIGSTOP, {written} into its own checkpoint"));
            paused.send(()).ok().context("the change has ended")?;
            let deadline = start + PAUSE_DURATION;
            let _ = tokio::time::timeout_at(deadline.into(), changed).await;
            show_countdown(deadline).await;
            let epoch_count = self.admin.get_status().await?.epoch.0 - first_epoch.0;
            kill_process(pid, Signal::CONT)?;
            print_message(format_args!("Resumed the paused client, whose map is {epoch_count} epochs old"));
            Ok(Pause { duration: start.elapsed(), epoch_count })
        };
        Ok(tokio::try_join!(pause, phase.run(&progress_bytes))?.0)
    }

    fn destroy_drained_server(&self) -> Result<()> {
        print_message(format_args!("Killing {DRAINED_SERVER_NAME} and deleting its directory"));
        self.cluster.find_process(DRAINED_SERVER_NAME)?.context("the drained server has ended")?.kill_and_wait()?;
        let node = self.cluster.list_nodes()?.into_iter().find(|node| node.name == DRAINED_SERVER_NAME);
        Ok(std::fs::remove_dir_all(node.context("the drained server is not listed")?.directory)?)
    }

    async fn verify_everything(&self, checkpoints: &[Checkpoint]) -> Result<()> {
        print_message("Reading every byte through another client, and checking all copies and fragments");
        for checkpoint in checkpoints {
            self.verify_checkpoint(*checkpoint).await?;
        }
        let problems = self.admin.verify_copies(|_, _| {}).await?.problems;
        ensure!(
            problems.is_empty(),
            "{} groups lack three equal copies or a fragment; the first: {}",
            problems.len(),
            problems[0].message
        );
        Ok(())
    }
}

struct Pause {
    duration: Duration,
    epoch_count: u64,
}

async fn show_countdown(deadline: Instant) {
    let progress = Progress::new("paused");
    while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
        let position = PAUSE_DURATION.saturating_sub(remaining).as_secs();
        progress.update(position, PAUSE_DURATION.as_secs(), format!("{} s left", remaining.as_secs()));
        tokio::time::sleep(remaining.min(Duration::from_millis(500))).await;
    }
}
