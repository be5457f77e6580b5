//! Requests of clients and operators to the metadata service.
