//! Tests of the store through its public interface.

mod concurrency;
mod crashes;
mod damage;
mod directories;
mod extents;
mod fixtures;
mod host;
mod old_directories;
mod reference;
mod space;
mod support;
