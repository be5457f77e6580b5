//! The memory for the replies to reads of extents and of fragments.
//!
//! A reply holds its memory until it is written to the socket, so a paused client keeps what it has. A session may
//! therefore take more only while it has less than half of what is free, and only its first read waits with those of
//! other sessions.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::WaiterCount;
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A session may hold the free bytes divided by this, or one read.
const FREE_BYTES_DIVISOR: usize = 2;
/// Time after which a session at its limit notices that others have released memory.
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);

/// `None` stands for the servers and the administrative commands.
type AccountKey = Option<SessionId>;

pub struct ReadBudget {
    /// One permit for each byte.
    permits: Arc<Semaphore>,
    /// The sessions that hold or await memory.
    accounts: Mutex<BTreeMap<AccountKey, Weak<Account>>>,
    /// While reads wait for `permits`, the transport closes stalled connections early.
    pub waiter_count: Arc<WaiterCount>,
}

struct Account {
    budget: Arc<ReadBudget>,
    key: AccountKey,
    held_bytes: AtomicUsize,
    /// Locked by the session's first waiting read.
    queue: tokio::sync::Mutex<()>,
    released: Notify,
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut accounts = self.budget.accounts.lock();
        if accounts.get(&self.key).is_some_and(|account| account.strong_count() == 0) {
            accounts.remove(&self.key);
        }
    }
}

/// The memory of one reply.
pub struct ReadPermit {
    account: Arc<Account>,
    permit: OwnedSemaphorePermit,
    data: Bytes,
}

impl ReadPermit {
    /// Returns `data` as bytes that hold this permit until their last clone is dropped.
    pub fn attach_data(mut self, data: Bytes) -> Bytes {
        self.data = data;
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for ReadPermit {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        self.account.held_bytes.fetch_sub(self.permit.num_permits(), Ordering::Relaxed);
        self.account.released.notify_one();
    }
}

impl ReadBudget {
    pub fn new(budget_bytes: usize) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(budget_bytes));
        Arc::new(Self { permits, accounts: Mutex::default(), waiter_count: Arc::default() })
    }

    pub async fn acquire_permit(self: &Arc<Self>, session_id: Option<SessionId>, bytes: u32) -> ReadPermit {
        let account = self.get_account(session_id);
        let queue_guard = account.queue.lock().await;
        let is_within_limit = |held_bytes| {
            held_bytes == 0 || held_bytes + bytes as usize <= self.permits.available_permits() / FREE_BYTES_DIVISOR
        };
        while !is_within_limit(account.held_bytes.load(Ordering::Relaxed)) {
            _ = timeout(RECHECK_INTERVAL, account.released.notified()).await;
        }
        let permit = self.waiter_count.acquire_permits(&self.permits, bytes).await;
        account.held_bytes.fetch_add(permit.num_permits(), Ordering::Relaxed);
        drop(queue_guard);
        ReadPermit { account, permit, data: Bytes::new() }
    }

    fn get_account(self: &Arc<Self>, key: AccountKey) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        accounts.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (held_bytes, queue, released) = Default::default();
            let account = Arc::new(Account { budget: self.clone(), key, held_bytes, queue, released });
            accounts.insert(key, Arc::downgrade(&account));
            account
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sessions_that_release_nothing_leave_memory_for_others() {
        let budget = ReadBudget::new(1000);
        let acquire_all = |number| {
            Vec::from_iter(std::iter::from_fn(|| budget.acquire_permit(Some(SessionId(number)), 10).now_or_never()))
        };
        let permits = [1, 2, 3, 4, 5].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [33, 22, 15, 10, 7]);
        drop(permits);
        assert_eq!((budget.permits.available_permits(), budget.accounts.lock().len()), (1000, 0));
    }
}
