//! Starts the worker processes of a phase together, and collects their results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::calls::CallLog;
use crate::rank::{Operation, RankResult};
use crate::report::{PhaseReport, read_machine_cpu_seconds};
use crate::worker::{Access, Job, Message};
use crate::{Checkpoint, FileSystem, Placement};

/// Library clients beyond this number share processes.
const MAX_LIBRARY_PROCESS_COUNT: usize = 32;
/// With more ranks than this, the ranks of each mount are threads of one process.
const MAX_MOUNT_PROCESS_COUNT: usize = 1024;

/// The ranks of each client index.
type RanksByClient = BTreeMap<usize, Vec<u32>>;

/// The clients through which ranks access the file system.
#[derive(Clone, Debug)]
pub enum Target {
    /// The same directory in each of at least one mount. Every rank is a process, or a thread if there are very many.
    Mounts(Vec<PathBuf>),
    /// Clients of the Rust library. Every rank is a task in its client's process.
    Library {
        /// A client's configuration file.
        config_path: PathBuf,
        /// Number of clients, which is positive. Each phase connects new ones.
        client_count: usize,
    },
}

impl Target {
    /// Returns the number of mounts or library clients.
    pub fn get_client_count(&self) -> usize {
        match self {
            Self::Mounts(directories) => directories.len(),
            Self::Library { client_count, .. } => *client_count,
        }
    }

    fn get_access(&self, client_index: usize) -> Access {
        match self {
            Self::Mounts(directories) => Access::Mount { directory: directories[client_index].clone() },
            Self::Library { config_path, .. } => Access::Library { config_path: config_path.clone() },
        }
    }

    /// Returns, for each process, its clients with their ranks. Reads use the client after the writer's.
    fn assign_ranks(&self, ranks: Range<u32>, placement: Placement, operation: Operation) -> Vec<RanksByClient> {
        let mut processes = BTreeMap::<usize, RanksByClient>::new();
        for rank in ranks.clone() {
            let writer_index = match placement {
                Placement::Consecutive => (rank - ranks.start) as usize * self.get_client_count() / ranks.len(),
                Placement::RoundRobin => rank as usize,
            };
            let client_index = (writer_index + usize::from(operation != Operation::Write)) % self.get_client_count();
            let process_index = match self {
                Self::Mounts(_) if ranks.len() > MAX_MOUNT_PROCESS_COUNT => client_index,
                Self::Mounts(_) => rank as usize,
                Self::Library { .. } => client_index % MAX_LIBRARY_PROCESS_COUNT,
            };
            processes.entry(process_index).or_default().entry(client_index).or_default().push(rank);
        }
        processes.into_values().collect()
    }
}

/// Runs phases on one target.
#[derive(Clone, Debug)]
pub struct Runner {
    /// The `epochfs` binary.
    pub executable: PathBuf,
    /// The clients.
    pub target: Target,
}

impl Runner {
    /// Starts the workers of `ranks`, and returns when they are ready. For a write, it first creates the directory.
    pub async fn prepare_phase(
        &self,
        checkpoint: Checkpoint,
        operation: Operation,
        ranks: Range<u32>,
    ) -> Result<Phase> {
        if operation == Operation::Write {
            self.run_on_file_system(async |file_system| {
                file_system.create_directory(&checkpoint.get_directory()).await
            })
            .await?;
        }
        let processes = self.target.assign_ranks(ranks, checkpoint.placement, operation);
        let client_indexes =
            processes.iter().flatten().flat_map(|(index, ranks)| std::iter::repeat_n(*index, ranks.len())).collect();
        let add_access = |(client_index, ranks)| (self.target.get_access(client_index), ranks);
        let jobs = processes.into_iter().map(|clients| Job {
            checkpoint,
            operation,
            clients: clients.into_iter().map(add_access).collect(),
        });
        let workers = try_join_all(jobs.map(|job| self.start_worker(job))).await?;
        Ok(Phase { workers, client_indexes })
    }

    /// Runs `operation` with all ranks.
    pub async fn run_phase(&self, checkpoint: Checkpoint, operation: Operation) -> Result<PhaseReport> {
        self.prepare_phase(checkpoint, operation, 0..checkpoint.rank_count).await?.run(&AtomicU64::new(0)).await
    }

    /// Removes the checkpoint's files and its directory, as far as they exist.
    pub async fn delete_checkpoint(&self, checkpoint: Checkpoint) -> Result<()> {
        self.run_on_file_system(async |file_system| file_system.delete_checkpoint(checkpoint).await).await
    }

    async fn run_on_file_system(&self, action: impl AsyncFnOnce(&FileSystem) -> Result<()>) -> Result<()> {
        let file_system = self.target.get_access(0).open_file_system().await?;
        let result = action(&file_system).await;
        result.and(file_system.close().await)
    }

    async fn start_worker(&self, job: Job) -> Result<Worker> {
        let mut command = Command::new(&self.executable);
        command.args(["bench", "worker"]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().with_context(|| format!("cannot run {}", self.executable.display()))?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).context("the worker has no pipes")?;
        let mut worker = Worker { child, input, output: BufReader::new(output).lines() };
        worker.input.write_all(format!("{}\n", serde_json::to_string(&job)?).as_bytes()).await?;
        worker.receive_message().await?;
        Ok(worker)
    }
}

struct Worker {
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    async fn receive_message(&mut self) -> Result<Message> {
        let Some(line) = self.output.next_line().await? else {
            bail!("a worker ended with {}", self.child.wait().await?)
        };
        match serde_json::from_str(&line)? {
            Message::Failed(message) => bail!(message),
            message => Ok(message),
        }
    }

    async fn run(&mut self, progress_bytes: &AtomicU64) -> Result<Vec<RankResult>> {
        self.input.write_all(b"\n").await?;
        loop {
            match self.receive_message().await? {
                Message::Progress(bytes) => _ = progress_bytes.fetch_add(bytes, Ordering::Relaxed),
                Message::Done(results) => return Ok(results),
                message => bail!("unexpected message from a worker: {message:?}"),
            }
        }
    }
}

/// Worker processes that wait for their start. Dropping the phase kills them.
pub struct Phase {
    workers: Vec<Worker>,
    /// The client of each rank, in the order of the workers' results.
    client_indexes: Vec<usize>,
}

impl Phase {
    /// Returns the process IDs of the workers. They are not reused before the phase ends.
    pub fn list_pids(&self) -> Vec<u32> {
        self.workers.iter().filter_map(|worker| worker.child.id()).collect()
    }

    /// Starts all ranks at once, and adds the bytes that they transfer to `progress_bytes`.
    pub async fn run(mut self, progress_bytes: &AtomicU64) -> Result<PhaseReport> {
        let initial_cpu_seconds = read_machine_cpu_seconds()?;
        // After a failure the other workers still finish, so that their sessions end and release their files.
        let results = join_all(self.workers.iter_mut().map(|worker| worker.run(progress_bytes))).await;
        let cpu_seconds = read_machine_cpu_seconds()? - initial_cpu_seconds;
        try_join_all(self.workers.iter_mut().map(|worker| worker.child.wait())).await?;
        let results = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let mut client_calls = BTreeMap::<usize, CallLog>::new();
        for (client_index, result) in self.client_indexes.iter().zip(&results) {
            client_calls.entry(*client_index).or_default().add_log(&result.calls);
        }
        Ok(PhaseReport {
            client_calls: client_calls.into_values().collect(),
            ..PhaseReport::new(&results, cpu_seconds)
        })
    }
}
