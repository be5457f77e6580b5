//! Lists what the groups store, so that the restore of a namespace backup can tell lost data from holes.

use std::sync::Arc;

use epochfs_protocol::extent_survey::SurveyExtents;
use epochfs_protocol::peer::ExtentList;
use epochfs_protocol::storage::{FileSurvey, GroupSurvey, Refusal, SurveyGroups};
use epochfs_types::{DataId, ExtentKind, GroupIndex, MAX_FILE_SIZE_BYTES, Version, VersionRange};

use crate::migration::transfer::ExtentFilter;
use crate::migration::transfer_source::list_lowest_extents;
use crate::node::Node;

impl Node {
    pub async fn handle_survey_groups(self: Arc<Self>, request: SurveyGroups) -> Result<Vec<GroupSurvey>, Refusal> {
        self.check_group_indexes(&Vec::from_iter(request.groups.iter().map(|(group, _)| *group)))?;
        self.admit_request(&request.fence).await.map_err(|refusal| self.attach_delta(&request.fence, refusal))?;
        let mut surveys = Vec::new();
        for (group, after_version) in request.groups {
            surveys.push(self.survey_group(group, after_version));
            tokio::task::yield_now().await;
        }
        self.check_fence(&request.fence).map_err(|refusal| self.attach_delta(&request.fence, refusal))?;
        Ok(surveys)
    }

    pub async fn handle_survey_extents(self: Arc<Self>, request: SurveyExtents) -> Result<ExtentList, Refusal> {
        let SurveyExtents { fence, group, after_version } = request;
        self.check_group_indexes(&[group])?;
        self.admit_request(&fence).await?;
        let versions = vec![VersionRange { after: after_version, until: Version::MAX }];
        Ok(list_lowest_extents(&self.groups.lock(group), versions, &ExtentFilter::All))
    }

    fn survey_group(&self, group: GroupIndex, after_version: Option<Version>) -> GroupSurvey {
        let locked = self.groups.lock(group);
        let is_complete = locked.get_installed_configuration().is_some() && locked.get_gaps().is_empty();
        let mut survey = GroupSurvey { is_complete, log_end: locked.get_log_end(), files: Vec::new() };
        let Some(after_version) = after_version else { return survey };
        let data_ids = locked.extents.list_data_ids();
        drop(locked);
        survey.files.extend(data_ids.into_iter().filter_map(|data_id| self.survey_file(group, data_id, after_version)));
        survey.files.sort_unstable_by_key(|file| file.data_id);
        survey
    }

    /// Returns `None` if the file has no extent, or only staged ones.
    fn survey_file(&self, group: GroupIndex, data_id: DataId, after_version: Version) -> Option<FileSurvey> {
        let pieces = self.groups.lock(group).extents.resolve_range(data_id, 0..MAX_FILE_SIZE_BYTES);
        let mut file = FileSurvey { data_id, data_end_offset: 0, discarded_ranges: Vec::new() };
        for (range, stored) in &pieces {
            let extent = stored.get_extent();
            match extent.kind {
                ExtentKind::Data | ExtentKind::Coded => file.data_end_offset = range.end,
                ExtentKind::Tombstone if extent.version > after_version => file.discarded_ranges.push(range.clone()),
                ExtentKind::Tombstone => {}
            }
        }
        (!pieces.is_empty()).then_some(file)
    }
}
