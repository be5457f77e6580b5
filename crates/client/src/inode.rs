//! The state of an open regular file, which all of a session's handles of it share.

mod attributes;
mod buffer;
mod lease;
mod locks;
mod losses;
mod ranges;
mod read;
mod resize;
mod seek;
mod size;
mod sync;
mod write;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Attributes, Contents, GetAttributes, InodeId, Lease, SizeCommit};
use epochfs_types::{BLOCK_SIZE_BYTES, RequestId};
use parking_lot::Mutex;
use tokio::sync::{RwLock, watch};

use self::buffer::WriteBuffer;
use self::lease::Handle;
use self::locks::LockState;
use self::ranges::Claims;
use self::size::SizeState;
use crate::Error;
use crate::session::Session;

/// Lock order: a handle's mutex, `append_mutex`, `gate`, `commit_mutex`, `state`, and last the read cache.
pub(crate) struct Inode {
    pub id: InodeId,
    session: Arc<Session>,
    /// Reads and writes hold it shared. Changes of the lease, truncations and hole punches hold it exclusively.
    gate: RwLock<()>,
    /// Makes concurrent syncs share one commit.
    commit_mutex: tokio::sync::Mutex<()>,
    append_mutex: tokio::sync::Mutex<()>,
    /// The lowest index of a write that has not finished.
    unfinished_write_index: watch::Sender<u64>,
    locks: LockState,
    state: Mutex<State>,
}

struct State {
    handles: BTreeMap<RequestId, Handle>,
    /// The lease that reads and writes use. It changes only while the gate is held exclusively.
    lease: Lease,
    claims: Claims,
    size: SizeState,
    buffer: WriteBuffer,
    has_flush_timer: bool,
    /// Number of writes that failed after they had returned to the application.
    error_count: u64,
    last_error: Option<Error>,
}

impl Inode {
    fn new(session: Arc<Session>, id: InodeId, contents: Contents) -> Self {
        let state = State {
            handles: BTreeMap::new(),
            lease: Lease::Uncached,
            claims: Claims::default(),
            size: SizeState::new(contents),
            buffer: WriteBuffer::default(),
            has_flush_timer: false,
            error_count: 0,
            last_error: None,
        };
        Self {
            id,
            session,
            gate: RwLock::default(),
            commit_mutex: Default::default(),
            append_mutex: Default::default(),
            unfinished_write_index: watch::Sender::default(),
            locks: LockState::default(),
            state: Mutex::new(state),
        }
    }

    pub fn get_layout(&self) -> Layout {
        self.state.lock().size.contents.layout
    }

    pub fn get_lease(&self) -> Lease {
        self.state.lock().lease
    }

    /// Returns whether all changes are saved and committed.
    pub fn is_clean(&self) -> bool {
        let state = self.state.lock();
        state.buffer.is_empty() && state.size.is_committed(state.size.get_cursor())
    }

    pub fn get_uncommitted(&self) -> Option<SizeCommit> {
        self.state.lock().size.build_commit(self.session.resources.storage.get_epoch())
    }

    pub fn merge_attributes(&self, attributes: Attributes) -> Attributes {
        self.state.lock().size.merge_attributes(attributes)
    }

    pub fn discard_cached_data(&self) {
        self.session.resources.read_cache.lock_entries().invalidate_range(self.id, 0..u64::MAX);
    }

    /// Returns the current size.
    pub async fn get_size(&self) -> Result<u64, Error> {
        let _gate = self.gate.read().await;
        Ok(self.resolve_size().await?.1)
    }

    pub fn get_known_size(&self) -> (Contents, u64) {
        let state = self.state.lock();
        (state.size.contents, state.size.get_size())
    }

    /// Returns the current contents and size. It asks the service unless a lease covers them. The gate must be held.
    async fn resolve_size(&self) -> Result<(Contents, u64), Error> {
        if self.get_lease() < Lease::Read {
            let attributes = self.refresh_attributes().await?;
            let contents = attributes.contents.ok_or_else(|| Error::from_unexpected_reply(attributes))?;
            return Ok((contents, attributes.size));
        }
        self.session.wait_valid().await?;
        Ok(self.get_known_size())
    }

    /// Updates the known contents and size. It waits for a running truncation.
    pub async fn refresh_attributes(&self) -> Result<Attributes, Error> {
        let request = GetAttributes { session_id: Some(self.session.id), inode_id: self.id };
        self.session.query_attributes(&request).await
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        self.session.forget_inode(self.id);
    }
}

/// Splits `range` every `part_bytes`, counted from the start of its first block.
fn split_range(range: Range<u64>, part_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.start - range.start % BLOCK_SIZE_BYTES..range.end).step_by(part_bytes as usize);
    starts.map(move |start| start.max(range.start)..range.end.min(start + part_bytes))
}
