//! Lets an administrator compare the members' states after the same log entry, while the log grows.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::raft::{CaptureState, GetStateDigest};
use epochfs_runtime::{Task, run_blocking, spawn_owned};
use epochfs_transport::Router;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use redb::ReadTransaction;

use crate::StateError;
use crate::state::store::{StateStore, read_snapshot_meta};

/// Time for which a view waits for its [`GetStateDigest`], in addition to the wait for the other members' views.
const VIEW_RETENTION_TIME: Duration = Duration::from_secs(30);

/// Returns a digest that does not depend on when the tables were written.
///
/// A long computation calls its second argument now and then, and ends with an error of that.
pub type DigestFunction = fn(&ReadTransaction, &dyn Fn() -> Result<(), StateError>) -> Result<u64, StateError>;

struct CapturedView {
    entry_count: u64,
    transaction: ReadTransaction,
    _expiry_task: Task,
}

type ViewSlot = Arc<Mutex<Option<CapturedView>>>;

/// Serves [`CaptureState`] and [`GetStateDigest`].
pub(crate) fn add_digest_methods(store: &StateStore, router: &mut Router, compute_digest: DigestFunction) {
    let (store, slot) = (store.clone(), ViewSlot::default());
    let (capture_store, capture_slot) = (store.clone(), slot.clone());
    router.add_method(move |request: CaptureState| {
        let capture = capture_view(capture_store.clone(), capture_slot.clone(), request);
        async move { capture.await.map_err(|error| error.to_string()) }
    });
    router.add_method(move |request: GetStateDigest| {
        let (store, view) = (store.clone(), slot.lock().take_if(|view| view.entry_count == request.entry_count));
        run_blocking(move || {
            // The database cannot reuse the pages of an open view.
            let check_free_space = || match store.syncs_every_transaction.load(Ordering::Relaxed) {
                true => Err("its file system is almost full".into()),
                false => Ok(()),
            };
            let digest = view.map(|view| compute_digest(&view.transaction, &check_free_space));
            digest.transpose().map_err(|error| error.to_string())
        })
    });
}

async fn capture_view(store: StateStore, slot: ViewSlot, request: CaptureState) -> Result<u64, StateError> {
    let requested_store = store.clone();
    let receiver = run_blocking(move || requested_store.request_view(request.entry_count)).await;
    let view = tokio::time::timeout(request.timeout, receiver).await.ok().and_then(Result::ok);
    let (entry_count, transaction) = run_blocking(move || {
        let transaction = view.map_or_else(|| store.begin_read(), Ok)?;
        Ok::<_, StateError>((read_snapshot_meta(&transaction)?.last_log_id.next_index(), transaction))
    })
    .await?;
    let expiring_slot = Arc::downgrade(&slot);
    let _expiry_task = spawn_owned(async move {
        tokio::time::sleep(request.timeout.saturating_add(VIEW_RETENTION_TIME)).await;
        expiring_slot.upgrade().inspect(|slot| *slot.lock() = None);
    });
    *slot.lock() = Some(CapturedView { entry_count, transaction, _expiry_task });
    Ok(entry_count)
}
