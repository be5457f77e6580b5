//! Drops the pages around those that a local truncation keeps dirty.
//!
//! The kernel writes no page before the reply to a truncation, and a notification waits at its first dirty page.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use futures::future::join_all;
use tokio::sync::Semaphore;

use crate::caller::get_procfs_thread_id;
use crate::kernel_calls::start_kernel_call;
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::page_guard::split_page_range;
use crate::remote_saves::STALL_TIME;
use crate::thread_progress::is_waiting_for_page;

/// Time after which the range of a waiting notification is split.
const SPLIT_TIMEOUT: Duration = Duration::from_millis(20);

/// Each notification occupies a thread until the truncation ends.
static NOTIFICATION_PERMITS: Semaphore = Semaphore::const_new(2048);

impl MountState {
    /// Drops the clean pages from `offset` on. Each dirty one gets a notification that drops it after its write.
    pub async fn drop_clean_pages(&self, file: &OpenFile, offset: u64) {
        let (inode_id, page_bytes) = (file.get_file().get_inode(), rustix::param::page_size() as u64);
        let cached_end_offset = file.get_inode().kernel_size.get_page_read_end_offset();
        let pages = offset / page_bytes..cached_end_offset.div_ceil(page_bytes);
        let mut parts = Vec::from_iter((!pages.is_empty()).then_some(pages));
        while !parts.is_empty() {
            let drop_part = |pages: &Range<u64>| {
                let timeout = if pages.end - pages.start > 1 { SPLIT_TIMEOUT } else { STALL_TIME };
                self.try_drop_pages(inode_id, pages.start * page_bytes..pages.end * page_bytes, timeout)
            };
            let results = join_all(parts.iter().map(drop_part)).await;
            for (pages, result) in std::mem::take(&mut parts).into_iter().zip(results) {
                match result {
                    None => return,
                    Some(false) if pages.end - pages.start > 1 => parts.extend(split_page_range(pages)),
                    Some(_) => {}
                }
            }
        }
    }

    /// Returns false if the notification waits for a page after `timeout`, or `None` if too many notifications do.
    async fn try_drop_pages(&self, inode_id: InodeId, range: Range<u64>, timeout: Duration) -> Option<bool> {
        let permit = NOTIFICATION_PERMITS.try_acquire().ok()?;
        let (page_cache, thread_id) = (self.page_cache.clone(), Arc::new(OnceLock::new()));
        let shared_thread_id = thread_id.clone();
        let mut notification = start_kernel_call(move || {
            shared_thread_id.get_or_init(get_procfs_thread_id);
            page_cache.drop_range(inode_id, range);
            drop(permit);
        });
        while tokio::time::timeout(timeout, &mut notification).await.is_err() {
            if let Some(thread_id) = thread_id.get()
                && is_waiting_for_page(*thread_id).await
            {
                return Some(notification.is_finished());
            }
        }
        Some(true)
    }
}
