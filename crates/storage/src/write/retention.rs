//! Keeps the payloads of writes that were refused for an old map, so that their retries need not carry them again.
//!
//! Every epoch refuses all that clients have in their socket buffers. Most of it still belongs to the same primary.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::storage::{MIN_RETAINED_BYTES, Write, WriteContent};
use epochfs_runtime::{Buffer, attach_permit, record_coverage, spawn_owned};
use epochfs_types::{GroupIndex, PayloadRanges, RequestId, SessionId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::node::Node;

/// Longer than a configuration change under load, and than the queue in front of the retry.
const RETENTION_TIME: Duration = Duration::from_secs(60);
/// From this age, a payload makes room for a new one. Most such payloads get no retry.
const MIN_RETENTION_TIME: Duration = Duration::from_secs(5);

struct Entry {
    ranges: PayloadRanges,
    payload: Bytes,
    refusal_time: Instant,
    _expiry: epochfs_runtime::Task,
}

/// The retained payloads. They have their own budget: the retry may be queued behind writes that need receive buffers.
pub struct RetainedPayloads {
    entries: Arc<Mutex<FxHashMap<(SessionId, RequestId), Entry>>>,
    budget: Arc<Semaphore>,
}

impl RetainedPayloads {
    pub fn new(budget_bytes: usize) -> Self {
        Self { entries: Arc::default(), budget: Arc::new(Semaphore::new(budget_bytes)) }
    }

    /// Turns a [`WriteContent::Resent`] into the write that it repeats, and returns the payload, if it is retained.
    pub fn restore_write(&self, write: &mut Write) -> Option<Bytes> {
        let key = (write.fence.session_id.filter(|_| matches!(write.content, WriteContent::Resent))?, write.request_id);
        let Entry { ranges, payload, .. } = self.entries.lock().remove(&key)?;
        record_coverage("write: retained payload used");
        write.content = WriteContent::Data(ranges);
        Some(payload)
    }

    /// Reserves `bytes` of the budget, for which it drops the oldest payloads beyond [`MIN_RETENTION_TIME`].
    fn reserve_bytes(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        loop {
            if let Ok(permit) = self.budget.clone().try_acquire_many_owned(bytes as u32) {
                return Some(permit);
            }
            let mut entries = self.entries.lock();
            let oldest = entries.iter().map(|(key, entry)| (entry.refusal_time, *key)).min();
            entries.remove(&oldest.filter(|(time, _)| time.elapsed() >= MIN_RETENTION_TIME)?.1);
        }
    }

    /// Retains a copy of `payload` if the budget has room for it.
    fn insert_write(&self, write: &Write, payload: &[u8]) {
        let (WriteContent::Data(ranges), Some(session_id)) = (&write.content, write.fence.session_id) else {
            return;
        };
        let Some(permit) = self.reserve_bytes(payload.len()) else { return };
        let key = (session_id, write.request_id);
        let mut copy = Buffer::allocate(payload.len());
        copy.copy_from_slice(payload);
        let entries = self.entries.clone();
        let expiry = spawn_owned(async move {
            tokio::time::sleep(RETENTION_TIME).await;
            entries.lock().remove(&key);
        });
        let payload = attach_permit(copy.into_bytes(), permit);
        let entry = Entry { ranges: ranges.clone(), payload, refusal_time: Instant::now(), _expiry: expiry };
        self.entries.lock().insert(key, entry);
    }

    /// Retains the payload of a refused write, if this server is, or is about to be, the primary of `group`.
    pub fn retain_payload(&self, node: &Node, group: GroupIndex, write: &Write, payload: &[u8]) {
        let next_primary = {
            let locked = node.groups.lock(group);
            match &locked.get_row().proposal {
                Some(proposal) => proposal.members.map(|members| members[0]),
                None => locked.get_row().configuration.as_ref().map(|configuration| configuration.members[0]),
            }
        };
        if next_primary == Some(node.identity) && payload.len() as u64 >= MIN_RETAINED_BYTES {
            self.insert_write(write, payload);
        }
    }
}
