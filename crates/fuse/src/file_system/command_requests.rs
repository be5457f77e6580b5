//! The requests for the extended attributes that carry [`crate::commands`].

use std::sync::Arc;

use epochfs_client::Error;
use epochfs_client::metadata::{
    InodeId, LATEST_LINK_NAME, ListUnusedFiles, MetadataError, ProtectedEntry, Protection, PurgeBatch, ReadPurgeLog,
    User,
};
use fuser::{Errno, INodeNo, ReplyEmpty, ReplyXattr, Request};
use serde::Serialize;
use serde_json::Value;

use super::FileSystem;
use crate::caller::Caller;
use crate::commands::{CheckpointCheck, Command, Query, RemovalCheck};
use crate::credentials::{has_other_user, read_user};
use crate::dispatcher::send_ok;
use crate::extended_attributes::send_value;
use crate::kernel_inodes::convert_deleted_directory;
use crate::mount_state::MountState;

impl Caller {
    /// Refuses a request with the credentials of another user. overlayfs sends its mounter's without a permission check.
    fn check_identity(self) -> Result<(), Errno> {
        let is_foreign = self.user_id.is_some_and(|user_id| has_other_user(self.thread_id, user_id));
        if is_foreign { Err(Errno::EACCES) } else { Ok(()) }
    }

    /// Returns the user for whom the service makes all permission checks, or `None` if capabilities override them all.
    fn read_checked_user(self) -> Result<Option<User>, Error> {
        // An ID-mapped mount hides the caller.
        let user_id = self.user_id.ok_or(MetadataError::AccessDenied)?;
        let user = read_user(self.thread_id, user_id).unwrap_or_else(|| User::new(user_id));
        let all_ids = [0..=u32::MAX - 1];
        Ok((user.owner_override_ids != all_ids || user.mode_override_ids != all_ids).then_some(user))
    }
}

fn encode_result(result: Result<impl Serialize, Error>) -> Result<Value, String> {
    let value = result.map_err(|error| convert_deleted_directory(error).to_string())?;
    Ok(serde_json::to_value(value).expect("a reply has no map"))
}

impl MountState {
    async fn check_tree_removal(&self, caller: Caller, directory_id: InodeId) -> Result<RemovalCheck, Error> {
        let protected_entry = self.client.find_protected_entry(caller.read_checked_user()?, directory_id).await?;
        let protected_entry = match protected_entry {
            Some(entry) => Some(entry),
            None => self
                .list_nested_mounts(caller, directory_id)
                .await?
                .pop()
                .map(|(names, _)| ProtectedEntry { path: names.join(&b'/'), protection: Protection::MountPoint }),
        };
        Ok(RemovalCheck { directory_id, protected_entry })
    }

    async fn check_checkpoint(
        &self,
        caller: Caller,
        directory_id: InodeId,
        expected_file_count: Option<u64>,
    ) -> Result<CheckpointCheck, Error> {
        let result =
            self.client.check_checkpoint(caller.read_checked_user()?, directory_id, expected_file_count).await?;
        Ok(CheckpointCheck { directory_id, result })
    }

    async fn run_command(&self, caller: Caller, inode_id: InodeId, command: Command) -> Result<(), Error> {
        match command {
            Command::RemoveTree { name, directory_id } => {
                let (entry, user) = ((inode_id, name.as_slice()), caller.read_checked_user()?);
                if self.list_nested_mounts(caller, inode_id).await?.iter().any(|(names, _)| names[0] == name) {
                    return Err(MetadataError::NotPermitted.into());
                }
                // After `ESTALE` the kernel would repeat the call, with the same `directory_id`.
                self.change_entries(&[entry], self.client.remove_tree_as(user, entry, directory_id)).await
            }
            Command::CommitCheckpoint { name, directory_id, keep_count } => {
                let (entry, user) = ((inode_id, name.as_slice()), caller.read_checked_user()?);
                // Any committed checkpoint can be among the expired ones, so all stay while one has a mount point.
                let mounts = self.list_nested_mounts(caller, inode_id).await?;
                let keep_count = keep_count.filter(|_| !mounts.iter().any(|(_, sibling)| sibling.is_immutable));
                let commit = self.client.commit_checked_checkpoint(user, entry, directory_id, keep_count);
                self.change_entries(&[(inode_id, LATEST_LINK_NAME)], commit).await
            }
            Command::SetPurgeRule(period) => {
                let user_id = caller.user_id.ok_or(MetadataError::AccessDenied)?;
                self.client.set_purge_rule(inode_id, Some(user_id).filter(|id| *id != 0), period).await
            }
            Command::PurgeFiles(names) => {
                let batch =
                    PurgeBatch { directory_id: inode_id, user: caller.read_checked_user()?, names: names.clone() };
                let entries = Vec::from_iter(names.iter().map(|name| (inode_id, name.as_slice())));
                self.change_entries(&entries, self.client.purge_files(batch)).await
            }
            Command::SetPolicy(_) | Command::SetQuota(_) if caller.user_id != Some(0) => {
                Err(MetadataError::NotPermitted.into())
            }
            Command::SetPolicy(changes) => self.client.set_policy(inode_id, changes).await,
            Command::SetQuota(changes) => self.client.set_quota(inode_id, changes).await,
        }
    }
}

impl FileSystem {
    /// `query` is the JSON of a [`Query`].
    pub(super) fn answer_query(
        &self,
        request: &Request,
        node: INodeNo,
        query: &[u8],
        buffer_bytes: u32,
        reply: ReplyXattr,
    ) {
        let Ok(query) = serde_json::from_slice(query) else { return reply.error(Errno::EOPNOTSUPP) };
        let (caller, inode_id, locator): (Caller, _, _) =
            (request.into(), InodeId(self.state.resolve_node(node).0), self.locator.clone());
        let operation = async move |state: Arc<MountState>| {
            caller.check_identity()?;
            Ok(match query {
                Query::CheckTreeRemoval => encode_result(state.check_tree_removal(caller, inode_id).await),
                Query::CheckCheckpoint { expected_file_count } => {
                    encode_result(state.check_checkpoint(caller, inode_id, expected_file_count).await)
                }
                Query::GetQuota { user_id } if ![Some(0), Some(user_id)].contains(&caller.user_id) => {
                    Err("only root may see the usage of another user".to_owned())
                }
                Query::GetQuota { user_id } => encode_result(state.client.get_quota(inode_id, user_id).await),
                Query::GetPurgePolicy => encode_result(state.client.get_purge_policy(inode_id).await),
                Query::CollectAccesses => encode_result(state.client.collect_accesses().await),
                Query::ListUnusedFiles(after_cookie) => {
                    let build_request = |user| ListUnusedFiles { directory_id: inode_id, user, after_cookie };
                    encode_result(
                        async { state.client.list_unused_files(build_request(caller.read_checked_user()?)).await }
                            .await,
                    )
                }
                Query::ReadPurgeLog(position) => {
                    let build_request = |user| ReadPurgeLog { directory_id: inode_id, user, position };
                    encode_result(
                        async { state.client.read_purge_log(build_request(caller.read_checked_user()?)).await }.await,
                    )
                }
                Query::GetPolicy => encode_result(state.client.get_policy(inode_id).await),
                Query::GetHandoverAddress => match state.handover_address.get() {
                    Some(name) => Ok(name.as_str().into()),
                    None => Err("the mount accepts no successor; its log says why".to_owned()),
                },
                Query::Locate(stripes) => match state.client.get_attributes(inode_id).await {
                    Ok(attributes) => locator(attributes, stripes).await,
                    Err(error) => Err(error.to_string()),
                },
            })
        };
        self.run(request, reply, operation, move |reply, result| {
            send_value(reply, buffer_bytes, &serde_json::to_vec(&result).expect("a JSON value has an encoding"));
        });
    }

    /// `command` is the JSON of a [`Command`].
    pub(super) fn run_command(&self, request: &Request, node: INodeNo, command: &[u8], reply: ReplyEmpty) {
        let Ok(command) = serde_json::from_slice(command) else { return reply.error(Errno::EOPNOTSUPP) };
        let (caller, inode_id) = (Caller::from(request), InodeId(self.state.resolve_node(node).0));
        if let Err(errno) = caller.check_identity() {
            return reply.error(errno);
        }
        let call = async move |state: Arc<MountState>| state.run_command(caller, inode_id, command).await;
        self.call_client(request, reply, call, send_ok);
    }
}
