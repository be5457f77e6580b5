//! The new process's side of a handover.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Client, File, OpenOptions};
use epochfs_types::FeatureVersion;
use fuser::FileHandle;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal};
use tokio::net::UnixStream;

use super::channel::Channel;
use super::inode_tables::ReceivedTables;
use super::own_files::release_own_files;
use super::snapshot::MountSnapshot;
use super::{
    COMMITTED, FileReference, HandoverError, Instruction, Introduction, MountOrigin, Offer, PREPARED,
    read_namespace_ids,
};
use crate::commands::{Locator, Query, send_query};
use crate::connection::{Connection, repeat_handshake};
use crate::file_system::FileSystem;
use crate::kernel_settings::supports_resend;
use crate::mount::connect_state;
use crate::mount_state::MountState;
use crate::page_guard::{GuardTable, read_fence_id};
use crate::request_gate::GateMode;
use crate::{Mount, MountOptions};

const MAX_CONCURRENT_REQUEST_COUNT: usize = 1024;
const SESSION_END_TIMEOUT: Duration = Duration::from_secs(5);
const EXIT_TIMEOUT: Timespec = Timespec { tv_sec: 60, tv_nsec: 0 };

/// A running mount that has offered its connection.
pub struct Predecessor {
    stream: std::os::unix::net::UnixStream,
    version: FeatureVersion,
    offer: Offer,
    device: OwnedFd,
    guard_table: fs::File,
    process: OwnedFd,
}

fn require(condition: bool, describe_refusal: impl FnOnce() -> String) -> Result<(), HandoverError> {
    if condition { Ok(()) } else { Err(HandoverError::Refused(describe_refusal())) }
}

fn convert_channel_error(error: io::Error) -> HandoverError {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    if !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) {
        return error.into();
    }
    let message =
        "this process did not take over within the pause, or the mount has ended. Retry, or raise --max-pause";
    HandoverError::Refused(message.to_owned())
}

fn convert_process_id(process_id: u32) -> io::Result<Pid> {
    Pid::from_raw(process_id as i32).ok_or_else(|| io::Error::other("the process ID is 0"))
}

impl Predecessor {
    /// Contacts the mount at the canonical path `mount_point`. It blocks, and changes nothing.
    pub fn connect(mount_point: &Path) -> Result<Self, HandoverError> {
        let name: String = send_query(mount_point, Query::GetHandoverAddress)
            .map_err(|error| HandoverError::Refused(error.to_string()))?;
        let stream = std::os::unix::net::UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?)
            .map_err(|error| HandoverError::Refused(format!("{error}. Run this command in its network namespace")))?;
        stream.set_nonblocking(true)?;
        let receive_offer = async {
            let (mut channel, descriptors) = Channel::connect(UnixStream::from_std(stream)?).await?;
            let offer: Offer = channel.receive_message().await?;
            io::Result::Ok((channel.stream.into_std()?, channel.version, offer, descriptors))
        };
        let (stream, version, offer, [device, guard_table]) =
            tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(receive_offer)?;
        require(offer.namespace_ids == read_namespace_ids(), || {
            "it runs in another mount, PID or user namespace. Enter those with `nsenter`".to_owned()
        })?;
        require(offer.process_id != 1, || "it is process 1, whose exit would end its successor too".to_owned())?;
        require(offer.mount_point == mount_point, || format!("its mount point is {}", offer.mount_point.display()))?;
        release_own_files(mount_point)?;
        // Each thread that reads requests opens the device again.
        fs::File::options().read(true).write(true).open("/dev/fuse")?;
        let process = rustix::process::pidfd_open(convert_process_id(offer.process_id)?, PidfdFlags::empty());
        Ok(Self {
            stream,
            version,
            offer,
            device,
            guard_table: guard_table.into(),
            process: process.map_err(io::Error::from)?,
        })
    }

    /// Returns how it was started.
    pub fn get_origin(&self) -> &MountOrigin {
        &self.offer.origin
    }

    /// Takes the mount over, with a pause of at most `max_pause`. The second result completes when the predecessor has ended.
    ///
    /// `client` must be new. Until this future completes, the predecessor continues if it is dropped or this process dies.
    pub async fn take_over(
        self,
        client: Client,
        locator: Locator,
        options: &MountOptions,
        max_pause: Duration,
    ) -> Result<(Mount, impl Future<Output = ()> + use<>), HandoverError> {
        let Self { stream, version, offer, device, guard_table, process } = self;
        let mut channel = Channel { stream: UnixStream::from_std(stream)?, version };
        let mount_point = PathBuf::from(offer.mount_point);
        let state = Arc::new(MountState::new(client.clone(), mount_point.clone(), GuardTable::create()?, options));
        let file_system = FileSystem::new(state.clone(), offer.handshake.limit, locator);
        let session = repeat_handshake(&device, file_system, options, &offer.handshake)?;
        require(supports_resend(&offer.handshake.request), || {
            "this kernel cannot resend requests. Linux 6.9 or later can".to_owned()
        })?;
        connect_state(&state, &session, options)?;
        let session_id = client.find_clean_session().ok_or(epochfs_client::Error::SessionEnded)?;
        tracing::debug!(%session_id, "introducing the new session");
        channel.send_message(&Introduction { session_id, max_pause }).await?;

        let mut tables = ReceivedTables::default();
        let (snapshot, files) = receive_snapshot(&state, &mut channel, &mut tables).await?;
        let (former_session_id, fence_id) = (snapshot.session_id, snapshot.fence_id);
        let watched_inodes = snapshot.open_inodes.iter().filter(|(_, inode)| inode.is_watching_size);
        let watched_inode_ids = Vec::from_iter(watched_inodes.map(|(inode_id, _)| *inode_id));
        state.gate.start_round(GateMode::Frozen);
        let kernel_files = state.restore_snapshot(snapshot, tables, files);
        let check_fence = || require(read_fence_id(&guard_table)? == fence_id, || "its session has expired".to_owned());
        check_fence()?;
        require(client.find_clean_session() == Some(session_id), || "the new session has ended".to_owned())?;
        tracing::debug!("committing the replacement");
        channel.send_signal(COMMITTED).map_err(convert_channel_error)?;

        if let Some(group_id) = offer.watchdog_group_id {
            // It may have been killed before.
            rustix::process::kill_process_group(convert_process_id(group_id)?, Signal::KILL).ok();
        }
        let connection = Connection::adopt(&mount_point, device);
        let resend_result = session.notifier().resend();
        drop(channel);
        resend_result.map_err(HandoverError::from).and_then(|()| check_fence())?;
        state.gate.start_round(GateMode::Open);
        for file in watched_inode_ids.into_iter().filter_map(|inode_id| state.files.find_active_file(inode_id)) {
            epochfs_runtime::start_detached_task(async move { drop(file.get_file().watch_size().await) });
        }
        // Other mounts' saves wait for the former session until the kernel has their sizes.
        let size_updates = Vec::from_iter(kernel_files.iter().filter_map(|file| file.start_size_update()));
        client.end_peer_session(former_session_id, async { drop(join_all(size_updates).await) });
        let mount = Mount::run_session(mount_point, state, connection, (session, offer.handshake), options)?;
        Ok((mount, wait_for_exit(process, client)))
    }
}

async fn wait_for_exit(process: OwnedFd, client: Client) {
    tokio::time::timeout(SESSION_END_TIMEOUT, client.wait_for_peers()).await.ok();
    let poll_process = move || poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&EXIT_TIMEOUT));
    epochfs_runtime::run_blocking(|| rustix::io::retry_on_intr(poll_process)).await.ok();
}

type OpenFiles = FxHashMap<FileHandle, File>;

/// Follows the predecessor's instructions until it has paused, and returns its state with its files and locks.
async fn receive_snapshot(
    state: &Arc<MountState>,
    channel: &mut Channel,
    tables: &mut ReceivedTables,
) -> Result<(MountSnapshot, OpenFiles), HandoverError> {
    let (client, mut files) = (&state.client, OpenFiles::default());
    loop {
        let (references, snapshot) = match channel.receive_message().await.map_err(convert_channel_error)? {
            Instruction::Refuse(obstacle) => return Err(HandoverError::Refused(obstacle)),
            Instruction::UpdateInodes(changes) => {
                tables.apply_changes(state, changes);
                continue;
            }
            Instruction::Prepare(references) => (references, None),
            Instruction::TakeOver(snapshot) => {
                (snapshot.files.iter().map(|file| file.reference).collect(), Some(snapshot))
            }
        };
        let is_final = snapshot.is_some();
        tracing::debug!(file_count = references.len(), is_final, "opening the mount's files");
        let work = async {
            let result = open_files(client, &mut files, references).await;
            // Before the pause, the predecessor may have closed a file since.
            let Some(snapshot) = &snapshot else { return Ok(()) };
            result?;
            client.get_storage_client().get_routing(snapshot.epoch).await;
            copy_locks(&files, snapshot).await
        };
        let result = tokio::select! {
            result = work => result,
            // The predecessor sends something meanwhile only if it gives up.
            () = channel.wait_for_input() => continue,
        };
        result?;
        match snapshot {
            Some(snapshot) => return Ok((*snapshot, files)),
            // If the predecessor has given up, its next message says why.
            None => _ = channel.send_signal(PREPARED),
        }
    }
}

/// Makes `files` have the files of `references`, and no others.
async fn open_files(
    client: &Client,
    files: &mut OpenFiles,
    references: Vec<FileReference>,
) -> Result<(), HandoverError> {
    let mut former_files = std::mem::take(files);
    let missing_references = references.into_iter().filter(|FileReference { handle, .. }| {
        former_files.remove(handle).map(|file| files.insert(*handle, file)).is_none()
    });
    let opens = Vec::from_iter(missing_references).into_iter().map(|reference: FileReference| async move {
        let options = OpenOptions { write: reference.is_writable, ..OpenOptions::READ };
        (reference, client.open_inode(reference.inode_id, options).await)
    });
    let (mut results, mut first_error) = (stream::iter(opens).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT), None);
    while let Some((FileReference { handle, inode_id, .. }, result)) = results.next().await {
        match result {
            Ok(file) => drop(files.insert(handle, file)),
            Err(error) => {
                _ = first_error
                    .get_or_insert(format!("its open file with the inode {inode_id} cannot be opened again: {error}"))
            }
        }
    }
    first_error.map_or(Ok(()), |message| Err(HandoverError::Refused(message)))
}

async fn copy_locks(files: &OpenFiles, snapshot: &MountSnapshot) -> Result<(), HandoverError> {
    let files_by_inode_id = FxHashMap::from_iter(files.values().map(|file| (file.get_inode(), file)));
    let locked_inodes =
        snapshot.open_inodes.iter().filter(|(_, inode)| inode.is_watching_size || !inode.locks.is_empty());
    let copies = locked_inodes
        .map(|(inode_id, inode)| files_by_inode_id[inode_id].copy_locks(snapshot.session_id, &inode.locks));
    stream::iter(Vec::from_iter(copies)).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT).try_collect::<()>().await?;
    tracing::debug!("copied the mount's locks");
    Ok(())
}
