//! Decides, before a write gets a version, whether it fits on the other members.
//!
//! A member cannot refuse a record that has a version, so it must never be sent more than it can store. In every reply
//! it gives the primary a credit: the bytes that the primary may have in flight. All credits together fit in its
//! reserve, however old they are. For a write above the credit, the primary first asks the member to hold the space.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::peer::{HoldResponse, HoldSpace, PeerRefusal, ReleaseSpace};
use epochfs_runtime::{get_random_u64, record_coverage};
use epochfs_types::{Epoch, MAX_EXTENT_BYTES};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::peer::Peer;
use crate::server::{CALL_TIMEOUT, Server, create_backoff};

/// Time after which a member forgets a hold whose release was lost.
const HOLD_LIFETIME: Duration = Duration::from_secs(30);

/// The space that this server holds for writes that primaries are about to send: bytes and expiry, by hold ID.
#[derive(Default)]
pub struct SpaceHolds(Mutex<BTreeMap<u64, (u64, Instant)>>);

impl SpaceHolds {
    /// Adds `new_hold`, an ID and a size, if it fits. Returns `available_bytes` less all holds, and whether it did.
    fn subtract_holds(&self, available_bytes: u64, new_hold: Option<(u64, u64)>) -> (u64, bool) {
        let (mut holds, now) = (self.0.lock(), Instant::now());
        holds.retain(|hold_id, (_, expiry)| *expiry > now && new_hold.is_none_or(|(new_id, _)| new_id != *hold_id));
        let free_bytes = available_bytes.saturating_sub(holds.values().map(|(bytes, _)| bytes).sum());
        match new_hold.filter(|(_, bytes)| *bytes <= free_bytes) {
            Some((hold_id, bytes)) => {
                holds.insert(hold_id, (bytes, now + HOLD_LIFETIME));
                (free_bytes - bytes, true)
            }
            None => (free_bytes, false),
        }
    }
}

impl Server {
    /// Returns the bytes of new file data that fit in the store, beside the holds.
    pub fn get_available_bytes(&self) -> u64 {
        self.space_holds.subtract_holds(self.groups.store.get_usage().available_bytes, None).0
    }

    /// Returns the bytes that each primary may have in flight. Half of the reserve is left for tails.
    pub fn get_credit_bytes(&self) -> u64 {
        let usage = self.groups.store.get_usage();
        let available_bytes = self.space_holds.subtract_holds(usage.available_bytes, None).0;
        available_bytes.min(usage.overrun_bytes / 2) / self.follower.get_view().servers.len() as u64
    }

    pub async fn handle_hold_space(self: Arc<Self>, request: HoldSpace) -> Result<HoldResponse, PeerRefusal> {
        self.admit_peer_request(request.server_id, Epoch(0), []).await?;
        let hold = (request.hold_id, request.bytes.min(MAX_EXTENT_BYTES));
        let (_, is_held) = self.space_holds.subtract_holds(self.groups.store.get_usage().available_bytes, Some(hold));
        Ok(HoldResponse { is_held, credit_bytes: self.get_credit_bytes() })
    }

    pub async fn handle_release_space(self: Arc<Self>, request: ReleaseSpace) {
        self.space_holds.0.lock().retain(|hold_id, _| !request.hold_ids.contains(hold_id));
    }
}

#[derive(Default)]
struct Account {
    credit_bytes: u64,
    /// Bytes that were admitted against the credit, and that the peer has not received.
    used_bytes: u64,
}

#[derive(Debug, PartialEq)]
enum Decision {
    UseCredit,
    WaitForReply,
    AskForHold,
}

impl Account {
    fn try_use_credit(&mut self, bytes: u64) -> Decision {
        if bytes > self.credit_bytes {
            Decision::AskForHold
        } else if self.used_bytes + bytes > self.credit_bytes {
            Decision::WaitForReply
        } else {
            self.used_bytes += bytes;
            Decision::UseCredit
        }
    }
}

/// This primary's account of one peer's space.
#[derive(Default)]
pub struct PeerSpace {
    account: Mutex<Account>,
    credit_returned: Notify,
}

impl PeerSpace {
    pub fn set_credit_bytes(&self, credit_bytes: u64) {
        self.account.lock().credit_bytes = credit_bytes;
    }
}

/// Space on a peer for one record. Drop it once the peer has received the record.
pub struct Reservation {
    peer: Arc<Peer>,
    source: SpaceSource,
}

enum SpaceSource {
    Credit { bytes: u64 },
    Hold { hold_id: u64 },
}

impl Drop for Reservation {
    fn drop(&mut self) {
        match self.source {
            SpaceSource::Credit { bytes } => {
                self.peer.space.account.lock().used_bytes -= bytes;
                self.peer.space.credit_returned.notify_waiters();
            }
            SpaceSource::Hold { hold_id } => {
                let peer = self.peer.clone();
                self.peer.space_releases.submit(hold_id, move |hold_ids| release_holds(peer.clone(), hold_ids));
            }
        }
    }
}

async fn release_holds(peer: Arc<Peer>, hold_ids: Vec<u64>) -> Vec<()> {
    // A hold whose release is lost expires.
    let _ = peer.control.call(&ReleaseSpace { hold_ids }, CALL_TIMEOUT).await;
    Vec::new()
}

impl Peer {
    /// Returns `None` if `bytes` do not fit.
    pub async fn reserve_space(self: &Arc<Self>, bytes: u64) -> Option<Reservation> {
        loop {
            let credit_returned = pin!(self.space.credit_returned.notified());
            let decision = self.space.account.lock().try_use_credit(bytes);
            match decision {
                Decision::UseCredit => {
                    return Some(Reservation { peer: self.clone(), source: SpaceSource::Credit { bytes } });
                }
                Decision::WaitForReply => credit_returned.await,
                Decision::AskForHold => return self.hold_space(bytes).await,
            }
        }
    }

    async fn hold_space(self: &Arc<Self>, bytes: u64) -> Option<Reservation> {
        record_coverage("write: space held");
        let (hold_id, mut backoff) = (get_random_u64(), create_backoff());
        // Created first, so that the hold is released also if this future is abandoned.
        let reservation = Reservation { peer: self.clone(), source: SpaceSource::Hold { hold_id } };
        let request = HoldSpace { server_id: self.server_id, hold_id, bytes };
        loop {
            if let Some(Ok(response)) = self.call_watched(&request, CALL_TIMEOUT).await {
                self.space.set_credit_bytes(response.credit_bytes);
                return response.is_held.then_some(reservation);
            }
            backoff.wait_for_retry().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn primary_keeps_at_most_its_credit_in_flight() {
        let mut account = Account { credit_bytes: 100, used_bytes: 0 };
        let decisions = [101, 60, 40, 1].map(|bytes| account.try_use_credit(bytes));
        assert_eq!(decisions, [Decision::AskForHold, Decision::UseCredit, Decision::UseCredit, Decision::WaitForReply]);
    }

    #[tokio::test(start_paused = true)]
    async fn holds_never_exceed_the_available_bytes_and_expire() {
        let holds = SpaceHolds::default();
        let results = [(1, 60), (1, 60), (2, 41), (3, 40)].map(|hold| holds.subtract_holds(100, Some(hold)));
        assert_eq!(results, [(40, true), (40, true), (40, false), (0, true)]);
        tokio::time::advance(HOLD_LIFETIME).await;
        assert_eq!(holds.subtract_holds(100, None).0, 100);
    }
}
