//! A worker process. It exchanges lines of JSON with its parent.
//!
//! The parent sends a [`Job`]. The worker prepares and answers [`Message::Ready`]. An empty line starts it. It ends with
//! [`Message::Done`] or [`Message::Failed`].

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::Checkpoint;
use crate::fields::FieldTable;
use crate::file_system::{FileSystem, connect_client};
use crate::rank::{Operation, Rank, RankResult};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

/// One client of a file system.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Access {
    Mount { directory: PathBuf },
    Library { config_path: PathBuf },
}

impl Access {
    pub async fn open_file_system(&self) -> Result<FileSystem> {
        Ok(match self {
            Self::Mount { directory } => FileSystem::Mount(directory.clone()),
            Self::Library { config_path } => FileSystem::Library(connect_client(config_path).await?),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub checkpoint: Checkpoint,
    pub operation: Operation,
    /// Each client, with the ranks that use it.
    pub clients: Vec<(Access, Vec<u32>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Ready,
    /// Bytes transferred since the last such message.
    Progress(u64),
    Done(Vec<RankResult>),
    Failed(String),
}

fn send_message(message: &Message) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(message)?)?)
}

/// Runs the job on standard input. The runtime needs two threads, because a rank's system calls block one.
pub async fn run_worker() -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let job: Job = serde_json::from_str(&lines.next_line().await?.context("expected a job on standard input")?)?;
    let wait_for_start = async {
        send_message(&Message::Ready)?;
        ensure!(lines.next_line().await?.is_some(), "the parent process has ended");
        Ok(())
    };
    let file_systems = match try_join_all(job.clients.iter().map(|(access, _)| access.open_file_system())).await {
        Ok(file_systems) => file_systems,
        Err(error) => return send_message(&Message::Failed(format!("{error:#}"))),
    };
    let result = run_ranks(&job, &file_systems, wait_for_start).await;
    let close_result = try_join_all(file_systems.iter().map(FileSystem::close)).await;
    let result = result.and_then(|results| close_result.map(|_| results));
    send_message(&result.map_or_else(|error| Message::Failed(format!("{error:#}")), Message::Done))
}

async fn run_ranks(
    job: &Job,
    file_systems: &[FileSystem],
    wait_for_start: impl Future<Output = Result<()>>,
) -> Result<Vec<RankResult>> {
    let (checkpoint, operation) = (job.checkpoint, job.operation);
    let fields = FieldTable::create_for_operation(&checkpoint, operation)?;
    wait_for_start.await?;
    let (progress_bytes, mut progress) = tokio::sync::watch::channel(0);
    let mut tasks = Vec::new();
    for ((_, ranks), file_system) in job.clients.iter().zip(file_systems) {
        for &index in ranks {
            let rank =
                Rank { index, checkpoint, file_system: file_system.clone(), progress_bytes: progress_bytes.clone() };
            tasks.push(rank.spawn_operation(operation, fields.clone()));
        }
    }
    let (mut results, mut reported_bytes) = (std::pin::pin!(try_join_all(tasks)), 0);
    loop {
        // Ranks that wait cause no timer, because those of hundreds of workers would occupy a core.
        let wait_for_progress = async {
            progress.changed().await.ok();
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        };
        let result = tokio::select! {
            result = &mut results => Some(result),
            () = wait_for_progress => None,
        };
        let total_bytes = *progress.borrow_and_update();
        send_message(&Message::Progress(total_bytes - std::mem::replace(&mut reported_bytes, total_bytes)))?;
        if let Some(result) = result {
            return result;
        }
    }
}
