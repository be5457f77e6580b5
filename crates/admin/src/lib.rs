//! The operator's client: requests to the services, and the operations that are built from them.

mod abandoned_writes;
mod backup;
mod client;
mod client_view;
mod coded_extents;
mod coding;
mod connectivity;
mod copies;
mod creation;
mod credentials;
mod disks;
mod drain;
mod files;
mod leader_links;
mod load_view;
mod member_states;
mod members;
mod missing_data;
mod partial_deletions;
mod restore_fence;
mod restore_report;
#[cfg(test)]
mod schema_tests;
mod status;
mod suggestions;
mod survey;
mod survey_writer;
mod upgrade;
mod verify;
mod verify_fragments;

pub use client::{AdminClient, Service};
pub use client_view::ClientView;
pub use coding::CodingView;
pub use credentials::{CredentialListing, describe_credential};
pub use disks::DiskView;
pub use drain::are_drained;
pub use files::{CodedLocation, DamagedFile, FileLocation, StripeLocation};
pub use load_view::{LoadGrouping, LoadTables, LoadView, rank_loads};
pub use member_states::{AcceptedLoss, LeaderlessStatus};
pub use members::MemberView;
pub use restore_report::MissingDataReport;
pub use status::{MigrationView, ServerView, StatusView};
pub use suggestions::ConfigOption;
pub use upgrade::UpgradeStatus;
pub use verify::{VerifyProblem, VerifyReport};
