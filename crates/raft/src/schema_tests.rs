//! The encodings of earlier releases do not change.

use epochfs_protocol::Method;
use epochfs_schema::{Schema, add_methods};
use epochfs_types::FeatureVersion;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest};

use crate::log::fences::Fences;
use crate::log::incarnations::Incarnations;
use crate::peer::messages::*;
use crate::types::{Entry, StoredMembership, TypeConfig, Vote};

#[test]
fn methods_of_version_4_are_unchanged() {
    let mut schema = Schema::new(FeatureVersion::V4);
    add_methods! {
        schema:
        Describe, Addressed<AppendEntriesRequest<TypeConfig>>, Addressed<RequestVote>, Addressed<SendChunk>,
        Addressed<InstallSnapshot>, Addressed<TransferLeaderRequest<TypeConfig>>, FenceMembers,
        Addressed<ConfirmVote>, Incarnations, ReportFull,
    }
    schema.assert_compatible("fixtures/methods-4.schema");
}

#[test]
fn stored_records_are_unchanged() {
    Schema::new(FeatureVersion::LATEST)
        .add_type::<Entry>("entry")
        .add_type::<Vote>("vote")
        .add_type::<StoredMembership>("membership")
        .add_type::<Fences>("fences")
        .add_type::<Incarnations>("incarnations")
        .assert_compatible("fixtures/stored.schema");
}
