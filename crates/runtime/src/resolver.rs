//! Resolves host names, and keeps the last answers for when DNS is slow or down.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// Time for which a caller waits for a lookup, if an earlier lookup of the host has succeeded.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

static RESOLVER: Resolver = Resolver::new();

/// Returns the socket addresses of `address`, which has the form `host:port`, in the system's order of preference.
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "expected HOST:PORT"))?;
    let look_up = |host: &str| {
        let mut seen_addresses = BTreeSet::new();
        Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).filter(|ip| seen_addresses.insert(*ip)).collect())
    };
    Ok(RESOLVER.resolve_host(host, look_up).await?.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}

#[derive(Default)]
struct HostEntry {
    /// The result of the last successful lookup.
    addresses: Vec<IpAddr>,
    last_error: String,
    is_lookup_running: bool,
}

struct Resolver(Mutex<BTreeMap<String, watch::Sender<HostEntry>>>);

impl Resolver {
    const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// Starts `look_up`, unless a lookup of `host` is running. Only the system's resolver limits the first lookup's time.
    async fn resolve_host(
        &self,
        host: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> io::Result<Vec<IpAddr>> {
        let entry = self.0.lock().entry(host.to_owned()).or_default().clone();
        if entry.send_if_modified(|entry| !std::mem::replace(&mut entry.is_lookup_running, true)) {
            let (host, thread_entry) = (host.to_owned(), entry.clone());
            // In tokio's blocking pool, the lookups of hundreds of hosts would delay disk operations.
            let thread = std::thread::Builder::new().name("resolver".to_owned());
            if let Err(error) = thread.spawn(move || finish_lookup(&thread_entry, look_up(&host))) {
                finish_lookup(&entry, Err(error));
            }
        }
        let max_wait = if entry.borrow().addresses.is_empty() { Duration::MAX } else { REFRESH_TIMEOUT };
        _ = timeout(max_wait, entry.subscribe().wait_for(|entry| !entry.is_lookup_running)).await;
        let HostEntry { addresses, last_error, .. } = &*entry.borrow();
        if addresses.is_empty() { Err(io::Error::other(last_error.clone())) } else { Ok(addresses.clone()) }
    }
}

fn finish_lookup(entry: &watch::Sender<HostEntry>, result: io::Result<Vec<IpAddr>>) {
    entry.send_modify(|entry| {
        entry.is_lookup_running = false;
        match result {
            Ok(addresses) => entry.addresses = addresses,
            Err(error) => entry.last_error = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn last_answer_is_used_until_a_later_lookup_succeeds() {
        let resolver = Resolver::new();
        let [old_address, new_address] = [1, 2].map(|octet| IpAddr::from([127, 0, 0, octet]));
        let fail_lookup = |_: &str| Err(io::Error::other("no resolver answers"));
        assert_eq!(resolver.resolve_host("a", fail_lookup).await.unwrap_err().to_string(), "no resolver answers");
        assert_eq!(resolver.resolve_host("a", move |_| Ok(vec![old_address])).await.unwrap(), [old_address]);
        assert_eq!(resolver.resolve_host("a", fail_lookup).await.unwrap(), [old_address]);

        let mut entry = resolver.0.lock()["a"].subscribe();
        entry.wait_for(|entry| !entry.is_lookup_running).await.unwrap();
        let (answer_sender, answer_receiver) = std::sync::mpsc::channel();
        let blocked_lookup = move |_: &str| Ok(answer_receiver.recv().unwrap());
        assert_eq!(resolver.resolve_host("a", blocked_lookup).await.unwrap(), [old_address]);
        answer_sender.send(vec![new_address]).unwrap();
        entry.wait_for(|entry| !entry.is_lookup_running).await.unwrap();
        assert_eq!(resolver.resolve_host("a", fail_lookup).await.unwrap(), [new_address]);
    }
}
