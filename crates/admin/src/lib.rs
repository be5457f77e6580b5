//! The operator's client: requests to the services, and the operations that are built from them.

mod abandoned_writes;
mod backup;
mod client;
mod coded_extents;
mod copies;
mod creation;
mod credentials;
mod disks;
mod drain;
mod files;
mod lost_groups;
mod members;
#[cfg(test)]
mod schema_tests;
mod state_comparison;
mod status;
mod suggestions;
mod upgrade;
mod verify;

pub use backup::restore_report::MissingDataReport;
pub use client::{AdminClient, Service};
pub use credentials::{CredentialListing, describe_credential};
pub use disks::DiskView;
pub use drain::are_drained;
pub use files::{CodedLocation, DamagedFile, FileLocation, StripeLocation};
pub use members::MemberView;
pub use status::client_view::ClientView;
pub use status::coding::CodingView;
pub use status::directory_overview::{CheckpointView, DirectoryOverview, QuotaView};
pub use status::load_view::{LoadGrouping, LoadTables, LoadView, rank_loads};
pub use status::member_states::{AcceptedLoss, LeaderlessStatus};
pub use status::view::{MigrationView, ServerView, StatusView};
pub use suggestions::ConfigOption;
pub use upgrade::UpgradeStatus;
pub use verify::groups::{VerifyProblem, VerifyReport};
