//! The encodings of earlier releases do not change.

use epochfs_map::MapDelta;
use epochfs_replication::Update;
use epochfs_schema::Schema;
use epochfs_types::FeatureVersion;

use crate::group::StoredReplica;
use crate::startup::ServerRecord;

#[test]
fn records_in_the_store_are_unchanged() {
    Schema::new(FeatureVersion::LATEST)
        .add_type::<StoredReplica>("replica")
        .add_type::<Update>("update")
        .add_type::<ServerRecord>("server record")
        .assert_compatible("fixtures/stored.schema");
}

#[test]
fn map_files_of_earlier_versions_are_unchanged() {
    for version in [FeatureVersion::V1, FeatureVersion::V2, FeatureVersion::V3, FeatureVersion::V4] {
        Schema::new(version).add_type::<MapDelta>("map").assert_compatible(format!("fixtures/map-{version}.schema"));
    }
}
