//! Mounting and unmounting.

use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_client::Client;
use epochfs_runtime::{Task, spawn_owned};
use fuser::Session;
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::aborted_connection::drop_pages_through_processes;
use crate::commands::Locator;
use crate::connection::{Connection, Handshake};
use crate::file_system::FileSystem;
use crate::handover::{HandoverService, MountOrigin};
use crate::io_uring::probe::run_probe;
use crate::kernel_file::KernelCache;
use crate::kernel_settings::{PREFERRED_PAGE_COUNT, choose_request_limit, is_supported_release};
use crate::mount_state::MountState;
use crate::page_guard::GuardTable;
use crate::watchdog::Watchdog;

/// How often an ending mount saves its files while it waits to drop their pages.
const FINAL_SAVE_INTERVAL: Duration = Duration::from_millis(500);

const MAX_THREAD_COUNT: usize = 8;

/// The settings of one mount.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Whether users other than the mounting one have access, under their own permissions. The default is true for
    /// root. Other users need `user_allow_other` in `/etc/fuse.conf` to set it.
    pub allow_other: bool,
    /// Whether the kernel refuses all changes.
    pub read_only: bool,
    /// Whether the kernel refuses to run programs from the mount.
    pub no_exec: bool,
    /// Whether the mount's flags show `noatime`. [`epochfs_client::ClientOptions::update_access_times`] implements it.
    pub no_atime: bool,
    /// The SELinux context of all files.
    pub security_context: Option<String>,
    /// Number of threads that read requests from the kernel.
    pub thread_count: usize,
    /// Whether two of those threads poll while creates are less than 1 ms apart, and one during a single thread's writes.
    ///
    /// It raises the create rate of an idle node by half (`journal/design/mount-round-trips.md`). It is off because it takes
    /// cores from the application. Turn it on for a node that has 8 idle cores and creates many small files.
    pub busy_poll: bool,
    /// Upper limit of the pages of a caller's memory in one request. With fewer than the default of 4,096, the kernel
    /// splits more calls, which makes them slower.
    pub max_page_count: u16,
    /// Whether to mount as `fuseblk` if a loop device is available. Up to Linux 7.3, `syncfs` and `sync` need that.
    pub use_loop_device: bool,
    /// The source that `df` and `/proc/mounts` show.
    pub source_name: String,
    /// The environment variable that names the job of a process.
    pub job_variable: String,
    /// What a successor needs to start with the same settings. Without it, none can take over.
    ///
    /// When one does, this process exits.
    pub origin: Option<MountOrigin>,
    /// A program and its arguments. It must pass two more arguments to [`crate::run_page_guard`]. Without it, mappings
    /// keep their pages while this process is stopped or cut off.
    pub page_guard_command: Vec<OsString>,
}

impl Default for MountOptions {
    fn default() -> Self {
        let thread_count =
            std::thread::available_parallelism().map_or(2, |count| count.get().clamp(2, MAX_THREAD_COUNT));
        Self {
            allow_other: rustix::process::geteuid().is_root(),
            read_only: false,
            no_exec: false,
            no_atime: false,
            security_context: None,
            thread_count,
            busy_poll: false,
            max_page_count: PREFERRED_PAGE_COUNT,
            use_loop_device: true,
            source_name: "epochfs".to_owned(),
            job_variable: "SLURM_JOB_ID".to_owned(),
            origin: None,
            page_guard_command: vec!["true".into()],
        }
    }
}

/// The reason why a mount did not start or did not end cleanly.
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// The kernel has no FUSE device.
    #[error("cannot mount {0}: /dev/fuse does not exist. Run `modprobe fuse`, or pass the device into the container")]
    MissingDevice(PathBuf),
    /// The kernel, whose release is the second field, is too old.
    #[error(
        "cannot mount {0}: Linux {1} is too old, and running a program from the mount could deadlock. Boot Linux 5.11 \
         or later"
    )]
    OldKernel(PathBuf, String),
    /// The mount point is unusable.
    #[error("cannot mount {0}: {1}. The mount point must be an existing directory")]
    BadMountPoint(PathBuf, io::Error),
    /// The mount point belongs to a mount whose process has ended.
    #[error("cannot mount {0}: the process of an earlier mount has ended. Run `fusermount3 -uz {0}` first")]
    Disconnected(PathBuf),
    /// The kernel or `fusermount3` refused the mount.
    #[error("cannot mount {0}: {1}. Mounting needs root, or access to /dev/fuse and `fusermount3` (package fuse3)")]
    Refused(PathBuf, io::Error),
    /// The connection to the kernel failed, or the kernel refused to unmount.
    #[error("the mount at {0} failed: {1}")]
    Failed(PathBuf, io::Error),
}

/// A mounted file system.
pub struct Mount {
    mount_point: PathBuf,
    state: Arc<MountState>,
    connection: Arc<Connection>,
    session_result: oneshot::Receiver<io::Result<()>>,
    handover: Option<HandoverService>,
    _tasks: [Task; 3],
}

impl Mount {
    /// Mounts the file system of `client`, and returns when it is usable. Call it in a multi-threaded tokio runtime.
    pub fn start(
        client: Client,
        locator: Locator,
        mount_point: &Path,
        options: &MountOptions,
    ) -> Result<Self, MountError> {
        let mount_point = mount_point.to_owned();
        let release = rustix::system::uname().release().to_string_lossy().into_owned();
        if !is_supported_release(&release) {
            return Err(MountError::OldKernel(mount_point, release));
        }
        check_mount_point(&mount_point)?;
        let absolute_path =
            mount_point.canonicalize().map_err(|error| MountError::BadMountPoint(mount_point.clone(), error))?;
        let guard_table = GuardTable::create().map_err(|error| MountError::Failed(mount_point.clone(), error))?;
        let state = Arc::new(MountState::new(client, absolute_path.clone(), guard_table, options));
        let limit = choose_request_limit(options.max_page_count.into())
            .map_err(|error| MountError::Failed(mount_point.clone(), error))?;
        let refuse_mount = |error| MountError::Refused(mount_point.clone(), error);
        let connection = Connection::attach(&absolute_path, options, limit).map_err(refuse_mount)?;
        let (session, handshake) = connection
            .open_session(FileSystem::new(state.clone(), limit, locator), options, limit)
            .map_err(refuse_mount)?;
        let mount = connect_state(&state, &session, options)
            .and_then(|()| {
                Self::run_session(mount_point.clone(), state.clone(), connection, (session, handshake), options)
            })
            .map_err(|error| MountError::Failed(mount_point, error))?;
        run_probe(state);
        Ok(mount)
    }

    /// Starts the watchdog, and the threads that serve `session`.
    pub(crate) fn run_session(
        mount_point: PathBuf,
        state: Arc<MountState>,
        connection: Connection,
        (session, handshake): (Session<FileSystem>, Handshake),
        options: &MountOptions,
    ) -> io::Result<Self> {
        let connection = Arc::new(connection);
        let tasks = [
            spawn_owned(state.clone().publish_deadlines()),
            spawn_owned(state.clone().record_open_files()),
            spawn_owned(state.jobs.clone().report_loads(state.client.clone())),
        ];
        let guard_descriptors = [session.as_fd(), state.guard_table.get_descriptor()];
        let start_watchdog = |id| {
            state.path_descriptors.get_device().inspect(|device| state.guard_table.set_device(*device));
            Watchdog::start(id, options.page_guard_command.clone(), guard_descriptors)
        };
        let watchdog = state.path_descriptors.identify_mount().and_then(start_watchdog).inspect_err(|error| {
            tracing::warn!(%error, "cannot start the watchdog: if this process is killed, calls can hang until `umount -f`, \
                and if it is evicted while stopped or cut off, mappings can return old data");
        });
        let start_handover = |origin| {
            let watchdog_group_id = watchdog.as_ref().ok().map(|watchdog| watchdog.group_id);
            let device = session.as_fd().try_clone_to_owned()?;
            HandoverService::start(state.clone(), device, (origin, handshake), watchdog_group_id)
        };
        let handover = options.origin.clone().map(start_handover).transpose().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot listen for a successor, so `mount --replace` will be refused");
            None
        });
        let session_connection = connection.clone();
        let (result_sender, session_result) = oneshot::channel();
        let session_thread = std::thread::Builder::new().name("fuse-session".to_owned());
        session_thread.spawn(move || {
            let _watchdog = watchdog;
            let result = session.run();
            result_sender.send(result.and(session_connection.abort())).ok();
        })?;
        Ok(Self { mount_point, state, connection, session_result, handover, _tasks: tasks })
    }

    /// Serves requests until someone unmounts the file system, or `shutdown` resolves, which detaches it even if it is
    /// in use. All returned writes have then been passed to the client: close it to save them.
    pub async fn serve_until(mut self, shutdown: impl Future<Output = ()>) -> Result<(), MountError> {
        let session_result = tokio::select! {
            result = &mut self.session_result => Some(result),
            () = shutdown => None,
        };
        if let Some(handover) = self.handover.take() {
            handover.stop().await;
        }
        let result = match session_result {
            Some(result) => {
                // An aborted connection interrupts the writers. An unmount can drop only the release of a closed file.
                for file in self.state.files.list_files().iter().filter(|file| file.is_writable()) {
                    if !file.is_flushed.load(Ordering::Relaxed) || file.get_inode().kernel_file.has_exclusive_lease() {
                        // The drop of the mount's state can release the file before the client is closed.
                        file.get_file().record_lost_write();
                        self.state.client.interrupt_writer(file.get_file());
                    }
                }
                if let Some(device) = self.state.path_descriptors.get_device()
                    && self.state.kernel_files.list_files().iter().any(|file| file.has_pages())
                {
                    epochfs_runtime::run_blocking(move || drop_pages_through_processes(device)).await;
                }
                result.unwrap_or_else(|error| Err(io::Error::other(error)))
            }
            None => {
                let result = epochfs_runtime::run_blocking(move || self.connection.detach()).await;
                self.state.files.interrupt_writers(&self.state.client);
                result
            }
        };
        self.state.notifier.final_drop.set(()).ok();
        // The pages of one file can wait for another mount. The close of the client reports the errors.
        let save_files = async {
            loop {
                let files = self.state.files.list_unsaved_files();
                let saves = join_all(files.iter().map(|file| file.get_file().sync()));
                tokio::join!(timeout(FINAL_SAVE_INTERVAL, saves), sleep(FINAL_SAVE_INTERVAL)).0.ok();
            }
        };
        tokio::select! {
            biased;
            () = self.state.close_page_cache() => {}
            () = save_files => {}
        }
        result.map_err(|error| MountError::Failed(self.mount_point, error))
    }
}

/// Lets `state` reach the kernel through `session`, and the client reach `state`.
pub(crate) fn connect_state(
    state: &Arc<MountState>,
    session: &Session<FileSystem>,
    options: &MountOptions,
) -> io::Result<()> {
    state.notifier.set_connection(session.notifier(), session.as_fd().try_clone_to_owned()?);
    state.client.set_external_cache(Arc::new(KernelCache(Arc::downgrade(state))))?;
    state.poller.enable_polling(session.as_fd().try_clone_to_owned()?, options.busy_poll);
    Ok(())
}

fn check_mount_point(mount_point: &Path) -> Result<(), MountError> {
    if !Path::new("/dev/fuse").exists() {
        return Err(MountError::MissingDevice(mount_point.to_owned()));
    }
    match std::fs::read_dir(mount_point) {
        Ok(_) => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::NotConnected => Err(MountError::Disconnected(mount_point.into())),
        Err(error) => Err(MountError::BadMountPoint(mount_point.to_owned(), error)),
    }
}
