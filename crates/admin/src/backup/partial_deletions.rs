//! Finds the files that only some copies of a group have deleted.
//!
//! A deletion is outside the group's history, so such a copy still covers the deleted versions. It returns zeros for
//! them, and backfill passes those on. A restore must therefore see every copy that the map may use again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use epochfs_map::{ClusterMap, Group, ServerState};
use epochfs_protocol::extent_survey::SurveyExtents;
use epochfs_types::{DataId, Extent, GroupIndex, ServerId, Version, VersionRange};
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::AdminClient;
use crate::copies::RETRY_DELAYS;
use crate::files::get_server_name;

const MAX_CONCURRENT_GROUP_COUNT: usize = 32;

/// The index of one copy of a group.
#[derive(Default)]
struct CopyListing {
    is_member: bool,
    /// Ascending, and not adjacent.
    covered_versions: Vec<VersionRange>,
    /// Each file's extents, lowest version first.
    extents: BTreeMap<DataId, Vec<Extent>>,
}

impl CopyListing {
    /// Returns whether the copy lists exactly those extents up to `base_version` that no other one up to it supersedes.
    fn is_complete(&self, base_version: Version) -> bool {
        let first_range = self.covered_versions.first();
        self.is_member && first_range.is_some_and(|range| range.after == Version::ZERO && range.until >= base_version)
    }

    fn covers_version(&self, version: Version) -> bool {
        self.covered_versions.iter().any(|range| range.contains(version))
    }

    /// Returns whether only a deletion explains that the copy lacks `extent`, which a complete copy lists.
    fn has_deleted(&self, extent: &Extent, base_version: Version) -> bool {
        let extents = self.extents.get(&extent.data_id).map_or(&[][..], Vec::as_slice);
        let mut candidates = extents[extents.partition_point(|other| other.version < extent.version)..].iter();
        // The members reclaim what a record of the active configuration supersedes at different times.
        let may_supersede = |other: &Extent| {
            other.version > base_version
                && other.offset < extent.get_range().end
                && extent.offset < other.get_range().end
        };
        self.covers_version(extent.version)
            && !candidates.any(|other| other.version == extent.version || may_supersede(other))
    }
}

/// Returns the former members and then the members of `row` that are not lost. Backfill copies in that direction.
fn list_holder_ids(map: &ClusterMap, row: &Group) -> Vec<ServerId> {
    let mut server_ids = Vec::from_iter(row.iter_holders().map(|(server_id, _)| server_id));
    server_ids.retain(|server_id| map.servers.get(server_id).is_some_and(|server| server.state != ServerState::Lost));
    server_ids.reverse();
    server_ids
}

impl AdminClient {
    /// Returns an error if a server that has a copy of any group is down.
    pub(crate) async fn check_holders(&self) -> Result<()> {
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            let map = self.get_map().await?;
            let server_ids = BTreeSet::from_iter(map.groups.iter().flat_map(|row| list_holder_ids(&map, row)));
            let servers = Vec::from_iter(server_ids.iter().map(|server_id| &map.servers[server_id]));
            // The map shows a server as down only some time after its failure.
            let queries = servers.iter().map(|server| async {
                match server.down_since {
                    None => self.fetch_node_version(&server.address).await,
                    Some(_) => None,
                }
            });
            let versions = join_all(queries).await;
            let down_servers = servers.iter().zip(&versions).filter(|(_, version)| version.is_none());
            let down_names = Vec::from_iter(down_servers.map(|(server, _)| server.name.as_str())).join(" ");
            if down_names.is_empty() {
                return Ok(());
            }
            let delay = retry_delays.next().with_context(|| {
                format!(
                    "deleted files cannot be identified while these servers are down: {down_names}. Start them, or run \
                     `epochfs migration wait` until other servers have replaced their copies. If their disks are gone, \
                     run `epochfs server remove --lost {down_names}`. Then run this command again"
                )
            })?;
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns each file and group in which a copy has deleted an extent that another has, outside of `lost_groups`.
    pub(crate) async fn find_partial_deletions(
        &self,
        lost_groups: &BTreeSet<GroupIndex>,
    ) -> Result<BTreeSet<(DataId, GroupIndex)>> {
        let (mut map, mut locations) = (self.get_map().await?, BTreeSet::new());
        let mut groups = Vec::from_iter(map.iter_groups().map(|(group, _)| group));
        groups.retain(|group| !lost_groups.contains(group));
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            let comparisons = stream::iter(groups.clone()).map(|group| self.compare_copies(&map, group));
            let results: Vec<_> = comparisons.buffered(MAX_CONCURRENT_GROUP_COUNT).collect().await;
            let (later_map, mut failures) = (self.get_map().await?, BTreeMap::new());
            for (group, result) in groups.into_iter().zip(results) {
                let get_epoch =
                    |map: &ClusterMap| map.groups[group.to_usize()].configuration.as_ref().map(|active| active.epoch);
                match result {
                    Ok(_) if get_epoch(&map) != get_epoch(&later_map) => {
                        failures.insert(group, anyhow!("group {group} has changed its members"));
                    }
                    Ok(data_ids) => locations.extend(data_ids.into_iter().map(|data_id| (data_id, group))),
                    Err(error) => drop(failures.insert(group, error)),
                }
            }
            groups = failures.keys().copied().collect();
            let Some((_, error)) = failures.pop_first() else { return Ok(locations) };
            let delay = retry_delays.next().ok_or(error).context(
                "deleted files cannot be identified; start the storage servers, run `epochfs migration wait`, and run \
                 this command again",
            )?;
            tokio::time::sleep(delay).await;
            map = self.get_map().await?;
        }
    }

    /// Returns the files of which a copy of `group` has deleted an extent.
    async fn compare_copies(&self, map: &ClusterMap, group: GroupIndex) -> Result<BTreeSet<DataId>> {
        let row = &map.groups[group.to_usize()];
        let Some(active) = &row.configuration else { return Ok(BTreeSet::new()) };
        // A proposed member may have deleted extents of the tail that it has staged.
        let has_proposed_members = row.proposal.as_ref().is_some_and(|proposal| proposal.members.is_some());
        ensure!(!has_proposed_members, "group {group} is changing its members");
        let mut copies = Vec::new();
        for server_id in list_holder_ids(map, row) {
            let result = self.list_copy(map, server_id, group).await;
            let copy =
                result.with_context(|| format!("cannot list group {group} on {}", get_server_name(map, server_id)))?;
            copies.push(CopyListing { is_member: active.find_member(server_id).is_some(), ..copy });
        }
        let (base_version, mut data_ids) = (active.base_version, BTreeSet::new());
        for source in &copies {
            let has_deleted = |copy: &CopyListing, extent: &Extent| match source.is_complete(base_version) {
                true => copy.has_deleted(extent, base_version),
                // The extent may be superseded, but only by one of the same file.
                false => copy.is_complete(base_version) && !copy.extents.contains_key(&extent.data_id),
            };
            let deleted_extents = source.extents.values().flatten().filter(|extent| {
                !row.may_have_lost(extent.data_id, extent.version)
                    && copies.iter().any(|copy| copy.covers_version(extent.version) && has_deleted(copy, extent))
            });
            data_ids.extend(deleted_extents.map(|extent| extent.data_id));
        }
        Ok(data_ids)
    }

    async fn list_copy(&self, map: &ClusterMap, server_id: ServerId, group: GroupIndex) -> Result<CopyListing> {
        let mut copy = CopyListing::default();
        loop {
            let after_version = copy.covered_versions.last().map_or(Version::ZERO, |range| range.until);
            let build_request = |fence| SurveyExtents { fence, group, after_version };
            let page = self.call_with_current_epoch(map, server_id, build_request).await?.response;
            page.extents.into_iter().for_each(|extent| copy.extents.entry(extent.data_id).or_default().push(extent));
            for range in page.versions {
                match copy.covered_versions.last_mut().filter(|last| last.until == range.after) {
                    Some(last) => last.until = range.until,
                    None => copy.covered_versions.push(range),
                }
            }
            if page.stored_bytes.is_none() {
                return Ok(copy);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochfs_types::{Epoch, ExtentKind};

    use super::*;

    fn create_version(sequence: u64) -> Version {
        Version { epoch: Epoch(1), sequence }
    }

    fn create_extent((sequence, offset): (u64, u64)) -> Extent {
        Extent { version: create_version(sequence), data_id: DataId(1), offset, length: 10, kind: ExtentKind::Data }
    }

    /// Returns whether a copy with `extents` has deleted the one with sequence 5 and offset 0. The base has sequence 7.
    fn has_deleted(last_sequence: u64, extents: &[(u64, u64)]) -> bool {
        let copy = CopyListing {
            is_member: true,
            covered_versions: vec![VersionRange { after: Version::ZERO, until: create_version(last_sequence) }],
            extents: [(DataId(1), extents.iter().copied().map(create_extent).collect())].into(),
        };
        copy.has_deleted(&create_extent((5, 0)), create_version(7))
    }

    #[test]
    fn missing_extent_is_deleted_unless_it_is_uncovered_or_superseded() {
        assert!(has_deleted(9, &[]));
        assert!(has_deleted(9, &[(4, 0), (6, 5), (8, 10)]));
        assert!(!has_deleted(4, &[]));
        assert!(!has_deleted(9, &[(5, 0)]));
        assert!(!has_deleted(9, &[(8, 0)]));
    }
}
