//! `epochfs mount`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use epochfs_client::ClientOptions;
use epochfs_config::{Address, CLIENT_CONFIG_NAME, Config};
use epochfs_fuse::{Mount, MountOptions};
use epochfs_monitoring::{LogTarget, NODE_LOG_FILTER, create_registry, initialize_logging};

use crate::arguments::{GlobalArguments, parse_duration};
use crate::output::{print_line, print_message};
use crate::process::{MAX_DEFAULT_WORKER_THREADS, ThreadArguments, listen_for_shutdown, run_async, serve_metrics};

/// Set in the environment of the background process, which runs with its parent's arguments.
const DAEMON_VARIABLE: &str = "EPOCHFS_MOUNT_DAEMON";
/// The line with which the background process tells its parent that the mount is usable.
const READY_LINE: &str = "mounted";

#[derive(clap::Args)]
pub struct MountArguments {
    /// An existing directory
    mount_point: PathBuf,
    /// Stay in the foreground and log to standard error [default: return when mounted, and log to syslog]
    #[arg(long, short)]
    foreground: bool,
    /// Refuse changes through this mount
    #[arg(long)]
    read_only: bool,
    /// Refuse to run programs from this mount
    #[arg(long)]
    noexec: bool,
    /// Keep access times. A purge by access time then selects files that only this mount reads
    #[arg(long)]
    noatime: bool,
    /// SELinux context of all files, such as system_u:object_r:nfs_t:s0
    #[arg(long)]
    context: Option<String>,
    /// Let every user access the mount, under their own permissions [default for root]
    #[arg(long)]
    allow_other: bool,
    /// Name in `epochfs client list` [default: HOST:MOUNT_POINT]
    #[arg(long)]
    name: Option<String>,
    /// The environment variable that names a process's job in `epochfs top`
    #[arg(long, value_name = "NAME", default_value_t = MountOptions::default().job_variable)]
    job_variable: String,
    /// Limit on the memory of unsaved writes, such as 1GiB
    #[arg(long, value_name = "SIZE")]
    write_buffer: Option<ByteSize>,
    /// Limit on the memory of cached and prefetched data [default: 1/32 of the memory, at most 4GiB]
    #[arg(long, value_name = "SIZE")]
    read_cache: Option<ByteSize>,
    /// Buffer writes to a file that other clients have open until fsync, close or unlock. Small writes get faster, and
    /// other clients see them later than MPI-IO and HDF5 expect
    #[arg(long)]
    buffer_shared_writes: bool,
    /// Poll during one thread's consecutive creates or writes. They get faster on an idle node, and occupy up to three cores
    #[arg(long, overrides_with = "no_busy_poll")]
    busy_poll: bool,
    /// Poll only for a file with several writers, which is the default
    #[arg(long, hide = true)]
    no_busy_poll: bool,
    /// Limit on the pages of a caller's memory in one kernel request. Root raises fs.fuse.max_pages_limit to it
    #[arg(long, value_name = "COUNT", default_value_t = MountOptions::default().max_page_count)]
    max_pages: u16,
    /// Mount without a loop device. Up to Linux 7.3, syncfs and sync then neither save open files nor wait for this mount
    #[arg(long)]
    no_loop_device: bool,
    /// Serve Prometheus metrics on this address [default: process.metrics_address of the configuration file]
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<Address>,
    /// How long to wait for the cluster before failing
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "DURATION")]
    connect_timeout: Duration,
    #[command(flatten)]
    threads: ThreadArguments,
}

pub fn run_mount(global: &GlobalArguments, arguments: MountArguments) -> Result<()> {
    let config_path = global.get_config_path(CLIENT_CONFIG_NAME)?;
    let config = Config::load(&config_path)?;
    let Some(mount_point) = prepare_mount_point(&arguments.mount_point, &config_path)? else {
        print_message(format_args!("{} is already mounted", arguments.mount_point.display()));
        return Ok(());
    };
    let is_daemon = std::env::var_os(DAEMON_VARIABLE).is_some();
    if !arguments.foreground && !is_daemon {
        return start_daemon();
    }
    let log_target = if is_daemon { LogTarget::Syslog } else { LogTarget::StandardError };
    initialize_logging(log_target, config.process.log_format, NODE_LOG_FILTER)?;
    let thread_count = arguments.threads.get_worker_threads(&config.process, MAX_DEFAULT_WORKER_THREADS);
    let mut options = MountOptions {
        read_only: arguments.read_only,
        no_exec: arguments.noexec,
        no_atime: arguments.noatime,
        use_loop_device: !arguments.no_loop_device,
        max_page_count: arguments.max_pages,
        page_guard_command: crate::page_guard::build_command()?,
        security_context: arguments.context.clone(),
        job_variable: arguments.job_variable.clone(),
        source_name: config_path.display().to_string(),
        ..Default::default()
    };
    options.allow_other |= arguments.allow_other;
    options.busy_poll = arguments.busy_poll;
    config.cluster.map_addresses.iter().take(1).for_each(crate::network_settings::check_network_settings);
    let result = run_async(thread_count, serve_mount(&arguments, &config, &mount_point, &options, is_daemon));
    result.inspect_err(|error| {
        if is_daemon {
            tracing::error!("{error:#}");
        }
    })
}

/// Returns the canonical mount point, or `None` if `config_path` is mounted there. Removes a mount whose process died.
fn prepare_mount_point(path: &Path, config_path: &Path) -> Result<Option<PathBuf>> {
    let describe_error = || format!("cannot use the mount point {}", path.display());
    let absolute_path = std::path::absolute(path)?;
    if let (Some(parent), Some(name)) = (absolute_path.parent(), absolute_path.file_name())
        && rustix::fs::statvfs(path).err() == Some(rustix::io::Errno::NOTCONN)
    {
        epochfs_local::detach_mount(&parent.canonicalize()?.join(name))?;
    }
    let mount_point = path.canonicalize().with_context(describe_error)?;
    ensure!(mount_point.is_dir(), "{}: it is not a directory", describe_error());
    let Some(mount) = epochfs_local::find_mount(&mount_point)?.filter(|mount| mount.mount_point == mount_point) else {
        return Ok(Some(mount_point));
    };
    ensure!(
        mount.source == config_path,
        "{}: {} is mounted there; unmount it first",
        describe_error(),
        mount.source.display()
    );
    Ok(None)
}

/// Runs this command again in the background, and returns when that process has mounted.
fn start_daemon() -> Result<()> {
    use std::os::unix::process::CommandExt;
    let mut arguments = std::env::args_os();
    let mut command = Command::new(std::env::current_exe()?);
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).env(DAEMON_VARIABLE, "1");
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().context("cannot start the mount's process")?;
    let first_line = child.stdout.take().and_then(|output| BufReader::new(output).lines().next()).transpose()?;
    if first_line.as_deref() != Some(READY_LINE) {
        let exit_status = child.wait()?;
        // A process that exits by itself has printed its error.
        std::process::exit(
            exit_status.code().with_context(|| format!("the mount's process ended with {exit_status}"))?,
        );
    }
    Ok(())
}

/// Releases the parent, its terminal, its working directory and its pipes.
fn detach_from_parent() -> Result<()> {
    rustix::process::setsid()?;
    std::env::set_current_dir("/")?;
    let null = File::options().write(true).open("/dev/null")?;
    rustix::stdio::dup2_stderr(&null)?;
    print_line(READY_LINE)?;
    Ok(rustix::stdio::dup2_stdout(&null)?)
}

async fn serve_mount(
    arguments: &MountArguments,
    config: &Config,
    mount_point: &Path,
    options: &MountOptions,
    is_daemon: bool,
) -> Result<()> {
    let client_options = arguments.create_client_options(config, mount_point);
    let registry = create_registry(&client_options.name, "mount");
    let _metrics_task = match &arguments.metrics_address {
        Some(address) => serve_metrics(Some(address), &registry).await?,
        // Several mounts on one machine can share a configuration file.
        None => serve_metrics(config.process.metrics_address.as_ref(), &registry).await.unwrap_or_else(|error| {
            print_message(format_args!("warning: this mount serves no metrics: {error}"));
            None
        }),
    };
    let client = config.connect_client(client_options, arguments.connect_timeout).await?;
    client.register_metrics(&mut registry.lock());
    let (serving_guard, end_of_serving) = tokio::sync::oneshot::channel::<()>();
    let result = async {
        let first_signal = listen_for_shutdown()?;
        let shutdown = async move {
            first_signal.await;
            drop(serving_guard);
        };
        let mount = Mount::start(client.clone(), super::locate::create_locator(config), mount_point, options)?;
        tracing::info!(mount_point = %mount_point.display(), version = env!("CARGO_PKG_VERSION"), "mounted");
        if is_daemon {
            detach_from_parent()?;
        }
        anyhow::Ok(mount.serve_until(shutdown).await?)
    };
    let second_signal = async {
        end_of_serving.await.ok();
        listen_for_shutdown()?.await;
        Err(anyhow!("interrupted before the cluster confirmed the end of the session"))
    };
    tokio::select! {
        result = async { result.await.and(client.close().await.context("cannot end the session")) } => result,
        result = second_signal => result,
    }
}

/// The mount bypasses the page cache, so its own cache must hold the fields that analysis jobs read repeatedly.
fn compute_default_read_cache_bytes() -> u64 {
    let memory_bytes = sysinfo::System::new().map_or(0, |mut system| {
        system.refresh_memory();
        system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
    });
    (memory_bytes / 32).clamp(128 << 20, 4 << 30)
}

impl MountArguments {
    fn create_client_options(&self, config: &Config, mount_point: &Path) -> ClientOptions {
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = self.name.clone().unwrap_or_else(|| format!("{host}:{}", mount_point.display()));
        let mut options = config.create_client_options(name);
        options.update_access_times = !self.noatime;
        options.buffer_shared_writes = self.buffer_shared_writes;
        options.busy_poll = self.busy_poll;
        options.write_buffer_bytes = self.write_buffer.map_or(options.write_buffer_bytes, |size| size.0);
        options.read_cache_bytes = self.read_cache.map_or_else(compute_default_read_cache_bytes, |size| size.0);
        options
    }
}
