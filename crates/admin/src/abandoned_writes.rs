//! Finds the files with saved writes that only a skipped server has.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_map::ClusterMap;
use epochfs_protocol::skipped_members::ListAbandonedFiles;
use epochfs_types::{DataId, GroupIndex};

use crate::AdminClient;
use crate::files::get_server_name;

/// The names of the servers that keep such writes, by group and file. An entry without a file applies to all.
pub(crate) type AbandonedWrites = BTreeMap<(GroupIndex, Option<DataId>), BTreeSet<String>>;

impl AdminClient {
    /// Asks the diverged servers of `map`. One that does not answer may have writes of any file of its groups.
    pub(crate) async fn find_abandoned_writes(&self, map: &ClusterMap) -> AbandonedWrites {
        let (mut writes, mut failed_ids) = (AbandonedWrites::new(), BTreeSet::new());
        for (group, row) in map.iter_groups() {
            for server_id in row.iter_diverged_ids() {
                let mut data_ids = vec![None];
                if !failed_ids.contains(&server_id) {
                    let build_request = |fence| ListAbandonedFiles { fence, group };
                    match self.call_with_current_epoch(map, server_id, build_request).await {
                        Ok(reply) => data_ids = reply.response.into_iter().map(Some).collect(),
                        Err(_) => drop(failed_ids.insert(server_id)),
                    }
                }
                for data_id in data_ids {
                    writes.entry((group, data_id)).or_default().insert(get_server_name(map, server_id));
                }
            }
        }
        writes
    }
}
