//! The encodings of earlier releases do not change.

use epochfs_protocol::Method;
use epochfs_schema::{Schema, add_methods};
use epochfs_types::DataId;

use super::*;
use crate::state::attributes::ExtendedAttributes;
use crate::state::directory::Entry;
use crate::state::inode::Inode;
use crate::state::open_file::{FileStatus, Holder};
use crate::state::sessions::Session;
use crate::witness_probe::ProbeMapService;

#[test]
fn rows_log_and_backups_of_earlier_versions_are_unchanged() {
    for version in [FeatureVersion::V1, FeatureVersion::V2, FeatureVersion::V3, FeatureVersion::V4] {
        Schema::new(version)
            .add_type::<Command>("log entry")
            .add_type::<Part>("backup part")
            .add_type::<Header>("header")
            .add_type::<Inode>("inode")
            .add_type::<Vec<Entry>>("bucket")
            .add_type::<ExtendedAttributes>("extended attributes")
            .add_type::<Option<DataId>>("deletion")
            .add_type::<Session>("session")
            .add_type::<(RequestId, Result<Outcome, MetadataError>)>("slot")
            .add_type::<Holder>("holder")
            .add_type::<FileStatus>("file status")
            .add_type::<Vec<AdjustedPath>>("restore report")
            .assert_compatible(format!("fixtures/stored-{version}.schema"));
    }
}

#[test]
fn methods_of_version_4_are_unchanged() {
    let mut schema = Schema::new(FeatureVersion::V4);
    add_methods! { schema: ProbeMapService, }
    schema.assert_compatible("fixtures/methods-4.schema");
}
