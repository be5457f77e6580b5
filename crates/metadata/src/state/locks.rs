//! Advisory locks and their queues.

use std::collections::BTreeSet;

use epochfs_protocol::metadata::{
    AppendStatus, HeldLock, InodeId, Lock, LockKind, LockMode, LockStatus, MetadataError, NO_PROCESS_ID,
};
use epochfs_types::{FeatureVersion, RequestId, SessionId};

use super::keys::RowKind;
use super::mutation::Caller;
use super::open_file::{Holder, OpenFile, QueuedLock};
use super::{State, StateResult, Topic, require};

/// Upper limit of the locks and queued requests that one session has on one file.
const MAX_LOCK_COUNT: usize = 16_384;

/// Longest chain of waiting owners that deadlock detection follows, as on Linux.
const MAX_DEADLOCK_CHAIN_LENGTH: usize = 10;

fn overlaps(left: &Lock, right: &Lock) -> bool {
    left.kind == right.kind && left.first_offset <= right.last_offset && right.first_offset <= left.last_offset
}

fn has_same_owner(left: &HeldLock, right: &HeldLock) -> bool {
    (left.session_id, left.lock.owner) == (right.session_id, right.lock.owner)
}

fn conflicts(held: &HeldLock, request: &HeldLock) -> bool {
    let modes = (held.lock.mode, request.lock.mode);
    matches!(modes, (LockMode::Exclusive, LockMode::Shared) | (_, LockMode::Exclusive))
        && overlaps(&held.lock, &request.lock)
        && !has_same_owner(held, request)
}

fn can_deadlock(request: &Lock) -> bool {
    request.kind == LockKind::Range && request.process_id != NO_PROCESS_ID
}

fn iter_locks(file: &OpenFile) -> impl Iterator<Item = HeldLock> {
    file.holders
        .values()
        .flat_map(|holder| holder.locks.iter().map(|lock| HeldLock { session_id: holder.session_id, lock: *lock }))
}

/// Examines only the holders that can conflict, so that shared locks and unlocks do not depend on the number of ranks.
fn iter_conflicts(file: &OpenFile, request: HeldLock) -> impl Iterator<Item = HeldLock> {
    let session_ids = match request.lock.mode {
        LockMode::Unlocked => None,
        LockMode::Shared => Some(&file.index.exclusive_lock_holder_ids),
        LockMode::Exclusive => Some(&file.index.lock_holder_ids),
    };
    let locks = session_ids.into_iter().flatten().flat_map(|&session_id| {
        file.holders[&session_id].locks.iter().map(move |lock| HeldLock { session_id, lock: *lock })
    });
    locks.filter(move |held| conflicts(held, &request))
}

fn iter_queued_locks(file: &OpenFile) -> impl Iterator<Item = (SessionId, QueuedLock)> {
    file.holders.values().flat_map(|holder| holder.queued_locks.iter().map(|queued| (holder.session_id, *queued)))
}

/// Replaces the owner's locks in the range of `request`, and merges adjacent locks of equal mode.
fn apply_lock(locks: &mut Vec<Lock>, mut request: Lock) {
    let extended_request = Lock {
        first_offset: request.first_offset.saturating_sub(1),
        last_offset: request.last_offset.saturating_add(1),
        ..request
    };
    let Lock { first_offset, last_offset, .. } = request;
    let is_affected = |lock: &mut Lock| lock.owner == extended_request.owner && overlaps(lock, &extended_request);
    for lock in locks.extract_if(.., is_affected).collect::<Vec<_>>() {
        if lock.mode == request.mode {
            request.first_offset = request.first_offset.min(lock.first_offset);
            request.last_offset = request.last_offset.max(lock.last_offset);
            continue;
        }
        if lock.first_offset < first_offset {
            locks.push(Lock { last_offset: lock.last_offset.min(first_offset - 1), ..lock });
        }
        if lock.last_offset > last_offset {
            locks.push(Lock { first_offset: lock.first_offset.max(last_offset + 1), ..lock });
        }
    }
    if request.mode != LockMode::Unlocked {
        locks.push(request);
    }
}

fn check_range(lock: &Lock) -> StateResult<()> {
    let Lock { kind, first_offset, last_offset, .. } = *lock;
    if first_offset > last_offset || (kind != LockKind::Range && (first_offset, last_offset) != (0, u64::MAX)) {
        let message = format!("offsets {first_offset} to {last_offset} are not valid for lock kind {kind:?}");
        return Err(MetadataError::Invalid(message).into());
    }
    Ok(())
}

impl State {
    /// Returns a lock that conflicts with `request`.
    pub fn find_conflicting_lock(&self, inode_id: InodeId, request: &HeldLock) -> Option<HeldLock> {
        iter_conflicts(self.open_files.get(&inode_id)?, *request).next()
    }

    pub fn get_append_status(&self, inode_id: InodeId, session_id: SessionId) -> StateResult<AppendStatus> {
        let is_locked = self.find_conflicting_lock(inode_id, &HeldLock { session_id, lock: Lock::APPEND }).is_some();
        Ok(AppendStatus { is_locked, committed_size: self.get_inode(inode_id)?.size })
    }

    pub fn iter_size_watchers(&self, inode_id: InodeId) -> impl Iterator<Item = SessionId> {
        self.open_files.get(&inode_id).into_iter().flat_map(|file| file.index.size_watcher_ids.iter().copied())
    }

    /// Returns whether a session other than `session_id` watches the size of `inode_id`.
    pub(super) fn is_size_watched(&self, inode_id: InodeId, session_id: SessionId) -> bool {
        self.iter_size_watchers(inode_id).any(|watcher_id| watcher_id != session_id)
    }

    /// Returns the state of a request that was queued.
    pub fn get_lock_status(&self, inode_id: InodeId, session_id: SessionId, request_id: RequestId) -> LockStatus {
        match self.get_holder(inode_id, session_id) {
            Ok(holder) if holder.queued_locks.iter().any(|queued| queued.request_id == request_id) => {
                LockStatus::Queued
            }
            Ok(_) => LockStatus::Granted { minimum_epoch: self.header.minimum_epoch },
            Err(_) => LockStatus::Cancelled,
        }
    }

    /// Returns all locks that conflict with `request`.
    pub fn list_conflicts(&self, inode_id: InodeId, request: &HeldLock) -> Vec<HeldLock> {
        self.open_files.get(&inode_id).into_iter().flat_map(|file| iter_conflicts(file, *request)).collect()
    }

    /// Fails with `Deadlock` if a queued request is the newest one of a cycle, which a later grant has closed.
    pub fn check_queued_lock(
        &self,
        inode_id: InodeId,
        session_id: SessionId,
        request_id: RequestId,
    ) -> StateResult<()> {
        let mut queue = self.get_holder(inode_id, session_id).into_iter().flat_map(|holder| &holder.queued_locks);
        let is_in_cycle = |&QueuedLock { ticket, lock, .. }: &QueuedLock| {
            can_deadlock(&lock) && self.would_close_cycle(inode_id, &HeldLock { session_id, lock }, ticket)
        };
        // The clients of earlier versions would leave the request in the queue.
        let is_deadlock = self.get_feature_version() >= FeatureVersion::V3
            && queue.find(|queued| queued.request_id == request_id).is_some_and(is_in_cycle);
        require(!is_deadlock, MetadataError::Deadlock)
    }

    pub(super) fn set_lock(
        &mut self,
        caller: Caller,
        inode_id: InodeId,
        lock: Lock,
        is_blocking: bool,
    ) -> StateResult<LockStatus> {
        let Caller { session_id, request_id } = caller;
        check_range(&lock)?;
        let holder = self.get_holder(inode_id, session_id)?;
        let is_below_limit = holder.locks.len() + holder.queued_locks.len() < MAX_LOCK_COUNT;
        require(is_below_limit || lock.mode == LockMode::Unlocked, MetadataError::TooManyLocks)?;
        let may_release = holder.locks.iter().any(|held| held.owner == lock.owner && overlaps(held, &lock));
        let request = HeldLock { session_id, lock };
        if self.find_conflicting_lock(inode_id, &request).is_none() {
            self.update_locks(inode_id, session_id, |holder| apply_lock(&mut holder.locks, lock));
            if may_release {
                self.grant_queued_locks(inode_id);
            }
            return Ok(LockStatus::Granted { minimum_epoch: self.header.minimum_epoch });
        }
        if lock.kind == LockKind::WholeFile && may_release {
            self.set_lock(caller, inode_id, Lock { mode: LockMode::Unlocked, ..lock }, false)?;
            return self.set_lock(caller, inode_id, lock, is_blocking);
        }
        require(is_blocking, MetadataError::WouldBlock)?;
        require(!can_deadlock(&lock) || !self.would_deadlock(inode_id, &request), MetadataError::Deadlock)?;
        self.header.last_lock_ticket += 1;
        let queued = QueuedLock { ticket: self.header.last_lock_ticket, request_id, lock };
        self.update_locks(inode_id, session_id, |holder| holder.queued_locks.push(queued));
        self.files_with_queued_locks.insert(inode_id);
        Ok(LockStatus::Queued)
    }

    pub(super) fn copy_locks(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        source_id: SessionId,
    ) -> StateResult<()> {
        // The locks of an evicted session are about to be released.
        require(self.check_session(source_id).is_ok(), MetadataError::BadHandle)?;
        let locks = self.get_holder(inode_id, source_id)?.locks.clone();
        let is_unlocked = self.get_holder(inode_id, session_id)?.locks.is_empty();
        require(is_unlocked, MetadataError::Invalid(format!("session {session_id} already has locks on {inode_id}")))?;
        self.update_locks(inode_id, session_id, |holder| holder.locks = locks);
        Ok(())
    }

    pub(super) fn cancel_lock(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        request_id: RequestId,
    ) -> StateResult<LockStatus> {
        let status = self.get_lock_status(inode_id, session_id, request_id);
        if status != LockStatus::Queued {
            return Ok(status);
        }
        self.update_locks(inode_id, session_id, |holder| {
            holder.queued_locks.retain(|queued| queued.request_id != request_id)
        });
        self.update_queue_index(inode_id);
        Ok(LockStatus::Cancelled)
    }

    /// Returns whether the owner that blocks `request` waits, directly or indirectly, for the owner of `request`.
    fn would_deadlock(&self, inode_id: InodeId, request: &HeldLock) -> bool {
        if self.get_feature_version() >= FeatureVersion::V3 {
            return self.would_close_cycle(inode_id, request, u64::MAX);
        }
        // The members of earlier versions follow only the first conflicting lock of each request.
        let find_next_blocker = |blocker: &HeldLock| {
            self.files_with_queued_locks.iter().find_map(|inode_id| {
                let queued_locks = &self.get_holder(*inode_id, blocker.session_id).ok()?.queued_locks;
                let mut locks = queued_locks.iter().map(|queued| queued.lock);
                let lock = locks.find(|lock| can_deadlock(lock) && lock.owner == blocker.lock.owner)?;
                self.find_conflicting_lock(*inode_id, &HeldLock { lock, ..*blocker })
            })
        };
        let blockers = std::iter::successors(self.find_conflicting_lock(inode_id, request), find_next_blocker);
        blockers.take(MAX_DEADLOCK_CHAIN_LENGTH).any(|blocker| has_same_owner(&blocker, request))
    }

    /// Like [`Self::would_deadlock`], through every conflicting lock and its owner's requests up to `max_ticket`.
    fn would_close_cycle(&self, inode_id: InodeId, request: &HeldLock, max_ticket: u64) -> bool {
        let get_owner = |held: &HeldLock| (held.session_id, held.lock.owner);
        let (mut requests, mut visited_owners) = (vec![(inode_id, *request)], BTreeSet::new());
        for _ in 0..MAX_DEADLOCK_CHAIN_LENGTH {
            let blockers =
                requests.iter().flat_map(|(inode_id, request)| iter_conflicts(&self.open_files[inode_id], *request));
            let owners = BTreeSet::from_iter(
                blockers.map(|held| get_owner(&held)).filter(|owner| visited_owners.insert(*owner)),
            );
            if owners.is_empty() || owners.contains(&get_owner(request)) {
                return !owners.is_empty();
            }
            let session_ids = BTreeSet::from_iter(owners.iter().map(|(session_id, _)| *session_id));
            let queued_requests = session_ids.into_iter().flat_map(|id| self.iter_queued_requests(id, max_ticket));
            requests = queued_requests
                .filter(|(_, queued)| can_deadlock(&queued.lock) && owners.contains(&get_owner(queued)))
                .collect();
        }
        false
    }

    /// Returns the queued requests of a session that has a lock, up to `max_ticket`.
    fn iter_queued_requests(
        &self,
        session_id: SessionId,
        max_ticket: u64,
    ) -> impl Iterator<Item = (InodeId, HeldLock)> {
        self.sessions[&session_id].open_files.intersection(&self.files_with_queued_locks).flat_map(move |&inode_id| {
            let queue = self.get_holder(inode_id, session_id).into_iter().flat_map(|holder| &holder.queued_locks);
            let earlier_requests = queue.filter(move |queued| queued.ticket <= max_ticket);
            earlier_requests.map(move |queued| (inode_id, HeldLock { session_id, lock: queued.lock }))
        })
    }

    /// Returns the sessions that hold a lock on a file that has a queued request.
    pub fn list_awaited_lock_holders(&self) -> BTreeSet<SessionId> {
        self.files_with_queued_locks.iter().flat_map(|id| &self.open_files[id].index.lock_holder_ids).copied().collect()
    }

    /// Grants, in ticket order, every queued request that conflicts with no lock.
    pub(super) fn grant_queued_locks(&mut self, inode_id: InodeId) {
        // A granted request can downgrade its owner's lock, and so unblock an earlier request.
        while self.files_with_queued_locks.contains(&inode_id) && self.run_grant_pass(inode_id) {}
        self.update_queue_index(inode_id);
    }

    /// Examines each queued request once, and returns whether it has granted any.
    fn run_grant_pass(&mut self, inode_id: InodeId) -> bool {
        let file = &self.open_files[&inode_id];
        let mut held_locks: Vec<_> = iter_locks(file).collect();
        let mut queue: Vec<_> = iter_queued_locks(file).collect();
        queue.sort_unstable_by_key(|(_, queued)| queued.ticket);
        let initial_lock_count = held_locks.len();
        for (session_id, QueuedLock { ticket, lock, .. }) in queue {
            let request = HeldLock { session_id, lock };
            if !held_locks.iter().any(|held| conflicts(held, &request)) {
                held_locks.push(request);
                self.update_locks(inode_id, session_id, |holder| {
                    holder.queued_locks.retain(|queued| queued.ticket != ticket);
                    apply_lock(&mut holder.locks, lock);
                });
                self.emit_change(Topic::Session(session_id));
            }
        }
        held_locks.len() > initial_lock_count
    }

    fn update_queue_index(&mut self, inode_id: InodeId) {
        if self.files_with_queued_locks.contains(&inode_id)
            && iter_queued_locks(&self.open_files[&inode_id]).next().is_none()
        {
            self.files_with_queued_locks.remove(&inode_id);
        }
    }

    fn update_locks(&mut self, inode_id: InodeId, session_id: SessionId, update: impl FnOnce(&mut Holder)) {
        let file = self.open_files.get_mut(&inode_id).expect("the caller has found the holder");
        self.rows.put(RowKind::Holder.get_key(inode_id.0, session_id.0), file.edit_holder(session_id, update));
    }
}
