//! A [`Disk`] in place of a directory that cannot be opened, or that has been closed.

use std::io;
use std::sync::Arc;

use crate::{Disk, DiskFile, DiskSpace};

/// Each of its operations fails.
#[derive(Debug)]
pub struct UnavailableDisk {
    /// The directory's name.
    pub name: String,
    /// The message of each error.
    pub reason: String,
}

impl UnavailableDisk {
    fn create_error<T>(&self) -> io::Result<T> {
        Err(io::Error::other(self.reason.clone()))
    }
}

impl Disk for UnavailableDisk {
    fn open_file(&self, _: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.create_error()
    }

    fn is_placeholder(&self) -> bool {
        true
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.create_error()
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        self.create_error()
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        self.create_error()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.create_error()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.create_error()
    }

    fn get_name(&self) -> String {
        self.name.clone()
    }
}
