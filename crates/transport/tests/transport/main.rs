//! Tests of the public interface, over TCP and TLS.

mod authentication;
mod calls;
mod fixture;
mod forwarding;
mod leader_discovery;
