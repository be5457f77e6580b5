//! Set-up that servers and mounts share: limits, threads, metrics and signals.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use epochfs_config::{Address, ProcessConfig};
use epochfs_monitoring::SharedRegistry;
use epochfs_runtime::Task;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// Default limit on the worker threads of every process other than a storage server.
pub const MAX_DEFAULT_WORKER_THREADS: usize = 8;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ThreadArguments {
    /// Number of worker threads if the configuration file sets none. `epochfs local` divides the cores with it.
    #[arg(long, hide = true)]
    default_worker_threads: Option<std::num::NonZero<usize>>,
}

impl ThreadArguments {
    /// Returns the configured number of worker threads. The default is one per core, up to `max_default`.
    pub fn get_worker_threads(&self, config: &ProcessConfig, max_default: usize) -> usize {
        let configured = config.worker_threads.or(self.default_worker_threads.map(usize::from));
        configured.unwrap_or_else(|| get_core_count().min(max_default))
    }
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `future` on a new runtime, with the limit on open files raised to the maximum: a server has a connection to
/// every client.
pub fn run_async<T>(worker_threads: usize, future: impl Future<Output = Result<T>>) -> Result<T> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")?;
    let runtime: Runtime = Builder::new_multi_thread().worker_threads(worker_threads).enable_all().build()?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for blocked disk operations.
    runtime.shutdown_background();
    result
}

/// Installs handlers of SIGTERM and SIGINT, and returns a future that waits for either.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()> + Send + use<>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Returns a socket and the address to bind. `[::]` includes IPv4, and becomes `0.0.0.0` on a kernel without IPv6.
fn create_socket(address: SocketAddr) -> std::io::Result<(TcpSocket, SocketAddr)> {
    if address.is_ipv4() {
        return Ok((TcpSocket::new_v4()?, address));
    }
    match TcpSocket::new_v6() {
        Ok(socket) => socket2::SockRef::from(&socket).set_only_v6(false).map(|()| (socket, address)),
        Err(_) if address.ip().is_unspecified() => create_socket((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        Err(error) => Err(error),
    }
}

/// Listens on `address`. `setting` is the key or option that an error tells the user to change.
pub async fn bind_listener(address: &Address, setting: &str) -> Result<TcpListener> {
    let bind = async {
        let socket_address = tokio::net::lookup_host(address.to_string()).await?.next();
        let socket_address = socket_address.ok_or(std::io::ErrorKind::AddrNotAvailable)?;
        let (socket, socket_address) = create_socket(socket_address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(socket_address)?;
        // Every client can connect at once. The kernel lowers the backlog to net.core.somaxconn.
        socket.listen(u16::MAX.into())
    };
    bind.await.map_err(|error: std::io::Error| {
        let remedy = match error.kind() {
            std::io::ErrorKind::AddrInUse => "stop the process that uses the port, or change",
            std::io::ErrorKind::AddrNotAvailable => "this machine does not have that address; change",
            _ => "check",
        };
        anyhow::anyhow!("cannot listen on {address}: {error}; {remedy} {setting}")
    })
}

/// Serves `registry` on `address` until the task is dropped.
pub async fn serve_metrics(address: Option<&Address>, registry: &SharedRegistry) -> Result<Option<Task>> {
    let Some(address) = address else { return Ok(None) };
    let listener = bind_listener(address, "process.metrics_address").await?;
    Ok(Some(epochfs_runtime::spawn_owned(epochfs_monitoring::serve_metrics(listener, Arc::clone(registry)))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn node_with_a_host_name_accepts_every_address_family_of_its_machine() {
        let address = Address { host: "server7".to_owned(), port: 0 }.get_listen_address();
        let listener = bind_listener(&address, "node.address").await.unwrap();
        for host in ["127.0.0.1", "::1"].into_iter().filter(|host| std::net::TcpListener::bind((*host, 0)).is_ok()) {
            assert!(std::net::TcpStream::connect((host, listener.local_addr().unwrap().port())).is_ok(), "{host}");
        }
    }
}
