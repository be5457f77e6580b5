//! Mounts as `fuseblk` on an empty loop device. Up to Linux 7.3, only such a mount learns of `syncfs` and `sync`.
//!
//! See `journal/design/syncfs.md`.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{CWD, FileType, MemfdFlags, Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags};

const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// The size of `struct loop_config`, and the offset of its `info.lo_flags`, in 32-bit words. It starts with the descriptor.
const CONFIG_WORD_COUNT: usize = 76;
const FLAGS_WORD_INDEX: usize = 15;
/// An attempt fails when another process has taken the same free device.
const MAX_ATTEMPT_COUNT: usize = 1000;

/// Returns a loop device that the kernel frees when it is neither open nor mounted.
#[allow(unsafe_code)]
fn open_loop_device() -> io::Result<File> {
    let control = File::options().read(true).write(true).open("/dev/loop-control")?;
    let backing_file = rustix::fs::memfd_create("epochfs", MemfdFlags::CLOEXEC)?;
    let mut config = [0u32; CONFIG_WORD_COUNT];
    (config[0], config[FLAGS_WORD_INDEX]) = (backing_file.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
    let check_result = |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    for _ in 0..MAX_ATTEMPT_COUNT {
        // SAFETY: the request has no argument.
        let number = check_result(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let result = File::options().read(true).write(true).open(format!("/dev/loop{number}")).and_then(|device| {
            // SAFETY: `config` has the size of the request's argument, which the kernel only reads.
            check_result(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr()) }).map(|_| device)
        });
        if !result.as_ref().is_err_and(|error| matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO))) {
            return result;
        }
    }
    Err(io::Error::from_raw_os_error(libc::EBUSY))
}

/// Mounts a new loop device at `mount_point`. The mount table shows `source_name` as an absolute path.
pub fn mount_loop_device(source_name: &str, mount_point: &Path, flags: MountFlags, data: &CStr) -> io::Result<()> {
    let (device, source) = (open_loop_device()?, Path::new("/").join(source_name));
    let target = rustix::fs::open(mount_point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    // The source must be the device's path. In this thread's own root, that is the path by which `mount` and `df` know it.
    let mount = || {
        enter_empty_root()?;
        std::fs::create_dir_all(source.parent().unwrap_or(&source))?;
        rustix::fs::mknodat(CWD, &source, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device.metadata()?.rdev())?;
        rustix::process::fchdir(&target)?;
        Ok(rustix::mount::mount(&source, ".", "fuseblk.epochfs", flags, data)?)
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, mount)?.join().expect("mounting does not panic")
    })
}

/// Makes a new tmpfs the root of the calling thread alone. It is attached nowhere, and ends with the thread.
#[allow(unsafe_code)]
fn enter_empty_root() -> io::Result<()> {
    // SAFETY: the flag only gives this thread its own root, working directory and umask.
    if unsafe { libc::unshare(libc::CLONE_FS) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let context = rustix::mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    rustix::mount::fsconfig_create(&context)?;
    rustix::process::fchdir(rustix::mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)?;
    std::os::unix::fs::chroot(".")
}

/// Opens this process's mount namespace. Each descriptor table that has the FUSE device must also have the result.
///
/// The last user of a namespace unmounts its file systems, and waits for the reply to `FUSE_DESTROY` unless the device is
/// closed. A killed process leaves its namespace before it closes the device, except with this descriptor.
pub fn pin_mount_namespace() -> io::Result<File> {
    File::open("/proc/self/ns/mnt")
}
