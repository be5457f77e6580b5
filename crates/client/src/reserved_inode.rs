//! Creation of files whose inode IDs are known in advance.

use epochfs_protocol::metadata::{Attributes, InodeId, NewPermissions, Operation, Outcome, RESERVED_ID_COUNT};

use crate::namespace::build_entry;
use crate::session::{SessionHandle, run_to_completion};
use crate::{Client, Error, File, OpenOptions};

/// The ID of a file that does not exist yet. It is valid for the session that has reserved it.
pub struct ReservedInode {
    session_handle: SessionHandle,
    inode_id: InodeId,
}

impl Client {
    /// Returns an unused inode ID. One call in [`RESERVED_ID_COUNT`] sends a request.
    pub async fn reserve_inode(&self) -> Result<ReservedInode, Error> {
        let session_handle = self.get_session().await?;
        run_to_completion(async move {
            let session = &session_handle.session;
            let mut reserved_ids = session.reserved_ids.lock().await;
            if reserved_ids.is_empty() {
                *reserved_ids = match session.send_mutation(Operation::ReserveInodeIds).await?.0 {
                    Outcome::ReservedIds(InodeId(first_id)) => first_id..first_id.saturating_add(RESERVED_ID_COUNT),
                    outcome => return Err(Error::from_unexpected_reply(outcome)),
                };
            }
            let inode_id = InodeId(reserved_ids.start);
            reserved_ids.next();
            drop(reserved_ids);
            Ok(ReservedInode { session_handle, inode_id })
        })
        .await
    }
}

impl ReservedInode {
    /// Returns the ID that the file will have.
    pub fn get_id(&self) -> InodeId {
        self.inode_id
    }

    /// Like [`Client::create_file`] with [`OpenOptions::create`] and [`OpenOptions::exclusive`].
    pub async fn create_file(
        self,
        parent_id: InodeId,
        name: &[u8],
        permissions: impl Into<NewPermissions>,
        options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        let (entry, access) = (build_entry(parent_id, name)?, options.get_access());
        let operation =
            Operation::CreateReserved { entry, inode_id: self.inode_id, permissions: permissions.into(), access };
        File::open(self.session_handle, operation, options).await
    }
}
