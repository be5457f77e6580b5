//! Reads every fragment of a primary's coded extents for `epochfs verify`, and recomputes their parity.

use std::sync::Arc;

use epochfs_codec::Geometry;
use epochfs_protocol::coding::{CodedExtent, FetchFragment, FragmentState, ListDescriptors, VerifyFragments};
use epochfs_protocol::peer::FetchPurpose;
use epochfs_protocol::storage::{Fence, Refusal};
use epochfs_types::GroupIndex;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::listing::DescriptorLister;
use super::reconstruction::HolderSource;
use crate::migration::transfer_source::TransferSource;
use crate::node::Node;

/// Limit on the extents of one request whose fragments are in memory.
const MAX_CONCURRENT_EXTENTS: usize = 8;

/// Answers [`VerifyFragments`].
pub struct FragmentVerifier {
    node: Arc<Node>,
    lister: Arc<DescriptorLister>,
    transfer_source: Arc<TransferSource>,
}

impl FragmentVerifier {
    pub fn new(node: &Arc<Node>, lister: &Arc<DescriptorLister>, transfer_source: &Arc<TransferSource>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), lister: lister.clone(), transfer_source: transfer_source.clone() })
    }

    pub async fn handle_verify_fragments(
        self: Arc<Self>,
        VerifyFragments { fence, groups }: VerifyFragments,
    ) -> Result<Vec<Result<u64, String>>, Refusal> {
        self.node.check_group_indexes(&groups)?;
        self.node.admit_request(&fence).await.map_err(|refusal| self.node.attach_delta(&fence, refusal))?;
        let mut results = Vec::new();
        for group in groups {
            results.push(self.verify_group(fence, group).await);
        }
        Ok(results)
    }

    /// Continues after a problem, because each failed read makes its holder report the fragment for repair.
    async fn verify_group(&self, fence: Fence, group: GroupIndex) -> Result<u64, String> {
        let (mut result, mut after) = (Ok(0), None);
        loop {
            // A new epoch must not end the verification of groups that it has not changed.
            let fence = Fence { epoch: self.node.follower.get_view().epoch, ..fence };
            let request = ListDescriptors { fence, groups: vec![group], data_id: None, after, has_range_limit: true };
            let page = self.lister.clone().handle_list_descriptors(request).await;
            let page = page.map_err(|refusal| format!("cannot list the coded extents: {refusal}"))?;
            let is_last = !ListDescriptors::is_reply_full(page.len(), page.iter().map(CodedExtent::count_ranges).sum());
            after = page.last().map(|extent| (group, extent.version));
            let checks = stream::iter(page).map(|extent| self.verify_extent(extent));
            let mut checks = checks.buffered(MAX_CONCURRENT_EXTENTS);
            while let Some(extent_result) = checks.next().await {
                result = result.and_then(|bytes| Ok(bytes + extent_result?));
            }
            if is_last {
                return result;
            }
        }
    }

    /// Returns the bytes of `extent` that later writes have not replaced.
    async fn verify_extent(&self, CodedExtent { version, descriptor, ranges }: CodedExtent) -> Result<u64, String> {
        let (view, group) = (self.node.follower.get_view().clone(), descriptor.group);
        if view.coding.is_discarded(&descriptor, |server_id| view.servers.contains_key(server_id))
            || self.node.groups.lock(group).get_row().discarded_versions.contains(&version)
        {
            return Ok(0);
        }
        let source = &HolderSource {
            node: &self.node,
            transfer_source: &self.transfer_source,
            version,
            descriptor: &descriptor,
            health: &[],
            purpose: FetchPurpose::Foreground,
        };
        let check = async {
            let geometry = Geometry::from_descriptor(&descriptor).ok_or("has an invalid descriptor")?;
            let (view, length) = (&view, geometry.get_fragment_bytes() as u32);
            let reads = descriptor.iter_fragments().map(|(key, receipt)| async move {
                let (server_id, purpose) = (receipt.server_id, source.purpose);
                let name = view.servers.get(&server_id).map_or_else(|| server_id.to_string(), |row| row.name.clone());
                if !view.is_server_up(server_id) {
                    return Err(format!("lacks fragment {} on {name}: it is down", key.index));
                }
                let request = FetchFragment { server_id, epoch: view.epoch, key, offset: 0, length, purpose };
                match source.call_holder(request).await.map(|(reply, payload)| reply.result.map(|_| payload)) {
                    Ok(Ok(payload)) => Ok(payload),
                    Ok(Err(FragmentState::Corrupt)) => Err(format!("has the corrupt fragment {} on {name}", key.index)),
                    Ok(Err(_)) => Err(format!("lacks fragment {} on {name}: it is missing", key.index)),
                    Err(_) => Err(format!("lacks fragment {} on {name}: its primary got no answer", key.index)),
                }
            });
            let fragments = join_all(reads).await.into_iter().collect::<Result<Vec<_>, _>>()?;
            let fragments = Vec::from_iter(fragments.iter().map(|fragment| &fragment[..]));
            Ok::<_, String>(geometry.verify_encoding(&descriptor.ranges, &fragments)?)
        };
        let Err(problem) = check.await else { return Ok(ranges.iter().map(|range| range.end - range.start).sum()) };
        let offset = descriptor.ranges.get_span().map_or(0, |span| span.start);
        Err(format!("the coded extent of data_id {} at offset {offset} {problem}", descriptor.data_id))
    }
}
