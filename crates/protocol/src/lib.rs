//! Messages of the epochfs wire protocol.
//!
//! A message is encoded with postcard, so the order of fields and variants is part of the protocol. File data travels
//! beside a message as its payload, and never passes through serde.
//!
//! | Method IDs | Module |
//! |---|---|
//! | 100 to 199 | [`storage`]: clients to storage servers |
//! | 200 to 299 | [`peer`]: storage servers to each other |
//! | 300 to 399 | [`map`]: nodes and clients to the map service; 340 is in [`map_offer`], and 370 in [`credentials`] |
//! | 400 to 499 | [`admin`]: operators to the map service; 470 and 471 are in [`credentials`] |
//! | 500 to 599 | [`metadata`]: clients and operators to the metadata service |
//! | 600 to 699 | [`reclamation`]: storage servers to the metadata service |
//! | 700 to 799 | [`raft`]: operators to either service; 730 to 732 are in [`service`]; from 750, the members of a service to each other |
//! | 180 to 189, 280 to 289, 380 to 389, 480 to 489 | [`coding`]: the same parties, about coded extents |
//! | 160, 620 | [`allocation`]: the metadata service and storage servers to each other, about reserved space |
//! | 170, 171, 173, 505 to 507 | [`claims`]: clients and the metadata service to storage servers, and clients to that service |
//! | 190 to 199, 360, 361 | [`disks`]: operators to storage servers, and those to the map service |
//! | 350 to 359 | [`namespace`]: the metadata service and operators to the map service |
//! | 10,100 to 10,199 | [`relay`]: the methods from 100 to 199, through another storage server |
//! | 10,203 to 10,206 | [`peer_relay`]: the methods from 203 to 206, through another storage server |

pub mod admin;
pub mod allocation;
pub mod claims;
pub mod coding;
pub mod credentials;
pub mod disks;
pub mod extent_survey;
pub mod map;
pub mod map_offer;
pub mod metadata;
mod method;
pub mod namespace;
pub mod peer;
pub mod peer_relay;
pub mod raft;
pub mod reclamation;
pub mod relay;
pub mod service;
pub mod skipped_members;
pub mod storage;

pub use method::{LeaderResponse, Method, NotLeader, Role};
