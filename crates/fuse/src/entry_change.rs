//! `unlink`, `rmdir` and `rename`, for which the metadata service repeats the kernel's checks of the entries.

use epochfs_client::Error;
use epochfs_client::metadata::{InodeId, MetadataError, RenameMode, User};

use crate::caller::Caller;
use crate::credentials::read_user;
use crate::kernel_inodes::convert_deleted_directory;
use crate::kernel_nodes::NodeEntry;
use crate::mount_state::MountState;

impl Caller {
    /// Calls `change` with the user, or with `None` for user 0.
    ///
    /// FUSE sends neither groups nor capabilities. They are read if the change `needs_groups`, or after a refusal.
    async fn run_as_user<F: Future<Output = Result<(), Error>>>(
        self,
        needs_groups: bool,
        change: impl Fn(Option<User>) -> F,
    ) -> Result<(), Error> {
        let Some(user_id) = self.user_id.filter(|user_id| *user_id != 0) else { return change(None).await };
        if needs_groups {
            return change(Some(self.read_identity(user_id))).await;
        }
        let result = change(Some(User::new(user_id))).await;
        if result == Err(MetadataError::NotPermitted.into())
            && let Some(user) = read_user(self.thread_id, user_id).filter(|user| !user.owner_override_ids.is_empty())
        {
            return change(Some(user)).await;
        }
        result
    }
}

impl MountState {
    /// `rmdir` if `is_directory`, and otherwise `unlink`.
    pub async fn remove_entry(&self, caller: Caller, entry: NodeEntry, is_directory: bool) -> Result<(), Error> {
        let removed_id = self.nodes.begin_removal(caller.thread_id, &entry, &[entry.parent]);
        let (entry @ (parent_id, _), client) = ((entry.name.parent_id, entry.name.name.as_slice()), &self.client);
        let remove = |user| async move {
            match is_directory {
                true => client.remove_directory_as(user, entry, removed_id).await,
                false => client.remove_entry_as(user, parent_id, entry.1, false).await,
            }
        };
        self.replace_entries(&[entry], removed_id, caller.run_as_user(false, remove)).await
    }

    /// Like [`Self::change_entries`], for a change that fails if the directory `replaced_id` has moved.
    async fn replace_entries(
        &self,
        entries: &[(InodeId, &[u8])],
        replaced_id: Option<InodeId>,
        change: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        // `ESTALE` makes the kernel repeat the call, whose lookups also find a deleted parent.
        let result = self.change_entries(entries, async { Ok(change.await) }).await?;
        if replaced_id.is_some() { result } else { result.map_err(convert_deleted_directory) }
    }

    pub async fn rename_entry(
        &self,
        caller: Caller,
        source: NodeEntry,
        target: NodeEntry,
        mode: RenameMode,
    ) -> Result<(), Error> {
        let replaced_id = self.nodes.begin_removal(caller.thread_id, &target, &[source.parent, target.parent]);
        let replaced_id = replaced_id.filter(|_| mode == RenameMode::Replace);
        let [source, target] = [&source.name, &target.name].map(|entry| (entry.parent_id, entry.name.as_slice()));
        let rename = |user| self.client.replace_as(user, source, target, mode, replaced_id);
        self.replace_entries(&[source, target], replaced_id, caller.run_as_user(source.0 != target.0, rename)).await
    }
}
