//! Authenticated, multiplexed remote procedure calls.
