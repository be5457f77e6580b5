//! Lists the live descriptors for the administrative commands.

use std::sync::Arc;

use epochfs_protocol::coding::{CodedExtent, ListDescriptors};
use epochfs_protocol::storage::Refusal;
use epochfs_replication::{CodedIndex, Phase};
use epochfs_types::{Descriptor, Version, VersionRange};
use futures::{StreamExt, TryStreamExt, stream};

use crate::migration::transfer::Fetcher;
use crate::node::Node;

/// Limit on the extents whose ranges are pulled at the same time.
const MAX_CONCURRENT_PULLS: usize = 16;

/// Answers [`ListDescriptors`].
pub struct DescriptorLister {
    node: Arc<Node>,
    fetcher: Arc<Fetcher>,
}

impl DescriptorLister {
    pub fn new(node: &Arc<Node>, fetcher: &Arc<Fetcher>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), fetcher: fetcher.clone() })
    }

    pub async fn handle_list_descriptors(
        self: Arc<Self>,
        request: ListDescriptors,
    ) -> Result<Vec<CodedExtent>, Refusal> {
        self.node.check_group_indexes(&request.groups)?;
        self.node
            .admit_request(&request.fence)
            .await
            .map_err(|refusal| self.node.attach_delta(&request.fence, refusal))?;
        let (mut extents, mut range_count) = (Vec::new(), 0);
        for group in request.groups {
            let after = match request.after {
                Some((last_group, _)) if group < last_group => continue,
                Some((last_group, last_version)) if group == last_group => last_version,
                _ => Version::ZERO,
            };
            let (phase, mut descriptors) = {
                let locked = self.node.groups.lock(group);
                let descriptors = locked.list_live_descriptors(&locked, VersionRange { after, until: Version::MAX });
                (locked.get_phase(), descriptors.ok_or(Refusal::Unavailable)?.to_vec())
            };
            descriptors.retain(|(_, descriptor)| request.data_id.is_none_or(|data_id| data_id == descriptor.data_id));
            let queries =
                descriptors.into_iter().map(|(version, descriptor)| self.describe_extent(phase, version, descriptor));
            let mut results = stream::iter(Vec::from_iter(queries)).buffered(MAX_CONCURRENT_PULLS);
            while let Some(extent) = results.try_next().await? {
                range_count += extent.as_ref().filter(|_| request.has_range_limit).map_or(0, CodedExtent::count_ranges);
                extents.extend(extent);
                if ListDescriptors::is_reply_full(extents.len(), range_count) {
                    return Ok(extents);
                }
            }
        }
        Ok(extents)
    }

    /// Returns `None` if records in the gaps supersede the extent. Its released fragments would look like damage.
    async fn describe_extent(
        &self,
        phase: Phase,
        version: Version,
        descriptor: Arc<Descriptor>,
    ) -> Result<Option<CodedExtent>, Refusal> {
        let is_pulled = Box::pin(self.fetcher.pull_newer_extents(phase, version, &descriptor)).await;
        let locked = self.node.groups.lock_in_phase(descriptor.group, phase).filter(|_| is_pulled);
        let locked = locked.ok_or(Refusal::Unavailable)?;
        let ranges = locked.list_newest_ranges(version, &descriptor);
        Ok(locked.find_live_descriptor(&locked, version).map(|descriptor| CodedExtent { version, descriptor, ranges }))
    }
}
