//! Tests of the data client against storage servers whose replies the tests choose.

mod reads;
mod servers;
mod truncations;
mod writes;
