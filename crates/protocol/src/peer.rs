//! Requests of storage servers to each other.
