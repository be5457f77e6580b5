//! Unbuffered writes that extend a file without a hole. See `journal/lost-writes.md`.
//!
//! Invariant: such a write does not survive the loss of the write before it, which would leave zeros in its position.
//!
//! - A configuration loses only the end of its log. Within a stripe, a write must therefore only check its predecessor
//!   before it enters a later configuration.
//! - The next stripe has another log, so the write that fills a stripe returns only when it is saved.

use std::sync::Arc;

use epochfs_protocol::metadata::Contents;
use epochfs_runtime::record_coverage;
use epochfs_types::Epoch;
use tokio::sync::oneshot;

use super::{Inode, State};

/// What a call knows about the writes that its data follows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Predecessors {
    /// A higher error count of the inode means that a write of this client is lost.
    pub known_error_count: u64,
    /// For an append, which can follow any client's write: the client's epoch before the size query.
    pub query_epoch: Option<Epoch>,
}

impl Predecessors {
    /// Returns an epoch up to which no configuration can have lost a predecessor. `current_epoch` is the client's.
    pub fn get_confirmed_epoch(&self, state: &State, current_epoch: Epoch) -> Epoch {
        if state.error_count > self.known_error_count {
            return Epoch(0);
        }
        let epochs = state.buffer.get_oldest_write_epoch().into_iter().chain(self.query_epoch);
        epochs.fold(current_epoch, Epoch::min)
    }
}

impl Inode {
    /// Signals `sender` unless the file now ends before `offset`, which is the start of the write `write_index`.
    pub(super) async fn confirm_predecessors(
        self: Arc<Self>,
        predecessors: Predecessors,
        (contents, offset): (Contents, u64),
        write_index: u64,
        sender: oneshot::Sender<()>,
    ) {
        self.wait_for_writes(write_index).await;
        if predecessors.query_epoch.is_some() || self.check_errors(predecessors.known_error_count).is_err() {
            // It fails only if the session has ended, and then the write has failed too.
            let Ok(attributes) = self.refresh_attributes().await else { return };
            // After a truncation, only the group knows whether the write has preceded it.
            if attributes.contents == Some(contents) && attributes.size < offset {
                return record_coverage("write: refused after the loss of its predecessor");
            }
        }
        let _ = sender.send(());
    }
}
