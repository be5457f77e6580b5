//! The withdrawal of a call whose caller was killed or cancelled.
//!
//! Invariant: once a withdrawn call is *settled*, each of its changes is ordered before every later call of every
//! client, or never takes effect. Each step that changes a file or a name therefore starts with [`begin_change`], or
//! has a deadline that it records with [`CallToken::begin_request`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_data_client::AttemptCheck;
use epochfs_protocol::metadata::InodeId;
use epochfs_runtime::{block_thread_while, get_boot_time};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};

use crate::Error;
use crate::session::run_to_completion;

/// How long a close waits for the running changes of open files, after it has saved the returned ones.
const RUNNING_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

tokio::task_local! {
    static CURRENT_TOKEN: Option<CallToken>;
}

/// Identifies the library calls that belong to one call of an application, so that they can be withdrawn.
#[derive(Clone, Default)]
pub struct CallToken(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Clone, Copy, Default)]
struct State {
    is_withdrawn: bool,
    /// Number of [`ChangeGuard`]s.
    guard_count: usize,
    /// Number of those that let the call start further changes after its withdrawal.
    preventing_count: usize,
    /// The `CLOCK_BOOTTIME` until which the metadata service can accept a request of the call.
    deadline: Duration,
    /// The same for a storage server and a write of the call, which has a [`ChangeGuard`] until its acknowledgement.
    write_deadline: Duration,
    /// Whether the drop of a future withdraws the call. Nothing then waits until it is settled.
    is_droppable: bool,
}

impl State {
    fn must_stop(&self) -> bool {
        self.is_withdrawn && self.preventing_count == 0
    }

    fn has_valid_request(&self, now: Duration) -> bool {
        self.deadline > now || (self.guard_count > 0 && self.write_deadline > now)
    }

    fn is_settled(&self, now: Duration) -> bool {
        self.guard_count == 0 && self.deadline <= now
    }
}

/// Keeps the current call from being settled until it is dropped.
#[must_use]
pub struct ChangeGuard {
    token: Option<CallToken>,
    prevents_withdrawal: bool,
}

impl Drop for ChangeGuard {
    fn drop(&mut self) {
        if let Some(token) = &self.token {
            token.update_state(|state| {
                state.guard_count -= 1;
                state.preventing_count -= usize::from(self.prevents_withdrawal);
            });
        }
    }
}

impl CallToken {
    /// Returns a future that runs `future` as a part of this call.
    pub fn run_call<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT_TOKEN.scope(Some(self.clone()), future)
    }

    /// Makes the changes that the call has not started fail with [`Error::Interrupted`].
    pub fn withdraw_call(&self) {
        self.update_state(|state| state.is_withdrawn = true);
    }

    /// Waits until no change of the withdrawn call can take effect after a later call of any client.
    pub async fn wait_until_settled(&self) {
        loop {
            let changed = self.0.changed.notified();
            let (state, now) = (*self.0.state.lock(), get_boot_time());
            if state.is_settled(now) {
                return;
            } else if state.guard_count > 0 {
                changed.await;
            } else {
                tokio::time::timeout(state.deadline - now, changed).await.ok();
            }
        }
    }

    /// Runs `future`, which waits for the result of this call. The current call is withdrawn and settled with this one.
    pub async fn join_call<F: Future>(&self, future: F) -> F::Output {
        let guard = begin_change();
        let forward_withdrawal = async {
            wait_for_withdrawal().await;
            self.withdraw_call();
            self.wait_until_settled().await;
            drop(guard);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            output = future => output,
            output = forward_withdrawal => output,
        }
    }

    /// Fails if the call is withdrawn. Otherwise its request can take effect until the `CLOCK_BOOTTIME` `deadline`.
    pub(crate) fn begin_request(&self, deadline: Duration) -> Result<(), Error> {
        let mut state = self.0.state.lock();
        if state.must_stop() {
            return Err(Error::Interrupted);
        }
        state.deadline = state.deadline.max(deadline);
        Ok(())
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        update(&mut state);
        if state.is_withdrawn {
            self.0.changed.notify_waiters();
        }
    }
}

pub(crate) fn find_current_token() -> Option<CallToken> {
    CURRENT_TOKEN.try_with(Clone::clone).ok().flatten()
}

/// Returns a future that runs `future` as a part of the current call, also in another task.
pub(crate) fn inherit_call<F: Future>(future: F) -> impl Future<Output = F::Output> {
    CURRENT_TOKEN.scope(find_current_token(), future)
}

/// Fails if the current call is withdrawn. Otherwise the guard must be held until the change is ordered.
pub(crate) fn begin_change() -> Result<ChangeGuard, Error> {
    let token = find_current_token();
    if let Some(token) = &token {
        let mut state = token.0.state.lock();
        if state.must_stop() {
            return Err(Error::Interrupted);
        }
        state.guard_count += 1;
    }
    Ok(ChangeGuard { token, prevents_withdrawal: false })
}

/// Lets the current call start changes while the guard is held, for steps that must not be left undone.
pub fn prevent_withdrawal() -> ChangeGuard {
    let token = find_current_token().inspect(|token| {
        let mut state = token.0.state.lock();
        state.guard_count += 1;
        state.preventing_count += 1;
    });
    ChangeGuard { token, prevents_withdrawal: true }
}

/// Returns whether the current call is withdrawn, so that its caller may not get its result.
pub fn is_call_withdrawn() -> bool {
    find_current_token().is_some_and(|token| token.0.state.lock().is_withdrawn)
}

/// Returns whether the drop of a future withdraws the current call, whose caller then continues without its result.
pub(crate) fn is_call_droppable() -> bool {
    find_current_token().is_some_and(|token| token.0.state.lock().is_droppable)
}

/// Returns whether the caller has its own [`CallToken`], as a mount has.
pub(crate) fn has_call_token() -> bool {
    find_current_token().is_some()
}

/// Returns the function that records the deadlines of a write of the current call, until that is withdrawn.
pub(crate) fn build_attempt_check() -> Option<AttemptCheck> {
    let token = find_current_token()?;
    Some(Box::new(move |deadline| {
        let mut state = token.0.state.lock();
        if !state.is_withdrawn {
            state.write_deadline = state.write_deadline.max(deadline);
        }
        !state.is_withdrawn
    }))
}

/// Records that the current call's request has its result.
pub(crate) fn end_request() {
    if let Some(token) = find_current_token() {
        token.update_state(|state| state.deadline = Duration::ZERO);
    }
}

async fn wait_for_withdrawal() {
    let Some(token) = find_current_token() else { return std::future::pending().await };
    while let changed = token.0.changed.notified()
        && !token.0.state.lock().must_stop()
    {
        changed.await;
    }
}

/// Runs `future`, which changes nothing, unless the current call is withdrawn while it waits.
pub(crate) async fn run_until_withdrawn<F: Future>(future: F) -> Result<F::Output, Error> {
    tokio::select! {
        biased;
        output = future => Ok(output),
        () = wait_for_withdrawal() => Err(Error::Interrupted),
    }
}

/// The calls whose futures were dropped, until they are settled. Each has the open file that it changes, if any.
#[derive(Default)]
pub(crate) struct CancelledCalls {
    calls: Mutex<Vec<(Option<InodeId>, CallToken)>>,
    /// Each change of an open file holds it shared. The client's close takes it for good.
    close_lock: Arc<RwLock<()>>,
    /// Whether the close has stopped waiting for `close_lock`. No change of an open file starts or succeeds afterwards.
    has_close_timed_out: AtomicBool,
}

/// Withdraws and records a call when it is dropped, unless `token` was taken.
///
/// The drop blocks while the metadata service or a storage server can accept a request of the call. No message can recall that request.
struct CancellationGuard<'a> {
    calls: &'a CancelledCalls,
    inode_id: Option<InodeId>,
    token: Option<CallToken>,
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if let Some(token) = self.token.take() {
            token.withdraw_call();
            self.calls.calls.lock().push((self.inode_id, token.clone()));
            block_thread_while(|| token.0.state.lock().has_valid_request(get_boot_time()));
        }
    }
}

impl CancelledCalls {
    /// Waits for the cancelled changes of names and attributes, and for those of the open file `inode_id`.
    pub async fn wait_for_calls(&self, inode_id: Option<InodeId>) {
        let tokens = {
            let mut calls = self.calls.lock();
            calls.retain(|(_, token)| !token.0.state.lock().is_settled(get_boot_time()));
            let earlier_calls = calls.iter().filter(|(other_id, _)| other_id.is_none() || *other_id == inode_id);
            Vec::from_iter(earlier_calls.map(|(_, token)| token.clone()))
        };
        for token in tokens {
            token.wait_until_settled().await;
        }
    }

    /// Runs `query` again if the file of its result had a cancelled change, after that is settled.
    pub async fn run_query<T, F: Future<Output = Result<T, Error>>>(
        &self,
        query: impl Fn() -> F,
        get_inode: impl Fn(&T) -> InodeId,
    ) -> Result<T, Error> {
        loop {
            let is_unsettled = |token: &CallToken| !token.0.state.lock().is_settled(get_boot_time());
            let inode_ids =
                Vec::from_iter(self.calls.lock().iter().filter(|call| is_unsettled(&call.1)).map(|call| call.0));
            let result = query().await?;
            let inode_id = Some(get_inode(&result));
            if !inode_ids.contains(&inode_id) {
                return Ok(result);
            }
            self.wait_for_calls(inode_id).await;
        }
    }

    /// Refuses all later changes of open files, and waits for the running ones. A save then covers every confirmed one.
    ///
    /// A running change can wait for another client, so `save` runs meanwhile. A change that is still running
    /// [`RUNNING_CHANGE_TIMEOUT`] after `save` fails, whether or not it takes effect.
    pub async fn refuse_file_changes(&self, save: impl Future) {
        let time_out = async {
            save.await;
            tokio::time::sleep(RUNNING_CHANGE_TIMEOUT).await;
            self.has_close_timed_out.store(true, Ordering::SeqCst);
        };
        tokio::select! {
            biased;
            guard = self.close_lock.write() => std::mem::forget(guard),
            () = time_out => {}
        }
    }

    /// Returns how long [`Self::refuse_file_changes`] can wait after its `save`.
    pub fn get_max_close_delay(&self) -> Duration {
        // The guard of each running change owns a reference.
        if Arc::strong_count(&self.close_lock) > 1 { RUNNING_CHANGE_TIMEOUT } else { Duration::ZERO }
    }

    fn check_close_timeout(&self, inode_id: Option<InodeId>) -> Result<(), Error> {
        let is_refused = inode_id.is_some() && self.has_close_timed_out.load(Ordering::SeqCst);
        if is_refused { Err(Error::SessionEnded) } else { Ok(()) }
    }

    /// Runs `change` in its own task, after the cancelled calls. Dropping the future withdraws it, unless it belongs to
    /// a [`CallToken`] of the caller.
    pub async fn run_change<T: Send + 'static>(
        &self,
        inode_id: Option<InodeId>,
        change: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        self.wait_for_calls(inode_id).await;
        let lock_close = |_| self.close_lock.clone().try_read_owned().map_err(|_| Error::SessionEnded);
        let close_guard = inode_id.map(lock_close).transpose()?;
        self.check_close_timeout(inode_id)?;
        let change = change.inspect(|_| drop(close_guard));
        let (token, new_token) = match find_current_token() {
            Some(token) => (token, None),
            None => {
                let token = CallToken::default();
                token.0.state.lock().is_droppable = true;
                (token.clone(), Some(token))
            }
        };
        let mut guard = CancellationGuard { calls: self, inode_id, token: new_token };
        let result = run_to_completion(token.run_call(change)).await;
        guard.token = None;
        // The last save of the close may have missed this change.
        self.check_close_timeout(inode_id)?;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_in_call<T>(token: &CallToken, step: impl FnOnce() -> T) -> T {
        token.run_call(async { step() }).now_or_never().unwrap()
    }

    #[test]
    fn withdrawn_call_starts_no_change_and_is_settled_after_its_running_one() {
        let token = CallToken::default();
        let guard = run_in_call(&token, begin_change).unwrap();
        token.withdraw_call();
        assert!(run_in_call(&token, begin_change).is_err());
        assert_eq!(token.wait_until_settled().now_or_never(), None);
        drop(guard);
        assert_eq!(token.wait_until_settled().now_or_never(), Some(()));
    }

    #[test]
    fn prevented_withdrawal_applies_after_its_guard() {
        let token = CallToken::default();
        let guard = run_in_call(&token, prevent_withdrawal);
        token.withdraw_call();
        assert!(run_in_call(&token, begin_change).is_ok());
        drop(guard);
        assert!(run_in_call(&token, begin_change).is_err());
    }
}
