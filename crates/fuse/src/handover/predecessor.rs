//! The running mount's side of a handover.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Task, get_random_u64, spawn_owned};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::channel::Channel;
use super::inode_tables::TableTransfer;
use super::pause::GateGuard;
use super::{
    COMMITTED, FileReference, HandoverError, Instruction, Introduction, MAX_PAUSE_LIMIT, MountOrigin, Obstacle, Offer,
    PREPARED, read_namespace_ids,
};
use crate::connection::Handshake;
use crate::mount_state::MountState;

/// The mount gives up after this multiple of the longest pause, which counts as at least 1 s.
const TIMEOUT_FACTOR: u32 = 30;
/// The first attempt to pause has this timeout. Each further one has twice as much, up to its share of the longest pause.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);
/// The calls run for one to two times this between two attempts. Mounts that wait for each other then stop colliding.
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct Shared {
    state: Arc<MountState>,
    device: OwnedFd,
    offer: Offer,
    /// It is held for one successor.
    successor_mutex: Mutex<()>,
    /// It is held while the successor may commit, and afterwards.
    decision_mutex: Mutex<()>,
}

/// Waits for successors. The process exits once one has taken over.
pub struct HandoverService {
    shared: Arc<Shared>,
    _task: Task,
}

impl HandoverService {
    pub fn start(
        state: Arc<MountState>,
        device: OwnedFd,
        (origin, handshake): (MountOrigin, Handshake),
        watchdog_group_id: Option<u32>,
    ) -> io::Result<Self> {
        let name = format!("epochfs-mount-{:016x}", get_random_u64());
        let listener = std::os::unix::net::UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
        listener.set_nonblocking(true)?;
        let listener = UnixListener::from_std(listener)?;
        state.handover_address.get_or_init(|| name);
        let offer = Offer {
            origin,
            mount_point: state.path_descriptors.get_mount_point().into(),
            handshake,
            namespace_ids: read_namespace_ids(),
            process_id: std::process::id(),
            watchdog_group_id,
        };
        let (successor_mutex, decision_mutex) = Default::default();
        let shared = Arc::new(Shared { state, device, offer, successor_mutex, decision_mutex });
        Ok(Self { _task: spawn_owned(shared.clone().serve_successors(listener)), shared })
    }

    /// Returns once no successor can take over any more.
    pub async fn stop(self) {
        let shared = self.shared.clone();
        let guard = shared.decision_mutex.lock().await;
        // The task can run until its next `await`, so the mutex stays locked.
        std::mem::forget(guard);
    }
}

async fn accept_successor(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            // The process lacks descriptors.
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

/// Makes the successor have exactly the files of `references` open.
async fn request_files(channel: &mut Channel, references: Vec<FileReference>) -> io::Result<()> {
    channel.send_message(&Instruction::Prepare(references)).await?;
    channel.receive_signal(PREPARED).await
}

impl Shared {
    async fn serve_successors(self: Arc<Self>, listener: UnixListener) {
        let mut exchanges = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(result) = exchanges.next() => if let Err(error) = result {
                    tracing::warn!(%error, "a replacement has failed; this mount continues");
                },
                stream = accept_successor(&listener) => exchanges.push(self.serve_successor(stream)),
            }
        }
    }

    /// It returns only after a failure.
    async fn serve_successor(&self, stream: UnixStream) -> Result<(), HandoverError> {
        let mut channel = Channel::accept(stream, [self.device.as_fd(), self.state.guard_table.get_descriptor()])?;
        channel.send_message(&self.offer).await?;
        let Introduction { session_id, max_pause } = channel.receive_message().await?;
        let result = match self.successor_mutex.try_lock() {
            Ok(_guard) => self.hand_over(&mut channel, session_id, max_pause.min(MAX_PAUSE_LIMIT)).await,
            Err(_) => Err(HandoverError::Refused("another replacement is running".to_owned())),
        };
        if let Err(HandoverError::Refused(obstacle)) = &result {
            timeout(MAX_PAUSE_LIMIT, channel.send_message(&Instruction::Refuse(obstacle.clone()))).await.ok();
        }
        // A stopped or killed successor would keep its files open until its eviction.
        self.state.client.end_peer_session(session_id, async {});
        result
    }

    async fn hand_over(
        &self,
        channel: &mut Channel,
        session_id: epochfs_types::SessionId,
        max_pause: Duration,
    ) -> Result<(), HandoverError> {
        let state = &self.state;
        let total_timeout = max_pause.max(Duration::from_secs(1)) * TIMEOUT_FACTOR;
        let (deadline, mut attempt_timeout) = (Instant::now() + total_timeout, FIRST_ATTEMPT_TIMEOUT);
        let refuse = |obstacle: &str| {
            HandoverError::Refused(format!(
                "it found no pause of at most {max_pause:?} within {total_timeout:?}, because {obstacle}. Retry when it is less \
                 busy, or raise --max-pause"
            ))
        };
        let mut obstacle = Obstacle::new();
        let table_transfer = TableTransfer::start(state);
        loop {
            state.check_lasting_obstacles().map_err(HandoverError::Refused)?;
            let gate_guard = GateGuard(&state.gate);
            let preparation = self.prepare_attempt(channel, &table_transfer, &gate_guard, max_pause / 4, &mut obstacle);
            timeout_at(deadline, preparation).await.map_err(|_| refuse(&obstacle))??;
            let root = state.path_descriptors.open_root().map(Arc::new);
            let root = root.ok_or(HandoverError::Refused("its mount point was moved or covered".to_owned()))?;

            let start_time = Instant::now();
            attempt_timeout = attempt_timeout.min(max_pause * 3 / 5);
            if let Ok((snapshot, _readers)) =
                timeout(attempt_timeout, state.pause_mount(&gate_guard, &root, &mut obstacle)).await
            {
                let instruction = Instruction::TakeOver(Box::new(snapshot));
                let error = self.await_decision(channel, instruction, start_time + max_pause * 9 / 10).await;
                // Lock requests must wait for the end of the copied locks before the gate opens.
                state.client.end_peer_session(session_id, async {});
                return Err(error);
            }
            drop((gate_guard, root));
            tracing::debug!(obstacle, ?attempt_timeout, "an attempt to pause has failed");
            if Instant::now() >= deadline {
                return Err(refuse(&obstacle));
            }
            attempt_timeout *= 2;
            sleep(RETRY_DELAY + RETRY_DELAY * (get_random_u64() % 100) as u32 / 100).await;
        }
    }

    /// Returns once the successor has opened the files, and the mount has little left to save.
    async fn prepare_attempt(
        &self,
        channel: &mut Channel,
        table_transfer: &TableTransfer<'_>,
        gate_guard: &GateGuard<'_>,
        max_delay: Duration,
        obstacle: &mut Obstacle,
    ) -> io::Result<()> {
        let state = &self.state;
        // An earlier attempt's obstacle has used up the time.
        let is_first_attempt = obstacle.is_empty();
        let mut record_obstacle = |text: &str| is_first_attempt.then(|| *obstacle = text.to_owned());
        record_obstacle("the successor has not received the kernel's inodes");
        table_transfer.send_changes(channel).await?;
        let mut has_dropped_pages = false;
        loop {
            record_obstacle("the buffered writes and mapped pages are not saved yet");
            while !state.try_prepare_pause(gate_guard, max_delay, &mut has_dropped_pages).await {
                // The successor closes its files, which would count as open for writing. The reply shows that it runs.
                state.throttle_writes(gate_guard, max_delay, request_files(channel, Vec::new())).await?;
            }
            // Each open recalls a lease, whose return blocks that file's writes until its buffer is saved.
            record_obstacle("the successor has not opened the files");
            let opening = async {
                table_transfer.send_changes(channel).await?;
                request_files(channel, state.list_file_references()).await
            };
            state.throttle_writes(gate_guard, max_delay, opening).await?;
            if state.try_prepare_pause(gate_guard, max_delay, &mut has_dropped_pages).await {
                return Ok(());
            }
        }
    }

    /// Exits the process if the successor commits. Otherwise it never can.
    async fn await_decision(
        &self,
        channel: &mut Channel,
        instruction: Instruction,
        deadline: Instant,
    ) -> HandoverError {
        let _decision_guard = self.decision_mutex.lock().await;
        let decision = async {
            channel.send_message(&instruction).await?;
            channel.receive_signal(COMMITTED).await
        };
        match timeout_at(deadline, decision).await {
            Ok(Ok(())) => {}
            _ if channel.refuse_signals() => {}
            Ok(Err(error)) => return error.into(),
            Err(_) => return io::Error::other("the successor has not taken over within the longest pause").into(),
        }
        // This process's exit would abort the held requests before they are resent.
        channel.wait_for_close().await;
        tracing::info!("a successor has taken over");
        // Dropping the state would answer the held requests, and unmount.
        std::process::exit(0)
    }
}
