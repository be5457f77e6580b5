//! The encodings of earlier releases do not change.

use epochfs_schema::Schema;
use epochfs_types::FeatureVersion;

use crate::format::record::{JournalRecord, SnapshotRecord};

#[test]
fn stored_records_are_unchanged() {
    Schema::new(FeatureVersion::LATEST)
        .add_type::<JournalRecord>("journal record")
        .add_type::<SnapshotRecord>("snapshot record")
        .assert_compatible("tests/fixtures/stored.schema");
}
