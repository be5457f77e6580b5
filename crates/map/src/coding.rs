//! The settings of coded writes, and the selection of their holders. `docs/developers/coded-writes.md` has the formula.

mod replacement;

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use epochfs_types::{Descriptor, Epoch, MAX_WIDTH, MIN_WIDTH, ServerId};
use serde::{Deserialize, Serialize};

use crate::placement::hash_u64;
use crate::{ClusterMap, Layout, Server, ServerState};

/// 2^64 divided by the golden ratio. Its multiples are spread evenly, so consecutive stripes are too.
const STRIPE_INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
/// Number of orders of the servers. Each gives a server other partners, which share the reads of its repair.
const RING_COUNT: usize = 8;
/// Consecutive stripes of a file that use one ring, and so are spread evenly over its servers.
const STRIPES_PER_RING: u64 = 1024;

/// Whether writes are coded, and when they are converted to three copies. Every change starts an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodingSettings {
    /// Whether clients code large writes. A new cluster sets it; in an upgraded one, the operator does.
    pub is_enabled: bool,
    /// Whether `is_enabled` has ever been set. Otherwise no group has a descriptor.
    pub was_enabled: bool,
    /// The age at which a coded extent is converted.
    pub replicate_after: Duration,
    /// The epoch of the operator's last request to convert everything. It applies to extents with an older receipt.
    pub convert_before_epoch: Epoch,
    /// The epoch in which the operator last discarded lost data. It applies to extents with an older receipt.
    #[serde(with = "epochfs_types::since_v3")]
    pub discard_before_epoch: Epoch,
}

impl Default for CodingSettings {
    fn default() -> Self {
        Self {
            is_enabled: false,
            was_enabled: false,
            replicate_after: Duration::from_secs(2 * 3600),
            convert_before_epoch: Epoch(0),
            discard_before_epoch: Epoch(0),
        }
    }
}

impl CodingSettings {
    /// Returns whether the operator has requested the conversion of the extent of `descriptor`.
    pub fn is_conversion_requested(&self, descriptor: &Descriptor) -> bool {
        descriptor.receipts.iter().any(|receipt| receipt.epoch < self.convert_before_epoch)
    }

    /// Returns whether the operator has discarded the extent of `descriptor`. It stays live, so that its reads fail.
    ///
    /// A lost holder counts once it has left the server table, which `discard-lost-data` permits. A later loss thus
    /// needs another command.
    pub fn is_discarded(&self, descriptor: &Descriptor, is_in_table: impl Fn(&ServerId) -> bool) -> bool {
        let old_receipts = descriptor.receipts.iter().filter(|receipt| receipt.epoch < self.discard_before_epoch);
        old_receipts.filter(|receipt| !is_in_table(&receipt.server_id)).count() > epochfs_types::PARITY_COUNT
    }

    /// Returns whether the commit is `replicate_after` away from `now`. A clock that was ahead cannot postpone that.
    pub fn has_expired(&self, descriptor: &Descriptor, now: SystemTime) -> bool {
        now.duration_since(descriptor.commit_time).unwrap_or_else(|error| error.duration()) >= self.replicate_after
    }
}

/// The reason why the width is below [`MAX_WIDTH`], or why nothing is coded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WidthLimit {
    /// Unused. It keeps the indexes of the later variants.
    UpgradeUnfinished,
    /// [`CodingSettings::is_enabled`] is off.
    Disabled,
    /// Only this many failure domains have an eligible server.
    DomainCount(usize),
    /// One failure domain has so much of the eligible weight that a wider code would give it two fragments.
    HeavyDomain {
        /// Its name.
        failure_domain: String,
        /// The weight of its eligible servers.
        weight: u64,
        /// The weight of all eligible servers.
        total_weight: u64,
    },
}

impl Server {
    /// Returns whether clients put new fragments on this server.
    pub fn is_eligible_holder(&self) -> bool {
        self.state == ServerState::Active && self.down_since.is_none() && self.exclusion.is_none() && self.weight > 0
    }
}

/// An eligible server's part of the total weight. It starts where the previous one ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Interval {
    server_id: ServerId,
    domain_index: u32,
    end: u64,
}

/// The eligible servers with their weights and failure domains. The default codes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderPlacement {
    /// Ordered by failure domain, and then by server ID.
    intervals: Vec<Interval>,
    width: usize,
    #[serde(skip)]
    rings: Rings,
}

/// The intervals in each of [`RING_COUNT`] orders. They follow from the placement, and only writers compute them.
#[derive(Clone, Debug, Default, Eq)]
struct Rings([OnceLock<Vec<Interval>>; RING_COUNT]);

impl PartialEq for Rings {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Returns `intervals` in the pseudo-random order of `ring_index`. The servers of a failure domain stay adjacent.
fn shuffle_intervals(intervals: &[Interval], ring_index: usize) -> Vec<Interval> {
    let get_rank = |interval: &Interval| hash_u64((ring_index as u64) << 32 | u64::from(interval.server_id.0));
    let (mut servers, mut start) = (Vec::with_capacity(intervals.len()), 0);
    for domain in intervals.chunk_by(|first, second| first.domain_index == second.domain_index) {
        for interval in domain {
            let weight = interval.end.saturating_sub(std::mem::replace(&mut start, interval.end));
            servers.push(((hash_u64(get_rank(&domain[0])), get_rank(interval)), interval, weight));
        }
    }
    servers.sort_unstable_by_key(|(ranks, ..)| *ranks);
    let append_interval = |end: &mut u64, (_, interval, weight): (_, &Interval, u64)| {
        *end += weight;
        Some(Interval { end: *end, ..*interval })
    };
    servers.into_iter().scan(0, append_interval).collect()
}

impl ClusterMap {
    /// Returns the placement of new fragments, and what limits its width.
    pub fn compute_holder_placement(&self) -> (HolderPlacement, Option<WidthLimit>) {
        if !self.coding.is_enabled {
            (HolderPlacement::default(), Some(WidthLimit::Disabled))
        } else {
            let servers = self.servers.iter().filter(|(_, server)| server.is_eligible_holder());
            HolderPlacement::new(servers.map(|(id, server)| (*id, server.failure_domain.as_str(), server.weight)))
        }
    }
}

impl HolderPlacement {
    /// Takes each eligible server's ID, failure domain and positive weight, by ID. Returns the width's limit too.
    pub fn new<'a>(servers: impl IntoIterator<Item = (ServerId, &'a str, u32)>) -> (Self, Option<WidthLimit>) {
        let mut domains = BTreeMap::<&str, Vec<_>>::new();
        for (server_id, failure_domain, weight) in servers {
            domains.entry(failure_domain).or_default().push((server_id, u64::from(weight)));
        }
        let (mut intervals, mut total_weight, mut heaviest_domain) = (Vec::new(), 0, (1, ""));
        for (domain_index, (name, servers)) in (0..).zip(&domains) {
            heaviest_domain = heaviest_domain.max((servers.iter().map(|(_, weight)| weight).sum(), name));
            for &(server_id, weight) in servers {
                total_weight += weight;
                intervals.push(Interval { server_id, domain_index, end: total_weight });
            }
        }
        let (weight, failure_domain) = heaviest_domain;
        let width = MAX_WIDTH.min((total_weight / weight) as usize);
        let limit = match width {
            MAX_WIDTH => None,
            _ if width == domains.len() || domains.len() < MIN_WIDTH => Some(WidthLimit::DomainCount(domains.len())),
            _ => Some(WidthLimit::HeavyDomain { failure_domain: failure_domain.to_owned(), weight, total_weight }),
        };
        (Self { intervals, width, rings: Rings::default() }, limit)
    }

    /// Returns the number of fragments of a new coded write, or `None` if writes are replicated.
    pub fn get_width(&self) -> Option<usize> {
        Some(self.width).filter(|width| (MIN_WIDTH..=MAX_WIDTH).contains(width))
    }

    /// Returns whether new fragments may be put on `server_id`.
    pub fn is_eligible(&self, server_id: ServerId) -> bool {
        self.intervals.iter().any(|interval| interval.server_id == server_id)
    }

    /// Returns the weight of `server_id`, or 0 if it is not eligible.
    pub fn get_weight(&self, server_id: ServerId) -> u64 {
        let Some(index) = self.intervals.iter().position(|interval| interval.server_id == server_id) else { return 0 };
        self.intervals[index].end - index.checked_sub(1).map_or(0, |previous| self.intervals[previous].end)
    }

    fn get_ring(&self, layout: &Layout, offset: u64) -> &[Interval] {
        let run_index = offset / u64::from(layout.stripe_size_bytes) / STRIPES_PER_RING;
        // The other uses of the hash depend on its remainders and on its highest bits.
        let ring_index = (hash_u64(hash_u64(layout.data_id.0)).wrapping_add(run_index) % RING_COUNT as u64) as usize;
        self.rings.0[ring_index].get_or_init(|| shuffle_intervals(&self.intervals, ring_index))
    }

    /// Returns the holder of each fragment of a write at `offset`, or `None` if writes are replicated.
    pub fn select_holders(&self, layout: &Layout, offset: u64) -> Option<Vec<ServerId>> {
        let (width, ring) = (self.get_width()? as u128, self.get_ring(layout, offset));
        let total_weight = u128::from(ring.last()?.end);
        let (hash, stripe) = (hash_u64(layout.data_id.0), offset / u64::from(layout.stripe_size_bytes));
        let start = (u128::from(hash.wrapping_add(stripe.wrapping_mul(STRIPE_INCREMENT))) * total_weight) >> 64;
        let select_holder = |index: u128| {
            // The rotation spreads the parity, which reads skip, over the servers of one set.
            let point_index = (u128::from(hash) + u128::from(stripe) + index) % width;
            let point = (start + point_index * total_weight / width).checked_rem(total_weight)? as u64;
            Some(ring.get(ring.partition_point(|interval| interval.end <= point))?.server_id)
        };
        (0..width).map(select_holder).collect()
    }

    /// Returns an eligible server that can replace `holders[index]`, outside the other holders' failure domains.
    ///
    /// It is one of the next two after that holder, so that few distinct sets of holders exist.
    pub fn select_spare(&self, layout: &Layout, offset: u64, holders: &[ServerId], index: usize) -> Option<ServerId> {
        let stripe = offset / u64::from(layout.stripe_size_bytes);
        let spares = self.iter_spares(layout, offset, holders, index)?;
        spares.take(1 + (stripe % 2) as usize).last().map(|spare| spare.server_id)
    }

    /// Returns the servers that can take the fragment of a slow `holders[index]`: the next two spares, and the next one
    /// outside its failure domain, whose servers can be slow together.
    pub fn list_relieving_spares(
        &self,
        layout: &Layout,
        offset: u64,
        holders: &[ServerId],
        index: usize,
    ) -> Vec<ServerId> {
        let Some(spares) = self.iter_spares(layout, offset, holders, index) else { return Vec::new() };
        let holder = self.intervals.iter().find(|interval| interval.server_id == holders[index]);
        let foreign_spare =
            spares.clone().find(|spare| holder.is_none_or(|holder| holder.domain_index != spare.domain_index));
        spares.take(2).chain(foreign_spare).map(|spare| spare.server_id).collect()
    }

    /// Returns the servers after `holders[index]` in its ring that are outside the other holders' failure domains.
    fn iter_spares(
        &self,
        layout: &Layout,
        offset: u64,
        holders: &[ServerId],
        index: usize,
    ) -> Option<impl Iterator<Item = &Interval> + Clone> {
        let (ring, holder_id) = (self.get_ring(layout, offset), holders[index]);
        let find_position = |holder: &ServerId| ring.iter().position(|interval| interval.server_id == *holder);
        let mut positions = Vec::from_iter(holders.iter().map(find_position));
        // The holders are in cyclic order, so the preceding one stands in for one that is no longer eligible.
        positions.rotate_left(index + 1);
        let start = *positions.iter().flatten().next_back()?;
        positions.pop();
        let used_domains = Vec::from_iter(positions.iter().flatten().map(|position| ring[*position].domain_index));
        let candidates = ring.iter().cycle().skip(start + 1).take(ring.len());
        Some(
            candidates.filter(move |spare| spare.server_id != holder_id && !used_domains.contains(&spare.domain_index)),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochfs_types::DataId;

    use super::*;

    const LAYOUT: Layout = Layout { data_id: DataId(7), stripe_size_bytes: 1 << 16 };

    /// `servers` has each server's failure domain and weight.
    fn create_placement(servers: &[(u32, u32)]) -> (HolderPlacement, Option<WidthLimit>) {
        let names = Vec::from_iter(servers.iter().map(|(domain, _)| format!("{domain:02}")));
        HolderPlacement::new((0..servers.len()).map(|index| (ServerId(index as u32), &*names[index], servers[index].1)))
    }

    fn list_equal_servers(server_count: u32) -> Vec<(u32, u32)> {
        (0..server_count).map(|index| (index, 100)).collect()
    }

    #[test]
    fn width_is_limited_by_the_domain_count_and_the_heaviest_domain() {
        let get_width = |servers: &[_]| {
            let (placement, limit) = create_placement(servers);
            (placement.get_width(), limit)
        };
        assert_eq!(get_width(&[]), (None, Some(WidthLimit::DomainCount(0))));
        assert_eq!(get_width(&list_equal_servers(3)), (None, Some(WidthLimit::DomainCount(3))));
        assert_eq!(get_width(&list_equal_servers(6)), (Some(6), Some(WidthLimit::DomainCount(6))));
        assert_eq!(get_width(&list_equal_servers(15)), (Some(10), None));
        let expected_limit = WidthLimit::HeavyDomain { failure_domain: "02".into(), weight: 300, total_weight: 1400 };
        assert_eq!(get_width(&[list_equal_servers(12), vec![(2, 200)]].concat()), (Some(4), Some(expected_limit)));
    }

    #[test]
    fn holders_are_in_distinct_domains_and_loads_follow_the_weights() {
        let servers = Vec::from_iter((0..47).map(|index| (index % 13, 1 + index % 3)));
        let (placement, stripe_count) = (create_placement(&servers).0, 20_000);
        let mut loads = vec![0.0; servers.len()];
        for stripe in 0..stripe_count {
            let holders = placement.select_holders(&LAYOUT, stripe << 16).unwrap();
            let domains = BTreeSet::from_iter(holders.iter().map(|holder| servers[holder.0 as usize].0));
            assert_eq!(Some(domains.len()), placement.get_width());
            holders.iter().for_each(|holder| loads[holder.0 as usize] += 1.0 / holders.len() as f64);
        }
        let total_weight: u32 = servers.iter().map(|(_, weight)| weight).sum();
        for (load, (_, weight)) in loads.into_iter().zip(servers) {
            let ratio = load / stripe_count as f64 * f64::from(total_weight) / f64::from(weight);
            assert!((0.99..1.01).contains(&ratio), "a server has {ratio} of its share");
        }
    }

    /// The figures of `docs/developers/coded-writes.md`.
    #[test]
    fn each_server_has_many_partners_and_few_triples_share_an_extent() {
        for domain_count in [10, 30, 300] {
            let placement = create_placement(&Vec::from_iter((0..300).map(|index| (index % domain_count, 1)))).0;
            let select_set = |index: u64| {
                let holders =
                    placement.select_holders(&Layout { data_id: DataId(index / 100), ..LAYOUT }, (index % 100) << 16);
                BTreeSet::from_iter(holders.unwrap())
            };
            let sets = BTreeSet::from_iter((0..10_000).map(select_set));
            assert_eq!(sets.len(), RING_COUNT * 30);
            for server_id in (0..300).map(ServerId) {
                let partners = BTreeSet::from_iter(sets.iter().filter(|set| set.contains(&server_id)).flatten());
                assert!(partners.len() > 50, "{server_id} has {} partners in {domain_count} domains", partners.len());
            }
        }
    }

    #[test]
    fn spare_is_an_unused_eligible_server() {
        let [full, reduced, minimal] = [12, 11, 10].map(|count| create_placement(&list_equal_servers(count)).0);
        for offset in (0..100).map(|stripe| stripe << 16) {
            let holders = full.select_holders(&LAYOUT, offset).unwrap();
            let Some(index) = holders.iter().position(|holder| *holder == ServerId(11)) else { continue };
            for placement in [&full, &reduced] {
                let spare = placement.select_spare(&LAYOUT, offset, &holders, index).unwrap();
                assert!(placement.is_eligible(spare) && !holders.contains(&spare));
            }
        }
        assert_eq!(minimal.select_spare(&LAYOUT, 0, &minimal.select_holders(&LAYOUT, 0).unwrap(), 3), None);
    }
}
