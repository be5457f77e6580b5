//! Decides, before a write gets a version, whether it fits on another member.
//!
//! Members report their available bytes in every reply. A primary keeps at most its share of them in flight, and only
//! one record while the report is old. All primaries together can therefore exceed a member's limit by little, and the
//! member's reserve absorbs that.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::peer::Peer;
use crate::server::create_backoff;

/// Age up to which a report allows more than one record in flight.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// Age up to which a report of too little space is a reason to refuse a write.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Account {
    /// The peer's available bytes, and the time at which they were reported.
    report: Option<(u64, Instant)>,
    /// Bytes that are reserved, and that the peer has not received.
    reserved_bytes: u64,
}

#[derive(Debug, PartialEq)]
enum Decision {
    Reserved,
    WaitForReply,
    AskPeer,
    NoSpace,
}

impl Account {
    fn try_reserve(&mut self, bytes: u64, primary_count: u64, now: Instant) -> Decision {
        let Some((available_bytes, report_time)) = self.report else { return Decision::AskPeer };
        let age = now - report_time;
        if self.reserved_bytes > 0 {
            if age > REPORT_LIFETIME || self.reserved_bytes + bytes > available_bytes / primary_count {
                return Decision::WaitForReply;
            }
        } else if bytes > available_bytes {
            return if age > REFUSAL_LIFETIME { Decision::AskPeer } else { Decision::NoSpace };
        }
        self.reserved_bytes += bytes;
        Decision::Reserved
    }
}

/// This primary's account of one peer's space.
#[derive(Default)]
pub struct PeerSpace {
    account: Mutex<Account>,
    reservation_ended: Notify,
}

impl PeerSpace {
    pub fn record_available_bytes(&self, available_bytes: u64) {
        self.account.lock().report = Some((available_bytes, Instant::now()));
    }
}

/// Space on a peer for one record. Drop it once the peer has received the record.
pub struct Reservation {
    peer: Arc<Peer>,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.peer.space.account.lock().reserved_bytes -= self.bytes;
        self.peer.space.reservation_ended.notify_waiters();
    }
}

impl Peer {
    /// Returns `None` if `bytes` do not fit. `primary_count` is the number of servers that may write to the peer.
    pub async fn reserve_space(self: &Arc<Self>, bytes: u64, primary_count: u64) -> Option<Reservation> {
        let mut backoff = create_backoff();
        loop {
            let reservation_ended = pin!(self.space.reservation_ended.notified());
            let decision = self.space.account.lock().try_reserve(bytes, primary_count, Instant::now());
            match decision {
                Decision::Reserved => return Some(Reservation { peer: self.clone(), bytes }),
                Decision::NoSpace => return None,
                Decision::WaitForReply => reservation_ended.await,
                Decision::AskPeer if self.start_ping().await => {}
                Decision::AskPeer => backoff.wait_for_retry().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn primary_keeps_at_most_its_share_in_flight() {
        let now = Instant::now();
        let mut account = Account { report: Some((1000, now)), reserved_bytes: 0 };
        let decisions = [60, 40, 1].map(|bytes| account.try_reserve(bytes, 10, now));
        assert_eq!(decisions, [Decision::Reserved, Decision::Reserved, Decision::WaitForReply]);
    }

    #[test]
    fn old_report_allows_one_record_and_no_refusal() {
        let report_time = Instant::now();
        let mut account = Account { report: Some((1000, report_time)), reserved_bytes: 0 };
        assert_eq!(account.try_reserve(1001, 10, report_time), Decision::NoSpace);
        let decisions = [1001, 1, 1].map(|bytes| account.try_reserve(bytes, 10, report_time + 2 * REPORT_LIFETIME));
        assert_eq!(decisions, [Decision::AskPeer, Decision::Reserved, Decision::WaitForReply]);
    }
}
