//! The replicated service that owns the namespace, sessions, leases and locks.
