//! Reads every copy of every group, and compares the copies. The copies of a coded extent are its descriptors.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use epochfs_protocol::storage::{GroupDigest, VerifyGroups};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{GroupIndex, REPLICA_COUNT};
use serde::Serialize;

use crate::AdminClient;
use crate::copies::{CopyResult, RETRY_DELAYS, get_batch_size};

/// Groups whose files are listed together. A reply then has at most 32 MB.
const LISTED_BATCH_SIZE: usize = 16;

/// The result of [`AdminClient::verify_copies`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct VerifyReport {
    /// Number of groups.
    pub group_count: usize,
    /// Bytes of file data that have three equal, valid copies, or all of their fragments. Each byte counts once.
    pub verified_bytes: u64,
    /// The part of `verified_bytes` that is stored as fragments.
    pub coded_bytes: u64,
    /// Extents that failed their checksums, and were repaired from another copy.
    pub repaired_extent_count: u64,
    /// One entry for each group that has failed.
    pub problems: Vec<VerifyProblem>,
}

/// A group that does not have three equal, valid copies, or lacks a valid fragment.
#[derive(Clone, Debug, Serialize)]
pub struct VerifyProblem {
    /// The group.
    pub group: GroupIndex,
    /// The cause, with the servers' names.
    pub message: String,
}

impl AdminClient {
    /// Reads all copies and fragments. `report_progress` receives the number of groups that were read, and the total.
    pub async fn verify_copies(&self, report_progress: impl Fn(usize, usize)) -> Result<VerifyReport> {
        let mut map = self.get_map().await?;
        let may_be_coded = map.coding.was_enabled && is_safeguard_enabled(Safeguard::FragmentVerification);
        let mut report = VerifyReport { group_count: map.groups.len(), ..Default::default() };
        let mut pending_groups: Vec<GroupIndex> = map.iter_groups().map(|(group, _)| group).collect();
        let (mut retry_delays, mut differing_groups) = (RETRY_DELAYS.into_iter(), BTreeSet::new());
        loop {
            let mut read_count = report.group_count - pending_groups.len();
            // The files of a group matter only if its copies have differed: a deleted one is no difference.
            let (listed_groups, summarized_groups): (Vec<_>, Vec<_>) =
                pending_groups.iter().partition(|group| differing_groups.contains(*group));
            let summarized_batches = summarized_groups.chunks(get_batch_size(&map)).map(|batch| (batch, true));
            let listed_batches = listed_groups.chunks(LISTED_BATCH_SIZE).map(|batch| (batch, false));
            for (batch, omits_files) in Vec::from_iter(summarized_batches.chain(listed_batches)) {
                // The fragments go first, so that the copies include every extent that is converted meanwhile.
                let coded_groups = if may_be_coded { batch } else { &[] };
                let mut coded_results = BTreeMap::from_iter(self.verify_fragments(&map, coded_groups).await);
                for (group, copies) in self
                    .call_members(&mut map, batch, |fence, groups| VerifyGroups { fence, groups, omits_files })
                    .await?
                {
                    differing_groups.extend(find_differing_copy(&copies).map(|_| group));
                    report.add_group(group, &copies, coded_results.remove(&group).unwrap_or(Ok(0)));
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
}

impl VerifyReport {
    fn add_group(&mut self, group: GroupIndex, copies: &[CopyResult<GroupDigest>], coded_result: Result<u64, String>) {
        let digests = copies.iter().filter_map(|(_, digest)| digest.as_ref().ok());
        self.repaired_extent_count += digests.map(|digest| digest.repaired_extent_count).sum::<u64>();
        match (compare_copies(copies), coded_result) {
            (Ok(data_bytes), Ok(coded_bytes)) => {
                self.verified_bytes += data_bytes;
                self.coded_bytes += coded_bytes.min(data_bytes);
            }
            (Err(message), _) | (_, Err(message)) => self.problems.push(VerifyProblem { group, message }),
        }
    }
}

/// Returns the group's bytes of file data if it has three equal, valid copies.
fn compare_copies(copies: &[CopyResult<GroupDigest>]) -> Result<u64, String> {
    if copies.len() != REPLICA_COUNT {
        return Err(format!("the group has {} members; expected {REPLICA_COUNT}", copies.len()));
    }
    let mut digests = Vec::new();
    for (name, digest) in copies {
        let digest = digest.as_ref().map_err(|error| format!("cannot read the copy on {name}: {error}"))?;
        if digest.corrupt_extent_count > 0 {
            return Err(format!("the copy on {name} has {} corrupt extents", digest.corrupt_extent_count));
        }
        if !digest.is_complete {
            return Err(format!("the copy on {name} is not complete; run `epochfs migration wait`"));
        }
        digests.push(digest);
    }
    let Some(index) = find_differing_copy(copies) else { return Ok(digests[0].get_summary().data_bytes) };
    let [first_files, other_files] = [digests[0], digests[index]].map(|digest| {
        let files = digest.files.iter().filter(|file| file.data_bytes > 0);
        BTreeSet::from_iter(files.map(|file| (file.data_id, file.data_bytes, file.digest)))
    });
    // Beyond the end of a full list, a file may only seem to be missing.
    let full_lists = digests.iter().filter(|digest| digest.files.len() == GroupDigest::MAX_FILE_COUNT);
    let last_id = full_lists.filter_map(|digest| digest.files.last()).map(|file| file.data_id).min();
    let file = first_files.symmetric_difference(&other_files).next();
    let file = file.filter(|(data_id, ..)| last_id.is_none_or(|last_id| *data_id <= last_id));
    let subject = file.map_or_else(String::new, |(data_id, ..)| format!(" of data_id {data_id}"));
    Err(format!("the copies{subject} on {} and {} differ", copies[0].0, copies[index].0))
}

/// Returns the index of a complete copy that differs from the first one, if that is complete too.
fn find_differing_copy(copies: &[CopyResult<GroupDigest>]) -> Option<usize> {
    let get_summary = |index: usize| {
        copies.get(index)?.1.as_ref().ok().filter(|digest| digest.is_complete).map(GroupDigest::get_summary)
    };
    let first_summary = get_summary(0)?;
    (1..copies.len()).find(|index| get_summary(*index).is_some_and(|summary| summary != first_summary))
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::storage::{FileDigest, GroupSummary};
    use epochfs_types::DataId;

    use super::*;

    fn create_copies() -> Vec<CopyResult<GroupDigest>> {
        let file = FileDigest { data_id: DataId(7), last_version: Default::default(), data_bytes: 100, digest: 1 };
        let digest = GroupDigest {
            group: GroupIndex(0),
            is_complete: true,
            files: vec![file],
            repaired_extent_count: 0,
            corrupt_extent_count: 0,
            summary: None,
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

    #[test]
    fn summary_is_compared_with_the_files_of_the_previous_release() {
        let replace_files =
            |digest: &mut GroupDigest, summary| (digest.summary, digest.files) = (Some(summary), Vec::new());
        assert_eq!(compare_after_change(|digest| replace_files(digest, digest.get_summary())), Ok(100));
        let result = compare_after_change(|digest| replace_files(digest, GroupSummary { data_bytes: 100, digest: 1 }));
        assert!(result.unwrap_err().contains("a and c differ"));
    }
}
