//! Reads every fragment of the coded extents of some groups, and recomputes their parity.
//!
//! The groups' primaries do that. Before feature version 4 they cannot, so this process reads the fragments.

use std::collections::BTreeMap;

use epochfs_codec::Geometry;
use epochfs_map::ClusterMap;
use epochfs_protocol::coding::{CodedExtent, ReadFragment, VerifyFragments};
use epochfs_protocol::storage::Refusal;
use epochfs_types::{Descriptor, FeatureVersion, GroupIndex, ServerId};
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::AdminClient;
use crate::files::get_server_name;

/// Limit on the extents whose fragments are in memory.
const MAX_CONCURRENT_EXTENTS: usize = 32;

impl AdminClient {
    /// Returns each group's bytes of coded file data if all its fragments are valid, and otherwise the first problem.
    pub(crate) async fn verify_fragments(
        &self,
        map: &ClusterMap,
        groups: &[GroupIndex],
    ) -> Vec<(GroupIndex, Result<u64, String>)> {
        if map.feature_version >= FeatureVersion::V4 {
            return self.verify_fragments_on_primaries(map, groups).await;
        }
        let lists = self.list_coded_extents(map, groups, None).await;
        let results =
            stream::iter(lists).map(|(group, list)| async move { (group, self.verify_extents(map, list).await) });
        results.buffer_unordered(MAX_CONCURRENT_EXTENTS).collect().await
    }

    async fn verify_fragments_on_primaries(
        &self,
        map: &ClusterMap,
        groups: &[GroupIndex],
    ) -> Vec<(GroupIndex, Result<u64, String>)> {
        let mut groups_by_primary = BTreeMap::<ServerId, Vec<GroupIndex>>::new();
        for group in groups {
            if let Some(configuration) = &map.groups[group.to_usize()].configuration {
                groups_by_primary.entry(configuration.members[0].server_id).or_default().push(*group);
            }
        }
        let calls = groups_by_primary.into_iter().map(|(server_id, groups)| async move {
            let build_request = |fence| VerifyFragments { fence, groups: groups.clone() };
            let results = match self.call_with_current_epoch(map, server_id, build_request).await {
                Ok(reply) => reply.response,
                Err(error) => {
                    let name = get_server_name(map, server_id);
                    vec![Err(format!("cannot list the coded extents on {name}: {error}")); groups.len()]
                }
            };
            groups.into_iter().zip(results)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Continues after a problem, because each failed read makes its holder report the fragment for repair.
    async fn verify_extents(&self, map: &ClusterMap, list: Result<Vec<CodedExtent>, String>) -> Result<u64, String> {
        let (mut result, mut coded_bytes) = (Ok(()), 0);
        for CodedExtent { version, descriptor, ranges } in list? {
            if map.coding.is_discarded(&descriptor, |server_id| map.servers.contains_key(server_id))
                || map.groups[descriptor.group.to_usize()].discarded_versions.contains(&version)
            {
                continue;
            }
            result = result.and(self.verify_extent(map, &descriptor).await.map_err(|problem| {
                let offset = descriptor.ranges.get_span().map_or(0, |span| span.start);
                format!("the coded extent of data_id {} at offset {offset} {problem}", descriptor.data_id)
            }));
            coded_bytes += ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        }
        result.map(|()| coded_bytes)
    }

    async fn verify_extent(&self, map: &ClusterMap, descriptor: &Descriptor) -> Result<(), String> {
        let geometry = Geometry::from_descriptor(descriptor).ok_or("has an invalid descriptor")?;
        let length = geometry.get_fragment_bytes() as u32;
        let reads = descriptor.iter_fragments().map(|(key, receipt)| async move {
            let build_request = |fence| ReadFragment { fence, key, offset: 0, length, accepts_unverified: false };
            let result = self.call_with_current_epoch(map, receipt.server_id, build_request).await;
            result.map(|reply| reply.payload).map_err(|error| {
                let name = get_server_name(map, receipt.server_id);
                match error.downcast_ref() {
                    Some(Refusal::DataUnreadable) => format!("has the corrupt fragment {} on {name}", key.index),
                    _ => format!("lacks fragment {} on {name}: {error}", key.index),
                }
            })
        });
        let fragments = join_all(reads).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(geometry
            .verify_encoding(&descriptor.ranges, &Vec::from_iter(fragments.iter().map(|fragment| &fragment[..])))?)
    }
}
