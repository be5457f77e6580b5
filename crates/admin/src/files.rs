//! Relates files to placement groups and servers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochfs_map::{ClusterMap, ExistingFiles, Layout, ServerState};
use epochfs_protocol::admin::{DiscardLostData, ListCorruptData, ListDamagedGroups};
use epochfs_protocol::coding::ListDamagedCodedGroups;
use epochfs_protocol::metadata::{Attributes, FileCursor, InodeId, ListFiles, PrepareDataLoss, ResolvePath};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, GroupIndex, PARITY_COUNT, ServerId, Version};
use serde::{Deserialize, Serialize};

use crate::coded_extents::{DegradedExtent, ExtentLists};
use crate::{AdminClient, Service};

/// Time for which `locate` waits for the primaries. The placement of the copies is useful without them too.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

/// The placement of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileLocation {
    /// Path from the file system's root.
    pub path: String,
    /// The epoch of the map that was used.
    pub epoch: u64,
    /// The file's size.
    pub size_bytes: u64,
    /// Identifies the file's contents on the storage servers.
    pub data_id: DataId,
    /// Bytes per stripe.
    pub stripe_size_bytes: u32,
    /// Stripes of the whole file, including holes.
    pub stripe_count: u64,
    /// The requested stripes.
    pub stripes: Vec<StripeLocation>,
}

/// The placement of one stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StripeLocation {
    /// Index of the stripe in the file.
    pub index: u64,
    /// File offset of its first byte.
    pub offset: u64,
    /// Its placement group.
    pub group: GroupIndex,
    /// Names of the group's members, primary first.
    pub servers: Vec<String>,
    /// Names of the servers that still hold the group's older data, during a migration.
    pub former_servers: Vec<String>,
    /// The parts that are stored as fragments, and not on the members. `None` if the primary did not list them.
    pub coded_extents: Option<Vec<CodedLocation>>,
}

/// The placement of one coded write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodedLocation {
    /// The file offsets that later writes have not replaced.
    pub ranges: Vec<Range<u64>>,
    /// Names of the servers that hold its fragments. The last two have the parity.
    pub holders: Vec<String>,
}

/// A file with stripes in groups in which some data has no copy on a server that is up, with unrepairable blocks,
/// with coded extents that have too few fragments, or with saved writes that only a skipped server has.
#[derive(Clone, Debug, Serialize)]
pub struct DamagedFile {
    /// Path from the file system's root.
    pub path: String,
    /// The file's size.
    pub size_bytes: u64,
    /// Number of its stripes that are in such groups or have such extents.
    pub damaged_stripe_count: u64,
    /// Whether some of that data stays unreadable even if all servers return.
    pub is_lost: bool,
    /// Servers that are unreachable or lack a disk, and whose return may make the data readable.
    pub down_servers: BTreeSet<String>,
    /// Skipped servers that keep saved writes of the file, whose ranges read as older data or zeros.
    pub diverged_servers: BTreeSet<String>,
}

/// The coded extents of one file and group that have too few fragments.
#[derive(Default)]
struct CodedDamage {
    /// One file offset in each extent.
    offsets: Vec<u64>,
    is_lost: bool,
    down_servers: BTreeSet<String>,
}

/// The servers that are down and needed, by group and file. An entry without a file applies to all.
type GroupDamage = BTreeMap<(GroupIndex, Option<DataId>), Vec<String>>;

impl AdminClient {
    /// Returns up to `max_stripe_count` stripes, from the one that contains `offset`, of the file at `path`.
    pub async fn locate_file(&self, path: &Path, offset: u64, max_stripe_count: usize) -> Result<FileLocation> {
        let names = split_path(path)?;
        let name_count = names.len();
        let request = ResolvePath { session_id: None, start_id: InodeId::ROOT, names };
        let resolved = self.call_service(Service::Metadata, &request).await?;
        let resolved = resolved.with_context(|| format!("cannot find {} in the file system", path.display()))?;
        ensure!(
            resolved.resolved_count as usize == name_count,
            "{} leads through a symbolic link; pass a path in a mount",
            path.display()
        );
        ensure!(resolved.attributes.contents.is_some(), "{} is not a regular file", path.display());
        let location = self.locate_contents(&resolved.attributes, offset, max_stripe_count).await?;
        Ok(FileLocation { path: Path::new("/").join(path).display().to_string(), ..location })
    }

    /// Like [`Self::locate_file`], for the file that has `attributes`. The result has no path.
    pub async fn locate_contents(
        &self,
        attributes: &Attributes,
        offset: u64,
        max_stripe_count: usize,
    ) -> Result<FileLocation> {
        let layout = attributes.contents.context("it is not a regular file")?.layout;
        let map = self.get_map().await?;
        let (size_bytes, stripe_size) = (attributes.size, u64::from(layout.stripe_size_bytes));
        let stripe_count = size_bytes.div_ceil(stripe_size);
        let indexes = (offset / stripe_size..stripe_count).take(max_stripe_count);
        let groups =
            Vec::from_iter(indexes.clone().map(|index| layout.get_group(index * stripe_size, map.groups.len() as u32)));
        let extent_lists = if map.coding.was_enabled {
            let listing = self.list_coded_extents(&map, &groups, Some(layout.data_id));
            tokio::time::timeout(LISTING_TIMEOUT, listing).await.unwrap_or_default()
        } else {
            groups.into_iter().map(|group| (group, Ok(Vec::new()))).collect()
        };
        Ok(FileLocation {
            path: String::new(),
            epoch: map.epoch.0,
            size_bytes,
            data_id: layout.data_id,
            stripe_size_bytes: layout.stripe_size_bytes,
            stripe_count,
            stripes: indexes.map(|index| locate_stripe(&map, &extent_lists, layout, index)).collect(),
        })
    }

    /// Returns the files that have stripes in damaged groups, ordered by path.
    pub async fn list_damaged_files(&self) -> Result<Vec<DamagedFile>> {
        let damaged_groups = self.call_service(Service::Map, &ListDamagedGroups).await?;
        let mut damage: GroupDamage =
            damaged_groups.into_iter().map(|row| ((row.group, None), row.down_server_names)).collect();
        damage.retain(|_, _| is_safeguard_enabled(Safeguard::DamagedGroupList));
        let map = self.get_map().await?;
        let rows = &map.groups;
        for row in self.call_service(Service::Map, &ListCorruptData).await? {
            damage.entry((row.location.group, row.location.data_id)).or_insert(row.down_server_names);
        }
        let coded_damage = self.find_coded_damage(&map, &mut damage).await?;
        let abandoned_writes = self.find_abandoned_writes(&map).await;
        let has_damage = !damage.is_empty()
            || !abandoned_writes.is_empty()
            || !coded_damage.is_empty()
            || rows.iter().any(|row| row.data_loss.is_some());
        if has_damage && let Some(refusal) = self.fetch_namespace_refusal().await? {
            bail!("the damaged files cannot be listed: {refusal}");
        }
        let (mut files, mut next_cursor) = (Vec::new(), has_damage.then(FileCursor::default));
        while let Some(cursor) = next_cursor {
            let page = self.call_service(Service::Metadata, &ListFiles { cursor }).await??;
            next_cursor = page.next_cursor;
            for listed in page.files {
                let path = format_path(&listed.path);
                let mut file = DamagedFile {
                    path,
                    size_bytes: listed.size,
                    damaged_stripe_count: 0,
                    is_lost: false,
                    down_servers: BTreeSet::new(),
                    diverged_servers: BTreeSet::new(),
                };
                for (group, stripe_count) in count_stripes_by_group(listed.layout, listed.size, rows.len() as u32) {
                    let is_discarded = rows[group.to_usize()].may_have_lost(listed.layout.data_id, Version::ZERO);
                    let down_servers =
                        damage.get(&(group, None)).or_else(|| damage.get(&(group, Some(listed.layout.data_id))));
                    let coded = coded_damage.get(&(group, listed.layout.data_id));
                    file.is_lost |= coded.is_some_and(|coded| coded.is_lost);
                    file.down_servers.extend(coded.into_iter().flat_map(|coded| coded.down_servers.clone()));
                    let diverged_servers =
                        [None, Some(listed.layout.data_id)].map(|id| abandoned_writes.get(&(group, id)));
                    file.diverged_servers.extend(diverged_servers.into_iter().flatten().flatten().cloned());
                    if is_discarded || down_servers.is_some() || diverged_servers != [None; 2] {
                        file.damaged_stripe_count += stripe_count;
                        file.is_lost |= is_discarded || down_servers.is_some_and(Vec::is_empty);
                        file.down_servers.extend(down_servers.into_iter().flatten().cloned());
                    } else if let Some(CodedDamage { offsets, .. }) = coded {
                        let stripe_size = u64::from(listed.layout.stripe_size_bytes);
                        file.damaged_stripe_count +=
                            BTreeSet::from_iter(offsets.iter().map(|offset| offset / stripe_size)).len() as u64;
                    }
                }
                files.extend((file.damaged_stripe_count > 0).then_some(file));
            }
        }
        files.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(files)
    }

    /// Returns the damaged coded extents. Adds to `damage` the groups that may have some, but cannot list them.
    async fn find_coded_damage(
        &self,
        map: &ClusterMap,
        damage: &mut GroupDamage,
    ) -> Result<BTreeMap<(GroupIndex, DataId), CodedDamage>> {
        let mut groups = self.call_service(Service::Map, &ListDamagedCodedGroups).await?;
        groups.retain(|group| {
            !damage.contains_key(&(*group, None)) && is_safeguard_enabled(Safeguard::DamagedExtentReport)
        });
        let mut coded_damage = BTreeMap::<_, CodedDamage>::new();
        let add_extent = |degraded: DegradedExtent| {
            if degraded.is_damaged() {
                let DegradedExtent { extent, unreachable_names, lost_count, .. } = degraded;
                let entry = coded_damage.entry((extent.descriptor.group, extent.descriptor.data_id)).or_default();
                entry.offsets.extend(extent.ranges.first().map(|range| range.start));
                entry.is_lost |= lost_count > PARITY_COUNT;
                entry.down_servers.extend(unreachable_names);
            }
        };
        let unlisted_groups = self.find_degraded_extents(groups, add_extent).await?;
        let down_servers = map.servers.values().filter(|server| server.is_in_service() && !server.is_reachable());
        let down_names = Vec::from_iter(down_servers.map(|server| server.name.clone()));
        for (group, reason) in unlisted_groups {
            ensure!(!down_names.is_empty(), "group {group} may have damaged files, but {reason}; see `epochfs status`");
            damage.insert((group, None), down_names.clone());
        }
        Ok(coded_damage)
    }

    /// Returns [`DiscardLostData::damaged_extents`]. It omits the groups that no primary lists.
    async fn list_discardable_extents(&self) -> Result<Vec<(GroupIndex, Version)>> {
        let (map, mut extents) = (self.get_map().await?, Vec::new());
        if !map.coding.was_enabled {
            return Ok(extents);
        }
        let mut groups = BTreeSet::from_iter(self.call_service(Service::Map, &ListDamagedCodedGroups).await?);
        for damaged in self.call_service(Service::Map, &ListDamagedGroups).await? {
            groups.remove(&damaged.group);
        }
        let add_extent = |DegradedExtent { extent, lost_count, .. }| {
            let (group, receipts) = (extent.descriptor.group, extent.descriptor.receipts.iter());
            let holders = receipts.map(|receipt| map.servers.get(&receipt.server_id));
            if lost_count > PARITY_COUNT
                && holders.filter(|row| row.is_none_or(|row| row.state == ServerState::Lost)).count() <= PARITY_COUNT
                && !map.groups[group.to_usize()].discarded_versions.contains(&extent.version)
                && extents.len() < DiscardLostData::MAX_EXTENT_COUNT
            {
                extents.push((group, extent.version));
            }
        };
        self.find_degraded_extents(Vec::from_iter(groups), add_extent).await?;
        Ok(extents)
    }

    /// Lets the groups that have lost the last copy of some data continue, and returns their number.
    ///
    /// It is refused if that erases a copy of unknown age, unless it `erases_suspected_copies`.
    pub async fn discard_lost_data(&self, erases_suspected_copies: bool) -> Result<u32> {
        let damaged_extents = self.list_discardable_extents().await?;
        loop {
            let epoch = self.get_status().await?.epoch;
            let groups = self.list_lost_groups().await?.into_iter();
            let names = Vec::from_iter(BTreeSet::from_iter(groups.flat_map(|group| group.suspected_server_names)));
            ensure!(
                names.is_empty() || erases_suspected_copies,
                "this would erase the only data of some groups on {0}, whose disks are copies of unknown age and may \
                 be intact. To use that data, run `epochfs server continue-without {0} --accept-stale-data`. To get \
                 EIO instead of possibly outdated data, pass --erase-suspected-copies",
                names.join(" ")
            );
            let files = self.call_metadata(&PrepareDataLoss).await?;
            ensure!(
                files.generations.len() <= ExistingFiles::MAX_GENERATION_COUNT,
                "more than {} files that have been shrunk are open for writing without a lease; stop their programs, \
                 or evict their clients, which `epochfs client list` shows",
                ExistingFiles::MAX_GENERATION_COUNT
            );
            let request =
                DiscardLostData { epoch, files, damaged_extents: damaged_extents.clone(), erases_suspected_copies };
            if let Some(group_count) = self.call_service(Service::Map, &request).await? {
                return Ok(group_count);
            }
        }
    }
}

/// Escapes a `path` that is not UTF-8, because replacement characters would merge names that differ only in invalid bytes.
pub(crate) fn format_path(path: &[u8]) -> String {
    String::from_utf8(path.to_vec()).unwrap_or_else(|_| path.escape_ascii().to_string())
}

fn split_path(path: &Path) -> Result<Vec<Vec<u8>>> {
    let mut names = Vec::new();
    for component in path.components() {
        match component {
            Component::Normal(name) => names.push(name.as_bytes().to_vec()),
            Component::ParentDir => {
                bail!("{} contains \"..\"; pass a path in a mount, or one from the root", path.display())
            }
            _ => {}
        }
    }
    Ok(names)
}

/// Returns each group that a file of `size` bytes uses, with its number of stripes. Stripes cycle through the groups.
pub(crate) fn count_stripes_by_group(
    layout: Layout,
    size: u64,
    group_count: u32,
) -> impl Iterator<Item = (GroupIndex, u64)> {
    let stripe_size = u64::from(layout.stripe_size_bytes);
    let stripe_count = size.div_ceil(stripe_size);
    let count_stripes = move |index: u64| (stripe_count - index).div_ceil(group_count.into());
    (0..stripe_count.min(group_count.into()))
        .map(move |index| (layout.get_group(index * stripe_size, group_count), count_stripes(index)))
}

fn locate_stripe(map: &ClusterMap, extent_lists: &ExtentLists, layout: Layout, index: u64) -> StripeLocation {
    let offset = index * u64::from(layout.stripe_size_bytes);
    let group = layout.get_group(offset, map.groups.len() as u32);
    let row = &map.groups[group.to_usize()];
    let members = row.configuration.iter().flat_map(|configuration| configuration.members);
    let coded_extents = extent_lists.get(&group).and_then(|list| list.as_ref().ok()).map(|extents| {
        let stripe_range = layout.get_stripe_range(offset);
        let extents = extents
            .iter()
            .filter(|extent| extent.ranges.first().is_some_and(|range| stripe_range.contains(&range.start)));
        let locations = extents.map(|extent| CodedLocation {
            ranges: extent.ranges.clone(),
            holders: extent.descriptor.receipts.iter().map(|receipt| get_server_name(map, receipt.server_id)).collect(),
        });
        locations.collect()
    });
    StripeLocation {
        coded_extents,
        index,
        offset,
        group,
        servers: members.map(|member| get_server_name(map, member.server_id)).collect(),
        former_servers: row.former_members.iter().map(|member| get_server_name(map, member.server_id)).collect(),
    }
}

pub(crate) fn get_server_name(map: &ClusterMap, server_id: ServerId) -> String {
    map.servers.get(&server_id).map_or_else(|| format!("server {server_id}"), |server| server.name.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripe_counts_equal_those_of_the_placement_function() {
        let layout = Layout { data_id: DataId(9), stripe_size_bytes: 65_536 };
        for size in [0, 1, 65_536, 5 * 65_536, 17 * 65_536 + 1] {
            let mut expected = BTreeMap::new();
            (0..size).step_by(65_536).for_each(|offset| *expected.entry(layout.get_group(offset, 5)).or_insert(0) += 1);
            assert_eq!(count_stripes_by_group(layout, size, 5).collect::<BTreeMap<_, _>>(), expected);
        }
    }
}
