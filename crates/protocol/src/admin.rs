//! Requests of operators to the map service.
