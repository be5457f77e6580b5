//! Tests of the data client against storage servers whose replies the tests choose.

mod coded_reads;
mod coded_writes;
mod decoding;
mod reads;
mod servers;
mod slow_connections;
mod truncations;
mod writes;
