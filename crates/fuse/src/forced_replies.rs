//! The replies whose size the kernel adopts even if the mount has raised it since the request: those to `SETATTR`,
//! `LINK` and `CREATE`.
//!
//! The kernel applies a reply when its caller runs again. If the size differs from its own, it then discards the pages
//! beyond the lower one, dirty or not. Invariant: unless the file has shrunk, such a reply has the highest size that the
//! kernel was given, and the mount raises the size again only after the reply has been applied.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::InodeId;
use epochfs_runtime::run_blocking;
use parking_lot::Mutex;

use crate::kernel_size::BLOCKED_CHECK_INTERVAL;
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;

/// Time after which a caller is assumed to have run, if `/proc` shows its state, and if it does not.
const MAX_WAKE_TIME: Duration = Duration::from_secs(10);
const UNOBSERVED_WAKE_TIME: Duration = Duration::from_millis(100);
/// A thread whose CPU time has grown by this many clock ticks has run for at least one whole tick.
const MIN_TICK_COUNT: u64 = 2;

/// The caller and the time of each reply for one inode that the kernel may not have applied.
#[derive(Default)]
pub struct ForcedReplies(Mutex<Vec<(u32, Instant)>>);

impl ForcedReplies {
    pub async fn wait_until_applied(&self) {
        let replies = self.0.lock().clone();
        for reply @ (thread_id, reply_time) in replies {
            wait_until_woken(thread_id, reply_time).await;
            self.0.lock().retain(|other_reply| *other_reply != reply);
        }
    }

    pub fn send_reply(&self, thread_id: u32, send: impl FnOnce()) {
        let mut replies = self.0.lock();
        send();
        replies.retain(|(other_id, time)| *other_id != thread_id && time.elapsed() < MAX_WAKE_TIME);
        replies.push((thread_id, Instant::now()));
    }
}

impl MountState {
    /// Passes `reply` to `send`, with a size that includes the growth during the request.
    pub fn send_forced_reply(
        self: &Arc<Self>,
        thread_id: u32,
        mut reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        let (state, inode_id) = (self.clone(), InodeId(reply.attributes.ino.0));
        let Some(open_file) = self.files.find_active_file(inode_id) else { return send(reply) };
        epochfs_runtime::start_detached_task(async move {
            let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
            let _raise_guard = kernel_size.raise_lock.write().await;
            let mut size = reply.attributes.size.max(kernel_size.get_upper_bound().min(file.get_known_size()));
            if !kernel_size.has_cached_pages() {
                size = size.max(file.get_stable_size());
            } else if size > kernel_size.get_lower_bound() {
                state.notify_size(inode_id, size).await;
            }
            reply.attributes.size = size;
            kernel_size.record_reply(size);
            kernel_size.forced_replies.send_reply(thread_id, || send(reply));
        });
    }
}

/// Waits until `thread_id`, which a reply has made runnable at `reply_time`, has run.
async fn wait_until_woken(thread_id: u32, reply_time: Instant) {
    let mut initial_tick_count = None;
    while reply_time.elapsed() < MAX_WAKE_TIME {
        let has_run = match run_blocking(move || read_scheduling_state(thread_id)).await {
            Some((is_runnable, tick_count)) => {
                !is_runnable || tick_count >= *initial_tick_count.get_or_insert(tick_count) + MIN_TICK_COUNT
            }
            None => reply_time.elapsed() >= UNOBSERVED_WAKE_TIME,
        };
        if has_run {
            return;
        }
        tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
    }
}

/// Returns whether `thread_id` is runnable, and its CPU time in clock ticks. It needs no permission to trace the thread.
fn read_scheduling_state(thread_id: u32) -> Option<(bool, u64)> {
    let text = std::fs::read(format!("/proc/{thread_id}/task/{thread_id}/stat")).ok()?;
    let text = String::from_utf8_lossy(&text);
    let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
    let parse_field = |index: usize| fields.get(index)?.parse::<u64>().ok();
    let (user_tick_count, system_tick_count) = (parse_field(11)?, parse_field(12)?);
    Some((fields[0] == "R", user_tick_count + system_tick_count))
}
