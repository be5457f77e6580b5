//! Passes each reply with the attributes of a regular file through its state machine.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::InodeId;
use epochfs_kernel_cache::{Event, Permit, ReplyPlan, Request};
use fuser::{Errno, FileAttr, FileType};
use tokio::sync::oneshot;

use super::calls::encode_stamp;
use super::own_descriptors::OwnCall;
use super::{KernelFile, Ticket};
use crate::kernel_nodes::is_secondary_node;
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;

/// The longest waits of requests that hold a directory's lock, which a kernel call needs if the mount lacks root.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);
const FORCED_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// The request of an entry reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    Lookup,
    /// `LINK`, which holds the inode lock, or a request that makes a new inode.
    Link,
    Create,
}

impl Ticket {
    /// Like [`Self::wait_for_permit`], but the request gives up after `timeout`.
    pub async fn wait_or_expire(&mut self, timeout: Duration) -> Result<Permit, Errno> {
        if let Ok(result) = tokio::time::timeout(timeout, self.wait_for_permit()).await {
            return result;
        }
        self.id.inspect(|id| self.file.send_event(Event::Expired(*id)));
        self.wait_for_permit().await
    }

    async fn finish_or_expire(mut self, timeout: Duration) -> Result<Permit, Errno> {
        let result = self.wait_or_expire(timeout).await;
        self.id.take();
        result
    }

    /// Records that the truncation of this ticket has taken effect.
    pub fn start_announcement(&self) {
        self.id.inspect(|id| self.file.send_event(Event::AnnouncementStarted(*id)));
    }

    /// Sends the reply to a truncation that this ticket has admitted. The file now has `reply`'s size, or a later one.
    pub fn send_truncation_reply(
        mut self,
        reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        let (id, (sender, receiver)) = (self.id.expect("the truncation is running"), oneshot::channel());
        {
            let state = &mut *self.file.state.lock();
            state.waiters.insert(id, sender);
            self.file.learn_attributes(state, reply.attributes);
            self.file.apply_event(state, Event::TruncationApplied(id));
        }
        self.receiver = receiver;
        self.file.gate.clone().continue_request(async move {
            let file = self.file.clone();
            file.send_planned_reply(self.finish().await, reply, send);
        });
    }
}

impl KernelFile {
    /// Returns attributes for the mount's own calls, which must not wait for the cluster.
    pub fn get_last_attributes(&self) -> FileAttr {
        let state = self.state.lock();
        FileAttr { size: *state.cache.get_kernel_sizes().start(), ..state.attributes }
    }

    fn learn_attributes(self: &Arc<Self>, state: &mut super::DriverState, attributes: FileAttr) {
        // Replies can be reordered.
        if state.attributes.ctime <= attributes.ctime {
            state.attributes = attributes;
        }
        if !state.cache.is_open() {
            self.apply_event(state, Event::SizeLearned(attributes.size));
        }
    }

    fn submit_reply(self: &Arc<Self>, request: Request, thread_id: u32, attributes: FileAttr) -> Ticket {
        let state = &mut *self.state.lock();
        self.learn_attributes(state, attributes);
        if !state.cache.is_open() && state.cache.get_kernel_sizes() != (attributes.size..=attributes.size) {
            self.resizing_replies.send_reply(thread_id, || ());
        }
        self.submit_locked(state, request, thread_id)
    }

    fn send_planned_reply(
        &self,
        permit: Result<Permit, Errno>,
        mut reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes),
    ) {
        let Ok(Permit::Reply(ReplyPlan { size, stamp, is_discarded })) = permit else {
            unreachable!("only a seek is refused, and each reply gets a plan");
        };
        if is_discarded && let Some(mount) = self.mount.upgrade() {
            mount.notifier.invalidate_attributes(self.inode_id);
        }
        reply.attributes.size = size;
        reply.attributes.atime =
            stamp.map_or(reply.attributes.atime, |stamp| encode_stamp(reply.attributes.atime, stamp));
        send(reply);
        if stamp.is_some() {
            self.state.lock().unsent_reply_count -= 1;
        }
    }

    fn send_reply_later(
        self: Arc<Self>,
        ticket: Ticket,
        timeout: Duration,
        reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        self.gate.clone().continue_request(async move {
            self.send_planned_reply(ticket.finish_or_expire(timeout).await, reply, send);
        });
    }

    /// Sends the reply to a `SETATTR` without a size, a `LINK` or a `CREATE`, which the kernel adopts however late.
    pub fn send_forced_reply(
        self: Arc<Self>,
        thread_id: u32,
        holds_inode_lock: bool,
        reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        let ticket = self.submit_reply(Request::ForcedReply { holds_inode_lock }, thread_id, reply.attributes);
        self.send_reply_later(ticket, FORCED_REPLY_TIMEOUT, reply, send);
    }
}

impl MountState {
    /// Answers the `GETATTR` of one of the mount's own threads, or returns `reply` if it is another request.
    pub fn try_send_own_attributes<R>(
        &self,
        inode_id: InodeId,
        thread_id: u32,
        reply: R,
        send: impl FnOnce(R, KernelAttributes),
    ) -> Option<R> {
        let call = self.kernel_files.own_threads.find_call(thread_id);
        let Some((call, file)) = call.and_then(|call| Some((call, self.kernel_files.find_file(inode_id)?))) else {
            return Some(reply);
        };
        let attributes = KernelAttributes::from_local_copy(file.get_last_attributes());
        if call == OwnCall::Refresh {
            let permit = futures::executor::block_on(file.submit_request(Request::OwnAttributes, 0).finish());
            file.send_planned_reply(permit, attributes, |attributes| send(reply, attributes));
        } else {
            self.notifier.invalidate_attributes(inode_id);
            send(reply, attributes);
        }
        None
    }

    /// Call it before the reply to an application's `GETATTR`. The kernel then has the file's size, and keeps it.
    pub async fn prepare_attribute_reply(
        &self,
        attributes: FileAttr,
        thread_id: u32,
        is_seek: bool,
    ) -> Result<(), Errno> {
        let inode_id = InodeId(attributes.ino.0);
        let Some(file) = self.kernel_files.find_file(inode_id) else { return Ok(()) };
        let permit = loop {
            let request = Request::Attributes { size: attributes.size, is_seek };
            let permit = file.submit_reply(request, thread_id, attributes).finish().await?;
            if !is_seek || file.try_begin_seek() {
                break permit;
            }
        };
        if matches!(permit, Permit::Reply(ReplyPlan { is_discarded: true, .. })) {
            self.notifier.invalidate_attributes(inode_id);
        }
        Ok(())
    }

    /// Counts an entry reply, and passes it to `send`.
    pub fn send_entry_reply(
        self: &Arc<Self>,
        kind: EntryKind,
        thread_id: u32,
        reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        if reply.attributes.kind != FileType::RegularFile || is_secondary_node(reply.attributes.ino) {
            return send(reply);
        }
        let (file, is_new) = self.record_file_entry(reply.attributes);
        self.send_counted_entry((file, is_new), kind, thread_id, reply, send);
    }

    /// Like [`Self::send_entry_reply`], after [`Self::record_file_entry`].
    pub fn send_counted_entry(
        &self,
        (file, is_new): (Arc<KernelFile>, bool),
        kind: EntryKind,
        thread_id: u32,
        mut reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        if is_new {
            send(reply);
        } else if kind != EntryKind::Lookup {
            file.send_forced_reply(thread_id, kind == EntryKind::Link, reply, send);
        } else if self.is_own_thread(thread_id) {
            self.notifier.invalidate_attributes(file.inode_id);
            reply.attributes.size = file.get_lower_bound();
            send(reply);
        } else {
            let request = Request::Attributes { size: reply.attributes.size, is_seek: false };
            let ticket = file.submit_reply(request, thread_id, reply.attributes);
            file.send_reply_later(ticket, LOOKUP_TIMEOUT, reply, send);
        }
    }
}
