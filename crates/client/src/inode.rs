//! The state of an open regular file, which all of a session's handles of it share.

mod allocation;
mod attributes;
mod buffer;
mod cache_scope;
mod claims;
mod conditional_write;
mod extension;
mod fetch;
mod growth;
mod invalidation;
mod lease;
mod lease_guards;
mod lease_queue;
mod lease_requests;
mod locks;
mod losses;
mod quota;
mod range_recovery;
mod ranges;
mod read;
mod resize;
mod seek;
mod shared_handles;
mod size;
mod size_bounds;
mod size_watch;
mod sync;
mod watched_pages;
mod writable_pages;
mod write;
mod write_fence;
mod write_turns;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use epochfs_map::Layout;
use epochfs_protocol::metadata::{Attributes, Contents, GetAttributes, InodeId, Lease, SizeCommit};
use epochfs_runtime::record_coverage;
use epochfs_types::{BLOCK_SIZE_BYTES, Epoch, RequestId};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::Instant;

use self::buffer::WriteBuffer;
use self::cache_scope::CacheScope;
use self::claims::Claims;
use self::conditional_write::StripeToken;
use self::invalidation::InvalidationState;
use self::lease::Handle;
use self::lease_guards::GuardSender;
use self::lease_queue::LeaseQueue;
use self::locks::LockState;
use self::range_recovery::RangeRecovery;
use self::size::SizeState;
pub(crate) use self::writable_pages::WritablePages;
use self::write_turns::WriteTurns;
use crate::Error;
use crate::session::Session;
use crate::write_budget::FlushTimer;

/// Lock order: `append_mutex`, a handle's mutex or `lease_request_mutex`, the guards, `lease_lock`,
/// `buffering_lock`, `commit_mutex`,
/// `state`, and last the read cache.
pub(crate) struct Inode {
    pub id: InodeId,
    session: Arc<Session>,
    /// Reads and writes hold it shared. Changes of the lease, truncations and hole punches hold it exclusively.
    lease_lock: RwLock<()>,
    /// Each [`crate::LeaseGuard`] has a receiver. The value says whether they are recalled.
    guards: watch::Sender<bool>,
    /// It is held while an action of the lease queue runs.
    lease_request_mutex: tokio::sync::Mutex<()>,
    /// Makes concurrent syncs share one commit.
    commit_mutex: tokio::sync::Mutex<()>,
    append_mutex: tokio::sync::Mutex<()>,
    /// A buffered write holds it shared, or exclusively if its offset depends on the size.
    buffering_lock: RwLock<()>,
    /// The lowest index of a write that has not finished.
    unfinished_write_index: watch::Sender<u64>,
    /// Signals the answer to a recall of claims.
    recall_answered: Notify,
    /// Makes concurrent syncs share one announcement.
    announcement_mutex: tokio::sync::Mutex<()>,
    shared_handles: shared_handles::SharedHandles,
    locks: LockState,
    quota: quota::KnownQuota,
    /// Whether the last cached read found a coded extent, so that descriptors are worth caching.
    was_last_read_coded: Arc<AtomicBool>,
    state: Mutex<State>,
}

struct State {
    handles: BTreeMap<RequestId, Handle>,
    /// The lease that reads and writes use. Unless it is `Suspended`, it changes only under the exclusive lease lock.
    lease: Lease,
    /// Whether `lease` is `Exclusive`, and no other client has the file open.
    is_unshared: bool,
    lease_queue: LeaseQueue<GuardSender>,
    /// Whether a task runs the actions of `lease_queue`.
    has_lease_task: bool,
    /// The lease's guards are not recalled before this time.
    hold_deadline: Option<Instant>,
    /// Whether a call has used the lease since the last check for idleness.
    was_lease_used: bool,
    /// No guard is created while it is above 0.
    guard_recall_count: usize,
    cache_scope: CacheScope,
    claims: Claims,
    range_recovery: RangeRecovery,
    write_turns: WriteTurns,
    size: SizeState,
    invalidation: InvalidationState,
    buffer: WriteBuffer,
    /// The guards of an external cache own them.
    writable_pages: Weak<WritablePages>,
    /// The result of the latest truncation that the service has announced.
    write_fence: Option<Contents>,
    /// The token from the last refusal of an append.
    append_token: Option<StripeToken>,
    flush_timer: Option<FlushTimer>,
    /// Whether a task will commit the writes that a sync has only saved.
    has_delayed_commit: bool,
    /// Number of times that the service has announced a change of the attributes.
    attribute_change_count: u64,
    /// Number of writes that failed after they had returned to the application.
    error_count: u64,
    last_error: Option<Error>,
}

impl Inode {
    pub fn new(session: Arc<Session>, id: InodeId, contents: Contents) -> Self {
        let state = State {
            handles: BTreeMap::new(),
            lease: Lease::Suspended,
            is_unshared: false,
            lease_queue: LeaseQueue::default(),
            has_lease_task: false,
            hold_deadline: None,
            was_lease_used: false,
            guard_recall_count: 0,
            cache_scope: CacheScope::default(),
            claims: Claims::default(),
            range_recovery: RangeRecovery::default(),
            write_turns: WriteTurns::default(),
            size: SizeState::new(contents),
            invalidation: InvalidationState::default(),
            buffer: WriteBuffer::default(),
            writable_pages: Weak::new(),
            write_fence: None,
            append_token: None,
            flush_timer: None,
            has_delayed_commit: false,
            attribute_change_count: 0,
            error_count: 0,
            last_error: None,
        };
        Self {
            id,
            session,
            lease_lock: RwLock::default(),
            guards: watch::Sender::default(),
            lease_request_mutex: Default::default(),
            commit_mutex: Default::default(),
            append_mutex: Default::default(),
            buffering_lock: RwLock::default(),
            unfinished_write_index: watch::Sender::default(),
            recall_answered: Notify::new(),
            announcement_mutex: Default::default(),
            shared_handles: Default::default(),
            locks: LockState::default(),
            quota: Default::default(),
            was_last_read_coded: Arc::default(),
            state: Mutex::new(state),
        }
    }

    pub fn get_layout(&self) -> Layout {
        self.state.lock().size.bounds.contents.layout
    }

    pub fn get_lease(&self) -> Lease {
        self.state.lock().lease
    }

    /// Returns whether the service knows that the file is open.
    pub fn has_handle(&self) -> bool {
        !self.state.lock().handles.is_empty()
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
        let mut state = self.state.lock();
        let attributes = state.size.merge_attributes(attributes);
        let allocated_bytes = attributes.allocated_bytes.saturating_add(state.count_writable_page_bytes());
        Attributes { allocated_bytes: allocated_bytes.min(attributes.size), ..attributes }
    }

    /// Records the reply to a query that was sent at `epoch`, after [`Self::merge_attributes`] has.
    pub fn record_size_query(&self, attributes: &Attributes, epoch: Epoch) {
        if let Some(contents) = attributes.contents {
            self.state.lock().size.bounds.record_query(contents, attributes.size, epoch);
        }
    }

    pub fn discard_cached_data(&self) {
        self.session.resources.read_cache.invalidate_range(self.id, 0..u64::MAX);
    }

    /// Returns the current size.
    pub async fn get_size(&self) -> Result<u64, Error> {
        let _lease_guard = self.lease_lock.read().await;
        Ok(self.resolve_size().await?.1)
    }

    /// Returns the size under a `Read` or `Exclusive` lease, and otherwise a lower bound.
    fn get_known_size(&self) -> (Contents, u64) {
        let bounds = &self.state.lock().size.bounds;
        (bounds.contents, bounds.get_size())
    }

    /// Returns a lower bound of the size that includes every announced save, and no write that can be lost unnoticed.
    pub fn get_stable_size(&self) -> u64 {
        self.state.lock().size.bounds.get_stable_size()
    }

    /// Returns the size that this client last learned.
    pub fn get_latest_size(&self) -> u64 {
        let state = self.state.lock();
        if state.lease >= Lease::Read { state.size.bounds.get_size() } else { state.size.bounds.get_latest_size() }
    }

    /// Returns the current contents and size. It asks the service unless a lease covers them. The lease lock must be
    /// held.
    async fn resolve_size(&self) -> Result<(Contents, u64), Error> {
        if self.get_lease() < Lease::Read {
            let attributes = self.query_size().await?;
            let contents = attributes.contents.ok_or_else(|| Error::from_unexpected_reply(attributes))?;
            return Ok((contents, attributes.size));
        }
        self.session.wait_valid().await?;
        Ok(self.get_known_size())
    }

    /// Like [`Self::refresh_attributes`], but the size includes no write of this client that was lost before the call.
    async fn query_size(&self) -> Result<Attributes, Error> {
        let (volatile_end_offset, end_index) = {
            let state = self.state.lock();
            (state.size.bounds.get_volatile_end_offset(), state.buffer.get_next_write_index())
        };
        // The request needs no guard, because `self` keeps the state that corrects its reply.
        let epoch = self.session.resources.storage.get_epoch();
        let attributes = self.session.call_metadata(&self.build_attribute_query()).await?;
        if attributes.size < volatile_end_offset {
            // The service can learn of a loss before the writer does.
            record_coverage("size: waited for a write that the servers lack");
            self.wait_for_writes(end_index).await;
        }
        Ok(self.session.merge_query_reply(attributes, epoch))
    }

    /// Updates the known contents and size. It waits for a running truncation.
    pub async fn refresh_attributes(&self) -> Result<Attributes, Error> {
        self.session.query_attributes(&self.build_attribute_query()).await
    }

    fn build_attribute_query(&self) -> GetAttributes {
        GetAttributes { session_id: Some(self.session.id), inode_id: self.id, needs_only_size: false }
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
