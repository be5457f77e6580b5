//! A worker process, and the lines of JSON that it exchanges with the controller.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochfs_config::Config;
use epochfs_runtime::spawn_owned;
use epochfs_types::DataId;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::fields::FieldTable;
use crate::rank::{Operation, Rank, RankResult};
use crate::{Checkpoint, FileSystem, Placement};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The data is scaled down by orders of magnitude, so a cache of the default size would hold all of it.
const READ_CACHE_BYTES: u64 = 8 << 20;

/// The clients of one process.
#[derive(Clone, Debug)]
pub enum WorkerClients {
    /// A directory of a mounted file system.
    Mount(PathBuf),
    /// Library clients, each with its own session, map and connections.
    Library {
        /// A configuration file of the cluster.
        config_path: PathBuf,
        /// Number of clients.
        client_count: u32,
    },
}

impl WorkerClients {
    fn get_count(&self) -> u32 {
        match self {
            Self::Mount(_) => 1,
            Self::Library { client_count, .. } => *client_count,
        }
    }

    /// Connects all clients at once.
    pub(super) async fn open_file_systems(&self) -> Result<Vec<FileSystem>> {
        let config = match self {
            Self::Mount(directory) => return Ok(vec![FileSystem::Mount(directory.clone())]),
            Self::Library { config_path, .. } => Arc::new(Config::load(config_path)?),
        };
        let connect_client = |index| {
            let mut options = config.create_client_options(format!("bench:{}:{index}", std::process::id()));
            options.read_cache_bytes = READ_CACHE_BYTES;
            let config = config.clone();
            spawn_owned(async move {
                let client = config.connect_client(options, CONNECT_TIMEOUT).await?;
                client.get_storage_client().get_routing(Default::default()).await;
                anyhow::Ok(FileSystem::Library(client))
            })
        };
        try_join_all((0..self.get_count()).map(connect_client)).await
    }
}

/// A worker's first message.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Greeting {
    pub client_count: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    Connect,
    /// Whether library clients get every new map from the map service.
    SetAlwaysAsksMapService(bool),
    /// After `delay`, the worker's process is stopped for `duration`. The response does not wait for that.
    SchedulePause {
        delay: Duration,
        duration: Duration,
    },
    /// Each library client connects to every server, as it would during its first full-size checkpoint.
    ContactServers,
    /// Each client takes an equal, consecutive part of `ranks`, modulo the rank count. Only multiples of `rank_step` run.
    /// The checkpoint's placement then permutes them.
    Run {
        checkpoint: Checkpoint,
        operation: Operation,
        ranks: Range<u32>,
        rank_step: u32,
    },
    Close,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Response {
    pub results: Vec<RankResult>,
    /// For each library client, its requests to the map service since it connected.
    pub map_request_counts: Vec<u64>,
}

pub(super) struct Connection(BufReader<TcpStream>);

impl Connection {
    pub fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.write_all(format!("{}\n", serde_json::to_string(message)?).as_bytes()).await?)
    }

    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line = (&mut self.0).lines().next_line().await?.context("the other process of the benchmark has ended")?;
        Ok(serde_json::from_str(&line)?)
    }
}

/// Serves the controller at `controller_address`, which may start later, until it closes the clients.
pub async fn run_cycle_worker(controller_address: &str, clients: WorkerClients) -> Result<()> {
    let deadline = tokio::time::Instant::now() + CONNECT_TIMEOUT;
    let mut connection = loop {
        match TcpStream::connect(controller_address).await {
            Err(_) if tokio::time::Instant::now() < deadline => tokio::time::sleep(CONNECT_RETRY_INTERVAL).await,
            result => {
                break Connection::new(result.with_context(|| format!("cannot connect to {controller_address}"))?)?;
            }
        }
    };
    connection.send_message(&Greeting { client_count: clients.get_count() }).await?;
    let mut file_systems = Vec::new();
    loop {
        let request: Request = connection.receive_message().await?;
        let result = tokio::select! {
            result = handle_request(&request, &clients, &mut file_systems) => result,
            Err(error) = connection.receive_message::<Request>() => return Err(error),
        };
        let statistics = iter_library_clients(&file_systems).map(|client| client.get_statistics());
        let map_request_counts = statistics.map(|statistics| statistics.map_service_request_count).collect();
        let response = result.map(|results| Response { results, map_request_counts });
        connection.send_message(&response.map_err(|error| format!("{error:#}"))).await?;
        if matches!(request, Request::Close) {
            return Ok(());
        }
    }
}

fn iter_library_clients(file_systems: &[FileSystem]) -> impl Iterator<Item = &epochfs_client::Client> {
    file_systems.iter().filter_map(|file_system| match file_system {
        FileSystem::Library(client) => Some(client),
        FileSystem::Mount(_) => None,
    })
}

/// A stopped process cannot resume itself, so a child process sends both signals.
fn schedule_pause(delay: Duration, duration: Duration) -> Result<()> {
    let (delay, duration, pid) = (delay.as_secs_f64(), duration.as_secs_f64(), std::process::id());
    let script = format!("sleep {delay:.3}; kill -STOP {pid}; sleep {duration:.3}; kill -CONT {pid}");
    tokio::process::Command::new("sh").args(["-c", &script]).spawn().map(drop).context("cannot start sh")
}

async fn handle_request(
    request: &Request,
    clients: &WorkerClients,
    file_systems: &mut Vec<FileSystem>,
) -> Result<Vec<RankResult>> {
    match *request {
        Request::Connect => {
            *file_systems = clients.open_file_systems().await?;
            Ok(Vec::new())
        }
        Request::SetAlwaysAsksMapService(is_enabled) => {
            for client in iter_library_clients(file_systems) {
                client.get_storage_client().set_always_asks_map_service(is_enabled);
            }
            Ok(Vec::new())
        }
        Request::SchedulePause { delay, duration } => schedule_pause(delay, duration).map(|()| Vec::new()),
        Request::ContactServers => {
            let queries = iter_library_clients(file_systems)
                .map(|client| client.get_storage_client().get_end_offset(DataId(0), false));
            stream::iter(queries).buffer_unordered(2).try_for_each(async |_| Ok(())).await?;
            Ok(Vec::new())
        }
        Request::Run { checkpoint, operation, ref ranks, rank_step } => {
            let fields = FieldTable::create_for_operation(&checkpoint, operation)?;
            let ranks_per_client = ranks.len() / file_systems.len().max(1);
            let file_systems =
                file_systems.iter().flat_map(|file_system| std::iter::repeat_n(file_system, ranks_per_client));
            let ranks = ranks.clone().map(|index| index % checkpoint.rank_count).zip(file_systems.cloned());
            let tasks = ranks.filter(|(index, _)| index % rank_step == 0).map(|(index, file_system)| {
                let ranks_per_client = ranks_per_client as u32;
                let index = match checkpoint.placement {
                    Placement::Consecutive => index,
                    Placement::RoundRobin => {
                        index % ranks_per_client * (checkpoint.rank_count / ranks_per_client) + index / ranks_per_client
                    }
                };
                Rank { index, checkpoint, file_system, progress_bytes: Default::default() }
                    .spawn_operation(operation, fields.clone())
            });
            try_join_all(tasks).await
        }
        Request::Close => try_join_all(file_systems.iter().map(FileSystem::close)).await.map(|_| Vec::new()),
    }
}
