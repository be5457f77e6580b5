//! Lookups, and the requests for a directory's attributes between them. Each must be polled first on a FUSE thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::Error;
use epochfs_client::metadata::{Attributes, EntryName, FileType, InodeId, MetadataError, PromptAttributes};
use fuser::{Errno, FileAttr, INodeNo};

use crate::caller::{Caller, PathCall, SystemCall};
use crate::concurrent_opens::{QueryResult, QueryStart, WaitingOpen};
use crate::convert_error;
use crate::kernel_inodes::convert_deleted_directory;
use crate::kernel_nodes::NodeEntry;
use crate::mount_state::MountState;
use crate::replies::KernelAttributes;
use crate::secondary_nodes::build_secondary_entry;

impl MountState {
    /// The `ino` of the result is its node ID.
    pub async fn lookup(self: Arc<Self>, entry: NodeEntry, caller: Caller) -> Result<KernelAttributes, Errno> {
        let (parent_id, name, thread_id) = (entry.name.parent_id, entry.name.name.as_slice(), caller.thread_id);
        self.finish_pending_moves(thread_id, entry.parent, Some(name)).await;
        let query_time = Instant::now();
        let result = match name {
            b"." | b".." => self.query_handle(&entry).await,
            _ => self.query_name(&entry, caller).await,
        };
        let (attributes, secondary_node) = result.map_err(|error| convert_error(convert_deleted_directory(error)))?;
        self.predictor.record_kernel_entry(parent_id, name);
        if let Some(node) = secondary_node {
            return Ok(build_secondary_entry(node, &attributes));
        }
        self.order_link_count(&attributes, query_time).await;
        Ok(self.publish_attributes(&attributes))
    }

    /// Returns the inode of a file handle for the name `.`, or its parent for `..`, with its secondary node.
    async fn query_handle(&self, entry: &NodeEntry) -> Result<(Attributes, Option<INodeNo>), Error> {
        if entry.name.name == b"." {
            let attributes = self.client.get_attributes(entry.name.parent_id).await?;
            return Ok((attributes, self.reuse_secondary_node(entry.parent)));
        }
        let attributes = self.client.lookup(entry.name.parent_id, b"..").await?;
        Ok((attributes, self.reuse_secondary_node(self.nodes.get_node(attributes.inode_id))))
    }

    /// Returns the inode at `entry`, with its secondary node.
    async fn query_name(
        self: &Arc<Self>,
        entry: &NodeEntry,
        caller: Caller,
    ) -> Result<(Attributes, Option<INodeNo>), Error> {
        let (parent_id, name, thread_id) = (entry.name.parent_id, entry.name.name.as_slice(), caller.thread_id);
        let open = self.concurrent_opens.take_waiting_open(thread_id);
        // Reading the caller's path costs more than a lookup under a lease.
        let result = match self.find_leased_entry(parent_id, name, thread_id) {
            Some(entry) => entry.ok_or(MetadataError::NotFound.into()),
            None => self.query_entry(&entry.name, caller, open).await,
        };
        let result = match result {
            Ok(attributes) => self.clone().pin_for_repetition(parent_id, name, attributes, thread_id).await,
            error => error,
        };
        let attributes = result.inspect_err(|_| self.nodes.record_lookup(thread_id, entry.clone(), None))?;
        Ok((attributes, self.choose_secondary_node(thread_id, entry, &attributes).await?))
    }

    /// Call it before each entry reply, whose node ID is the `ino` of `attributes`.
    pub fn record_entry_reply(&self, thread_id: u32, entry: NodeEntry, attributes: &FileAttr, is_lookup: bool) {
        let (node, has_name) = (attributes.ino, !matches!(&entry.name.name[..], b"." | b".."));
        if let Some(former_entry) = self.kernel_inodes.record_entry(has_name.then_some(&entry), *attributes) {
            self.record_directory_move(thread_id, node, former_entry, entry.clone());
        }
        if is_lookup && has_name {
            self.nodes.record_lookup(thread_id, entry, Some((node, attributes.kind == fuser::FileType::Directory)));
        }
    }

    /// Returns the result of a lookup that needs neither a request nor the caller's path.
    fn find_leased_entry(&self, parent_id: InodeId, name: &[u8], thread_id: u32) -> Option<Option<Attributes>> {
        if self.paths.has_results(thread_id) || self.deferred_creates.contains_name(parent_id, name) {
            return None;
        }
        let Some(attributes) = self.client.find_leased_entry(parent_id, name)? else { return Some(None) };
        // The mount's first create ends the lease. The others would then look their names up under the directory's lock.
        if attributes.file_type == FileType::Directory
            && self.inspector.find_system_call(thread_id).is_some_and(|call| call.is_creating_open())
        {
            return None;
        }
        self.attribute_cache.record_lookup(&attributes, thread_id);
        Some(Some(attributes))
    }

    /// Returns the attributes of a regular file that is not open, if a lease covers them.
    pub fn find_leased_file(&self, inode_id: InodeId, thread_id: u32) -> Option<KernelAttributes> {
        if self.deferred_creates.contains_inode(inode_id) || self.files.find_inode(inode_id).is_some() {
            return None;
        }
        let file = self.client.find_leased_attributes(inode_id).filter(|file| file.file_type == FileType::Regular)?;
        self.attribute_cache.forget_lookup(thread_id);
        Some(self.publish_attributes(&file))
    }

    /// `open` is the record of the caller's previous request.
    async fn query_entry(
        &self,
        entry: &EntryName,
        caller: Caller,
        open: Option<WaitingOpen>,
    ) -> Result<Attributes, Error> {
        let (parent_id, name, thread_id) = (entry.parent_id, entry.name.as_slice(), caller.thread_id);
        let (arrival_time, system_call) = (Instant::now(), self.inspector.find_system_call(thread_id));
        let call = system_call.and_then(|system_call| self.inspector.read_path(thread_id, system_call));
        let (call, is_open) = (call.as_ref(), system_call.is_some_and(SystemCall::is_open));
        let open = open.filter(|open| call.is_some_and(|call| open.ends_with_lookup(call, entry)));
        self.deferred_creates.wait_for_name(parent_id, name).await;
        let reply = match self.query_path(parent_id, name, caller, call).await? {
            Some(None) => return Err(MetadataError::NotFound.into()),
            // An older size would make the kernel discard the mapped pages that an open file has gained since.
            Some(Some(attributes)) if self.files.find_inode(attributes.inode_id).is_none() => {
                PromptAttributes::Current(attributes)
            }
            _ if let Some(system_call) = system_call.filter(|_| is_open) => {
                let result = match open.as_ref().and_then(|open| self.find_shared_reply(open, entry)) {
                    Some(result) => result,
                    None => self.lookup_for_opens(entry).await?,
                };
                self.concurrent_opens.record_lookup(thread_id, system_call, open, result);
                result.1
            }
            _ => self.client.lookup_promptly(parent_id, name).await?,
        };
        let attributes = match reply {
            PromptAttributes::Current(attributes) => attributes,
            // The permission check of `link` holds the lock of the new entry's directory.
            PromptAttributes::Committed(attributes) if call.is_some_and(|call| call.system_call.is_link()) => {
                self.add_known_size(attributes)
            }
            // They have no lifetime, so the kernel asks for current ones after it has unlocked the directory.
            PromptAttributes::Committed(attributes) => {
                self.attribute_cache.forget_lookup(thread_id);
                return Ok(self.add_known_size(attributes));
            }
        };
        if let Some(system_call) = system_call.filter(|call| call.is_creating_open())
            && attributes.file_type == FileType::Directory
        {
            let (path, directory_name) = (call.map(|call| call.path.clone()), Some(name.to_vec()));
            let open = WaitingOpen {
                system_call,
                path,
                directory_id: attributes.inode_id,
                directory_name,
                start_time: arrival_time,
            };
            self.concurrent_opens.record_waiting_open(thread_id, open);
        }
        // No `stat` may get the times of a lookup for an open.
        match is_open && attributes.has_writers {
            true => self.attribute_cache.forget_lookup(thread_id),
            false => self.attribute_cache.record_lookup(&attributes, thread_id),
        }
        Ok(attributes)
    }

    /// Looks `entry` up for an open, and offers the result to the other opens that have started before.
    pub async fn lookup_for_opens(&self, entry: &EntryName) -> Result<QueryResult, Error> {
        let start = QueryStart {
            time: Instant::now(),
            name_version: self.paths.get_name_version(&entry.name),
            permission_change_count: self.kernel_permissions.get_change_count(),
        };
        let result = self.client.lookup_for_open(entry.parent_id, &entry.name).await;
        self.concurrent_opens.record_reply(entry, start, result.as_ref().ok().copied());
        Ok((start, result?))
    }

    fn may_repeat_result(&self, (start, reply): &QueryResult) -> bool {
        self.kernel_permissions.may_repeat_reply(&reply.get_attributes(), start.permission_change_count)
    }

    fn find_shared_reply(&self, open: &WaitingOpen, entry: &EntryName) -> Option<QueryResult> {
        let result = self.concurrent_opens.find_reply(open, entry, self.paths.get_name_version(&entry.name));
        Some(match result.filter(|result| self.may_repeat_result(result))? {
            (start, PromptAttributes::Current(file)) => (start, PromptAttributes::Current(self.add_known_size(file))),
            result => result,
        })
    }

    /// Returns the attributes of a file with writers, if the open of `thread_id` has looked it up and now checks them.
    pub async fn query_opened_file(&self, inode_id: InodeId, thread_id: u32) -> Option<Result<Attributes, Error>> {
        let (call, result) = self.concurrent_opens.take_found_file(thread_id, inode_id)?;
        self.inspector.find_system_call(thread_id).filter(|current_call| *current_call == call)?;
        // The kernel's size of an open file follows the client library, which may have opened it after the query.
        let kernel_size = self.kernel_files.find_file(inode_id).map_or(0, |file| file.get_lower_bound());
        let has_size = |size| self.files.find_known_size(inode_id).is_none_or(|known| known.max(kernel_size) >= size);
        Some(match result.1 {
            PromptAttributes::Current(attributes) if has_size(attributes.size) && self.may_repeat_result(&result) => {
                Ok(self.add_known_size(attributes))
            }
            _ => self.client.get_attributes_for_open(inode_id).await,
        })
    }

    /// The committed size would make the kernel discard the mapped pages beyond it.
    pub fn add_known_size(&self, attributes: Attributes) -> Attributes {
        let file = self.files.find_active_file(attributes.inode_id);
        Attributes { size: attributes.size.max(file.map_or(0, |file| file.get_file().get_known_size())), ..attributes }
    }

    /// Returns `None` if the name needs a request of its own.
    async fn query_path(
        &self,
        parent_id: InodeId,
        name: &[u8],
        caller: Caller,
        call: Option<&PathCall>,
    ) -> Result<Option<Option<Attributes>>, Error> {
        let thread_id = caller.thread_id;
        if let Some(result) = self.paths.take_result(thread_id, call, parent_id, name) {
            return Ok(Some(result));
        }
        if let Some(call) = call.filter(|call| call.system_call.is_exclusive_create())
            && self.paths.find_single_name(call, parent_id) == Some(name)
            && self.predictor.may_predict(caller, parent_id, name, Instant::now())
        {
            return Ok(Some(None));
        }
        let Some(prefetch) = call.and_then(|call| self.paths.plan_prefetch(call.clone(), parent_id, name)) else {
            return Ok(None);
        };
        let results = self.client.lookup_path(parent_id, prefetch.list_names()).await?;
        Ok(self.paths.finish_prefetch(thread_id, prefetch, results))
    }

    /// Returns the attributes for a permission check of `directory_id`, if the call of `thread_id` has already fetched them.
    ///
    /// A create makes such a check under the directory's lock, where a query would delay all other creates of the mount.
    pub fn find_prefetched_directory(&self, directory_id: InodeId, thread_id: u32) -> Option<Attributes> {
        let (call, start_time) = self.paths.find_waiting_call(thread_id, directory_id)?;
        let directory = self.attribute_cache.find_directory_since(directory_id, start_time)?;
        (call.only_checks_permissions() && self.inspector.find_system_call(thread_id) == Some(call))
            .then_some(directory)
    }

    /// Returns the attributes of `directory_id` if `caller` checks it on the way to a create, and prepares its lookups.
    pub async fn prepare_create(&self, directory_id: InodeId, caller: Caller) -> Option<KernelAttributes> {
        let Caller { thread_id, user_id, .. } = caller;
        let is_file =
            self.files.find_inode(directory_id).is_some() || self.deferred_creates.contains_inode(directory_id);
        if is_file || self.attribute_cache.has_looked_up_file(directory_id, thread_id) {
            return None;
        }
        let system_call = self.inspector.find_system_call(thread_id).filter(|call| call.is_creating_open())?;
        // The lookup will probably be predicted.
        if system_call.is_exclusive_create()
            && self.predictor.has_recent_create(caller, directory_id, Instant::now())
            && let Some(directory) = self.attribute_cache.find_directory(directory_id)
        {
            return Some(KernelAttributes::without_lifetime(&directory));
        }
        let call = self.inspector.read_path(thread_id, system_call)?;
        let prefetch = self.paths.plan_create_prefetch(thread_id, call.clone(), directory_id)?;
        let open = WaitingOpen {
            system_call,
            path: Some(call.path),
            directory_id,
            directory_name: None,
            start_time: Instant::now(),
        };
        let results = self.client.lookup_path(directory_id, prefetch.list_names()).await.ok()?;
        let directory = (*results.first()?)?;
        // If the kernel refused the call, the result would remain for the thread's next one.
        if self.is_search_certain(&directory, user_id).await {
            self.paths.finish_prefetch(thread_id, prefetch, results);
            self.concurrent_opens.record_waiting_open(thread_id, open);
        }
        // Without a lifetime, the next caller asks too.
        Some(KernelAttributes { lifetime: Duration::ZERO, ..self.publish_attributes(&directory) })
    }
}
