//! Waits for the unlocks that a client owes, because a mount's `close` returns before its unlock.

use std::time::Duration;

use epochfs_protocol::metadata::{ATTEMPT_TIMEOUT, HeldLock, InodeId, Lock, MAX_WAIT, Notification, WaitForUnlocks};
use tokio::time::timeout;

use super::{Leader, RequestResult};

/// A running client renews its session within this time, also after an election. A silent one keeps its locks.
const RENEWAL_TIMEOUT: Duration = ATTEMPT_TIMEOUT.saturating_add(MAX_WAIT);

impl Leader {
    pub async fn wait_for_unlocks(&self, request: WaitForUnlocks) -> RequestResult<()> {
        let WaitForUnlocks { session_id, inode_id, lock } = request;
        let list_conflicts =
            || self.read_state(|state| Ok(state.list_conflicts(inode_id, &HeldLock { session_id, lock })));
        self.confirm_leadership().await?;
        let mut conflicts = list_conflicts()?;
        while let Some(conflict) = conflicts.pop() {
            self.query_lock_holder(inode_id, conflict).await?;
            conflicts = list_conflicts()?;
            if conflicts.contains(&conflict) {
                break;
            }
        }
        Ok(())
    }

    /// Returns once `held` is released, is known to be in use, or belongs to a silent client.
    async fn query_lock_holder(&self, inode_id: InodeId, held: HeldLock) -> RequestResult<()> {
        let HeldLock { session_id, lock: Lock { kind, owner, .. } } = held;
        let idle_time = self.notifier.get_idle_time(session_id);
        let Some(remaining_time) = idle_time.and_then(|time| RENEWAL_TIMEOUT.checked_sub(time)) else { return Ok(()) };
        let build_notification = |query_id| Notification::FinishUnlock { inode_id, kind, owner, query_id };
        let report = self.request_report(session_id, build_notification, self.wait_for_release(inode_id, session_id));
        timeout(remaining_time, report).await.unwrap_or(Ok(None)).map(drop)
    }
}
