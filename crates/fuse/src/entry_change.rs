//! `unlink`, `rmdir` and `rename`, for which the metadata service repeats the kernel's checks of the entries.

use epochfs_client::Error;
use epochfs_client::metadata::{InodeId, MAX_USER_LIST_LENGTH, MetadataError, Name, RenameMode, User};
use fuser::Request;
use procfs::process::Process;

use crate::credentials::CAP_DAC_OVERRIDE_MASK;
use crate::mount_state::MountState;

const CAP_FOWNER_MASK: u64 = 1 << 3;

/// The thread that has made a request.
#[derive(Clone, Copy)]
pub struct Requester {
    thread_id: u32,
    user_id: Option<u32>,
}

impl Requester {
    pub fn new(request: &Request) -> Self {
        Self { thread_id: request.pid(), user_id: request.uid() }
    }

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
            return change(Some(self.read_user(user_id).unwrap_or(User::new(user_id)))).await;
        }
        let result = change(Some(User::new(user_id))).await;
        if result == Err(MetadataError::NotPermitted.into())
            && let Some(user) = self.read_user(user_id).filter(|user| !user.owner_override_ids.is_empty())
        {
            return change(Some(user)).await;
        }
        result
    }

    /// Returns `None` for a thread outside the mount's PID namespace.
    fn read_user(self, user_id: u32) -> Option<User> {
        let status = Process::new(self.thread_id as i32).ok()?.status().ok()?;
        let list_override_ids = |capability_mask| match status.capeff & capability_mask {
            0 => Some(Vec::new()),
            _ => read_mapped_user_ids(self.thread_id),
        };
        let group_ids = Vec::from_iter(status.groups.iter().copied().chain([status.fgid]));
        Some(User {
            user_id,
            group_ids: (group_ids.len() <= MAX_USER_LIST_LENGTH).then_some(group_ids),
            owner_override_ids: list_override_ids(CAP_FOWNER_MASK)?,
            mode_override_ids: list_override_ids(CAP_DAC_OVERRIDE_MASK)?,
        })
    }
}

/// Returns the IDs that the user namespace of `thread_id` maps. Its capabilities apply only to their inodes.
fn read_mapped_user_ids(thread_id: u32) -> Option<Vec<std::ops::RangeInclusive<u32>>> {
    let parse_range = |line: &str| {
        let mut numbers = line.split_ascii_whitespace().skip(1).map(|field| field.parse::<u32>().ok());
        let (first_id, id_count) = (numbers.next()??, numbers.next()??);
        Some(first_id..=first_id.checked_add(id_count.checked_sub(1)?)?)
    };
    std::fs::read_to_string(format!("/proc/{thread_id}/uid_map")).ok()?.lines().map(parse_range).collect()
}

impl MountState {
    /// `rmdir` if `is_directory`, and otherwise `unlink`.
    pub async fn remove_entry(
        &self,
        requester: Requester,
        (parent_id, name): (InodeId, Name),
        is_directory: bool,
    ) -> Result<(), Error> {
        let remove = |user| self.client.remove_entry_as(user, parent_id, &name, is_directory);
        self.change_entries(&[&name], requester.run_as_user(false, remove)).await
    }

    pub async fn rename_entry(
        &self,
        requester: Requester,
        (parent_id, name): (InodeId, Name),
        (new_parent_id, new_name): (InodeId, Name),
        mode: RenameMode,
    ) -> Result<(), Error> {
        let rename = |user| self.client.rename_as(user, (parent_id, &name), (new_parent_id, &new_name), mode);
        self.change_entries(&[&name, &new_name], requester.run_as_user(parent_id != new_parent_id, rename)).await
    }
}
