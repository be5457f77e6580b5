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
    epochfs_runtime::run_blocking(move || adopt_current_size(&path)).await.ok_or_else(|| {
        tracing::warn!(thread_id, size, "SEEK_END fails, because the kernel keeps a size from before a truncation");
        Errno::EIO
    })
}

fn adopt_current_size(path: &str) -> Option<()> {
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
