//! Keeps other sessions' reads and shared writes out of a range while one write call arrives in several requests.
//!
//! The locks are only in memory. They affect the atomicity of such a call, and never the safety of its data.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochfs_protocol::storage::{LockRange, RANGE_LOCK_TIMEOUT, Refusal, UnlockRange};
use epochfs_runtime::{Task, spawn_owned};
use epochfs_types::{DataId, ExtentKind, GroupIndex, SessionId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};

use crate::node::Node;

/// The part of a file that one group stores.
type FileKey = (DataId, GroupIndex);

struct Entry {
    session_id: Option<SessionId>,
    range: Range<u64>,
    is_granted: bool,
}

/// The entries by ascending time of arrival. Accesses conflict only with locks.
#[derive(Default)]
struct FileQueue {
    locks: BTreeMap<u64, Entry>,
    accesses: BTreeMap<u64, Entry>,
}

impl FileQueue {
    fn get_entries(&mut self, is_lock: bool) -> &mut BTreeMap<u64, Entry> {
        if is_lock { &mut self.locks } else { &mut self.accesses }
    }

    /// Grants the entry `id`, unless an earlier or a granted entry of another session conflicts with it.
    fn try_grant(&mut self, id: u64, is_lock: bool) -> bool {
        let entry = if is_lock { &self.locks[&id] } else { &self.accesses[&id] };
        // The waiting locks may wait for this session's lock, which ends only after this access.
        let has_priority =
            !is_lock && self.locks.values().any(|lock| lock.is_granted && lock.session_id == entry.session_id);
        let is_conflict = |(other_id, other): (&u64, &Entry)| {
            other.session_id != entry.session_id
                && (other.is_granted || (*other_id < id && !has_priority))
                && other.range.start < entry.range.end
                && entry.range.start < other.range.end
        };
        let is_granted = !(self.locks.iter().any(is_conflict) || (is_lock && self.accesses.iter().any(is_conflict)));
        self.get_entries(is_lock).entry(id).and_modify(|entry| entry.is_granted = is_granted);
        is_granted
    }
}

#[derive(Default)]
struct QueueState {
    last_id: u64,
    files: FxHashMap<FileKey, FileQueue>,
}

/// Grants ranges in the order of their requests.
#[derive(Default)]
pub struct RangeQueue {
    state: Mutex<QueueState>,
    changed: Notify,
}

pub struct RangeGuard<'a> {
    queue: &'a RangeQueue,
    key: FileKey,
    id: u64,
    is_lock: bool,
}

impl Drop for RangeGuard<'_> {
    fn drop(&mut self) {
        let files = &mut self.queue.state.lock().files;
        let file = files.get_mut(&self.key).expect("the guard's entry keeps the file");
        let has_locks = !file.locks.is_empty();
        file.get_entries(self.is_lock).remove(&self.id);
        if file.locks.is_empty() && file.accesses.is_empty() {
            files.remove(&self.key);
        }
        if has_locks {
            self.queue.changed.notify_waiters();
        }
    }
}

impl RangeQueue {
    /// Waits until no other session has a lock on `range`, and delays later locks until the guard is dropped.
    pub async fn begin_access(&self, key: FileKey, session_id: Option<SessionId>, range: Range<u64>) -> RangeGuard<'_> {
        self.acquire_range(key, Entry { session_id, range, is_granted: false }, false).await
    }

    async fn acquire_range(&self, key: FileKey, entry: Entry, is_lock: bool) -> RangeGuard<'_> {
        let guard = {
            let state = &mut *self.state.lock();
            state.last_id += 1;
            state.files.entry(key).or_default().get_entries(is_lock).insert(state.last_id, entry);
            RangeGuard { queue: self, key, id: state.last_id, is_lock }
        };
        let try_grant = || self.state.lock().files.get_mut(&key).is_some_and(|file| file.try_grant(guard.id, is_lock));
        while let change = self.changed.notified()
            && !try_grant()
        {
            change.await;
        }
        if is_lock {
            // The session's waiting accesses now have priority.
            self.changed.notify_waiters();
        }
        guard
    }
}

/// Answers the requests for range locks.
pub struct RangeLocks {
    node: Arc<Node>,
    pub queue: RangeQueue,
    /// Each task waits for its lock, and then holds it until the timeout.
    tasks: Mutex<FxHashMap<(Option<SessionId>, u64), Task>>,
}

impl RangeLocks {
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), queue: RangeQueue::default(), tasks: Mutex::default() })
    }

    pub async fn handle_lock_range(self: Arc<Self>, request: LockRange) -> Result<(), Refusal> {
        let LockRange { fence, lock_id, layout, offset, length } = request;
        let group = self.node.locate_range(&layout, offset, length, ExtentKind::Data)?;
        self.node.admit_request(&fence).await.map_err(|refusal| self.node.attach_delta(&fence, refusal))?;
        let (locks, task_key, (grant_sender, grant)) = (self.clone(), (fence.session_id, lock_id), oneshot::channel());
        let entry = Entry { session_id: fence.session_id, range: offset..offset + length, is_granted: false };
        let hold_lock = async move {
            let _guard = locks.queue.acquire_range((layout.data_id, group), entry, true).await;
            grant_sender.send(()).ok();
            tokio::time::sleep(RANGE_LOCK_TIMEOUT).await;
            locks.tasks.lock().remove(&task_key);
        };
        // A duplicate of the request must not end the lock.
        match self.tasks.lock().entry(task_key) {
            std::collections::hash_map::Entry::Occupied(_) => return Err(Refusal::Unavailable),
            std::collections::hash_map::Entry::Vacant(slot) => slot.insert(spawn_owned(hold_lock)),
        };
        grant.await.map_err(|_| Refusal::Unavailable)
    }

    pub async fn handle_unlock_range(self: Arc<Self>, request: UnlockRange) -> Result<(), Refusal> {
        self.tasks.lock().remove(&(request.fence.session_id, request.lock_id));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const KEY: FileKey = (DataId(1), GroupIndex(0));

    fn request_range(
        queue: &RangeQueue,
        session: u64,
        range: Range<u64>,
        is_lock: bool,
    ) -> impl Future<Output = RangeGuard<'_>> + Unpin {
        Box::pin(queue.acquire_range(
            KEY,
            Entry { session_id: Some(SessionId(session)), range, is_granted: false },
            is_lock,
        ))
    }

    #[test]
    fn lock_excludes_other_sessions_and_its_holder_passes_the_waiting_locks() {
        let queue = RangeQueue::default();
        let lock = request_range(&queue, 1, 0..10, true).now_or_never().unwrap();
        let (mut read, mut other_lock) =
            (request_range(&queue, 2, 9..20, false), request_range(&queue, 3, 0..10, true));
        assert!((&mut read).now_or_never().is_none() && (&mut other_lock).now_or_never().is_none());
        assert!(request_range(&queue, 2, 10..20, false).now_or_never().is_some());
        assert!(request_range(&queue, 1, 0..10, false).now_or_never().is_some());
        assert!(request_range(&queue, 1, 0..10, true).now_or_never().is_none());

        drop(lock);
        assert!((&mut other_lock).now_or_never().is_none());
        drop(read.now_or_never().unwrap());
        drop(other_lock.now_or_never().unwrap());
        assert!(queue.state.lock().files.is_empty());
    }
}
