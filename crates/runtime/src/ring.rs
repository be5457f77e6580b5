//! Writes and syncs through one io_uring per directory, which a task reaps, instead of through blocking threads.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, opcode, squeue};
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

const ENTRY_COUNT: u32 = 256;

/// What the kernel uses until it has completed an operation.
struct Operation {
    result_sender: oneshot::Sender<i32>,
    _file: Arc<File>,
    _buffers: Vec<Bytes>,
}

struct State {
    ring: IoUring,
    operations: BTreeMap<u64, Operation>,
    operation_count: u64,
}

pub(crate) struct Ring {
    state: Mutex<State>,
    /// It lives as long as the tokio runtime of the first operation.
    reaper: OnceLock<tokio::task::JoinHandle<io::Result<()>>>,
}

impl std::fmt::Debug for Ring {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Ring")
    }
}

impl Ring {
    pub fn create() -> io::Result<Arc<Self>> {
        let state = State { ring: IoUring::new(ENTRY_COUNT)?, operations: BTreeMap::new(), operation_count: 0 };
        Ok(Arc::new(Self { state: Mutex::new(state), reaper: OnceLock::new() }))
    }

    pub async fn write_at(self: Arc<Self>, file: Arc<File>, offset: u64, buffers: Vec<Bytes>) -> io::Result<()> {
        let length: usize = buffers.iter().map(Bytes::len).sum();
        let slices: Vec<_> = buffers.iter().map(|buffer| IoSlice::new(buffer)).collect();
        let entry = opcode::Writev::new(Fd(file.as_raw_fd()), slices.as_ptr().cast(), slices.len() as u32);
        // A buffered write that does not block would otherwise copy its data while the ring is locked.
        let entry = entry.offset(offset).build().flags(squeue::Flags::ASYNC);
        let result = self.submit_entry(entry, file, buffers.clone())?;
        if receive_result(result).await? == length { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    pub async fn sync_data(self: Arc<Self>, file: Arc<File>) -> io::Result<()> {
        let entry = opcode::Fsync::new(Fd(file.as_raw_fd())).flags(FsyncFlags::DATASYNC).build();
        let result = self.submit_entry(entry, file, Vec::new())?;
        receive_result(result).await.map(drop)
    }

    fn submit_entry(
        self: &Arc<Self>,
        entry: squeue::Entry,
        file: Arc<File>,
        buffers: Vec<Bytes>,
    ) -> io::Result<oneshot::Receiver<i32>> {
        self.reaper.get_or_init(|| tokio::spawn(self.clone().reap_completions()));
        let (result_sender, result) = oneshot::channel();
        let state = &mut *self.state.lock();
        state.operation_count += 1;
        state.operations.insert(state.operation_count, Operation { result_sender, _file: file, _buffers: buffers });
        // SAFETY: `operations` keeps the file and the buffers until the completion, and `submit` copies the slices.
        unsafe { state.ring.submission().push(&entry.user_data(state.operation_count)) }.map_err(io::Error::other)?;
        state.ring.submit()?;
        Ok(result)
    }

    async fn reap_completions(self: Arc<Self>) -> io::Result<()> {
        let descriptor = self.state.lock().ring.as_raw_fd();
        // SAFETY: `self` keeps the ring open for longer than the registration.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        loop {
            descriptor.readable().await?.clear_ready();
            let State { ring, operations, .. } = &mut *self.state.lock();
            for completion in ring.completion() {
                let operation = operations.remove(&completion.user_data()).expect("each operation completes once");
                let _ = operation.result_sender.send(completion.result());
            }
        }
    }
}

async fn receive_result(result: oneshot::Receiver<i32>) -> io::Result<usize> {
    let result = result.await.map_err(io::Error::other)?;
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))
}
