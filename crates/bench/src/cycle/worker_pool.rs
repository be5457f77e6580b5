//! The controller's connections to the workers.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};

use super::Environment;
use super::worker::{Connection, Greeting, Request, Response, WorkerClients};

const START_TIMEOUT: Duration = Duration::from_secs(300);

struct Worker {
    connection: Connection,
    /// The indexes of its clients.
    clients: Range<u32>,
}

/// Dropping the pool ends the workers.
pub(super) struct WorkerPool {
    workers: Vec<Worker>,
    _children: Vec<Child>,
}

impl WorkerPool {
    /// Starts the local workers, and waits for all workers.
    pub async fn start(environment: &Environment) -> Result<Self> {
        let address = environment.listen_address;
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        let start_worker = |clients: &WorkerClients| {
            let mut command = Command::new(&environment.executable);
            command.args(["bench", "cycle-worker", &listener.local_addr()?.to_string()]).kill_on_drop(true);
            match clients {
                WorkerClients::Mount(directory) => command.arg("--mount").arg(directory),
                WorkerClients::Library { config_path, client_count } => {
                    command.arg("--config").arg(config_path).args(["--clients", &client_count.to_string()])
                }
            };
            command.spawn()
        };
        let children = environment.local_workers.iter().map(start_worker).collect::<Result<Vec<_>, _>>()?;
        let expected_count = children.len() + environment.remote_worker_count;
        let mut pool = Self { workers: Vec::new(), _children: children };
        while pool.workers.len() < expected_count {
            let count = pool.workers.len();
            let result = tokio::time::timeout(START_TIMEOUT, pool.accept_worker(&listener)).await;
            result.with_context(|| format!("only {count} of {expected_count} workers have connected"))??;
        }
        Ok(pool)
    }

    async fn accept_worker(&mut self, listener: &TcpListener) -> Result<()> {
        let mut connection = Connection::new(listener.accept().await?.0)?;
        let Greeting { client_count } = connection.receive_message().await?;
        let first_client = self.get_client_count();
        let end_client = first_client.checked_add(client_count).context("the workers have too many clients")?;
        self.workers.push(Worker { connection, clients: first_client..end_client });
        Ok(())
    }

    pub fn get_client_count(&self) -> u32 {
        self.workers.last().map_or(0, |worker| worker.clients.end)
    }

    pub fn get_worker_count(&self) -> usize {
        self.workers.len()
    }

    /// Sends each worker the request for its clients, and returns the responses in the order of the workers.
    pub async fn call_workers(&mut self, create_request: impl Fn(Range<u32>) -> Request) -> Result<Vec<Response>> {
        self.call_first_workers(self.workers.len(), create_request).await
    }

    /// Does the same with only the first `worker_count` workers.
    pub async fn call_first_workers(
        &mut self,
        worker_count: usize,
        create_request: impl Fn(Range<u32>) -> Request,
    ) -> Result<Vec<Response>> {
        let workers = &mut self.workers[..worker_count];
        for worker in &mut *workers {
            worker.connection.send_message(&create_request(worker.clients.clone())).await?;
        }
        try_join_all(workers.iter_mut().map(async |worker| {
            let response: Result<Response, String> = worker.connection.receive_message().await?;
            response.map_err(|message| anyhow!(message))
        }))
        .await
    }
}
