//! Lookups, and the requests for a directory's attributes between them. Each must be polled first on a FUSE thread.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::Error;
use epochfs_client::metadata::{Attributes, EntryName, FileType, InodeId, MetadataError};
use fuser::Errno;

use crate::caller::{Caller, PathCall, SystemCall};
use crate::convert_error;
use crate::kernel_inodes::convert_deleted_directory;
use crate::mount_state::MountState;
use crate::path_prediction::{KnownDirectory, Prediction};
use crate::replies::KernelAttributes;

impl MountState {
    pub async fn lookup(
        self: Arc<Self>,
        parent_id: InodeId,
        name: &[u8],
        caller: Caller,
    ) -> Result<KernelAttributes, Errno> {
        let (thread_id, mut call) = (caller.thread_id, None);
        let prediction = self.continue_prediction(caller, parent_id, name).or_else(|| {
            call = self.inspector.find_path_call(thread_id);
            self.start_prediction(caller, call.as_ref()?, parent_id);
            self.predictor.predict_lookup(caller, parent_id, name)
        });
        match prediction {
            Some(Prediction::Directory(attributes)) => return Ok(KernelAttributes::without_lifetime(&attributes)),
            Some(Prediction::Missing) => return Err(Errno::ENOENT),
            Some(Prediction::Wrong) => return Err(Errno::ESTALE),
            None => {}
        }
        let name_version = self.paths.get_name_version(name);
        let result = match self.query_entry(parent_id, name, thread_id, call.as_ref()).await {
            Ok(attributes) => self.clone().pin_for_repetition(parent_id, name, attributes, thread_id).await,
            error => error,
        };
        let is_rename = call.as_ref().is_some_and(|call| call.system_call.is_rename());
        if let Some(call) = call.filter(|call| call.system_call.is_exclusive_create()) {
            let entry = EntryName { parent_id, name: name.to_vec() };
            self.predictor.record_lookup(caller, &call, entry, name_version, &result);
        }
        let attributes = result.map_err(|error| convert_error(convert_deleted_directory(error)))?;
        if is_rename && attributes.file_type == FileType::Directory {
            self.drop_former_entry(attributes.inode_id, parent_id).await;
        }
        self.predictor.record_kernel_entry(parent_id, name);
        Ok(self.publish_attributes(&attributes))
    }

    /// Returns the predicted result of a lookup, unless the kernel has ended the predicted call without a `CREATE`.
    fn continue_prediction(&self, caller: Caller, parent_id: InodeId, name: &[u8]) -> Option<Prediction> {
        let prediction = self.predictor.predict_lookup(caller, parent_id, name)?;
        let is_creating =
            || self.inspector.find_system_call(caller.thread_id).is_some_and(SystemCall::is_exclusive_create);
        // The kernel holds the directory's lock during the last lookup, so that one is not delayed by an inspection.
        if prediction == Prediction::Missing || is_creating() {
            return Some(prediction);
        }
        self.predictor.forget_path(caller.thread_id);
        None
    }

    fn start_prediction(&self, caller: Caller, call: &PathCall, start_id: InodeId) {
        // Only a deferred create can report a wrong prediction.
        if call.system_call.is_exclusive_create() && self.attribute_cache.has_seen_check_after_create() {
            self.predictor.start_prediction(caller, call, start_id, |known| self.is_directory_unchanged(known));
        }
    }

    /// Returns false if the kernel could refuse a create itself, so that no commit would check `known`: it has removed
    /// the directory, or has permitted the previous create with another owner or mode.
    fn is_directory_unchanged(&self, known: &KnownDirectory) -> bool {
        let latest = self.attribute_cache.find_directory(known.attributes.inode_id);
        latest.is_none_or(|latest| latest.get_permissions() == known.attributes.get_permissions())
            && known.name_version.is_none_or(|version| version == self.paths.get_name_version(&known.entry.name))
    }

    async fn query_entry(
        &self,
        parent_id: InodeId,
        name: &[u8],
        thread_id: u32,
        call: Option<&PathCall>,
    ) -> Result<Attributes, Error> {
        self.deferred_creates.wait_for_name(parent_id, name).await;
        let attributes = match self.query_path(parent_id, name, thread_id, call).await? {
            Some(None) => return Err(MetadataError::NotFound.into()),
            // An older size would make the kernel discard the mapped pages that an open file has gained since.
            Some(Some(attributes)) if self.files.find_inode(attributes.inode_id).is_none() => attributes,
            _ => self.client.lookup(parent_id, name).await?,
        };
        self.attribute_cache.record_lookup(&attributes, thread_id);
        Ok(attributes)
    }

    /// Returns `None` if the name needs a request of its own.
    async fn query_path(
        &self,
        parent_id: InodeId,
        name: &[u8],
        thread_id: u32,
        call: Option<&PathCall>,
    ) -> Result<Option<Option<Attributes>>, Error> {
        if let Some(result) = self.paths.take_result(thread_id, call, parent_id, name) {
            return Ok(Some(result));
        }
        let Some(prefetch) = call.and_then(|call| self.paths.plan_prefetch(call.clone(), parent_id, name)) else {
            return Ok(None);
        };
        let results = self.client.lookup_path(parent_id, prefetch.list_names()).await?;
        Ok(self.paths.finish_prefetch(thread_id, prefetch, results))
    }

    /// Returns the attributes of `directory_id` if `caller` checks it on the way to a create, and prepares its lookups.
    pub async fn prepare_create(&self, directory_id: InodeId, caller: Caller) -> Option<KernelAttributes> {
        let Caller { thread_id, user_id } = caller;
        let is_file =
            self.files.find_inode(directory_id).is_some() || self.deferred_creates.contains_inode(directory_id);
        if is_file || self.attribute_cache.has_looked_up_file(directory_id, thread_id) {
            return None;
        }
        let predict_attributes = || self.predictor.predict_attributes(caller, directory_id);
        if let Some(attributes) = predict_attributes() {
            return Some(KernelAttributes::without_lifetime(&attributes));
        }
        let call = self.inspector.find_creating_call(thread_id)?;
        self.start_prediction(caller, &call, directory_id);
        if let Some(attributes) = predict_attributes() {
            return Some(KernelAttributes::without_lifetime(&attributes));
        }
        let prefetch = self.paths.plan_create_prefetch(thread_id, call, directory_id)?;
        let results = self.client.lookup_path(directory_id, prefetch.list_names()).await.ok()?;
        let directory = (*results.first()?)?;
        // If the kernel refused the call, the result would remain for the thread's next one.
        let search_bits = if Some(directory.user_id) == user_id { 0o100 } else { 0o011 };
        if user_id == Some(0) || directory.mode & search_bits == search_bits {
            self.paths.finish_prefetch(thread_id, prefetch, results);
        }
        // Without a lifetime, the next caller asks too.
        Some(KernelAttributes { lifetime: Duration::ZERO, ..self.publish_attributes(&directory) })
    }
}
