//! The controller: the order of the phases.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use epochfs_admin::Service;
use epochfs_protocol::admin::GetHistory;
use epochfs_runtime::Task;
use futures::FutureExt;

use super::events::{CLIENT_PAUSE_TIME, EventRun};
use super::monitor::{read_peak_server_memory, record_samples};
use super::probe::{PROBE_PATH, Probe};
use super::worker::{Request, Response};
use super::worker_pool::WorkerPool;
use super::{CycleReport, CycleSettings, Environment, Event, EventRecord, IntervalRecord, NodeControl, Summary};
use crate::rank::RankResult;
use crate::report::compute_completion_times;
use crate::{Checkpoint, FileSystem, Operation, Percentiles, PhaseReport};

const KEPT_CHECKPOINT_COUNT: usize = 2;
/// After `min_interval`, an interval checks this often whether its event has ended.
const EVENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const READ_SKEW: f64 = 0.99;
const WORKERS_PER_PAUSED_WORKER: usize = 10;

#[derive(Default)]
struct Measurements {
    checkpoint_times: Vec<Duration>,
    stall_times: Vec<Duration>,
    read_latencies: Vec<Duration>,
}

impl Measurements {
    fn into_summary(self) -> Summary {
        Summary {
            checkpoint_seconds: Percentiles::compute(self.checkpoint_times),
            longest_stall_seconds: Percentiles::compute(self.stall_times),
            read_latency_seconds: Percentiles::compute(self.read_latencies),
        }
    }
}

struct Driver<'a> {
    settings: &'a CycleSettings,
    environment: &'a Environment,
    report_progress: &'a dyn Fn(String),
    start_time: Instant,
    workers: WorkerPool,
    file_system: FileSystem,
    long_lived_data: Vec<Checkpoint>,
    checkpoints: VecDeque<Checkpoint>,
    last_checkpoint_time: Duration,
    map_request_counts: Vec<u64>,
    /// Indexed by whether the event is running.
    measurements: [Measurements; 2],
    intervals: Vec<IntervalRecord>,
    verified_bytes: u64,
    wrong_bytes: u64,
}

/// Runs the benchmark. It deletes its files, unless a byte was wrong or a call failed.
pub async fn run_cycle(
    settings: &CycleSettings,
    environment: &Environment,
    report_progress: &dyn Fn(String),
) -> Result<CycleReport> {
    let mut workers = WorkerPool::start(environment).await?;
    let client_count = workers.get_client_count();
    let rank_count = client_count.checked_mul(settings.ranks_per_client).context("the clients have too many ranks")?;
    ensure!(
        (1..=settings.checkpoint_bytes).contains(&rank_count.into()),
        "{client_count} clients with {rank_count} ranks need a larger --size"
    );
    let (start_time, start_wall_time) = (Instant::now(), SystemTime::now());
    workers.call_workers(|_| Request::Connect).await?;
    let connect_seconds = start_time.elapsed().as_secs_f64();
    report_progress(format!("{client_count} clients connected in {connect_seconds:.2} s"));
    workers.call_workers(|_| Request::ContactServers).await?;
    report_progress(format!("they contacted all servers after {:.2?}", start_time.elapsed()));
    workers.call_workers(|_| Request::SetAlwaysAsksMapService(settings.always_asks_map_service)).await?;
    let mut driver = Driver {
        settings,
        environment,
        report_progress,
        start_time,
        workers,
        file_system: environment
            .controller_client
            .open_file_systems()
            .await?
            .pop()
            .context("the controller has no client")?,
        long_lived_data: Vec::new(),
        checkpoints: VecDeque::new(),
        last_checkpoint_time: Duration::ZERO,
        map_request_counts: Vec::new(),
        measurements: Default::default(),
        intervals: Vec::new(),
        verified_bytes: 0,
        wrong_bytes: 0,
    };
    let mut timeline = Vec::new();
    let events = tokio::select! {
        events = driver.run_rounds() => events?,
        never = record_samples(environment.admin.as_ref(), start_time, &mut timeline) => never,
    };
    let peak_server_memory_bytes = match &environment.node_control {
        Some(NodeControl::Local(cluster)) => read_peak_server_memory(cluster)?,
        _ => None,
    };
    let epochs = list_epochs(environment, start_wall_time).await?;
    driver.verify_and_delete_data().await?;
    let [quiet, during_event] = driver.measurements.map(Measurements::into_summary);
    Ok(CycleReport {
        settings: settings.clone(),
        client_count,
        connect_seconds,
        quiet,
        during_event,
        verified_bytes: driver.verified_bytes,
        wrong_bytes: driver.wrong_bytes,
        peak_server_memory_bytes,
        events,
        intervals: driver.intervals,
        epochs,
        timeline,
    })
}

async fn list_epochs(environment: &Environment, start_time: SystemTime) -> Result<Vec<(f64, String)>> {
    let Some(admin) = &environment.admin else { return Ok(Vec::new()) };
    let records = admin.call_service(Service::Map, &GetHistory).await?.epochs.into_iter();
    Ok(records
        .filter_map(|record| Some((record.time.duration_since(start_time).ok()?.as_secs_f64(), record.description)))
        .collect())
}

impl Driver<'_> {
    async fn run_rounds(&mut self) -> Result<Vec<EventRecord>> {
        for index in 1..=self.settings.fill_count {
            let (checkpoint, _) = self.write_checkpoint(0).await?;
            (self.report_progress)(format!(
                "long-lived data {index}: {:.3} s",
                self.last_checkpoint_time.as_secs_f64()
            ));
            self.long_lived_data.push(checkpoint);
        }
        let mut events = Vec::new();
        for event in self.settings.events.repeat(self.settings.round_count) {
            for _ in 0..self.settings.quiet_interval_count {
                self.run_interval(&Cell::new(false), 0).await?;
            }
            if event != Event::None {
                events.push(self.run_event(event).await?);
            }
        }
        Ok(events)
    }

    async fn run_event(&mut self, event: Event) -> Result<EventRecord> {
        (self.report_progress)(format!("event: {event}"));
        let (run, delay) =
            (EventRun::prepare(self.settings, self.environment, event).await?, self.last_checkpoint_time / 4);
        let is_pause = event == Event::PauseClients;
        let paused_count =
            if is_pause { self.workers.get_worker_count().div_ceil(WORKERS_PER_PAUSED_WORKER) } else { 0 };
        self.set_map_source(event).await?;
        self.workers
            .call_first_workers(paused_count, |_| Request::SchedulePause { delay, duration: CLIENT_PAUSE_TIME })
            .await?;
        let is_running = Cell::new(true);
        let run_event = run.run(delay, self.start_time).inspect(|_| is_running.set(false));
        let run_intervals = async {
            while is_running.get() {
                self.run_interval(&is_running, paused_count).await?;
            }
            Ok(())
        };
        let ((), record) = tokio::try_join!(run_intervals, run_event)?;
        self.set_map_source(Event::None).await?;
        (self.report_progress)(record.to_string());
        Ok(record)
    }

    async fn set_map_source(&mut self, event: Event) -> Result<()> {
        let is_enabled = self.settings.always_asks_map_service || event == Event::DrainServerAskingMapService;
        self.workers.call_workers(|_| Request::SetAlwaysAsksMapService(is_enabled)).await.map(drop)
    }

    async fn run_interval(&mut self, is_event_running: &Cell<bool>, paused_worker_count: usize) -> Result<()> {
        let (start_time, previous_counts) = (Instant::now(), self.map_request_counts.clone());
        let is_during_event = is_event_running.get();
        let start_seconds = self.start_time.elapsed().as_secs_f64();
        let mut record = IntervalRecord { start_seconds, is_during_event, ..IntervalRecord::default() };
        if self.settings.has_checkpoints {
            let probe = Probe::start(self.file_system.clone());
            let deletion = self.start_deleting_oldest_checkpoint();
            let (checkpoint, results) = self.write_checkpoint(paused_worker_count).await?;
            let (time, stall_time) = (self.last_checkpoint_time, probe.stop().await?);
            record.rank_seconds = compute_completion_times(&results, 1);
            record.client_seconds = compute_completion_times(&results, self.settings.ranks_per_client as usize);
            let median_seconds = record.rank_seconds.map_or(0.0, |seconds| seconds.p50);
            self.measurements[usize::from(is_during_event)].checkpoint_times.push(time);
            self.measurements[usize::from(is_during_event)].stall_times.push(stall_time);
            (record.checkpoint_seconds, record.longest_stall_seconds) =
                (Some(time.as_secs_f64()), Some(stall_time.as_secs_f64()));
            let label = if is_during_event { "during the event" } else { "quiet" };
            (self.report_progress)(format!(
                "checkpoint at {start_seconds:.0} s, {label}: slowest rank {:.3} s, median rank {median_seconds:.3} s, \
                 longest stall {stall_time:.3?}",
                time.as_secs_f64()
            ));
            self.run_phase(checkpoint, Operation::Verify, 1).await?;
            self.checkpoints.push_back(checkpoint);
            if let Some(deletion) = deletion {
                record.deletion_seconds = Some(deletion.await?.as_secs_f64());
            }
        }
        let latencies = self.read_until_next_interval(start_time, is_event_running).await?;
        self.measurements[usize::from(is_during_event)].read_latencies.extend(&latencies);
        record.read_latency_seconds = Percentiles::compute(latencies);
        record.map_service_client_count =
            previous_counts.iter().zip(&self.map_request_counts).filter(|(old, new)| new > old).count();
        let read_text =
            record.read_latency_seconds.map(|latencies| format!("read p99 {:.1} ms, ", latencies.p99 * 1e3));
        (self.report_progress)(format!(
            "  {}{} clients asked the map service, {} wrong bytes so far",
            read_text.unwrap_or_default(),
            record.map_service_client_count,
            self.wrong_bytes
        ));
        self.intervals.push(record);
        Ok(())
    }

    async fn read_until_next_interval(
        &mut self,
        start_time: Instant,
        is_event_running: &Cell<bool>,
    ) -> Result<Vec<Duration>> {
        let latest_end_time = start_time + self.settings.interval;
        let (mut end_time, mut latencies) = (start_time + self.settings.min_interval, Vec::new());
        loop {
            latencies.extend(self.read_fields(end_time.saturating_duration_since(Instant::now())).await?);
            tokio::time::sleep_until(end_time.into()).await;
            if !is_event_running.get() || end_time >= latest_end_time {
                return Ok(latencies);
            }
            end_time = latest_end_time.min(Instant::now() + EVENT_CHECK_INTERVAL);
        }
    }

    /// Returns the checkpoint, and its ranks' results without those of the first `paused_worker_count` workers.
    async fn write_checkpoint(&mut self, paused_worker_count: usize) -> Result<(Checkpoint, Vec<RankResult>)> {
        let CycleSettings { pattern, placement, ranks_per_client, record_bytes, .. } = *self.settings;
        let rank_count = self.workers.get_client_count() * ranks_per_client;
        let rank_bytes = self.settings.checkpoint_bytes / u64::from(rank_count);
        let checkpoint =
            Checkpoint { placement, record_bytes, ..Checkpoint::generate(pattern, rank_count, rank_bytes) };
        self.file_system.create_directory(&checkpoint.get_directory()).await?;
        let responses = self.run_phase(checkpoint, Operation::Write, 1).await?;
        let results: Vec<_> =
            responses.into_iter().skip(paused_worker_count).flat_map(|response| response.results).collect();
        self.last_checkpoint_time = Duration::from_secs_f64(PhaseReport::new(&results, 0.0).wall_seconds);
        Ok((checkpoint, results))
    }

    /// The task returns the time of the deletion. After a wrong byte, all files are kept.
    fn start_deleting_oldest_checkpoint(&mut self) -> Option<Task<Result<Duration>>> {
        if self.checkpoints.len() < KEPT_CHECKPOINT_COUNT || self.wrong_bytes > 0 {
            return None;
        }
        let (checkpoint, file_system) = (self.checkpoints.pop_front()?, self.file_system.clone());
        Some(self.file_system.spawn_task(async move {
            let start_time = Instant::now();
            file_system.delete_checkpoint(checkpoint).await?;
            Ok(start_time.elapsed())
        }))
    }

    async fn read_fields(&mut self, duration: Duration) -> Result<Vec<Duration>> {
        let CycleSettings { reader_count, read_bytes_per_second, .. } = *self.settings;
        if duration.is_zero() || reader_count == 0 || read_bytes_per_second == 0 || self.long_lived_data.is_empty() {
            return Ok(Vec::new());
        }
        let data = self.long_lived_data[self.intervals.len() % self.long_lived_data.len()];
        let rank_step = (self.workers.get_client_count() / reader_count).max(1) * self.settings.ranks_per_client;
        let bytes_per_second = Some(read_bytes_per_second as f64 / f64::from(data.rank_count.div_ceil(rank_step)));
        let responses = self
            .run_phase(data, Operation::ReadFields { duration, skew: READ_SKEW, bytes_per_second }, rank_step)
            .await?;
        Ok(responses.into_iter().flat_map(|response| response.results).flat_map(|result| result.latencies).collect())
    }

    /// Reads use the clients halfway around from the writers.
    async fn run_phase(
        &mut self,
        checkpoint: Checkpoint,
        operation: Operation,
        rank_step: u32,
    ) -> Result<Vec<Response>> {
        let shift = if operation == Operation::Write { 0 } else { self.workers.get_client_count() / 2 };
        let ranks_per_client = self.settings.ranks_per_client;
        let create_request = |clients: std::ops::Range<u32>| Request::Run {
            checkpoint,
            operation,
            ranks: (clients.start + shift) * ranks_per_client..(clients.end + shift) * ranks_per_client,
            rank_step,
        };
        let responses = self.workers.call_workers(create_request).await?;
        self.map_request_counts = responses.iter().flat_map(|response| response.map_request_counts.clone()).collect();
        for result in responses.iter().flat_map(|response| &response.results).filter(|_| operation != Operation::Write)
        {
            self.verified_bytes += result.bytes;
            self.wrong_bytes += result.wrong_bytes;
        }
        Ok(responses)
    }

    async fn verify_and_delete_data(&mut self) -> Result<()> {
        let checkpoints: Vec<_> = self.long_lived_data.drain(..).chain(self.checkpoints.drain(..)).collect();
        for checkpoint in checkpoints {
            self.run_phase(checkpoint, Operation::Verify, 1).await?;
            if self.wrong_bytes == 0 {
                self.file_system.delete_checkpoint(checkpoint).await?;
            }
        }
        self.file_system.remove_path(PROBE_PATH).await?;
        self.file_system.close().await?;
        self.workers.call_workers(|_| Request::Close).await.map(drop)
    }
}
