//! Unbuffered writes that extend a file without a hole. See `journal/design/lost-writes.md`.
//!
//! Invariant: such a write does not survive the loss of the write before it, which would leave zeros in its position.
//!
//! - A configuration loses only the end of its log. Within a stripe, a write must therefore only check its predecessor
//!   before it enters a later configuration.
//! - The next stripe has another log, so the write that fills a stripe returns only when it is saved.
//!   An append can see that write's size before then, so one that starts a stripe has the servers save it.

use std::sync::Arc;

use epochfs_protocol::metadata::Contents;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::Epoch;
use tokio::sync::oneshot;

use super::{Inode, State};
use crate::Error;
use crate::call_token::run_until_withdrawn;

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
    /// Saves the shared writes below `size`, if that is the start of a stripe. Returns `false` if one may be lost.
    ///
    /// `size` is the result of the query that `predecessors` describes.
    pub(super) async fn save_previous_stripe(
        &self,
        predecessors: Predecessors,
        (contents, size): (Contents, u64),
    ) -> Result<bool, Error> {
        let bounds = self.state.lock().size.bounds;
        let is_saved = size == 0 || (bounds.contents == contents && size <= bounds.get_confirmed_size(Epoch(u64::MAX)));
        let starts_stripe = contents.layout.get_stripe_range(size).start == size;
        if is_saved || !starts_stripe || !is_safeguard_enabled(Safeguard::StripeEndSave) {
            return Ok(true);
        }
        record_coverage("append: waited for the save of the previous stripe");
        let storage = &self.session.resources.storage;
        let save = self.session.run_until_ended(storage.get_end_offset_unbatched(contents.layout.data_id, true));
        let summary = self.session.observe_result(run_until_withdrawn(save).await??)?;
        // The summary lacks a size that a leased write or a truncation has set. No write is lost without a new epoch.
        Ok(summary.end_offset >= size || predecessors.query_epoch == Some(storage.get_epoch()))
    }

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
