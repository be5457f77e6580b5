//! Makes the kernel's one repetition of a system call succeed, after another mount has deleted its file.
//!
//! The kernel looks up a name, and then uses the inode in further requests. If one fails with `ESTALE`, it repeats the
//! call once. The lookup of that repetition pins what it finds, so that a second replacement cannot fail the call.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::{Attributes, FileType, InodeId, MetadataError, Permissions};
use epochfs_client::{Error, File, OpenOptions};
use fuser::{Errno, FileAttr, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::call_barrier::build_alias_attributes;
use crate::caller::{CallInspector, SystemCall};
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;

/// Interval at which a pin that its call has not used, as in `stat`, checks whether the call has ended.
const PIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A table of this size drops the threads whose failure is older than [`FAILURE_LIFETIME`] before it grows.
const CLEANUP_THREAD_COUNT: usize = 1024;
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

/// Keeps an inode usable after its deletion.
pub enum InodePin {
    File { _handle: Box<File> },
    LinkTarget(Vec<u8>),
}

#[derive(Default)]
pub struct RepeatedCalls {
    /// Each thread's call that has got `ESTALE` and may not have ended, with the time of that.
    failures: Mutex<FxHashMap<u32, (Option<SystemCall>, Instant)>>,
    pins: Mutex<FxHashMap<(u32, InodeId), (InodePin, Instant)>>,
}

impl RepeatedCalls {
    /// Returns the arguments of [`Self::record_failure`].
    pub fn take_snapshot(&self) -> Result<Vec<(u32, Option<SystemCall>)>, crate::handover::Obstacle> {
        let Self { failures, pins } = self;
        if !pins.lock().is_empty() {
            return Err("a call that the kernel repeats has not ended".to_owned());
        }
        Ok(failures.lock().iter().map(|(thread_id, (call, _))| (*thread_id, *call)).collect())
    }

    /// Records that a request for `call` of `thread_id` has failed with `ESTALE`.
    pub fn record_failure(&self, thread_id: u32, call: Option<SystemCall>) {
        let mut failures = self.failures.lock();
        if failures.len() >= CLEANUP_THREAD_COUNT {
            failures.retain(|_, (_, time)| time.elapsed() < FAILURE_LIFETIME);
        }
        failures.insert(thread_id, (call, Instant::now()));
    }

    /// Returns whether the call of `thread_id` may be a repetition, and forgets its failure.
    pub fn take_failure(&self, thread_id: u32) -> bool {
        self.failures.lock().remove(&thread_id).is_some()
    }

    /// Returns whether `thread_id` is still in a call that has failed. A repetition can look up one name several times.
    fn is_repeating(&self, thread_id: u32, inspector: &CallInspector) -> bool {
        let Some((failed_call, _)) = self.failures.lock().get(&thread_id).copied() else { return false };
        let is_same_call = inspector.find_system_call(thread_id) == failed_call;
        if !is_same_call {
            self.take_failure(thread_id);
        }
        is_same_call
    }

    pub fn take_pin(&self, thread_id: u32, inode_id: InodeId) -> Option<InodePin> {
        self.pins.lock().remove(&(thread_id, inode_id)).map(|(pin, _)| pin)
    }

    /// Removes the pin that was made at `pin_time`, and the failure that caused it.
    fn remove_entries(&self, key @ (thread_id, _): (u32, InodeId), pin_time: Instant) {
        if let Entry::Occupied(entry) = self.pins.lock().entry(key)
            && entry.get().1 == pin_time
        {
            entry.remove();
            self.failures.lock().retain(|id, (_, time)| *id != thread_id || *time > pin_time);
        }
    }
}

impl MountState {
    /// Pins the regular file or symbolic link that a lookup has found, if its call is a repetition.
    pub async fn pin_for_repetition(
        self: Arc<Self>,
        parent_id: InodeId,
        name: &[u8],
        mut attributes: Attributes,
        thread_id: u32,
    ) -> Result<Attributes, Error> {
        if !self.repeated_calls.is_repeating(thread_id, &self.inspector) {
            return Ok(attributes);
        }
        // A handle for reading would end the `Range` leases of the ranks that create one file together.
        let write = self.inspector.find_system_call(thread_id).is_some_and(SystemCall::is_writing_open);
        let found_id = attributes.inode_id;
        loop {
            match self.pin_entry(parent_id, name, attributes, OpenOptions { write, ..OpenOptions::READ }).await {
                Ok(None) => return Ok(attributes),
                Ok(Some((pin, pinned_attributes))) => {
                    if pinned_attributes.inode_id != found_id {
                        self.attribute_cache.record_lookup(&pinned_attributes, thread_id);
                    }
                    self.keep_pin(thread_id, pinned_attributes.inode_id, pin);
                    return Ok(pinned_attributes);
                }
                // The entry has changed again. If its directory is gone, the lookup fails too.
                Err(Error::Metadata(
                    MetadataError::StaleInode | MetadataError::IsDirectory | MetadataError::NotRegularFile,
                )) => {
                    attributes = self.client.lookup(parent_id, name).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Pins the entry `name`, which had `attributes`, and returns the attributes of what it has pinned.
    async fn pin_entry(
        &self,
        parent_id: InodeId,
        name: &[u8],
        attributes: Attributes,
        options: OpenOptions,
    ) -> Result<Option<(InodePin, Attributes)>, Error> {
        Ok(match attributes.file_type {
            FileType::Regular => {
                let unused_permissions = Permissions { mode: 0, user_id: 0, group_id: 0 };
                let (file, _) = self.client.create_file(parent_id, name, unused_permissions, options).await?;
                // The size in the reply to an open is only a lower bound.
                let attributes = match file.get_inode() == attributes.inode_id {
                    true => attributes,
                    false => self.client.get_attributes(file.get_inode()).await?,
                };
                Some((InodePin::File { _handle: Box::new(file) }, attributes))
            }
            FileType::SymbolicLink => {
                Some((InodePin::LinkTarget(self.client.read_link(attributes.inode_id).await?), attributes))
            }
            _ => None,
        })
    }

    /// Keeps `pin` until the call takes it or ends.
    fn keep_pin(self: Arc<Self>, thread_id: u32, inode_id: InodeId, pin: InodePin) {
        let (key, pin_time) = ((thread_id, inode_id), Instant::now());
        self.repeated_calls.pins.lock().insert(key, (pin, pin_time));
        let call = self.inspector.find_system_call(thread_id);
        epochfs_runtime::spawn(async move {
            loop {
                tokio::time::sleep(PIN_CHECK_INTERVAL).await;
                let is_kept = self.repeated_calls.pins.lock().get(&key).is_some_and(|(_, time)| *time == pin_time);
                if !is_kept || call.is_none_or(|call| !self.inspector.is_blocked_in(thread_id, call.number)) {
                    break;
                }
            }
            self.repeated_calls.remove_entries(key, pin_time);
        });
    }

    /// Replaces the `errno` of a query of a deleted file with its last permissions, if a `link` checks its source.
    ///
    /// The kernel would turn the error into `EPERM`. The request for the link fails instead, and the kernel repeats the call.
    pub fn find_link_source(&self, inode: INodeNo, thread_id: u32, errno: Errno) -> Result<KernelAttributes, Errno> {
        let is_link =
            errno == Errno::ESTALE && self.inspector.find_system_call(thread_id).is_some_and(SystemCall::is_link);
        let Permissions { mode, user_id, group_id } =
            self.kernel_permissions.find_permissions(inode).filter(|_| is_link).ok_or(errno)?;
        let attributes =
            FileAttr { perm: mode, uid: user_id, gid: group_id, ..build_alias_attributes(InodeId(inode.0), 0) };
        Ok(KernelAttributes::from_local_copy(attributes))
    }

    /// Returns a link's target. A link never changes, so a pinned target is current.
    pub async fn read_link(&self, inode_id: InodeId, thread_id: u32) -> Result<Vec<u8>, Error> {
        match self.repeated_calls.take_pin(thread_id, inode_id) {
            Some(InodePin::LinkTarget(target)) => Ok(target),
            _ => self.client.read_link(inode_id).await,
        }
    }
}
