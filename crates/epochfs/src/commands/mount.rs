//! `epochfs mount`.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use epochfs_client::ClientOptions;
use epochfs_config::{Address, CLIENT_CONFIG_NAME, Config};
use epochfs_fuse::{MAX_PAUSE_LIMIT, Mount, MountOptions, MountOrigin, Predecessor};
use epochfs_monitoring::{LogTarget, NODE_LOG_FILTER, SharedRegistry, create_registry, initialize_logging};
use epochfs_runtime::Task;

use super::mount_replacement::plan_replacement;
use crate::arguments::{GlobalArguments, parse_duration};
use crate::output::print_message;
use crate::process::{MAX_DEFAULT_WORKER_THREADS, ThreadArguments, listen_for_shutdown, run_async, serve_metrics};

/// Set in the environment of the background process, which runs with its parent's arguments.
const DAEMON_VARIABLE: &str = "EPOCHFS_MOUNT_DAEMON";
/// The line with which the background process tells its parent that the mount is usable.
const READY_LINE: &str = "mounted";
/// A mount without unsaved writes waits this long for the end of its session.
const IDLE_CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_PAUSE_LIMIT: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct MountArguments {
    /// An existing directory
    pub(super) mount_point: PathBuf,
    /// Stay in the foreground and log to standard error [default: return when mounted, and log to syslog]
    #[arg(long, short)]
    pub(super) foreground: bool,
    /// Take over the mount that is running there, with its options, open files and locks. After a failure, it continues
    #[arg(long)]
    pub(super) replace: bool,
    /// With --replace, the longest time for which calls wait, up to 10s
    #[arg(long, default_value = "1s", value_parser = parse_max_pause, value_name = "DURATION", requires = "replace")]
    pub(super) max_pause: Duration,
    /// How long to wait for the cluster before failing
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "DURATION")]
    pub(super) connect_timeout: Duration,
    #[command(flatten)]
    pub(super) threads: ThreadArguments,
    #[command(flatten)]
    pub(super) settings: MountSettings,
}

/// The options that a successor inherits.
#[derive(clap::Args)]
#[group(conflicts_with = "replace")]
pub struct MountSettings {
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
    /// The file in which `epochfs local` finds this mount's process. A successor rewrites it
    #[arg(long, hide = true)]
    process_record: Option<PathBuf>,
}

/// What a process needs to serve a mount.
pub(super) struct MountPlan {
    pub arguments: MountArguments,
    pub config: Config,
    pub mount_point: PathBuf,
    pub origin: MountOrigin,
    pub predecessor: Option<Predecessor>,
}

fn parse_max_pause(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(
        (MIN_PAUSE_LIMIT..=MAX_PAUSE_LIMIT).contains(&duration),
        "expected {MIN_PAUSE_LIMIT:?} to {MAX_PAUSE_LIMIT:?}"
    );
    Ok(duration)
}

fn describe_failed_replacement(mount_point: &Path) -> String {
    format!("cannot replace the mount at {}", mount_point.display())
}

pub fn run_mount(global: &GlobalArguments, arguments: MountArguments) -> Result<()> {
    let is_daemon = std::env::var_os(DAEMON_VARIABLE).is_some();
    if arguments.replace {
        if !arguments.foreground && !is_daemon {
            return start_daemon();
        }
        let message = describe_failed_replacement(&arguments.mount_point);
        return run_plan(plan_replacement(global, arguments).context(message)?, is_daemon);
    }
    let config_path = global.get_config_path(CLIENT_CONFIG_NAME)?;
    let config = Config::load(&config_path)?;
    let Some(mount_point) = prepare_mount_point(&arguments.mount_point, &config_path)? else {
        print_message(format_args!("{} is already mounted", arguments.mount_point.display()));
        return Ok(());
    };
    if !arguments.foreground && !is_daemon {
        return start_daemon();
    }
    let origin = MountOrigin {
        arguments: super::mount_helper::list_effective_arguments()?,
        config_path: config_path.into(),
        authority: config.credentials.authority.clone(),
    };
    run_plan(MountPlan { arguments, config, mount_point, origin, predecessor: None }, is_daemon)
}

fn run_plan(plan: MountPlan, is_daemon: bool) -> Result<()> {
    let MountPlan { arguments: MountArguments { settings, threads, .. }, config, origin, .. } = &plan;
    let log_target = if is_daemon { LogTarget::Syslog } else { LogTarget::StandardError };
    initialize_logging(log_target, config.process.log_format, NODE_LOG_FILTER)?;
    // The watchdog and the page guard inherit it. The jobs would lose their files with any of the three.
    if let Err(error) = std::fs::write("/proc/self/oom_score_adj", "-1000") {
        tracing::info!(%error, "cannot protect the mount from the OOM killer, which needs CAP_SYS_RESOURCE");
    }
    let thread_count = threads.get_worker_threads(&config.process, MAX_DEFAULT_WORKER_THREADS);
    let mut options = MountOptions {
        read_only: settings.read_only,
        no_exec: settings.noexec,
        no_atime: settings.noatime,
        use_loop_device: !settings.no_loop_device,
        max_page_count: settings.max_pages,
        page_guard_command: crate::page_guard::build_command()?,
        security_context: settings.context.clone(),
        job_variable: settings.job_variable.clone(),
        source_name: origin.config_path.display().to_string(),
        origin: Some(origin.clone()),
        ..Default::default()
    };
    options.allow_other |= settings.allow_other;
    options.busy_poll = settings.busy_poll;
    config.cluster.map_addresses.iter().take(1).for_each(crate::network_settings::check_network_settings);
    run_async(thread_count, serve_mount(plan, &options, is_daemon)).inspect_err(|error| {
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
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("cannot start the mount's process")?;
    // Standard error can be a file in the mount that the child replaces. The child closes the pipe before it reports.
    let mut messages = child.stderr.take().expect("standard error is a pipe");
    std::io::copy(&mut messages, &mut std::io::stderr())
        .or_else(|_| std::io::copy(&mut messages, &mut std::io::sink()))?;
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

/// Releases the parent, its working directory and its pipes.
fn detach_from_parent() -> Result<()> {
    std::env::set_current_dir("/")?;
    let null = File::options().write(true).open("/dev/null")?;
    rustix::stdio::dup2_stderr(&null)?;
    // The mount is in use, so it outlives a parent that was killed.
    writeln!(std::io::stdout(), "{READY_LINE}").ok();
    Ok(rustix::stdio::dup2_stdout(&null)?)
}

/// Only a new mount fails without the address that its options name.
async fn start_metrics(plan: &MountPlan, registry: &SharedRegistry) -> Result<Option<Task>> {
    let own_address = plan.arguments.settings.metrics_address.as_ref();
    match serve_metrics(own_address.or(plan.config.process.metrics_address.as_ref()), registry).await {
        // Several mounts on one machine can share a configuration file.
        Err(error) if own_address.is_none() || plan.arguments.replace => {
            print_message(format_args!("warning: this mount serves no metrics: {error}"));
            Ok(None)
        }
        result => result,
    }
}

async fn serve_mount(mut plan: MountPlan, options: &MountOptions, is_daemon: bool) -> Result<()> {
    let predecessor = plan.predecessor.take();
    let MountPlan { arguments, config, mount_point, .. } = &plan;
    let client_options = arguments.settings.create_client_options(config, mount_point);
    let registry = create_registry(&client_options.name, "mount");
    let mut metrics_task = if predecessor.is_none() { start_metrics(&plan, &registry).await? } else { None };
    let client = config.connect_client(client_options, arguments.connect_timeout).await?;
    client.register_metrics(&mut registry.lock());
    if is_daemon {
        // A signal from the terminal would end the mount.
        rustix::process::setsid()?;
    }
    let (serving_guard, end_of_serving) = tokio::sync::oneshot::channel::<()>();
    let result = async {
        let first_signal = listen_for_shutdown()?;
        let mut shutdown = Box::pin(async move {
            first_signal.await;
            drop(serving_guard);
        });
        let locator = super::locate::create_locator(config);
        let mount = match predecessor {
            None => Mount::start(client.clone(), locator, mount_point, options)?,
            Some(predecessor) => {
                let result = tokio::select! {
                    result = predecessor.take_over(client.clone(), locator, options, arguments.max_pause) => Ok(result),
                    () = &mut shutdown => Err(anyhow!("a signal has ended the replacement")),
                };
                let (mount, predecessor_exit) = result?.with_context(|| describe_failed_replacement(mount_point))?;
                if let Some(path) = &arguments.settings.process_record
                    && let Err(error) = epochfs_local::NodeProcess::write_record(std::process::id(), path)
                {
                    tracing::warn!(%error, "`epochfs local` will not find this process");
                }
                // It has the address of the metrics, and a descriptor that would make `umount` fail.
                predecessor_exit.await;
                metrics_task = start_metrics(&plan, &registry).await?;
                mount
            }
        };
        tracing::info!(mount_point = %mount_point.display(), version = env!("CARGO_PKG_VERSION"), "mounted");
        if is_daemon {
            detach_from_parent()?;
        }
        anyhow::Ok(mount.serve_until(shutdown).await?)
    };
    let close_client = async {
        if !client.close_within(IDLE_CLOSE_TIMEOUT).await.context("cannot end the session")? {
            tracing::warn!(
                "all writes are saved, but the metadata service does not answer, so the session will time out"
            );
        }
        Ok(())
    };
    let second_signal = async {
        end_of_serving.await.ok();
        listen_for_shutdown()?.await;
        Err(anyhow!("interrupted before the cluster confirmed the end of the session"))
    };
    tokio::select! {
        result = async { result.await.and(close_client.await) } => result,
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

impl MountSettings {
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
