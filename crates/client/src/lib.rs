//! The epochfs client library.
