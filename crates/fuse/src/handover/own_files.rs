//! A successor must not use the mount that it will serve. Its requests would wait for itself.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::{fs, io};

use procfs::process::{MMapPath, Process};
use rustix::fs::{AtFlags, CWD, StatxFlags};

use super::HandoverError;

/// Returns the major and the minor number of the device of `path`, without a request.
fn read_device(path: impl AsRef<Path>) -> io::Result<(u32, u32)> {
    let status = rustix::fs::statx(CWD, path.as_ref(), AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

/// Closes this process's inherited descriptors of the mount at `mount_point`, and fails for any other use of that mount.
#[allow(unsafe_code)]
pub(super) fn release_own_files(mount_point: &Path) -> Result<(), HandoverError> {
    let device = read_device(mount_point)?;
    let mappings = Process::myself().and_then(|process| process.maps()).map_err(io::Error::other)?;
    for mapping in mappings.into_iter().filter(|mapping| (mapping.dev.0 as u32, mapping.dev.1 as u32) == device) {
        if let MMapPath::Path(path) = mapping.pathname {
            return Err(HandoverError::Refused(format!(
                "this executable or its library {} is in the mount that it would serve. Copy it to a local disk",
                path.display()
            )));
        }
    }
    for entry in Vec::from_iter(fs::read_dir("/proc/self/fd")?) {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.parse::<RawFd>().ok());
        let Some(number) = number.filter(|_| read_device(entry.path()).ok() == Some(device)) else { continue };
        if number <= io::stderr().as_raw_fd() {
            return Err(HandoverError::Refused(format!(
                "descriptor {number} of this process is a file in the mount that it would serve. Redirect it elsewhere"
            )));
        }
        // SAFETY: this process has opened no file of the mount, so nothing owns the descriptor.
        drop(unsafe { OwnedFd::from_raw_fd(number) });
    }
    Ok(())
}
