//! Sends the fragments of a new write to spares instead of holders that are far behind the others.
//!
//! Placement gives each server a fixed share, so a client's buffer collects on the slowest one, which then sets the rate
//! of the whole pool. See `journal/design/slow-holders.md`.

use epochfs_map::{HolderPlacement, Layout};
use epochfs_types::ServerId;

/// A holder is behind if its backlog exceeds this multiple of the median holder's, plus [`BACKLOG_MARGIN_BYTES`].
const MAX_BACKLOG_RATIO: u64 = 2;
/// Six fragments of the largest write. Equal servers rarely differ by that, so their sets of holders stay few.
const BACKLOG_MARGIN_BYTES: u64 = 3 << 20;

/// Replaces the `holder_ids` that are behind with spares that are not, and returns their number.
///
/// `get_backlog_bytes` returns the bytes of this client's unconfirmed puts to a server.
pub(super) fn replace_slow_holders(
    placement: &HolderPlacement,
    (layout, offset): (&Layout, u64),
    holder_ids: &mut [ServerId],
    get_backlog_bytes: impl Fn(ServerId) -> u64,
) -> u64 {
    if holder_ids.iter().all(|holder_id| get_backlog_bytes(*holder_id) <= BACKLOG_MARGIN_BYTES) {
        return 0;
    }
    // A server with twice the weight gets twice the puts, and so has twice the backlog at the same latency.
    let mean_weight = holder_ids.iter().map(|id| placement.get_weight(*id)).sum::<u64>() / holder_ids.len() as u64;
    let get_load = |id| get_backlog_bytes(id).saturating_mul(mean_weight) / placement.get_weight(id).max(1);
    let loads = Vec::from_iter(holder_ids.iter().copied().map(get_load));
    let median_load = *loads.clone().select_nth_unstable(loads.len() / 2).1;
    let mut replaced_count = 0;
    for (index, load) in loads.into_iter().enumerate() {
        if load <= MAX_BACKLOG_RATIO * median_load + BACKLOG_MARGIN_BYTES {
            continue;
        }
        let spares = placement.list_relieving_spares(layout, offset, holder_ids, index).into_iter();
        if let Some((spare_load, spare_id)) = spares.map(|id| (get_load(id), id)).min_by_key(|(load, _)| *load)
            && MAX_BACKLOG_RATIO * spare_load < load
        {
            holder_ids[index] = spare_id;
            replaced_count += 1;
        }
    }
    replaced_count
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochfs_types::DataId;

    use super::*;

    const LAYOUT: Layout = Layout { data_id: DataId(7), stripe_size_bytes: 1 << 16 };
    const SERVERS_PER_DOMAIN: u32 = 4;
    const DOMAIN_COUNT: u32 = 30;

    /// Returns the holders of 300 stripes, and the number of replaced ones. `describe_server` returns a weight and a backlog in MiB.
    fn choose_holders(domain_count: u32, describe_server: impl Fn(u32) -> (u32, u64)) -> (Vec<Vec<ServerId>>, u64) {
        let names =
            Vec::from_iter((0..domain_count * SERVERS_PER_DOMAIN).map(|id| (id / SERVERS_PER_DOMAIN).to_string()));
        let servers = (0..).zip(&names).map(|(id, name)| (ServerId(id), name.as_str(), describe_server(id).0));
        let (placement, mut replaced_count) = (HolderPlacement::new(servers).0, 0);
        let sets = Vec::from_iter((0..300).map(|stripe| {
            let mut holder_ids = placement.select_holders(&LAYOUT, stripe << 16).unwrap();
            let get_backlog_bytes = |id: ServerId| describe_server(id.0).1 << 20;
            replaced_count +=
                replace_slow_holders(&placement, (&LAYOUT, stripe << 16), &mut holder_ids, get_backlog_bytes);
            let domains = BTreeSet::from_iter(holder_ids.iter().map(|id| id.0 / SERVERS_PER_DOMAIN));
            assert_eq!(domains.len(), holder_ids.len(), "two of {holder_ids:?} share a failure domain");
            holder_ids
        }));
        (sets, replaced_count)
    }

    #[test]
    fn slow_servers_and_slow_failure_domains_get_no_fragment() {
        for (domain_count, slow_count) in [(10, 1), (DOMAIN_COUNT, 1), (DOMAIN_COUNT, 2 * SERVERS_PER_DOMAIN)] {
            let (sets, replaced_count) = choose_holders(domain_count, |id| (100, if id < slow_count { 6 } else { 1 }));
            assert!(
                replaced_count > 0 && sets.iter().flatten().all(|id| id.0 >= slow_count),
                "{slow_count} slow servers"
            );
        }
    }

    #[test]
    fn holders_stay_if_all_are_busy_or_their_weights_explain_the_backlog() {
        assert_eq!(choose_holders(DOMAIN_COUNT, |id| (100, 50 + u64::from(id % 40))).1, 0);
        assert_eq!(choose_holders(DOMAIN_COUNT, |id| (100, if id == 0 { 3 } else { 0 })).1, 0);
        assert_eq!(choose_holders(DOMAIN_COUNT, |id| if id == 0 { (400, 40) } else { (100, 10) }).1, 0);
    }

    #[test]
    fn slow_failure_domain_keeps_its_fragments_if_no_other_is_unused() {
        assert_eq!(choose_holders(10, |id| (100, if id < SERVERS_PER_DOMAIN { 20 } else { 0 })).1, 0);
    }
}
