//! `SEEK_END` after another mount has shrunk the file.
//!
//! The call uses the kernel's size, and the kernel may ignore the reply that would lower it. No notification lowers a
//! size, so the mount calls `statx` on the caller's descriptor until the kernel has adopted one of its replies.

use fuser::Errno;
use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::caller::CallInspector;

const MAX_ATTEMPT_COUNT: usize = 1000;

/// Returns once the kernel's size is not above `size` or a later size, if `thread_id` is known to be in `lseek`.
pub async fn lower_kernel_size(inspector: &CallInspector, thread_id: u32, size: u64) -> Result<(), Errno> {
    let Some(call) = inspector.find_system_call(thread_id).filter(|call| call.number == libc::SYS_lseek) else {
        return Ok(());
    };
    let path = format!("/proc/{thread_id}/fd/{}", call.arguments[0] as u32);
    // With this flag the kernel sends no request.
    if query_size(&path, AtFlags::STATX_DONT_SYNC).is_none_or(|kernel_size| kernel_size <= size) {
        return Ok(());
    }
    let run_thread = move || std::thread::Builder::new().spawn(move || adopt_current_size(&path)).ok()?.join().ok()?;
    epochfs_runtime::run_blocking(run_thread).await.ok_or_else(|| {
        tracing::warn!(thread_id, size, "SEEK_END fails, because the kernel keeps a size from before a truncation");
        Errno::EIO
    })
}

/// It must run on a new thread that wakes no task, because it closes that thread's descriptors. If the mount were
/// killed during a request to itself, the waiting thread would otherwise keep `/dev/fuse` open for ever.
#[allow(unsafe_code)]
fn adopt_current_size(path: &str) -> Option<()> {
    // SAFETY: the other threads keep their descriptor table, and this thread uses no descriptor.
    if unsafe { libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_UNSHARE as i32) } != 0 {
        return None;
    }
    for _ in 0..MAX_ATTEMPT_COUNT {
        let current_size = query_size(path, AtFlags::STATX_FORCE_SYNC)?;
        if query_size(path, AtFlags::STATX_DONT_SYNC)? <= current_size {
            return Some(());
        }
    }
    None
}

fn query_size(path: &str, flags: AtFlags) -> Option<u64> {
    rustix::fs::statx(CWD, path, flags, StatxFlags::SIZE).ok().map(|attributes| attributes.stx_size)
}
