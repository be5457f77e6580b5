//! Tests of whole clusters: real processes, sockets, files and mounts, driven as an operator drives them.

mod coded_space;
mod coding;
mod credentials;
mod cycle;
mod deployment;
mod diagnosis;
mod drain;
mod encryption;
mod failures;
mod idle_connections;
mod main_job;
mod map_restore;
mod member_restarts;
mod metadata;
mod monitoring;
mod old_disks;
mod recovery;
mod roles;
mod space;
#[path = "../support/mod.rs"]
mod support;
mod workload;
