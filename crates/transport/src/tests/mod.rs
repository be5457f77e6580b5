//! Tests with a paused clock, over in-memory streams, with peers that violate the protocol or stop.

mod decoder;
mod grants;
mod handshake;
mod limits;
mod network;
mod partitions;
mod queue_reports;
mod service_load;
