//! The space that this server keeps for the unwritten parts of allocated ranges. See [`epochfs_protocol::allocation`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_protocol::allocation::{FindAllocations, WithholdPosition, WithholdSpace};
use epochfs_protocol::storage::Refusal;
use epochfs_runtime::{Batcher, Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_store::Usage;
use epochfs_transport::ServiceClient;
use epochfs_types::{DataId, MAX_EXTENT_BYTES};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::node::{CALL_TIMEOUT, Node};
use crate::space::admission::Space;

/// The index entries of small writes, and garbage that compaction skips, take up to this part of the written bytes.
const OVERHEAD_DIVISOR: u64 = 32;
/// A lower position is accepted after this time, because a service that was rolled back starts from an earlier one.
const POSITION_LIFETIME: Duration = Duration::from_secs(30);
/// A write can use the withheld space for this long after its range was released.
const ALLOCATION_LIFETIME: Duration = Duration::from_secs(2);
/// The value of [`WithheldSpace::unwritten_bytes`] while no file has an allocated range.
const NO_ALLOCATIONS: u64 = u64::MAX;

pub struct WithheldSpace {
    unwritten_bytes: AtomicU64,
    /// The last accepted request, and its time. It is read and written under the lock of the server's record.
    last_position: Mutex<Option<(WithholdPosition, Instant)>>,
    metadata_service: ServiceClient,
    queries: Batcher<(DataId, Range<u64>), Option<Range<u64>>>,
    /// The last allocated range that the service has returned for each file, and when the oldest of them was added.
    allocations: Mutex<(BTreeMap<DataId, Range<u64>>, Instant)>,
}

/// Returns the space beyond the unwritten bytes that allocated ranges need.
///
/// The primaries' credits can take half of the overrun reserve, and an overwrite needs space until its compaction.
fn get_margin_bytes(usage: &Usage) -> u64 {
    usage.overrun_bytes / 2 + usage.overrun_bytes.min(MAX_EXTENT_BYTES)
}

impl WithheldSpace {
    pub fn new(stored_bytes: Option<u64>, metadata_service: ServiceClient) -> Self {
        Self {
            unwritten_bytes: AtomicU64::new(stored_bytes.unwrap_or(NO_ALLOCATIONS)),
            last_position: Mutex::default(),
            metadata_service,
            queries: Batcher::default(),
            allocations: Mutex::new((BTreeMap::new(), Instant::now())),
        }
    }

    fn get_unwritten_bytes(&self) -> Option<u64> {
        Some(self.unwritten_bytes.load(Ordering::SeqCst)).filter(|bytes| *bytes != NO_ALLOCATIONS)
    }

    /// Returns the part of `usage.attainable_bytes` that only writes into allocated ranges may use.
    pub fn get_withheld_bytes(&self, usage: &Usage) -> u64 {
        let unwritten_bytes = self.get_unwritten_bytes().filter(|_| is_safeguard_enabled(Safeguard::WithheldSpace));
        unwritten_bytes.map_or(0, |bytes| bytes.saturating_add(bytes / OVERHEAD_DIVISOR + get_margin_bytes(usage)))
    }

    /// Returns `usage` with the unwritten bytes as stored ones, and without the withheld bytes in the free space.
    pub fn apply_to_usage(&self, usage: Usage) -> Usage {
        let withheld_bytes = self.get_withheld_bytes(&usage);
        // Until their commit, written bytes count twice, which must not make the server seem larger.
        let unwritten_bytes = self.get_unwritten_bytes().unwrap_or(0).min(withheld_bytes).min(usage.attainable_bytes);
        Usage {
            stored_bytes: usage.stored_bytes + unwritten_bytes,
            available_bytes: usage.available_bytes.saturating_sub(withheld_bytes),
            attainable_bytes: usage.attainable_bytes.saturating_sub(withheld_bytes),
            free_bytes: usage.free_bytes.saturating_sub(withheld_bytes),
            ..usage
        }
    }

    pub fn has_allocations(&self) -> bool {
        self.get_unwritten_bytes().is_some()
    }

    /// Returns whether a recent reply of the metadata service shows `range` as allocated.
    pub fn is_known_allocation(&self, data_id: DataId, range: Option<Range<u64>>) -> bool {
        self.has_allocations() && {
            let (allocations, start_time) = &*self.allocations.lock();
            let allocated = allocations.get(&data_id).filter(|_| start_time.elapsed() < ALLOCATION_LIFETIME);
            allocated.zip(range).is_some_and(|(allocated, range)| contains_range(allocated, &range))
        }
    }

    /// Returns whether all of `ranges` are allocated.
    pub async fn query_allocation(&self, data_id: DataId, ranges: Vec<Range<u64>>) -> Result<bool, Refusal> {
        record_coverage("write: asked for its allocation");
        let mut allocated = 0..0;
        for range in ranges {
            if !contains_range(&allocated, &range) {
                let service = self.metadata_service.clone();
                let reply = self.queries.submit((data_id, range), move |ranges| send_query(service.clone(), ranges));
                let Some(found) = reply.await.map_err(|_| Refusal::Unavailable)? else { return Ok(false) };
                allocated = found;
            }
        }
        let mut allocations = self.allocations.lock();
        if allocations.1.elapsed() >= ALLOCATION_LIFETIME {
            *allocations = (BTreeMap::new(), Instant::now());
        }
        allocations.0.insert(data_id, allocated);
        Ok(true)
    }
}

fn contains_range(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

/// Returns no results if the service does not answer.
async fn send_query(service: ServiceClient, ranges: Vec<(DataId, Range<u64>)>) -> Vec<Option<Range<u64>>> {
    let result = timeout(2 * CALL_TIMEOUT, service.call_leader(&FindAllocations { ranges }, CALL_TIMEOUT)).await;
    result.ok().and_then(Result::ok).unwrap_or_default()
}

impl Space {
    pub async fn handle_withhold_space(self: Arc<Self>, request: WithholdSpace) -> Result<u64, Refusal> {
        let (node, withheld): (&Node, _) = (&self.node, &self.withheld);
        let WithholdSpace { fence, position, granted_bytes, requested_bytes } = request;
        node.admit_request(&fence).await.map_err(|refusal| node.attach_delta(&fence, refusal))?;
        let mut record = node.record.lock().await;
        let last_position = withheld.last_position.lock().filter(|(_, time)| time.elapsed() < POSITION_LIFETIME);
        if last_position.is_some_and(|(last_position, _)| last_position > position) {
            return Err(Refusal::Unavailable);
        }
        *withheld.last_position.lock() = Some((position, Instant::now()));
        // A write waits for the release of fragments before it fails.
        let usage = self.get_usage_with_withheld_space();
        let free_bytes = (usage.attainable_bytes + usage.fragment_bytes)
            .saturating_sub(self.get_held_bytes() + get_margin_bytes(&usage));
        let limit_bytes = free_bytes - free_bytes.div_ceil(OVERHEAD_DIVISOR + 1);
        let unwritten_bytes = requested_bytes.filter(|bytes| *bytes <= limit_bytes).or(granted_bytes);
        withheld.unwritten_bytes.store(unwritten_bytes.unwrap_or(NO_ALLOCATIONS), Ordering::SeqCst);
        if std::mem::replace(&mut record.withheld_bytes, unwritten_bytes) != unwritten_bytes {
            record.save(&node.groups.store).await.map_err(|_| Refusal::Unavailable)?;
        }
        Ok(limit_bytes)
    }
}
