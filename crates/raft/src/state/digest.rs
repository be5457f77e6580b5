//! Lets a test compare the members' states.

use epochfs_protocol::raft::{GetStateDigest, StateDigest};
use epochfs_runtime::run_blocking;
use epochfs_transport::Router;
use openraft::LogIdOptionExt;
use redb::ReadTransaction;

use crate::state::store::read_snapshot_meta;
use crate::{RaftNode, StateError, StateMachine};

impl<S: StateMachine> RaftNode<S> {
    /// Serves [`GetStateDigest`]. The result of `compute_digest` must not depend on when the tables were written.
    pub fn add_digest_method(
        &self,
        router: &mut Router,
        compute_digest: fn(&ReadTransaction) -> Result<u64, StateError>,
    ) {
        let node = self.clone();
        router.add_method(move |_: GetStateDigest| {
            let node = node.clone();
            let read_digest = move || {
                let transaction = node.begin_read()?;
                let entry_count = read_snapshot_meta(&transaction)?.last_log_id.next_index();
                Ok::<_, StateError>(StateDigest { entry_count, digest: compute_digest(&transaction)? })
            };
            run_blocking(move || read_digest().map_err(|error| error.to_string()))
        });
    }
}
