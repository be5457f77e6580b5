//! Tests of the store through its public interface.

mod concurrency;
mod crashes;
mod damage;
mod descriptors;
mod directories;
mod extents;
mod failed_directories;
mod file_systems;
mod first_directory;
mod fixtures;
mod fragments;
mod host;
mod old_directories;
mod reference;
mod sectors;
mod space;
mod support;
