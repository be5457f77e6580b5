//! Spreads the connections to a host over its IP addresses, and moves them off an address that has failed.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::network::connect_to_any;

/// It includes the kernel's first retransmission of a SYN packet.
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
/// A process checks an address at most once in this time.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Time for which new connections try a failed address last.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

static ADDRESS_STATES: Mutex<BTreeMap<IpAddr, Arc<AddressState>>> = Mutex::new(BTreeMap::new());
/// It starts at a random value, so that processes with few connections use different addresses.
static CONNECTION_COUNT: LazyLock<AtomicUsize> = LazyLock::new(|| usize::from(rand::random::<u16>()).into());

/// What all connections of the process know about one address of a host that has several.
#[derive(Default)]
struct AddressState {
    check_time: Mutex<Option<Instant>>,
    failure_time: Mutex<Option<Instant>>,
    failed: Notify,
}

fn get_address_state(address: &SocketAddr) -> Arc<AddressState> {
    ADDRESS_STATES.lock().entry(address.ip()).or_default().clone()
}

/// Rotates the addresses of the preferred family by `turn`, and moves them before the others.
fn rotate_addresses(addresses: &mut [SocketAddr], turn: usize) {
    let is_ipv4_preferred = addresses[0].is_ipv4();
    addresses.sort_by_key(|address| address.is_ipv4() != is_ipv4_preferred);
    let preferred_count = addresses.partition_point(|address| address.is_ipv4() == is_ipv4_preferred);
    addresses[..preferred_count].rotate_left(turn % preferred_count);
}

/// The address that a connection uses, of a host that has others too.
pub struct NetworkPath {
    address: SocketAddr,
    other_addresses: Vec<SocketAddr>,
    state: Arc<AddressState>,
    /// Whether it was the turn of another address, which has not accepted the connection.
    pub is_diverted: bool,
}

impl NetworkPath {
    /// Opens a stream to the one of `addresses` whose turn it is, or else to another.
    pub(crate) async fn open_stream(
        mut addresses: Vec<SocketAddr>,
        attempt_timeout: Duration,
    ) -> io::Result<(TcpStream, Self)> {
        rotate_addresses(&mut addresses, CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed));
        let scheduled_address = addresses[0];
        addresses.sort_by_cached_key(|address| {
            get_address_state(address).failure_time.lock().is_some_and(|time| time.elapsed() < FAILURE_MEMORY)
        });
        let stream = connect_to_any(addresses.clone(), attempt_timeout).await?;
        let address = stream.peer_addr()?;
        addresses.retain(|other_address| *other_address != address);
        // The preferred family can be unusable for good.
        let is_diverted = address != scheduled_address && address.is_ipv4() == scheduled_address.is_ipv4();
        Ok((stream, Self { address, other_addresses: addresses, state: get_address_state(&address), is_diverted }))
    }

    /// Ends each [`Self::wait_for_failure`] of this IP address if it is silent, while another one of the host answers.
    pub async fn check_address(&self) {
        {
            let mut check_time = self.state.check_time.lock();
            if check_time.is_some_and(|time| time.elapsed() < MIN_CHECK_INTERVAL) {
                return;
            }
            *check_time = Some(Instant::now());
        }
        let is_reachable = timeout(CHECK_TIMEOUT, TcpStream::connect(self.address))
            .await
            .is_ok_and(|result| result.err().is_none_or(|error| error.kind() == io::ErrorKind::ConnectionRefused));
        if !is_reachable && connect_to_any(self.other_addresses.clone(), CHECK_TIMEOUT).await.is_ok() {
            tracing::warn!(address = %self.address.ip(), "an address has failed; using the other addresses of its host");
            *self.state.failure_time.lock() = Some(Instant::now());
            self.state.failed.notify_waiters();
        }
    }

    /// Waits until a check of any connection finds that the IP address has failed.
    pub async fn wait_for_failure(&self) {
        self.state.failed.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_of_the_preferred_family_has_a_turn() {
        let addresses: [SocketAddr; 3] = ["10.1.0.1:7", "[::1]:7", "10.2.0.1:7"].map(|text| text.parse().unwrap());
        for (turn, expected_indexes) in [(0, [0, 2, 1]), (1, [2, 0, 1]), (2, [0, 2, 1])] {
            let mut rotated_addresses = addresses;
            rotate_addresses(&mut rotated_addresses, turn);
            assert_eq!(rotated_addresses, expected_indexes.map(|index| addresses[index]));
        }
    }
}
