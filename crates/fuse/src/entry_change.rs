//! `unlink`, `rmdir` and `rename`, for which the metadata service repeats the kernel's checks of the entries.

use epochfs_client::Error;
use epochfs_client::metadata::{InodeId, MetadataError, Name, RenameMode, User};

use crate::caller::Caller;
use crate::credentials::read_user;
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
            return change(Some(read_user(self.thread_id).unwrap_or(User::new(user_id)))).await;
        }
        let result = change(Some(User::new(user_id))).await;
        if result == Err(MetadataError::NotPermitted.into())
            && let Some(user) = read_user(self.thread_id).filter(|user| !user.owner_override_ids.is_empty())
        {
            return change(Some(user)).await;
        }
        result
    }
}

impl MountState {
    /// `rmdir` if `is_directory`, and otherwise `unlink`.
    pub async fn remove_entry(
        &self,
        caller: Caller,
        (parent_id, name): (InodeId, Name),
        is_directory: bool,
    ) -> Result<(), Error> {
        let remove = |user| self.client.remove_entry_as(user, parent_id, &name, is_directory);
        self.change_entries(&[(parent_id, &name)], caller.run_as_user(false, remove)).await
    }

    pub async fn rename_entry(
        &self,
        caller: Caller,
        (parent_id, name): (InodeId, Name),
        (new_parent_id, new_name): (InodeId, Name),
        mode: RenameMode,
    ) -> Result<(), Error> {
        let rename = |user| self.client.rename_as(user, (parent_id, &name), (new_parent_id, &new_name), mode);
        self.change_entries(
            &[(parent_id, &name), (new_parent_id, &new_name)],
            caller.run_as_user(parent_id != new_parent_id, rename),
        )
        .await
    }
}
