//! The servers on which a fragment can be rebuilt.

use std::collections::BTreeMap;

use epochfs_types::{FragmentKey, ServerId};

use crate::Server;
use crate::placement::hash_u64;

/// Number of spares that share the fragments which one set of holders has lost. Each forms a further set.
const SPARES_PER_SET: u64 = 2;

/// Returns the eligible servers outside the failure domains of `holder_ids`, in which `None` is a replaced holder.
pub fn iter_spares<'a>(
    servers: &'a BTreeMap<ServerId, Server>,
    holder_ids: &[Option<ServerId>],
) -> impl Iterator<Item = (ServerId, &'a Server)> + use<'a> {
    let holders = holder_ids.iter().flatten().filter_map(|server_id| servers.get(server_id));
    let domains = Vec::from_iter(holders.map(|holder| &holder.failure_domain));
    let spares = servers.iter().map(|(server_id, server)| (*server_id, server));
    spares.filter(move |(_, server)| server.is_eligible_holder() && !domains.contains(&&server.failure_domain))
}

/// Returns the spares for the fragment with `key`, best first. Each is the first in proportion to its weight.
///
/// The first attempt prefers `old_holder_id`, which forms no further set of holders. Each later one has another order.
pub fn rank_spares(
    servers: &BTreeMap<ServerId, Server>,
    holder_ids: &[Option<ServerId>],
    (key, old_holder_id): (FragmentKey, ServerId),
    attempt_index: u32,
) -> Vec<ServerId> {
    // The sum does not depend on the rotation of the holders.
    let set_hash = holder_ids.iter().flatten().map(|id| hash_u64(id.0.into())).fold(0, u64::wrapping_add);
    let variant = hash_u64(key.request_id.0 ^ hash_u64(key.session_id.0)) % SPARES_PER_SET;
    let seed = hash_u64(set_hash ^ (variant + SPARES_PER_SET * u64::from(attempt_index)));
    // Weighted rendezvous hashing: the lowest of exponentially distributed costs wins.
    let compute_cost = |(server_id, server): (ServerId, &Server)| {
        let uniform = hash_u64(seed ^ u64::from(server_id.0)) as f64 / u64::MAX as f64;
        let is_preferred = server_id == old_holder_id && attempt_index == 0;
        (if is_preferred { -1.0 } else { -uniform.ln() / f64::from(server.weight) }, server_id)
    };
    let mut spares = Vec::from_iter(iter_spares(servers, holder_ids).map(compute_cost));
    spares.sort_by(|first, second| first.0.total_cmp(&second.0));
    spares.into_iter().map(|(_, server_id)| server_id).collect()
}
