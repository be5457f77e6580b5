//! Bounds the separate changes that the leader has not read yet, so that their deadlines do not pass in the network.
//!
//! The leader can hold a change for another client, so a reply is no timely acknowledgement. The first change that finds
//! the window full therefore sends a probe, whose reply shows that the leader has read all earlier ones.

use std::time::Duration;

use epochfs_protocol::metadata::{NewNode, Operation};
use epochfs_runtime::{get_boot_time, record_coverage};
use parking_lot::Mutex;

/// The approximate size of a change or its reply, without a value.
const FIXED_CHANGE_BYTES: usize = 128;
const MIN_WINDOW_BYTES: usize = 16 * FIXED_CHANGE_BYTES;
const INITIAL_WINDOW_BYTES: usize = 32 * FIXED_CHANGE_BYTES;
const MAX_WINDOW_BYTES: usize = 1 << 20;
/// A probe that takes longer halves the window, and one that takes under half of it doubles the window.
const MAX_PROBE_TIME: Duration = Duration::from_millis(250);
/// After this time without a probe, the window has its initial size again.
const MAX_PROBE_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ChangeWindow {
    /// Orders the waiting changes. Its holder sends the probe.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    probe_count: u64,
    /// The unanswered changes since the last probe.
    used_bytes: usize,
    /// The window that the last probe has left, and the `CLOCK_BOOTTIME` of its reply.
    last_probe: Option<(usize, Duration)>,
}

impl State {
    fn get_window_bytes(&self, now: Duration) -> usize {
        let last_probe = self.last_probe.filter(|(_, time)| now < *time + MAX_PROBE_AGE);
        last_probe.map_or(INITIAL_WINDOW_BYTES, |(window_bytes, _)| window_bytes)
    }

    fn record_probe(&mut self, start_time: Duration, end_time: Duration) {
        let window_bytes = match (self.get_window_bytes(start_time), end_time - start_time) {
            (bytes, duration) if duration > MAX_PROBE_TIME => (bytes / 2).max(MIN_WINDOW_BYTES),
            (bytes, duration) if duration < MAX_PROBE_TIME / 2 => (bytes * 2).min(MAX_WINDOW_BYTES),
            (bytes, _) => bytes,
        };
        *self = Self { probe_count: self.probe_count + 1, used_bytes: 0, last_probe: Some((window_bytes, end_time)) };
    }
}

fn estimate_bytes(operation: &Operation) -> usize {
    match operation {
        Operation::SetExtendedAttribute { value, .. }
        | Operation::Create { node: NewNode::SymbolicLink(value), .. } => FIXED_CHANGE_BYTES + value.len(),
        _ => FIXED_CHANGE_BYTES,
    }
}

impl ChangeWindow {
    /// Waits until `operation` may be sent. The result must be dropped after its reply.
    pub async fn acquire_space(&self, operation: &Operation, probe: impl Future) -> impl Drop {
        let (_turn, size_bytes) = (self.turn.lock().await, estimate_bytes(operation));
        let start_time = get_boot_time();
        let is_full =
            |state: &State| state.used_bytes > 0 && state.used_bytes + size_bytes > state.get_window_bytes(start_time);
        if is_full(&self.state.lock()) {
            record_coverage("mutation: waited for the window");
            Box::pin(probe).await;
            self.state.lock().record_probe(start_time, get_boot_time());
        }
        let mut state = self.state.lock();
        state.used_bytes += size_bytes;
        scopeguard::guard(state.probe_count, move |probe_count| {
            let mut state = self.state.lock();
            if state.probe_count == probe_count {
                state.used_bytes -= size_bytes;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn full_window_opens_after_a_reply_or_a_probe() {
        let (window, operation) = (ChangeWindow::default(), Operation::ReserveInodeIds);
        let acquire_without_probe = || window.acquire_space(&operation, pending::<()>()).now_or_never();
        let mut permits = Vec::from_iter(std::iter::from_fn(acquire_without_probe));
        assert_eq!(permits.len(), INITIAL_WINDOW_BYTES / FIXED_CHANGE_BYTES);
        permits.pop();
        permits.push(acquire_without_probe().unwrap());
        let _permit = window.acquire_space(&operation, ready(())).now_or_never().unwrap();
        permits.clear();
        assert_eq!(window.state.lock().used_bytes, FIXED_CHANGE_BYTES);
    }

    #[test]
    fn window_follows_the_time_of_probes() {
        let (mut state, mut now) = (State::default(), Duration::ZERO);
        let windows = [1, 1, 200, 300, 300, 300, 300].map(|milliseconds| {
            let start_time = now;
            now += Duration::from_millis(milliseconds);
            state.record_probe(start_time, now);
            state.get_window_bytes(now) / FIXED_CHANGE_BYTES
        });
        assert_eq!(windows, [64, 128, 128, 64, 32, 16, 16]);
        assert_eq!(state.get_window_bytes(now + MAX_PROBE_AGE), INITIAL_WINDOW_BYTES);
    }
}
