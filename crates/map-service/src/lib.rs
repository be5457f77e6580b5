//! The replicated service that owns the cluster map.
