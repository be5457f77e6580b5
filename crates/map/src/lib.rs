//! The cluster map, the placement function and the planner.
//!
//! Invariant: this crate uses no clock, random source or I/O.

mod cluster_map;
mod coding;
mod credentials;
mod group;
mod placement;
mod planner;
pub mod quorums;
mod repair_reserve;
mod routing;
mod spares;

pub use cluster_map::{ClusterMap, Exclusion, Maintenance, MapDelta, MigrationSettings, Server, ServerState};
pub use coding::{CodingSettings, HolderPlacement, WidthLimit};
pub use credentials::{Credential, CredentialKind, CredentialTable, Revocation};
pub use group::{
    Configuration, DataLoss, ExistingFiles, FormerMember, Group, Member, PastRange, Proposal, SkippedMember,
};
pub use placement::Layout;
pub use planner::{
    Candidate, GroupPlacement, compute_pool_bytes, compute_replica_quotas, limit_weights, plan_placement, round_shares,
};
pub use repair_reserve::RepairReserve;
pub use routing::{Route, RoutingDelta, RoutingMap, RoutingServer};
pub use spares::{iter_spares, rank_spares};
