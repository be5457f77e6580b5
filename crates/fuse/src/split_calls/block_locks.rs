//! Keeps this mount's direct reads out of a block that a write call has written in part.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

struct Lock {
    id: u64,
    range: Range<u64>,
    is_read: bool,
}

impl Lock {
    fn waits_for(&self, other: &Self) -> bool {
        other.id < self.id
            && other.is_read != self.is_read
            && other.range.start < self.range.end
            && self.range.start < other.range.end
    }
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// Granted and waiting locks, in the order of their IDs.
    locks: Vec<Lock>,
    write_count: usize,
}

/// The range locks of one inode. Reads and writes exclude each other, in the order of their arrival.
///
/// Writes need not exclude each other, because the kernel's inode lock does that.
#[derive(Default)]
pub struct BlockLocks {
    state: Mutex<State>,
    changed: Notify,
}

pub struct BlockGuard {
    locks: Arc<BlockLocks>,
    id: u64,
}

impl BlockLocks {
    pub async fn lock_range(self: &Arc<Self>, range: Range<u64>, is_read: bool) -> BlockGuard {
        let (guard, may_wait) = {
            let state = &mut *self.state.lock();
            state.last_id += 1;
            state.write_count += usize::from(!is_read);
            state.locks.push(Lock { id: state.last_id, range, is_read });
            (BlockGuard { locks: self.clone(), id: state.last_id }, state.write_count > 0)
        };
        if may_wait {
            self.changed.notify_waiters();
            self.wait_until(guard.id, |own, locks| !locks.iter().any(|other| own.waits_for(other))).await;
        }
        guard
    }

    /// Waits until `is_met` holds for the lock `id` and all locks, or that lock is gone.
    async fn wait_until(&self, id: u64, is_met: impl Fn(&Lock, &[Lock]) -> bool) {
        let is_finished = |locks: &[Lock]| locks.iter().find(|lock| lock.id == id).is_none_or(|own| is_met(own, locks));
        while let change = self.changed.notified()
            && !is_finished(&self.state.lock().locks)
        {
            change.await;
        }
    }
}

impl BlockGuard {
    /// Completes when another lock waits for this one, or this one is released.
    pub fn wait_for_conflict(&self) -> impl Future<Output = ()> + use<> {
        let (locks, id) = (self.locks.clone(), self.id);
        async move { locks.wait_until(id, |own, locks| locks.iter().any(|other| other.waits_for(own))).await }
    }
}

impl Drop for BlockGuard {
    fn drop(&mut self) {
        let state = &mut *self.locks.state.lock();
        let had_writes = state.write_count > 0;
        let index = state.locks.binary_search_by_key(&self.id, |lock| lock.id).expect("only its guard removes a lock");
        state.write_count -= usize::from(!state.locks.remove(index).is_read);
        if had_writes {
            self.locks.changed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn waiting_read_precedes_the_next_write_of_its_block() {
        let locks = Arc::new(BlockLocks::default());
        let first_write = locks.lock_range(100..200, false).now_or_never().unwrap();
        assert!(locks.lock_range(0..100, true).now_or_never().is_some());
        assert!(first_write.wait_for_conflict().now_or_never().is_none());

        let mut read = pin!(locks.lock_range(199..300, true));
        assert!(read.as_mut().now_or_never().is_none());
        assert!(first_write.wait_for_conflict().now_or_never().is_some());
        drop(first_write);
        let mut second_write = pin!(locks.lock_range(100..200, false));
        assert!(second_write.as_mut().now_or_never().is_none());
        drop(read.now_or_never().unwrap());
        assert!(second_write.now_or_never().is_some());
    }
}
