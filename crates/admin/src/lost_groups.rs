//! Checks the map's list of groups with lost data against their members.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use epochfs_map::{ClusterMap, Member};
use epochfs_protocol::admin::{DamagedGroup, ListDamagedGroups};
use epochfs_protocol::storage::SurveyGroups;
use epochfs_types::GroupIndex;

use crate::copies::RETRY_DELAYS;
use crate::{AdminClient, Service};

/// Returns whether all members of `group` have been running since the activation, so that none can have an old disk.
fn has_running_members(map: &ClusterMap, group: GroupIndex) -> bool {
    let is_running = |member: &Member| {
        map.servers
            .get(&member.server_id)
            .is_some_and(|row| row.incarnation == member.incarnation && row.is_reachable())
    };
    map.groups[group.to_usize()].configuration.as_ref().is_some_and(|active| active.members.iter().all(is_running))
}

impl AdminClient {
    /// Returns the groups in which some data has no holder.
    ///
    /// It waits, and then fails, while a member of one has no gaps. The map has yet to get that member's report.
    pub(crate) async fn list_lost_groups(&self) -> Result<Vec<DamagedGroup>> {
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            let mut lost_groups = self.call_service(Service::Map, &ListDamagedGroups).await?;
            lost_groups.retain(|row| row.down_server_names.is_empty());
            let mut map = self.get_map().await?;
            let groups = lost_groups.iter().map(|row| row.group).filter(|group| has_running_members(&map, *group));
            let groups = Vec::from_iter(groups);
            let build_request = |fence, groups: Vec<GroupIndex>| SurveyGroups {
                fence,
                groups: groups.into_iter().map(|group| (group, None)).collect(),
            };
            let surveys = self.call_members(&mut map, &groups, build_request).await?.into_values().flatten();
            let holders = surveys.filter(|(_, survey)| survey.as_ref().is_ok_and(|survey| survey.is_complete));
            let names = Vec::from_iter(BTreeSet::from_iter(holders.map(|(name, _)| name)));
            if names.is_empty() {
                return Ok(lost_groups);
            }
            let delay = retry_delays.next().with_context(|| {
                format!(
                    "the map has no copy of some groups, but {} have all of their versions; run `epochfs migration \
                     wait`, and run this command again",
                    names.join(" ")
                )
            })?;
            tokio::time::sleep(delay).await;
        }
    }
}
