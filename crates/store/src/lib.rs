//! The log-structured, checksummed extent store.
