//! Reads every copy of every group, and compares the copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use epochfs_map::ClusterMap;
use epochfs_protocol::storage::{Fence, FileDigest, GroupDigest, Refusal, VerifyGroups};
use epochfs_types::{DataId, GroupIndex, REPLICA_COUNT, ServerId};
use futures::future::join_all;
use serde::Serialize;

use crate::AdminClient;
use crate::files::get_server_name;

/// Groups that are read together, per server of the cluster. Their copies are read at about the same time.
const BATCH_GROUPS_PER_SERVER: usize = 32;
/// Copies differ while a file is written or deleted, so a group with a problem is read again after each of these.
pub(crate) const RETRY_DELAYS: [Duration; 4] =
    [Duration::from_millis(100), Duration::from_millis(500), Duration::from_secs(2), Duration::from_secs(4)];
/// Interval at which a pending request checks whether the map shows its server as down.
const LIVENESS_INTERVAL: Duration = Duration::from_secs(5);

/// The result of [`AdminClient::verify_copies`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct VerifyReport {
    /// Number of groups.
    pub group_count: usize,
    /// Bytes of file data that have three equal, valid copies. Each byte counts once.
    pub verified_bytes: u64,
    /// Extents that failed their checksums, and were repaired from another copy.
    pub repaired_extent_count: u64,
    /// One entry for each group that does not have three equal, valid copies.
    pub problems: Vec<VerifyProblem>,
}

/// A group that does not have three equal, valid copies.
#[derive(Clone, Debug, Serialize)]
pub struct VerifyProblem {
    /// The group.
    pub group: GroupIndex,
    /// The cause, with the servers' names.
    pub message: String,
}

/// A server's name, and its summary of its copy or the reason why there is none.
type CopyResult = (String, Result<GroupDigest, String>);

impl AdminClient {
    /// Reads all copies. `report_progress` receives the number of groups that were read, and the total.
    pub async fn verify_copies(&self, report_progress: impl Fn(usize, usize)) -> Result<VerifyReport> {
        let mut map = self.get_map().await?;
        let mut report = VerifyReport { group_count: map.groups.len(), ..Default::default() };
        let mut pending_groups: Vec<GroupIndex> = map.iter_groups().map(|(group, _)| group).collect();
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            let mut read_count = report.group_count - pending_groups.len();
            for batch in pending_groups.chunks(get_batch_size(&map)) {
                for (group, copies) in self.read_batch(&mut map, batch, false).await? {
                    report.add_group(group, &copies);
                }
                read_count += batch.len();
                report_progress(read_count, report.group_count);
            }
            let Some(delay) = retry_delays.next().filter(|_| !report.problems.is_empty()) else { return Ok(report) };
            pending_groups = report.problems.drain(..).map(|problem| problem.group).collect();
            tokio::time::sleep(delay).await;
            map = self.get_map().await?;
        }
    }

    /// Reads the copies of `groups`, with a newer `map` if a server refuses the epoch.
    pub(crate) async fn read_batch(
        &self,
        map: &mut ClusterMap,
        groups: &[GroupIndex],
        is_index_only: bool,
    ) -> Result<BTreeMap<GroupIndex, Vec<CopyResult>>> {
        let mut groups_by_server = BTreeMap::<ServerId, Vec<GroupIndex>>::new();
        for group in groups {
            for member in
                map.groups[group.to_usize()].configuration.iter().flat_map(|configuration| configuration.members)
            {
                groups_by_server.entry(member.server_id).or_default().push(*group);
            }
        }
        let requests =
            groups_by_server.iter().map(|(server_id, groups)| self.read_server(map, *server_id, groups, is_index_only));
        let results = join_all(requests).await;
        let is_stale = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Refusal::StaleEpoch { .. }));
        let is_map_stale = results.iter().any(|result| result.as_ref().is_err_and(is_stale));
        let mut copies: BTreeMap<_, _> = groups.iter().map(|group| (*group, Vec::new())).collect();
        for ((server_id, groups), result) in groups_by_server.iter().zip(results) {
            let name = get_server_name(map, *server_id);
            for group in groups {
                let digest = match &result {
                    Ok(digests) => digests.get(group).cloned().ok_or_else(|| "it has no copy".to_owned()),
                    Err(error) => Err(error.to_string()),
                };
                copies.entry(*group).or_default().push((name.clone(), digest));
            }
        }
        if is_map_stale {
            *map = self.get_map().await?;
        }
        Ok(copies)
    }

    async fn read_server(
        &self,
        map: &ClusterMap,
        server_id: ServerId,
        groups: &[GroupIndex],
        is_index_only: bool,
    ) -> Result<BTreeMap<GroupIndex, GroupDigest>> {
        let server = map.servers.get(&server_id).filter(|server| server.down_since.is_none());
        let server = server.ok_or_else(|| anyhow::anyhow!("it is down"))?;
        let fence = Fence { epoch: map.epoch, server_id, session_id: None };
        let request = VerifyGroups { fence, groups: groups.to_vec(), is_index_only };
        let mut call = self.endpoint.get_channel(&server.address, 0).start_call(&request, Default::default());
        // The time of the read grows with the stored bytes, so the request has no fixed timeout.
        loop {
            if let Ok(reply) = tokio::time::timeout(LIVENESS_INTERVAL, call.receive_reply()).await {
                return Ok(reply?.response?.into_iter().map(|digest| (digest.group, digest)).collect());
            }
            let servers = self.get_status().await?.servers;
            let is_up =
                servers.iter().any(|status| status.server_id == server_id && status.server.down_since.is_none());
            anyhow::ensure!(is_up, "it is down");
        }
    }
}

/// Returns the number of groups that are read together.
pub(crate) fn get_batch_size(map: &ClusterMap) -> usize {
    BATCH_GROUPS_PER_SERVER * map.servers.len().max(1)
}

impl VerifyReport {
    fn add_group(&mut self, group: GroupIndex, copies: &[CopyResult]) {
        let digests = copies.iter().filter_map(|(_, digest)| digest.as_ref().ok());
        self.repaired_extent_count += digests.map(|digest| digest.repaired_extent_count).sum::<u64>();
        match compare_copies(copies) {
            Ok(data_bytes) => self.verified_bytes += data_bytes,
            Err(message) => self.problems.push(VerifyProblem { group, message }),
        }
    }
}

/// Returns the group's bytes of file data if it has three equal, valid copies.
fn compare_copies(copies: &[CopyResult]) -> Result<u64, String> {
    if copies.len() != REPLICA_COUNT {
        return Err(format!("the group has {} members; expected {REPLICA_COUNT}", copies.len()));
    }
    let mut files_by_copy = Vec::new();
    for (name, digest) in copies {
        let digest = digest.as_ref().map_err(|error| format!("cannot read the copy on {name}: {error}"))?;
        if digest.corrupt_extent_count > 0 {
            return Err(format!("the copy on {name} has {} corrupt extents", digest.corrupt_extent_count));
        }
        if !digest.is_complete {
            return Err(format!("the copy on {name} is not complete; run `epochfs migration wait`"));
        }
        // A file of which a read returns no data equals a file that the copy does not have.
        let files = digest.files.iter().filter(|file| file.data_bytes > 0);
        files_by_copy.push(files.map(|file| (file.data_id, *file)).collect::<BTreeMap<DataId, FileDigest>>());
    }
    for data_id in files_by_copy.iter().flat_map(BTreeMap::keys).collect::<BTreeSet<_>>() {
        let get_contents = |index: usize| files_by_copy[index].get(data_id).map(|file| (file.data_bytes, file.digest));
        if let Some(index) = (1..REPLICA_COUNT).find(|index| get_contents(*index) != get_contents(0)) {
            let (first_name, other_name) = (&copies[0].0, &copies[index].0);
            return Err(format!("the copies of data_id {data_id} on {first_name} and {other_name} differ"));
        }
    }
    Ok(files_by_copy[0].values().map(|file| file.data_bytes).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_copies() -> Vec<CopyResult> {
        let file = FileDigest { data_id: DataId(7), last_version: Default::default(), data_bytes: 100, digest: 1 };
        let digest = GroupDigest {
            group: GroupIndex(0),
            is_complete: true,
            files: vec![file],
            repaired_extent_count: 0,
            corrupt_extent_count: 0,
        };
        ["a", "b", "c"].map(|name| (name.to_owned(), Ok(digest.clone()))).to_vec()
    }

    fn compare_after_change(change: impl FnOnce(&mut GroupDigest)) -> Result<u64, String> {
        let mut copies = create_copies();
        change(copies[2].1.as_mut().unwrap());
        compare_copies(&copies)
    }

    #[test]
    fn only_three_equal_valid_copies_pass() {
        assert_eq!(compare_copies(&create_copies()), Ok(100));
        assert!(compare_copies(&create_copies()[..2]).unwrap_err().contains("2 members"));
        assert!(compare_after_change(|digest| digest.files[0].digest = 2).unwrap_err().contains("a and c differ"));
        assert!(compare_after_change(|digest| digest.files.clear()).unwrap_err().contains("a and c differ"));
        assert!(compare_after_change(|digest| digest.is_complete = false).unwrap_err().contains("c is not complete"));
        assert!(compare_after_change(|digest| digest.corrupt_extent_count = 1).unwrap_err().contains("1 corrupt"));
    }
}
