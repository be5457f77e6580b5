//! The encodings of earlier releases do not change.

use epochfs_protocol::Method;
use epochfs_schema::{Schema, add_methods};
use epochfs_types::FeatureVersion;

use crate::replica::UpdatePart;
use crate::state::{MapState, StateUpdate};
use crate::witnesses::GetConfirmedLeader;

#[test]
fn state_and_log_of_earlier_versions_are_unchanged() {
    for version in [FeatureVersion::V1, FeatureVersion::V2, FeatureVersion::V3, FeatureVersion::V4] {
        Schema::new(version)
            .add_type::<MapState>("state")
            .add_type::<StateUpdate>("update")
            .add_type::<UpdatePart>("log entry")
            .assert_compatible(format!("fixtures/stored-{version}.schema"));
    }
}

#[test]
fn methods_of_version_4_are_unchanged() {
    let mut schema = Schema::new(FeatureVersion::V4);
    add_methods! { schema: GetConfirmedLeader, }
    schema.assert_compatible("fixtures/methods-4.schema");
}
