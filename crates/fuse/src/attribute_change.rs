//! Applies a `setattr` request.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{AttributeChanges, Attributes, InodeId, NewTime, WRITE_ACCESS};
use epochfs_client::{Error, File, OpenOptions, is_call_withdrawn, prevent_withdrawal};
use epochfs_kernel_cache::{ChangeKind, Request};
use fuser::{Errno, SetAttr, TimeOrNow};

use crate::attributes::clear_set_id_bits;
use crate::caller::Caller;
use crate::kernel_file::{KernelFile, Ticket};
use crate::mount_state::MountState;
use crate::open_file::OpenFile;
use crate::replies::KernelAttributes;

/// A truncation waits for the mount's own `statx`, which can wait for a dirty page that the truncation keeps unwritten.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// A `SETATTR` request.
pub struct AttributeRequest {
    pub inode_id: InodeId,
    /// The descriptor of an `ftruncate`.
    pub file: Option<Arc<OpenFile>>,
    /// `None` unless the inode is a regular file.
    pub kernel_file: Option<Arc<KernelFile>>,
    pub changes: SetAttr,
    pub should_clear_set_id_bits: bool,
    pub caller: Caller,
}

impl MountState {
    /// Returns the new attributes, and for a truncation the ticket of its reply.
    pub async fn set_attributes(
        self: &Arc<Self>,
        request: AttributeRequest,
    ) -> Result<(KernelAttributes, Option<Ticket>), Errno> {
        let (kernel_file, thread_id) = (request.kernel_file.clone(), request.caller.thread_id);
        let Some(kernel_file) = kernel_file else {
            return Ok((self.apply_attribute_request(request, None).await?, None));
        };
        let is_former_size = request.changes.size.is_some_and(|size| kernel_file.may_have_had_size(size));
        kernel_file.record_inode_lock();
        if request.changes.size.is_none() {
            let mut attributes = None;
            // The write of an earlier store would replace the time.
            let orders_stores = request.changes.mtime.is_some() && kernel_file.has_exclusive_lease();
            let change =
                async { self.apply_attribute_request(request, None).await.map(|result| attributes = Some(result)) };
            if orders_stores {
                let change = async { change.await.map(|()| 0) };
                kernel_file.run_change((ChangeKind::ModificationTime, 0..0), thread_id, change).await?;
            } else {
                change.await?;
            }
            return Ok((attributes.expect("the change has succeeded"), None));
        }
        let mut ticket = kernel_file.submit_request(Request::Truncation, thread_id);
        ticket.wait_or_expire(TRUNCATION_TIMEOUT).await?;
        // The kernel drops the truncated pages only at a successful reply.
        let withdrawal_guard = kernel_file.has_pages().then(prevent_withdrawal);
        if is_call_withdrawn() {
            return Err(Errno::EINTR);
        }
        let truncation = async {
            let changes = self.filter_write_rollback(&request, is_former_size).await?;
            self.apply_attribute_request(AttributeRequest { changes, ..request }, Some(&ticket)).await
        };
        let result = truncation.await;
        if result.is_ok() && (!is_call_withdrawn() || withdrawal_guard.is_some()) {
            return Ok((result?, Some(ticket)));
        }
        // The kernel gets an error, although the truncation may have taken effect.
        drop(ticket);
        epochfs_runtime::spawn(async move { kernel_file.update_size().await });
        result.and(Err(Errno::EINTR))
    }

    /// A truncation needs its `ticket`.
    async fn apply_attribute_request(
        &self,
        request: AttributeRequest,
        ticket: Option<&Ticket>,
    ) -> Result<KernelAttributes, Errno> {
        let AttributeRequest { inode_id, should_clear_set_id_bits, .. } = request;
        let change = async {
            if should_clear_set_id_bits && self.files.find_file(inode_id, |file| !file.may_have_set_id_bits()).is_none()
            {
                clear_set_id_bits(&self.client, inode_id).await?;
            }
            self.change_attributes(&request, ticket).await
        };
        match change.await {
            Ok(attributes) => Ok(self.publish_attributes(&attributes)),
            Err(error) => self.change_deleted_inode(inode_id, &request.changes, error),
        }
    }

    async fn change_attributes(
        &self,
        request: &AttributeRequest,
        ticket: Option<&Ticket>,
    ) -> Result<Attributes, Error> {
        let (client, &AttributeRequest { inode_id, caller, changes: ref requested, .. }) = (&self.client, request);
        let convert_time = |time| match time {
            TimeOrNow::Now => NewTime::Now,
            TimeOrNow::SpecificTime(time) => NewTime::At(time.into()),
        };
        let mut changes = AttributeChanges {
            mode: requested.mode.map(|mode| self.refused_acls.limit_mode(caller.thread_id, inode_id, mode.bits())),
            user_id: requested.uid,
            group_id: requested.gid,
            access_time: requested.atime.map(convert_time),
            modification_time: requested.mtime.map(convert_time),
        };
        if let Some((size, ticket)) = requested.size.zip(ticket) {
            self.truncate_file(request, size, ticket).await?;
            // Setting the size has set the modification time.
            changes.modification_time.take_if(|time| *time == NewTime::Now);
            if changes == AttributeChanges::default() {
                return client.get_attributes(inode_id).await;
            }
        }
        caller.set_attributes(client, inode_id, changes).await
    }

    async fn truncate_file(&self, request: &AttributeRequest, size: u64, ticket: &Ticket) -> Result<(), Error> {
        let (client, AttributeRequest { inode_id, caller, .. }) = (&self.client, request);
        let set_size = async |file: &File| {
            file.set_size_unannounced(size).await?;
            ticket.start_announcement();
            let mut announcement = std::pin::pin!(file.announce_changes());
            loop {
                match tokio::time::timeout(TRUNCATION_TIMEOUT, &mut announcement).await {
                    Ok(result) => return result,
                    // Another mount's truncation can wait for the watched pages, which this one keeps unwritten.
                    Err(_)
                        if request
                            .kernel_file
                            .as_ref()
                            .is_some_and(|file| file.has_watch() && file.has_exclusive_lease()) =>
                    {
                        return Err(Error::Interrupted);
                    }
                    Err(_) => {}
                }
            }
        };
        if let Some(file) = &request.file {
            set_size(file.get_file()).await?;
            return file.sync_size_change().await;
        }
        // An open can wait for a recall, which waits for this truncation if there are dirty pages.
        let file = self.files.find_file(*inode_id, |file| file.is_writable() && file.get_file().is_active());
        if let Some(file) = file.filter(|file| file.get_inode().kernel_file.has_exclusive_lease()) {
            caller.check_mode(client, &client.get_attributes(*inode_id).await?, WRITE_ACCESS).await?;
            return set_size(file.get_file()).await;
        }
        let file = client.open_inode(*inode_id, OpenOptions::WRITE).await?;
        caller.check_mode(client, &file.get_known_attributes(), WRITE_ACCESS).await?;
        set_size(&file).await
    }
}
