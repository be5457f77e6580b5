//! Tests of the public interface, over TCP and TLS.

mod authentication;
mod calls;
mod fixture;
mod leader_discovery;
