//! The encodings of earlier releases do not change.

use epochfs_schema::Schema;
use epochfs_types::FeatureVersion;

use crate::backup::survey::BackupSurvey;

#[test]
fn survey_of_a_backup_is_unchanged() {
    Schema::new(FeatureVersion::LATEST).add_type::<BackupSurvey>("survey").assert_compatible("fixtures/stored.schema");
}
