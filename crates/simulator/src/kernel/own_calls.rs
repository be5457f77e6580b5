//! The calls that a mount makes to its own kernel.

use std::sync::Arc;

use epochfs_kernel_cache::{CallResult, Event, KernelCall};

use super::Kernel;

impl Kernel {
    pub(super) async fn run_own_call(self: &Arc<Self>, call: KernelCall) -> CallResult {
        self.pause_thread().await;
        let result = match call {
            KernelCall::Invalidate(range) => {
                if self.world.draw_bool(0.5) {
                    self.write_dirty_pages(&range).await;
                }
                self.invalidate_attributes();
                self.invalidate_pages(&range).await;
                CallResult::Done
            }
            KernelCall::NullRead(range) => {
                self.prepare_direct_read(&range).await;
                CallResult::Done
            }
            KernelCall::RaiseSize(size) => {
                self.update_state(|state| state.raise_size(size));
                CallResult::Done
            }
            KernelCall::ReadSize => {
                self.invalidate_attributes();
                self.pause_thread().await;
                CallResult::Size(self.state.lock().size)
            }
            KernelCall::ReadStamp => CallResult::Stamp(self.state.lock().stamp),
            KernelCall::Refresh => {
                self.query_attributes(self.driver.get_own_attributes()).await;
                self.pause_thread().await;
                CallResult::Stamp(self.state.lock().stamp)
            }
            KernelCall::Barrier => {
                let _inode_guard = self.inode_lock.lock().await;
                self.pause_thread().await;
                self.driver.send_event(Event::InodeLocked);
                CallResult::CallerReturned
            }
        };
        self.pause_thread().await;
        result
    }

    /// Makes the kernel ignore the replies to the attribute requests that it has sent.
    pub(super) fn invalidate_attributes(&self) {
        self.update_state(|state| state.attribute_version += 1);
    }
}
