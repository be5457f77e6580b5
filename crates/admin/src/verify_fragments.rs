//! Reads every fragment of the coded extents of some groups, and recomputes their parity.

use epochfs_codec::Geometry;
use epochfs_map::ClusterMap;
use epochfs_protocol::coding::{CodedExtent, ReadFragment};
use epochfs_protocol::storage::Refusal;
use epochfs_types::{Descriptor, GroupIndex};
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
        let lists = self.list_coded_extents(map, groups, None).await;
        let results =
            stream::iter(lists).map(|(group, list)| async move { (group, self.verify_extents(map, list).await) });
        results.buffer_unordered(MAX_CONCURRENT_EXTENTS).collect().await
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
            let build_request = |fence| ReadFragment { fence, key, offset: 0, length };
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
        Ok(check_encoding(descriptor, geometry, &Vec::from_iter(fragments.iter().map(|fragment| &fragment[..])))?)
    }
}

/// Succeeds if `fragments` are exactly the encoding of a payload with the checksums of `descriptor`.
fn check_encoding(descriptor: &Descriptor, geometry: Geometry, fragments: &[&[u8]]) -> Result<(), &'static str> {
    let data = fragments[..geometry.get_data_fragment_count()].concat();
    let is_data_valid =
        data.split_at_checked(descriptor.ranges.get_payload_bytes()).is_some_and(|(payload, padding)| {
            descriptor.ranges.verify_payload(payload) && padding.iter().all(|byte| *byte == 0)
        });
    if !is_data_valid {
        Err("has data fragments that do not match its checksums")
    } else if !geometry.verify_parity(fragments) {
        Err("has parity fragments that do not match its data")
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use epochfs_codec::encode_payload;
    use epochfs_types::PayloadRanges;

    use super::*;

    #[test]
    fn one_wrong_byte_of_data_padding_or_parity_is_detected() {
        let payload = Vec::from_iter((0..15_000u32).map(|index| (index % 251) as u8));
        let (ranges, geometry) = (PayloadRanges::from_contiguous(77, &payload), Geometry::new(payload.len(), 6));
        let encoded = encode_payload(&ranges, &[payload.into()], 6);
        let descriptor = Descriptor {
            group: GroupIndex(0),
            data_id: Default::default(),
            session_id: Default::default(),
            request_id: Default::default(),
            ranges,
            receipts: Vec::new(),
            commit_time: SystemTime::UNIX_EPOCH,
        };
        let check_after_change = |index: usize, mask: u8| {
            let mut fragments = Vec::from_iter(encoded.iter().map(|fragment| fragment.chunks.concat()));
            *fragments[index].last_mut().unwrap() ^= mask;
            check_encoding(&descriptor, geometry, &Vec::from_iter(fragments.iter().map(Vec::as_slice)))
        };
        assert_eq!(check_after_change(0, 0), Ok(()));
        for (index, expected_text) in [(0, "has data"), (3, "has data"), (4, "has parity"), (5, "has parity")] {
            assert!(check_after_change(index, 1).unwrap_err().starts_with(expected_text), "fragment {index}");
        }
    }
}
